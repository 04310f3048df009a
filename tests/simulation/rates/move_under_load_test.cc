// Volumes with full dirty budgets change hosts on a saturated backend.

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "support/checkers/targets/target_check.h"
#include "support/cluster/load_scenario.h"
#include "support/cluster/scenario_fixture.h"
#include "support/cluster/volume_prefill.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kVolumeBytes = 16 * kMiB;
constexpr std::uint64_t kPaidIops = 200;
constexpr int kVolumeCount = 8;
constexpr std::uint64_t kHostCount = 4;

// The completion times of a volume's requests, on all of its hosts.
struct Completions {
  std::vector<Duration> write_times;
  std::vector<Duration> request_times;
};

// Keeps random reads and writes of one block outstanding, in separate closed loops.
class BusyGuest final : public Export {
 public:
  BusyGuest(Simulator& simulator, EventLoop& loop, BlockVolume& volume, Completions& completions)
      : simulator_(simulator), loop_(loop), volume_(volume), completions_(completions) {
    tasks_.add_task(run_guest());
  }

 private:
  Future<> run_guest() {
    co_await loop_.yield();
    if (completions_.write_times.empty()) {
      co_await prefill_volume(volume_, kVolumeBytes);
    }
    for (int index = 0; index < 16; ++index) {
      tasks_.add_task(issue_requests(index % 2 == 0));
    }
  }

  Future<> issue_requests(bool is_write) {
    const Buffer data = Buffer::allocate_zeroed(kBlockSize);
    while (true) {
      const std::uint64_t offset = random_.generate() % kVolumeBytes / kBlockSize * kBlockSize;
      Status status;
      if (is_write) {
        status = co_await volume_.write(offset, data);
      } else {
        const Result<BufferList> result = co_await volume_.read({offset, kBlockSize});
        status = result.get_status();
      }
      if (!status.is_ok()) {
        co_return;
      }
      completions_.request_times.push_back(simulator_.get_elapsed_time());
      if (is_write) {
        completions_.write_times.push_back(simulator_.get_elapsed_time());
      }
      co_await loop_.sleep_for(1ms);
    }
  }

  Simulator& simulator_;
  EventLoop& loop_;
  BlockVolume& volume_;
  Completions& completions_;
  RandomStream random_ = simulator_.create_random_stream({"guest"});
  TaskSet tasks_;
};

// The longest part of [start_time, end_time] that contains none of the sorted `times`.
Duration find_longest_gap(const std::vector<Duration>& times, Duration start_time,
                          Duration end_time) {
  Duration gap{};
  for (auto time = std::ranges::lower_bound(times, start_time); time != times.end(); ++time) {
    gap = std::max(gap, *time - std::exchange(start_time, *time));
  }
  return std::max(gap, end_time - start_time);
}

// The lowest rate in a sliding one-second window, divided by the paid rate.
double find_worst_window(const std::vector<Duration>& times, Duration start_time,
                         Duration end_time) {
  std::ptrdiff_t min_count = PTRDIFF_MAX;
  for (; start_time + 1s <= end_time; start_time += 10ms) {
    min_count = std::min(min_count, std::ranges::lower_bound(times, start_time + 1s) -
                                        std::ranges::lower_bound(times, start_time));
  }
  return static_cast<double>(min_count) / kPaidIops;
}

class MoveUnderLoadTest : public testing::Test {
 protected:
  static void SetUpTestSuite() {
    spdlog::set_level(spdlog::level::off);
    spdlog::cfg::load_env_levels();
  }

  static std::string get_volume_name(int index) { return fmt::format("volume{}", index); }

  void attach_volume(int index, std::uint64_t host_index) {
    admin::v1::AttachVolumeRequest request;
    request.set_name(get_volume_name(index));
    request.set_host(fmt::format("host{}", host_index));
    request.set_force(true);
    const auto response = simulator_.run_until_ready(
        cluster_.call_manager_with_retries(&Manager::attach_volume, request, 20s));
    ASSERT_OK(response.get_status());
  }

  void SetUp() override {
    ASSERT_OK(simulator_.run_until_ready(cluster_.wait_for_health("ok", 60s)));
    simulator_.run_for(2s);
    for (int index = 0; index < kVolumeCount; ++index) {
      admin::v1::CreateVolumeRequest request;
      request.set_name(get_volume_name(index));
      request.set_size_bytes(kVolumeBytes);
      request.set_paid_iops(kPaidIops);
      const auto response = simulator_.run_until_ready(
          cluster_.call_manager_with_retries(&Manager::create_volume, request, 20s));
      ASSERT_OK(response.get_status());
      attach_volume(index, static_cast<std::uint64_t>(index) % kHostCount);
    }
    ASSERT_TRUE(simulator_.run_until(
        [this] {
          return std::ranges::none_of(
              completions_, [](const auto& entry) { return entry.second.write_times.empty(); });
        },
        60s));
    for (SimulatedNode* node : cluster_.list_nodes(NodeType::kStorage)) {
      node->devices.front()->get_options().service_time = 1ms;
    }
    simulator_.run_for(5s);
    admin::v1::ShowVolumeRequest request;
    request.set_name(get_volume_name(0));
    const auto volume = simulator_.run_until_ready(
        cluster_.call_manager_with_retries(&Manager::show_volume, request, 20s));
    ASSERT_OK(volume.get_status());
    expect_condition("reports_saturation",
                     std::ranges::any_of(volume->throttle_reasons(), [](const std::string& reason) {
                       return reason == "backend_saturated" || reason == "backend_oversubscribed";
                     }));
  }

  double measure_recovery_from_stall() {
    // The racks differ, so some groups cannot be written, but all can be read.
    for (const bool is_paused : {true, false}) {
      cluster_.set_paused(cluster_.get_node("storage0"), is_paused);
      cluster_.set_paused(cluster_.get_node("storage1"), is_paused);
      simulator_.run_for(is_paused ? 6s : 3s);
    }
    const Duration start_time = simulator_.get_elapsed_time();
    simulator_.run_for(2s);
    double worst_window = kPaidIops;
    for (const auto& [name, completions] : completions_) {
      worst_window = std::min(
          worst_window, find_worst_window(completions.write_times, start_time, start_time + 2s));
    }
    return worst_window;
  }

  Simulator simulator_{get_test_seed()};
  SimulationLogScope log_scope_{simulator_};
  std::map<std::string, Completions> completions_;
  SimulatedCluster cluster_{simulator_,
                            {.host_count = kHostCount,
                             .storage_count = 6,
                             .cache_size_bytes = 64 * kMiB,
                             .storage_size_bytes = 256 * kMiB,
                             .scrub_interval = 1h,
                             .stripes = kProductionStripes},
                            [this](const std::string& /*host*/, const std::string& name,
                                   EventLoop& loop, BlockVolume& volume) {
                              return std::make_unique<BusyGuest>(simulator_, loop, volume,
                                                                 completions_[name]);
                            }};
};

TEST_F(MoveUnderLoadTest, WritesOfMovedVolumeAndItsNeighboursContinue) {
  Duration moved_gap{};
  Duration neighbour_gap{};
  double worst_window = kPaidIops;
  // The first two moves double the number of volumes on host0.
  for (const auto& [moved_index, host_index] :
       {std::pair{1, 0U}, {2, 0U}, {5, 3U}, {0, 1U}, {6, 1U}, {4, 2U}}) {
    const Duration start_time = simulator_.get_elapsed_time();
    attach_volume(moved_index, host_index);
    const Duration attach_time = simulator_.get_elapsed_time();
    simulator_.run_for(3s);
    const Duration end_time = simulator_.get_elapsed_time();
    for (int index = 0; index < kVolumeCount; ++index) {
      const bool is_moved = index == moved_index;
      Duration& gap = is_moved ? moved_gap : neighbour_gap;
      const Completions& completions = completions_[get_volume_name(index)];
      const Duration first_time = is_moved ? attach_time : start_time;
      gap = std::max(gap, find_longest_gap(completions.write_times, first_time, end_time));
      worst_window = std::min(worst_window,
                              find_worst_window(completions.request_times, first_time, end_time));
    }
  }
  expect_at_most("moved_gap_ms", static_cast<double>(moved_gap / 1ms), 100);
  expect_at_most("neighbour_gap_ms", static_cast<double>(neighbour_gap / 1ms), 100);
  expect_at_least("worst_window", worst_window, 0.9);
}

TEST_F(MoveUnderLoadTest, WritesRecoverAfterStalledDestageHasFilledTheBudgets) {
  // Half of the guest's loops write.
  expect_at_least("worst_write_window", measure_recovery_from_stall(), 0.5);
}

}  // namespace
}  // namespace twinblk
