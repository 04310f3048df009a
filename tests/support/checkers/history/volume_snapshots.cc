// The parts of VolumeHistory that concern images and clones.

#include <algorithm>
#include <utility>

#include "support/checkers/history/volume_history.h"

namespace twinblk {

void VolumeHistory::complete_snapshot(SnapshotInterval interval, const Buffer& data) {
  snapshots_.push_back({interval, decode_contents(volume_salt_, 0, data)});
}

Duration VolumeHistory::find_latest_write_start(const Buffer& data) const {
  Duration time{0};
  for (const ContentRun& run : decode_contents(volume_salt_, 0, data)) {
    if (run.content_id != kZeroContentId && run.content_id <= requests_.size()) {
      time = std::max(time, requests_[run.content_id - 1].start_label);
    }
  }
  return time;
}

std::uint64_t VolumeHistory::convert_to_logical_time(Duration time) const {
  std::uint64_t logical_time = 0;
  for (const Request& request : requests_) {
    if (request.completion_time != kNever && request.completion_label < time) {
      logical_time = std::max(logical_time, request.completion_time + 1);
    }
  }
  return logical_time;
}

void VolumeHistory::inherit_contents(const VolumeHistory& source, const Buffer& data) {
  CHECK(requests_.empty(), "request_count={}", requests_.size());
  volume_salt_ = source.volume_salt_;
  const SessionId session_id = open_session("image");
  // These reads never complete. They keep the source's content ids from being used again.
  while (requests_.size() < source.requests_.size()) {
    begin_read(session_id, {0, kCellSize});
  }
  for (const ContentRun& run : decode_contents(volume_salt_, 0, data)) {
    const RequestId request_id = begin_zeroing(session_id, {run.begin, run.end - run.begin});
    requests_.back().runs = {run};
    complete_modification(request_id);
  }
  close_session(session_id);
}

// The cut follows the start of every write that the snapshot shows. It is exact only if each block
// could have been read at that time or later, since every write acknowledged by then precedes it.
Status VolumeHistory::check_snapshot(const Snapshot& snapshot) const {
  BlockOperation read{.request_index = requests_.size(),
                      .start_time = snapshot.interval.start_time,
                      .deadline = snapshot.interval.end_time};
  for (const ContentRun& run : snapshot.runs) {
    if (run.content_id == kZeroContentId) {
      continue;
    }
    if (run.content_id > requests_.size() ||
        requests_[run.content_id - 1].start_time > read.deadline) {
      return make_error(ErrorCode::kCorruption,
                        "an image has bytes at offset={} that were not written before its creation",
                        run.begin);
    }
    read.start_time = std::max(read.start_time, requests_[run.content_id - 1].start_time);
  }
  std::map<std::uint64_t, std::vector<BlockOperation>> blocks = split_by_block();
  for (std::uint64_t base = 0; base < snapshot.runs.back().end; base += kBlockSize) {
    read.runs.clear();
    for (const ContentRun& run : snapshot.runs) {
      if (run.begin < base + kBlockSize && base < run.end) {
        read.runs.push_back({std::max(run.begin, base) - base, std::min(run.end - base, kBlockSize),
                             run.content_id});
      }
    }
    std::vector<BlockOperation> operations = blocks[base / kBlockSize];
    operations.insert(
        std::ranges::upper_bound(operations, read.start_time, {}, &BlockOperation::start_time),
        read);
    if (check_linearizability(std::move(operations))) {
      return make_error(ErrorCode::kCorruption,
                        "an image is no exact cut: block={} begins with content_id={}, which does "
                        "not fit its other blocks or the time of its creation",
                        base / kBlockSize, read.runs.front().content_id);
    }
  }
  return {};
}

}  // namespace twinblk
