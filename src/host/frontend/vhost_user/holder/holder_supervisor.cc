#include "host/frontend/vhost_user/holder/holder_supervisor.h"

#include <poll.h>
#include <pthread.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <csignal>
#include <map>
#include <mutex>
#include <string>
#include <thread>

namespace twinblk::vhost_user {
namespace {

constexpr std::chrono::seconds kMinStartInterval(1);
// After this, the settings that did not fit in the channel are sent again.
constexpr int kSendRetryIntervalMs = 100;
// A message waits this long for a holder that does not read its channel.
constexpr Duration kShareTimeout = std::chrono::seconds(1);
constexpr Duration kShareRetryInterval = std::chrono::milliseconds(1);

Result<pid_t> spawn_holder(int channel) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, channel, STDIN_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDOUT_FILENO);
  posix_spawn_file_actions_addchdir_np(&actions, "/");
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  posix_spawnattr_setsigmask(&attributes, &no_signals);
  // A signal that stops the host's process group must not keep the connections open.
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK);
  std::string name = kHolderProgramName;
  const std::array<char*, 2> arguments{name.data(), nullptr};
  pid_t pid = 0;
  const int error =
      posix_spawn(&pid, "/proc/self/exe", &actions, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    return make_system_error(ErrorCode::kUnavailable, "start", kHolderProgramName, error);
  }
  return pid;
}

class HolderSupervisor {
 public:
  // Returns why no holder runs any more.
  Status run_holder() {
    Status error = start_and_await_holder();
    const std::scoped_lock lock(mutex_);
    channel_ = {};
    for (auto& [id, entry] : entries_) {
      entry.unsent = entry.settings;
      // A holder that has the connection in a handover keeps it.
      ConnectionId expected_id = id;
      entry.state->held_id.compare_exchange_strong(expected_id, ConnectionId{0});
    }
    status_ = error;
    return error;
  }

  void add_connection(ConnectionId id, const FrontendConnection& connection) {
    const std::scoped_lock lock(mutex_);
    entries_[id] = {&connection.get_state(), connection.get_settings(), connection.get_settings()};
  }

  // Returns false if `should_retry` is set and the channel is full. Otherwise `held_id` tells
  // whether the holder has all settings.
  bool change_settings(ConnectionId id, const Settings& changes, bool should_retry) {
    const std::scoped_lock lock(mutex_);
    Entry& entry = entries_.at(id);
    for (const auto& [slot, setting] : changes) {
      store_setting(entry.settings, slot, setting);
      entry.unsent[slot] = setting;
    }
    if (send_unsent_settings(id, entry)) {
      return true;
    }
    if (should_retry && channel_.is_valid()) {
      return false;
    }
    entry.state->held_id = ConnectionId{0};
    return true;
  }

  // Returns true if the holder serves the connection from now on.
  bool remove_connection(ConnectionId id) {
    const std::scoped_lock lock(mutex_);
    const auto entry = entries_.extract(id);
    return send_unsent_settings(id, entry.mapped()) &&
           send_message(channel_.get(), kServeConnection, 0, encode_payload(id)).is_ok();
  }

  Status get_status() {
    const std::scoped_lock lock(mutex_);
    return status_;
  }

 private:
  struct Entry {
    ConnectionState* state = nullptr;
    Settings settings;
    Settings unsent;
  };

  // Requires mutex_.
  bool send_unsent_settings(ConnectionId id, Entry& entry) const {
    if (!channel_.is_valid() || !send_settings(channel_.get(), id, entry.unsent).is_ok()) {
      return false;
    }
    entry.state->held_id = id;
    return true;
  }

  Status start_and_await_holder() {
    std::array<int, 2> ends{};
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
      return make_system_error(ErrorCode::kUnavailable, "connect to", kHolderProgramName);
    }
    FileDescriptor channel(ends[0]);
    const Result<pid_t> pid = spawn_holder(FileDescriptor(ends[1]).get());
    RETURN_IF_ERROR(pid);
    {
      const std::scoped_lock lock(mutex_);
      channel_ = std::move(channel);
      status_ = {};
    }
    pollfd hangup{.fd = ends[0], .events = POLLRDHUP};
    do {
      const std::scoped_lock lock(mutex_);
      for (auto& [id, entry] : entries_) {
        send_unsent_settings(id, entry);
      }
    } while (poll(&hangup, 1, kSendRetryIntervalMs) <= 0);
    int wait_status = 0;
    waitpid(*pid, &wait_status, 0);
    return make_error(ErrorCode::kUnavailable, "{} with pid={} has ended with wait_status={}",
                      kHolderProgramName, *pid, wait_status);
  }

  std::mutex mutex_;  // No call that can block holds it.
  FileDescriptor channel_;
  std::map<ConnectionId, Entry> entries_;
  Status status_;
};

// It is never destroyed, because its thread runs until the process exits.
HolderSupervisor& get_supervisor() {
  static auto* const supervisor = new HolderSupervisor();
  return *supervisor;
}

}  // namespace

void supervise_connection_holder() {
  pthread_setname_np(pthread_self(), "supervisor");
  std::string logged_error;
  while (true) {
    const auto start_time = std::chrono::steady_clock::now();
    if (const Status error = get_supervisor().run_holder(); error.get_message() != logged_error) {
      logged_error = error.get_message();
      spdlog::warn("{}; starting it again", error);
    }
    std::this_thread::sleep_until(start_time + kMinStartInterval);
  }
}

Status get_holder_status() { return get_supervisor().get_status(); }

HeldConnection::HeldConnection(EventLoop& loop, FrontendConnection connection)
    : loop_(loop), id_{loop.generate_random() | 1}, connection_(std::move(connection)) {
  get_supervisor().add_connection(id_, connection_);
}

HeldConnection::~HeldConnection() {
  if (!get_supervisor().remove_connection(id_) && !connection_.is_pinned()) {
    close_connection();
  }
}

Future<> HeldConnection::share_settings() {
  Settings changes = connection_.take_changes();
  const TimePoint deadline = is_holder_late_ ? TimePoint::min() : loop_.get_time() + kShareTimeout;
  while (!get_supervisor().change_settings(id_, std::exchange(changes, {}),
                                           /*should_retry=*/loop_.get_time() < deadline)) {
    co_await loop_.sleep_for(kShareRetryInterval);
  }
  is_holder_late_ = connection_.get_state().held_id != id_;
}

void HeldConnection::close_connection() { shutdown(connection_.get_socket(), SHUT_RDWR); }

}  // namespace twinblk::vhost_user
