#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "base/synchronization.h"
#include "base/types.h"
#include "proto/metadata.pb.h"

namespace twinblk {

// The snapshots that a lease holder must still add to the root (B9): those in the volume's record,
// and its own cuts, which the record may list later. It performs no I/O.
class PendingSnapshots {
 public:
  // `record` is kept current, and outlives this object.
  explicit PendingSnapshots(const proto::VolumeRecord& record) : record_(record) {}

  // Returns false, and adds nothing, if the id is zero or known.
  bool add_cut(std::uint64_t snapshot_id, Sequence sequence);
  // The lowest sequence from `destaged_sequence` on at which a commit must end.
  std::optional<Sequence> find_next_cut(Sequence destaged_sequence) const;
  // The snapshots that a commit which ends at `sequence` must add.
  std::vector<std::uint64_t> list_snapshot_ids(Sequence sequence) const;
  // States that the snapshot is in the root or deleted, so that this holder never adds it again.
  void mark_finished(std::uint64_t snapshot_id);
  // Held during a commit of the destager that adds snapshots, so that no deletion overtakes it.
  Future<Semaphore::Permit> lock_additions() { return addition_mutex_.acquire(); }

 private:
  std::vector<const proto::PendingSnapshot*> list_unfinished() const;

  const proto::VolumeRecord& record_;
  std::vector<proto::PendingSnapshot> cuts_;
  absl::flat_hash_set<std::uint64_t> finished_ids_;
  std::deque<std::uint64_t> finish_order_;
  Semaphore addition_mutex_{1};
};

}  // namespace twinblk
