#include "app/bench/benchmark.h"

#include <algorithm>
#include <cmath>
#include <future>
#include <memory>
#include <random>

#include "app/bench/load_thread.h"
#include "app/bench/nbd_connection.h"
#include "app/bench/vhost_user_connection.h"
#include "app/bench/volume_driver.h"
#include "app/bench/workload.h"

namespace twinblk {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// A thread at this rate is idle most of the time, so an arrival rarely waits for another.
constexpr double kRequestRatePerThread = 10'000;
// The other cores are left to the server, which usually shares the machine.
constexpr std::uint64_t kCoresPerThread = 4;
constexpr Duration kThreadStartDelay = milliseconds(20);

Status validate_range(std::string_view name, double value, double minimum, double maximum) {
  if (value >= minimum && value <= maximum) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument, "{}={} is outside the range from {} to {}", name,
                    value, minimum, maximum);
}

Status validate_seconds(std::string_view name, Duration value, double minimum) {
  return validate_range(name, std::chrono::duration<double>(value).count(), minimum, 24 * 3600);
}

Status validate_simple_workload(const SimpleWorkload& workload) {
  const auto size_bytes = static_cast<double>(workload.request_size_bytes);
  RETURN_IF_ERROR(validate_range("request_size_bytes", size_bytes, kBlockSize, 32 * kMiB));
  if (workload.request_size_bytes % kBlockSize != 0) {
    return make_error(ErrorCode::kInvalidArgument, "request_size_bytes={} is not a multiple of {}",
                      workload.request_size_bytes, kBlockSize);
  }
  RETURN_IF_ERROR(validate_range("write_fraction", workload.write_fraction, 0, 1));
  RETURN_IF_ERROR(validate_range("zipf_exponent", workload.zipf_exponent, 0, 2));
  return validate_range("queue_depth", static_cast<double>(workload.queue_depth), 1,
                        std::min(1024.0, std::floor(kGiB / size_bytes)));
}

Status validate_options(const BenchmarkOptions& options) {
  RETURN_IF_ERROR(
      validate_range("volume_count", static_cast<double>(options.volumes.size()), 1, 10'000));
  RETURN_IF_ERROR(validate_range("rate_scale", options.rate_scale, 0.001, 1000));
  RETURN_IF_ERROR(validate_range(
      "working_set_bytes", static_cast<double>(options.working_set_bytes), kBlockSize, 4 * kTiB));
  RETURN_IF_ERROR(validate_range("zipf_exponent", options.full_host_zipf_exponent, 0, 2));
  RETURN_IF_ERROR(validate_seconds("warm_up_seconds", options.warm_up, 0));
  RETURN_IF_ERROR(validate_seconds("duration_seconds", options.duration, 0.01));
  RETURN_IF_ERROR(validate_seconds("stall_timeout_seconds", options.stall_timeout, 0.01));
  const bool is_simple = options.profile == BenchmarkProfile::kSimple;
  for (const BenchmarkVolume& volume : options.volumes) {
    if (is_simple) {
      RETURN_IF_ERROR(validate_simple_workload(options.get_workload(volume)));
    }
    if (!is_simple || options.get_workload(volume).requests_per_second != 0) {
      RETURN_IF_ERROR(validate_range("requests_per_second", compute_request_rate(options, volume),
                                     0.001, 10'000'000));
    }
    if (std::ranges::count(options.volumes, volume.nbd_uri, &BenchmarkVolume::nbd_uri) > 1) {
      return make_error(ErrorCode::kInvalidArgument, "nbd_uri={} is given more than once",
                        volume.nbd_uri);
    }
  }
  return {};
}

// The volume's share of its group's working set.
std::uint64_t compute_block_count(const BenchmarkOptions& options, const BenchmarkVolume& volume) {
  const auto get_weight = [](const BenchmarkVolume& member) {
    return static_cast<double>(std::max<std::uint64_t>(member.paid_iops, 1));
  };
  double total_weight = 0;
  for (const BenchmarkVolume& member : options.volumes) {
    total_weight += member.group == volume.group ? get_weight(member) : 0;
  }
  const std::uint64_t group_bytes =
      volume.group == VolumeGroup::kOtherHosts
          ? options.other_working_set_bytes.value_or(options.working_set_bytes)
          : options.working_set_bytes;
  const auto share_bytes = static_cast<std::uint64_t>(static_cast<double>(group_bytes) *
                                                      get_weight(volume) / total_weight);
  const std::uint64_t size_bytes =
      volume.working_set_bytes > 0 ? volume.working_set_bytes : share_bytes;
  return std::max(size_bytes / kBlockSize, get_max_request_block_count(options, volume));
}

class BenchmarkRun {
 public:
  explicit BenchmarkRun(const BenchmarkOptions& options) : options_(options) {}

  Result<BenchmarkReport> run_phases() {
    RETURN_IF_ERROR(connect_volumes());
    assign_threads();
    if (options_.should_prefill) {
      RETURN_IF_ERROR(run_phase(BenchmarkPhase::kPrefill));
    }
    RETURN_IF_ERROR(run_phase(BenchmarkPhase::kLoad));
    RETURN_IF_ERROR(run_phase(BenchmarkPhase::kVerification));
    std::vector<const VolumeMeasurements*> measurements;
    measurements.reserve(drivers_.size());
    for (const auto& driver : drivers_) {
      measurements.push_back(&driver->get_measurements());
    }
    BenchmarkReport report = summarize_measurements(options_, measurements);
    report.thread_count = threads_.size();
    report.is_polling = is_polling_;
    return report;
  }

 private:
  Status connect_volumes() {
    std::random_device entropy;
    const std::uint64_t run_key = std::uniform_int_distribution<std::uint64_t>()(entropy);
    for (const BenchmarkVolume& volume : options_.volumes) {
      const bool is_nbd = options_.protocol == BenchmarkProtocol::kNbd;
      const std::string& address = is_nbd ? volume.nbd_uri : volume.vhost_user_socket;
      const std::string_view name = is_nbd ? "nbd_uri" : "vhost_user_socket";
      auto connection =
          (is_nbd ? connect_over_nbd : connect_over_vhost_user)(address, options_.stall_timeout);
      if (!connection.is_ok()) {
        return make_error(connection.get_status().get_code(), "cannot use {}={}: {}", name, address,
                          connection.get_status());
      }
      const std::uint64_t size_bytes = (*connection)->get_size_bytes();
      const std::uint64_t block_count =
          std::min(compute_block_count(options_, volume), size_bytes / kBlockSize);
      if (block_count < get_max_request_block_count(options_, volume)) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "{}={} has size_bytes={}, which is less than one request", name, address,
                          size_bytes);
      }
      drivers_.push_back(std::make_unique<VolumeDriver>(options_, drivers_.size(),
                                                        std::move(*connection), block_count,
                                                        combine_seed(run_key, drivers_.size())));
    }
    return {};
  }

  // Gives each volume, busiest first, to the thread with the least load.
  void assign_threads() {
    std::vector<std::pair<double, VolumeDriver*>> loads;
    double total_rate = 0;
    for (const auto& driver : drivers_) {
      const double rate = compute_request_rate(options_, driver->get_volume());
      total_rate += loads.emplace_back(rate > 0 ? rate : kRequestRatePerThread, driver.get()).first;
    }
    std::ranges::sort(loads, std::greater(), &decltype(loads)::value_type::first);
    const std::uint64_t core_count = count_available_cores();
    const std::uint64_t default_count =
        std::min(static_cast<std::uint64_t>(std::ceil(total_rate / kRequestRatePerThread)),
                 std::max<std::uint64_t>(core_count / kCoresPerThread, 1));
    const CpuList& cpus = options_.cpus;
    const std::uint64_t requested_count = cpus.empty() ? options_.thread_count : cpus.size();
    threads_ = std::vector<LoadThread>(std::min<std::uint64_t>(
        requested_count > 0 ? requested_count : default_count, drivers_.size()));
    is_polling_ = !cpus.empty() || 2 * threads_.size() < core_count;
    for (std::size_t index = 0; index < std::min(threads_.size(), cpus.size()); ++index) {
      threads_[index].cpu = cpus[index];
    }
    for (const auto& [rate, driver] : loads) {
      LoadThread& thread = *std::ranges::min_element(threads_, {}, &LoadThread::request_rate);
      thread.drivers.push_back(driver);
      thread.request_rate += rate;
    }
  }

  Status run_phase(BenchmarkPhase phase) {
    const TimePoint start_time = get_current_time() + kThreadStartDelay;
    for (const auto& driver : drivers_) {
      driver->start_phase(phase, start_time);
    }
    std::atomic<bool> should_stop = false;
    const bool is_polling = is_polling_ && phase == BenchmarkPhase::kLoad;
    std::vector<std::future<Status>> results;
    results.reserve(threads_.size());
    for (LoadThread& thread : threads_) {
      results.push_back(std::async(std::launch::async, [&thread, &should_stop, is_polling] {
        Status status = run_load_thread(thread, is_polling, should_stop);
        if (!status.is_ok()) {
          should_stop = true;
        }
        return status;
      }));
    }
    seconds next_report_time(1);
    bool is_measuring = false;
    for (const std::future<Status>& result : results) {
      while (result.wait_for(milliseconds(50)) != std::future_status::ready) {
        if (options_.is_interrupted != nullptr && *options_.is_interrupted) {
          should_stop = true;
        }
        if (get_current_time() - start_time >= next_report_time) {
          report_progress(phase, next_report_time++);
        }
        if (phase == BenchmarkPhase::kLoad && options_.report_interval_boundary && !is_measuring &&
            get_current_time() - start_time >= options_.warm_up) {
          is_measuring = true;
          options_.report_interval_boundary();
        }
      }
    }
    if (is_measuring && !should_stop) {
      options_.report_interval_boundary();
    }
    for (std::future<Status>& result : results) {
      RETURN_IF_ERROR(result.get());
    }
    return should_stop ? Status(ErrorCode::kUnavailable, "the benchmark was interrupted")
                       : Status();
  }

  void report_progress(BenchmarkPhase phase, seconds elapsed) const {
    if (!options_.report_progress) {
      return;
    }
    std::uint64_t completed_bytes = 0;
    for (const LoadThread& thread : threads_) {
      completed_bytes += thread.completed_bytes.load(std::memory_order_relaxed);
    }
    std::string name = phase == BenchmarkPhase::kPrefill ? "prefill" : "verification";
    std::string limit;
    if (phase == BenchmarkPhase::kLoad) {
      name = elapsed <= options_.warm_up ? "warm-up" : "measurement";
      limit = fmt::format(" of {}", (options_.warm_up + options_.duration) / seconds(1));
    }
    options_.report_progress(fmt::format("{}: {}{} s, {} MiB transferred", name, elapsed.count(),
                                         limit, completed_bytes / kMiB));
  }

  const BenchmarkOptions& options_;
  std::vector<std::unique_ptr<VolumeDriver>> drivers_;
  std::vector<LoadThread> threads_;
  bool is_polling_ = false;
};

}  // namespace

Result<BenchmarkReport> run_benchmark(const BenchmarkOptions& options) {
  RETURN_IF_ERROR(validate_options(options));
  return BenchmarkRun(options).run_phases();
}

}  // namespace twinblk
