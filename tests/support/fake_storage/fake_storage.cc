#include "support/fake_storage/fake_storage.h"

#include <algorithm>
#include <utility>

namespace twinblk::stripe {
namespace {

constexpr std::uint32_t kMaxOperationPageCount = 32;
constexpr std::uint32_t kRootReplicaCount = 3;
constexpr Duration kPollInterval = std::chrono::milliseconds(10);

bool generate_bool(EventLoop& loop, double probability) {
  return static_cast<double>(loop.generate_random() >> 11) * 0x1p-53 < probability;
}

Future<> sleep_half_delay(EventLoop& loop, const FakeStorage& storage) {
  const auto limit = static_cast<std::uint64_t>(storage.max_delay.count() / 2) + 1;
  return loop.sleep_for(Duration(loop.generate_random() % limit));
}

proto::Root create_empty_root(VolumeId volume_id) {
  proto::Root root;
  root.set_format_version(kRootFormatVersion);
  root.set_volume_id(to_integer(volume_id));
  return root;
}

void store_root(FakeStorage& storage, proto::Root root) {
  root.set_epoch(to_integer(storage.fence_epoch));
  root.set_writer_id(to_integer(storage.fence_writer_id));
  storage.root = std::move(root);
  storage.counters.device_write_count += kRootReplicaCount;
  storage.counters.device_write_bytes += kRootReplicaCount * kBlockSize;
  if (storage.observe_root) {
    storage.observe_root();
  }
}

FakeStripe create_stripe(const StripeId& id, const std::vector<BlockData>& pages) {
  FakeStripe stripe;
  for (const BlockData& data : pages) {
    for (std::size_t index = 0; index < data.checksums.size(); ++index) {
      stripe.pages.push_back(data.get_slice(index, 1));
    }
  }
  const auto page_count = static_cast<std::uint32_t>(stripe.pages.size());
  CHECK(page_count > 0 && page_count <= kMaxStripePageCount, "page_count={}", page_count);
  stripe.stored.pointer = {id, GroupId{1 + id.counter % 7}, page_count,
                           stripe.pages.back().checksums[0]};
  return stripe;
}

// Returns false if the stripe exceeds the limit of its class.
bool choose_code(const FakeStorage& storage, StripeWriteOptions options, StoredStripe& stored) {
  const std::uint32_t page_count = stored.pointer.page_count;
  stored.code =
      page_count < storage.policy.min_coded_page_count ? ErasureCode{} : storage.policy.usual_code;
  const std::uint64_t limit_bytes = options.space_class == SpaceClass::kDestage
                                        ? storage.destage_limit_bytes
                                        : storage.reserved_limit_bytes;
  return storage.raw_bytes + stored.code.get_raw_bytes(page_count) <= limit_bytes;
}

void store_stripe(FakeStorage& storage, FakeStripe stripe) {
  const auto [pointer, code] = stripe.stored;
  storage.raw_bytes += code.get_raw_bytes(pointer.page_count);
  ++storage.counters.stripe_write_count;
  storage.counters.device_write_bytes += code.get_raw_bytes(pointer.page_count);
  storage.counters.device_write_count +=
      code.get_unit_count() *
      divide_rounding_up(code.get_unit_page_count(pointer.page_count), kMaxOperationPageCount);
  for (std::size_t page = 0; storage.shares_equal_pages && page < stripe.pages.size(); ++page) {
    Buffer& bytes = stripe.pages[page].bytes;
    const bool is_equal =
        page > 0 && stripe.pages[page].checksums == stripe.pages[page - 1].checksums;
    bytes = is_equal ? stripe.pages[page - 1].bytes : Buffer::copy_from(bytes.get_bytes());
  }
  stripe.units.assign(code.get_unit_count(), UnitState::kIntact);
  storage.stripes.emplace(pointer.id, std::move(stripe));
}

void count_read(FakeCounters& counters, const StoredStripe& stored, const PageRun& run) {
  const std::uint32_t unit_page_count = stored.code.get_unit_page_count(stored.pointer.page_count);
  const auto end = static_cast<std::uint32_t>(run.first_page + run.checksums.size());
  for (std::uint32_t page = run.first_page; page < end; ++counters.device_read_count) {
    page = std::min(page + kMaxOperationPageCount, (page / unit_page_count + 1) * unit_page_count);
  }
  counters.device_read_bytes += run.checksums.size() * kBlockSize;
}

Result<std::vector<Buffer>> read_runs(FakeStorage& storage, const StripePointer& pointer,
                                      const std::vector<PageRun>& runs) {
  const auto found = storage.stripes.find(pointer.id);
  if (found == storage.stripes.end() || found->second.stored.pointer != pointer) {
    return make_error(ErrorCode::kNotFound, "stripe={} has no unit", pointer.id);
  }
  const FakeStripe& stripe = found->second;
  std::vector<Buffer> buffers;
  std::uint32_t page = 0;
  // Runs of a unit that are this close share a device operation. The client's limit is higher,
  // which gives fewer operations and more bytes (journal/decisions/long-spans.md).
  constexpr std::uint32_t kMaxGapPageCount = 2;
  const std::uint32_t unit_page_count = stripe.stored.code.get_unit_page_count(pointer.page_count);
  PageRun joined;
  for (const PageRun& run : runs) {
    CHECK(run.first_page >= page && !run.checksums.empty() &&
          run.first_page + run.checksums.size() <= pointer.page_count);
    joined.first_page = joined.checksums.empty() ? run.first_page : joined.first_page;
    const std::size_t end_page = run.first_page + run.checksums.size();
    joined.checksums.resize(end_page - joined.first_page);
    if (&run == &runs.back() || (&run + 1)->first_page > end_page + kMaxGapPageCount ||
        (&run + 1)->first_page / unit_page_count != (end_page - 1) / unit_page_count) {
      count_read(storage.counters, stripe.stored, std::exchange(joined, {}));
    }
    page = run.first_page;
    BufferList pages;
    for (const std::uint32_t checksum : run.checksums) {
      if (stripe.unreadable_pages.contains(page) || stripe.pages[page].checksums[0] != checksum) {
        return make_error(ErrorCode::kCorruption, "stripe={} page={} is damaged", pointer.id, page);
      }
      pages.push_back(stripe.pages[page++].bytes);
    }
    buffers.push_back(concatenate_buffers(pages));
  }
  return buffers;
}

}  // namespace

FakeStorage::FakeStorage(VolumeId id) : volume_id(id), root(create_empty_root(id)) {}

void FakeStorage::erase_stripe(const StripeId& id) {
  if (const auto found = stripes.find(id); found != stripes.end()) {
    const StoredStripe& stored = found->second.stored;
    raw_bytes -= stored.code.get_raw_bytes(stored.pointer.page_count);
    ++counters.deleted_stripe_count;
    stripes.erase(found);
  }
}

Future<Result<StoredStripe>> FakeStripeStore::write_stripe(StripeId id,
                                                           std::vector<BlockData> pages,
                                                           StripeWriteOptions options) {
  CHECK(storage_.attempted_ids.insert(id).second, "stripe={} is written twice", id);
  FakeStripe stripe = create_stripe(id, pages);
  for (const BlockData& page : stripe.pages) {
    if (compute_block_checksum(page.bytes.get_bytes()) != page.checksums[0]) {
      co_return make_error(ErrorCode::kCorruption, "stripe={} has a wrong checksum", id);
    }
  }
  co_await sleep_half_delay(loop_, storage_);
  while (true) {
    const bool has_space = choose_code(storage_, options, stripe.stored);
    if (has_space && !(storage_.is_write_blocked && storage_.is_write_blocked(options))) {
      break;
    }
    if (!has_space && options.fails_without_space) {
      co_return make_error(ErrorCode::kNoSpace, "stripe={} exceeds the limit", id);
    }
    co_await loop_.sleep_for(kPollInterval);
  }
  const StoredStripe stored = stripe.stored;
  const bool has_failed = generate_bool(loop_, storage_.write_failure_probability);
  if (!has_failed || generate_bool(loop_, 0.5)) {
    store_stripe(storage_, std::move(stripe));
  }
  co_await sleep_half_delay(loop_, storage_);
  if (has_failed) {
    ++storage_.counters.failed_write_count;
    co_return make_error(ErrorCode::kTimeout, "stripe={}: injected write failure", id);
  }
  co_return stored;
}

Future<Result<std::vector<Buffer>>> FakeStripeStore::read_pages(StripePointer stripe,
                                                                std::vector<PageRun> runs,
                                                                Traffic traffic) {
  co_await sleep_half_delay(loop_, storage_);
  while (storage_.is_read_blocked && storage_.is_read_blocked(traffic)) {
    co_await loop_.sleep_for(kPollInterval);
  }
  Result<std::vector<Buffer>> result = read_runs(storage_, stripe, runs);
  co_await sleep_half_delay(loop_, storage_);
  co_return std::move(result);
}

Future<Status> FakeStripeStore::confirm_stripe(StripePointer stripe) {
  const auto entry = storage_.stripes.find(stripe.id);
  if (entry == storage_.stripes.end()) {
    co_return make_error(ErrorCode::kNotFound, "stripe_id={} is not stored", stripe.id);
  }
  ++entry->second.confirmation_count;
  co_return Status();
}

Future<> FakeStripeStore::delete_stripes(std::vector<StripePointer> stripes) {
  co_await sleep_half_delay(loop_, storage_);
  for (const StripePointer& stripe : stripes) {
    if (!generate_bool(loop_, storage_.delete_failure_probability)) {
      storage_.erase_stripe(stripe.id);
    }
  }
  co_await sleep_half_delay(loop_, storage_);
}

Future<Result<StripeHealth>> FakeStripeStore::verify_stripe(StripePointer stripe) {
  co_await sleep_half_delay(loop_, storage_);
  const auto found = storage_.stripes.find(stripe.id);
  if (found == storage_.stripes.end()) {
    StripeHealth health;
    health.units.assign(health.code.get_unit_count(), UnitState::kMissing);
    co_return health;
  }
  co_return StripeHealth{found->second.stored.code, found->second.units};
}

Future<Result<StripeListing>> FakeStripeStore::list_stripes() {
  co_await sleep_half_delay(loop_, storage_);
  StripeListing listing;
  for (const auto& [id, stripe] : storage_.stripes) {
    const auto& [pointer, code] = stripe.stored;
    listing.stripes.push_back(
        {id, pointer.group_id, code.get_unit_count(), code.get_raw_bytes(pointer.page_count)});
  }
  co_return listing;
}

Future<Result<StoredStripe>> FakeStripeStore::recover_pointer(ListedStripe stripe) {
  co_await sleep_half_delay(loop_, storage_);
  const auto found = storage_.stripes.find(stripe.id);
  if (found == storage_.stripes.end()) {
    co_return make_error(ErrorCode::kCorruption, "stripe={} has no unit", stripe.id);
  }
  co_return found->second.stored;
}

Future<> FakeRootRegister::wait_for_root() {
  co_await sleep_half_delay(loop_, storage_);
  while (storage_.is_root_blocked) {
    co_await loop_.sleep_for(kPollInterval);
  }
}

Future<Status> FakeRootRegister::create_root(proto::Root initial_root) {
  co_await wait_for_root();
  if (!storage_.root) {
    storage_.root = create_empty_root(storage_.volume_id);
    storage_.root->MergeFrom(initial_root);
    set_required_features(*storage_.root);
  }
  co_return Status{};
}

Future<Result<proto::Root>> FakeRootRegister::acquire_root(Epoch epoch,
                                                           RootRequirement requirement) {
  co_await wait_for_root();
  if (epoch <= storage_.fence_epoch) {
    co_return make_error(ErrorCode::kFenced, "epoch={} is not above fence_epoch={}", epoch,
                         storage_.fence_epoch);
  }
  writer_id_ = WriterId{loop_.generate_random() | 1};
  storage_.fence_epoch = epoch;
  storage_.fence_writer_id = writer_id_;
  if (!storage_.root || !get_root_version(*storage_.root).satisfies_anchor(requirement.anchor) ||
      Sequence{storage_.root->destaged_sequence()} < requirement.trim_sequence) {
    co_return make_error(ErrorCode::kRefused, "the root is missing or older than its anchor");
  }
  store_root(storage_, *storage_.root);
  proto::Root root = *storage_.root;
  co_await sleep_half_delay(loop_, storage_);
  co_return std::move(root);
}

Future<Result<proto::Root>> FakeRootRegister::commit_root(proto::Root root) {
  if (commit_check_) {
    const Status status = co_await commit_check_();
    CO_RETURN_IF_ERROR(status);
  }
  co_await wait_for_root();
  if (writer_id_ != storage_.fence_writer_id) {
    co_return make_error(ErrorCode::kFenced, "the root has fence_epoch={}", storage_.fence_epoch);
  }
  root.set_commit_number(storage_.root->commit_number() + 1);
  ++storage_.counters.root_commit_count;
  store_root(storage_, root);
  root = *storage_.root;
  co_await sleep_half_delay(loop_, storage_);
  co_return std::move(root);
}

Future<Result<proto::Root>> FakeRootRegister::read_root() {
  co_await wait_for_root();
  if (!storage_.root) {
    co_return make_error(ErrorCode::kRefused, "the root is missing");
  }
  co_return *storage_.root;
}

}  // namespace twinblk::stripe
