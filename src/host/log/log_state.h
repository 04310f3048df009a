#pragma once

#include <spdlog/spdlog.h>

#include <cstdint>
#include <map>

#include "base/task_set.h"
#include "host/log/record_index.h"
#include "host/log/segment_table.h"
#include "host/log/write_log.h"
#include "io/device/device.h"
#include "io/loop/event_loop.h"

namespace twinblk::log_internal {

// The state that replay builds and that the parts of a running log share. It outlives them.
struct LogState {
  LogState(EventLoop& event_loop, Device& log_device, const Checkpoint& checkpoint)
      : loop(event_loop),
        device(log_device),
        geometry(checkpoint.geometry),
        format_id(checkpoint.format_id),
        checkpoint_number(checkpoint.number),
        incomplete_writer_ids(checkpoint.incomplete_writer_ids),
        segments(checkpoint) {
    raise_high_water_mark(checkpoint.high_water_mark);
  }
  LogState(const LogState&) = delete;
  LogState& operator=(const LogState&) = delete;

  void raise_high_water_mark(std::uint64_t durable_mark) {
    high_water_mark = std::max(high_water_mark, durable_mark);
    last_assigned_mark = std::max(last_assigned_mark, durable_mark);
  }

  void request_checkpoint() {
    is_checkpoint_requested = true;
    segments.notify_change();
  }

  // These enclose each write of a batch or a checkpoint.
  void record_write_start(TimePoint now) {
    if (pending_write_count++ == 0) {
      write_load.stall_start_time = now;
    }
  }
  void record_write_end(TimePoint now) {
    write_load.stall_start_time = --pending_write_count > 0 ? std::optional(now) : std::nullopt;
  }

  // These enclose each read of records.
  void record_read_start() {
    if (pending_read_count++ == 0) {
      read_stall_start_time = loop.get_time();
    }
  }
  void record_read_end(bool has_returned_data) {
    if (--pending_read_count == 0) {
      read_stall_start_time.reset();
    } else if (has_returned_data) {
      read_stall_start_time = loop.get_time();
    }
  }

  // I4: the first error is permanent.
  void record_write_status(const Status& status) {
    if (!status.is_ok() && device_status.is_ok()) {
      spdlog::error("write log: the cache device failed: {}", status);
      device_status = status;
      segments.notify_change();
    }
  }

  EventLoop& loop;
  Device& device;
  const Geometry geometry;
  const std::uint64_t format_id;
  std::uint64_t checkpoint_number;
  bool is_checkpoint_requested = false;
  // The copy to overwrite first. The other one holds the newest valid checkpoint.
  std::uint64_t first_checkpoint_copy = 0;
  std::uint64_t high_water_mark = 0;
  std::uint64_t last_assigned_mark = 0;
  Status device_status;
  WriteLoad write_load;
  std::uint32_t pending_write_count = 0;
  std::uint32_t pending_read_count = 0;
  std::optional<TimePoint> read_stall_start_time;
  bool is_probing_reads = false;
  // Until a checkpoint of the present state has replaced it.
  std::optional<Checkpoint> replayed_checkpoint;
  std::vector<std::uint64_t> incomplete_writer_ids;
  bool has_atomic_sectors = true;
  SegmentTable segments;
  RecordIndex index{segments};
  // The number of abandoned reads that are still pending, by their record's end and first page.
  std::map<std::pair<std::uint64_t, std::uint64_t>, std::uint32_t> hung_read_counts;
  TaskSet hung_reads;
};

}  // namespace twinblk::log_internal
