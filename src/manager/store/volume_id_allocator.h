#pragma once

#include <functional>

#include "manager/store/shared_key_committer.h"

namespace twinblk {

// Allocates volume ids. All creations change one counter, so a manager commits those that are
// waiting in one transaction.
class VolumeIdAllocator {
 public:
  // Returns the comparisons and mutations that create the volume with this id.
  using TransactionFactory = std::function<Transaction(std::uint64_t volume_id)>;

  VolumeIdAllocator(EventLoop& loop, SharedKeyCommitter& committer)
      : loop_(loop), committer_(committer) {}

  // Commits the transaction together with the allocation of its id. The factory is not called after
  // the Future is destroyed. kConflict may be caused by another creation; repeat the command.
  Future<Result<Revision>> commit_creation(TransactionFactory make_transaction);

 private:
  EventLoop& loop_;
  SharedKeyCommitter& committer_;
};

}  // namespace twinblk
