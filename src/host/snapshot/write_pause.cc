#include "host/snapshot/write_pause.h"

#include "base/probe.h"

namespace twinblk {

Status WritePause::begin_pause(std::uint64_t snapshot_id) {
  if (snapshot_id_ != 0) {
    return make_error(ErrorCode::kConflict, "the writes are paused for snapshot_id={:016x}",
                      snapshot_id_);
  }
  snapshot_id_ = snapshot_id;
  timer_ = release_after_timeout();
  return {};
}

Status WritePause::end_pause(std::uint64_t snapshot_id) {
  if (snapshot_id_ == 0 || snapshot_id != snapshot_id_) {
    return make_error(ErrorCode::kConflict,
                      "the group's hosts did not all answer within timeout_ms={}",
                      kTimeout / std::chrono::milliseconds(1));
  }
  timer_ = {};
  release_writes();
  return {};
}

void WritePause::release_writes() {
  snapshot_id_ = 0;
  written_ranges_.clear();
  released_.notify_all();
  for (Promise<Status>& completion : std::exchange(completions_, {})) {
    COUNT_PROBE("host.write_paused_for_snapshot");
    completion.set_value(Status());
  }
}

Future<> WritePause::release_after_timeout() {
  co_await loop_.sleep_for(kTimeout);
  COUNT_PROBE("host.snapshot_pause_expired");
  release_writes();
}

}  // namespace twinblk
