#include "host/log/record_index.h"

#include <random>
#include <set>

#include "host/log/testing/assertions.h"
#include "host/log/testing/log_harness.h"

namespace twinblk::log_internal {
namespace {

constexpr VolumeId kVolume{1};
constexpr Epoch kEpoch{1};

std::vector<SequenceRange> make_ranges(const std::set<Sequence>& sequences) {
  std::vector<SequenceRange> ranges;
  for (const Sequence sequence : sequences) {
    if (ranges.empty() || ranges.back().last + 1 != sequence) {
      ranges.push_back({sequence, sequence});
    }
    ranges.back().last = sequence;
  }
  return ranges;
}

TEST(RecordIndexTest, RandomInsertionsTrimsAndDiscardsMatchASet) {
  const Checkpoint checkpoint{.geometry = *Geometry::create(16 * kMiB, 0)};
  SegmentTable segments(checkpoint);
  RecordIndex index(segments);
  const auto page = static_cast<std::uint32_t>(checkpoint.geometry.get_first_page(0));
  std::set<Sequence> expected;
  std::mt19937_64 random(1);
  for (int step = 0; step < 50000; ++step) {
    const Sequence sequence = index.get_trim_sequence(kVolume) + 1 + random() % 100;
    const std::uint64_t choice = random() % 200;
    if (choice == 0) {
      index.trim_volume(kVolume, sequence);
      expected.erase(expected.begin(), expected.upper_bound(sequence));
    } else if (choice == 1) {
      index.discard_records(kVolume, kEpoch, sequence);
      expected.erase(expected.upper_bound(sequence), expected.end());
    } else {
      RecordSlot slot{.first_block = static_cast<std::uint32_t>(sequence), .page = page};
      slot.type = EntryType::kZero;
      ASSERT_EQ(index.insert_record({{kVolume, kEpoch, sequence}, slot}),
                expected.insert(sequence).second);
    }
    const std::vector<FragmentContents> fragments = index.list_fragments(kVolume);
    ASSERT_EQ(fragments.size(), expected.empty() ? 0U : 1U);
    ASSERT_TRUE(expected.empty() || fragments.front().ranges == make_ranges(expected)) << step;
    ASSERT_EQ(index.get_cost_bytes(kVolume), expected.size() * kBlockSize);
    const Sequence probe = sequence + random() % 3 - 1;
    const RecordSlot* slot = index.find_slot({kVolume, kEpoch, probe});
    ASSERT_EQ(slot != nullptr, expected.contains(probe));
    ASSERT_TRUE(slot == nullptr || Sequence{slot->first_block} == probe);
  }
}

class LongTrimTest : public testing::Test, protected LogHarness {
 protected:
  static constexpr std::uint64_t kRecordCount = 1500;

  void SetUp() override {
    ASSERT_TRUE(is_ok(open_log()));
    ASSERT_TRUE(is_ok(append_records(1, 1, kRecordCount + 1, 0)));
    trim = log->trim(kVolume, Sequence{kRecordCount});
    simulator.run_until_ready(wait_for_first_slice());
    ASSERT_FALSE(trim.is_ready());
  }

  Future<> wait_for_first_slice() {
    while (log->get_trim_sequence(kVolume) == Sequence{0}) {
      co_await loop.yield();
    }
  }

  Future<Status> trim;
};

TEST_F(LongTrimTest, CompletesAfterItsLastSlice) {
  EXPECT_TRUE(is_ok(simulator.run_until_ready(trim)));
  EXPECT_EQ(log->get_trim_sequence(kVolume), Sequence{kRecordCount});
  EXPECT_EQ(log->get_cost_bytes(kVolume), kBlockSize);
}

TEST_F(LongTrimTest, IsDurableBeforeItsFirstSlice) {
  ASSERT_TRUE(is_ok(restart()));
  EXPECT_EQ(log->get_trim_sequence(kVolume), Sequence{kRecordCount});
}

TEST_F(LongTrimTest, DoesNotRestoreARemovedVolume) {
  log->remove_volume(kVolume);
  EXPECT_TRUE(is_ok(simulator.run_until_ready(trim)));
  simulator.run_until_ready(loop.sleep_for(std::chrono::seconds(1)));
  EXPECT_THAT(log->list_volumes(), testing::IsEmpty());
}

}  // namespace
}  // namespace twinblk::log_internal
