#include "io/net/send_queue.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>

namespace twinblk {

std::optional<SendQueueState> read_tcp_send_queue(const Stream& stream) {
  tcp_info info{};
  socklen_t size_bytes = sizeof(info);
  if (getsockopt(stream.get_descriptor(), IPPROTO_TCP, TCP_INFO, &info, &size_bytes) != 0) {
    return std::nullopt;
  }
  // tcpi_bytes_sent would give this too, but it also counts what a local queue has dropped.
  int queued_bytes = static_cast<int>(info.tcpi_notsent_bytes);
  if (info.tcpi_unacked > 0 && ioctl(stream.get_descriptor(), SIOCOUTQ, &queued_bytes) != 0) {
    return std::nullopt;
  }
  const std::uint64_t in_flight_bytes =
      std::max(static_cast<std::uint32_t>(queued_bytes), info.tcpi_notsent_bytes) -
      info.tcpi_notsent_bytes;
  const bool is_window_full = in_flight_bytes + info.tcpi_snd_mss > info.tcpi_snd_wnd;
  return SendQueueState{
      .acknowledged_bytes = info.tcpi_bytes_acked,
      .pending_bytes = in_flight_bytes + (is_window_full ? 0 : info.tcpi_notsent_bytes),
      .segment_bytes = info.tcpi_snd_mss,
      .min_round_trip = std::chrono::microseconds(info.tcpi_min_rtt),
      .received_bytes = info.tcpi_bytes_received,
      .receive_round_trip = std::chrono::microseconds(info.tcpi_rcv_rtt)};
}

}  // namespace twinblk
