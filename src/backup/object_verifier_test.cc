#include "backup/object_verifier.h"

#include <absl/strings/escaping.h>

#include "backup/repository_fixture.h"

namespace twinblk::backup {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class ObjectVerifierTest : public RepositoryTest {
 protected:
  void SetUp() override {
    history_ = {{{0, 1}, {kRegionBytes, 2}, {2 * kRegionBytes, 3}}};
    ASSERT_TRUE(create_numbered_backup(0).is_ok());
    pack_keys_ = list_pack_keys("vm@0");
  }

  // Backs up a snapshot without changes. Returns how many packs of vm@0 that reads.
  std::ptrdiff_t create_unchanged_backup() {
    history_.push_back(history_.back());
    store_.read_keys.clear();
    const auto report = create_numbered_backup(history_.size() - 1);
    EXPECT_TRUE(report.is_ok() && !report->parent_name.empty());
    return std::ranges::count_if(
        pack_keys_, [this](const std::string& key) { return store_.read_keys.contains(key); });
  }

  bool is_newest_backup_intact() {
    const auto values = read_block_values(repository_, fmt::format("vm@{}", history_.size() - 1));
    return values.is_ok() && *values == history_.back();
  }

  // Afterwards the store reports no change of any object, and one pack is damaged.
  void damage_pack_silently() {
    store_.hides_changes = true;
    ASSERT_THAT(verify_backups(repository_, "", ignore_progress)->problems, IsEmpty());
    ++store_.objects[*pack_keys_.begin()].back();
  }

  std::set<std::string> pack_keys_;
};

TEST_F(ObjectVerifierTest, PacksAreReadOnlyEverySevenDays) {
  for (int day = 0; day <= 15; ++day, now_ += kDaySeconds) {
    EXPECT_EQ(create_unchanged_backup(), day == 7 || day == 14 ? 3 : 0) << day;
  }
  EXPECT_THAT(*store_.list_objects(kVerifiedDirectory), SizeIs(1));
}

TEST_F(ObjectVerifierTest, VerificationPostponesTheRead) {
  now_ += 6 * kDaySeconds;
  ASSERT_TRUE(verify_backups(repository_, "vm@0", ignore_progress).is_ok());
  now_ += 6 * kDaySeconds;
  EXPECT_EQ(create_unchanged_backup(), 0);
}

TEST_F(ObjectVerifierTest, ChangedOrMissingPackIsStoredAgainAtOnce) {
  ++store_.objects[*pack_keys_.begin()].back();
  store_.objects.erase(*pack_keys_.rbegin());
  EXPECT_EQ(create_unchanged_backup(), 1);
  EXPECT_TRUE(is_newest_backup_intact());
}

TEST_F(ObjectVerifierTest, SilentDamageIsRepairedAfterSevenDays) {
  damage_pack_silently();
  create_unchanged_backup();
  EXPECT_FALSE(is_newest_backup_intact());
  now_ += 7 * kDaySeconds;
  create_unchanged_backup();
  EXPECT_TRUE(is_newest_backup_intact());
}

TEST_F(ObjectVerifierTest, SilentDamageIsRepairedAfterAVerificationEvenInAFullRepository) {
  damage_pack_silently();
  const auto objects = store_.objects;
  for (const bool is_full : {false, true}) {
    store_.objects = objects;
    store_.is_full = is_full;
    EXPECT_THAT(verify_backups(repository_, "", ignore_progress)->problems, SizeIs(1));
    store_.is_full = false;
    create_unchanged_backup();
    EXPECT_TRUE(is_newest_backup_intact());
  }
}

TEST_F(ObjectVerifierTest, CreationAtAnyRequestDoesNotUndoAVerificationsFinding) {
  damage_pack_silently();
  const auto objects = store_.objects;
  bool was_interrupted = true;
  for (int index = 0; was_interrupted; ++index) {
    store_.objects = objects;
    history_.resize(1);
    history_.push_back(history_.back());
    history_.back()[kBlockSize] = 4;
    was_interrupted = run_interrupted(
        index, [&] { EXPECT_TRUE(create_numbered_backup(1).is_ok()); },
        [&] { return verify_backups(repository_, "vm@0", ignore_progress).get_status(); });
    create_unchanged_backup();
    EXPECT_EQ(is_newest_backup_intact(), was_interrupted) << index;
  }
}

TEST_F(ObjectVerifierTest, RecordFromAClockThatWasAheadVouchesForNothing) {
  now_ -= 365 * kDaySeconds;
  EXPECT_EQ(create_unchanged_backup(), 3);
  EXPECT_EQ(create_unchanged_backup(), 0);
}

TEST_F(ObjectVerifierTest, DamagedRecordVouchesForNothing) {
  ++store_.objects[kVerifiedDirectory + store_.list_objects(kVerifiedDirectory)->at(0)].back();
  EXPECT_EQ(create_unchanged_backup(), 3);
  EXPECT_EQ(create_unchanged_backup(), 0);
  EXPECT_THAT(*store_.list_objects(kVerifiedDirectory), SizeIs(1));
}

TEST_F(ObjectVerifierTest, EarlierReleasesRepositoryIsReadOnce) {
  ASSERT_TRUE(
      delete_verification_records(repository_, repository_.find_backup("vm@0")->group).is_ok());
  EXPECT_EQ(create_unchanged_backup(), 3);
  EXPECT_EQ(create_unchanged_backup(), 0);
}

TEST(VerificationRecordTest, EncodingIsStable) {
  proto::BackupVerification record;
  proto::BackupVerification::Object& object = *record.add_objects();
  object.set_object_id("a");
  object.set_fingerprint("1 b");
  object.set_unix_time_seconds(300);
  object.set_evidence(proto::BackupVerification::DAMAGED);
  EXPECT_EQ(absl::BytesToHexString(record.SerializeAsString()), "0a0d0a0161120331206218ac022002");
}

}  // namespace
}  // namespace twinblk::backup
