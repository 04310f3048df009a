#include "manager/etcd/member_supervisor.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <thread>

#include "io/file_descriptor.h"
#include "manager/etcd/etcd_process.h"
#include "manager/etcd/member_client.h"
#include "manager/etcd/member_revocations.h"

namespace twinblk {
namespace {

// etcd's election timeout. A slower transfer would gain nothing.
constexpr Duration kTransferCallTimeout = std::chrono::milliseconds(500);
constexpr Duration kExitPollInterval = std::chrono::milliseconds(10);
constexpr Duration kExitTimeout = std::chrono::seconds(10);
constexpr timespec kRevocationPollInterval{.tv_sec = 2};

// The child of a killed supervisor keeps its ports until it has exited. etcd inherits the lock.
Result<FileDescriptor> lock_data_directory(const std::filesystem::path& path) {
  FileDescriptor directory(::open(path.c_str(), O_RDONLY));  // NOLINT(android-cloexec-open)
  if (!directory.is_valid()) {
    return make_file_error("open", path.string());
  }
  const auto deadline = std::chrono::steady_clock::now() + kExitTimeout;
  while (::flock(directory.get(), LOCK_EX | LOCK_NB) != 0) {
    if (std::chrono::steady_clock::now() > deadline) {
      return make_error(ErrorCode::kUnavailable,
                        "cannot lock data_directory={}; stop the etcd member that uses it",
                        path.string());
    }
    std::this_thread::sleep_for(kExitPollInterval);
  }
  return directory;
}

// Does nothing unless this member is the leader.
Status transfer_leadership(const EtcdMemberOptions& options) {
  const Result<GrpcCredentials> credentials = load_grpc_credentials(options.tls);
  RETURN_IF_ERROR(credentials);
  MemberClient own_client(*credentials, {options.name, find_own_address(options)->client_address},
                          kTransferCallTimeout);
  const auto own_status = own_client.get_status();
  if (!own_status.is_ok() || own_status->leader() != own_status->header().member_id()) {
    return {};
  }
  for (const EtcdMemberAddress& member : options.members) {
    if (member.name == options.name) {
      continue;
    }
    const auto status =
        MemberClient(*credentials, {member.name, member.client_address}, kTransferCallTimeout)
            .get_status();
    if (status.is_ok() && !status->is_learner()) {
      RETURN_IF_ERROR(own_client.move_leader(status->header().member_id()));
      spdlog::info("{} has moved the leadership to {}", options.name, member.name);
      return {};
    }
  }
  return make_error(ErrorCode::kUnavailable, "no other voter answers");
}

Status wait_for_stop(const EtcdMemberOptions& options, const sigset_t& signals, pid_t child_id,
                     MemberRevocations& revocations) {
  while (true) {
    const int signal_number = ::sigtimedwait(&signals, nullptr, &kRevocationPollInterval);
    if (signal_number < 0) {
      revocations.update_list(child_id);
    } else if (signal_number != SIGCHLD) {
      break;
    } else if (int status = 0; ::waitpid(child_id, &status, WNOHANG) == child_id) {
      return make_error(ErrorCode::kUnavailable, "etcd member {} has ended with {}={}",
                        options.name, WIFSIGNALED(status) ? "signal" : "exit_code",
                        WIFSIGNALED(status) ? WTERMSIG(status) : WEXITSTATUS(status));
    }
  }
  if (const Status status = options.members.size() > 1 ? transfer_leadership(options) : Status();
      !status.is_ok()) {
    spdlog::warn("{} stops without a transfer of the leadership: {}", options.name, status);
  }
  ::kill(child_id, SIGKILL);
  ::waitpid(child_id, nullptr, 0);
  return {};
}

}  // namespace

Status supervise_member(const EtcdMemberOptions& options,
                        const std::function<Status()>& run_member) {
  const Result<FileDescriptor> lock = lock_data_directory(options.data_directory);
  RETURN_IF_ERROR(lock);
  MemberRevocations revocations(options);
  RETURN_IF_ERROR(revocations.prepare_list());
  sigset_t signals;
  sigset_t previous_signals;
  ::sigemptyset(&signals);
  for (const int signal_number : {SIGTERM, SIGINT, SIGCHLD}) {
    ::sigaddset(&signals, signal_number);
  }
  ::pthread_sigmask(SIG_BLOCK, &signals, &previous_signals);
  const pid_t parent_id = ::getpid();
  const pid_t child_id = ::fork();
  if (child_id < 0) {
    return make_system_error(ErrorCode::kInternal, "fork", "the etcd member");
  }
  if (child_id > 0) {
    return wait_for_stop(options, signals, child_id, revocations);
  }
  ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && ::getppid() == parent_id) {
    spdlog::error("{}", run_member());
  }
  ::_exit(1);
}

}  // namespace twinblk
