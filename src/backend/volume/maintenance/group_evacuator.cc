#include "backend/volume/maintenance/group_evacuator.h"

#include <algorithm>

#include "backend/volume/maintenance/checkpointer.h"
#include "backend/volume/maintenance/collector.h"
#include "base/probe.h"

namespace twinblk::stripe {

bool GroupEvacuator::is_closed(const StoredStripe& stripe) const {
  return context_.closed_groups.contains(stripe.pointer.group_id);
}

bool GroupEvacuator::has_closed_record_stripe() const {
  const auto has_closed_stripe = [this](std::span<const StoredStripe> stripes) {
    return std::ranges::any_of(stripes, std::bind_front(&GroupEvacuator::is_closed, this));
  };
  return std::ranges::any_of(context_.commits.get_records(), has_closed_stripe,
                             &ReplayedRecord::record_stripes) ||
         has_closed_stripe(context_.deletions.get_last_checkpoint_stripes());
}

Future<bool> GroupEvacuator::run_step(std::uint64_t max_block_count) {
  const bool is_encrypting =
      context_.cipher && context_.stripes.get_totals().plaintext_page_count > 0;
  if (context_.closed_groups.empty() && !is_encrypting) {
    co_return false;
  }
  const TimePoint now = context_.loop.get_time();
  std::vector<Ordinal> victims;
  std::uint64_t block_count = 0;
  // The units of a failed write, and those whose deletion a drive missed, keep their group from
  // being retired until a checkpoint excludes them.
  bool needs_checkpoint = has_closed_record_stripe() || context_.commits.has_uncovered_stripes() ||
                          has_relocated_ || checkpoint_groups_ != context_.closed_groups;
  const auto add_stripe = [&](const LiveStripe& stripe) {
    const bool needs_encryption =
        is_encrypting && stripe.descriptor.has_data() && stripe.descriptor.key_id == 0;
    if (block_count >= max_block_count ||
        !(needs_encryption || is_closed(stripe.descriptor.stored))) {
      return;
    }
    if (is_collectable(context_, stripe, now)) {
      victims.push_back(stripe.descriptor.ordinal);
      block_count += stripe.live_page_count;
    } else {
      needs_checkpoint |= stripe.retry_time <= now;
    }
  };
  co_await context_.stripes.visit_stripes(context_.loop, add_stripe);
  if (!victims.empty()) {
    COUNT_PROBE("stripe_volume.closed_group_evacuated");
    has_relocated_ = true;
    Victims round{std::move(victims)};
    const CollectionResult result = co_await collect_stripes(context_, std::move(round));
    co_return result != CollectionResult::kNoSpace;
  }
  if (!needs_checkpoint || (checkpoint_groups_ == context_.closed_groups &&
                            checkpoint_record_number_ == context_.commits.get_record_number() &&
                            now < checkpoint_retry_time_)) {
    co_return false;
  }
  has_relocated_ = false;
  checkpoint_groups_ = context_.closed_groups;
  checkpoint_record_number_ = context_.commits.get_record_number();
  checkpoint_retry_time_ = now + context_.options.idle_interval;
  const Status status = co_await write_checkpoint(context_);
  co_return status.is_ok();
}

}  // namespace twinblk::stripe
