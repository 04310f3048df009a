#pragma once

#include <deque>

#include "backup/repository.h"
#include "backup/task_pool.h"

namespace twinblk::backup {

// Reads the indexes of a manifest's regions in order, several at a time, since a sparse volume has
// thousands. The arguments outlive it.
class IndexReader {
 public:
  IndexReader(const Repository& repository, const BackupEntry& entry,
              const proto::BackupManifest& manifest)
      : repository_(repository), entry_(entry), manifest_(manifest) {}

  // Call it at most once for each region.
  Result<proto::BackupIndex> read_next_index();

 private:
  const Repository& repository_;
  const BackupEntry& entry_;
  const proto::BackupManifest& manifest_;
  int read_count_ = 0;
  std::deque<Result<proto::BackupIndex>> indexes_;
  TaskPool pool_;
};

}  // namespace twinblk::backup
