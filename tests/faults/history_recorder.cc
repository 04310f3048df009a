#include "faults/history_recorder.h"

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <fstream>
#include <list>
#include <memory>
#include <thread>

#include "faults/history_connection.h"
#include "faults/request_generator.h"

namespace twinblk {
namespace {

constexpr std::int64_t kReportIntervalNs = 100'000'000;
constexpr std::int64_t kMaxBurstNs = 5'000'000;
constexpr auto kReconnectInterval = std::chrono::milliseconds(20);
constexpr std::uint64_t kScanRequestBytes = 256 * kKiB;
// An export that was detached never recovers, but the host may export the volume again.
constexpr std::uint64_t kMaxSessionErrorCount = 100;

std::uint64_t compute_salt(const std::string& volume) {
  std::uint64_t salt = 0;
  for (const char character : volume) {
    salt = mix_bits(salt + static_cast<unsigned char>(character));
  }
  return salt;
}

class Recorder {
 public:
  Recorder(const RecordOptions& options, const volatile std::sig_atomic_t& is_stopped)
      : options_(options),
        is_stopped_(is_stopped),
        output_(options.output_path),
        salt_(compute_salt(options.root_volume.empty() ? options.header.volume
                                                       : options.root_volume)),
        generator_(options.seed, options.size_bytes, options.large_permille),
        next_request_id_((std::uint64_t{std::random_device()()} << 31) + 1) {}

  Status run_sessions() {
    output_ << format_header(options_.header) << std::flush;
    reset_connection();
    while (!is_finished()) {
      if (connection_->connect_to_server([this] { return should_continue(); })) {
        run_session();
      }
      std::this_thread::sleep_for(kReconnectInterval);
      report_progress(false);
    }
    report_progress(true);
    if (!output_.flush()) {
      return make_error(ErrorCode::kIoError, "cannot write output_path={}", options_.output_path);
    }
    if (options_.is_scan_only && (error_count_ > 0 || is_stopped_ != 0)) {
      return make_error(ErrorCode::kIoError, "the scan is incomplete: error_count={}",
                        error_count_);
    }
    return {};
  }

 private:
  using Request = HistoryRequest;
  // The reads, or the modifications. Each has half of the queue, so neither stalls the other.
  struct Queue {
    std::list<Request> requests;
    std::int64_t next_send_time_ns = 0;
    std::uint64_t success_count = 0;
    std::int64_t stall_ns = 0;  // Since the last report.
    std::int64_t longest_stall_ns = 0;
  };

  // Strictly increases, so that the file's order is the order of its times.
  std::int64_t get_time_ns() {
    const Duration time = options_.uses_wall_clock
                              ? std::chrono::system_clock::now().time_since_epoch()
                              : std::chrono::steady_clock::now().time_since_epoch();
    return last_time_ns_ = std::max(last_time_ns_ + 1, time.count());
  }

  void log_event(HistoryEvent event) {
    event.time_ns = get_time_ns();
    output_ << format_event(event) << std::flush;
  }

  bool is_scan_sent() const { return scan_offset_ >= options_.size_bytes; }

  bool is_finished() const {
    return is_stopped_ != 0 || !output_ ||
           (options_.is_scan_only && is_scan_sent() && reads_.requests.empty());
  }

  bool should_continue() {
    report_progress(false);
    return !is_finished();
  }

  void reset_connection() {
    connection_ = options_.vhost_user_socket.empty()
                      ? create_nbd_history_connection(options_.nbd_uri)
                      : create_vhost_user_history_connection(options_.vhost_user_socket,
                                                             options_.queue_depth);
    should_start_paused_ = options_.max_write_pause_ms > 0 && generator_.draw_below(2) == 0;
    if (should_start_paused_) {
      writes_.requests.clear();
    }
  }

  void run_session() {
    log_event({.type = EventType::kOpen});
    ++connection_count_;
    if (!options_.is_scan_only) {
      scan_offset_ = 0;
    }
    if (std::exchange(should_start_paused_, false)) {
      pause_writes();
    }
    for (Queue* queue : {&writes_, &reads_}) {
      for (Request& request : queue->requests) {
        send_request(request);
      }
    }
    const std::uint64_t error_count_limit = error_count_ + kMaxSessionErrorCount;
    while (connection_->is_connected() && !is_finished() && error_count_ < error_count_limit) {
      if (options_.max_write_pause_ms > 0 && last_time_ns_ >= next_pause_time_ns_) {
        pause_writes();
      }
      fill_queue(reads_);
      fill_queue(writes_);
      connection_->process_events();
      collect_replies(reads_);
      collect_replies(writes_);
      report_progress(false);
    }
    connection_->close_connection();
    log_event({.type = EventType::kClose});
    // After errors, the next session is that of a new guest.
    if (error_count_ + kMaxSessionErrorCount > error_count_limit) {
      reset_connection();
    }
  }

  std::int64_t draw_pause_ns() {
    return static_cast<std::int64_t>(generator_.draw_below(options_.max_write_pause_ms)) *
           1'000'000;
  }

  // The pauses take a quarter of the time on average.
  void pause_writes() {
    writes_.next_send_time_ns = last_time_ns_ + draw_pause_ns();
    next_pause_time_ns_ = writes_.next_send_time_ns + 3 * draw_pause_ns();
  }

  void fill_queue(Queue& queue) {
    while (queue.requests.size() < options_.queue_depth / 2) {
      const std::int64_t time_ns = get_time_ns();
      HistoryEvent event;
      if (&queue == &reads_ && !is_scan_sent()) {
        event = {.type = EventType::kRead, .range = {scan_offset_, kScanRequestBytes}};
        scan_offset_ += kScanRequestBytes;
      } else if (!options_.is_scan_only && time_ns >= queue.next_send_time_ns) {
        event = &queue == &reads_ ? generator_.draw_read() : generator_.draw_modification();
        queue.next_send_time_ns = std::max(queue.next_send_time_ns, time_ns - kMaxBurstNs) +
                                  2'000'000'000 / options_.iops;
      } else {
        return;
      }
      send_request(queue.requests.emplace_back(Request{std::move(event), time_ns}));
    }
  }

  // A repeated write has new contents, so a late effect of the first attempt is recognized.
  void send_request(Request& request) {
    const std::uint64_t request_id = request.event.request_id = next_request_id_++;
    const ByteRange range = request.event.range;
    log_event(request.event);
    if (request.event.type == EventType::kRead) {
      request.data = Buffer::allocate(range.size_bytes);
    } else if (request.event.type == EventType::kWrite) {
      request.data = encode_contents(salt_, request_id, range);
    }
    connection_->send_request(request);
  }

  void collect_replies(Queue& queue) {
    for (auto request = queue.requests.begin(); request != queue.requests.end();) {
      const std::optional<bool> is_success = connection_->take_result(*request);
      if (!is_success) {
        ++request;
        continue;
      }
      HistoryEvent reply{.type = *is_success ? EventType::kSuccess : EventType::kError,
                         .request_id = request->event.request_id};
      if (*is_success && &queue == &reads_) {
        reply.runs = decode_contents(salt_, request->event.range.offset, request->data);
      }
      log_event(std::move(reply));
      ++(*is_success ? queue.success_count : error_count_);
      record_stall(queue, *request);
      request = queue.requests.erase(request);
    }
  }

  void record_stall(Queue& queue, const Request& request) const {
    queue.stall_ns = std::max(queue.stall_ns, last_time_ns_ - request.first_send_time_ns);
    queue.longest_stall_ns = std::max(queue.longest_stall_ns, queue.stall_ns);
  }

  void report_progress(bool is_final) {
    if (get_time_ns() < next_report_time_ns_ && !is_final) {
      return;
    }
    next_report_time_ns_ = last_time_ns_ + kReportIntervalNs;
    fmt::print(R"({{"time_ns": {}, "connection_count": {}, "error_count": {})", last_time_ns_,
               connection_count_, error_count_);
    for (auto [name, queue] : {std::pair("read", &reads_), std::pair("write", &writes_)}) {
      if (!queue->requests.empty()) {
        record_stall(*queue, queue->requests.front());
      }
      fmt::print(R"(, "{0}_count": {1}, "{0}_stall_ms": {2}, "longest_{0}_stall_ms": {3})", name,
                 queue->success_count, std::exchange(queue->stall_ns, 0) / 1'000'000,
                 queue->longest_stall_ns / 1'000'000);
    }
    fmt::print("}}\n");
    static_cast<void>(std::fflush(stdout));
  }

  const RecordOptions& options_;
  const volatile std::sig_atomic_t& is_stopped_;
  std::ofstream output_;
  std::uint64_t salt_;
  RequestGenerator generator_;
  std::uint64_t next_request_id_;
  Queue reads_;
  Queue writes_;
  std::unique_ptr<HistoryConnection> connection_;
  bool should_start_paused_ = false;
  std::uint64_t scan_offset_ = 0;
  std::uint64_t connection_count_ = 0;
  std::uint64_t error_count_ = 0;
  std::int64_t last_time_ns_ = 0;
  std::int64_t next_report_time_ns_ = 0;
  std::int64_t next_pause_time_ns_ = 0;
};

}  // namespace

Status record_history(const RecordOptions& options, const volatile std::sig_atomic_t& is_stopped) {
  return Recorder(options, is_stopped).run_sessions();
}

}  // namespace twinblk
