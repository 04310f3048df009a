#include "faults/history_checker.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "support/checkers/history/volume_history.h"

namespace twinblk {
namespace {

struct MergedEvent {
  std::int64_t time_ns;
  std::size_t file_index;
  const HistoryEvent* event;
};

bool is_request(EventType type) {
  return type == EventType::kRead || type == EventType::kWrite || type == EventType::kZero;
}

// Returns the events in an order in which an end precedes a beginning only if it certainly did. A
// beginning moves before, and an end after, the other clocks' events within the uncertainty. All
// other events keep their exact order, so the uncertainty weakens the check only at handoffs.
std::vector<MergedEvent> merge_events(const std::vector<HistoryFile>& files,
                                      std::int64_t uncertainty_ns) {
  std::map<std::string, std::vector<std::int64_t>> times_by_clock;
  for (const HistoryFile& file : files) {
    std::vector<std::int64_t>& times = times_by_clock[file.clock];
    for (const HistoryEvent& event : file.events) {
      times.push_back(event.time_ns);
    }
  }
  for (auto& [clock, times] : times_by_clock) {
    std::ranges::sort(times);
  }
  std::vector<MergedEvent> events;
  for (std::size_t file_index = 0; file_index < files.size(); ++file_index) {
    for (const HistoryEvent& event : files[file_index].events) {
      std::int64_t time_ns = event.time_ns;
      for (const auto& [clock, times] : times_by_clock) {
        const auto first = std::ranges::lower_bound(times, event.time_ns - uncertainty_ns);
        const auto end = std::ranges::upper_bound(times, event.time_ns + uncertainty_ns);
        if (clock != files[file_index].clock && first != end) {
          time_ns = is_request(event.type) || event.type == EventType::kAttachBegin
                        ? std::min(time_ns, *first - 1)
                        : std::max(time_ns, *(end - 1) + 1);
        }
      }
      events.push_back({time_ns, file_index, &event});
    }
  }
  std::ranges::sort(events, {}, [](const MergedEvent& merged) {
    return std::tuple(merged.time_ns, merged.event->time_ns, merged.event);
  });
  return events;
}

class VolumeChecker {
 public:
  VolumeChecker(const std::vector<HistoryFile>& files, const CheckOptions& options)
      : files_(files), options_(options), history_(0, [this] { return Duration(time_ns_); }) {}

  Result<CheckSummary> check_files() {
    RETURN_IF_ERROR(create_sessions());
    for (const MergedEvent& merged : merge_events(files_, options_.clock_uncertainty_ns)) {
      time_ns_ = merged.event->time_ns;
      ++event_index_;
      RETURN_IF_ERROR(apply_event(*merged.event));
    }
    RETURN_IF_ERROR(history_.check_history());
    RETURN_IF_ERROR(first_error_reply_);
    if (!unread_blocks_.empty()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "block={} was not read after its last acknowledged write",
                        unread_blocks_.begin()->first);
    }
    if (summary_.write_count == 0) {
      return Status(ErrorCode::kFailedPrecondition, "no write was acknowledged");
    }
    return summary_;
  }

 private:
  struct Session {
    SessionId id;
    std::string host;
    bool may_be_detached = false;
  };
  struct Request {
    const HistoryEvent* event;
    std::size_t session_index;
    RequestId id{};
    std::uint64_t begin_event_index = 0;
  };

  // Uses the order within each file, which merging may not keep.
  Status create_sessions() {
    for (const HistoryFile& file : files_) {
      const std::size_t first_session_index = sessions_.size();
      for (const HistoryEvent& event : file.events) {
        if (event.type == EventType::kAttachBegin || event.type == EventType::kAttachEnd) {
          continue;
        }
        if (event.type == EventType::kOpen) {
          sessions_.push_back({history_.open_session(file.host), file.host});
        }
        bool is_valid = sessions_.size() > first_session_index;
        if (is_request(event.type)) {
          is_valid &=
              requests_.emplace(event.request_id, Request{&event, sessions_.size() - 1}).second;
        } else if (event.type == EventType::kSuccess || event.type == EventType::kError) {
          is_valid &= requests_.contains(event.request_id);
        } else {
          session_indexes_[&event] = sessions_.size() - 1;
        }
        if (!is_valid) {
          return make_error(ErrorCode::kInvalidArgument,
                            "host={}: event has no session or request, or is a duplicate: {}",
                            file.host, format_event(event));
        }
      }
    }
    summary_.session_count = sessions_.size();
    return {};
  }

  Status apply_event(const HistoryEvent& event) {
    switch (event.type) {
      case EventType::kOpen:
        open_session(session_indexes_.at(&event));
        break;
      case EventType::kClose:
        history_.close_session(sessions_[session_indexes_.at(&event)].id);
        break;
      case EventType::kRead:
      case EventType::kWrite:
      case EventType::kZero:
        begin_request(requests_.at(event.request_id));
        break;
      case EventType::kSuccess:
        return complete_request(requests_.at(event.request_id), event.runs);
      case EventType::kError:
        fail_request(requests_.at(event.request_id));
        break;
      case EventType::kAttachBegin:
        begin_attach(event);
        break;
      case EventType::kAttachEnd:
        end_attach(event);
        break;
    }
    return {};
  }

  void open_session(std::size_t session_index) {
    Session& session = sessions_[session_index];
    // A killed recorder has not logged the end of its last session.
    if (const auto previous = latest_sessions_.find(session.host);
        previous != latest_sessions_.end()) {
      history_.close_session(sessions_[previous->second].id);
    }
    latest_sessions_[session.host] = session_index;
    session.may_be_detached |= possible_hosts_.size() > 1;
    if (!possible_hosts_.empty() && !possible_hosts_.contains(session.host)) {
      session.may_be_detached = true;
      history_.fence_session(session.id);
    }
  }

  void begin_attach(const HistoryEvent& event) {
    attach_beginnings_.push_back(&event);
    possible_hosts_.insert(event.host);
    for (const auto& [host, session_index] : latest_sessions_) {
      sessions_[session_index].may_be_detached |= host != event.host;
    }
  }

  void end_attach(const HistoryEvent& event) {
    ++summary_.attach_count;
    possible_hosts_ = {event.host};
    // The clock uncertainty can move the next command's beginning before this end.
    for (const HistoryEvent* beginning : attach_beginnings_) {
      if (beginning->time_ns >= event.time_ns) {
        possible_hosts_.insert(beginning->host);
      }
    }
    for (const auto& [host, session_index] : latest_sessions_) {
      if (!possible_hosts_.contains(host)) {
        history_.fence_session(sessions_[session_index].id);
      }
    }
  }

  void begin_request(Request& request) {
    const SessionId session_id = sessions_[request.session_index].id;
    const ByteRange range = request.event->range;
    request.begin_event_index = event_index_;
    if (request.event->type == EventType::kRead) {
      request.id = history_.begin_read(session_id, range);
      return;
    }
    request.id = request.event->type == EventType::kWrite
                     ? history_.begin_write_without_data(session_id, range)
                     : history_.begin_zeroing(session_id, range);
    ++summary_.unacknowledged_write_count;
    summary_.fenced_write_count += history_.is_fenced(session_id) ? 1U : 0U;
  }

  ContentId translate_content_id(ContentId recorded_id) const {
    if (recorded_id == kZeroContentId) {
      return kZeroContentId;
    }
    const auto write = requests_.find(recorded_id);
    return write == requests_.end() || write->second.begin_event_index == 0
               ? kCorruptContentId
               : to_integer(write->second.id) + 1;
  }

  Status complete_request(const Request& request, std::vector<ContentRun> runs) {
    const std::uint64_t offset = request.event->range.offset;
    const std::uint64_t end = offset + request.event->range.size_bytes;
    const bool is_read = request.event->type == EventType::kRead;
    if (request.begin_event_index == 0 ||
        (is_read && (runs.empty() || runs.front().begin != offset || runs.back().end != end))) {
      return make_error(ErrorCode::kInvalidArgument, "the reply does not match the request {}",
                        format_event(*request.event));
    }
    if (!is_read) {
      history_.complete_modification(request.id);
      ++summary_.write_count;
      --summary_.unacknowledged_write_count;
      for (std::uint64_t block = offset / kBlockSize; block * kBlockSize < end; ++block) {
        unread_blocks_[block] = event_index_;
      }
      return {};
    }
    for (ContentRun& run : runs) {
      run.content_id = translate_content_id(run.content_id);
    }
    history_.complete_decoded_read(request.id, std::move(runs));
    ++summary_.read_count;
    for (std::uint64_t block = (offset + kBlockSize - 1) / kBlockSize; block < end / kBlockSize;
         ++block) {
      const auto entry = unread_blocks_.find(block);
      if (entry != unread_blocks_.end() && entry->second < request.begin_event_index) {
        unread_blocks_.erase(entry);
      }
    }
    return {};
  }

  void fail_request(const Request& request) {
    ++summary_.error_count;
    const Session& session = sessions_[request.session_index];
    const bool is_allowed =
        options_.are_errors_allowed ||
        std::ranges::any_of(options_.error_intervals, [this](const auto& interval) {
          return interval.first <= time_ns_ && time_ns_ <= interval.second;
        });
    if (!session.may_be_detached && !is_allowed && first_error_reply_.is_ok()) {
      first_error_reply_ =
          make_error(ErrorCode::kIoError, "host={} is attached but replied with an error to {}",
                     session.host, format_event(*request.event));
    }
  }

  const std::vector<HistoryFile>& files_;
  CheckOptions options_;
  std::int64_t time_ns_ = 0;
  std::uint64_t event_index_ = 0;
  VolumeHistory history_;
  std::vector<Session> sessions_;
  absl::flat_hash_map<const HistoryEvent*, std::size_t> session_indexes_;
  std::map<std::string, std::size_t> latest_sessions_;
  absl::flat_hash_map<std::uint64_t, Request> requests_;
  std::vector<const HistoryEvent*> attach_beginnings_;
  std::set<std::string> possible_hosts_;  // Where the volume may be attached; empty if unknown.
  // The event index of each block's last acknowledgement, until a later read covers the block.
  absl::flat_hash_map<std::uint64_t, std::uint64_t> unread_blocks_;
  Status first_error_reply_;
  CheckSummary summary_;
};

}  // namespace

Result<CheckSummary> check_volume(const std::vector<HistoryFile>& files,
                                  const CheckOptions& options) {
  return VolumeChecker(files, options).check_files();
}

}  // namespace twinblk
