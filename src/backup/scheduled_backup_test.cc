#include "backup/scheduled_backup.h"

#include <ranges>

#include "backup/repository_fixture.h"

namespace twinblk::backup {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

constexpr std::time_t kHourSeconds = 3600;

// Each call counts as a request of the store, so it can be interrupted too.
class ScheduledBackupTest : public RepositoryTest, public ScheduledVolume {
 protected:
  struct Snapshot {
    std::size_t index;
    std::time_t time;
  };

  ScheduledBackupTest() { repository_.shared_listings = std::make_shared<SharedListings>(); }

  std::uint64_t get_id() const override { return 0; }

  Result<std::vector<std::string>> list_snapshot_names() override {
    RETURN_IF_ERROR(store_.before_request());
    const auto names = std::views::keys(snapshots_);
    return std::vector<std::string>(names.begin(), names.end());
  }

  Status create_snapshot(const std::string& name) override {
    RETURN_IF_ERROR(store_.before_request());
    if (snapshots_.try_emplace(name, Snapshot{history_.size(), now_}).second) {
      add_snapshot();
    }
    return {};
  }

  Status delete_snapshot(const std::string& name) override {
    RETURN_IF_ERROR(store_.before_request());
    snapshots_.erase(name);
    return {};
  }

  Result<std::unique_ptr<SnapshotSource>> open_snapshot(const std::string& name) override {
    RETURN_IF_ERROR(store_.before_request());
    if (!snapshots_.contains(name) || snapshots_[name].index < first_readable_index_) {
      return Status(ErrorCode::kCorruption, "unreadable");
    }
    auto source = std::make_unique<MemorySnapshot>(history_, snapshots_[name].index);
    for (const auto& [other_name, snapshot] : snapshots_) {
      source->get_descriptions()[snapshot.index].set_name("vm@" + other_name);
      source->get_descriptions()[snapshot.index].set_snapshot_time(
          format_snapshot_time(snapshot.time));
    }
    return source;
  }

  Status run_schedule() {
    report_ = {};
    return run_scheduled_backup(repository_, *this, schedule_, timer_, report_);
  }

  // Checks each second whether a run is due. Returns the number of new backups.
  std::size_t run_for(std::time_t duration_seconds) {
    std::size_t count = 0;
    for (const std::time_t end_time = now_ + duration_seconds; now_ < end_time; ++now_) {
      if (timer_.is_run_due(now_)) {
        EXPECT_EQ(run_schedule().get_message(), "ok");
        count += report_.creations.size();
      }
    }
    return count;
  }

  bool has_latest_backup() {
    const auto listings = list_backups(repository_, "");
    return std::ranges::any_of(*listings, [this](const BackupListing& listing) {
      return listing.state == "complete" &&
             listing.manifest.snapshot_id() == std::to_string(history_.size() - 1);
    });
  }

  // Leaves the incomplete backup of the current interval.
  void interrupt_backup() {
    store_.before_request = [this] {
      return std::ranges::any_of(
                 store_.objects,
                 [](const auto& object) { return object.first.starts_with(kIncompleteDirectory); })
                 ? Status(ErrorCode::kIoError, "injected")
                 : Status();
    };
    ASSERT_FALSE(run_schedule().is_ok());
    store_.before_request = [] { return Status(); };
  }

  BackupSchedule schedule_{.interval_seconds = kHourSeconds, .retention = {.last_count = 2}};
  ScheduleTimer timer_;
  ScheduledRunReport report_;
  std::map<std::string, Snapshot> snapshots_;  // By name.
  std::size_t first_readable_index_ = 0;
};

TEST_F(ScheduledBackupTest, EachIntervalGetsOneIncrementalBackupAndOthersAreUntouched) {
  ASSERT_TRUE(create_snapshot("backup-20270101T000000Z").is_ok());
  ASSERT_TRUE(create_numbered_backup(0).is_ok());
  EXPECT_EQ(run_for(5 * kHourSeconds), 5);
  EXPECT_THAT(report_.creations.at(0).parent_name, HasSubstr("T030000Z"));
  EXPECT_THAT(*report_.snapshot_times,
              testing::UnorderedElementsAre(now_ - kHourSeconds, now_ - 2 * kHourSeconds));
  EXPECT_THAT(check_complete_backups(),
              testing::ElementsAre("vm@0", HasSubstr("T030000Z"), HasSubstr("T040000Z")));
  EXPECT_THAT(snapshots_, SizeIs(2));
  EXPECT_TRUE(snapshots_.contains("backup-20270101T000000Z"));

  // A restarted process repeats nothing.
  timer_ = {};
  now_ -= 10;
  EXPECT_EQ(run_for(10), 0);
}

TEST_F(ScheduledBackupTest, OnlyTheCollectionListsAllBackups) {
  run_for(kHourSeconds);
  store_.listing_counts.clear();
  EXPECT_EQ(run_for(kHourSeconds), 1);
  EXPECT_EQ(store_.listing_counts[kCompleteDirectory], 0);
  EXPECT_EQ(run_for(kHourSeconds), 1);
  EXPECT_EQ(report_.pruned_count, 1);
  EXPECT_EQ(store_.listing_counts[kCompleteDirectory], 2);
}

TEST_F(ScheduledBackupTest, CollectionKeepsABackupThatNeitherTheRosterNorAStaleListingHas) {
  schedule_.retention.last_count = 1;
  run_for(kHourSeconds);
  const std::string roster_key = kRosterDirectory + store_.list_objects(kRosterDirectory)->at(0);
  const std::string roster = store_.objects[roster_key];
  add_snapshot();
  MemorySnapshot snapshot(history_, 1);
  ASSERT_TRUE(create_backup({store_, repository_.key}, snapshot, /*is_full=*/true, ignore_progress)
                  .is_ok());
  store_.objects[roster_key] = roster;
  run_for(kHourSeconds);
  EXPECT_EQ(report_.pruned_count, 1);
  EXPECT_THAT(check_complete_backups(), testing::Contains("vm@1"));
}

TEST_F(ScheduledBackupTest, ClockThatWasAheadStopsNothingAndPrunesNoMore) {
  run_for(2 * kHourSeconds);
  now_ += 3 * kHourSeconds;
  EXPECT_EQ(run_for(1), 1);
  now_ -= 3 * kHourSeconds + 1;
  // The fourth of these intervals has the name that the wrong clock has used.
  for (int count = 0; count < 6; ++count) {
    EXPECT_EQ(run_for(kHourSeconds), 1) << count;
    EXPECT_THAT(report_.creations.at(0).parent_name, testing::Not(IsEmpty()));
    EXPECT_TRUE(has_latest_backup());
    EXPECT_THAT(check_complete_backups(), SizeIs(count < 3 ? 3 : 2)) << count;
    EXPECT_THAT(snapshots_, SizeIs(1));
  }
}

TEST_F(ScheduledBackupTest, ClockThatIsBehindKeepsTheEarlierBackups) {
  run_for(2 * kHourSeconds);
  const std::set<std::string> names = check_complete_backups();
  now_ -= 365 * kDaySeconds;
  EXPECT_EQ(run_for(3 * kHourSeconds), 3);
  EXPECT_TRUE(has_latest_backup());
  EXPECT_THAT(check_complete_backups(), testing::AllOf(SizeIs(4), testing::IsSupersetOf(names)));
}

TEST_F(ScheduledBackupTest, RunThatIsKilledAtAnyRequestLeavesNothingAfterTheNext) {
  run_for(2 * kHourSeconds);
  const auto start_state = std::tuple(store_.objects, snapshots_, history_, now_);
  for (const std::time_t delay_seconds : {std::time_t{1}, kHourSeconds}) {
    bool was_interrupted = true;
    for (int index = 0; was_interrupted; ++index) {
      std::tie(store_.objects, snapshots_, history_, now_) = start_state;
      std::atomic<int> request_count = 0;
      store_.before_request = [&] {
        return request_count++ >= index ? Status(ErrorCode::kIoError, "killed") : Status();
      };
      was_interrupted = !run_schedule().is_ok();
      store_.before_request = [] { return Status(); };
      ASSERT_GE(check_complete_backups().size(), 2) << index;
      timer_ = {};
      now_ += delay_seconds;
      ASSERT_EQ(run_schedule().get_message(), "ok") << index;
      ASSERT_TRUE(has_latest_backup()) << index;
      ASSERT_THAT(*list_backups(repository_, ""), SizeIs(2)) << index;
      ASSERT_THAT(snapshots_, SizeIs(1)) << index;
      ASSERT_THAT(*store_.list_objects(kIncompleteDirectory), IsEmpty()) << index;
      ASSERT_THAT(*store_.list_objects(kDeletedDirectory), IsEmpty()) << index;
    }
  }
}

TEST_F(ScheduledBackupTest, InterruptedBackupIsFinishedInALaterInterval) {
  interrupt_backup();
  now_ += 5 * kHourSeconds;
  EXPECT_EQ(run_for(1), 2);
  EXPECT_THAT(check_complete_backups(),
              testing::ElementsAre(HasSubstr("T000000Z"), HasSubstr("T050000Z")));
}

TEST_F(ScheduledBackupTest, InterruptedBackupWhoseSnapshotWasDeletedIsReplacedInItsInterval) {
  interrupt_backup();
  snapshots_.clear();
  ASSERT_EQ(run_schedule().get_message(), "ok");
  EXPECT_TRUE(has_latest_backup());
  EXPECT_THAT(*list_backups(repository_, ""), SizeIs(1));
}

TEST_F(ScheduledBackupTest, UnreadableSnapshotsNeitherAccumulateNorStopTheSchedule) {
  run_for(kHourSeconds);
  interrupt_backup();
  first_readable_index_ = 1000;
  for (int count = 0; count < 5; ++count) {
    now_ += kHourSeconds;
    EXPECT_FALSE(run_schedule().is_ok());
    EXPECT_THAT(snapshots_, SizeIs(3));
    EXPECT_THAT(*report_.snapshot_times, SizeIs(1));
  }
  first_readable_index_ = history_.size();
  now_ += kHourSeconds;
  EXPECT_EQ(run_for(1), 1);
  EXPECT_THAT(*list_backups(repository_, ""), SizeIs(2));
  EXPECT_THAT(snapshots_, SizeIs(1));
}

TEST_F(ScheduledBackupTest, DamagedNewestBackupIsStoredAgainBeforeThePrune) {
  store_.hides_changes = true;
  run_for(2 * kHourSeconds);
  for (const std::string& key : list_pack_keys(report_.creations.at(0).manifest.name())) {
    ++store_.objects[key].back();
  }
  schedule_.retention.last_count = 1;
  --now_;
  ASSERT_EQ(run_schedule().get_message(), "ok");
  EXPECT_THAT(check_complete_backups(), testing::ElementsAre(HasSubstr("T010000Z")));
}

TEST_F(ScheduledBackupTest, BackupWithADamagedIndexIsPrunedWhenItExpires) {
  schedule_.retention.last_count = 2;
  run_for(3 * kHourSeconds);
  const std::set<std::string> pack_keys = list_pack_keys(report_.creations.at(0).manifest.name());
  for (auto& [key, value] : store_.objects) {
    if (key.starts_with("data/") && !pack_keys.contains(key)) {
      ++value.back();
    }
  }
  for (int count = 0; count < 4; ++count, now_ += kHourSeconds) {
    std::ignore = run_schedule();
  }
  ASSERT_EQ(run_schedule().get_message(), "ok");
  EXPECT_THAT(check_complete_backups(), SizeIs(2));
}

TEST_F(ScheduledBackupTest, SecondProcessAtAnyRequestLeavesTheNewestBackup) {
  schedule_.retention.last_count = 1;
  run_for(kHourSeconds);
  const auto start_state = std::tuple(store_.objects, snapshots_, history_, now_);
  for (const std::time_t delay_seconds : {std::time_t{0}, kHourSeconds}) {
    bool was_interrupted = true;
    for (int index = 0; was_interrupted; ++index) {
      std::tie(store_.objects, snapshots_, history_, now_) = start_state;
      std::string newest_name;
      was_interrupted = run_interrupted(
          index, [&] { std::ignore = run_schedule(); },
          [&] {
            now_ += delay_seconds;
            Repository other_repository = repository_;
            other_repository.shared_listings = std::make_shared<SharedListings>();
            ScheduleTimer timer;
            ScheduledRunReport report;
            EXPECT_EQ(run_scheduled_backup(other_repository, *this, schedule_, timer, report)
                          .get_message(),
                      "ok")
                << index;
            newest_name = list_backups(other_repository, "")->back().manifest.name();
            return Status();
          });
      ASSERT_TRUE(!was_interrupted || check_complete_backups().contains(newest_name)) << index;
    }
  }
}

}  // namespace
}  // namespace twinblk::backup
