#include "fleet/fleet_volume.h"

#include <deque>

namespace twinblk {
namespace {

constexpr std::size_t kMaxLoadQueueDepth = 64;
constexpr std::size_t kTransferQueueDepth = 4;

}  // namespace

FleetVolume::FleetVolume(Simulator& fleet_simulator, std::string volume_name)
    : simulator(fleet_simulator),
      name(std::move(volume_name)),
      history(random.generate(), [this] { return simulator.get_elapsed_time(); }) {}

Future<Status> FleetVolume::run_job(Job new_job) {
  job = std::move(new_job);
  Future<Status> result = job_result.get_future();
  for (FleetGuest* guest : guests) {
    guest->start_job();
  }
  return result;
}

void FleetVolume::select_host(std::string new_host) {
  host = std::move(new_host);
  for (FleetGuest* guest : guests) {
    guest->start_job();
  }
}

void FleetVolume::set_load(double new_iops) {
  iops = new_iops;
  for (FleetGuest* guest : guests) {
    guest->load_task_ = guest->generate_load();
  }
}

FleetGuest::FleetGuest(FleetVolume& volume, std::string host, EventLoop& loop, BlockVolume& device)
    : volume_(volume),
      host_(std::move(host)),
      loop_(loop),
      device_(device),
      session_id_(volume.history.open_session(host_, WriteOrder::kCallOrder)),
      load_task_(generate_load()) {
  volume_.guests.push_back(this);
  start_job();
}

FleetGuest::~FleetGuest() {
  volume_.history.close_session(session_id_);
  std::erase(volume_.guests, this);
}

void FleetGuest::start_job() {
  job_task_ = host_ == volume_.host && volume_.job_result.has_future() ? run_job() : Future<>();
}

Future<> FleetGuest::run_job() {
  co_await loop_.yield();
  const FleetVolume::Job job = volume_.job;
  Status status = co_await job(*this);
  volume_.job_result.set_value(std::move(status));
}

// A guest whose attachment has ended continues, so that the history tests its fencing.
Future<> FleetGuest::generate_load() {
  if (volume_.iops == 0) {
    co_return;
  }
  RandomStream& random = volume_.random;
  const Duration interval(static_cast<std::int64_t>(std::nano::den / volume_.iops));
  for (TimePoint start_time = loop_.get_time();; start_time += interval) {
    co_await loop_.sleep_until(start_time + random.generate_duration({}, interval));
    if (pending_request_count_ < kMaxLoadQueueDepth) {
      requests_.add_task(issue_request());
    }
  }
}

Future<> FleetGuest::issue_request() {
  const TimePoint start_time = loop_.get_time();
  const bool is_write = volume_.random.generate_bool(0.5);
  ++pending_request_count_;
  Future<Status> request = is_write ? write_random_block() : read_range(choose_block());
  const Status status = co_await request;
  --pending_request_count_;
  if (status.is_ok()) {
    ++volume_.completed_count;
    if (is_write && volume_.write_latencies != nullptr) {
      volume_.write_latencies->push_back(loop_.get_time() - start_time);
    }
  } else if (host_ == volume_.host && volume_.first_error.is_ok()) {
    volume_.first_error = status;
  }
}

ByteRange FleetGuest::choose_block() {
  constexpr std::uint64_t kHalfBytes = FleetVolume::kSizeBytes / 2;
  const std::uint64_t index = volume_.random.generate_below(volume_.load_block_count);
  return {kHalfBytes + index * (kHalfBytes / volume_.load_block_count), kBlockSize};
}

Future<Status> FleetGuest::read_range(ByteRange range) {
  const ByteRange checked{range.offset, std::min(range.size_bytes, kBlockSize)};
  const RequestId request_id = volume_.history.begin_read(session_id_, checked);
  const Result<BufferList> data = co_await device_.read(range);
  CO_RETURN_IF_ERROR(data);
  volume_.history.complete_read(request_id, slice_buffers(*data, 0, checked.size_bytes));
  co_return Status();
}

Future<Status> FleetGuest::write_range(ByteRange range) {
  const ByteRange stamped{range.offset,
                          range.size_bytes > kBlockSize ? kCellSize : range.size_bytes};
  volume_.written_ranges.emplace(stamped.offset, stamped.size_bytes);
  VolumeHistory::Write write = volume_.history.begin_write(session_id_, stamped);
  BufferList buffers{std::move(write.data)};
  append_zeroes(buffers, range.size_bytes - stamped.size_bytes);
  const Status status = co_await device_.write(range.offset, concatenate_buffers(buffers));
  CO_RETURN_IF_ERROR(status);
  volume_.history.complete_modification(write.id);
  co_return Status();
}

Future<Status> FleetGuest::write_random_block() { return write_range(choose_block()); }

Future<Status> FleetGuest::transfer_range(ByteRange range, std::uint64_t request_bytes,
                                          bool is_write) {
  std::deque<Future<Status>> requests;
  for (std::uint64_t done_bytes = 0; done_bytes < range.size_bytes || !requests.empty();) {
    if (done_bytes < range.size_bytes && requests.size() < kTransferQueueDepth) {
      const ByteRange part{range.offset + done_bytes,
                           std::min(request_bytes, range.size_bytes - done_bytes)};
      requests.push_back(is_write ? write_range(part) : read_range(part));
      done_bytes += part.size_bytes;
    } else {
      const Status status = co_await requests.front();
      CO_RETURN_IF_ERROR(status);
      requests.pop_front();
    }
  }
  co_return Status();
}

Future<Status> FleetGuest::read_written_ranges() {
  for (const auto& [offset, size_bytes] : volume_.written_ranges) {
    const ByteRange range{offset, size_bytes};
    const Status status = co_await read_range(range);
    CO_RETURN_IF_ERROR(status);
  }
  co_return co_await read_range(choose_block());
}

}  // namespace twinblk
