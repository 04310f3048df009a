#pragma once

// I9. A fragment's witness is a third host that stores how far the fragment is committed, so that a
// rollback of both copies is detected. No write waits for it. A recovery does if both copies have
// restarted.

#include <functional>
#include <string>

#include "base/synchronization.h"
#include "base/task_set.h"
#include "host/mirror/copy_client.h"
#include "proto/metadata.pb.h"

namespace twinblk {

// Sends a fragment's committed sequence to its witness, if it has one: at once for a few commits in
// a row, and otherwise coalesced.
class WitnessSender {
 public:
  // `on_unwitnessed_commit` gets each commit that no witness has received.
  WitnessSender(const CopyClient& client, const proto::Fragment& fragment,
                std::function<void(Sequence)> on_unwitnessed_commit);

  // Requires that it has no witness yet. The fragment's witness then gets the latest commit too.
  void set_witness(const proto::Fragment& fragment);
  void record_commit(Sequence sequence) {
    committed_sequence_ = sequence;
    changed_.notify_all();
    if (host_.empty()) {
      on_unwitnessed_commit_(sequence);
    }
  }
  // True if the witness has failed every call of a long period.
  bool has_failed() const { return failure_count_ >= kMaxFailureCount; }

 private:
  static constexpr int kMaxFailureCount = 10;
  static constexpr Duration kFailureInterval = std::chrono::seconds(1);

  Future<> send_commits();
  Future<> send_commit(Sequence sequence);

  const CopyClient& client_;
  Epoch epoch_;
  std::string host_;
  std::uint64_t device_generation_ = 0;
  std::function<void(Sequence)> on_unwitnessed_commit_;
  Sequence committed_sequence_{};
  Sequence sent_sequence_{};
  int failure_count_ = 0;  // Since the last success, and at most one for each kFailureInterval.
  TimePoint failure_time_ = TimePoint::min();
  Condition changed_;
  TaskSet tasks_;
};

// Returns the last record of `open` that its witness knows to be committed, and stores that as a
// commit mark on this host. Waits until the witness answers with the device that the fragment
// names. Returns zero if an operator has removed it or accepted the risk of a rollback.
Future<Sequence> query_witness(const CopyClient& client, const proto::Fragment& open);

}  // namespace twinblk
