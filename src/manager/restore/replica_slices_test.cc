#include "metadata/replica/replica_slices.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "support/simulator/simulator.h"

namespace twinblk {
namespace {

constexpr int kKeyCount = 20'000;

class ReplicaSlicesTest : public testing::Test {
 protected:
  ReplicaSlicesTest() {
    for (int index = 0; index < kKeyCount; ++index) {
      write_key(index, std::string(200, 'x'));
    }
  }

  void write_key(int index, std::optional<std::string> value) {
    replica.apply_entry({fmt::format("key{}", index), std::move(value), ++last_revision_});
  }

  // Calls `change` after the first page, and reads the frame as a node's start does.
  void expect_current_frame(const std::function<void()>& change) {
    FileFrameBuilder frame;
    Future<Revision> pages = encode_replica_pages(loop_, replica, replacement_count, frame);
    ASSERT_FALSE(pages.is_ready());
    EXPECT_LT(frame.get_size_bytes(), 2 * kMiB);
    change();
    proto::JournalUpdate update;
    *update.mutable_replica_changes() =
        replica.make_snapshot(proto::MetadataPosition(), simulator_.run_until_ready(pages));
    frame.append_message(update);
    const std::string contents = frame.take_frame();
    std::string_view rest = contents;
    ASSERT_TRUE(take_file_frame(rest, update).is_ok());
    MetadataReplica stored;
    stored.apply_snapshot(update.replica_changes());
    EXPECT_TRUE(stored.make_snapshot({}, 0).SerializeAsString() ==
                replica.make_snapshot({}, 0).SerializeAsString());
  }

  MetadataReplica replica;
  std::uint64_t replacement_count = 0;

 private:
  Simulator simulator_;
  SimulatedEventLoop loop_{simulator_};
  Revision last_revision_ = 0;
};

TEST_F(ReplicaSlicesTest, FrameHasTheChangesOfEncodedAndLaterKeys) {
  expect_current_frame([this] {
    for (const int index : {0, kKeyCount - 2}) {
      write_key(index, "changed");
      write_key(index + 1, std::nullopt);
    }
    write_key(kKeyCount, "new");
  });
}

TEST_F(ReplicaSlicesTest, FrameLacksKeysWhoseDeletionsTheReplicaHasDropped) {
  expect_current_frame([this] {
    for (int index = 0; replica.get_dropped_revision() == 0; ++index) {
      write_key(index, std::nullopt);
    }
  });
}

TEST_F(ReplicaSlicesTest, FrameLacksTheKeysOfAReplacedReplica) {
  expect_current_frame([this] {
    replica = {};
    ++replacement_count;
    write_key(kKeyCount, "new");
  });
}

}  // namespace
}  // namespace twinblk
