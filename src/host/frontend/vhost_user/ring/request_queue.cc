#include "host/frontend/vhost_user/ring/request_queue.h"

#include <absl/cleanup/cleanup.h>

#include "base/probe.h"
#include "host/frontend/vhost_user/ring/event_signal.h"

namespace twinblk::vhost_user {
namespace {

using Operation = BlockRequest::Operation;

// Charging small requests this much also bounds the number of requests.
constexpr std::uint64_t kMinRequestCostBytes = 16 * kKiB;
// Per iteration of the event loop, so that one full ring does not delay the other volumes.
constexpr std::uint64_t kMaxFetchCostBytes = 16 * kMinRequestCostBytes;
// On a shard that never sleeps, an idle ring returns to notifications after this many iterations.
constexpr std::uint32_t kMaxEmptyPollCount = 16384;
// A descriptor takes about 15 ns, so work that no rate limits gets about 3% of the shard's time.
constexpr Duration kUnpaidDescriptorDelay = std::chrono::nanoseconds(500);
constexpr std::uint64_t kUnpaidRequestDescriptorCount = 32;
constexpr Duration kUnpaidBurstDuration = std::chrono::milliseconds(50);
// The indirect table, the header, the range of a discard and the status.
constexpr std::uint64_t kOverheadDescriptorCount = 4;
// For each volume. Beyond it, a request that waits for the size stays in its ring.
constexpr std::size_t kMaxDeferredRequestCount = 1024;

std::uint64_t get_cost_bytes(const BlockRequest& request) {
  return std::max(kMinRequestCostBytes, request.get_buffer_bytes());
}

}  // namespace

RequestQueue::RequestQueue(DeviceState& device, std::uint32_t index)
    : device_(device),
      shared_(device.shared),
      reactor_(*shared_.loop.get_reactor()),
      index_(index) {}

RequestQueue::~RequestQueue() {
  release_export();
  for (std::unique_ptr<FetchedRequest>& fetched : small_requests_) {
    if (fetched && fetched->write.is_pending()) {
      Future<Status> write = std::move(fetched->write);
      // This ends its wait, because a Future has one waiter.
      fetched.reset();
      shared_.abandon_modification(std::move(write), make_submitter_id(this));
    }
  }
}

void RequestQueue::set_addresses(const RingAddresses& addresses) {
  options_.addresses = addresses;
  update_mapping();
}

void RequestQueue::set_enabled(bool is_enabled) {
  is_enabled_ = is_enabled;
  notify_volume_of_start();
  start_polling();
}

// QEMU enables a ring after it has started all, so none can be refused later.
void RequestQueue::notify_volume_of_start() {
  if (is_served_ && is_enabled_ && device_.frontend.refused_ring_count == 0 &&
      !std::exchange(has_notified_volume_, true)) {
    shared_.volume.notify_guest_start();
  }
}

void RequestQueue::set_call_descriptor(FileDescriptor descriptor) {
  call_ = std::move(descriptor);
  // An interrupt may have gone to the previous eventfd, which the frontend no longer reads.
  if (is_started()) {
    signal_event(call_);
  }
}

void RequestQueue::update_mapping() {
  if (!is_served_) {
    return;
  }
  poller_.remaining_idle_poll_count = 0;
  Status status;
  device_.access_memory([&] {
    if (ring_) {
      status = ring_->set_addresses(options_.addresses, device_.memory);
      return;
    }
    Result<SplitRing> ring = SplitRing::start_ring(
        options_, device_.memory, device_.log, InflightTracker(device_.inflight_region, index_));
    status = ring.get_status();
    if (ring.is_ok()) {
      ring_ = *std::move(ring);
      device_.frontend.state->restore_size_tag(ring_->get_size_tag());
      prepare_repetitions();
      requests_.resize(options_.size);
      small_requests_.resize(options_.size);
    }
  });
  set_halted(false);
  if (status.is_ok()) {
    start_polling();
  } else {
    halt_queue(status);
  }
  notify_volume_of_start();
}

void RequestQueue::prepare_repetitions() {
  if (!shared_.overwrites || shared_.fetched_queues.test(index_)) {
    return;
  }
  for (std::uint32_t index = 0; index < kMaxQueueCount; ++index) {
    if (!shared_.fetched_queues.test(index) &&
        InflightTracker(device_.inflight_region, index).has_unfinished_requests()) {
      shared_.repetition_order.add_expected_queue(index);
    }
  }
  if (ring_->has_resubmissions()) {
    overwrites_ = shared_.overwrites;
  } else {
    shared_.repetition_order.remove_expected_queue(index_);
  }
}

Status RequestQueue::start_queue(FileDescriptor kick_descriptor) {
  auto kick = Socket::create(shared_.loop.get_reactor(), std::move(kick_descriptor));
  RETURN_IF_ERROR(kick);
  // Each write to an eventfd causes an edge-triggered event, so it is never read.
  (*kick)->set_event_callback([this](std::uint32_t /*epoll_events*/) { start_polling(); });
  if (std::exchange(kick_, *std::move(kick)) != nullptr) {
    start_polling();
    return {};
  }
  options_.features = device_.features;
  ++device_.frontend.started_ring_count;
  unblock_task_ = wait_until_unblocked();
  if (!is_served_) {
    COUNT_PROBE("vhost_user.waited_for_other_connection");
    shared_.log_error("a ring waits", {ErrorCode::kConflict,
                                       "another connection to the volume has started its rings"});
  }
  // A previous process may have ended between a completion and its interrupt.
  signal_event(call_);
  return {};
}

// The ring and the inflight region are read only after the previous connection has left them.
Future<> RequestQueue::wait_until_unblocked() {
  while (!shared_.arbiter.acquire_ring(device_.frontend)) {
    co_await shared_.arbiter.wait_for_release();
  }
  is_served_ = true;
  device_.report_guest_state();
  update_mapping();
}

void RequestQueue::release_export() {
  if (std::exchange(is_served_, false)) {
    shared_.arbiter.release_ring();
  }
}

Future<std::uint16_t> RequestQueue::stop_queue() {
  is_stopping_ = true;
  // The frontend enables no other ring until this one has stopped.
  shared_.repetition_order.clear_expected_queues();
  // The position in the available ring cannot describe requests that an earlier process fetched.
  start_polling();
  while (inflight_count_ > 0 || (ring_ && ring_->has_resubmissions() && !is_halted_)) {
    co_await progress_.get_future();
  }
  if (ring_) {
    publish_completions();
    const ConnectionState& state = *device_.frontend.state;
    device_.access_memory(
        [&] { options_.base = ring_->stop_ring(!state.has_lost_log, state.get_guest_size_tag()); });
  }
  poller_.unlink();
  unblock_task_ = {};
  ring_.reset();
  overwrites_.reset();
  device_.frontend.started_ring_count -= is_started() ? 1U : 0U;
  kick_.reset();
  set_halted(false);
  release_export();
  shared_.arbiter.record_stopped_frontend();
  is_stopping_ = false;
  has_notified_volume_ = false;
  co_return options_.base;
}

void RequestQueue::set_halted(bool is_halted, bool is_refused) {
  device_.frontend.refused_ring_count -= std::exchange(is_refused_, is_refused) ? 1U : 0U;
  device_.frontend.refused_ring_count += is_refused ? 1U : 0U;
  device_.frontend.halted_ring_count -= std::exchange(is_halted_, is_halted) ? 1U : 0U;
  device_.frontend.halted_ring_count += is_halted ? 1U : 0U;
}

void RequestQueue::halt_queue(const Status& error) {
  COUNT_PROBE("vhost_user.queue_halted");
  set_halted(true, error.get_code() == ErrorCode::kRefused);
  shared_.log_error(fmt::format("queue_index={} is halted", index_), error);
  signal_event(error_);
  progress_.set_value();
}

bool RequestQueue::may_fetch() const {
  return ring_ && (is_stopping_ ? ring_->has_resubmissions() : is_enabled_) && !is_halted_ &&
         !is_waiting_for_budget_ && !is_paused_ && device_.frontend.refused_ring_count == 0;
}

Future<> RequestQueue::pause_fetching(Future<> event) {
  is_paused_ = true;
  co_await event;
  is_paused_ = false;
  start_polling();
}

// The volume's rates cover a request that reaches it, with up to one descriptor for each sector.
void RequestQueue::charge_unpaid_work(const BlockRequest& request) {
  std::uint64_t descriptor_count = request.chain.descriptor_count;
  if (request.operation == Operation::kNone || request.operation == Operation::kGetId) {
    descriptor_count += kUnpaidRequestDescriptorCount;
  } else if (descriptor_count <=
             kOverheadDescriptorCount + request.get_buffer_bytes() / kSectorBytes) [[likely]] {
    return;
  }
  const TimePoint now = shared_.loop.get_time();
  TimePoint& end_time = shared_.unpaid_work_end_time;
  end_time = std::max(end_time, now) +
             kUnpaidDescriptorDelay * static_cast<Duration::rep>(descriptor_count);
  if (end_time > now + kUnpaidBurstDuration) {
    pause_ = pause_fetching(shared_.loop.sleep_until(end_time - kUnpaidBurstDuration));
  }
}

void RequestQueue::start_polling() {
  if (!poller_.is_linked() && may_fetch() &&
      device_.access_memory([this] { ring_->set_notifications_enabled(false); })) {
    poller_.remaining_idle_poll_count = 0;
    reactor_.get_pollers().add_poller(poller_);
  }
}

bool RequestQueue::has_request() {
  bool has_request = false;
  return may_fetch() && device_.access_memory([&] { has_request = ring_->has_request(); }) &&
         has_request;
}

// A queue that may not fetch needs no notification: whatever unblocks it calls start_polling().
bool RequestQueue::enable_notifications() {
  if (!may_fetch() || !device_.access_memory([this] { ring_->set_notifications_enabled(true); })) {
    return true;
  }
  if (!has_request()) {
    return true;
  }
  device_.access_memory([this] { ring_->set_notifications_enabled(false); });
  return false;
}

bool RequestQueue::RingPoller::poll_memory() {
  if (remaining_idle_poll_count > 0) [[likely]] {
    bool is_unchanged = false;
    if (device.access_memory([&] { is_unchanged = idle_ring.is_unchanged(); }) && is_unchanged) {
      if (--remaining_idle_poll_count == 0 && enable_notifications()) {
        unlink();
      }
      return false;
    }
  }
  return queue.fetch_requests();
}

bool RequestQueue::fetch_requests() {
  poller_.remaining_idle_poll_count = 0;
  if (!has_request()) {
    if (may_fetch() && device_.failure.is_ok()) {
      poller_.idle_ring = ring_->get_idle_ring();
      poller_.remaining_idle_poll_count = kMaxEmptyPollCount;
    } else {
      // Whatever unblocks the queue calls start_polling().
      poller_.unlink();
    }
    return false;
  }
  is_fetching_ = true;
  shared_.fetched_queues.set(index_);
  const bool was_repeating = overwrites_ != nullptr;
  std::uint64_t cost_bytes = 0;
  do {
    cost_bytes += fetch_request();
  } while (cost_bytes < kMaxFetchCostBytes && has_request());
  is_fetching_ = false;
  if (was_repeating && !overwrites_) [[unlikely]] {
    shared_.repetition_order.remove_expected_queue(index_);
  }
  if (device_.is_reported_as_stopped && ring_->has_new_request()) [[unlikely]] {
    device_.frontend.state->may_be_stopped = false;
    device_.report_guest_state();
  }
  publish_completions();
  return true;
}

std::uint64_t RequestQueue::fetch_request() {
  auto fetched = std::make_unique<FetchedRequest>(*this);
  BlockRequest& request = fetched->request;
  Status status;
  const bool is_intact = device_.access_memory([&] {
    status = ring_->read_request(device_.memory, request.chain);
    if (status.is_ok()) {
      status = request.decode_chain();
    }
  });
  if (is_intact && !status.is_ok()) {
    halt_queue(status);
  }
  if (!is_intact || !status.is_ok()) {
    return 0;
  }
  Future<> size_refresh;
  if (request.exceeds_size(shared_.volume.get_size_bytes())) [[unlikely]] {
    size_refresh = shared_.volume.refresh_size();
    if (size_refresh.is_ready()) {
      request.validate_range(shared_.volume.get_size_bytes());
    } else if (shared_.deferred_request_count >= kMaxDeferredRequestCount) {
      pause_ = pause_fetching(std::move(size_refresh));
      return 0;
    }
  }
  if (!shared_.group->may_start_request(device_, request.get_remaining_range())) [[unlikely]] {
    COUNT_PROBE("vhost_user.waited_for_abandoned_modification");
    pause_ = pause_fetching(shared_.group->wait_for_progress());
    return 0;
  }
  if (!device_.access_memory([&] { ring_->consume_request(request.chain.head); })) {
    return 0;
  }
  charge_unpaid_work(request);
  ++inflight_count_;
  const std::uint64_t cost_bytes = get_cost_bytes(request);
  const std::uint16_t head = request.chain.head;
  std::shared_ptr<OverwriteTracker> overwrites =
      ring_->has_resubmissions() ? overwrites_ : std::move(overwrites_);
  if (request.operation != Operation::kWrite && request.operation != Operation::kWriteZeroes) {
    overwrites.reset();
  }
  if (size_refresh.is_pending() || (overwrites && !shared_.repetition_order.is_full()))
      [[unlikely]] {
    requests_[head] =
        serve_deferred_request(std::move(request), std::move(size_refresh), std::move(overwrites));
    return cost_bytes;
  }
  Future<Semaphore::Permit> permit = shared_.budget.acquire(cost_bytes);
  if (request.is_small() && permit.is_ready() && !overwrites) [[likely]] {
    fetched->permit = permit.take_value();
    small_requests_[head] = std::move(fetched);
    small_requests_[head]->start_request();
  } else {
    requests_[head] = serve_request(std::move(request), std::move(permit), std::move(overwrites));
  }
  return cost_bytes;
}

void RequestQueue::FetchedRequest::start_request() {
  BlockVolume& volume = queue.shared_.volume;
  internal::FutureBase* result = &write;
  if (request.operation == Operation::kRead) {
    read = volume.read(request.range);
    result = &read;
  } else {
    Buffer data = copy_small_write(queue.device_, request);
    if (!queue.device_.failure.is_ok()) [[unlikely]] {
      return;
    }
    write = queue.submit_modification(request.range, std::move(data));
  }
  if (result->is_ready()) {
    resume();
  } else {
    wait_for(*result);
  }
}

void RequestQueue::FetchedRequest::resume() {
  const std::unique_ptr<FetchedRequest> self = std::move(queue.small_requests_[request.chain.head]);
  if (request.operation == Operation::kWrite) {
    request.status = write.take_value();
  } else if (Result<BufferList>& data = read.get_value(); data.is_ok()) {
    CHECK(get_total_size(*data) == request.range.size_bytes);
    copy_small_read(queue.device_, request, *data);
  } else {
    request.status = data.get_status();
  }
  queue.complete_request(request);
}

Future<Status> RequestQueue::submit_modification(ByteRange range, Buffer data) {
  return shared_.group->get_overwrites().track_modification(
      range, shared_.volume.modify_range(range, std::move(data), make_submitter_id(this)));
}

FetchCounter RequestQueue::get_fetch_counter(const BlockRequest& request) {
  FetchCounter counter{};
  device_.access_memory(
      [&] { counter = FetchCounter{ring_->get_fetch_counter(request.chain.head)}; });
  return counter;
}

// It is an overwrite only for the repeated writes that were fetched before it.
Future<Status> RequestQueue::repeat_modification(ByteRange range, Buffer data,
                                                 OverwriteTracker& overwrites,
                                                 FetchCounter counter) {
  std::vector<Future<Status>> parts;
  for (const ByteRange& part : overwrites.list_remaining_parts(range, data, counter)) {
    Buffer slice =
        data.is_empty() ? data : data.get_slice(part.offset - range.offset, part.size_bytes);
    parts.push_back(overwrites.track_modification(
        part, shared_.volume.modify_range(part, std::move(slice), make_submitter_id(this)),
        counter));
  }
  Status status;
  for (Future<Status>& part : parts) {
    const Status part_status = co_await part;
    status = status.is_ok() ? part_status : status;
  }
  co_return status;
}

Future<> RequestQueue::serve_request(BlockRequest request, Future<Semaphore::Permit> permit,
                                     std::shared_ptr<OverwriteTracker> overwrites) {
  if (!permit.is_ready()) {
    COUNT_PROBE("vhost_user.waited_for_budget");
    is_waiting_for_budget_ = true;
    co_await wait_for_any(permit);
    is_waiting_for_budget_ = false;
    start_polling();
  }
  while (true) {
    BufferList data;
    if (request.operation == Operation::kRead) {
      Result<BufferList> result = co_await shared_.volume.read(request.range);
      request.status = result.get_status();
      if (result.is_ok()) {
        data = *std::move(result);
        CHECK(get_total_size(data) == request.range.size_bytes);
        co_await copy_to_guest(device_, request.chain.writable, data);
      }
    } else if (request.operation == Operation::kGetId) {
      data.push_back(make_serial_number(shared_.volume_name).get_slice(0, request.total_bytes));
      co_await copy_to_guest(device_, request.chain.writable, data);
    } else if (request.operation != Operation::kNone) {
      if (request.operation == Operation::kWrite) {
        data.push_back(Buffer::allocate(request.range.size_bytes));
        co_await copy_from_guest(device_, request.chain.readable, data);
      }
      FetchCounter counter{};
      if (overwrites) [[unlikely]] {
        counter = get_fetch_counter(request);
        while (overwrites->has_pending_overwrite(request.range, counter)) {
          co_await overwrites->wait_for_change();
        }
      }
      if (!device_.failure.is_ok()) {
        co_return;
      }
      Buffer payload = data.empty() ? Buffer() : std::move(data.front());
      Future<Status> modification =
          overwrites ? repeat_modification(request.range, std::move(payload), *overwrites, counter)
                     : submit_modification(request.range, std::move(payload));
      const absl::Cleanup abandon_if_cancelled = [&] {
        if (!modification.is_ready()) {
          shared_.abandon_modification(std::move(modification), make_submitter_id(this));
        }
      };
      request.status = co_await modification;
    }
    if (request.remaining_bytes == 0 || !request.status.is_ok() || !device_.failure.is_ok()) {
      break;
    }
    request.advance_range();
  }
  overwrites.reset();
  complete_request(request);
}

Future<> RequestQueue::serve_deferred_request(BlockRequest request, Future<> size_refresh,
                                              std::shared_ptr<OverwriteTracker> overwrites) {
  std::optional<RepetitionOrder::Entry> repetition;
  if (overwrites) {
    repetition.emplace(shared_.repetition_order, request.get_remaining_range(),
                       get_fetch_counter(request));
  }
  const std::size_t deferred_count = size_refresh.is_pending() ? 1 : 0;
  shared_.deferred_request_count += deferred_count;
  const absl::Cleanup decrement_count = [&] { shared_.deferred_request_count -= deferred_count; };
  if (deferred_count > 0) {
    co_await size_refresh;
    request.validate_range(shared_.volume.get_size_bytes());
  }
  if (repetition) {
    co_await repetition->wait_for_later_entries();
  }
  while (!shared_.group->may_start_request(device_, request.get_remaining_range())) {
    co_await shared_.group->wait_for_progress();
  }
  Future<Semaphore::Permit> permit = shared_.budget.acquire(get_cost_bytes(request));
  co_await wait_for_any(permit);
  co_await serve_request(std::move(request), std::move(permit), std::move(overwrites));
}

void RequestQueue::complete_request(const BlockRequest& request) {
  if (!request.status.is_ok()) [[unlikely]] {
    shared_.log_error(fmt::format("a request of queue_index={} failed", index_), request.status);
  }
  std::uint32_t written_bytes = 0;
  if (device_.access_memory([&] { written_bytes = request.store_status(device_.log); })) {
    device_.access_memory([&] { ring_->add_completion(request.chain.head, written_bytes); });
  }
  --inflight_count_;
  progress_.set_value();
  if (is_fetching_) {
    return;
  }
  // The guest is likely to answer a completion with a request.
  start_polling();
  if (inflight_count_ == 0) {
    publish_completions();
  } else {
    reactor_.schedule_task(publish_task_);
  }
}

void RequestQueue::publish_completions() {
  bool needs_interrupt = false;
  if (ring_ && device_.access_memory([&] { needs_interrupt = ring_->publish_completions(); }) &&
      needs_interrupt) {
    signal_event(call_);
  }
}

}  // namespace twinblk::vhost_user
