#include "app/local_cluster/port_registry.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <fstream>
#include <random>
#include <ranges>

namespace twinblk {

bool is_port_free(std::uint16_t port) {
  // With SO_REUSEADDR on both sockets, this probe does not prevent a node's concurrent bind.
  const FileDescriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int is_enabled = 1;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  return ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

Result<PortRegistry> PortRegistry::open(const std::filesystem::path& directory,
                                        TimePoint deadline) {
  std::filesystem::create_directories(directory);
  Result<FileDescriptor> lock = lock_directory(directory, deadline);
  RETURN_IF_ERROR(lock);
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    std::error_code error;
    if (!std::filesystem::exists(entry.path(), error)) {
      std::filesystem::remove(entry.path());
    }
  }
  return PortRegistry(directory, *std::move(lock));
}

Result<std::uint16_t> PortRegistry::allocate_ports(std::uint64_t count,
                                                   const std::filesystem::path& owner) {
  int first_ephemeral_port = 32768;
  int last_ephemeral_port = 60999;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral_port >>
      last_ephemeral_port;
  const auto is_usable = [&](int port) {
    return (port < first_ephemeral_port || port > last_ephemeral_port) &&
           !std::filesystem::is_symlink(directory_ / std::to_string(port)) &&
           is_port_free(static_cast<std::uint16_t>(port));
  };
  // Random choices also make collisions with the stopped clusters of other users unlikely.
  std::random_device random_source;
  std::uniform_int_distribution<int> distribution(10000, 65536 - static_cast<int>(count));
  for (int attempt = 0; attempt < 100'000; ++attempt) {
    const int first_port = distribution(random_source);
    const auto ports = std::views::iota(first_port, first_port + static_cast<int>(count));
    if (std::ranges::all_of(ports, is_usable)) {
      for (const int port : ports) {
        reserve_port(static_cast<std::uint16_t>(port), owner);
      }
      return static_cast<std::uint16_t>(first_port);
    }
  }
  return make_error(ErrorCode::kUnavailable,
                    "no {} consecutive loopback ports from 10000 are free outside the ephemeral "
                    "range {} to {}; delete unused clusters or narrow net.ipv4.ip_local_port_range",
                    count, first_ephemeral_port, last_ephemeral_port);
}

void PortRegistry::reserve_port(std::uint16_t port, const std::filesystem::path& owner) {
  const std::filesystem::path link = directory_ / std::to_string(port);
  if (!std::filesystem::is_symlink(link)) {
    std::filesystem::create_symlink(owner, link);
  }
}

}  // namespace twinblk
