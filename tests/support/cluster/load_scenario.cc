#include "support/cluster/load_scenario.h"

#include <algorithm>
#include <limits>

#include "base/paid_io.h"
#include "base/synchronization.h"
#include "base/task_set.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kFillRequestBytes = 256 * kKiB;
constexpr Duration kIdleInterval = 10ms;
constexpr Duration kWindowStep = 50ms;

// Runs on its host's loop, and costs that host's CPU what a frontend does.
class LoadGuest final : public Export {
 public:
  LoadGuest(SimulatedCluster& cluster, const std::string& host, EventLoop& loop,
            BlockVolume& volume, LoadedVolume& state)
      : cluster_(cluster),
        process_(cluster.get_process(cluster.get_node(host))),
        loop_(loop),
        volume_(volume),
        state_(state) {
    tasks_.add_task(run_guest());
  }

 private:
  Future<> run_guest() {
    co_await loop_.yield();
    // Reads of unwritten blocks would not reach a device.
    for (std::uint64_t offset = 0; !state_.is_filled && offset < state_.fill_bytes;
         offset += kFillRequestBytes) {
      const Status status = co_await volume_.write(offset, zeroes_);
      CHECK(status.is_ok(), "{}", status);
    }
    state_.is_filled = true;
    TimePoint arrival_time = loop_.get_time();
    while (!is_fenced_) {
      const GuestLoad& load = state_.load;
      if (load.queue_depth == 0) {
        co_await loop_.sleep_for(kIdleInterval);
        arrival_time = loop_.get_time();
      } else if (in_flight_count_ >= load.queue_depth) {
        co_await request_completed_.wait();
      } else if (load.requests_per_second == 0) {
        arrival_time = loop_.get_time();
        tasks_.add_task(issue_request(arrival_time));
      } else {
        tasks_.add_task(issue_request(arrival_time));
        arrival_time += Duration(1s) / load.requests_per_second;
        if (arrival_time > loop_.get_time()) {
          co_await loop_.sleep_until(arrival_time);
        }
      }
    }
  }

  Future<> issue_request(TimePoint arrival_time) {
    ++in_flight_count_;
    co_await loop_.yield();
    Simulator& simulator = cluster_.get_simulator();
    const std::uint64_t size_bytes = state_.load.request_bytes;
    const std::uint64_t offset =
        state_.choose_offset ? state_.choose_offset()
                             : random_.generate_below(state_.size_bytes / size_bytes) * size_bytes;
    const bool is_write = random_.generate_bool(state_.load.write_fraction);
    process_.charge_message(size_bytes);
    Status status;
    if (is_write && state_.load.is_discard) {
      status = co_await volume_.write_zeroes({offset, size_bytes});
    } else if (is_write) {
      status = co_await volume_.write(offset, zeroes_.get_slice(0, size_bytes));
    } else if (state_.load.is_block_status) {
      const auto ranges = co_await volume_.find_allocated_ranges({offset, size_bytes});
      status = ranges.get_status();
    } else {
      const Result<BufferList> result = co_await volume_.read({offset, size_bytes});
      status = result.get_status();
    }
    if (status.is_ok()) {
      state_.completions.push_back({simulator.get_elapsed_time(), loop_.get_time() - arrival_time,
                                    count_paid_ios(size_bytes)});
    } else if (status.get_code() == ErrorCode::kFenced) {
      is_fenced_ = true;
    } else {
      cluster_.record_violation(status);
    }
    --in_flight_count_;
    request_completed_.notify_all();
  }

  SimulatedCluster& cluster_;
  SimulatedProcess& process_;
  EventLoop& loop_;
  BlockVolume& volume_;
  LoadedVolume& state_;
  RandomStream random_ = cluster_.get_simulator().create_random_stream({"guest", state_.name});
  const Buffer zeroes_ = Buffer::allocate_zeroed(kFillRequestBytes);
  std::uint64_t in_flight_count_ = 0;
  bool is_fenced_ = false;
  Condition request_completed_;
  TaskSet tasks_;
};

std::span<const LoadedVolume::Completion> find_completions(const LoadedVolume& volume,
                                                           TimeInterval interval) {
  const auto find_first = [&](Duration time) {
    return std::ranges::lower_bound(volume.completions, time, {}, &LoadedVolume::Completion::time);
  };
  return {find_first(interval.start_time), find_first(interval.end_time)};
}

}  // namespace

double compute_goodput(std::span<LoadedVolume* const> volumes, TimeInterval interval) {
  std::uint64_t io_count = 0;
  for (const LoadedVolume* volume : volumes) {
    for (const LoadedVolume::Completion& completion : find_completions(*volume, interval)) {
      io_count += completion.paid_io_count;
    }
  }
  return static_cast<double>(io_count) /
         std::chrono::duration<double>(interval.end_time - interval.start_time).count();
}

double find_worst_window(std::span<LoadedVolume* const> volumes, TimeInterval interval,
                         Duration window_duration) {
  CHECK(!volumes.empty() && interval.end_time - interval.start_time >= window_duration);
  double worst_window = std::numeric_limits<double>::max();
  for (LoadedVolume* const& volume : volumes) {
    for (Duration time = interval.start_time; time + window_duration <= interval.end_time;
         time += kWindowStep) {
      worst_window =
          std::min(worst_window, compute_goodput({&volume, 1}, {time, time + window_duration}) /
                                     static_cast<double>(volume->paid_iops));
    }
  }
  return worst_window;
}

Duration find_median_latency(std::span<LoadedVolume* const> volumes, TimeInterval interval) {
  std::vector<Duration> latencies;
  for (const LoadedVolume* volume : volumes) {
    for (const LoadedVolume::Completion& completion : find_completions(*volume, interval)) {
      latencies.push_back(completion.latency);
    }
  }
  CHECK(!latencies.empty(), "no request completed in the interval");
  std::ranges::sort(latencies);
  return latencies[latencies.size() / 2];
}

void set_device_iops(SimulatedCluster& cluster, NodeType type, int iops) {
  for (const SimulatedNode* node : cluster.list_nodes(type)) {
    node->devices.front()->get_options().service_time = Duration(1s) / iops;
  }
}

LoadScenario::LoadScenario(std::uint64_t seed, const ClusterOptions& options)
    : simulator_(seed),
      log_scope_(simulator_),
      cluster_(simulator_, options,
               [this](const std::string& host, const std::string& volume_name, EventLoop& loop,
                      BlockVolume& volume) {
                 return std::make_unique<LoadGuest>(
                     cluster_, host, loop, volume,
                     *std::ranges::find(volumes_, volume_name, &LoadedVolume::name));
               }) {
  const Status status =
      simulator_.run_until_ready(cluster_.wait_for_health("ok", Scenario::kProgressTimeout));
  CHECK(status.is_ok(), "{}", status);
}

const SimulatedNode& LoadScenario::find_host_with_most_shards() {
  return *std::ranges::max(cluster_.list_nodes(NodeType::kHost), {},
                           [](const SimulatedNode* node) { return node->devices.size(); });
}

template <typename Request, typename Response>
Response LoadScenario::run_command(SimulatedCluster::AdminMethod<Request, Response> method,
                                   Request request) {
  Result<Response> response = simulator_.run_until_ready(
      cluster_.call_manager_with_retries(method, request, Scenario::kProgressTimeout));
  CHECK(response.is_ok(), "volume={}: {}", request.name(), response.get_status());
  return *std::move(response);
}

LoadedVolume& LoadScenario::add_volume(const std::string& host, std::uint64_t size_bytes,
                                       std::uint64_t paid_iops,
                                       std::optional<std::uint64_t> fill_bytes,
                                       const std::string& image) {
  LoadedVolume& volume = volumes_.emplace_back(
      LoadedVolume{fmt::format("volume{}", volumes_.size()), size_bytes, paid_iops});
  volume.fill_bytes = fill_bytes.value_or(size_bytes);
  admin::v1::CreateVolumeRequest request;
  request.set_image(image);
  request.set_name(volume.name);
  request.set_size_bytes(size_bytes);
  request.set_paid_iops(paid_iops);
  run_command(&Manager::create_volume, request);
  attach_volume(volume, host);
  CHECK(simulator_.run_until([&volume] { return volume.is_filled; }), "volume={} is not filled",
        volume.name);
  return volume;
}

void LoadScenario::create_image(const std::string& name, const LoadedVolume& source) {
  admin::v1::CreateImageRequest request;
  request.set_name(name);
  request.set_volume_name(source.name);
  run_command(&Manager::create_image, request);
}

LoadedVolume& LoadScenario::add_snapshot_export(const std::string& host,
                                                const LoadedVolume& source) {
  LoadedVolume& snapshot = volumes_.emplace_back(LoadedVolume{
      .name = source.name + "@export", .size_bytes = source.size_bytes, .fill_bytes = 0});
  admin::v1::CreateSnapshotsRequest creation;
  creation.add_names(snapshot.name);
  const auto response = simulator_.run_until_ready(cluster_.call_manager_with_retries(
      &Manager::create_snapshots, creation, Scenario::kProgressTimeout));
  CHECK(response.is_ok(), "snapshot={}: {}", snapshot.name, response.get_status());
  admin::v1::AttachSnapshotRequest request;
  request.set_name(snapshot.name);
  request.set_host(host);
  run_command(&Manager::attach_snapshot, request);
  return snapshot;
}

void LoadScenario::destage_volume(const LoadedVolume& volume) {
  admin::v1::DestageVolumeRequest request;
  request.set_name(volume.name);
  run_command(&Manager::destage_volume, request);
}

void LoadScenario::prepare_migration(const LoadedVolume& volume, const std::string& host) {
  admin::v1::MigrateVolumeRequest request;
  request.set_name(volume.name);
  request.set_host(host);
  run_command(&Manager::migrate_volume, request);
}

void LoadScenario::commit_migration(const LoadedVolume& volume) {
  admin::v1::CommitMigrationRequest request;
  request.set_name(volume.name);
  run_command(&Manager::commit_migration, request);
}

void LoadScenario::set_paid_iops(LoadedVolume& volume, std::uint64_t paid_iops,
                                 std::optional<std::uint64_t> weight) {
  volume.paid_iops = paid_iops;
  admin::v1::UpdateVolumeRequest request;
  request.set_name(volume.name);
  request.set_paid_iops(paid_iops);
  request.set_weight(weight.value_or(paid_iops));
  run_command(&Manager::update_volume, request);
}

void LoadScenario::attach_volume(const LoadedVolume& volume, const std::string& host) {
  admin::v1::AttachVolumeRequest request;
  request.set_name(volume.name);
  request.set_host(host);
  request.set_force(true);
  run_command(&Manager::attach_volume, request);
}

std::vector<std::string> LoadScenario::list_throttle_reasons(const LoadedVolume& volume) {
  admin::v1::ShowVolumeRequest request;
  request.set_name(volume.name);
  const auto response = run_command(&Manager::show_volume, request);
  return {response.throttle_reasons().begin(), response.throttle_reasons().end()};
}

TimeInterval LoadScenario::run_for(Duration duration) {
  const Duration start_time = simulator_.get_elapsed_time();
  simulator_.run_for(duration);
  return {start_time, start_time + duration};
}

}  // namespace twinblk
