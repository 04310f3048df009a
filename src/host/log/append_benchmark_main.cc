// Measures the software cost of small appends, one at a time, as on a shard with 20 volumes. Run it
// under an instruction counter with two values of RECORD_COUNT and divide the difference.
// Usage: append_benchmark FILE RECORD_COUNT. FILE must not exist, and is mapped if it is on tmpfs.

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <vector>

#include "host/log/write_log.h"
#include "io/device/file_device.h"
#include "io/loop/uring_event_loop.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kDeviceSize = 2 * kGiB;
constexpr std::uint64_t kVolumeCount = 20;
constexpr std::uint64_t kRecordsPerTrim = 2000;

Future<> append_records(EventLoop& loop, WriteLog& log, std::vector<Duration>& latencies) {
  const BlockData data = BlockData::from_bytes(Buffer::allocate_zeroed(kBlockSize));
  TimePoint start_time = loop.get_time();
  for (std::uint64_t index = 0; index < latencies.size(); ++index) {
    const RecordKey key{VolumeId{index % kVolumeCount}, Epoch{1},
                        Sequence{1 + index / kVolumeCount}};
    if ((to_integer(key.sequence) + 97 * to_integer(key.volume_id)) % kRecordsPerTrim == 0) {
      static_cast<void>(log.trim(key.volume_id, key.sequence - 1));
    }
    Future<Status> append = log.append({key, {{index % 1000, 1}}, data});
    const Status status = co_await append;
    CHECK(status.is_ok(), "{}", status);
    // An idle iteration lets a slice of background work run, which counts for the next record.
    if (index % 16 == 0) {
      co_await loop.yield_to_requests();
    }
    const TimePoint now = loop.get_time();
    latencies[index] = now - std::exchange(start_time, now);
  }
}

void run_benchmark(const char* path, std::size_t record_count) {
  const std::unique_ptr<UringEventLoop> loop = *UringEventLoop::create();
  const DeviceFile file =
      *DeviceFile::open({.path = path, .size_bytes = kDeviceSize, .should_map_tmpfs = true});
  const std::unique_ptr<Device> device = file.create_device(*loop, 0, kDeviceSize);
  std::filesystem::remove(path);
  const std::unique_ptr<WriteLog> log =
      *loop->run_until_ready(open_write_log(*loop, *device, {kDeviceSize}));
  std::vector<Duration> latencies(record_count);
  loop->run_until_ready(append_records(*loop, *log, latencies));
  for (const double fraction : {0.5, 0.99, 0.999, 0.9999}) {
    const auto rank = static_cast<std::ptrdiff_t>(fraction * static_cast<double>(record_count));
    std::ranges::nth_element(latencies, latencies.begin() + rank);
    fmt::print("p{:g}={} ns ", 100 * fraction, latencies.begin()[rank].count());
  }
  fmt::print("\n");
}

}  // namespace
}  // namespace twinblk

int main(int argument_count, char** arguments) {
  const std::size_t record_count =
      argument_count == 3 ? std::strtoull(arguments[2], nullptr, 10) : 0;
  if (record_count == 0 || std::filesystem::exists(arguments[1])) {
    fmt::print(stderr, "usage: append_benchmark FILE RECORD_COUNT, where FILE does not exist\n");
    return 2;
  }
  twinblk::run_benchmark(arguments[1], record_count);
  return 0;
}
