#include "support/checkers/history/volume_history.h"

#include <algorithm>
#include <array>
#include <set>

namespace twinblk {
namespace {

constexpr std::size_t kContextRequestCount = 12;

std::uint64_t get_end(ByteRange range) { return range.offset + range.size_bytes; }

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

std::string describe_content(ContentId content_id) {
  if (content_id == kZeroContentId) {
    return "zero";
  }
  return content_id == kCorruptContentId ? "corrupt" : fmt::format("#{}", content_id);
}

}  // namespace

VolumeHistory::VolumeHistory(std::uint64_t volume_salt, std::function<Duration()> get_time)
    : volume_salt_(mix_bits(volume_salt)),
      get_time_(get_time ? std::move(get_time) : [] { return Duration{0}; }) {}

SessionId VolumeHistory::open_session(std::string name, WriteOrder write_order) {
  sessions_.push_back({std::move(name), write_order});
  return SessionId{sessions_.size() - 1};
}

void VolumeHistory::close_session(SessionId session_id) {
  Session& session = sessions_.at(to_integer(session_id));
  session.end_time = std::min(session.end_time, ++logical_time_);
}

void VolumeHistory::fence_session(SessionId session_id) {
  close_session(session_id);
  Session& session = sessions_[to_integer(session_id)];
  session.fence_time = std::min(session.fence_time, logical_time_);
}

bool VolumeHistory::is_fenced(SessionId session_id) const {
  return sessions_.at(to_integer(session_id)).fence_time != kNever;
}

RequestId VolumeHistory::begin_request(RequestType type, SessionId session_id, ByteRange range) {
  CHECK(range.size_bytes > 0 && (range.offset | range.size_bytes) % kCellSize == 0,
        "offset={} size_bytes={} is empty or misaligned", range.offset, range.size_bytes);
  Request& request = requests_.emplace_back(
      Request{type, session_id, range, ++logical_time_, kNever, get_time_()});
  if (request.is_modification()) {
    request.runs = {{range.offset, get_end(range),
                     type == RequestType::kWrite ? requests_.size() : kZeroContentId}};
  }
  return RequestId{requests_.size() - 1};
}

VolumeHistory::Write VolumeHistory::begin_write(SessionId session_id, ByteRange range) {
  const RequestId request_id = begin_request(RequestType::kWrite, session_id, range);
  return {request_id, encode_contents(volume_salt_, requests_.back().runs[0].content_id, range)};
}

RequestId VolumeHistory::begin_write_without_data(SessionId session_id, ByteRange range) {
  return begin_request(RequestType::kWrite, session_id, range);
}

RequestId VolumeHistory::begin_zeroing(SessionId session_id, ByteRange range) {
  return begin_request(RequestType::kZeroing, session_id, range);
}

RequestId VolumeHistory::begin_read(SessionId session_id, ByteRange range) {
  return begin_request(RequestType::kRead, session_id, range);
}

RequestId VolumeHistory::begin_block_status(SessionId session_id, ByteRange range) {
  return begin_request(RequestType::kBlockStatus, session_id, range);
}

VolumeHistory::Request& VolumeHistory::complete_request(RequestId request_id) {
  Request& request = requests_.at(to_integer(request_id));
  request.completion_time = ++logical_time_;
  request.completion_label = get_time_();
  return request;
}

void VolumeHistory::record_violation(RequestId request_id, std::string_view reason) {
  if (first_violation_.is_ok()) {
    first_violation_ =
        make_error(ErrorCode::kCorruption, "{}: {}", reason,
                   describe_request(to_integer(request_id), {0, kMaxVolumeSizeBytes}));
  }
}

void VolumeHistory::complete_modification(RequestId request_id) {
  const Request& request = complete_request(request_id);
  if (request.start_time > sessions_[to_integer(request.session_id)].fence_time) {
    record_violation(request_id, "a fenced session acknowledged a write");
  }
  Session& session = sessions_[to_integer(request.session_id)];
  session.first_acknowledgement_time =
      std::min(session.first_acknowledgement_time, request.completion_time);
  fence_earlier_writers(request);
}

void VolumeHistory::fence_earlier_writers(const Request& modification) {
  for (std::size_t index = 0; is_single_writer_required_ && index < sessions_.size(); ++index) {
    if (SessionId{index} != modification.session_id && !is_fenced(SessionId{index}) &&
        sessions_[index].first_acknowledgement_time < modification.start_time) {
      fence_session(SessionId{index});
    }
  }
}

void VolumeHistory::complete_read(RequestId request_id, const BufferList& data) {
  const ByteRange range = requests_.at(to_integer(request_id)).range;
  if (get_total_size(data) != range.size_bytes) {
    record_violation(request_id,
                     fmt::format("a read returned size_bytes={}", get_total_size(data)));
    return;
  }
  complete_decoded_read(request_id,
                        decode_contents(volume_salt_, range.offset, concatenate_buffers(data)));
}

void VolumeHistory::complete_decoded_read(RequestId request_id, std::vector<ContentRun> runs) {
  Request& request = complete_request(request_id);
  request.runs = std::move(runs);
  for (const ContentRun& run : request.runs) {
    if (run.content_id > requests_.size()) {
      record_violation(request_id, "a read returned bytes that were never written there");
    } else if (run.content_id != kZeroContentId) {
      fence_earlier_writers(requests_[run.content_id - 1]);
    }
  }
}

void VolumeHistory::complete_block_status(RequestId request_id,
                                          const std::vector<ByteRange>& allocated_ranges) {
  Request& request = complete_request(request_id);
  std::uint64_t hole_begin = request.range.offset;
  const auto add_hole = [&](std::uint64_t hole_end) {
    if (hole_begin < hole_end) {
      request.runs.push_back({hole_begin, hole_end, kZeroContentId});
    }
  };
  for (const ByteRange& range : allocated_ranges) {
    if (range.offset < hole_begin || get_end(range) > get_end(request.range)) {
      record_violation(request_id, "block status is unsorted or outside the requested range");
      return;
    }
    add_hole(range.offset);
    hole_begin = get_end(range);
  }
  add_hole(get_end(request.range));
}

// The writes of a session precede each successful request that another session begins after it
// ended. Returns for each session the time just before the first such request.
std::vector<std::uint64_t> VolumeHistory::compute_session_deadlines() const {
  std::vector<std::uint64_t> deadlines;
  for (std::size_t index = 0; index < sessions_.size(); ++index) {
    const auto successor = std::find_if(
        std::ranges::upper_bound(requests_, sessions_[index].end_time, {}, &Request::start_time),
        requests_.end(), [index](const Request& request) {
          // A block status without holes observes nothing.
          return to_integer(request.session_id) != index && request.completion_time != kNever &&
                 !request.runs.empty();
        });
    deadlines.push_back(successor == requests_.end() ? kNever : successor->start_time - 1);
  }
  return deadlines;
}

std::map<std::uint64_t, std::vector<BlockOperation>> VolumeHistory::split_by_block() const {
  const std::vector<std::uint64_t> session_deadlines = compute_session_deadlines();
  std::map<std::uint64_t, std::vector<BlockOperation>> blocks;
  for (std::size_t index = 0; index < requests_.size(); ++index) {
    const Request& request = requests_[index];
    const std::size_t session_index = to_integer(request.session_id);
    const Session& session = sessions_[session_index];
    BlockOperation operation{.request_index = index,
                             .is_write = request.is_modification(),
                             .start_time = request.start_time,
                             .deadline = request.completion_time};
    if (operation.is_write) {
      if (request.start_time > session.fence_time) {
        continue;
      }
      operation.is_optional = request.completion_time == kNever;
      operation.ordering_group =
          session.write_order == WriteOrder::kCallOrder ? session_index + 1 : 0;
      operation.deadline = std::min(operation.deadline, session_deadlines[session_index]);
    }
    for (const ContentRun& run : request.runs) {
      for (std::uint64_t block = run.begin / kBlockSize; block * kBlockSize < run.end; ++block) {
        std::vector<BlockOperation>& operations = blocks[block];
        if (operations.empty() || operations.back().request_index != index) {
          operations.push_back(operation);
        }
        const std::uint64_t base = block * kBlockSize;
        operations.back().runs.push_back({std::max(run.begin, base) - base,
                                          std::min(run.end - base, kBlockSize), run.content_id});
      }
    }
  }
  return blocks;
}

Status VolumeHistory::check_history() const {
  RETURN_IF_ERROR(first_violation_);
  for (const auto& [block_index, operations] : split_by_block()) {
    if (const auto failure = check_linearizability(operations)) {
      return make_error(ErrorCode::kCorruption, "block={} is not linearizable{}:{}", block_index,
                        failure->is_search_limit_reached ? " within the search limit" : "",
                        describe_block(block_index, operations, failure->request_index));
    }
  }
  for (const Snapshot& snapshot : snapshots_) {
    RETURN_IF_ERROR(check_snapshot(snapshot));
  }
  return {};
}

std::string VolumeHistory::describe_request(std::size_t request_index, ByteRange window) const {
  constexpr std::array kTypeNames{"write", "zeroing", "read", "block status"};
  const Request& request = requests_[request_index];
  std::string text =
      fmt::format("#{} {} session={}/{} offset={} size_bytes={} time={:.6f}..{}", request_index + 1,
                  kTypeNames.at(to_integer(request.type)),
                  sessions_[to_integer(request.session_id)].name, to_integer(request.session_id),
                  request.range.offset, request.range.size_bytes, to_seconds(request.start_label),
                  request.completion_time == kNever
                      ? "unacknowledged"
                      : fmt::format("{:.6f}", to_seconds(request.completion_label)));
  for (const ContentRun& run : request.runs) {
    if (run.begin < get_end(window) && window.offset < run.end) {
      text += fmt::format(" [{},{})={}", std::max(run.begin, window.offset) - window.offset,
                          std::min(run.end, get_end(window)) - window.offset,
                          describe_content(run.content_id));
    }
  }
  return text;
}

std::string VolumeHistory::describe_block(std::uint64_t block_index,
                                          const std::vector<BlockOperation>& operations,
                                          std::size_t blocking_request_index) const {
  const auto position = static_cast<std::size_t>(
      std::ranges::find(operations, blocking_request_index, &BlockOperation::request_index) -
      operations.begin());
  const std::size_t first = position - std::min(position, kContextRequestCount / 2);
  const std::size_t end = std::min(operations.size(), first + kContextRequestCount);
  // The neighbours, the writes that they observed, and later reads that observed those too.
  std::set<std::size_t> indexes;
  std::set<ContentId> earlier_contents;
  for (std::size_t index = 0; index < operations.size(); ++index) {
    for (const ContentRun& run : operations[index].runs) {
      if (index >= first && index < end) {
        indexes.insert(operations[index].request_index);
        indexes.insert(run.content_id == kZeroContentId ? blocking_request_index
                                                        : run.content_id - 1);
      }
      if (index < position && run.content_id != kZeroContentId) {
        earlier_contents.insert(run.content_id);
      } else if (index >= end && earlier_contents.erase(run.content_id) != 0) {
        indexes.insert({operations[index].request_index, run.content_id - 1});
      }
    }
  }
  std::string text;
  for (const std::size_t index : indexes) {
    text += fmt::format("\n  {} {}", index == blocking_request_index ? '>' : ' ',
                        describe_request(index, {block_index * kBlockSize, kBlockSize}));
  }
  return text;
}

}  // namespace twinblk
