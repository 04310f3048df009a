#include "support/cluster/simulated_guest.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "support/cluster/volume_workload.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kHotBlockCount = 6;
constexpr std::uint64_t kMaxBurstRequestCount = 8;
constexpr std::uint64_t kVerificationRequestBytes = 256 * kKiB;

}  // namespace

SimulatedGuest::SimulatedGuest(VolumeWorkload& workload, std::string host, EventLoop& loop,
                               BlockVolume& volume)
    : workload_(workload),
      history_(workload.history_),
      random_(workload.simulator_.create_random_stream({"guest", workload.get_name()})),
      host_(std::move(host)),
      loop_(loop),
      volume_(volume),
      session_id_(history_.open_session(host_, WriteOrder::kCallOrder)) {
  spdlog::info("guest: {} opened session={}/{}", workload.get_name(), host_,
               to_integer(session_id_));
  workload_.guests_.push_back(this);
  for (std::size_t index = 0; index < workload.options_.worker_count; ++index) {
    tasks_.add_task(run_worker());
  }
}

SimulatedGuest::~SimulatedGuest() {
  spdlog::info("guest: {} closed session={}/{}", workload_.get_name(), host_,
               to_integer(session_id_));
  history_.close_session(session_id_);
  std::erase(workload_.guests_, this);
  whole_volume_result_.set_value(make_error(ErrorCode::kUnavailable, "{} ended its export", host_));
}

Future<> SimulatedGuest::run_worker() {
  std::uint64_t burst_request_count = random_.generate_below(kMaxBurstRequestCount);
  while (true) {
    if (burst_request_count > 0) {
      --burst_request_count;
    } else {
      Future<> burst = workload_.burst_started_.wait();
      Future<> timer =
          loop_.sleep_for(random_.generate_duration(0s, workload_.options_.max_think_time));
      co_await wait_for_any(burst, timer);
      burst_request_count = burst.is_ready() ? random_.generate_below(kMaxBurstRequestCount) : 0;
    }
    // A timer of the host's loop, so that no request begins while the host is paused.
    co_await loop_.sleep_for(random_.generate_duration(0s, 100us));
    if (!workload_.is_enabled_) {
      continue;
    }
    ++pending_request_count_;
    const Status status = co_await issue_random_request();
    --pending_request_count_;
    if (!status.is_ok()) {
      workload_.record_error(*this, status);
    }
  }
}

Future<> SimulatedGuest::run_ring_start() {
  co_await loop_.yield();
  spdlog::info("guest: {} starts a ring on {}", workload_.get_name(), host_);
  volume_.notify_guest_start();
}

ByteRange SimulatedGuest::generate_range() {
  const WorkloadOptions& options = workload_.options_;
  const std::uint64_t block_count = divide_rounding_up(options.size_bytes, kBlockSize);
  // The hot blocks are in the middle, which is usually a chunk boundary.
  const std::uint64_t first_block =
      random_.generate_bool(options.hot_fraction)
          ? (block_count - kHotBlockCount) / 2 + random_.generate_below(kHotBlockCount)
          : random_.generate_below(block_count);
  ByteRange range{first_block * kBlockSize, kBlockSize};
  if (random_.generate_bool(options.multi_block_fraction)) {
    range.size_bytes *= random_.generate_between(1, options.max_request_blocks);
  }
  if (random_.generate_bool(options.unaligned_fraction)) {
    const std::uint64_t alignment = random_.generate_bool(0.5) ? kCellSize : 512;
    range.offset += random_.generate_below(kBlockSize / alignment) * alignment;
    range.size_bytes -= random_.generate_below(kBlockSize / alignment) * alignment;
  }
  range.offset = std::min(range.offset, options.size_bytes - kCellSize);
  range.size_bytes = std::min(range.size_bytes, options.size_bytes - range.offset);
  return range;
}

Future<Status> SimulatedGuest::issue_random_request() {
  const ByteRange range = generate_range();
  if (random_.generate_bool(workload_.options_.write_fraction) &&
      !workload_.read_only_hosts_.contains(host_)) {
    return issue_modification(range, /*is_zeroing=*/random_.generate_bool(0.1));
  }
  return random_.generate_bool(0.1) ? issue_block_status(range) : issue_read(range);
}

Future<Status> SimulatedGuest::issue_read(ByteRange range) {
  const Duration start_time = workload_.simulator_.get_elapsed_time();
  const bool was_fenced = history_.is_fenced(session_id_);
  const RequestId request_id = history_.begin_read(session_id_, range);
  const Result<BufferList> data = co_await volume_.read(range);
  spdlog::trace("guest: {} #{} read offset={} size_bytes={}: {}", workload_.get_name(),
                to_integer(request_id) + 1, range.offset, range.size_bytes, data.get_status());
  CO_RETURN_IF_ERROR(data);
  if (was_fenced) {
    workload_.cluster_.record_violation(
        make_error(ErrorCode::kInternal, "the fenced guest of {} on {} has read offset={}",
                   workload_.get_name(), host_, range.offset));
  }
  history_.complete_read(request_id, *data);
  workload_.record_success(workload_.statistics_.reads, start_time);
  co_return Status{};
}

Future<Status> SimulatedGuest::issue_modification(ByteRange range, bool is_zeroing) {
  const Duration start_time = workload_.simulator_.get_elapsed_time();
  RequestId request_id{};
  Future<Status> operation;
  if (is_zeroing) {
    request_id = history_.begin_zeroing(session_id_, range);
    operation = volume_.write_zeroes(range);
  } else {
    VolumeHistory::Write write = history_.begin_write(session_id_, range);
    request_id = write.id;
    operation = volume_.write(range.offset, std::move(write.data));
  }
  if (random_.generate_bool(workload_.options_.cancellation_fraction)) {
    // A guest connection that closes destroys the Futures of its requests.
    Future<> timer = loop_.sleep_for(random_.generate_duration(0s, 300us));
    co_await wait_for_any(operation, timer);
    if (!operation.is_ready()) {
      co_return Status{};
    }
  }
  const Status status = co_await operation;
  spdlog::trace("guest: {} #{} write offset={} size_bytes={}: {}", workload_.get_name(),
                to_integer(request_id) + 1, range.offset, range.size_bytes, status);
  CO_RETURN_IF_ERROR(status);
  history_.complete_modification(request_id);
  workload_.record_success(workload_.statistics_.writes, start_time);
  co_return Status{};
}

Future<Status> SimulatedGuest::issue_block_status(ByteRange range) {
  const RequestId request_id = history_.begin_block_status(session_id_, range);
  const Result<std::vector<ByteRange>> ranges = co_await volume_.find_allocated_ranges(range);
  CO_RETURN_IF_ERROR(ranges);
  history_.complete_block_status(request_id, *ranges);
  co_return Status{};
}

Future<Status> SimulatedGuest::read_whole_volume() {
  Future<Status> result = whole_volume_result_.get_future();
  tasks_.add_task(run_whole_volume_read());
  return result;
}

Future<> SimulatedGuest::run_whole_volume_read() {
  const std::uint64_t size_bytes = workload_.options_.size_bytes;
  ByteRange range{0, size_bytes};
  Status status = co_await issue_block_status(range);
  for (; status.is_ok() && range.offset < size_bytes; range.offset += range.size_bytes) {
    range.size_bytes = std::min(kVerificationRequestBytes, size_bytes - range.offset);
    status = co_await issue_read(range);
  }
  whole_volume_result_.set_value(status);
}

}  // namespace twinblk
