#pragma once

#include <bitset>

#include "base/synchronization.h"
#include "host/frontend/overwrite_tracker.h"
#include "host/frontend/vhost_user/protocol.h"

namespace twinblk::vhost_user {

// Executes the modifications that a frontend repeats for the same bytes from the last fetched to
// the first. Each then finds the later ones in the OverwriteTracker, and does not undo them.
class RepetitionOrder {
 public:
  // A repeated modification, from its fetch until its completion.
  class Entry : public internal::ListHook {
   public:
    Entry(RepetitionOrder& order, ByteRange range, FetchCounter counter);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

    // Completes once the expected queues are fetched, and no later entry overlaps it.
    Future<> wait_for_later_entries() const;

   private:
    RepetitionOrder& order_;
    ByteRange range_;
    FetchCounter counter_;
    Condition removed_;
  };

  // Only a forged inflight region lists that many requests.
  bool is_full() const { return entry_count_ >= kMaxEntryCount; }
  // The queue has unfinished requests, whose ranges are known only once they are fetched.
  void add_expected_queue(std::size_t queue_index) { expected_queues_.set(queue_index); }
  // Every repeated modification of the queue has an Entry or has completed.
  void remove_expected_queue(std::size_t queue_index);
  // Ends the wait for rings that the frontend does not enable.
  void clear_expected_queues();

 private:
  static constexpr std::size_t kMaxEntryCount = 8192;

  std::bitset<kMaxQueueCount> expected_queues_;
  internal::IntrusiveList<Entry> entries_;
  std::size_t entry_count_ = 0;
  Condition queues_changed_;
};

}  // namespace twinblk::vhost_user
