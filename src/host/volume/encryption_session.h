#pragma once

#include <optional>
#include <string>

#include "host/volume/lease_scope.h"
#include "host/write/commit_queue.h"

namespace twinblk {

// Under one lease of an attached volume: gives its writes the root's key, also if the root gets one
// later, and has the plaintext stripes rewritten. The references outlive it.
class EncryptionSession {
 public:
  // `root` is the acquired one. `current_root` follows the commits once it has a value. The
  // recovered log ends at `recovered_sequence`, and any of its records may be plaintext.
  EncryptionSession(LeaseScope& scope, CommitQueue& commit_queue, CommittingVolume& volume,
                    const RootState& root, const std::optional<RootState>& current_root,
                    Sequence recovered_sequence);

  // False while the key of the acquired root is missing. A key that arrives later delays no write.
  bool is_ready() const { return initial_key_id_ == 0 || commit_queue_.get_cipher() != nullptr; }
  std::string describe_problem() const;
  void record_plaintext_commit(Sequence sequence) { last_plaintext_sequence_ = sequence; }
  void fill_report(proto::VolumeReport& report) const;

 private:
  Future<> follow_root();
  bool has_uncommitted_plaintext() const;

  LeaseScope& scope_;
  CommitQueue& commit_queue_;
  CommittingVolume& volume_;
  const std::optional<RootState>& root_;
  std::uint32_t initial_key_id_;
  Sequence last_plaintext_sequence_;
  Sequence counted_sequence_{};  // plaintext_bytes_ includes the records through this one.
  std::optional<std::uint64_t> plaintext_bytes_;
  Future<> task_;
};

}  // namespace twinblk
