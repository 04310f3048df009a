#include "host/frontend/overwrite_tracker.h"

#include <gtest/gtest.h>

#include <random>

#include "host/frontend/memory_volume.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kBlockCount = 2;
constexpr std::uint64_t kVolumeBytes = kBlockCount * kBlockSize;
constexpr std::uint64_t kSectorBytes = 512;
constexpr FetchCounter kCounter{1};

struct Write {
  ByteRange range;
  char value = 0;

  Buffer make_data() const {
    const std::string bytes(value == 0 ? 0 : range.size_bytes, value);
    return bytes.empty() ? Buffer() : Buffer::copy_from(std::as_bytes(std::span(bytes)));
  }
  void apply_to(std::string& contents) const {
    contents.replace(range.offset, range.size_bytes, range.size_bytes, value);
  }
};

class OverwriteTrackerTest : public testing::Test {
 protected:
  Future<Status> submit_write(const Write& write) {
    return tracker.track_modification(
        write.range, volume.modify_range(write.range, write.make_data(), SubmitterId::kNone));
  }

  void repeat_write(const Write& write) {
    for (const ByteRange& part :
         tracker.list_remaining_parts(write.range, write.make_data(), kCounter)) {
      ASSERT_TRUE(submit_write({part, write.value}).take_value().is_ok());
    }
  }

  std::string read_volume() {
    const Buffer bytes = concatenate_buffers(*volume.read({0, kVolumeBytes}).take_value());
    return {reinterpret_cast<const char*>(bytes.get_bytes().data()), kVolumeBytes};
  }

  MemoryVolume volume{kVolumeBytes};
  OverwriteTracker tracker;
};

// Few values, so that bytes often equal the repeated write's although it has not taken effect.
Write make_random_write(std::mt19937_64& random, std::uint64_t unit_bytes) {
  const std::uint64_t unit_count = kVolumeBytes / unit_bytes;
  const std::uint64_t first = random() % unit_count;
  const std::uint64_t count = 1 + random() % (unit_count - first);
  return {{first * unit_bytes, count * unit_bytes}, static_cast<char>(random() % 3)};
}

// `reads` has the contents before each of `overwrites`, after the last, and after the repetition.
// Step 2 * N is before read N, and step 2 * N + 1 after it.
bool matches_reads_at_step(const Write& repeated, const std::vector<Write>& overwrites,
                           const std::vector<std::string>& reads, std::uint64_t block_index,
                           std::size_t step) {
  std::string contents(kVolumeBytes, '\0');
  for (std::size_t index = 0; index < reads.size(); ++index) {
    if (step == 2 * index) {
      repeated.apply_to(contents);
    }
    const std::uint64_t offset = block_index * kBlockSize;
    if (contents.compare(offset, kBlockSize, reads[index], offset, kBlockSize) != 0) {
      return false;
    }
    if (step == 2 * index + 1) {
      repeated.apply_to(contents);
    }
    if (index < overwrites.size()) {
      overwrites[index].apply_to(contents);
    }
  }
  return true;
}

TEST_F(OverwriteTrackerTest, RepeatedWriteTakesEffectOnceInEachBlockAfterAnyOverwrites) {
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    std::mt19937_64 random(seed);
    ASSERT_TRUE(submit_write({{0, kVolumeBytes}}).take_value().is_ok());
    const Write repeated = make_random_write(random, kSectorBytes);
    if (random() % 2 == 0) {
      ASSERT_TRUE(submit_write(repeated).take_value().is_ok());
    }
    const auto tracking = tracker.start_tracking(volume);
    std::vector<Write> overwrites(random() % 5);
    std::vector<std::string> reads = {read_volume()};
    for (Write& overwrite : overwrites) {
      overwrite = make_random_write(random, random() % 2 == 0 ? 1 : 2 * kSectorBytes);
      ASSERT_TRUE(submit_write(overwrite).take_value().is_ok());
      reads.push_back(read_volume());
    }
    repeat_write(repeated);
    reads.push_back(read_volume());

    for (std::uint64_t block_index = 0; block_index < kBlockCount; ++block_index) {
      bool is_linearizable = false;
      for (std::size_t step = 0; step < 2 * reads.size() - 1; ++step) {
        is_linearizable |= matches_reads_at_step(repeated, overwrites, reads, block_index, step);
      }
      ASSERT_TRUE(is_linearizable) << "seed=" << seed << " block_index=" << block_index;
    }
  }
}

// A read between the overwrites has shown that the repeated write did not precede the first.
TEST_F(OverwriteTrackerTest, WriteIsNotLostToAnOverwriteThatPrecedesTheReadOfAPartialBlock) {
  const auto tracking = tracker.start_tracking(volume);
  volume.set_stalled(true);
  Future<Status> first = submit_write({{0, kSectorBytes}, 'N'});
  Future<Status> second = submit_write({{kSectorBytes, kBlockSize - kSectorBytes}, 'R'});
  volume.set_stalled(false);
  run_ready_coroutines();
  ASSERT_TRUE(first.take_value().is_ok() && second.take_value().is_ok());
  repeat_write({{0, kBlockSize}, 'R'});
  EXPECT_EQ(read_volume().front(), 'R');
}

}  // namespace
}  // namespace twinblk
