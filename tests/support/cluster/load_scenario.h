#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "support/cluster/scenario.h"

namespace twinblk {

// The daemons' sizes. Rates depend on them, since a large stripe occupies a slow drive for long.
inline constexpr StripeClusterOptions kProductionStripes{.stripe_data_page_count = 1024,
                                                         .map_memory_bytes = kGiB};

// What the guest of one volume offers. It may be changed at any time.
struct GuestLoad {
  std::uint64_t request_bytes = kBlockSize;
  double write_fraction = 0.7;
  std::uint64_t queue_depth = 0;          // The most requests in flight.
  std::uint64_t requests_per_second = 0;  // Evenly spaced. Zero is a closed loop.
  bool is_discard = false;                // Each write is a discard.
  bool is_block_status = false;           // Each read is an allocation query.
};

// A volume whose requests are timed. Their data is not checked; VolumeWorkload does that.
struct LoadedVolume {
  struct Completion {
    Duration time;
    Duration latency;  // In an open loop, from the scheduled arrival.
    std::uint64_t paid_io_count;
  };

  std::string name;
  std::uint64_t size_bytes = 0;
  std::uint64_t paid_iops = 0;
  GuestLoad load;
  std::uint64_t fill_bytes = size_bytes;
  std::function<std::uint64_t()> choose_offset;  // Without it, offsets are aligned and random.
  bool is_filled = false;
  std::vector<Completion> completions;  // Oldest first.
};

struct TimeInterval {
  Duration start_time;
  Duration end_time;
};

// The paid I/Os a second that `volumes` completed together.
double compute_goodput(std::span<LoadedVolume* const> volumes, TimeInterval interval);
// The lowest rate of any volume in a sliding window, divided by its paid rate.
double find_worst_window(std::span<LoadedVolume* const> volumes, TimeInterval interval,
                         Duration window_duration = std::chrono::seconds(1));
Duration find_median_latency(std::span<LoadedVolume* const> volumes, TimeInterval interval);

// Limits the speed of the first device of each node of `type`.
void set_device_iops(SimulatedCluster& cluster, NodeType type, int iops);

// A cluster whose guests can saturate it. Its methods run the simulator, and abort if a command
// fails.
class LoadScenario {
 public:
  LoadScenario(std::uint64_t seed, const ClusterOptions& options);

  Simulator& get_simulator() { return simulator_; }
  SimulatedCluster& get_cluster() { return cluster_; }
  const SimulatedNode& find_host_with_most_shards();

  // Returns once the guest has written `fill_bytes`, or else the whole volume. It is then idle.
  LoadedVolume& add_volume(const std::string& host, std::uint64_t size_bytes,
                           std::uint64_t paid_iops, std::optional<std::uint64_t> fill_bytes = {},
                           const std::string& image = "");
  void create_image(const std::string& name, const LoadedVolume& source);
  // Exports a new snapshot of `source`, with an idle guest that may only read.
  LoadedVolume& add_snapshot_export(const std::string& host, const LoadedVolume& source);
  void destage_volume(const LoadedVolume& volume);
  void prepare_migration(const LoadedVolume& volume, const std::string& host);
  void commit_migration(const LoadedVolume& volume);
  // The default weight is `paid_iops`.
  void set_paid_iops(LoadedVolume& volume, std::uint64_t paid_iops,
                     std::optional<std::uint64_t> weight = {});
  void attach_volume(const LoadedVolume& volume, const std::string& host);
  std::vector<std::string> list_throttle_reasons(const LoadedVolume& volume);
  TimeInterval run_for(Duration duration);

 private:
  template <typename Request, typename Response>
  Response run_command(SimulatedCluster::AdminMethod<Request, Response> method, Request request);

  Simulator simulator_;
  SimulationLogScope log_scope_;
  std::deque<LoadedVolume> volumes_;  // The cluster's guests refer to these.
  SimulatedCluster cluster_;
};

}  // namespace twinblk
