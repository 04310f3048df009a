#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <cstdlib>

#include "host/log/testing/assertions.h"
#include "host/log/testing/log_model.h"

namespace twinblk::log_internal {
namespace {

constexpr std::uint64_t kStepCount = 1000;

std::uint64_t get_environment_integer(const char* name, std::uint64_t default_value) {
  const char* text = std::getenv(name);
  std::uint64_t value = 0;
  return text != nullptr && absl::SimpleAtoi(text, &value) ? value : default_value;
}

class WriteLogModelTest : public testing::Test {
 protected:
  WriteLogModelTest() { spdlog::set_level(spdlog::level::off); }

  // Returns true if the model finds a violation in one of the first seeds.
  static bool is_defect_detected(const std::function<void(InterceptingDevice&)>& inject_defect) {
    for (std::uint64_t seed = 1; seed <= 300; ++seed) {
      LogModel model(seed);
      inject_defect(model.get_harness().interceptor);
      if (!model.run(kStepCount).is_ok()) {
        return true;
      }
    }
    return false;
  }

  static bool is_unsynced_frame_detected(FrameType type) {
    return is_defect_detected([type](InterceptingDevice& device) {
      device.on_write = [type](std::uint64_t, const BufferList& data, Durability& durability) {
        durability = has_frame_type(data.front(), type) ? Durability::kVolatile : durability;
      };
    });
  }
};

TEST_F(WriteLogModelTest, RandomOperationsAndFaultsMatchTheModel) {
  const std::uint64_t first_seed = get_environment_integer("TWINBLK_LOG_FIRST_SEED", 1);
  const std::uint64_t seed_count = get_environment_integer("TWINBLK_LOG_SEED_COUNT", 60);
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    ASSERT_TRUE(is_ok(LogModel(seed).run(kStepCount))) << "seed=" << seed;
  }
  // A random crash rarely tears a checkpoint, so TornCheckpointTest requires that probe.
  for (const char* name :
       {"log.torn_record_dropped", "log.segment_sealed_by_replay", "log.duplicate_replayed",
        "log.segment_compacted", "log.segment_evacuated", "log.out_of_space",
        "log.trim_in_checkpoint", "log.record_damaged", "log.damaged_record_replaced"}) {
    EXPECT_GT(get_probe_count(name), 0U) << name;
  }
}

TEST_F(WriteLogModelTest, SameSeedGivesSameTrace) {
  LogModel first(7);
  ASSERT_TRUE(is_ok(first.run(kStepCount)));
  LogModel second(7);
  ASSERT_TRUE(is_ok(second.run(kStepCount)));
  EXPECT_EQ(first.get_harness().simulator.get_trace_hash(),
            second.get_harness().simulator.get_trace_hash());
}

TEST_F(WriteLogModelTest, DetectsUnsyncedBatches) {
  EXPECT_TRUE(is_unsynced_frame_detected(FrameType::kBatchHeader));
}

TEST_F(WriteLogModelTest, DetectsUnsyncedCheckpoints) {
  EXPECT_TRUE(is_unsynced_frame_detected(FrameType::kCheckpoint));
}

TEST_F(WriteLogModelTest, DetectsMissingSyncBeforeReplay) {
  EXPECT_TRUE(
      is_defect_detected([](InterceptingDevice& device) { device.is_sync_dropped = true; }));
}

}  // namespace
}  // namespace twinblk::log_internal
