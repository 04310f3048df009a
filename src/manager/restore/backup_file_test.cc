#include "metadata/replica/backup_file.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "support/simulator/simulator.h"

namespace twinblk {
namespace {

class BackupFileTest : public testing::Test {
 protected:
  BackupFileTest() {
    for (Revision revision = 1; revision <= 10'000; ++revision) {
      replica.apply_entry({fmt::format("key{:05}", revision), std::to_string(revision), revision});
    }
    position.set_revision(10'000);
    expected = replica.make_snapshot(position, 0);
  }

  static std::vector<std::string> split_frames(std::string_view contents) {
    std::vector<std::string> frames;
    proto::MetadataSnapshot frame;
    for (std::string_view rest = contents; take_file_frame(rest, frame).is_ok(); contents = rest) {
      frames.emplace_back(contents.substr(0, contents.size() - rest.size()));
    }
    return frames;
  }

  Simulator simulator;
  SimulatedEventLoop loop{simulator};
  MetadataReplica replica;
  proto::MetadataPosition position;
  proto::MetadataSnapshot expected;
};

TEST_F(BackupFileTest, SmallBackupIsTheOneFrameOfEarlierReleases) {
  Future<std::string> backup = encode_backup(loop, replica, position);
  ASSERT_FALSE(backup.is_ready());
  replica.apply_entry({"key09999", std::nullopt, 10'001});
  const std::string contents = simulator.run_until_ready(backup);
  std::string_view rest = contents;
  proto::MetadataSnapshot snapshot;
  ASSERT_TRUE(take_file_frame(rest, snapshot).is_ok());
  EXPECT_TRUE(rest.empty());
  EXPECT_TRUE(snapshot.SerializeAsString() == expected.SerializeAsString());

  std::string earlier_backup;
  append_file_frame(earlier_backup, expected);
  EXPECT_TRUE(decode_backup(earlier_backup)->SerializeAsString() == expected.SerializeAsString());
}

TEST_F(BackupFileTest, LargeBackupNeedsEachOfItsFrames) {
  const std::string contents =
      simulator.run_until_ready(encode_backup(loop, replica, position, 64 * kKiB));
  Result<proto::MetadataSnapshot> snapshot = decode_backup(contents);
  ASSERT_TRUE(snapshot.is_ok());
  snapshot->clear_preceding_entry_count();
  EXPECT_TRUE(snapshot->SerializeAsString() == expected.SerializeAsString());

  const std::vector<std::string> frames = split_frames(contents);
  ASSERT_GT(frames.size(), 2);
  for (const std::string& frame : frames) {
    const std::size_t offset = contents.find(frame);
    EXPECT_FALSE(decode_backup(std::string(contents).erase(offset, frame.size())).is_ok());
    EXPECT_FALSE(decode_backup(std::string(contents).insert(offset, frame)).is_ok());
  }
}

}  // namespace
}  // namespace twinblk
