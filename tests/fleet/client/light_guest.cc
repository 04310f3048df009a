#include "fleet/client/light_guest.h"

#include <glob.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <filesystem>

#include "base/types.h"
#include "fleet/client/wall_clock.h"

namespace twinblk {
namespace {

constexpr std::int64_t kSecondNs = 1'000'000'000;
constexpr std::int64_t kReconnectIntervalNs = 20'000'000;
// Arrivals that have waited longer are dropped, so that an outage does not end in a long burst.
constexpr std::int64_t kMaxBacklogNs = kSecondNs;
constexpr std::size_t kQueueDepth = 8;
constexpr std::uint64_t kScanRequestBytes = 64 * kKiB;

// Returns an empty string unless exactly one path matches, as while an ended export still exists.
std::string find_only_match(const std::string& pattern) {
  glob_t matches{};
  // NOLINTNEXTLINE(concurrency-mt-unsafe): only GLOB_TILDE makes it unsafe.
  const bool is_found = ::glob(pattern.c_str(), 0, nullptr, &matches) == 0;
  std::string path = is_found && matches.gl_pathc == 1 ? matches.gl_pathv[0] : "";
  ::globfree(&matches);
  return path;
}

}  // namespace

LightGuest::LightGuest(GuestPlan plan, LatencyHistograms& write_latencies)
    : plan_(std::move(plan)),
      write_latencies_(write_latencies),
      salt_(std::hash<std::string>()(plan_.writer_name)),
      random_(std::random_device()()),
      next_request_id_((std::uint64_t{std::random_device()()} << 24) + 1),
      next_arrival_ns_(plan_.start_ns) {}

bool LightGuest::is_finished(std::int64_t time_ns) const {
  return time_ns >= plan_.deadline_ns ||
         (time_ns >= plan_.end_ns && requests_.empty() && !has_arrivals() && !has_unsent_scan());
}

std::optional<pollfd> LightGuest::send_requests(std::int64_t time_ns) {
  if (is_finished(time_ns)) {
    close_session();
    return std::nullopt;
  }
  if (handle_ == nullptr && time_ns >= next_connect_ns_) {
    connect_to_server(time_ns);
  }
  if (is_open_) {
    fill_queue(time_ns);
  }
  if (handle_ == nullptr || (is_open_ && requests_.empty())) {
    return std::nullopt;
  }
  if (nbd_aio_is_dead(handle_.get()) == 1 || nbd_aio_is_closed(handle_.get()) == 1) {
    close_session();
    return std::nullopt;
  }
  const unsigned direction = nbd_aio_get_direction(handle_.get());
  const int events = ((direction & LIBNBD_AIO_DIRECTION_READ) != 0 ? POLLIN : 0) |
                     ((direction & LIBNBD_AIO_DIRECTION_WRITE) != 0 ? POLLOUT : 0);
  return pollfd{.fd = nbd_aio_get_fd(handle_.get()), .events = static_cast<short>(events)};
}

void LightGuest::handle_events(const pollfd& descriptor) {
  if ((descriptor.events & POLLIN) != 0 && descriptor.revents != POLLOUT) {
    nbd_aio_notify_read(handle_.get());
  } else {
    nbd_aio_notify_write(handle_.get());
  }
  if (!is_open_) {
    if (nbd_aio_is_ready(handle_.get()) == 1) {
      open_session();
    }
    return;
  }
  std::erase_if(requests_, [this](const Request& request) {
    const int outcome =
        request.cookie < 0
            ? 0
            : nbd_aio_command_completed(handle_.get(), static_cast<std::uint64_t>(request.cookie));
    // libnbd fails the unanswered requests of a closed connection with ENOTCONN.
    const bool is_answered = outcome > 0 || (outcome < 0 && nbd_get_errno() != ENOTCONN);
    if (is_answered) {
      complete_request(request, outcome > 0);
    }
    return is_answered;
  });
}

GuestResult LightGuest::get_result() const {
  GuestResult result = result_;
  for (const Request& request : requests_) {
    result.max_latency_ns = std::max(result.max_latency_ns, plan_.deadline_ns - request.arrival_ns);
  }
  return result;
}

void LightGuest::connect_to_server(std::int64_t time_ns) {
  next_connect_ns_ = time_ns + kReconnectIntervalNs;
  if (socket_path_.empty()) {
    socket_path_ = find_only_match(plan_.socket_pattern);
  }
  if (::access(socket_path_.c_str(), F_OK) == 0) {
    handle_.reset(nbd_create());
    CHECK(handle_ != nullptr, "{}", nbd_get_error());
    nbd_set_export_name(handle_.get(), plan_.header.volume.c_str());
    if (nbd_aio_connect_unix(handle_.get(), socket_path_.c_str()) < 0) {
      handle_.reset();
    }
  }
}

void LightGuest::open_session() {
  is_open_ = true;
  if (result_.connection_count++ == 0) {
    next_arrival_ns_ = std::max(next_arrival_ns_, std::min(get_wall_time_ns(), plan_.end_ns - 1));
    if (!plan_.history_path.empty()) {
      const bool is_new = !std::filesystem::exists(plan_.history_path);
      history_.open(plan_.history_path, std::ios::app);
      history_ << (is_new ? format_header(plan_.header) : "");
    }
  }
  log_event({.type = EventType::kOpen});
  for (Request& request : requests_) {
    send_request(request);
  }
}

void LightGuest::close_session() {
  handle_.reset();
  if (std::exchange(is_open_, false)) {
    log_event({.type = EventType::kClose});
  }
}

void LightGuest::fill_queue(std::int64_t time_ns) {
  while (requests_.size() < kQueueDepth) {
    Request request{.event = {.type = EventType::kRead}, .arrival_ns = time_ns};
    if (has_arrivals() && time_ns >= next_arrival_ns_) {
      request.event.type = is_next_write_ ? EventType::kWrite : EventType::kRead;
      request.event.range = {random_() % (plan_.size_bytes / kBlockSize) * kBlockSize, kBlockSize};
      request.arrival_ns = next_arrival_ns_;
      is_next_write_ = !is_next_write_;
      next_arrival_ns_ = std::max(next_arrival_ns_ + std::llround(kSecondNs / plan_.iops),
                                  static_cast<long long>(time_ns - kMaxBacklogNs));
    } else if (has_unsent_scan() && time_ns >= plan_.start_ns) {
      request.is_scan = true;
      request.event.range = {scan_offset_,
                             std::min(kScanRequestBytes, plan_.size_bytes - scan_offset_)};
      scan_offset_ += kScanRequestBytes;
    } else {
      return;
    }
    send_request(requests_.emplace_back(std::move(request)));
  }
}

void LightGuest::send_request(Request& request) {
  const auto [offset, size_bytes] = request.event.range;
  request.event.request_id = next_request_id_++;
  log_event(request.event);
  if (request.event.type == EventType::kWrite) {
    request.data = encode_contents(salt_, request.event.request_id, request.event.range);
    request.cookie =
        nbd_aio_pwrite(handle_.get(), request.data.get_bytes().data(), size_bytes, offset, {}, 0);
  } else {
    request.data = Buffer::allocate(size_bytes);
    request.cookie = nbd_aio_pread(handle_.get(), request.data.get_mutable_bytes().data(),
                                   size_bytes, offset, {}, 0);
  }
}

void LightGuest::complete_request(const Request& request, bool is_successful) {
  const std::int64_t time_ns = get_wall_time_ns();
  const std::int64_t latency_ns = time_ns - request.arrival_ns;
  HistoryEvent reply{.type = is_successful ? EventType::kSuccess : EventType::kError,
                     .request_id = request.event.request_id};
  if (!is_successful) {
    ++result_.error_count;
  } else if (request.event.type == EventType::kRead) {
    reply.runs = decode_contents(salt_, request.event.range.offset, request.data);
    result_.error_count += static_cast<std::uint64_t>(
        std::ranges::count(reply.runs, kCorruptContentId, &ContentRun::content_id));
  } else {
    const double latency_us = 1 + static_cast<double>(latency_ns) / 1000;
    ++write_latencies_[time_ns / kSecondNs][static_cast<int>(std::log(latency_us) / std::log(1.1))];
    if (result_.first_write_end_ns == 0) {
      result_.first_write_end_ns = time_ns;
      result_.first_write_latency_ns = latency_ns;
    }
  }
  if (request.is_scan) {
    result_.scan_end_ns = time_ns;
  } else if (is_successful) {
    ++result_.reply_counts[time_ns / kSecondNs];
  }
  result_.max_latency_ns = std::max(result_.max_latency_ns, latency_ns);
  log_event(std::move(reply));
}

void LightGuest::log_event(HistoryEvent event) {
  if (!plan_.history_path.empty()) {
    event.time_ns = get_wall_time_ns();
    history_ << format_event(event) << std::flush;
    CHECK(history_.good(), "cannot write history_path={}", plan_.history_path);
  }
}

void run_guests(std::list<LightGuest>& guests) {
  std::vector<pollfd> descriptors;
  std::vector<LightGuest*> waiting_guests;
  for (bool is_finished = false; !is_finished;) {
    const std::int64_t time_ns = get_wall_time_ns();
    descriptors.clear();
    waiting_guests.clear();
    is_finished = true;
    for (LightGuest& guest : guests) {
      is_finished &= guest.is_finished(time_ns);
      if (const std::optional<pollfd> descriptor = guest.send_requests(time_ns)) {
        descriptors.push_back(*descriptor);
        waiting_guests.push_back(&guest);
      }
    }
    ::poll(descriptors.data(), descriptors.size(), 1);
    for (std::size_t index = 0; index < descriptors.size(); ++index) {
      if (descriptors[index].revents != 0) {
        waiting_guests[index]->handle_events(descriptors[index]);
      }
    }
  }
}

}  // namespace twinblk
