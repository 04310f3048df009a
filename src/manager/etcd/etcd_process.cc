#include "manager/etcd/etcd_process.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <thread>
#include <vector>

#include "base/types.h"
#include "io/file_descriptor.h"
#include "manager/etcd/raft_log.h"

namespace twinblk {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(20);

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
      "--client-crl-file=" + get_revocation_list_path(options).string(),
      "--peer-crl-file=" + get_revocation_list_path(options).string(),
      "--enable-grpc-gateway=false",
      "--heartbeat-interval=50",
      "--election-timeout=500",
      "--pre-vote",
      // It refuses a learner until all voters have been connected for 5 s. The wrapper changes the
      // membership only while the other voters have a quorum, which is the purpose of that check.
      "--strict-reconfig-check=false",
      "--auto-compaction-mode=revision",
      "--auto-compaction-retention=10000",
      "--quota-backend-bytes=8589934592",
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

// The result refers to `arguments`.
std::vector<char*> make_argument_vector(std::vector<std::string>& arguments) {
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& text) { return text.data(); });
  return pointers;
}

// It omits the files that vanish meanwhile.
std::uintmax_t sum_file_sizes(const std::filesystem::path& directory) {
  std::uintmax_t size_bytes = 0;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(directory, error);
       !error && entry != end(entry); entry.increment(error)) {
    std::error_code size_error;
    const std::uintmax_t file_bytes = entry->file_size(size_error);
    size_bytes += size_error ? 0 : file_bytes;
  }
  return size_bytes;
}

}  // namespace

const EtcdMemberAddress* find_own_address(const EtcdMemberOptions& options) {
  const auto member = std::ranges::find(options.members, options.name, &EtcdMemberAddress::name);
  return member == options.members.end() ? nullptr : &*member;
}

std::filesystem::path get_etcd_directory(const EtcdMemberOptions& options) {
  return options.data_directory / "current";
}

std::filesystem::path get_revocation_list_path(const EtcdMemberOptions& options) {
  return options.data_directory / "revoked.crl";
}

std::string make_member_url(const std::string& address) { return "https://" + address; }

Status execute_etcd(const EtcdMemberOptions& options, const InitialCluster& cluster) {
  std::vector<std::string> arguments = make_etcd_arguments(options, cluster);
  spdlog::default_logger()->flush();
  ::execvp(arguments[0].c_str(), make_argument_vector(arguments).data());
  return make_system_error(ErrorCode::kNotFound, "run",
                           options.etcd_program + " (Debian package etcd-server)");
}

Status initialize_learner(EtcdMemberOptions options, const InitialCluster& cluster) {
  // The wrapper keeps answering the other members on the client address.
  options.listen_client_address = "127.0.0.1:0";
  std::vector<std::string> arguments = make_etcd_arguments(options, cluster);
  const std::vector<char*> pointers = make_argument_vector(arguments);
  const pid_t parent_id = ::getpid();
  const pid_t child_id = ::fork();
  if (child_id < 0) {
    return make_system_error(ErrorCode::kInternal, "fork", options.etcd_program);
  }
  if (child_id == 0) {
    if (::prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && ::getppid() == parent_id) {
      ::execvp(pointers[0], pointers.data());
    }
    ::_exit(1);
  }
  auto deadline = std::chrono::steady_clock::now() + options.transfer_stall_timeout;
  std::uintmax_t received_bytes = 0;
  bool has_log = false;
  while (!has_log && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kPollInterval);
    if (::waitpid(child_id, nullptr, WNOHANG) != 0) {
      return make_error(ErrorCode::kUnavailable, "{} exited or could not be run",
                        options.etcd_program);
    }
    const Result<RaftLogPosition> position = read_raft_log_position(get_etcd_directory(options));
    has_log = position.is_ok() && !position->is_empty();
    if (const std::uintmax_t size_bytes = sum_file_sizes(get_etcd_directory(options));
        size_bytes > received_bytes) {
      received_bytes = size_bytes;
      deadline = std::chrono::steady_clock::now() + options.transfer_stall_timeout;
    }
  }
  ::kill(child_id, SIGKILL);
  ::waitpid(child_id, nullptr, 0);
  return has_log ? Status() : make_error(ErrorCode::kTimeout, "the leader has sent no log");
}

}  // namespace twinblk
