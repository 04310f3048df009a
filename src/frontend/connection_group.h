#pragma once

#include <array>
#include <cstdint>

#include "base/future.h"
#include "base/synchronization.h"
#include "frontend/block_volume.h"

namespace twinblk {

// Keeps I11 among the NBD and vhost-user connections of one export: a closed connection's
// modifications finish or are dropped before a later request of another connection begins.
class ConnectionGroup {
 public:
  // A connection that may have closed with unfinished modifications. Destruction removes it.
  class ClosingConnection : public internal::ListHook {
   public:
    // If its peer has left, it drops the unread requests and those that the volume has not
    // admitted, and returns true while modifications remain. It calls notify_progress() once none
    // does. It removes no connection from the group.
    virtual bool abandon_if_closed() = 0;

   protected:
    ~ClosingConnection() = default;
  };

  // One connection's position in the order of the export's requests.
  class Cursor {
   public:
    explicit Cursor(ConnectionGroup& group) : group_(group) {}

    void record_request() {
      ++request_count_;
      ++group_.request_count_;
    }

    // Call it immediately before submitting a modification. False if the peer has left and another
    // connection's request may have begun since. A sole connection never calls `has_peer_left`.
    template <typename Predicate>
    bool may_modify(Predicate has_peer_left) {
      if (request_count_ != group_.request_count_ && has_peer_left()) [[unlikely]] {
        return false;
      }
      request_count_ = group_.request_count_;
      modification_count_ = group_.modification_count_;
      return true;
    }

    void record_modification(ByteRange range) {
      group_.modifications_.at(group_.modification_count_++ % kHistoryLength) = {range, this};
    }

    // True if another connection may have modified `range` since may_modify() last returned true.
    bool may_overlap_later_modification(ByteRange range) const {
      if (group_.modification_count_ - modification_count_ > kHistoryLength) {
        return true;
      }
      for (std::uint64_t index = modification_count_; index < group_.modification_count_; ++index) {
        const auto& [other, cursor] = group_.modifications_.at(index % kHistoryLength);
        if (cursor != this && other.offset < range.offset + range.size_bytes &&
            range.offset < other.offset + other.size_bytes) {
          return true;
        }
      }
      return false;
    }

   private:
    ConnectionGroup& group_;
    // The group's requests that are this connection's, or began while it was open.
    std::uint64_t request_count_ = 0;
    std::uint64_t modification_count_ = 0;  // Of the group, when the connection was last open.
  };

  void add_closing_connection(ClosingConnection& connection) {
    if (!connection.is_linked()) {
      closing_connections_.push_back(connection);
    }
  }

  // Call it when a request has arrived. After false, call it again after wait_for_progress().
  bool may_start_request() {
    bool has_modifications = false;
    for (ClosingConnection& connection : closing_connections_) {
      has_modifications |= connection.abandon_if_closed();
    }
    return !has_modifications;
  }

  Future<> wait_for_progress() { return progress_.wait(); }
  void notify_progress() { progress_.notify_all(); }

 private:
  static constexpr std::size_t kHistoryLength = 256;

  struct Modification {
    ByteRange range;
    const Cursor* cursor = nullptr;
  };

  std::uint64_t request_count_ = 0;
  std::uint64_t modification_count_ = 0;
  std::array<Modification, kHistoryLength> modifications_{};  // The latest, as a ring.
  internal::IntrusiveList<ClosingConnection> closing_connections_;
  Condition progress_;
};

}  // namespace twinblk
