#include "backend/volume/map/stripe_search.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <deque>
#include <functional>
#include <map>
#include <ranges>
#include <utility>

#include "backend/volume/map/map_loading_steps.h"
#include "base/probe.h"

namespace twinblk::stripe {
namespace {

constexpr std::size_t kMaxConcurrentReadCount = 16;

struct FoundStripe {
  std::optional<StripeDescriptor> data;
  std::optional<LoadedCommitRecord> record;
  std::optional<Checkpoint> checkpoint;
};

// A stripe of map pages or with a part of a record has nothing that can be decoded alone.
Status ignore_undecodable(const Status& status) {
  return is_loss(status) || status.get_code() == ErrorCode::kUnsupported ? Status() : status;
}

Future<Result<FoundStripe>> read_listed_stripe(StripeStore& store, ListedStripe listed) {
  FoundStripe found;
  const Result<StoredStripe> stored = co_await store.recover_pointer(listed);
  if (is_loss(stored.get_status())) {
    co_return std::move(found);
  }
  CO_RETURN_IF_ERROR(stored);
  const Result<StripeTail> tail = co_await read_tail(store, stored->pointer, Traffic::kGuestRead);
  CO_RETURN_IF_ERROR(ignore_undecodable(tail.get_status()));
  if (tail.is_ok() && !tail->summary.empty()) {
    const Ordinal ordinal = get_ordinal(tail->summary[0].location);
    found.data = {ordinal, *stored, narrow_to_32_bits(tail->summary.size()), ordinal, tail->key_id};
  }
  if (!tail.is_ok() || tail->record.empty()) {
    co_return std::move(found);
  }
  Result<LoadedCommitRecord> record =
      co_await read_commit_record(store, *stored, Traffic::kGuestRead);
  CO_RETURN_IF_ERROR(ignore_undecodable(record.get_status()));
  if (record.is_ok()) {
    found.record = *std::move(record);
    co_return std::move(found);
  }
  Result<LoadedCheckpoint> loaded =
      co_await read_checkpoint(store, stored->pointer, Traffic::kGuestRead);
  CO_RETURN_IF_ERROR(ignore_undecodable(loaded.get_status()));
  if (loaded.is_ok()) {
    found.checkpoint = std::move(loaded->checkpoint);
  }
  co_return std::move(found);
}

// Visits the selected stripes from the newest one on, while `visit_stripe` returns true.
Future<Status> visit_stripes(StripeStore& store,
                             std::function<bool(const ListedStripe&)> is_selected,
                             std::function<bool(const StripeId&, FoundStripe)> visit_stripe) {
  Result<StripeListing> listing = co_await store.list_stripes();
  CO_RETURN_IF_ERROR(listing);
  std::vector<ListedStripe>& stripes = listing->stripes;
  std::erase_if(stripes, std::not_fn(is_selected));
  std::deque<std::pair<StripeId, Future<Result<FoundStripe>>>> reads;
  for (; !stripes.empty() || !reads.empty(); reads.pop_front()) {
    for (; !stripes.empty() && reads.size() < kMaxConcurrentReadCount; stripes.pop_back()) {
      reads.emplace_back(stripes.back().id, read_listed_stripe(store, stripes.back()));
    }
    Result<FoundStripe> found = co_await reads.front().second;
    CO_RETURN_IF_ERROR(found);
    if (!visit_stripe(reads.front().first, *std::move(found))) {
      break;
    }
  }
  co_return Status();
}

// The surviving stripes after a checkpoint.
class RecordCollector {
 public:
  RecordCollector(const Checkpoint& checkpoint, std::vector<LoadedCommitRecord> known_records)
      : first_number_(checkpoint.record_number + 1), known_records_(std::move(known_records)) {
    for (const StripeDescriptor& stripe : checkpoint.live_stripes) {
      used_ordinals_.insert(stripe.ordinal);
    }
    std::ranges::for_each(known_records_, std::bind_front(&RecordCollector::use_ordinals, this));
  }

  // Call it in descending order of `id`.
  void add_stripe(const StripeId& id, FoundStripe found) {
    if (found.data) {
      data_stripes_.push_back(*found.data);
    }
    const std::uint64_t end_number =
        known_records_.empty() ? UINT64_MAX : known_records_.front().record.number;
    // Of several attempts to write one record, only the last can be committed.
    if (found.record && found.record->record.number >= first_number_ &&
        found.record->record.number < end_number &&
        !records_.contains(found.record->record.number)) {
      use_ordinals(*found.record);
      last_sequence_ = std::max(last_sequence_, found.record->record.sequence);
      const std::uint64_t number = found.record->record.number;
      records_.emplace(number, std::pair(id, *std::move(found.record)));
    }
  }

  Sequence get_last_sequence() const { return last_sequence_; }

  // `ends_in_gap` is true if the record that follows all those of add_stripe() is missing.
  std::vector<LoadedCommitRecord> take_records(bool ends_in_gap) {
    // An uncommitted stripe's ordinal is used again by a later one.
    std::erase_if(data_stripes_, [this](const StripeDescriptor& stripe) {
      return !used_ordinals_.insert(stripe.ordinal).second;
    });
    std::uint64_t next_number = first_number_;
    for (auto& [number, found] : records_) {
      if (number != next_number) {
        fill_gap(found.first);
      }
      next_number = number + 1;
      last_epoch_ = found.first.epoch;
      output_.push_back(std::move(found.second));
    }
    if (known_records_.empty() ? ends_in_gap
                               : known_records_.front().record.number != next_number) {
      fill_gap(std::nullopt);
    }
    std::ranges::move(known_records_, std::back_inserter(output_));
    return std::move(output_);
  }

 private:
  void use_ordinals(const LoadedCommitRecord& loaded) {
    for (const AddedStripe& stripe : loaded.record.added_stripes) {
      used_ordinals_.insert(stripe.descriptor.ordinal);
    }
  }

  // A commit adds only stripes of its own epoch that precede its record.
  void fill_gap(std::optional<StripeId> end_id) {
    for (; !data_stripes_.empty() && (!end_id || data_stripes_.back().stored.pointer.id < *end_id);
         data_stripes_.pop_back()) {
      const StripeDescriptor& stripe = data_stripes_.back();
      if (stripe.stored.pointer.id.epoch >= last_epoch_) {
        COUNT_PROBE("stripe_volume.unnamed_stripe_salvaged");
        output_.emplace_back().record.added_stripes.push_back(
            {stripe, PageBitmap::create_full(stripe.data_page_count)});
      }
    }
  }

  const std::uint64_t first_number_;
  std::vector<LoadedCommitRecord> known_records_;
  std::map<std::uint64_t, std::pair<StripeId, LoadedCommitRecord>> records_;  // By number.
  std::vector<StripeDescriptor> data_stripes_;                                // Newest first.
  absl::flat_hash_set<Ordinal> used_ordinals_;
  Sequence last_sequence_{};  // Of records_.
  Epoch last_epoch_{};        // Of the last record in output_.
  std::vector<LoadedCommitRecord> output_;
};

// Returns the stripe that ends in the record. It is written after the others.
StripeId get_record_id(const LoadedCommitRecord& loaded) {
  StripeId id;
  for (const StoredStripe& stripe : loaded.record_stripes) {
    id = std::max(id, stripe.pointer.id);
  }
  for (const AddedStripe& stripe : loaded.record.added_stripes) {
    id = std::max(id, stripe.descriptor.stored.pointer.id);
  }
  return id;
}

}  // namespace

Future<Result<std::optional<Checkpoint>>> search_checkpoint(StripeStore& store) {
  std::optional<Checkpoint> checkpoint;
  Future<Status> visit = visit_stripes(
      store, [](const ListedStripe&) { return true; },
      [&checkpoint](const StripeId&, FoundStripe found) {
        checkpoint = std::move(found.checkpoint);
        return !checkpoint;
      });
  const Status status = co_await visit;
  CO_RETURN_IF_ERROR(status);
  co_return std::move(checkpoint);
}

Future<Result<std::vector<LoadedCommitRecord>>> search_records(
    StripeStore& store, const Checkpoint& checkpoint, std::vector<LoadedCommitRecord> known_records,
    std::optional<StripeId> last_id, Sequence destaged_sequence) {
  RecordCollector collector(checkpoint, std::move(known_records));
  const auto is_selected = [&](const ListedStripe& stripe) {
    return !checkpoint.watermark.covers_stripe(stripe.id) && (!last_id || stripe.id <= *last_id);
  };
  Future<Status> visit =
      visit_stripes(store, is_selected, [&collector](const StripeId& id, FoundStripe found) {
        collector.add_stripe(id, std::move(found));
        return true;
      });
  const Status status = co_await visit;
  CO_RETURN_IF_ERROR(status);
  co_return collector.take_records(/*ends_in_gap=*/last_id ||
                                   collector.get_last_sequence() < destaged_sequence);
}

// A record names only a committed predecessor. The last one has no such proof, and a holder may
// have ended before it committed that. But the holder of the lost record had not, and a holder
// repeats a failed record with the same blocks and snapshots.
Future<Result<std::vector<LoadedCommitRecord>>> search_preceding_records(
    StripeStore& store, const Checkpoint& checkpoint, std::vector<LoadedCommitRecord> known_records,
    StripeId lost_id) {
  Result<std::vector<LoadedCommitRecord>> found =
      co_await search_records(store, checkpoint, std::move(known_records), lost_id, Sequence{});
  CO_RETURN_IF_ERROR(found);
  std::vector<LoadedCommitRecord> records;
  bool is_last_replaced = false;
  for (LoadedCommitRecord& loaded : *found) {
    if (loaded.record.number != checkpoint.record_number + records.size() + 1 ||
        get_record_id(loaded) >= lost_id) {
      break;
    }
    const std::optional<StoredStripe>& predecessor = loaded.record.predecessor;
    is_last_replaced = !records.empty() &&
                       (!predecessor || predecessor->pointer.id != get_record_id(records.back()));
    if (is_last_replaced) {
      break;
    }
    records.push_back(std::move(loaded));
  }
  if (!records.empty()) {
    const StripeId last_id = get_record_id(records.back());
    if (is_last_replaced || last_id.epoch != lost_id.epoch ||
        last_id.writer_id != lost_id.writer_id) {
      records.pop_back();
    }
  }
  co_return std::move(records);
}

}  // namespace twinblk::stripe
