#include "backend/chunk/client/completed_writes.h"

#include <algorithm>

#include "base/block_ranges.h"

namespace twinblk::backend {
namespace {

constexpr Duration kMinRetention = std::chrono::seconds(1);
// After this many additions, that many writes are examined.
constexpr std::uint64_t kSweepInterval = 64;
constexpr int kSweepCount = 512;

}  // namespace

std::uint32_t CompletedWrites::record_response(const proto::WriteBlocksResponse& response,
                                               TimePoint send_time) {
  const auto [entry, is_new] =
      session_indexes_.try_emplace(response.session_id(), narrow_to_32_bits(poll_times_.size()));
  if (is_new) {
    poll_times_.push_back(TimePoint::min());
  }
  const std::chrono::milliseconds age(std::min(response.poll_age_ms(), placement::kMaxPollAgeMs));
  TimePoint& poll_time = poll_times_[entry->second];
  poll_time = std::max(poll_time, send_time - age);
  return entry->second;
}

void CompletedWrites::add_write(VolumeId volume_id, BlockRange range, const Write& write) {
  IntervalMap<Write>& writes = writes_[volume_id];
  write_count_ -= writes.size();
  assign_range(writes, range, write);
  write_count_ += writes.size();
  if (++addition_count_ % kSweepInterval == 0) {
    erase_expired_writes(write.completion_time);
  }
}

// One replica that restarts compares itself with the others before it serves.
bool CompletedWrites::is_expired(const Write& write, TimePoint now) const {
  const auto lacks_mark = [&](std::uint32_t session_index) {
    return poll_times_[session_index] < write.completion_time + kMarkDelay;
  };
  return now >= write.completion_time + kMinRetention &&
         (write_count_ > max_write_count_ ||
          std::ranges::count_if(write.session_indexes, lacks_mark) <= 1);
}

void CompletedWrites::erase_expired_writes(TimePoint now) {
  int remaining_count = kSweepCount;
  for (auto volume = writes_.lower_bound(sweep_volume_id_); volume != writes_.end();) {
    IntervalMap<Write>& writes = volume->second;
    for (auto write = writes.lower_bound(std::exchange(sweep_block_, 0)); write != writes.end();) {
      if (remaining_count-- == 0) {
        sweep_volume_id_ = volume->first;
        sweep_block_ = write->first;
        return;
      }
      if (is_expired(write->second, now)) {
        write = writes.erase(write);
        --write_count_;
      } else {
        ++write;
      }
    }
    volume = writes.empty() ? writes_.erase(volume) : std::next(volume);
  }
  sweep_volume_id_ = {};
}

template <typename Function>
void CompletedWrites::visit_writes(VolumeId volume_id, BlockRange range, Function visit) const {
  const auto volume = writes_.find(volume_id);
  if (volume == writes_.end()) {
    return;
  }
  for (auto entry = volume->second.lower_bound(narrow_to_32_bits(range.first));
       entry != volume->second.end() && entry->second.first_block < range.get_end(); ++entry) {
    const auto& [last_block, write] = *entry;
    visit(range.intersect({write.first_block, last_block - write.first_block + 1}), write);
  }
}

void CompletedWrites::add_completed_runs(const placement::Geometry& geometry,
                                         proto::ReadBlocksRequest& request) const {
  visit_writes(VolumeId{request.volume_id()}, {request.first_block(), request.block_count()},
               [&](BlockRange part, const Write& write) {
                 proto::VersionRun& run = *request.add_completed_runs();
                 run.set_first_block(narrow_to_32_bits(part.first % geometry.chunk_block_count));
                 run.set_block_count(narrow_to_32_bits(part.count));
                 run.set_epoch(to_integer(write.epoch));
                 run.set_batch_number(write.batch_number);
               });
}

void CompletedWrites::add_missing_ranges(VolumeId volume_id, BlockRange range, bool includes_zeroed,
                                         WrittenRanges& ranges) const {
  std::vector<BlockRange> data_ranges;
  std::vector<BlockRange> zero_ranges;
  visit_writes(volume_id, range, [&](BlockRange part, const Write& write) {
    // Another host may have discarded the data under a later lease.
    if (write.has_data && write.epoch >= ranges.latest_commit.epoch) {
      data_ranges.push_back(part);
    } else if (includes_zeroed) {
      zero_ranges.push_back(part);
    }
  });
  std::ranges::copy(subtract_ranges(zero_ranges, ranges.zeroed), std::back_inserter(data_ranges));
  std::ranges::copy(data_ranges, std::back_inserter(ranges.allocated));
  ranges.allocated = merge_ranges(std::move(ranges.allocated));
  ranges.zeroed = subtract_ranges(ranges.zeroed, ranges.allocated);
}

}  // namespace twinblk::backend
