#include "app/local_cluster/node_process.h"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <sstream>
#include <thread>

#include "app/local_cluster/files.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

constexpr struct flock kWholeFileLock{.l_type = F_WRLCK, .l_whence = SEEK_SET};

std::optional<pid_t> find_lock_holder(const std::filesystem::path& lock_path) {
  const Result<FileDescriptor> file = open_file(lock_path, O_RDONLY);
  struct flock lock = kWholeFileLock;
  // A holder in another pid namespace is reported as 0, which kill() would treat as a group.
  if (!file.is_ok() || ::fcntl(file->get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK ||
      lock.l_pid <= 0) {
    return std::nullopt;
  }
  return lock.l_pid;
}

// SIGKILL stays in the set of pending signals until the last thread has exited.
bool is_exiting(pid_t pid) {
  const std::string status = read_file(fmt::format("/proc/{}/status", pid));
  constexpr std::string_view kField = "\nShdPnd:";
  std::uint64_t pending_signals = 0;
  if (const std::size_t index = status.find(kField); index != std::string::npos) {
    std::istringstream(status.substr(index + kField.size())) >> std::hex >> pending_signals;
  }
  return status.empty() || status.find("\nState:\tZ") != std::string::npos ||
         (pending_signals & (std::uint64_t{1} << (SIGKILL - 1))) != 0;
}

// Runs between fork and exec, and so calls only async-signal-safe functions.
[[noreturn]] void execute_in_child(char* const* arguments, const char* lock_path,
                                   const char* log_path) {
  sigset_t no_signals;
  ::sigemptyset(&no_signals);
  ::sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  ::setsid();
  ::closefrom(0);
  // These take the descriptors 0 to 3.
  if (::open("/dev/null", O_RDONLY) == 0 && ::open(log_path, O_WRONLY | O_APPEND) == 1 &&
      ::dup(1) == 2 && ::open(lock_path, O_WRONLY) == 3 &&
      ::fcntl(3, F_SETLK, &kWholeFileLock) == 0 && ::chdir("/") == 0) {
    ::execv(arguments[0], arguments);
  }
  constexpr std::string_view kMessage = "cannot lock node.lock or execute twinblk\n";
  [[maybe_unused]] const ssize_t written_bytes = ::write(2, kMessage.data(), kMessage.size());
  ::_exit(127);
}

// Returns false if a holder remains at `deadline`.
bool signal_and_wait(const std::vector<std::filesystem::path>& lock_paths, int signal_number,
                     TimePoint deadline) {
  for (const std::filesystem::path& lock_path : lock_paths) {
    if (const std::optional<pid_t> pid = find_lock_holder(lock_path)) {
      ::kill(*pid, signal_number);
      ::kill(*pid, SIGCONT);
    }
  }
  for (const std::filesystem::path& lock_path : lock_paths) {
    while (find_lock_holder(lock_path)) {
      if (get_current_time() > deadline) {
        return false;
      }
      std::this_thread::sleep_for(kPollInterval);
    }
  }
  return true;
}

}  // namespace

std::optional<pid_t> find_process(const std::filesystem::path& lock_path) {
  const TimePoint deadline = get_current_time() + 10s;
  std::optional<pid_t> pid = find_lock_holder(lock_path);
  while (pid && is_exiting(*pid) && get_current_time() < deadline) {
    std::this_thread::sleep_for(1ms);
    pid = find_lock_holder(lock_path);
  }
  return pid;
}

Result<pid_t> spawn_process(const std::vector<std::string>& arguments,
                            const std::filesystem::path& lock_path,
                            const std::filesystem::path& log_path,
                            std::vector<std::string> launcher) {
  RETURN_IF_ERROR(open_file(lock_path, O_WRONLY | O_CREAT));
  RETURN_IF_ERROR(open_file(log_path, O_WRONLY | O_CREAT));
  std::vector<std::string> command = std::move(launcher);
  command.push_back(std::filesystem::read_symlink("/proc/self/exe"));
  command.insert(command.end(), arguments.begin(), arguments.end());
  std::vector<char*> argument_pointers;
  argument_pointers.reserve(command.size() + 1);
  for (std::string& argument : command) {
    argument_pointers.push_back(argument.data());
  }
  argument_pointers.push_back(nullptr);

  const pid_t pid = ::fork();
  if (pid < 0) {
    return make_file_error("start", command.front());
  }
  if (pid == 0) {
    execute_in_child(argument_pointers.data(), lock_path.c_str(), log_path.c_str());
  }
  // From here on other commands must see the node as running, unless it has already exited.
  siginfo_t exit_information{};
  while (!find_lock_holder(lock_path) &&
         ::waitid(P_PID, static_cast<id_t>(pid), &exit_information, WEXITED | WNOHANG | WNOWAIT) ==
             0 &&
         exit_information.si_pid == 0) {
    std::this_thread::sleep_for(100us);
  }
  return pid;
}

std::optional<std::string> poll_child_exit(pid_t pid) {
  int status = 0;
  const pid_t result = ::waitpid(pid, &status, WNOHANG);
  if (result == 0) {
    return std::nullopt;
  }
  if (result < 0) {
    return "exited";
  }
  return WIFSIGNALED(status) ? fmt::format("was terminated by signal {}", WTERMSIG(status))
                             : fmt::format("exited with code {}", WEXITSTATUS(status));
}

Status stop_processes(const std::vector<std::filesystem::path>& lock_paths, TimePoint deadline) {
  // SIGKILL is safe for every node. etcd needs it when it tries to hand its leadership to members
  // that are also stopping.
  if (signal_and_wait(lock_paths, SIGTERM, std::min(deadline, get_current_time() + 3s)) ||
      signal_and_wait(lock_paths, SIGKILL, std::max(deadline, get_current_time() + 1s))) {
    return {};
  }
  return make_error(ErrorCode::kTimeout,
                    "a node has not exited after SIGKILL; check the disk for stalled I/O, and "
                    "repeat the command");
}

}  // namespace twinblk
