#include <spdlog/spdlog.h>

#include <cstdlib>
#include <list>

#include "backend/node/store/device_store_fixture.h"
#include "base/probe.h"

namespace twinblk::stripe {
namespace {

// Runs concurrent updates and crashes, also during a start. Each start must show every
// acknowledged update, only intact units, and a prefix of the record updates.
class CrashModel : StoreFixture {
 public:
  explicit CrashModel(std::uint64_t seed) : StoreFixture(256 * kMiB, seed) {}

  void run_crashes() {
    ASSERT_TRUE(restart_store().is_ok());
    // With these, a checkpoint has several slices.
    for (int index = 0; index < 90; ++index) {
      ASSERT_TRUE(
          wait_for(store->write_records({{fmt::format("f{}", index), std::string(1000, 'f')}}))
              .is_ok());
    }
    std::vector<Future<Status>> writes;
    for (; next_counter_ < 1500; ++next_counter_) {
      writes.push_back(start_write(next_counter_, 1));
      units_[next_counter_] = {1, /*is_certain=*/true};
    }
    for (Future<Status>& write : writes) {
      ASSERT_TRUE(simulator.run_until_ready(write).is_ok());
    }
    for (int crash = 0; crash < 12 && !testing::Test::HasFailure(); ++crash) {
      for (std::uint64_t count = random_.generate_below(60); count > 0; --count) {
        start_random_update();
        simulator.run_for(random_.generate_duration({}, std::chrono::microseconds(200)));
      }
      crash_and_verify();
    }
  }

 private:
  struct Unit {
    std::uint32_t page_count;
    bool is_certain = false;  // Otherwise its write or deletion is unacknowledged.
  };
  struct Update {
    Future<Status> result;
    std::function<void()> acknowledge;
  };

  void start_random_update() {
    const std::uint64_t choice = random_.generate_below(100);
    if (choice < 45) {
      const std::uint64_t counter = next_counter_++;
      const auto page_count = static_cast<std::uint32_t>(random_.generate_between(1, 24));
      units_[counter] = {page_count};
      updates_.push_back({start_write(counter, page_count),
                          [this, counter] { units_[counter].is_certain = true; }});
    } else if (auto& [counter, unit] = random_.choose_element(units_); choice < 75) {
      if (std::exchange(unit.is_certain, false)) {
        updates_.push_back({store->delete_units({make_id(counter)}),
                            [this, deleted = counter] { units_.erase(deleted); }});
      }
    } else if (choice < 95) {
      const std::uint64_t version = ++issued_version_;
      const std::string value =
          std::to_string(version) + std::string(random_.generate_below(9000), ' ');
      updates_.push_back({store->write_records({{"a", value}, {"z", std::to_string(version)}}),
                          [this, version] { acknowledged_version_ = version; }});
    } else {
      store->request_metadata_rewrite();
    }
  }

  void crash_and_verify() {
    for (Update& update : updates_) {
      if (update.result.is_ready() && update.result.get_value().is_ok()) {
        update.acknowledge();
      } else if (update.result.is_ready()) {
        EXPECT_EQ(update.result.get_value().get_code(), ErrorCode::kNoSpace);
      }
    }
    updates_.clear();
    static constexpr std::array kModes{CrashMode::kProcessKill, CrashMode::kPowerLoss,
                                       CrashMode::kPowerLossWithTornSectors,
                                       CrashMode::kDiscardUnsyncedWrites};
    store.reset();
    while (random_.generate_bool(0.3)) {
      device.crash(random_.choose_element(kModes));
      const auto opening = DeviceStore::open_store(loop, device);
      simulator.run_for(random_.generate_duration({}, std::chrono::milliseconds(3)));
    }
    const Status status = restart_store(random_.choose_element(kModes));
    ASSERT_TRUE(status.is_ok()) << status.get_message();
    verify_records();
    std::erase_if(units_, [this](const auto& entry) {
      return !entry.second.is_certain && !store->find_unit(make_id(entry.first));
    });
    for (auto& [counter, unit] : units_) {
      unit.is_certain = true;
      ASSERT_EQ(store->find_unit(make_id(counter)), make_unit(counter, unit.page_count));
      if (counter >= 1400) {
        ASSERT_EQ(verify_unit(counter, unit.page_count), ErrorCode::kOk) << counter;
      }
    }
    EXPECT_EQ(store->get_index().get_unit_count(), units_.size());
    std::size_t listed_count = 0;
    for (const auto& [group_id, summary] : store->get_group_summaries()) {
      const std::vector<UnitDescriptor> units = store->list_group_units(group_id, {}, SIZE_MAX);
      EXPECT_TRUE(std::ranges::is_sorted(units, {}, &UnitDescriptor::stripe_id));
      EXPECT_EQ(units.size(), summary.unit_count);
      listed_count += units.size();
    }
    EXPECT_EQ(listed_count, units_.size());
  }

  void verify_records() {
    const auto get_version = [this](const char* key) -> std::uint64_t {
      return store->get_records().contains(key) ? std::stoull(store->get_records().at(key)) : 0;
    };
    EXPECT_EQ(get_version("a"), get_version("z"));
    EXPECT_GE(get_version("a"), acknowledged_version_);
    EXPECT_LE(get_version("a"), issued_version_);
    EXPECT_GE(store->get_records().size(), 90);
    acknowledged_version_ = get_version("a");
  }

  RandomSource& random_ = simulator.get_random();
  std::map<std::uint64_t, Unit> units_;
  std::list<Update> updates_;
  std::uint64_t next_counter_ = 0;
  std::uint64_t issued_version_ = 0;
  std::uint64_t acknowledged_version_ = 0;
};

TEST(DeviceStoreModelTest, CrashesKeepAcknowledgedUpdatesAndShowNoTornUnit) {
  spdlog::set_level(spdlog::level::err);
  const char* text = std::getenv("TWINBLK_SEED_COUNT");  // NOLINT(concurrency-mt-unsafe)
  const std::uint64_t seed_count = text != nullptr ? std::stoull(text) : 15;
  for (std::uint64_t seed = 1; seed <= seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    CrashModel(seed).run_crashes();
  }
  for (const char* probe :
       {"drive.torn_unit_deleted", "drive.metadata_page_repaired", "drive.checkpoint_completed"}) {
    EXPECT_GT(get_probe_counts()[probe], 0) << probe;
  }
}

}  // namespace
}  // namespace twinblk::stripe
