#pragma once

#include <cstddef>
#include <filesystem>
#include <optional>
#include <string>

#include "base/synchronization.h"
#include "host/frontend/vhost_user/frontend_connection.h"
#include "host/frontend/vhost_user/holder/frontend_record.h"
#include "io/loop/event_loop.h"

namespace twinblk::vhost_user {

// One connection, as the arbiter sees it.
struct Frontend : internal::ListHook {
  FrontendRecord record;
  TimePoint connection_time;
  ConnectionState* state = nullptr;
  std::size_t started_ring_count = 0;  // Served or waiting.
  std::size_t halted_ring_count = 0;
  std::size_t refused_ring_count = 0;  // See SplitRing::start_ring(). One stops all rings.
  bool is_removed = false;
  Status blocking_error;  // Why a possible migration destination gets no reply any more.
};

// Serves one frontend of an export at a time: the first to start a ring, until it has stopped all
// of them or left. A restart of the host does not end its turn.
class FrontendArbiter {
 public:
  FrontendArbiter(EventLoop& loop, const std::filesystem::path& socket_path,
                  std::string export_label);

  void add_frontend(Frontend& frontend);
  // Call it if the connection has closed, and not if the server is destroyed.
  // The frontend acquires no ring afterwards, so the arbiter keeps no pointer to it.
  void remove_frontend(Frontend& frontend);
  // Call it for a connection that a holder has handed over. If that is the previous process's
  // frontend, and it has stopped its rings meanwhile, others need not wait for it.
  void resume_stopped_frontend(const Frontend& frontend);
  void remove_record();

  // Call these for each ring. After false, try again after wait_for_release().
  bool acquire_ring(const Frontend& frontend);
  void release_ring();
  Future<> wait_for_release() { return released_.wait(); }
  // Call it after a frontend has stopped a ring or changed its memory table.
  void record_stopped_frontend();
  void record_guest_size(Frontend& frontend, std::uint64_t size_bytes);

  // What the host's previous process recorded for this frontend's process, or null.
  const FrontendRecord* find_earlier_record(const Frontend& frontend) const {
    return absent_ && absent_->has_same_process(frontend.record) ? &*absent_ : nullptr;
  }

  // True if a frontend has been served and has not left, so that a new one may be its destination.
  bool has_owner() const { return last_served_ != nullptr || absent_; }
  // True if a new connection may be that frontend's, after a restart of the host.
  bool has_absent_owner() const { return absent_.has_value(); }

  std::optional<uid_t> get_absent_user_id() const {
    return absent_ ? absent_->user_id : std::nullopt;
  }
  std::uint64_t get_earlier_guest_size_bytes() const {
    return absent_ ? absent_->guest_size_bytes : 0;
  }

  // See Export::describe_guest_problem().
  std::string describe_problem() const;

 private:
  bool is_absent_frontend(const Frontend& frontend) const;
  Future<> expire_absent_frontend();
  void store_record();

  EventLoop& loop_;
  const std::filesystem::path record_path_;
  const std::string export_label_;
  const TimePoint start_time_;
  // The frontend of the host's previous process, until it is served again or has exited.
  std::optional<FrontendRecord> absent_;
  internal::IntrusiveList<Frontend> frontends_;
  const Frontend* last_served_ = nullptr;
  std::size_t served_ring_count_ = 0;
  Status store_status_;
  Condition released_;
  Future<> expiry_;
};

}  // namespace twinblk::vhost_user
