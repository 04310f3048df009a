#pragma once

// A load generator for NBD and vhost-user servers. It overwrites the volumes and verifies every
// read. docs/guide/benchmark.md describes the method.

#include <atomic>
#include <cstdint>
#include <functional>
#include <iosfwd>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "base/types.h"
#include "io/cpu_affinity.h"

namespace twinblk {

enum class BenchmarkProfile : std::uint8_t {
  kFullHost,  // Mixed sizes, 70% writes, Zipf offsets, Poisson arrivals at the paid rates.
  kSimple,    // As SimpleWorkload specifies.
};

enum class BenchmarkProtocol : std::uint8_t { kNbd, kVhostUser };

// Groups are reported separately.
enum class VolumeGroup : std::uint8_t {
  kMeasured,   // Attach these to the measured host.
  kOtherHosts  // Attach these to other hosts, which mirror to the measured host.
};

struct SimpleWorkload {
  std::uint64_t request_size_bytes = kBlockSize;  // A multiple of 4 KiB, at most 32 MiB.
  double write_fraction = 1.0;
  // The open-loop rate of each volume. Zero selects a closed loop with `queue_depth` per volume.
  double requests_per_second = 0;
  std::uint64_t queue_depth = 1;
  double zipf_exponent = 0;    // Zero is uniform.
  bool is_sequential = false;  // The offsets ascend and wrap around, whatever the exponent.
};

struct BenchmarkVolume {
  std::string name;
  VolumeGroup group = VolumeGroup::kMeasured;
  std::uint64_t size_bytes =
      0;  // The size to create. The run uses the size that the server reports.
  std::uint64_t paid_iops = 0;
  std::string nbd_uri;                     // Set by the caller.
  std::string vhost_user_socket;           // Likewise.
  std::optional<SimpleWorkload> workload;  // Replaces BenchmarkOptions::simple.
  std::uint64_t working_set_bytes = 0;     // Zero selects a share of the group's working set.
};

struct BenchmarkOptions {
  BenchmarkProfile profile = BenchmarkProfile::kFullHost;
  BenchmarkProtocol protocol = BenchmarkProtocol::kNbd;
  SimpleWorkload simple;
  std::vector<BenchmarkVolume> volumes;
  double rate_scale = 1.0;  // Multiplies every open-loop rate.
  // The bytes that each group accesses, divided among its volumes by paid rate and limited by their
  // sizes. Make it several times the cache size, so that reads miss.
  std::uint64_t working_set_bytes = 4 * kGiB;
  std::optional<std::uint64_t> other_working_set_bytes;  // Replaces it for the group kOtherHosts.
  double full_host_zipf_exponent = 0.99;
  // Keeps the times of every Nth measured 4 KiB write of the group kMeasured. Zero keeps none.
  std::uint64_t write_sample_interval = 0;
  // Writes the whole working set first. Without it, unwritten blocks must read as zeroes or as
  // intact data of an earlier run.
  bool should_prefill = true;
  Duration warm_up = std::chrono::seconds(10);
  Duration duration = std::chrono::seconds(30);
  // The run ends with an error if a connection attempt or a request takes this long.
  Duration stall_timeout = std::chrono::seconds(120);
  // NBD allows a block to hold a mix of concurrent writes. If set, such a block is a wrong read.
  bool require_atomic_blocks = false;
  std::uint64_t thread_count = 0;  // Zero chooses from the rate and the available cores.
  CpuList cpus;                    // If not empty, each thread is pinned to one of them and polls.
  std::uint64_t seed = 1;          // Of arrivals, sizes and offsets. Data differs in every run.
  // Optional. Called about once a second on the calling thread, with one line of text.
  std::function<void(std::string_view)> report_progress;
  // Optional. Called on the calling thread, within about 50 ms of the start of the measured
  // interval and again after its end.
  std::function<void()> report_interval_boundary;
  // Optional. Setting it, from a signal handler for example, ends the run with an error.
  const std::atomic<bool>* is_interrupted = nullptr;

  const SimpleWorkload& get_workload(const BenchmarkVolume& volume) const {
    return volume.workload ? *volume.workload : simple;
  }
};

// The 30 volumes of the measured host, whose paid rates sum to 60,000 * `paid_rate_scale`, followed
// by 30 equal volumes of group kOtherHosts if `include_other_hosts`.
std::vector<BenchmarkVolume> make_full_host_volumes(bool include_other_hosts,
                                                    double paid_rate_scale = 1);

// Describes existing exports as the measured group. For kFullHost, 30 URIs get the profile's paid
// rates, and fewer URIs get the sums of those rates, assigned round-robin.
std::vector<BenchmarkVolume> make_volumes_from_uris(BenchmarkProfile profile,
                                                    const std::vector<std::string>& nbd_uris);

// Parses the JSON of `twinblk bench --workloads`, for the profile kSimple.
Result<std::vector<BenchmarkVolume>> parse_volume_workloads(std::istream& input);

struct LatencySummary {
  std::uint64_t count = 0;
  double p50_us = 0;
  double p90_us = 0;
  double p99_us = 0;
  double p999_us = 0;
  double max_us = 0;
};

// The times of one request, on CLOCK_MONOTONIC.
struct RequestSample {
  TimePoint scheduled_time;
  TimePoint sent_time;
  TimePoint completed_time;
};

// Rates and latencies cover the measured interval. Error counts cover the whole run.
struct VolumeReport {
  std::string name;
  double paid_iops = 0;  // After `rate_scale`.
  double offered_paid_iops = 0;
  double achieved_paid_iops = 0;
  // The minima over sliding one-second windows of the completed paid I/Os, as a fraction of those
  // offered in the same window and as a fraction of `paid_iops`.
  double worst_window_of_offered = 0;
  double worst_window_of_paid = 0;
  double write_backlog_us = 0;  // See BacklogMeter.
  LatencySummary write_4k;
  LatencySummary write;
  LatencySummary read;
  // Only for a volume with its own workload: the completed paid I/Os in the one-second windows that
  // start 0, 0.1, 0.2 ... seconds into the measured interval.
  std::vector<double> window_paid_iops;
  // From the start of each pass until the volume's last reply.
  double prefill_seconds = 0;
  double verification_seconds = 0;
  std::vector<RequestSample> write_samples;
};

struct GroupReport {
  VolumeGroup group = VolumeGroup::kMeasured;
  double offered_requests_per_second = 0;
  double achieved_requests_per_second = 0;
  double offered_paid_iops = 0;
  double achieved_paid_iops = 0;
  double achieved_bytes_per_second = 0;
  std::uint64_t error_count = 0;
  std::uint64_t verified_read_count = 0;  // The wrong ones and the final pass included.
  std::uint64_t wrong_read_count = 0;
  std::uint64_t torn_read_count = 0;       // Reads with a block that mixes concurrent writes.
  std::uint64_t unsent_request_count = 0;  // Still waiting for a queue slot when the run ended.
  std::uint64_t verified_bytes = 0;        // By the final verification pass.
  LatencySummary write_4k;
  LatencySummary write_large;  // Above kMaxSmallBytes.
  LatencySummary write;
  LatencySummary read;
  LatencySummary scheduling_lag;  // From the scheduled arrival until the request was sent.
  std::vector<VolumeReport> volumes;
};

struct BenchmarkReport {
  double duration_seconds = 0;
  std::uint64_t thread_count = 0;
  bool is_polling = false;
  std::vector<GroupReport> groups;
  std::vector<std::string> failures;  // Describes the first errors and wrong reads.

  // False after any error or wrong read.
  bool is_correct() const { return failures.empty(); }
};

// Blocks until the run ends. Returns kInvalidArgument for bad options, and another error if a
// connection fails or stalls. Failed requests and wrong reads are in the report.
Result<BenchmarkReport> run_benchmark(const BenchmarkOptions& options);

// Both end with a newline.
std::string format_report_as_text(const BenchmarkReport& report);
std::string format_report_as_json(const BenchmarkReport& report);

}  // namespace twinblk
