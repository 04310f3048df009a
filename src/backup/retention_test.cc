#include "backup/retention.h"

#include "backup/repository_fixture.h"

namespace twinblk::backup {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

class RetentionTest : public RepositoryTest {
 protected:
  // Backs up a new snapshot, which has the current time.
  Status add_backup(std::uint64_t volume_id = 0) {
    add_snapshot();
    times_.resize(history_.size(), now_);
    MemorySnapshot snapshot(history_, history_.size() - 1);
    for (std::size_t index = 0; index < times_.size(); ++index) {
      snapshot.get_descriptions()[index].set_snapshot_time(format_snapshot_time(times_[index]));
      snapshot.get_descriptions()[index].set_volume_id(volume_id);
    }
    return create_backup(repository_, snapshot, /*is_full=*/false, ignore_progress).get_status();
  }

  void add_backups(int count, std::time_t interval_seconds) {
    for (; count > 0; --count, now_ += interval_seconds) {
      ASSERT_TRUE(add_backup().is_ok());
    }
  }

  Result<std::vector<PruneReport>> prune_all(const RetentionPolicy& policy,
                                             bool is_dry_run = false) {
    return prune_backups(repository_, "", policy, is_dry_run);
  }

  std::vector<std::time_t> times_;
};

TEST_F(RetentionTest, EachRuleKeepsTheNewestBackupOfItsPeriods) {
  // Two a day from Monday, January 25, to Tuesday, February 9.
  now_ += 21 * kDaySeconds;
  add_backups(32, kDaySeconds / 2);
  const RetentionPolicy policy{
      .last_count = 1, .hourly_count = 2, .daily_count = 2, .weekly_count = 2, .monthly_count = 5};
  const auto objects = store_.objects;
  EXPECT_EQ(prune_all(policy, /*is_dry_run=*/true)->at(0).backups.at(0).keep_reason,
            "last, hourly, daily, weekly, monthly");
  EXPECT_EQ(store_.objects, objects);
  // No rule uses the age.
  now_ += 1000 * kDaySeconds;
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(prune_all(policy).is_ok());
    EXPECT_THAT(check_complete_backups(), ElementsAre("vm@13", "vm@27", "vm@29", "vm@30", "vm@31"));
  }
}

TEST_F(RetentionTest, BackupsFromAClockThatWasAheadDisplaceNoOthers) {
  add_backups(2, 3600);
  now_ += 365 * kDaySeconds;
  add_backups(2, 3600);
  now_ -= 365 * kDaySeconds;
  add_backups(1, 3600);
  ASSERT_TRUE(prune_all({.last_count = 2}).is_ok());
  EXPECT_THAT(check_complete_backups(), ElementsAre("vm@1", "vm@2", "vm@3", "vm@4"));
}

TEST_F(RetentionTest, VolumesWithOneNameAreCountedSeparately) {
  add_backups(2, 1);
  ASSERT_TRUE(add_backup(/*volume_id=*/7).is_ok());
  ASSERT_TRUE(prune_backups(repository_, "vm", {.last_count = 1}, /*is_dry_run=*/false).is_ok());
  EXPECT_THAT(check_complete_backups(), ElementsAre("vm@1", "vm@2"));
}

TEST_F(RetentionTest, NothingIsDeletedIfAnyObjectOfTheNewestBackupIsDamaged) {
  store_.hides_changes = true;
  add_backups(3, 1);
  const auto objects = store_.objects;
  for (const std::string& key : list_pack_keys("vm@2")) {
    for (const bool is_missing : {false, true}) {
      store_.objects = objects;
      ++store_.objects[key].back();
      store_.objects.erase(is_missing ? key : "");
      EXPECT_THAT(prune_all({.last_count = 1})->at(0).damage.get_message(), HasSubstr(key));
      EXPECT_THAT(*list_backups(repository_, ""), SizeIs(3));
    }
  }
}

TEST_F(RetentionTest, VerifiedPacksAreNotReadAgain) {
  add_backups(3, 1);
  const std::set<std::string> keys = list_pack_keys("vm@2");
  for (const std::uint64_t count : {2U, 1U}) {
    store_.read_keys.clear();
    ASSERT_TRUE(prune_all({.last_count = count}).is_ok());
    for (const std::string& key : keys) {
      EXPECT_EQ(store_.read_keys.contains(key), count == 2);
    }
  }
}

TEST_F(RetentionTest, PruneThatFailsAtAnyRequestCompletesWhenRepeated) {
  add_backups(4, 1);
  const auto objects = store_.objects;
  ASSERT_TRUE(prune_all({.last_count = 2}).is_ok());
  const std::vector<std::string> expected_names = *store_.list_objects("data/");
  bool was_interrupted = true;
  for (int index = 0; was_interrupted; ++index) {
    store_.objects = objects;
    was_interrupted = run_interrupted(
        index, [&] { std::ignore = prune_all({.last_count = 2}); },
        [] { return Status(ErrorCode::kIoError, "injected"); });
    EXPECT_THAT(verify_backups(repository_, "", ignore_progress)->problems, IsEmpty()) << index;
    ASSERT_TRUE(prune_all({.last_count = 2}).is_ok());
    EXPECT_THAT(check_complete_backups(), ElementsAre("vm@2", "vm@3")) << index;
    EXPECT_EQ(*store_.list_objects("data/"), expected_names) << index;
  }
}

TEST_F(RetentionTest, PruneAtAnyRequestOfACreationDoesNotRelyOnIt) {
  add_backups(1, 1);
  const auto objects = store_.objects;
  bool was_interrupted = true;
  for (int index = 0; was_interrupted; ++index) {
    store_.objects = objects;
    history_.resize(1);
    was_interrupted = run_interrupted(
        index, [&] { EXPECT_TRUE(add_backup().is_ok()) << index; },
        [&] {
          const bool is_running = !store_.list_objects(kIncompleteDirectory)->empty();
          RETURN_IF_ERROR(prune_all({.last_count = 1}));
          EXPECT_TRUE(!is_running || repository_.find_backup("vm@0").is_ok()) << index;
          return Status();
        });
    EXPECT_TRUE(check_complete_backups().contains("vm@1")) << index;
  }
}

TEST_F(RetentionTest, FullRepositoryIsPruned) {
  add_backups(3, 1);
  store_.is_full = true;
  EXPECT_TRUE(prune_all({.last_count = 1})->at(0).is_space_freed);
  EXPECT_THAT(check_complete_backups(), ElementsAre("vm@2"));
}

}  // namespace
}  // namespace twinblk::backup
