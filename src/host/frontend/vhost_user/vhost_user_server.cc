#include "host/frontend/vhost_user/vhost_user_server.h"

#include "host/frontend/export_socket.h"
#include "host/frontend/vhost_user/holder/holder_supervisor.h"
#include "host/frontend/vhost_user/session.h"

namespace twinblk::vhost_user {
namespace {

// A migration within one host needs two.
constexpr std::size_t kMaxConnectionCount = 8;

class Server final : public Export {
 public:
  Server(UringEventLoop& loop, const std::filesystem::path& socket_path, std::string volume_name,
         BlockVolume& volume, std::shared_ptr<ConnectionGroup> group, std::string export_label)
      : shared_{.loop = loop,
                .volume = volume,
                .volume_name = std::move(volume_name),
                .socket_path = std::filesystem::absolute(socket_path),
                .group = std::move(group),
                .arbiter{loop, socket_path, std::move(export_label)}} {
    volume.set_guest_size_bytes(shared_.arbiter.get_earlier_guest_size_bytes());
    shared_.group->set_absent_user_source([this] { return shared_.arbiter.get_absent_user_id(); });
    if (shared_.arbiter.has_absent_owner()) {
      connections_.add_task(track_overwrites());
    }
  }
  ~Server() override {
    shared_.group->set_absent_user_source(nullptr);
    // The host's next process needs the record to fail a remaining guest's requests.
    if (shared_.has_ended && connection_count_ == 0) {
      shared_.arbiter.remove_record();
    }
  }

  std::string describe_guest_problem() const override {
    std::string problem = shared_.arbiter.describe_problem();
    if (const Status holder = get_holder_status();
        problem.empty() && connection_count_ > 0 && !holder.is_ok()) {
      problem =
          fmt::format("a restart of the host would disconnect the vhost-user guest: {}", holder);
    }
    return problem;
  }
  // The frontend of an earlier process counts until it reconnects or exits.
  bool has_connections() const override {
    return !shared_.has_ended && shared_.arbiter.has_absent_owner();
  }
  // A disconnected QEMU leaves its requests in the rings.
  bool has_dependent_guest() const override { return connection_count_ > 0; }
  void notify_end() override {
    shared_.has_ended = true;
    listener_.reset();
  }

  Status start_listening(const std::filesystem::path& socket_path,
                         std::optional<gid_t> socket_group) {
    auto listener = listen_on_export_socket(
        shared_.loop, socket_path, socket_group, [this](std::unique_ptr<Socket> socket) {
          connections_.add_task(serve_connection(std::move(socket)));
        });
    RETURN_IF_ERROR(listener);
    listener_ = *std::move(listener);
    return {};
  }

 private:
  Future<> track_overwrites() {
    constexpr Duration kOwnerPollInterval = std::chrono::seconds(1);
    shared_.overwrites = shared_.group->get_overwrites().start_tracking(shared_.volume);
    // A frontend may enable one ring before it starts the next.
    for (bool has_fetched = false; !has_fetched && shared_.arbiter.has_owner();) {
      has_fetched = shared_.fetched_queues.any();
      co_await shared_.loop.sleep_for(kOwnerPollInterval);
    }
    shared_.overwrites.reset();
    shared_.repetition_order.clear_expected_queues();
  }

  Future<> serve_connection(std::unique_ptr<Socket> socket) {
    if (connection_count_ == kMaxConnectionCount) {
      shared_.log_error("refusing a connection",
                        make_error(ErrorCode::kUnavailable, "connection_count={} is the limit",
                                   connection_count_));
      co_return;
    }
    ++connection_count_;
    Future<Status> session = serve_session(shared_, std::move(socket));
    const Status status = co_await session;
    --connection_count_;
    if (status.get_code() != ErrorCode::kUnavailable) {
      shared_.log_error("closing a connection", status);
    }
  }

  ExportState shared_;
  std::size_t connection_count_ = 0;
  TaskSet connections_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace
}  // namespace twinblk::vhost_user

namespace twinblk {

Result<std::unique_ptr<Export>> create_vhost_user_server(
    UringEventLoop& loop, const std::filesystem::path& socket_path, std::string volume_name,
    BlockVolume& volume, std::shared_ptr<ConnectionGroup> group, std::optional<gid_t> socket_group,
    std::string export_label) {
  RETURN_IF_ERROR(vhost_user::start_unmapping_thread());
  install_mapped_copy_handler();
  auto server = std::make_unique<vhost_user::Server>(
      loop, socket_path, std::move(volume_name), volume, std::move(group), std::move(export_label));
  RETURN_IF_ERROR(server->start_listening(socket_path, socket_group));
  return server;
}

}  // namespace twinblk
