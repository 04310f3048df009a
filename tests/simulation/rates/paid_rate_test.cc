// P4 at the guest, through the dirty budget, the destager and the rate controller together.

#include <gmock/gmock.h>

#include <algorithm>
#include <map>

#include "qos/signals.h"
#include "support/checkers/targets/target_check.h"
#include "support/cluster/load_scenario.h"
#include "support/cluster/scenario_fixture.h"
#include "support/cluster/volume_prefill.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kVolumeBytes = 64 * kMiB;
constexpr std::uint64_t kPaidIops = 500;
constexpr std::size_t kStorageCount = 6;
constexpr int kQueueDepth = 32;
// Above every cache hit, and below every read from a storage device of limited speed.
constexpr Duration kMinMissLatency = 300us;
constexpr double kWindowTarget = 0.9;
// Gives a volume a dirty budget of ten seconds of its paid rate.
constexpr std::uint64_t kLargeCacheBytes = 192 * kMiB;

struct GuestRecord {
  std::uint64_t write_percent = 100;
  bool is_prefilled = false;
  bool is_started = false;
  std::vector<Duration> completion_times;  // Of writes and read misses.
};

// Each of its closed loops chooses at random between a read and a write of one block.
class MixedGuest final : public Export {
 public:
  MixedGuest(Simulator& simulator, EventLoop& loop, BlockVolume& volume, GuestRecord& record)
      : simulator_(simulator), loop_(loop), volume_(volume), record_(record) {
    tasks_.add_task(run_guest());
  }

 private:
  Future<> run_guest() {
    co_await loop_.yield();
    if (record_.write_percent < 100) {
      co_await prefill_volume(volume_, kVolumeBytes);
    }
    record_.is_prefilled = true;
    while (!record_.is_started) {
      co_await loop_.sleep_for(10ms);
    }
    for (int index = 0; index < kQueueDepth; ++index) {
      tasks_.add_task(issue_requests());
    }
  }

  Future<> issue_requests() {
    const Buffer data = Buffer::allocate_zeroed(kBlockSize);
    while (true) {
      const std::uint64_t offset = random_.generate() % kVolumeBytes / kBlockSize * kBlockSize;
      const bool is_write = random_.generate() % 100 < record_.write_percent;
      const Duration start_time = simulator_.get_elapsed_time();
      if (is_write) {
        const Status status = co_await volume_.write(offset, data);
        CHECK(status.is_ok(), "{}", status);
      } else {
        const Result<BufferList> result = co_await volume_.read({offset, kBlockSize});
        CHECK(result.is_ok(), "{}", result.get_status());
      }
      if (is_write || simulator_.get_elapsed_time() - start_time >= kMinMissLatency) {
        record_.completion_times.push_back(simulator_.get_elapsed_time());
      }
    }
  }

  Simulator& simulator_;
  EventLoop& loop_;
  BlockVolume& volume_;
  GuestRecord& record_;
  RandomStream random_ = simulator_.create_random_stream({"guest"});
  TaskSet tasks_;
};

class PaidRateTest : public testing::Test {
 protected:
  static void SetUpTestSuite() {
    spdlog::set_level(spdlog::level::off);
    spdlog::cfg::load_env_levels();
  }

  // Starts one host and one guest for each of `write_percents`.
  void start_guests(const std::vector<std::uint64_t>& write_percents,
                    std::uint64_t cache_size_bytes) {
    cluster_.emplace(simulator_,
                     ClusterOptions{.host_count = write_percents.size(),
                                    .storage_count = kStorageCount,
                                    .cache_size_bytes = cache_size_bytes,
                                    .storage_size_bytes = 4 * kGiB,
                                    .scrub_interval = 1h,
                                    .cache_device = {.max_latency = 60us},
                                    .storage_device = {.max_latency = 60us, .is_zero_elided = true},
                                    .stripes = kProductionStripes},
                     [this](const std::string& /*host*/, const std::string& name, EventLoop& loop,
                            BlockVolume& volume) {
                       return std::make_unique<MixedGuest>(simulator_, loop, volume,
                                                           records_[name]);
                     });
    ASSERT_OK(simulator_.run_until_ready(cluster_->wait_for_health("ok", 60s)));
    simulator_.run_for(2s);
    for (std::size_t index = 0; index < write_percents.size(); ++index) {
      const std::string name = fmt::format("volume{}", index);
      records_[name].write_percent = write_percents[index];
      // With 3+3, a write takes half an operation, and twice as much again to collect it.
      reservation_iops_ += kPaidIops * (100 + write_percents[index] / 2) / 100;
      attach_new_volume(name, fmt::format("host{}", index));
    }
    for (auto& entry : records_) {
      ASSERT_TRUE(simulator_.run_until([&] { return entry.second.is_prefilled; }, 60s));
    }
    simulator_.run_for(1s);
    for (auto& [name, record] : records_) {
      record.is_started = true;
    }
  }

  void attach_new_volume(const std::string& name, const std::string& host) {
    admin::v1::CreateVolumeRequest creation;
    creation.set_name(name);
    creation.set_size_bytes(kVolumeBytes);
    creation.set_paid_iops(kPaidIops);
    const auto volume = call_manager(&Manager::create_volume, creation);
    ASSERT_OK(volume.get_status());
    admin::v1::AttachVolumeRequest attachment;
    attachment.set_name(name);
    attachment.set_host(host);
    const auto response = call_manager(&Manager::attach_volume, attachment);
    ASSERT_OK(response.get_status());
  }

  template <typename Request, typename Response>
  Result<Response> call_manager(Future<Result<Response>> (Manager::*method)(Request, Duration),
                                const Request& request) {
    return simulator_.run_until_ready(cluster_->call_manager_with_retries(method, request, 20s));
  }

  // Sets the devices' speed so that the paid rates take `fraction` of it.
  void set_reservation_fraction(double fraction) {
    for (SimulatedNode* node : cluster_->list_nodes(NodeType::kStorage)) {
      node->devices.front()->get_options().service_time =
          qos::to_duration(fraction * kStorageCount / static_cast<double>(reservation_iops_));
    }
  }

  void set_sync_latency(Duration latency) {
    for (SimulatedNode* node : cluster_->list_nodes(NodeType::kStorage)) {
      node->devices.front()->get_options().sync_latency = latency;
    }
  }

  // Runs the simulation, and returns the lowest rate of any guest in a sliding one-second window,
  // divided by the paid rate.
  double measure_worst_window(Duration duration) {
    const Duration start_time = simulator_.get_elapsed_time();
    simulator_.run_for(duration);
    std::ptrdiff_t min_count = PTRDIFF_MAX;
    for (const auto& [name, record] : records_) {
      for (Duration time = start_time; time + 1s <= start_time + duration; time += 10ms) {
        min_count =
            std::min(min_count, std::ranges::lower_bound(record.completion_times, time + 1s) -
                                    std::ranges::lower_bound(record.completion_times, time));
      }
    }
    return static_cast<double>(min_count) / kPaidIops;
  }

  std::vector<std::string> list_throttle_reasons() {
    admin::v1::ShowVolumeRequest request;
    request.set_name("volume0");
    const auto reasons = call_manager(&Manager::show_volume, request)->throttle_reasons();
    return {reasons.begin(), reasons.end()};
  }

  bool is_throttled_by(const std::string& reason) {
    return testing::Value(list_throttle_reasons(), testing::Contains(reason));
  }

  void expect_saturation() {
    expect_condition("reports_saturation", is_throttled_by("backend_saturated"));
  }

  Simulator simulator_{get_test_seed()};
  SimulationLogScope log_scope_{simulator_};
  std::map<std::string, GuestRecord> records_;
  std::uint64_t reservation_iops_ = 0;  // In device operations.
  std::optional<SimulatedCluster> cluster_;
};

TEST_F(PaidRateTest, MixedGuestsKeepPaidRateWhileCapacityHalves) {
  start_guests({30, 50, 50, 70}, 64 * kMiB);
  set_reservation_fraction(0.42);
  simulator_.run_for(2s);
  set_reservation_fraction(0.84);
  expect_at_least("worst_window", measure_worst_window(14s), kWindowTarget);
  expect_saturation();
}

TEST_F(PaidRateTest, WritersKeepPaidRateWhileStorageNodeDies) {
  start_guests({100, 100, 100}, kLargeCacheBytes);
  set_reservation_fraction(0.4);
  simulator_.run_for(8s);
  expect_condition("reports_dirty_budget", is_throttled_by("dirty_budget"));
  expect_saturation();
  cluster_->set_paused(cluster_->get_node("storage0"), true);
  expect_at_least("worst_window", measure_worst_window(5s), kWindowTarget);
}

TEST_F(PaidRateTest, BudgetBelowOneSecondCoversTheLossOfAStorageNode) {
  start_guests({100, 100, 100}, 16 * kMiB);
  set_reservation_fraction(0.4);
  simulator_.run_for(2s);
  cluster_->set_paused(cluster_->get_node("storage0"), true);
  expect_at_least("worst_window", measure_worst_window(2s), kWindowTarget);
}

TEST_F(PaidRateTest, WritersKeepPaidRateOnDevicesWithSlowSyncs) {
  start_guests({100, 100, 100}, kLargeCacheBytes);
  set_reservation_fraction(0.6);
  set_sync_latency(50ms);
  simulator_.run_for(8s);
  expect_at_least("worst_window", measure_worst_window(8s), kWindowTarget);
}

TEST_F(PaidRateTest, BudgetTooSmallForSyncLatencyIsReported) {
  start_guests({100, 100, 100}, 8 * kMiB);
  set_sync_latency(200ms);
  simulator_.run_for(3s);
  ASSERT_LT(measure_worst_window(2s), kWindowTarget);
  expect_condition("reports_latency", is_throttled_by("backend_latency"));
  set_sync_latency(0s);
  set_reservation_fraction(0.4);
  simulator_.run_for(5s);
  constexpr int kSampleCount = 40;
  double report_count = 0;
  for (int index = 0; index < kSampleCount; ++index) {
    report_count += is_throttled_by("backend_latency") ? 1 : 0;
    simulator_.run_for(250ms);
  }
  expect_at_most("reported_fraction_after_recovery", report_count / kSampleCount, 0);
}

}  // namespace
}  // namespace twinblk
