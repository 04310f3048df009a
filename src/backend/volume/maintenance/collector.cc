#include "backend/volume/maintenance/collector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "backend/volume/committer.h"
#include "backend/volume/maintenance/leaf_merger.h"
#include "base/probe.h"

namespace twinblk::stripe {
namespace {

// journal/decisions/stripe-collection.md has the measurements behind these.
// The garbage may exceed its allowance by this part of it, and these stripes.
constexpr double kMaxExcessFraction = 0.2;
constexpr double kMaxExcessStripeCount = 16;
// The blocks of up to this many full stripes are sorted together, as one group.
constexpr std::uint32_t kSortedStripeCount = 8;
// One group is read while the previous one is written, so even a short round has several.
constexpr std::uint64_t kMinGroupCount = 3;
constexpr std::size_t kMaxConcurrentVictimCount = 64;

struct LiveBlock {
  MapEntry entry;
  Buffer bytes;
  std::uint32_t key_id = 0;

  std::pair<Generation, std::uint32_t> get_position() const {
    return {entry.generation, entry.first_block};
  }
};

struct VictimBlocks {
  std::vector<LiveBlock> blocks;  // Sorted by position.
  Status status;                  // An error if some live block is not in `blocks`.
};

// Uncommitted changes do not count, since a crash drops them (B3).
bool is_live_entry(const VolumeContext& context, const LiveStripe& stripe, const MapEntry& entry) {
  return stripe.live_pages.has_page(get_page(entry.location)) &&
         !context.map.committed.find_location(entry) &&
         context.map.tree->deferred.find_location(entry).value_or(entry.location) == entry.location;
}

Future<VictimBlocks> read_live_blocks(VolumeContext& context, const LiveStripe& stripe) {
  VictimBlocks result;
  const Result<std::vector<MapEntry>> summary =
      co_await limit_duration(context.loop, kBackgroundReadTimeout,
                              read_summary(context.store, stripe.descriptor, Traffic::kBackground));
  if (!summary.is_ok()) {
    result.status = summary.get_status();
    co_return std::move(result);
  }
  co_await context.loop.yield_to_requests();
  std::vector<RunRequest> requests;
  std::vector<MapEntry> live_entries;
  requests.reserve(stripe.live_page_count);
  live_entries.reserve(stripe.live_page_count);
  for (const MapEntry& entry : *summary) {
    if (is_live_entry(context, stripe, entry)) {
      requests.push_back(
          {stripe.descriptor.stored.pointer, {get_page(entry.location), {entry.checksum}}});
      live_entries.push_back(entry);
    }
  }
  std::vector<Result<Buffer>> pages =
      co_await read_runs(context.store, std::move(requests), Traffic::kBackground,
                         context.loop.sleep_for(kBackgroundReadTimeout));
  co_await context.loop.yield_to_requests();
  result.blocks.reserve(live_entries.size());
  for (std::size_t index = 0; index < pages.size(); ++index) {
    if (pages[index].is_ok()) {
      result.blocks.push_back(
          {live_entries[index], *std::move(pages[index]), stripe.descriptor.key_id});
    } else {
      result.status = pages[index].get_status();
    }
  }
  if (!std::ranges::is_sorted(result.blocks, {}, &LiveBlock::get_position)) {
    std::ranges::sort(result.blocks, {}, &LiveBlock::get_position);
  }
  co_return std::move(result);
}

// The reads of one group of victims. Their memory counts as used while it exists.
class GroupRead {
 public:
  GroupRead(VolumeContext& context, std::span<const Ordinal> victims)
      : context_(context), victims_(victims) {
    for (const Ordinal ordinal : victims) {
      const LiveStripe& stripe = *context.stripes.find_stripe(ordinal);
      buffer_bytes_ += stripe.live_page_count * kBlockSize;
      reads_.push_back(read_live_blocks(context, stripe));
    }
    context.memory.add_buffer_usage(buffer_bytes_);
  }
  GroupRead(const GroupRead&) = delete;
  GroupRead& operator=(const GroupRead&) = delete;
  ~GroupRead() { context_.memory.remove_buffer_usage(buffer_bytes_); }

  std::span<const Ordinal> get_victims() const { return victims_; }
  Future<VictimBlocks>& get_read(std::size_t index) { return reads_[index]; }
  Future<> wait_for_reads() {
    for (Future<VictimBlocks>& read : reads_) {
      co_await wait_for_any(read);
    }
  }

 private:
  VolumeContext& context_;
  std::span<const Ordinal> victims_;
  std::uint64_t buffer_bytes_ = 0;
  std::vector<Future<VictimBlocks>> reads_;
};

class CollectionRound {
 public:
  CollectionRound(VolumeContext& context, GroupId target_group_id)
      : context_(context), batch_(context, StripeBatch::Contents::kRelocatedBlocks) {
    batch_.set_group(target_group_id);
  }

  Future<CollectionResult> collect_victims(std::span<const Ordinal> victims) {
    co_await relocate_victims(victims);
    if (relocations_.is_empty() && emptied_stripes_.empty()) {
      co_return context_.commits.get_failure().is_ok() ? CollectionResult::kFreedSpace
                                                       : CollectionResult::kNoGain;
    }
    const Status status =
        co_await commit_relocations(context_, batch_, relocations_, emptied_stripes_);
    if (!status.is_ok() && context_.commits.get_failure().is_ok()) {
      COUNT_PROBE("stripe_volume.collection_without_space");
      co_await batch_.delete_written_stripes();
      co_return CollectionResult::kNoSpace;
    }
    uncommitted_gain_count_ = 0;
    update_destage_credit();
    std::uint64_t written_bytes = 0;
    for (const StripeDescriptor& stripe : batch_.get_written_stripes()) {
      written_bytes += stripe.get_raw_bytes();
    }
    COUNT_PROBE("stripe_volume.collection");
    co_return status.is_ok() && written_bytes < victim_bytes_ ? CollectionResult::kFreedSpace
                                                              : CollectionResult::kNoGain;
  }

 private:
  Future<> relocate_victims(std::span<const Ordinal> victims) {
    std::uint64_t block_count = 0;
    for (const Ordinal ordinal : victims) {
      block_count += context_.stripes.find_stripe(ordinal)->live_page_count;
    }
    std::unique_ptr<GroupRead> next;
    while ((next || !victims.empty()) && context_.commits.get_failure().is_ok() &&
           batch_.get_status().is_ok()) {
      update_destage_credit();
      const std::unique_ptr<GroupRead> group =
          next ? std::exchange(next, nullptr) : read_next_group(victims, block_count);
      co_await group->wait_for_reads();
      if (!victims.empty() && context_.memory.has_spare_buffers()) {
        next = read_next_group(victims, block_count);
      }
      co_await relocate_blocks(*group);
    }
  }

  // Removes the group from the start of `victims`.
  std::unique_ptr<GroupRead> read_next_group(std::span<const Ordinal>& victims,
                                             std::uint64_t round_block_count) {
    const std::uint64_t stripe_size = context_.options.stripe_data_page_count;
    const std::uint64_t max_block_count =
        std::clamp(round_block_count / kMinGroupCount, stripe_size,
                   stripe_size * (context_.memory.has_spare_buffers() ? kSortedStripeCount : 1));
    std::size_t count = 0;
    for (std::uint64_t block_count = 0; count < victims.size() && block_count < max_block_count &&
                                        count < kMaxConcurrentVictimCount;) {
      block_count += context_.stripes.find_stripe(victims[count++])->live_page_count;
    }
    return std::make_unique<GroupRead>(context_,
                                       std::exchange(victims, victims.subspan(count)).first(count));
  }

  // Near the limit of the garbage, destage may write what remains below it. Above the limit, as
  // after a fall of the allowance, it may write half of what collection frees. Parity is no excess:
  // the guest has no part in stripes whose code has become too narrow.
  void update_destage_credit() {
    const double allowance =
        context_.garbage.get_allowance(context_.store.get_policy().garbage_allowance);
    const double live_count = context_.garbage.estimate_live_page_count();
    const double max_excess_count = kMaxExcessFraction * allowance * live_count +
                                    kMaxExcessStripeCount * context_.options.stripe_data_page_count;
    const double remaining_count =
        (1 + allowance) * live_count + max_excess_count +
        static_cast<double>(uncommitted_gain_count_) -
        static_cast<double>(context_.stripes.get_totals().data_unit_page_count);
    if (remaining_count < max_excess_count / 2) {
      COUNT_PROBE("stripe_volume.collection_behind");
      context_.destage_throttle.add_credit(freed_page_count_ / 2,
                                           static_cast<std::int64_t>(remaining_count));
    } else {
      context_.destage_throttle.remove_limit();
    }
    freed_page_count_ = 0;
  }

  Future<> relocate_blocks(GroupRead& group) {
    const std::span<const Ordinal> victims = group.get_victims();
    std::vector<std::vector<LiveBlock>> block_lists;
    std::size_t block_count = 0;
    double origin_sum = 0;
    for (std::size_t index = 0; index < victims.size(); ++index) {
      VictimBlocks victim = group.get_read(index).take_value();
      LiveStripe& stripe = *context_.stripes.find_stripe(victims[index]);
      record_victim(stripe, victim);
      origin_sum += static_cast<double>(to_integer(stripe.descriptor.origin)) *
                    static_cast<double>(victim.blocks.size());
      block_count += victim.blocks.size();
      if (!victim.blocks.empty()) {
        block_lists.push_back(std::move(victim.blocks));
      }
    }
    if (block_count == 0) {
      co_return;
    }
    batch_.set_origin(
        Ordinal{static_cast<std::uint64_t>(origin_sum / static_cast<double>(block_count))});
    co_await append_in_order(block_lists);
  }

  // Merges the sorted lists in slices, since one sort of all blocks would delay guests' reads.
  Future<> append_in_order(std::vector<std::vector<LiveBlock>>& block_lists) {
    std::vector<std::span<LiveBlock>> heap(block_lists.begin(), block_lists.end());
    const auto get_position = [](std::span<LiveBlock> blocks) {
      return blocks.front().get_position();
    };
    std::ranges::make_heap(heap, std::greater(), get_position);
    for (std::size_t index = 0; !heap.empty(); ++index) {
      std::ranges::pop_heap(heap, std::greater(), get_position);
      LiveBlock& block = heap.back().front();
      heap.back() = heap.back().subspan(1);
      if (heap.back().empty()) {
        heap.pop_back();
      } else {
        std::ranges::push_heap(heap, std::greater(), get_position);
      }
      append_block(std::move(block));
      if (index % kSliceLength == 0) {
        co_await batch_.wait_for_capacity();
        co_await context_.loop.yield_to_requests();
      }
    }
  }

  void append_block(LiveBlock block) {
    BlockData data{std::move(block.bytes), {block.entry.checksum}, block.key_id};
    if (data.key_id == 0 && context_.cipher) {
      data = BlockData::from_bytes(
          context_.cipher->encrypt_buffer(block.entry.first_block, std::move(data.bytes)));
      data.key_id = context_.cipher->get_key().id;
    }
    batch_.select_key(data.key_id);
    batch_.append_blocks(block.entry.first_block, block.entry.generation, std::move(data),
                         relocations_);
  }

  void record_victim(LiveStripe& stripe, const VictimBlocks& victim) {
    victim_bytes_ += stripe.descriptor.get_raw_bytes();
    if (victim.status.is_ok()) {
      emptied_stripes_.push_back(stripe.descriptor.ordinal);
      // A wider code frees space too.
      const double raw_factor = get_raw_bytes_per_page(stripe.descriptor.stored.code) /
                                get_raw_bytes_per_page(context_.store.get_policy().usual_code);
      freed_page_count_ +=
          static_cast<std::int64_t>(std::max(raw_factor, 1.0) * stripe.descriptor.data_page_count) -
          std::ssize(victim.blocks);
      uncommitted_gain_count_ += stripe.descriptor.data_page_count - victim.blocks.size();
    } else {
      COUNT_PROBE("stripe_volume.kept_unreadable_stripe");
      spdlog::warn("volume_id={}: cannot collect stripe={}: {}", context_.options.volume_id,
                   stripe.descriptor.stored.pointer.id, victim.status);
      stripe.retry_time = context_.loop.get_time() + context_.options.idle_interval;
    }
  }

  VolumeContext& context_;
  StripeBatch batch_;
  Overlay relocations_;
  std::vector<Ordinal> emptied_stripes_;
  std::uint64_t victim_bytes_ = 0;
  std::int64_t freed_page_count_ = 0;         // Since the last update of destage's credit.
  std::uint64_t uncommitted_gain_count_ = 0;  // The dead pages of emptied_stripes_.
};

}  // namespace

Future<CollectionResult> collect_stripes(VolumeContext& context, Victims victims) {
  CollectionRound round(context, victims.target_group_id);
  co_return co_await round.collect_victims(victims.ordinals);
}

}  // namespace twinblk::stripe
