#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <map>
#include <vector>

#include "backend/api/backend.h"
#include "backend/chunk/placement/placement_map.h"
#include "base/interval_map.h"
#include "proto/storage.pb.h"

namespace twinblk::backend {

// The shard sessions that acknowledged a write, by position in its group. Zero is none.
using SessionIndexes = std::array<std::uint32_t, placement::kMaxReplicaCount>;

// The versions of this client's completed writes, for as long as no manager could tell that their
// replicas were rolled back together. A read names them, and a replica that lacks one refuses it.
// It performs no I/O.
class CompletedWrites {
 public:
  // A manager stores the journal sequence that it has polled within this time.
  static constexpr Duration kMarkDelay = std::chrono::seconds(12);

  struct Write {
    Epoch epoch{};
    std::uint64_t batch_number = 0;
    TimePoint completion_time;
    SessionIndexes session_indexes{};
    bool has_data = false;
    std::uint32_t first_block = 0;  // Set by add_write().
  };

  // Above `max_write_count`, any write that is older than a second may be dropped.
  explicit CompletedWrites(std::size_t max_write_count = 1 << 20)
      : max_write_count_(max_write_count) {}

  // Returns the index of the session that acknowledged a request.
  std::uint32_t record_response(const proto::WriteBlocksResponse& response, TimePoint send_time);
  void add_write(VolumeId volume_id, BlockRange range, const Write& write);
  std::size_t get_write_count() const { return write_count_; }

  // Requires the request's volume and range.
  void add_completed_runs(const placement::Geometry& geometry,
                          proto::ReadBlocksRequest& request) const;
  // Marks the blocks of `range` as allocated whose writes the replicas' `ranges` do not show.
  void add_missing_ranges(VolumeId volume_id, BlockRange range, bool includes_zeroed,
                          WrittenRanges& ranges) const;

 private:
  template <typename Function>
  void visit_writes(VolumeId volume_id, BlockRange range, Function visit) const;
  bool is_expired(const Write& write, TimePoint now) const;
  void erase_expired_writes(TimePoint now);

  std::size_t max_write_count_;
  absl::flat_hash_map<std::uint64_t, std::uint32_t> session_indexes_;  // By session id.
  // By session index: a time at or after which a manager has polled the session.
  std::vector<TimePoint> poll_times_{TimePoint::max()};
  std::map<VolumeId, IntervalMap<Write>> writes_;
  std::size_t write_count_ = 0;
  std::uint64_t addition_count_ = 0;
  // Where erase_expired_writes() continues.
  VolumeId sweep_volume_id_{};
  std::uint32_t sweep_block_ = 0;
};

}  // namespace twinblk::backend
