#include "support/cluster/simulated_sockets.h"

#include "base/task_set.h"

namespace twinblk {

class SimulatedSockets::Socket final : public Export {
 public:
  Socket(SimulatedSockets& owner, std::string path, EventLoop& loop, BlockVolume& volume,
         std::unique_ptr<Export> guest)
      : owner_(owner),
        path_(std::move(path)),
        loop_(loop),
        volume_(volume),
        guest_(std::move(guest)) {
    owner_.sockets_[path_] = this;
  }
  ~Socket() override { owner_.sockets_.erase(path_); }

  bool has_connections() const override { return !clients_.is_empty(); }
  void start_client(const Client& client) { clients_.add_task(run_client(client)); }

 private:
  Future<> run_client(Client client) {
    // No request begins while the host is paused.
    co_await loop_.yield();
    co_await client(loop_, volume_);
  }

  SimulatedSockets& owner_;
  std::string path_;
  EventLoop& loop_;
  BlockVolume& volume_;
  std::unique_ptr<Export> guest_;
  TaskSet clients_;
};

Result<std::unique_ptr<Export>> SimulatedSockets::listen_on_path(const std::string& path,
                                                                 EventLoop& loop,
                                                                 BlockVolume& volume,
                                                                 std::unique_ptr<Export> guest) {
  if (sockets_.contains(path)) {
    return make_error(ErrorCode::kAlreadyExists, "the socket {} already has a listener", path);
  }
  return std::make_unique<Socket>(*this, path, loop, volume, std::move(guest));
}

bool SimulatedSockets::start_client(const std::string& path, const Client& client) {
  const auto entry = sockets_.find(path);
  if (entry == sockets_.end()) {
    return false;
  }
  entry->second->start_client(client);
  return true;
}

}  // namespace twinblk
