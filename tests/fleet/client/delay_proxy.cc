#include "fleet/client/delay_proxy.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <deque>
#include <vector>

#include "io/file_descriptor.h"

namespace twinblk {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::size_t kMaxReadCount = 64;  // Between two checks for packets that are due.

struct Packet {
  Clock::time_point due_time;
  std::vector<char> bytes;
};

// The checksums are sums, so the exchange leaves them valid.
void exchange_addresses(std::vector<char>& packet) {
  const auto source = packet.begin() + offsetof(iphdr, saddr);
  const auto destination = packet.begin() + offsetof(iphdr, daddr);
  std::swap_ranges(source, destination, destination);
}

}  // namespace

Status run_delay_proxy(const std::string& device_name, Duration delay) {
  const FileDescriptor device(::open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  ifreq request{};
  device_name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_MULTI_QUEUE;
  if (!device.is_valid() || ::ioctl(device.get(), TUNSETIFF, &request) != 0) {
    return make_system_error(ErrorCode::kUnavailable, "open", device_name);
  }
  std::deque<Packet> packets;
  std::vector<char> buffer(IP_MAXPACKET);
  while (true) {
    for (std::size_t count = 0; count < kMaxReadCount; ++count) {
      const ssize_t size_bytes = ::read(device.get(), buffer.data(), buffer.size());
      if (size_bytes < static_cast<ssize_t>(sizeof(iphdr))) {
        break;
      }
      if (buffer[0] >> 4 == IPVERSION) {
        packets.push_back({Clock::now() + delay, {buffer.begin(), buffer.begin() + size_bytes}});
        exchange_addresses(packets.back().bytes);
      }
    }
    for (const Clock::time_point now = Clock::now();
         !packets.empty() && packets.front().due_time <= now; packets.pop_front()) {
      if (::write(device.get(), packets.front().bytes.data(), packets.front().bytes.size()) < 0) {
        return make_system_error(ErrorCode::kUnavailable, "write to", device_name);
      }
    }
    const Duration wait =
        packets.empty() ? delay : std::max<Duration>(packets.front().due_time - Clock::now(), {});
    const timespec timeout{wait / std::chrono::seconds(1),
                           (wait % std::chrono::seconds(1)).count()};
    pollfd readable{device.get(), POLLIN, 0};
    ::ppoll(&readable, 1, &timeout, nullptr);
  }
}

}  // namespace twinblk
