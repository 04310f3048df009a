#include "manager/etcd/member_revocations.h"

#include <absl/strings/numbers.h>
#include <netinet/in.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

#include "io/file_descriptor.h"
#include "io/net/socket.h"
#include "io/tls/revocation_list.h"
#include "manager/etcd/etcd_process.h"
#include "metadata/revocations.h"

namespace twinblk {
namespace {

// It delays the member's stop.
constexpr Duration kReadTimeout = std::chrono::milliseconds(500);

bool is_accepted_connection(int descriptor, const EtcdMemberOptions& options) {
  SocketAddress local;
  SocketAddress remote;
  if (::getsockname(descriptor, local.get_pointer(), &local.size_bytes) != 0 ||
      ::getpeername(descriptor, remote.get_pointer(), &remote.size_bytes) != 0 ||
      (local.storage.ss_family != AF_INET && local.storage.ss_family != AF_INET6)) {
    return false;
  }
  // Both families have the port at the same offset.
  const std::string suffix =
      fmt::format(":{}", ntohs(reinterpret_cast<const sockaddr_in&>(local.storage).sin_port));
  return options.listen_client_address.ends_with(suffix) ||
         options.listen_peer_address.ends_with(suffix);
}

// etcd has no call for that, and a restart of all members at once would need each of them.
Status close_accepted_connections(pid_t process_id, const EtcdMemberOptions& options) {
  const FileDescriptor process(static_cast<int>(::syscall(SYS_pidfd_open, process_id, 0)));
  if (!process.is_valid()) {
    return make_system_error(ErrorCode::kInternal, "open", "the etcd process");
  }
  const std::string directory = fmt::format("/proc/{}/fd", process_id);
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error); !error && entry != end(entry);
       entry.increment(error)) {
    // Closing the copy of a file would release this process's record locks on it.
    int number = 0;
    if (std::error_code ignored_error;
        !entry->is_socket(ignored_error) ||
        !absl::SimpleAtoi(entry->path().filename().native(), &number)) {
      continue;
    }
    const FileDescriptor copy(
        static_cast<int>(::syscall(SYS_pidfd_getfd, process.get(), number, 0)));
    if (!copy.is_valid() && errno != EBADF) {
      return make_system_error(ErrorCode::kInternal, "copy", "a descriptor of etcd");
    }
    if (copy.is_valid() && is_accepted_connection(copy.get(), options)) {
      ::shutdown(copy.get(), SHUT_RDWR);
    }
  }
  return error ? make_file_error("list", directory, error.value()) : Status();
}

}  // namespace

Status MemberRevocations::prepare_list() {
  Result<std::set<std::string>> stored = read_revocation_list(get_revocation_list_path(options_));
  if (!stored.is_ok()) {
    return write_revocation_list(get_revocation_list_path(options_), serial_numbers_);
  }
  serial_numbers_ = *std::move(stored);
  return {};
}

// Returns nothing without a record too, since an emptied etcd reinstates no certificate.
std::optional<std::set<std::string>> MemberRevocations::read_serial_numbers() {
  if (!has_working_client_) {
    const Result<GrpcCredentials> credentials = load_grpc_credentials(options_.tls);
    if (!credentials.is_ok()) {
      return std::nullopt;
    }
    client_ = MemberClient(
        *credentials, {options_.name, find_own_address(options_)->client_address}, kReadTimeout);
  }
  const Result<std::string> value = client_->read_value(kRevocationsKey);
  has_working_client_ = value.is_ok();
  proto::RevocationRecord record;
  if (!value.is_ok() || value->empty() || !record.ParseFromString(*value)) {
    return std::nullopt;
  }
  std::set<std::string> serial_numbers = list_revoked_serial_numbers(record);
  // Otherwise it could never read another change.
  if (const auto own = read_certificate_description(options_.tls.certificate_path); own.is_ok()) {
    serial_numbers.erase(own->serial_number);
  }
  return serial_numbers;
}

void MemberRevocations::update_list(pid_t etcd_process_id) {
  const std::filesystem::path path = get_revocation_list_path(options_);
  std::set<std::string> serial_numbers = read_serial_numbers().value_or(serial_numbers_);
  if (serial_numbers == serial_numbers_ && ::access(path.c_str(), R_OK) == 0) {
    return;
  }
  if (const Status status = write_revocation_list(path, serial_numbers); !status.is_ok()) {
    spdlog::error("etcd member {} cannot apply the revocations: {}", options_.name, status);
    return;
  }
  const bool has_new_entry = !std::ranges::includes(serial_numbers_, serial_numbers);
  serial_numbers_ = std::move(serial_numbers);
  spdlog::info("etcd member {} refuses certificate_count={}", options_.name,
               serial_numbers_.size());
  if (const Status status =
          has_new_entry ? close_accepted_connections(etcd_process_id, options_) : Status();
      !status.is_ok()) {
    spdlog::error("restart etcd member {} to end the connections of revoked certificates: {}",
                  options_.name, status);
  }
}

}  // namespace twinblk
