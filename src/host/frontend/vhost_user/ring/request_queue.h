#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "host/frontend/vhost_user/ring/block_request.h"
#include "io/loop/poller.h"
#include "io/net/socket.h"

namespace twinblk::vhost_user {

// Serves one virtqueue on the volume's shard. A malformed ring or descriptor chain halts it until
// the memory table changes or it is restarted. Destruction leaves guest memory as a crash does.
class RequestQueue final {
 public:
  // `device` outlives the queue.
  RequestQueue(DeviceState& device, std::uint32_t index);
  RequestQueue(const RequestQueue&) = delete;
  RequestQueue& operator=(const RequestQueue&) = delete;
  ~RequestQueue();

  bool is_started() const { return kick_ != nullptr; }
  const RingOptions& get_options() const { return options_; }

  // These two require a stopped queue.
  void set_size(std::uint32_t size) { options_.size = size; }
  void set_base(std::uint16_t base) { options_.base = base; }

  void set_addresses(const RingAddresses& addresses);
  void set_enabled(bool is_enabled);
  void set_call_descriptor(FileDescriptor descriptor);
  void set_error_descriptor(FileDescriptor descriptor) { error_ = std::move(descriptor); }
  // Call it after `device.memory` has changed.
  void update_mapping();

  // Starts the queue, or replaces the eventfd of a started one.
  Status start_queue(FileDescriptor kick_descriptor);
  // Completes every fetched request, and returns the position of the first one that was not
  // fetched. After that the queue does not access guest memory.
  Future<std::uint16_t> stop_queue();

 private:
  // Serves a small read or write that has its budget.
  struct FetchedRequest final : Continuation, Pooled {
    explicit FetchedRequest(RequestQueue& owner) : queue(owner) {}
    void start_request();
    void resume() override;

    RequestQueue& queue;
    BlockRequest request;
    Semaphore::Permit permit;
    Future<Status> write;
    Future<Result<BufferList>> read;
  };

  // Forward the event loop's calls.
  struct alignas(64) RingPoller final : Poller {
    explicit RingPoller(RequestQueue& owner) : queue(owner), device(owner.device_) {}
    bool poll_memory() override;
    bool enable_notifications() override { return queue.enable_notifications(); }
    RequestQueue& queue;
    DeviceState& device;
    // While it is above zero, only a change of `idle_ring` can bring a request.
    std::uint32_t remaining_idle_poll_count = 0;
    IdleRing idle_ring;
  };
  struct PublishTask final : Reactor::Task {
    explicit PublishTask(RequestQueue& owner) : queue(owner) {}
    Reactor::Priority get_priority() const override { return Reactor::Priority::kSmall; }
    bool run_slice() override {
      queue.publish_completions();
      return false;
    }
    RequestQueue& queue;
  };

  Future<> wait_until_unblocked();
  // Requires a MappedAccess, and a `ring_` that has just started.
  void prepare_repetitions();
  void notify_volume_of_start();
  void release_export();
  void set_halted(bool is_halted, bool is_refused = false);
  void halt_queue(const Status& error);
  bool may_fetch() const;
  // No request is fetched until `event` completes. Assign the result to `pause_`.
  Future<> pause_fetching(Future<> event);
  void charge_unpaid_work(const BlockRequest& request);
  void start_polling();
  bool enable_notifications();
  bool has_request();
  bool fetch_requests();
  // Returns the cost of the request in bytes, or zero if it stays in the ring.
  std::uint64_t fetch_request();
  // For any request. A FetchedRequest serves small ones without a coroutine.
  // `overwrites` is set for a modification that an earlier process may have executed.
  Future<> serve_request(BlockRequest request, Future<Semaphore::Permit> permit,
                         std::shared_ptr<OverwriteTracker> overwrites = nullptr);
  FetchCounter get_fetch_counter(const BlockRequest& request);
  // Submits the parts of the write that `overwrites` leaves.
  Future<Status> repeat_modification(ByteRange range, Buffer data, OverwriteTracker& overwrites,
                                     FetchCounter counter);
  Future<Status> submit_modification(ByteRange range, Buffer data);
  // For a repeated modification, and for a request beyond the volume's known size, whose
  // `size_refresh` is pending. It waits without a budget, and later requests pass it.
  Future<> serve_deferred_request(BlockRequest request, Future<> size_refresh,
                                  std::shared_ptr<OverwriteTracker> overwrites);
  void complete_request(const BlockRequest& request);
  void publish_completions();

  DeviceState& device_;
  ExportState& shared_;
  Reactor& reactor_;
  std::uint32_t index_;
  RingOptions options_;
  std::optional<SplitRing> ring_;
  // Set while the ring's next request is one that an earlier process has fetched.
  std::shared_ptr<OverwriteTracker> overwrites_;
  std::unique_ptr<Socket> kick_;
  FileDescriptor call_;
  FileDescriptor error_;
  bool is_enabled_ = false;
  bool is_halted_ = false;
  bool is_refused_ = false;
  bool has_notified_volume_ = false;
  bool is_stopping_ = false;
  bool is_served_ = false;  // It counts in ExportState::served_ring_count.
  bool is_waiting_for_budget_ = false;
  bool is_fetching_ = false;
  bool is_paused_ = false;
  std::size_t inflight_count_ = 0;
  Promise<void> progress_;  // For stop_queue().
  RingPoller poller_{*this};
  PublishTask publish_task_{*this};
  std::vector<Future<>> requests_;                               // Of serve_request(), by head.
  std::vector<std::unique_ptr<FetchedRequest>> small_requests_;  // By head.
  Future<> unblock_task_;
  Future<> pause_;
};

}  // namespace twinblk::vhost_user
