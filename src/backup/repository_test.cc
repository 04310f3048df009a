#include "backup/repository_fixture.h"
#include "support/checkers/targets/target_check.h"

namespace twinblk::backup {
namespace {

using testing::HasSubstr;

TEST_F(RepositoryTest, RandomCreationsAndDeletionsKeepOtherBackupsAndLeaveNoObject) {
  std::set<std::string> expected_names;
  for (int step = 0; step < 40; ++step) {
    add_snapshot();
    const std::size_t created_index =
        step % 3 == 0 ? random_() % history_.size() : history_.size() - 1;
    ASSERT_TRUE(create_numbered_backup(created_index).is_ok());
    expected_names.insert(fmt::format("vm@{}", created_index));
    const std::size_t deleted_index = random_() % history_.size();
    ASSERT_TRUE(delete_numbered_backup(deleted_index).is_ok());
    expected_names.erase(fmt::format("vm@{}", deleted_index));
    ASSERT_EQ(check_complete_backups(), expected_names);
  }
  for (const std::string& name : expected_names) {
    ASSERT_TRUE(delete_backup(repository_, name)->is_space_freed);
  }
  EXPECT_THAT(store_.objects, testing::IsEmpty());
}

TEST_F(RepositoryTest, CommandThatFailsAtAnyRequestCompletesWhenRepeated) {
  const auto fail_request = [] { return Status(ErrorCode::kIoError, "injected"); };
  bool was_interrupted = true;
  for (int index = 0; was_interrupted; ++index) {
    reset_repository();
    was_interrupted =
        run_interrupted(index, [&] { std::ignore = create_numbered_backup(1); }, fail_request);
    check_complete_backups();
    ASSERT_TRUE(create_numbered_backup(1).is_ok());
    was_interrupted |=
        run_interrupted(index, [&] { std::ignore = delete_numbered_backup(0); }, fail_request);
    EXPECT_THAT(verify_backups(repository_, "", ignore_progress)->problems, testing::IsEmpty());
    ASSERT_TRUE(delete_numbered_backup(0).is_ok());
    EXPECT_THAT(check_complete_backups(), testing::ElementsAre("vm@1"));
  }
}

TEST_F(RepositoryTest, DeletionWhileCreationIsPausedAtAnyRequestDamagesNoBackup) {
  int failure_count = 0;
  for (const bool deletes_incomplete_backup : {false, true}) {
    bool was_interrupted = true;
    for (int index = 0; was_interrupted; ++index) {
      reset_repository();
      Status status;
      was_interrupted = run_interrupted(
          index, [&] { status = create_numbered_backup(1).get_status(); },
          [&] {
            RETURN_IF_ERROR(delete_numbered_backup(0));
            return deletes_incomplete_backup ? delete_numbered_backup(1) : Status();
          });
      EXPECT_THAT(verify_backups(repository_, "", ignore_progress)->problems, testing::IsEmpty());
      const bool is_complete = check_complete_backups().contains("vm@1");
      EXPECT_TRUE(deletes_incomplete_backup || (status.is_ok() && is_complete)) << index;
      failure_count += status.is_ok() ? 0 : 1;
    }
  }
  EXPECT_GT(failure_count, 0);
}

TEST_F(RepositoryTest, CreationThatEndsSoonAfterItsDeletionListsNoBackupWithoutData) {
  bool was_deleted = true;
  for (int index = 0; was_deleted; ++index) {
    reset_repository();
    std::atomic<int> later_request_count = -1000;
    std::atomic<int> request_count = 0;
    store_.before_request = [&] {
      if (request_count++ == index) {
        EXPECT_TRUE(delete_numbered_backup(1).is_ok());
        later_request_count = 0;
      }
      return later_request_count++ > 0 ? Status(ErrorCode::kIoError, "injected") : Status();
    };
    std::ignore = create_numbered_backup(1);
    store_.before_request = [] { return Status(); };
    was_deleted = request_count > index;
    check_complete_backups();
    ASSERT_TRUE(create_numbered_backup(1).is_ok());
    EXPECT_TRUE(check_complete_backups().contains("vm@1")) << index;
  }
}

TEST_F(RepositoryTest, CreationWhileDeletionIsPausedAtAnyRequestKeepsItsObjects) {
  bool was_interrupted = true;
  for (int index = 0; was_interrupted; ++index) {
    reset_repository();
    was_interrupted = run_interrupted(
        index, [&] { EXPECT_TRUE(delete_numbered_backup(0).is_ok()); },
        [&] {
          RETURN_IF_ERROR(create_numbered_backup(0));
          return create_numbered_backup(1).get_status();
        });
    EXPECT_EQ(check_complete_backups().contains("vm@1"), was_interrupted) << index;
  }
}

TEST_F(RepositoryTest, VerificationNamesEachChangedTruncatedOrExchangedObject) {
  reset_repository();
  auto originals = store_.objects;
  // Each verification replaces these; see ObjectVerifierTest.DamagedRecordVouchesForNothing.
  std::erase_if(originals,
                [](const auto& object) { return object.first.starts_with(kVerifiedDirectory); });
  std::string other_object = originals.rbegin()->second;
  for (const auto& [key, original] : originals) {
    std::string changed = original;
    ++changed[changed.size() / 2];
    for (const std::string& damaged : {changed, original.substr(0, 10), other_object}) {
      store_.objects[key] = damaged;
      EXPECT_THAT(verify_backups(repository_, "", ignore_progress)->problems,
                  testing::ElementsAre(HasSubstr(key)));
      const Status restore = read_block_values(repository_, "vm@0").get_status();
      if (key.starts_with(kRosterDirectory) || key.starts_with(kConfirmedDirectory)) {
        EXPECT_TRUE(restore.is_ok()) << key;
      } else {
        EXPECT_THAT(restore.get_message(), HasSubstr(key));
      }
    }
    store_.objects[key] = other_object = original;
  }
  EXPECT_THAT(verify_backups(repository_, "", ignore_progress)->problems, testing::IsEmpty());
}

TEST_F(RepositoryTest, RemovedManifestIsDamageUntilItReturns) {
  reset_repository();
  ASSERT_TRUE(create_numbered_backup(1).is_ok());
  const std::string key = repository_.find_backup("vm@0")->make_key(kCompleteDirectory);
  auto manifest = store_.objects.extract(key);
  EXPECT_THAT(*list_backups(repository_, ""),
              testing::Contains(testing::Field(&BackupListing::state, "damaged")));
  for (const char* name : {"", "vm@0"}) {
    const auto report = verify_backups(repository_, name, ignore_progress);
    ASSERT_TRUE(report.is_ok());
    EXPECT_THAT(report->problems, testing::ElementsAre(HasSubstr(key)));
  }
  EXPECT_THAT(read_block_values(repository_, "vm@0").get_status().get_message(), HasSubstr(key));
  EXPECT_THAT(delete_numbered_backup(1).get_message(), HasSubstr(key));
  store_.objects.insert(std::move(manifest));
  EXPECT_THAT(check_complete_backups(), testing::ElementsAre("vm@0"));
}

TEST_F(RepositoryTest, CreationConfirmsTheBackupsOfAnEarlierRelease) {
  reset_repository();
  const BackupEntry entry = *repository_.find_backup("vm@0");
  store_.objects.erase(entry.make_key(kConfirmedDirectory));
  ASSERT_TRUE(create_numbered_backup(1).is_ok());
  const auto manifest = store_.objects.extract(entry.make_key(kCompleteDirectory));
  EXPECT_EQ(verify_backups(repository_, "", ignore_progress)->problems.size(), 1);
  EXPECT_FALSE(delete_backup(repository_, "vm@1").is_ok());
  store_.objects[manifest.key()] = manifest.mapped();
  EXPECT_THAT(check_complete_backups(), testing::ElementsAre("vm@0"));
}

class EarlierReleaseTest : public RepositoryTest {
 protected:
  // Leaves the backups of two snapshots as release 4020294 stores them. They share packs.
  void reset_earlier_repository() {
    reset_repository();
    ASSERT_TRUE(create_numbered_backup(1).is_ok());
    std::set<std::string> replaced_keys;
    for (const char* name : {"vm@0", "vm@1"}) {
      const BackupEntry entry = *repository_.find_backup(name);
      proto::BackupManifest manifest = *repository_.read_manifest(entry);
      for (proto::BackupManifest::Region& region : *manifest.mutable_regions()) {
        const std::string key = entry.make_data_key(region.object_id());
        const auto index = *repository_.read_message<proto::BackupIndex>(key);
        region.set_object_id(repository_.key.compute_id("index " + index.SerializeAsString()));
        ASSERT_TRUE(
            repository_.write_message(entry.make_data_key(region.object_id()), index).is_ok());
        replaced_keys.insert(key);
      }
      manifest.clear_instance();
      manifest.clear_is_full();
      replaced_keys.insert({entry.make_key(kCompleteDirectory), entry.make_key(kConfirmedDirectory),
                            kRosterDirectory + entry.group});
      const std::string key = repository_.make_entry(manifest).make_key(kCompleteDirectory);
      ASSERT_TRUE(repository_.write_message(key, manifest).is_ok());
    }
    std::erase_if(store_.objects,
                  [&](const auto& object) { return replaced_keys.contains(object.first); });
  }

  auto extract_manifest(const char* name) {
    return store_.objects.extract(repository_.find_backup(name)->make_key(kCompleteDirectory));
  }
  // As if the creation had stopped before its manifest.
  void make_incomplete(std::size_t index) {
    const std::string name = fmt::format("vm@{}", index);
    const std::string key = repository_.find_backup(name)->make_key(kIncompleteDirectory);
    extract_manifest(name.c_str());
    ASSERT_TRUE(
        repository_.write_message(key, MemorySnapshot(history_, index).get_description()).is_ok());
  }
  std::vector<std::string> list_problems() {
    return verify_backups(repository_, "", ignore_progress)->problems;
  }
  std::vector<std::string> list_data_objects() { return *store_.list_objects("data/"); }

  void SetUp() override { reset_earlier_repository(); }
};

TEST_F(EarlierReleaseTest, RemovedManifestIsReportedAndKeepsItsDataUntilItReturns) {
  EXPECT_THAT(list_problems(), testing::IsEmpty());
  auto manifest = extract_manifest("vm@0");
  const std::vector<std::string> problems = list_problems();
  ASSERT_THAT(problems, testing::Contains(HasSubstr("may be missing")));
  add_snapshot();
  ASSERT_TRUE(create_numbered_backup(2).is_ok());
  for (const std::size_t index : {1U, 2U}) {
    ASSERT_TRUE(delete_numbered_backup(index).is_ok());
    EXPECT_THAT(list_problems(), testing::IsSupersetOf(problems));
  }
  store_.objects.insert(std::move(manifest));
  EXPECT_THAT(list_problems(), testing::IsEmpty());
  EXPECT_THAT(check_complete_backups(), testing::ElementsAre("vm@0"));
  ASSERT_TRUE(delete_numbered_backup(0).is_ok());
  EXPECT_THAT(store_.objects, testing::IsEmpty());
}

TEST_F(EarlierReleaseTest, DeletionOfAnInterruptedCreationKeepsTheDataOfARemovedManifest) {
  add_snapshot();
  bool was_interrupted = true;
  for (int index = 0; was_interrupted; ++index) {
    reset_earlier_repository();
    auto manifest = extract_manifest("vm@0");
    was_interrupted = run_interrupted(
        index, [&] { std::ignore = create_numbered_backup(2); },
        [] { return Status(ErrorCode::kIoError, "injected"); });
    ASSERT_TRUE(delete_numbered_backup(2).is_ok());
    store_.objects.insert(std::move(manifest));
    ASSERT_THAT(check_complete_backups(), testing::ElementsAre("vm@0", "vm@1")) << index;
  }
}

TEST_F(EarlierReleaseTest, DeletionKeepsTheIndexesThatARemovedManifestShares) {
  history_ = {{{0, 1}, {kRegionBytes, 2}}, {{0, 1}, {kRegionBytes, 3}}};
  reset_earlier_repository();
  auto manifest = extract_manifest("vm@0");
  const std::vector<std::string> problems = list_problems();
  ASSERT_EQ(problems.size(), 1);
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(delete_numbered_backup(1).is_ok());
    EXPECT_EQ(list_problems(), problems);
  }
  store_.objects.insert(std::move(manifest));
  EXPECT_THAT(list_problems(), testing::IsEmpty());
  EXPECT_THAT(check_complete_backups(), testing::ElementsAre("vm@0"));
  ASSERT_TRUE(delete_numbered_backup(0).is_ok());
  EXPECT_THAT(store_.objects, testing::IsEmpty());
}

// The unreferenced indexes of vm@0 may all belong to vm@1, which is confirmed and so damaged.
TEST_F(EarlierReleaseTest, RemovedManifestIsReportedBesideADamagedBackup) {
  extract_manifest("vm@0");
  ASSERT_TRUE(create_numbered_backup(1).is_ok());
  extract_manifest("vm@1");
  expect_at_least("reported_manifest_count", static_cast<double>(list_problems().size()), 2,
                  ExpectedFailure{.regression_limit = 1});
}

TEST_F(EarlierReleaseTest, EveryDeletionKeepsTheDataOfARemovedManifest) {
  const auto damage_backup = [&] {
    store_.objects[repository_.find_backup("vm@1")->make_key(kCompleteDirectory)] += "x";
  };
  const auto resume_creation = [&] {
    make_incomplete(1);
    ASSERT_TRUE(create_numbered_backup(1).is_ok());
  };
  const auto add_marker_of_earlier_release = [&] {
    const std::string key = repository_.find_backup("vm@1")->make_key(kDeletedDirectory);
    extract_manifest("vm@1");
    ASSERT_TRUE(repository_.write_message(key, proto::BackupDeletion()).is_ok());
  };
  const std::map<std::string, std::function<void()>> preparations{
      {"intact", [] {}},
      {"damaged", damage_backup},
      {"incomplete", [&] { make_incomplete(1); }},
      {"resumed", resume_creation},
      {"interrupted deletion", add_marker_of_earlier_release},
      {"full", [&] { store_.is_full = true; }}};
  for (const auto& [state, prepare] : preparations) {
    reset_earlier_repository();
    auto manifest = extract_manifest("vm@0");
    prepare();
    ASSERT_TRUE(delete_numbered_backup(1).is_ok()) << state;
    store_.is_full = false;
    store_.objects.insert(std::move(manifest));
    EXPECT_TRUE(read_block_values(repository_, "vm@0").is_ok()) << state;
  }
}

TEST_F(EarlierReleaseTest, InterruptedOrConcurrentDeletionsLeaveNoOrphan) {
  bool was_interrupted = true;
  for (int index = 0; was_interrupted; ++index) {
    for (const bool is_failure : {false, true}) {
      reset_earlier_repository();
      was_interrupted = run_interrupted(
          index, [&] { std::ignore = delete_numbered_backup(0); },
          [&] {
            return is_failure ? Status(ErrorCode::kIoError, "injected") : delete_numbered_backup(1);
          });
      ASSERT_THAT(list_problems(), testing::IsEmpty()) << index;
      ASSERT_TRUE(delete_numbered_backup(1).is_ok() && delete_numbered_backup(0).is_ok());
      ASSERT_THAT(list_data_objects(), testing::IsEmpty()) << index;
    }
  }
}

// A removed manifest would leave the same indexes.
TEST_F(EarlierReleaseTest, IndexesOfItsResumedOrDeletedCreationStayUntilTheyAreRemoved) {
  for (const bool is_resumed : {false, true}) {
    reset_earlier_repository();
    const BackupEntry entry = *repository_.find_backup("vm@1");
    const proto::BackupManifest manifest = *repository_.read_manifest(entry);
    make_incomplete(1);
    EXPECT_THAT(list_problems(), testing::IsEmpty());
    ASSERT_TRUE(is_resumed ? create_numbered_backup(1).is_ok() : delete_numbered_backup(1).is_ok());
    const std::vector<std::string> problems = list_problems();
    std::size_t removed_count = 0;
    for (const proto::BackupManifest::Region& region : manifest.regions()) {
      const std::string key = entry.make_data_key(region.object_id());
      if (testing::Value(problems, testing::Contains(HasSubstr(key)))) {
        removed_count += store_.objects.erase(key);
      }
    }
    EXPECT_GT(removed_count, 0);
    EXPECT_EQ(removed_count, problems.size());
    EXPECT_THAT(list_problems(), testing::IsEmpty());
    ASSERT_TRUE(delete_numbered_backup(1).is_ok() && delete_numbered_backup(0).is_ok());
    EXPECT_THAT(list_data_objects(), testing::IsEmpty());
  }
}

// Its first attempt had another parent. A removed manifest leaves the same objects.
TEST_F(EarlierReleaseTest, IndexOfItsResumedCreationIsNoProblem) {
  const BackupEntry entry = *repository_.find_backup("vm@1");
  const std::string index_id = repository_.read_manifest(entry)->regions(0).object_id();
  auto index = *repository_.read_message<proto::BackupIndex>(entry.make_data_key(index_id));
  ASSERT_GT(index.packs_size(), 1);
  index.mutable_packs()->DeleteSubrange(0, 1);
  const std::string id = repository_.key.compute_id("index " + index.SerializeAsString());
  ASSERT_TRUE(repository_.write_message(entry.make_data_key(id), index).is_ok());
  const std::vector<std::string> problems = list_problems();
  EXPECT_THAT(problems, testing::Each(HasSubstr("resumed or cancelled creation")));
  expect_at_most("problem_count", static_cast<double>(problems.size()), 0,
                 ExpectedFailure{.regression_limit = 1});
}

TEST_F(EarlierReleaseTest, ItsDeletionOfAConfirmedBackupIsNamedAsAPossibleCause) {
  ASSERT_TRUE(create_numbered_backup(1).is_ok());
  // That program removes the manifest and its data, but not the confirmation.
  const BackupEntry entry = *repository_.find_backup("vm@0");
  auto confirmation = store_.objects.extract(entry.make_key(kConfirmedDirectory));
  ASSERT_TRUE(delete_numbered_backup(0).is_ok());
  store_.objects.insert(std::move(confirmation));
  const std::string key = entry.make_key(kCompleteDirectory);
  EXPECT_THAT(list_problems(), testing::ElementsAre(HasSubstr("backup delete " + key)));
  ASSERT_TRUE(delete_backup(repository_, key).is_ok());
  EXPECT_THAT(list_problems(), testing::IsEmpty());
}

TEST_F(RepositoryTest, BackupWithoutItsManifestIsReplacedOrDeleted) {
  const auto remove_manifest = [&] {
    std::string key = repository_.find_backup("vm@0")->make_key(kCompleteDirectory);
    store_.objects.erase(key);
    return key;
  };
  reset_repository();
  remove_manifest();
  ASSERT_TRUE(create_numbered_backup(0).is_ok());
  EXPECT_EQ(list_backups(repository_, "")->size(), 1);
  EXPECT_THAT(check_complete_backups(), testing::ElementsAre("vm@0"));
  for (const bool uses_key : {false, true}) {
    reset_repository();
    const std::string key = remove_manifest();
    EXPECT_TRUE(delete_backup(repository_, uses_key ? key : "vm@0")->was_present);
    EXPECT_THAT(store_.objects, testing::IsEmpty());
  }
}

TEST_F(RepositoryTest, CreationReusesNoDamagedObject) {
  reset_repository();
  history_[1] = history_[0];
  const auto originals = store_.objects;
  for (const auto& [key, contents] : originals) {
    for (const std::size_t index : {0U, 1U}) {
      store_.objects = originals;
      ++store_.objects[key].back();
      ASSERT_TRUE(create_numbered_backup(index).is_ok()) << key;
      const std::string name = fmt::format("vm@{}", index);
      EXPECT_THAT(verify_backups(repository_, name, ignore_progress)->problems, testing::IsEmpty());
    }
  }
}

TEST_F(RepositoryTest, ResumedCreationReusesNoDamagedObject) {
  bool was_interrupted = true;
  for (int index = 0; was_interrupted; ++index) {
    reset_repository();
    was_interrupted = run_interrupted(
        index, [&] { std::ignore = create_numbered_backup(1); },
        [] { return Status(ErrorCode::kIoError, "injected"); });
    for (auto& [key, contents] : store_.objects) {
      contents += key.starts_with("data/") ? "x" : "";
    }
    ASSERT_TRUE(create_numbered_backup(1).is_ok()) << index;
    ASSERT_THAT(verify_backups(repository_, "vm@1", ignore_progress)->problems, testing::IsEmpty());
  }
}

TEST_F(RepositoryTest, FullBackupReusesNoDamagedObject) {
  reset_repository();
  std::erase_if(store_.objects,
                [](const auto& object) { return !object.first.starts_with("data/"); });
  for (auto& [key, contents] : store_.objects) {
    ++contents.back();
  }
  MemorySnapshot snapshot(history_, 0);
  ASSERT_TRUE(create_backup(repository_, snapshot, /*is_full=*/true, ignore_progress).is_ok());
  EXPECT_THAT(check_complete_backups(), testing::ElementsAre("vm@0"));
}

TEST_F(RepositoryTest, NameOfAnotherSnapshotsBackupIsRefused) {
  reset_repository();
  proto::BackupManifest other = MemorySnapshot(history_, 1).get_description();
  other.set_snapshot_id("other");
  ASSERT_TRUE(
      repository_.write_message(repository_.make_entry(other).make_key(kCompleteDirectory), other)
          .is_ok());
  EXPECT_EQ(create_numbered_backup(1).get_status().get_code(), ErrorCode::kAlreadyExists);
}

TEST(RegionIndexTest, PackIsKeptUnlessItIsMissingOrUnderAQuarterLive) {
  const auto accept_pack = [](const std::string&) { return true; };
  proto::BackupIndex parent = apply_changes({}, {{0, kMaxPackBytes}}, accept_pack);
  parent.mutable_packs(0)->set_object_id("pack");
  const proto::BackupIndex kept =
      apply_changes(parent, {{kBlockSize, 3 * kMiB, true}}, accept_pack);
  EXPECT_EQ(kept.packs(0).object_id(), "pack");
  EXPECT_EQ(kept.packs(0).extents(1).pack_offset(), 3 * kMiB + kBlockSize);
  EXPECT_EQ(
      apply_changes(parent, {{0, 3 * kMiB + kBlockSize, true}}, accept_pack).packs(0).size_bytes(),
      kMiB - kBlockSize);
  EXPECT_EQ(apply_changes(parent, {}, std::not_fn(accept_pack)).packs(0).object_id(), "");
}

}  // namespace
}  // namespace twinblk::backup
