#pragma once

// A guest that is cheap enough to run by the thousand on one thread. It sends 4 KiB writes and
// reads alternately, at fixed intervals, and records its history
// (docs/reference/formats/history.md).

#include <libnbd.h>
#include <poll.h>

#include <cstdint>
#include <fstream>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "faults/history_file.h"

namespace twinblk {

// Times are on the wall clock.
struct GuestPlan {
  HistoryFile header;
  // For glob(3), since the export need not exist yet. The guest stays with the first that it finds.
  std::string socket_pattern;
  std::string history_path;  // Appended to. If empty, reads are only checked for intact contents.
  std::string writer_name;  // The volume that produced the contents: itself, or its image's source.
  std::uint64_t size_bytes = 0;  // The used range, from offset 0.
  double iops = 0;
  bool should_scan = false;  // Reads the used range once, at start_ns.
  std::int64_t start_ns = 0;
  std::int64_t end_ns = 0;       // Of the arrivals.
  std::int64_t deadline_ns = 0;  // Ends the wait for the export and for replies.
};

// Latencies run from the scheduled arrival, or from the first connection if that was later.
struct GuestResult {
  std::int64_t first_write_end_ns = 0;
  std::int64_t first_write_latency_ns = 0;
  std::int64_t scan_end_ns = 0;
  std::int64_t max_latency_ns = 0;
  std::uint64_t connection_count = 0;
  std::uint64_t error_count = 0;
  std::map<std::int64_t, std::uint64_t> reply_counts;  // By second.
};

// For each second, the number of writes by the logarithm to base 1.1 of their microseconds.
using LatencyHistograms = std::map<std::int64_t, std::map<int, std::uint64_t>>;

class LightGuest {
 public:
  LightGuest(GuestPlan plan, LatencyHistograms& write_latencies);

  // Connects and sends what is due. Returns what to poll, if it awaits the server.
  std::optional<pollfd> send_requests(std::int64_t time_ns);
  void handle_events(const pollfd& descriptor);
  bool is_finished(std::int64_t time_ns) const;
  // Counts the unanswered requests' waiting time as latency.
  GuestResult get_result() const;

 private:
  struct Request {
    HistoryEvent event;
    std::int64_t arrival_ns = 0;
    bool is_scan = false;
    Buffer data;
    std::int64_t cookie = -1;
  };

  bool has_arrivals() const { return plan_.iops > 0 && next_arrival_ns_ < plan_.end_ns; }
  bool has_unsent_scan() const { return plan_.should_scan && scan_offset_ < plan_.size_bytes; }
  void connect_to_server(std::int64_t time_ns);
  void open_session();
  void close_session();
  void fill_queue(std::int64_t time_ns);
  void send_request(Request& request);
  void complete_request(const Request& request, bool is_successful);
  void log_event(HistoryEvent event);

  GuestPlan plan_;
  std::string socket_path_;  // Empty until the export exists.
  LatencyHistograms& write_latencies_;
  std::uint64_t salt_;
  std::minstd_rand random_;
  std::uint64_t next_request_id_;
  std::ofstream history_;
  std::list<Request> requests_;  // Repeated after a reconnect.
  std::unique_ptr<nbd_handle, decltype(&nbd_close)> handle_{nullptr, nbd_close};
  bool is_open_ = false;
  bool is_next_write_ = true;
  std::int64_t next_connect_ns_ = 0;
  std::int64_t next_arrival_ns_;
  std::uint64_t scan_offset_ = 0;
  GuestResult result_;
};

// Runs the guests until all have finished.
void run_guests(std::list<LightGuest>& guests);

}  // namespace twinblk
