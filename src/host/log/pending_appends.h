#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>

#include "host/log/commit_stream.h"

namespace twinblk::log_internal {

// Takes records from append() to the index: it detects duplicates, and counts the cost of those
// that are not durable yet. A new record costs one hash lookup and one pooled object.
class PendingAppends {
 public:
  explicit PendingAppends(LogState& state);
  // The streams, which own the pending records, must be destroyed first.
  ~PendingAppends();

  // As WriteLog::append(), for a valid record.
  Future<Status> append_record(Record& record, CommitStream& stream);

  // A discarded record completes when it is durable, but is not indexed.
  void discard_records(VolumeId volume_id, Epoch epoch, Sequence last_kept);
  void remove_volume(VolumeId volume_id);

  bool has_record(const RecordKey& key) const;
  std::uint64_t get_cost_bytes(VolumeId volume_id) const;
  std::uint64_t get_total_cost_bytes() const { return total_cost_bytes_; }

 private:
  class Append;
  struct Volume;

  Volume& find_or_add_volume(VolumeId volume_id);
  // Erases its entry once no append is pending. A later append adds it again.
  void release_volume(VolumeId volume_id);

  LogState& state_;
  absl::flat_hash_map<VolumeId, std::unique_ptr<Volume>> volumes_;
  std::uint64_t total_cost_bytes_ = 0;
};

}  // namespace twinblk::log_internal
