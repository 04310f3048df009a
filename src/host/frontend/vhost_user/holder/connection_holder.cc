#include "host/frontend/vhost_user/holder/connection_holder.h"

#include <poll.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <chrono>
#include <list>
#include <map>
#include <vector>

#include "host/frontend/vhost_user/holder/holder_supervisor.h"
#include "host/frontend/vhost_user/holder/unserved_connection.h"
#include "io/device/mapped_copy.h"

namespace twinblk::vhost_user {
namespace {

constexpr std::chrono::milliseconds kHostSearchInterval(50);

class Holder {
 public:
  explicit Holder(int channel) : channel_(channel) {}

  void hold_connections() {
    std::chrono::steady_clock::time_point search_time;
    while (channel_.is_valid() || !unserved_.empty()) {
      wait_for_event();
      if (channel_.is_valid() && !receive_updates().is_ok()) {
        channel_ = {};
        while (!served_.empty()) {
          take_over(served_.begin()->first);
        }
      }
      const auto now = std::chrono::steady_clock::now();
      const bool should_find_host = now >= search_time;
      search_time = should_find_host ? now + kHostSearchInterval : search_time;
      unserved_.remove_if([&](UnservedConnection& connection) {
        return !connection.make_progress(should_find_host);
      });
    }
  }

 private:
  void wait_for_event() {
    std::vector<pollfd> requests{{.fd = channel_.get(), .events = POLLIN}};
    for (const UnservedConnection& connection : unserved_) {
      requests.push_back(connection.get_poll_request());
    }
    const std::size_t first_served_index = requests.size();
    for (const auto& [id, settings] : served_) {
      requests.push_back({.fd = settings.begin()->second.descriptor->get()});
    }
    poll(requests.data(), requests.size(),
         unserved_.empty() ? -1 : static_cast<int>(kHostSearchInterval.count()));
    // The frontend has closed these connections, or the host has shut them down.
    auto entry = served_.begin();
    for (const pollfd& request : std::span(requests).subspan(first_served_index)) {
      entry = request.revents != 0 ? served_.erase(entry) : std::next(entry);
    }
  }

  // Fails once the host has exited.
  Status receive_updates() {
    while (true) {
      const Result<bool> is_complete = reader_.receive_available(channel_.get());
      if (!is_complete.is_ok() && is_complete.get_status().get_code() != ErrorCode::kUnavailable) {
        // An update is lost, but the host may still serve. It replaces this process.
        served_.clear();
      }
      RETURN_IF_ERROR(is_complete);
      if (!*is_complete) {
        return {};
      }
      Message message = reader_.take_message();
      const ConnectionId id = *message.decode_part<ConnectionId>(0);
      if (message.header.type == kServeConnection) {
        take_over(id);
      } else if (served_.contains(id) ||
                 message.decode_part<SettingHeader>(0)->slot.type == kSocketSetting) {
        const Status status = receive_setting(message, served_[id]);
        CHECK(status.is_ok(), "{}", status);
      }
    }
  }

  void take_over(ConnectionId id) {
    if (auto entry = served_.extract(id)) {
      if (auto connection = UnservedConnection::take_over(id, std::move(entry.mapped()))) {
        unserved_.push_back(*std::move(connection));
      }
    }
  }

  FileDescriptor channel_;
  MessageReader reader_;
  std::map<ConnectionId, Settings> served_;  // The first setting of each is the socket.
  std::list<UnservedConnection> unserved_;
};

}  // namespace

void run_connection_holder() {
  prctl(PR_SET_NAME, kHolderProgramName);
  install_mapped_copy_handler();
  Holder(STDIN_FILENO).hold_connections();
}

}  // namespace twinblk::vhost_user
