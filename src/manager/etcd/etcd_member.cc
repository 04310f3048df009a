#include "manager/etcd/etcd_member.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <set>

#include "io/file_descriptor.h"
#include "manager/etcd/etcd_process.h"
#include "manager/etcd/member_startup.h"
#include "manager/etcd/member_supervisor.h"

namespace twinblk {
namespace {

Result<EtcdMemberOptions> complete_options(EtcdMemberOptions options) {
  std::set<std::string> names;
  for (const EtcdMemberAddress& member : options.members) {
    if (member.name.find_first_of(",=") != std::string::npos || !names.insert(member.name).second) {
      return make_error(ErrorCode::kInvalidArgument,
                        "etcd member name={} is repeated, or contains ',' or '='", member.name);
    }
  }
  const EtcdMemberAddress* own_address = find_own_address(options);
  if (own_address == nullptr) {
    return make_error(ErrorCode::kInvalidArgument, "the etcd members do not include name={}",
                      options.name);
  }
  if (options.listen_client_address.empty()) {
    options.listen_client_address = own_address->client_address;
  }
  if (options.listen_peer_address.empty()) {
    options.listen_peer_address = own_address->peer_address;
  }
  return options;
}

// Forks the process that promotes the member, because nothing of the wrapper survives exec. It
// starts when the returned descriptor is closed, which exec does, and is killed with its parent.
// gRPC must not have started its threads yet.
Result<FileDescriptor> fork_promoter(const EtcdMemberOptions& options) {
  std::array<int, 2> descriptors{};
  if (::pipe2(descriptors.data(), O_CLOEXEC) != 0) {
    return make_system_error(ErrorCode::kInternal, "create", "a pipe");
  }
  const FileDescriptor read_end(descriptors[0]);
  FileDescriptor write_end(descriptors[1]);
  const pid_t parent_id = ::getpid();
  const pid_t child_id = ::fork();
  if (child_id < 0) {
    return make_system_error(ErrorCode::kInternal, "fork", "the promoter");
  }
  if (child_id > 0) {
    return write_end;
  }
  write_end = FileDescriptor();
  char byte = 0;
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && ::read(read_end.get(), &byte, 1) == 0 &&
      ::getppid() == parent_id) {
    if (const Status status = promote_own_member(options); !status.is_ok()) {
      spdlog::error("cannot promote {}: {}", options.name, status);
    }
  }
  ::_exit(0);
}

// Replaces this process by etcd, and returns only on failure.
Status start_member(const EtcdMemberOptions& options) {
  // etcd would send its peer traffic to the proxy.
  for (const char* name : {"http_proxy", "https_proxy", "HTTP_PROXY", "HTTPS_PROXY"}) {
    ::unsetenv(name);  // NOLINT(concurrency-mt-unsafe)
  }
  const Result<FileDescriptor> promoter_trigger =
      options.members.size() > 1 ? fork_promoter(options) : FileDescriptor();
  RETURN_IF_ERROR(promoter_trigger);
  const Result<InitialCluster> cluster = prepare_member_start(options);
  RETURN_IF_ERROR(cluster);
  return execute_etcd(options, *cluster);
}

}  // namespace

Status run_etcd_member(const EtcdMemberOptions& options) {
  const Result<EtcdMemberOptions> completed = complete_options(options);
  RETURN_IF_ERROR(completed);
  std::error_code error;
  std::filesystem::create_directories(options.data_directory, error);
  if (error) {
    return make_file_error("create", options.data_directory.string(), error.value());
  }
  return supervise_member(*completed, [&completed] { return start_member(*completed); });
}

}  // namespace twinblk
