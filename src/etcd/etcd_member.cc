#include "etcd/etcd_member.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <set>

#include "etcd/member_startup.h"
#include "io/file_descriptor.h"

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

std::vector<std::string> make_etcd_arguments(const EtcdMemberOptions& options,
                                             const InitialCluster& cluster) {
  const EtcdMemberAddress& address = *find_own_address(options);
  std::vector<std::string> arguments{
      options.etcd_program,
      "--name=" + options.name,
      "--data-dir=" + get_etcd_directory(options).string(),
      "--listen-client-urls=" + make_member_url(options.listen_client_address),
      "--advertise-client-urls=" + make_member_url(address.client_address),
      "--listen-peer-urls=" + make_member_url(options.listen_peer_address),
      "--initial-advertise-peer-urls=" + make_member_url(address.peer_address),
      "--initial-cluster=" + cluster.members,
      "--initial-cluster-state=" + cluster.state,
      "--initial-cluster-token=twinblk",
      "--client-cert-auth",
      "--peer-client-cert-auth",
      "--client-cert-allowed-hostname=" + options.authorized_dns_name,
      "--peer-cert-allowed-hostname=" + options.authorized_dns_name,
      "--enable-grpc-gateway=false",
      "--heartbeat-interval=50",
      "--election-timeout=500",
      "--pre-vote",
      // It refuses a learner until all voters have been connected for 5 s. The wrapper changes the
      // membership only while the other voters have a quorum, which is the purpose of that check.
      "--strict-reconfig-check=false",
      "--auto-compaction-mode=revision",
      "--auto-compaction-retention=10000",
      "--quota-backend-bytes=4294967296",
      "--max-request-bytes=8388608",
      "--logger=zap",
      "--log-level=warn",
  };
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.push_back(prefix + "trusted-ca-file=" + options.tls.ca_certificate_path.string());
    arguments.push_back(prefix + "cert-file=" + options.tls.certificate_path.string());
    arguments.push_back(prefix + "key-file=" + options.tls.private_key_path.string());
  }
  return arguments;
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

}  // namespace

Status run_etcd_member(const EtcdMemberOptions& options) {
  const Result<EtcdMemberOptions> completed = complete_options(options);
  RETURN_IF_ERROR(completed);
  std::error_code error;
  std::filesystem::create_directories(options.data_directory, error);
  if (error) {
    return make_file_error("create", options.data_directory.string(), error.value());
  }
  const Result<FileDescriptor> promoter_trigger =
      options.members.size() > 1 ? fork_promoter(*completed) : FileDescriptor();
  RETURN_IF_ERROR(promoter_trigger);
  const Result<InitialCluster> cluster = prepare_member_start(*completed);
  RETURN_IF_ERROR(cluster);

  std::vector<std::string> arguments = make_etcd_arguments(*completed, *cluster);
  std::vector<char*> argument_pointers;
  argument_pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) {
    argument_pointers.push_back(argument.data());
  }
  argument_pointers.push_back(nullptr);
  spdlog::default_logger()->flush();
  ::execvp(argument_pointers[0], argument_pointers.data());
  return make_system_error(ErrorCode::kNotFound, "run",
                           options.etcd_program + " (Debian package etcd-server)");
}

}  // namespace twinblk
