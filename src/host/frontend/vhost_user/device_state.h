#pragma once

#include <bitset>
#include <cstdint>
#include <memory>
#include <string>

#include "base/synchronization.h"
#include "base/task_set.h"
#include "host/frontend/block_volume.h"
#include "host/frontend/connection_group.h"
#include "host/frontend/vhost_user/frontend_arbiter.h"
#include "host/frontend/vhost_user/ring/guest_memory.h"
#include "host/frontend/vhost_user/ring/repetition_order.h"
#include "io/device/mapped_copy.h"
#include "io/loop/uring_event_loop.h"
#include "io/net/socket.h"

namespace twinblk::vhost_user {

// Stands for all closed connections, while they have unfinished modifications.
struct ClosedConnections final : ConnectionGroup::Connection {
  bool poll_hangup() override { return true; }
  bool abandon_modifications(ByteRange /*range*/) override { return true; }

  std::size_t modification_count = 0;
};

// What the connections to one volume share.
struct ExportState {
  // Bounds the payload in flight. Further requests stay in the guest's rings.
  static constexpr std::uint64_t kBudgetBytes = 2 * kMaxRequestBytes;

  // Logs at powers of two, so that a guest cannot fill the log.
  void log_error(std::string_view context, const Status& error);
  // I11: no request is fetched until the modifications of closed connections have finished. Those
  // that the volume has not admitted are dropped, since they may wait for the next one's discard.
  void abandon_modification(Future<Status> modification, SubmitterId submitter_id);

  UringEventLoop& loop;
  BlockVolume& volume;
  std::string volume_name;
  std::filesystem::path socket_path;
  std::shared_ptr<ConnectionGroup> group;
  FrontendArbiter arbiter;
  // Set from a restart of the host until the frontend has had time to start every ring.
  std::shared_ptr<OverwriteTracker> overwrites;
  // By index. Only the unfinished requests of the other queues began before all overwrites.
  std::bitset<kMaxQueueCount> fetched_queues;
  RepetitionOrder repetition_order;
  Semaphore budget{kBudgetBytes};
  std::size_t deferred_request_count = 0;  // See RequestQueue::serve_deferred_request().
  std::shared_ptr<MappingBudget> mapping_budget = std::make_shared<MappingBudget>();
  ClosedConnections closed_connections;
  // When the work that no paid I/O covers is paid off; see RequestQueue::charge_unpaid_work().
  TimePoint unpaid_work_end_time;
  std::uint64_t error_count = 0;
  bool has_ended = false;  // No later process serves the export.
  TaskSet abandoned_modifications;
};

// What the queues of one connection share.
struct DeviceState final : ConnectionGroup::Connection {
  DeviceState(ExportState& export_state, const Socket& connection_socket);
  ~DeviceState();

  bool poll_hangup() override;
  // The hangup has failed the device. The destruction of its queues abandons the modifications.
  bool abandon_modifications(ByteRange /*range*/) override { return true; }

  // Tells the volume ConnectionState::may_be_stopped. Call it only for the served frontend.
  void report_guest_state();

  // After this, nothing accesses guest memory, and the connection closes.
  void fail_device(Status error) {
    if (failure.is_ok()) {
      failure = std::move(error);
      failed.set_value();
    }
  }

  // Calls `function`, which may access shared memory. Returns false if the device has failed before
  // or during the call; what `function` has read is then meaningless.
  template <typename Function>
  bool access_memory(Function function) {
    if (!failure.is_ok()) [[unlikely]] {
      return false;
    }
    const MappedAccess access;
    function();
    if (access.has_faulted()) [[unlikely]] {
      fail_device({ErrorCode::kIoError, "the shared memory was truncated or has a bad page"});
      return false;
    }
    return true;
  }

  ExportState& shared;
  const Socket& socket;
  Frontend frontend;
  std::uint64_t features = 0;
  bool is_reported_as_stopped = false;
  std::shared_ptr<const GuestMemory> memory = std::make_shared<GuestMemory>();
  DirtyLog log;
  std::shared_ptr<SharedMapping> inflight_region;
  Status failure;
  Promise<void> failed;
};

}  // namespace twinblk::vhost_user
