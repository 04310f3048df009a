// Backups on a server whose requests arrive late, whose listings omit objects, or that is full.

#include "backup/repository_fixture.h"

namespace twinblk::backup {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class UnreliableStore final : public ObjectStore {
 public:
  explicit UnreliableStore(MemoryStore& store) : store_(store) {}

  Result<std::string> read_object(const std::string& key) override {
    return store_.read_object(key);
  }

  Result<std::string> write_object(const std::string& key, std::string_view contents,
                                   ExistingFile existing_object) override {
    if (is_full) {
      return Status(ErrorCode::kNoSpace, key);
    }
    const auto request = [=, this, copy = std::string(contents)] {
      return store_.write_object(key, copy, existing_object).get_status();
    };
    unanswered_write_count_ += duplicate_request(request) ? 1 : 0;
    return store_.write_object(key, contents, existing_object);
  }

  Status delete_object(const std::string& key) override {
    const auto request = [=, this] { return store_.delete_object(key); };
    duplicate_request(request);
    return request();
  }

  Result<std::vector<std::string>> list_objects(const std::string& directory) override {
    auto names = store_.list_objects(directory);
    std::erase_if(*names, [&](const std::string& name) { return is_omitted(directory + name); });
    return names;
  }

  Result<Fingerprints> list_fingerprints(const std::string& directory) override {
    auto fingerprints = store_.list_fingerprints(directory);
    std::erase_if(*fingerprints,
                  [&](const auto& object) { return is_omitted(directory + object.first); });
    return fingerprints;
  }

  std::uint64_t count_unanswered_writes() const override { return unanswered_write_count_; }

  // The write or deletion with this index takes effect again when late_request is called.
  std::atomic<int> late_index = -1;
  std::function<Status()> late_request;
  std::function<bool(const std::string&)> is_omitted = [](const std::string&) { return false; };
  bool is_full = false;

 private:
  bool duplicate_request(std::function<Status()> request) {
    if (late_index-- != 0) {
      return false;
    }
    late_request = std::move(request);
    return true;
  }

  MemoryStore& store_;
  std::atomic<std::uint64_t> unanswered_write_count_ = 0;
};

class UnreliableStoreTest : public RepositoryTest {
 protected:
  void SetUp() override { reset_repository(); }

  Result<CreationReport> create_on_server(std::size_t index, bool is_full = false) {
    MemorySnapshot snapshot(history_, index);
    return create_backup(server_repository_, snapshot, is_full, ignore_progress);
  }

  // Leaves the incomplete backup of a snapshot that had the name of the one with `index`.
  BackupEntry add_foreign_incomplete_entry(std::size_t index) {
    proto::BackupManifest other = MemorySnapshot(history_, index).get_description();
    other.set_snapshot_id("other");
    BackupEntry entry = repository_.make_entry(other);
    CHECK(repository_.write_message(entry.make_key(kIncompleteDirectory), other).is_ok());
    return entry;
  }

  std::vector<std::string> list_keys(const std::string& directory) {
    std::vector<std::string> keys = *store_.list_objects(directory);
    for (std::string& key : keys) {
      key.insert(0, directory);
    }
    return keys;
  }

  UnreliableStore server_{store_};
  Repository server_repository_{server_, RepositoryKey("secret")};
};

TEST_F(UnreliableStoreTest, LateRequestOfADeletionDamagesNoLaterBackup) {
  int index = 0;
  for (;; ++index) {
    reset_repository();
    server_.late_request = nullptr;
    server_.late_index = index;
    ASSERT_TRUE(delete_backup(server_repository_, "vm@0").is_ok());
    if (!server_.late_request) {
      break;
    }
    ASSERT_TRUE(create_numbered_backup(0).is_ok());
    std::ignore = server_.late_request();
    EXPECT_THAT(check_complete_backups(), ElementsAre("vm@0")) << index;
  }
  EXPECT_GT(index, 5);
}

TEST_F(UnreliableStoreTest, LateRequestOfACreationRevivesNoDeletedBackup) {
  int index = 0;
  for (;; ++index) {
    reset_repository();
    server_.late_request = nullptr;
    server_.late_index = index;
    ASSERT_TRUE(create_on_server(1).is_ok());
    if (!server_.late_request) {
      break;
    }
    ASSERT_TRUE(delete_numbered_backup(1).is_ok());
    std::ignore = server_.late_request();
    EXPECT_THAT(check_complete_backups(), ElementsAre("vm@0")) << index;
    EXPECT_THAT(verify_backups(repository_, "", ignore_progress)->problems, IsEmpty()) << index;
    ASSERT_TRUE(create_numbered_backup(1).is_ok());
    EXPECT_THAT(check_complete_backups(), ElementsAre("vm@0", "vm@1")) << index;
  }
  EXPECT_GT(index, 5);
}

TEST_F(UnreliableStoreTest, BackupThatEveryListingOmitsKeepsItsDataAndIsVerified) {
  const std::string first_key = list_keys(kCompleteDirectory).at(0);
  ASSERT_TRUE(create_numbered_backup(1).is_ok());
  server_.is_omitted = [&](const std::string& key) {
    return key.starts_with(kConfirmedDirectory) ||
           (key.starts_with(kCompleteDirectory) && key != first_key);
  };
  EXPECT_EQ(verify_backups(server_repository_, "", ignore_progress)->backup_count, 2);
  ASSERT_TRUE(delete_backup(server_repository_, "vm@0").is_ok());
  EXPECT_THAT(check_complete_backups(), ElementsAre("vm@1"));
}

TEST_F(UnreliableStoreTest, CreationFindsABackupThatEveryListingOmits) {
  server_.is_omitted = [](const std::string& key) {
    return key.starts_with(kConfirmedDirectory) || key.starts_with(kCompleteDirectory);
  };
  EXPECT_TRUE(create_on_server(0)->was_present);
  EXPECT_EQ(create_on_server(1)->parent_name, "vm@0");
}

TEST_F(UnreliableStoreTest, DeletionWithoutARosterFailsAfterAnEmptyListing) {
  ASSERT_TRUE(create_numbered_backup(1).is_ok());
  // An earlier release writes neither.
  std::erase_if(store_.objects, [](const auto& object) {
    return object.first.starts_with(kRosterDirectory) ||
           object.first.starts_with(kConfirmedDirectory);
  });
  int listed_count = 0;
  server_.is_omitted = [&](const std::string& key) {
    return key.starts_with(kCompleteDirectory) && ++listed_count > 2;
  };
  EXPECT_EQ(delete_backup(server_repository_, "vm@0").get_status().get_code(),
            ErrorCode::kUnavailable);
  EXPECT_THAT(check_complete_backups(), ElementsAre("vm@0", "vm@1"));
}

TEST_F(UnreliableStoreTest, VerificationByNameFollowsAReplacementAtAnyRequest) {
  bool was_interrupted = true;
  for (int index = 0; was_interrupted; ++index) {
    reset_repository();
    was_interrupted = run_interrupted(
        index,
        [&] {
          const auto report = verify_backups(repository_, "vm@0", ignore_progress);
          EXPECT_TRUE(report.is_ok() && report->problems.empty()) << index;
        },
        [&] { return create_on_server(0, /*is_full=*/true).get_status(); });
  }
}

TEST_F(UnreliableStoreTest, CreationThatEveryListingOmitsKeepsItsData) {
  server_.is_omitted = [](const std::string& key) { return key.starts_with(kIncompleteDirectory); };
  bool was_interrupted = true;
  for (int index = 0; was_interrupted; ++index) {
    reset_repository();
    was_interrupted = run_interrupted(
        index, [&] { EXPECT_TRUE(create_numbered_backup(1).is_ok()) << index; },
        [&] { return delete_backup(server_repository_, "vm@0").get_status(); });
    EXPECT_TRUE(check_complete_backups().contains("vm@1")) << index;
  }
}

TEST_F(UnreliableStoreTest, EmptyListingOfARepositoryIsAnError) {
  store_.objects.clear();
  const auto repository = Repository::open_repository(server_, "password", /*may_create=*/true,
                                                      /*is_for_creation=*/true);
  EXPECT_THAT(*list_backups(*repository, ""), IsEmpty());
  server_.is_omitted = [](const std::string&) { return true; };
  EXPECT_EQ(verify_backups(*repository, "", ignore_progress).get_status().get_code(),
            ErrorCode::kUnavailable);
}

TEST_F(UnreliableStoreTest, FullRepositoryIsEmptied) {
  add_foreign_incomplete_entry(1);
  server_.is_full = true;
  ASSERT_TRUE(delete_backup(server_repository_, "vm@1").is_ok());
  EXPECT_THAT(check_complete_backups(), ElementsAre("vm@0"));
  ASSERT_TRUE(delete_backup(server_repository_, "vm@0").is_ok());
  EXPECT_THAT(store_.objects, IsEmpty());
}

TEST_F(UnreliableStoreTest, IncompleteBackupWithTheNameOfACompleteOneIsDeletedAlone) {
  const BackupEntry entry = add_foreign_incomplete_entry(0);
  EXPECT_THAT(delete_numbered_backup(0).get_message(), HasSubstr(entry.snapshot_id));
  EXPECT_THAT(check_complete_backups(), ElementsAre("vm@0"));
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(delete_backup(repository_, "vm@0", entry.snapshot_id).is_ok());
  }
  EXPECT_EQ(list_backups(repository_, "")->size(), 1);
  EXPECT_THAT(check_complete_backups(), ElementsAre("vm@0"));
}

TEST_F(UnreliableStoreTest, NameOfAnotherSnapshotsIncompleteBackupIsRefused) {
  add_foreign_incomplete_entry(1);
  EXPECT_EQ(create_numbered_backup(1).get_status().get_code(), ErrorCode::kAlreadyExists);
}

TEST_F(UnreliableStoreTest, RepeatedCreationReplacesADamagedBackup) {
  for (const bool is_full : {false, true}) {
    const std::vector<std::string> keys = list_keys("data/");
    if (is_full) {
      ++store_.objects[keys.front()].back();
    } else {
      store_.objects.erase(keys.front());
    }
    EXPECT_FALSE(create_on_server(0, is_full)->was_present);
    EXPECT_THAT(check_complete_backups(), ElementsAre("vm@0"));
    EXPECT_EQ(list_keys("data/").size(), keys.size());
  }
}

TEST_F(UnreliableStoreTest, RepeatedReplacementLeavesNoDamagedBackup) {
  bool was_interrupted = true;
  for (int index = 0; was_interrupted; ++index) {
    reset_repository();
    ++store_.objects[list_keys("data/").front()].back();
    was_interrupted = run_interrupted(
        index, [&] { std::ignore = create_numbered_backup(0); },
        [] { return Status(ErrorCode::kIoError, "injected"); });
    ASSERT_TRUE(create_numbered_backup(0).is_ok());
    ASSERT_THAT(verify_backups(repository_, "", ignore_progress)->problems, IsEmpty()) << index;
  }
}

TEST_F(UnreliableStoreTest, ReplacementThatFailsAtAnyRequestKeepsACompleteBackup) {
  bool was_interrupted = true;
  for (int index = 0; was_interrupted; ++index) {
    reset_repository();
    MemorySnapshot snapshot(history_, 0);
    const auto replace = [&] {
      return create_backup(repository_, snapshot, true, ignore_progress);
    };
    was_interrupted = run_interrupted(
        index, [&] { std::ignore = replace(); },
        [] { return Status(ErrorCode::kIoError, "injected"); });
    EXPECT_THAT(check_complete_backups(), ElementsAre("vm@0")) << index;
    ASSERT_TRUE(replace().is_ok());
    EXPECT_EQ(list_backups(repository_, "")->size(), 1) << index;
  }
}

TEST_F(UnreliableStoreTest, TwoCreationsOfOneSnapshotBothSucceedAndLeaveOneBackup) {
  bool was_interrupted = true;
  for (int index = 0; was_interrupted; ++index) {
    reset_repository();
    was_interrupted = run_interrupted(
        index, [&] { EXPECT_TRUE(create_numbered_backup(1).is_ok()) << index; },
        [&] { return create_numbered_backup(1).get_status(); });
    EXPECT_THAT(check_complete_backups(), ElementsAre("vm@0", "vm@1")) << index;
    EXPECT_TRUE(delete_backup(repository_, "vm@1")->is_space_freed) << index;
    EXPECT_THAT(check_complete_backups(), ElementsAre("vm@0")) << index;
  }
}

TEST_F(UnreliableStoreTest, DeletionAtAnyRequestIsNoDamageForAVerificationOrAnotherDeletion) {
  bool was_interrupted = true;
  for (int index = 0; was_interrupted; ++index) {
    reset_repository();
    was_interrupted = run_interrupted(
        index,
        [&] { EXPECT_THAT(verify_backups(repository_, "", ignore_progress)->problems, IsEmpty()); },
        [&] { return delete_numbered_backup(0); });
    reset_repository();
    ASSERT_TRUE(create_numbered_backup(1).is_ok());
    if (run_interrupted(
            index, [&] { EXPECT_TRUE(delete_numbered_backup(0).is_ok()) << index; },
            [&] { return delete_numbered_backup(1); })) {
      was_interrupted = true;
      EXPECT_THAT(list_keys("data/"), IsEmpty()) << index;
    }
  }
}

TEST_F(UnreliableStoreTest, ForgedOrDamagedBookkeepingHidesAndBlocksNothing) {
  const BackupEntry entry = *repository_.find_backup("vm@0");
  store_.objects[entry.make_key(kCancelledDirectory)] = "";
  store_.objects[entry.make_deletion_key(std::string(kIdLength, '0'))] = "damaged";
  store_.objects[kRosterDirectory + entry.group] = "damaged";
  ASSERT_TRUE(create_numbered_backup(1).is_ok());
  EXPECT_THAT(check_complete_backups(), ElementsAre("vm@0", "vm@1"));
}

TEST_F(UnreliableStoreTest, LeftoverEntryOfACompleteBackupDoesNotStopCollection) {
  const BackupEntry entry = *repository_.find_backup("vm@0");
  ASSERT_TRUE(repository_
                  .write_message(entry.make_key(kIncompleteDirectory),
                                 MemorySnapshot(history_, 0).get_description())
                  .is_ok());
  ASSERT_TRUE(create_numbered_backup(1).is_ok());
  EXPECT_TRUE(delete_backup(repository_, "vm@1")->is_space_freed);
}

TEST_F(UnreliableStoreTest, DamagedManifestIsDeletedByItsListedName) {
  ++store_.objects[list_keys(kCompleteDirectory).at(0)].back();
  const std::string name = list_backups(repository_, "")->at(0).manifest.name();
  EXPECT_TRUE(delete_backup(repository_, name)->was_present);
  EXPECT_THAT(store_.objects, IsEmpty());
}

}  // namespace
}  // namespace twinblk::backup
