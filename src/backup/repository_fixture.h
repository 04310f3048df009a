#pragma once

#include <fmt/chrono.h>
#include <gmock/gmock.h>

#include <atomic>
#include <random>

#include "backup/backup_deletion.h"
#include "backup/memory_fixture.h"

namespace twinblk::backup {

class RepositoryTest : public testing::Test {
 protected:
  static constexpr std::time_t kDaySeconds = 24L * 3600;

  RepositoryTest() {
    repository_.get_unix_time = [this] { return now_; };
  }

  static std::string format_snapshot_time(std::time_t time) {
    return fmt::format("{:%FT%T}.000Z", fmt::gmtime(time));
  }

  // Those of the complete backup `name`.
  std::set<std::string> list_pack_keys(const std::string& name) {
    std::set<std::string> keys;
    const BackupEntry entry = *repository_.find_backup(name);
    const proto::BackupManifest manifest = *repository_.read_manifest(entry);
    for (const auto& region : manifest.regions()) {
      const auto index =
          repository_.read_message<proto::BackupIndex>(entry.make_data_key(region.object_id()));
      for (const auto& pack : index->packs()) {
        keys.insert(entry.make_data_key(pack.object_id()));
      }
    }
    return keys;
  }

  void add_snapshot() {
    BlockValues values = history_.empty() ? BlockValues() : history_.back();
    for (int count = 0; count < 12; ++count) {
      const std::uint64_t offset = kRegionBytes - 8 * kBlockSize + random_() % 16 * kBlockSize;
      values[offset] = static_cast<char>(1 + random_() % 100);
      if (random_() % 4 == 0) {
        values.erase(offset);
      }
    }
    history_.push_back(values);
  }

  Result<CreationReport> create_numbered_backup(std::size_t index) {
    MemorySnapshot snapshot(history_, index);
    return create_backup(repository_, snapshot, /*is_full=*/false, ignore_progress);
  }

  Status delete_numbered_backup(std::size_t index) {
    return delete_backup(repository_, fmt::format("vm@{}", index)).get_status();
  }

  // Returns the names of the complete backups.
  std::set<std::string> check_complete_backups() {
    std::set<std::string> names;
    const auto listings = list_backups(repository_, "");
    for (const auto& [state, manifest, id] : *listings) {
      if (state == "complete") {
        const Result<BlockValues> values = read_block_values(repository_, manifest.name());
        EXPECT_TRUE(values.is_ok() && *values == history_[std::stoul(manifest.snapshot_id())])
            << manifest.name() << ": " << values.get_status().get_message();
        names.insert(manifest.name());
      }
    }
    return names;
  }

  // Calls `interrupt` before the request with `request_index`. Returns false if there was none.
  bool run_interrupted(int request_index, const std::function<void()>& run_command,
                       const std::function<Status()>& interrupt) {
    std::atomic<int> request_count = 0;
    store_.before_request = [&] {
      return request_count++ == request_index ? interrupt() : Status();
    };
    run_command();
    store_.before_request = [] { return Status(); };
    return request_count > request_index;
  }

  // Leaves two snapshots, and a backup of the first.
  void reset_repository() {
    while (history_.size() < 2) {
      add_snapshot();
    }
    store_.objects.clear();
    ASSERT_TRUE(create_numbered_backup(0).is_ok());
  }

  std::mt19937 random_{1};           // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::time_t now_ = 1'799'020'800;  // Monday, 2027-01-04T00:00:00Z.
  std::vector<BlockValues> history_;
  MemoryStore store_;
  Repository repository_{store_, RepositoryKey("secret")};
};

}  // namespace twinblk::backup
