// Measures the write log alone on a real file: open-loop append latency, throughput and replay.
// Usage: log_benchmark FILE. FILE must not exist; it takes 6 GiB until the program ends.

#include <fmt/format.h>
#include <malloc.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <random>
#include <vector>

#include "base/synchronization.h"
#include "base/task_set.h"
#include "host/log/write_log.h"
#include "io/device/file_device.h"
#include "io/loop/uring_event_loop.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kDeviceSize = 6 * kGiB;
constexpr std::uint64_t kVolumeCount = 30;

struct Workload {
  std::uint64_t record_count = 0;
  std::uint64_t block_count = 1;
  double records_per_second = 0;  // Poisson arrivals; zero selects a closed loop.
  std::uint64_t depth = 65536;
  bool is_trimmed = true;
};

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

class Benchmark {
 public:
  Benchmark(UringEventLoop& loop, Device& device) : loop_(loop), device_(device) {
    Buffer bytes = Buffer::allocate(16 * kMiB);
    std::ranges::generate(bytes.get_mutable_bytes(),
                          [this] { return std::byte(random_() & 0xff); });
    data_ = BlockData::from_bytes(bytes);
  }

  void open_log() {
    log_.reset();
    const std::size_t heap_bytes = mallinfo2().uordblks;
    const TimePoint start_time = loop_.get_time();
    log_ = *loop_.run_until_ready(open_write_log(loop_, device_, {kDeviceSize}));
    fmt::print("open: {:.3f} s, cost_bytes={} heap_bytes={}\n",
               to_seconds(loop_.get_time() - start_time), log_->get_total_cost_bytes(),
               mallinfo2().uordblks - heap_bytes);
  }

  void measure_device_floor() {
    latencies_.clear();
    for (std::uint64_t index = 0; index < 5000; ++index) {
      const TimePoint start_time = loop_.get_time();
      const Buffer bytes = data_.get_slice(index % 1000, 1).bytes;
      const Status status = loop_.run_until_ready(
          device_.write(kMiB + index * kBlockSize, {bytes}, Durability::kSynced));
      CHECK(status.is_ok(), "{}", status);
      latencies_.push_back(loop_.get_time() - start_time);
    }
    fmt::print("device floor: {}\n", format_percentiles());
  }

  void measure_workload(const Workload& workload) {
    latencies_.clear();
    const TimePoint start_time = loop_.get_time();
    const Duration start_cpu_time = get_thread_cpu_time();
    loop_.run_until_ready(run_workload(workload));
    const auto count = static_cast<double>(workload.record_count);
    fmt::print("blocks={} offered={} depth={}: {:.0f} records/s, {}, cpu={:.2f} us/record\n",
               workload.block_count, workload.records_per_second, workload.depth,
               count / to_seconds(loop_.get_time() - start_time), format_percentiles(),
               to_seconds(get_thread_cpu_time() - start_cpu_time) * 1e6 / count);
  }

 private:
  std::string format_percentiles() {
    std::ranges::sort(latencies_);
    return fmt::format("p50={:.0f} p99={:.0f} us",
                       to_seconds(latencies_[latencies_.size() / 2]) * 1e6,
                       to_seconds(latencies_[latencies_.size() * 99 / 100]) * 1e6);
  }

  Future<> run_workload(Workload workload) {
    Semaphore permits(workload.depth);
    TaskSet tasks;
    std::exponential_distribution<double> interval(std::max(workload.records_per_second, 1.0));
    TimePoint arrival_time = loop_.get_time();
    for (std::uint64_t index = 0; index < workload.record_count; ++index) {
      Semaphore::Permit permit = co_await permits.acquire();
      arrival_time = workload.records_per_second == 0
                         ? loop_.get_time()
                         : arrival_time + Duration(std::llround(interval(random_) * 1e9));
      while (loop_.get_time() < arrival_time) {
        co_await loop_.yield();
      }
      tasks.add_task(append_record(workload, arrival_time, std::move(permit)));
    }
    co_await permits.acquire(workload.depth);
  }

  Future<> append_record(Workload workload, TimePoint arrival_time,
                         [[maybe_unused]] Semaphore::Permit permit) {
    const VolumeId volume_id{random_() % kVolumeCount};
    const Sequence sequence = ++sequences_[to_integer(volume_id)];
    if (workload.is_trimmed && to_integer(sequence) % 64 == 0 && sequence > Sequence{256}) {
      static_cast<void>(log_->trim(volume_id, sequence - 256));
    }
    Future<Status> append = log_->append({{volume_id, Epoch{1}, sequence},
                                          {{0, workload.block_count}},
                                          data_.get_slice(random_() % 4000, workload.block_count)});
    const Status status = co_await append;
    CHECK(status.is_ok(), "{}", status);
    latencies_.push_back(loop_.get_time() - arrival_time);
  }

  UringEventLoop& loop_;
  Device& device_;
  std::mt19937_64 random_{1};
  BlockData data_;
  std::array<Sequence, kVolumeCount> sequences_{};
  std::vector<Duration> latencies_;
  std::unique_ptr<WriteLog> log_;
};

int run_benchmark(const char* path) {
  const std::unique_ptr<UringEventLoop> loop = *UringEventLoop::create();
  const DeviceFile file = *DeviceFile::open({.path = path, .size_bytes = kDeviceSize});
  const std::unique_ptr<Device> device = file.create_device(*loop, 0, kDeviceSize);
  std::filesystem::remove(path);
  Benchmark benchmark(*loop, *device);
  benchmark.measure_device_floor();
  benchmark.open_log();
  benchmark.measure_workload({.record_count = 5000, .depth = 1});
  benchmark.measure_workload({.record_count = 20000, .records_per_second = 10000});
  benchmark.measure_workload({.record_count = 140000, .records_per_second = 70000});
  benchmark.measure_workload({.record_count = 10000, .block_count = 64, .depth = 32});
  benchmark.measure_workload({.record_count = 30000, .depth = 1024});
  benchmark.measure_workload({.record_count = 1 << 20, .depth = 1024, .is_trimmed = false});
  benchmark.open_log();
  return 0;
}

}  // namespace
}  // namespace twinblk

int main(int argument_count, char** arguments) {
  if (argument_count != 2 || std::filesystem::exists(arguments[1])) {
    fmt::print(stderr, "usage: log_benchmark FILE, where FILE does not exist\n");
    return 2;
  }
  return twinblk::run_benchmark(arguments[1]);
}
