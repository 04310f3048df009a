#include "backend/volume/stripe_batch.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/backoff.h"
#include "base/probe.h"
#include "base/work_counters.h"

namespace twinblk::stripe {
namespace {

using std::chrono::milliseconds;

constexpr std::size_t kMaxConcurrentWriteCount = 8;
// The caller of write_with_record() excludes other commits, including those that free space (B8).
constexpr Duration kRecordWriteTimeout = std::chrono::seconds(5);
// A refusal can come from an outdated choice, so other groups get their turn.
constexpr int kMaxSpaceRefusalCount = 3;
// The store remembers a full drive for a second, and the next attempt has to find that.
constexpr Duration kMaxSpaceRetryDelay = milliseconds(250);

Future<Result<StoredStripe>> attempt_write(VolumeContext& context, std::vector<BlockData> pages,
                                           StripeWriteOptions options) {
  return context.store.write_stripe(context.commits.allocate_stripe_id(), std::move(pages),
                                    options);
}

void record_failed_write(VolumeContext& context, const Status& status) {
  COUNT_PROBE("stripe_volume.failed_stripe_write");
  spdlog::debug("volume_id={}: a stripe write failed: {}", context.options.volume_id, status);
  context.commits.record_failed_write();
  if (status.get_code() == ErrorCode::kFenced || status.get_code() == ErrorCode::kCorruption) {
    context.commits.record_failure(status);
  }
}

Future<Result<StoredStripe>> write_pages(VolumeContext& context, std::vector<BlockData> pages,
                                         StripeWriteOptions options) {
  Backoff backoff(milliseconds(1), milliseconds(1000));
  int refusal_count = 0;
  while (context.commits.get_failure().is_ok()) {
    Result<StoredStripe> stored = co_await attempt_write(context, pages, options);
    if (stored.is_ok()) {
      co_return std::move(stored);
    }
    record_failed_write(context, stored.get_status());
    Duration delay = backoff.take_delay();
    if (stored.get_status().get_code() == ErrorCode::kNoSpace) {
      if (options.fails_without_space && ++refusal_count == kMaxSpaceRefusalCount) {
        co_return std::move(stored);
      }
      delay = std::min(delay, kMaxSpaceRetryDelay);
    }
    co_await context.loop.sleep_for(delay);
  }
  co_return context.commits.get_failure();
}

BlockData encode_required_tail(const StripeTail& tail) {
  std::optional<BlockData> pages =
      encode_tail(tail, kMaxStripePageCount - narrow_to_32_bits(tail.summary.size()));
  CHECK(pages.has_value(), "a tail with record_bytes={} is too large", tail.record.size());
  return std::move(*pages);
}

void count_written_stripe(StripeBatch::Contents contents, std::uint32_t page_count) {
  if (contents == StripeBatch::Contents::kGuestBlocks) {
    add_work_count(WorkKind::kDestagedStripes);
    add_work_count(WorkKind::kDestagedStripeBlocks, page_count);
  } else if (contents == StripeBatch::Contents::kRelocatedBlocks) {
    add_work_count(WorkKind::kRelocatedBlocks, page_count);
  } else if (contents == StripeBatch::Contents::kMapPages) {
    add_work_count(WorkKind::kWrittenMapPages, page_count);
  }
}

}  // namespace

StripeBuffer::StripeBuffer(VolumeContext& context)
    : context_(context), ordinal_(context.commits.allocate_ordinal()) {
  context_.unwritten_stripes[ordinal_] = this;
}

StripeBuffer::~StripeBuffer() {
  context_.unwritten_stripes.erase(ordinal_);
  context_.memory.remove_buffer_usage(summary_.size() * kBlockSize);
}

std::span<const MapEntry> StripeBuffer::append_blocks(std::uint64_t first_block,
                                                      Generation generation, BlockData data) {
  first_pages_.push_back(get_page_count());
  for (const std::uint32_t checksum : data.checksums) {
    summary_.push_back({narrow_to_32_bits(first_block++), 1,
                        make_location(ordinal_, get_page_count()), checksum, generation});
  }
  context_.memory.add_buffer_usage(data.checksums.size() * kBlockSize);
  pieces_.push_back(std::move(data));
  return std::span(summary_).subspan(first_pages_.back());
}

BlockData StripeBuffer::get_page(std::uint32_t page) const {
  const auto first_page = std::ranges::upper_bound(first_pages_, page) - 1;
  return pieces_[static_cast<std::size_t>(first_page - first_pages_.begin())].get_slice(
      page - *first_page, 1);
}

StripeBatch::StripeBatch(VolumeContext& context, Contents contents)
    : context_(context), contents_(contents), open_batch_(context.commits) {}

void StripeBatch::select_key(std::uint32_t key_id) {
  if (key_id == key_id_) {
    return;
  }
  if (open_stripe_) {
    other_open_stripes_[key_id_] = std::move(open_stripe_);
  }
  key_id_ = key_id;
  if (auto stripe = other_open_stripes_.extract(key_id)) {
    open_stripe_ = std::move(stripe.mapped());
  }
}

std::uint32_t StripeBatch::get_free_page_count() const {
  return context_.options.stripe_data_page_count -
         (open_stripe_ ? open_stripe_->get_page_count() : 0);
}

StripeBuffer& StripeBatch::get_open_stripe() {
  if (!open_stripe_) {
    open_stripe_ = std::make_unique<StripeBuffer>(context_);
  }
  return *open_stripe_;
}

void StripeBatch::append_blocks(std::uint64_t first_block, Generation generation, BlockData data,
                                Overlay& changes) {
  CHECK(data.checksums.size() <= get_free_page_count() && data.key_id == key_id_);
  for (const MapEntry& entry :
       get_open_stripe().append_blocks(first_block, generation, std::move(data))) {
    changes.assign_entry(entry);
  }
  close_stripe_if_full();
}

PageReference StripeBatch::append_map_page(std::uint64_t first_key, Buffer page) {
  const MapEntry entry =
      get_open_stripe()
          .append_blocks(0, kBaseGeneration, BlockData::from_bytes(std::move(page)))
          .front();
  close_stripe_if_full();
  return {first_key, entry.location, entry.checksum};
}

Future<> StripeBatch::wait_for_capacity() {
  while (write_count_ > (context_.memory.has_spare_buffers() ? kMaxConcurrentWriteCount : 1)) {
    co_await write_completed_.wait();
  }
}

Future<> StripeBatch::wait_for_writes() {
  while (write_count_ > 0) {
    co_await write_completed_.wait();
  }
}

void StripeBatch::close_stripe_if_full() {
  if (get_free_page_count() == 0) {
    writes_.add_task(write_buffer(std::move(open_stripe_), origin_));
  }
}

void StripeBatch::close_stripe() {
  for (auto& [key_id, stripe] : std::exchange(other_open_stripes_, {})) {
    writes_.add_task(write_buffer(std::move(stripe), origin_));
  }
  if (open_stripe_) {
    writes_.add_task(write_buffer(std::move(open_stripe_), origin_));
  }
}

StripeDescriptor StripeBatch::record_write(const StripeBuffer& buffer, const StoredStripe& stored,
                                           Ordinal origin) {
  context_.stripes.add_pointer(buffer.get_ordinal(), stored.pointer, buffer.get_key_id());
  count_written_stripe(contents_, buffer.get_page_count());
  return {buffer.get_ordinal(), stored,
          contents_ == Contents::kMapPages ? 0 : buffer.get_page_count(),
          std::min(origin, buffer.get_ordinal()), buffer.get_key_id()};
}

Future<> StripeBatch::write_buffer(std::unique_ptr<StripeBuffer> buffer, Ordinal origin) {
  if (!status_.is_ok()) {
    co_return;
  }
  std::vector<BlockData> pages = buffer->get_pieces();
  if (contents_ != Contents::kMapPages) {
    pages.push_back(
        encode_required_tail({.summary = buffer->get_summary(), .key_id = buffer->get_key_id()}));
  }
  StripeWriteOptions options;
  if (contents_ != Contents::kGuestBlocks) {
    options = {contents_ == Contents::kBaseBlocks ? SpaceClass::kDestage : SpaceClass::kReserved,
               Traffic::kBackground, fails_without_space(), group_id_};
  }
  ++write_count_;
  const Result<StoredStripe> stored = co_await write_pages(context_, std::move(pages), options);
  if (stored.is_ok()) {
    written_stripes_.insert(std::ranges::upper_bound(written_stripes_, buffer->get_ordinal(), {},
                                                     &StripeDescriptor::ordinal),
                            record_write(*buffer, *stored, origin));
  } else if (status_.is_ok()) {
    status_ = stored.get_status();
  }
  --write_count_;
  write_completed_.notify_all();
}

Future<> StripeBatch::delete_written_stripes() {
  co_await wait_for_writes();
  std::vector<StripePointer> pointers;
  for (const StripeDescriptor& stripe : std::exchange(written_stripes_, {})) {
    context_.stripes.remove_pointer(stripe.ordinal);
    pointers.push_back(stripe.stored.pointer);
  }
  co_await context_.store.delete_stripes(std::move(pointers));
}

Future<Result<StripeDescriptor>> StripeBatch::write_with_record(Bytes record) {
  CO_RETURN_IF_ERROR(context_.commits.get_failure());
  const StripeTail contents{
      .summary = open_stripe_->get_summary(), .record = std::move(record), .key_id = key_id_};
  std::optional<BlockData> tail =
      encode_tail(contents, kMaxStripePageCount - open_stripe_->get_page_count());
  if (!tail) {
    co_return make_error(ErrorCode::kNoSpace, "record_bytes={} exceeds the stripe",
                         contents.record.size());
  }
  std::vector<BlockData> pages = open_stripe_->get_pieces();
  pages.push_back(std::move(*tail));
  Future<Result<StoredStripe>> write = attempt_write(context_, std::move(pages), {});
  const Result<StoredStripe> stored =
      co_await limit_duration(context_.loop, kRecordWriteTimeout, std::move(write));
  if (!stored.is_ok()) {
    record_failed_write(context_, stored.get_status());
    co_return stored.get_status();
  }
  const std::unique_ptr<StripeBuffer> buffer = std::move(open_stripe_);
  co_return record_write(*buffer, *stored, origin_);
}

Future<Result<std::vector<StoredStripe>>> write_record(VolumeContext& context, Bytes record,
                                                       Traffic traffic, bool fails_without_space) {
  const std::size_t part_size = context.options.stripe_data_page_count * kRecordBytesPerPage;
  const StripeWriteOptions options{SpaceClass::kReserved, traffic, fails_without_space};
  std::vector<StoredStripe> stripes;
  for (std::span<const std::byte> remainder = record; !remainder.empty();) {
    const std::span<const std::byte> part = remainder.first(std::min(part_size, remainder.size()));
    remainder = remainder.subspan(part.size());
    StripeTail tail{.record = Bytes(part.begin(), part.end())};
    if (remainder.empty()) {
      tail.record_parts = stripes;
    } else {
      COUNT_PROBE("stripe_volume.divided_record");
    }
    std::vector<BlockData> pages(1, encode_required_tail(tail));
    const Result<StoredStripe> stored = co_await write_pages(context, std::move(pages), options);
    CO_RETURN_IF_ERROR(stored);
    stripes.push_back(*stored);
  }
  co_return std::move(stripes);
}

}  // namespace twinblk::stripe
