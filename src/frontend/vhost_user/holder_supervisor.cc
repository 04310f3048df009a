#include "frontend/vhost_user/holder_supervisor.h"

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
#include <set>
#include <string>
#include <thread>

#include "frontend/vhost_user/message.h"

namespace twinblk::vhost_user {
namespace {

constexpr std::chrono::seconds kMinStartInterval(1);
// After this, a socket that did not fit in the channel is sent again.
constexpr int kSendRetryIntervalMs = 100;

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
    for (const auto& [socket, descriptors] : descriptors_) {
      unsent_sockets_.insert(socket);
    }
    status_ = error;
    return error;
  }

  void add_socket(int socket, std::vector<int> files) {
    const std::scoped_lock lock(mutex_);
    files.insert(files.begin(), socket);
    descriptors_[socket] = std::move(files);
    if (!send_socket(kServedConnection, socket)) {
      unsent_sockets_.insert(socket);
    }
  }

  void remove_socket(int socket, bool should_hold) {
    const std::scoped_lock lock(mutex_);
    unsent_sockets_.erase(socket);
    if (!should_hold || !send_socket(kUnservedConnection, socket)) {
      shutdown(socket, SHUT_RDWR);
    }
    descriptors_.erase(socket);
  }

  Status get_status() {
    const std::scoped_lock lock(mutex_);
    return status_;
  }

 private:
  // Requires mutex_.
  bool send_socket(MessageType type, int socket) const {
    const std::span<const int> descriptors = descriptors_.at(socket);
    bool is_sent = channel_.is_valid();
    for (std::size_t first = 0; is_sent && first < descriptors.size();
         first += kMaxFileDescriptorCount) {
      const std::size_t count = std::min(kMaxFileDescriptorCount, descriptors.size() - first);
      const bool is_last = first + count == descriptors.size();
      is_sent = send_message(channel_.get(), is_last ? type : kPartialUpdate, 0,
                             encode_payload(first), descriptors.subspan(first, count))
                    .is_ok();
    }
    return is_sent;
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
      while (!unsent_sockets_.empty() && send_socket(kServedConnection, *unsent_sockets_.begin())) {
        unsent_sockets_.erase(unsent_sockets_.begin());
      }
    } while (poll(&hangup, 1, kSendRetryIntervalMs) <= 0);
    int wait_status = 0;
    waitpid(*pid, &wait_status, 0);
    return make_error(ErrorCode::kUnavailable, "{} with pid={} has ended with wait_status={}",
                      kHolderProgramName, *pid, wait_status);
  }

  std::mutex mutex_;  // No call that can block holds it.
  FileDescriptor channel_;
  std::map<int, std::vector<int>> descriptors_;  // By socket, which is also the first of each.
  std::set<int> unsent_sockets_;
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

void share_with_holder(int socket, std::vector<int> files) {
  get_supervisor().add_socket(socket, std::move(files));
}

void release_to_holder(int socket, bool should_hold) {
  get_supervisor().remove_socket(socket, should_hold);
}

Status get_holder_status() { return get_supervisor().get_status(); }

}  // namespace twinblk::vhost_user
