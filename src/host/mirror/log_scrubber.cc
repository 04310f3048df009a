#include "host/mirror/log_scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>
#include <utility>
#include <vector>

#include "base/probe.h"

namespace twinblk {
namespace {

// Most records are trimmed long before this, so a healthy log costs no read.
constexpr Duration kPassInterval = std::chrono::seconds(30);
constexpr Duration kRereadInterval = std::chrono::seconds(2);
// The pause after a record, absolute and relative to its read time.
constexpr Duration kMinPause = std::chrono::milliseconds(2);
constexpr Duration kMaxPause = std::chrono::seconds(2);
constexpr int kIdleFactor = 20;

struct RecordRun {
  RecordKey first;
  Sequence last;
};

std::vector<RecordRun> list_runs(const WriteLog& log) {
  std::vector<RecordRun> runs;
  for (const VolumeId volume_id : log.list_volumes()) {
    for (const FragmentContents& fragment : log.list_fragments(volume_id)) {
      for (const SequenceRange& range : fragment.ranges) {
        runs.push_back({{volume_id, fragment.epoch, range.first}, range.last});
      }
    }
  }
  return runs;
}

// Newest first: once a record has been freed, so have the older ones.
Future<> scrub_run(EventLoop& loop, WriteLog& log, RecordRun run) {
  RecordKey key = run.first;
  for (key.sequence = run.last; key.sequence >= run.first.sequence;
       key.sequence = key.sequence - 1) {
    const std::optional<RecordHeader> header = log.find_header(key);
    if (!header) {
      co_return;
    }
    const TimePoint start_time = loop.get_time();
    if (!header->is_zero) {
      const Result<BlockData> data = co_await log.read(key, header->range);
      if (!data.is_ok()) {
        COUNT_PROBE("mirror.scrub_found_damage");
        spdlog::warn("the scrub found a bad record in the write log: {}", data.get_status());
      }
    }
    const Duration pause = kIdleFactor * (loop.get_time() - start_time);
    co_await loop.sleep_for(std::clamp(pause, kMinPause, kMaxPause));
  }
}

// A successful read clears the mark. No repair does that for a record without another copy, whose
// volume a transient error would otherwise refuse.
Future<> reread_damaged_records(EventLoop& loop, WriteLog& log) {
  while (true) {
    co_await loop.sleep_for(kRereadInterval);
    for (const VolumeId volume_id : log.list_volumes()) {
      for (const FragmentContents& fragment : log.list_fragments(volume_id)) {
        for (const Sequence sequence : fragment.damaged) {
          const RecordKey key{volume_id, fragment.epoch, sequence};
          if (const std::optional<RecordHeader> header = log.find_header(key)) {
            std::ignore = co_await log.read(key, header->range);
            co_await loop.sleep_for(kMinPause);
          }
        }
      }
    }
  }
}

}  // namespace

Future<> scrub_log(EventLoop& loop, WriteLog& log) {
  const Future<> rereads = reread_damaged_records(loop, log);
  while (log.get_device_status().is_ok()) {
    const std::vector<RecordRun> runs = list_runs(log);
    co_await loop.sleep_for(kPassInterval);
    for (const RecordRun& run : runs) {
      co_await scrub_run(loop, log, run);
    }
  }
}

}  // namespace twinblk
