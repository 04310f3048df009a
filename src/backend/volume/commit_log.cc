#include "backend/volume/commit_log.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace twinblk::stripe {

CommitLog::CommitLog(VolumeId volume_id, StripeStore& store, RootRegister& root_register,
                     Condition& changed, proto::Root root)
    : volume_id_(volume_id),
      store_(store),
      root_register_(root_register),
      changed_(changed),
      root_(std::move(root)),
      next_ordinal_(std::max<std::uint64_t>(root_.next_stripe_ordinal(), 1)) {}

void CommitLog::record_failure(Status status) {
  if (failure_.is_ok()) {
    failure_ = std::move(status);
    changed_.notify_all();
  }
}

Future<Status> CommitLog::publish_root(proto::Root next_root,
                                       std::span<const StripeDescriptor> new_stripes,
                                       std::span<const StoredStripe> record_stripes) {
  CO_RETURN_IF_ERROR(failure_);
  next_root.set_next_stripe_ordinal(next_ordinal_);
  added_stripes_.clear();
  for (const StripeDescriptor& stripe : new_stripes) {
    added_stripes_.push_back(stripe.stored.pointer);
  }
  for (const StoredStripe& stripe : record_stripes) {
    added_stripes_.push_back(stripe.pointer);
  }
  Result<proto::Root> result = co_await root_register_.commit_root(std::move(next_root));
  if (!result.is_ok()) {
    record_failure(result.get_status());
    co_return failure_;
  }
  root_ = std::move(*result);
  changed_.notify_all();
  co_return Status{};
}

Future<Status> CommitLog::confirm_added_stripes() {
  constexpr std::size_t kMaxConcurrentCount = 32;
  std::deque<Future<Status>> confirmations;
  for (std::size_t index = 0; index < added_stripes_.size() || !confirmations.empty();) {
    while (index < added_stripes_.size() && confirmations.size() < kMaxConcurrentCount) {
      confirmations.push_back(store_.confirm_stripe(added_stripes_[index++]));
    }
    const Status status = co_await confirmations.front();
    if (!status.is_ok()) {
      co_return make_error(ErrorCode::kFenced, "volume_id={}: an uncommitted stripe is gone: {}",
                           volume_id_, status);
    }
    confirmations.pop_front();
  }
  co_return Status{};
}

void CommitLog::add_record(const LoadedCommitRecord& loaded) {
  const CommitRecord& record = loaded.record;
  ReplayedRecord replayed{record.number, record.zero_entries.size(), 0, loaded.record_stripes};
  for (const AddedStripe& stripe : record.added_stripes) {
    replayed.entry_count += stripe.descriptor.data_page_count;
  }
  for (const MapEntry& entry : record.zero_entries) {
    replayed.zeroed_block_count += entry.block_count;
  }
  const proto::RootChanges& changes = record.changes;
  replayed.may_remove_state = changes.has_revert() || changes.deletes_volume() ||
                              !changes.deleted_snapshot_ids().empty() ||
                              !changes.removed_references().empty();
  records_.push_back(std::move(replayed));
  applied_version_.reset();
}

std::vector<StoredStripe> CommitLog::record_checkpoint(std::uint64_t record_number) {
  std::vector<StoredStripe> stripes;
  for (; !records_.empty() && records_.front().number <= record_number; records_.pop_front()) {
    std::ranges::copy(records_.front().record_stripes, std::back_inserter(stripes));
  }
  checkpoint_record_number_ = record_number;
  return stripes;
}

std::uint64_t CommitLog::count_replayed_entries() const {
  std::uint64_t count = 0;
  for (const ReplayedRecord& record : records_) {
    count += record.entry_count;
  }
  return count;
}

StripeId CommitLog::allocate_stripe_id() {
  return {volume_id_, Epoch{root_.epoch()}, WriterId{root_.writer_id()}, next_counter_++};
}

Watermark CommitLog::take_watermark() {
  has_uncovered_stripes_ = false;
  return {Epoch{root_.epoch()}, WriterId{root_.writer_id()},
          open_batch_counters_.empty() ? next_counter_ : *open_batch_counters_.begin()};
}

}  // namespace twinblk::stripe
