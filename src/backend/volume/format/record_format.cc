#include "backend/volume/format/record_format.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "backend/api/root_register.h"

namespace twinblk::stripe {
namespace {

enum class RecordType : std::uint8_t { kCommit = 1, kCheckpoint = 2 };

constexpr std::uint64_t kRunFeature = 1;  // Of a checkpoint.

constexpr std::uint32_t kTailMagic = 0x4c494154;  // "TAIL"
constexpr std::uint16_t kTailVersion = 1;
constexpr std::size_t kFixedFooterSize = 12;
constexpr std::size_t kMaxTailPageCount = 1 + (kBlockSize - kFixedFooterSize) / 4;
constexpr std::uint32_t kMaxUnitCount = 64;
constexpr std::size_t kMinStoredStripeSize = 17;

bool is_valid_stripe(const StoredStripe& stripe) {
  return stripe.pointer.page_count - 1 < kMaxStripePageCount &&
         stripe.code.data_count - 1 < kMaxUnitCount && stripe.code.parity_count <= kMaxUnitCount;
}

// Each stripe of a list is relative to `previous`, which it then replaces.
void write_stored_stripe(ByteWriter& writer, const StoredStripe& stripe, StripeId& previous) {
  const StripeId& id = stripe.pointer.id;
  const bool has_new_writer = id.epoch != previous.epoch || id.writer_id != previous.writer_id;
  writer.write_varint(has_new_writer ? 1 : 0);
  if (has_new_writer) {
    writer.write_varint(to_integer(id.epoch));
    writer.write_fixed(to_integer(id.writer_id));
  }
  writer.write_delta(id.counter, previous.counter);
  writer.write_fixed(to_integer(stripe.pointer.group_id));
  writer.write_varint(stripe.pointer.page_count);
  writer.write_fixed(stripe.pointer.last_page_checksum);
  writer.write_varint(stripe.code.data_count);
  writer.write_varint(stripe.code.parity_count);
  previous = id;
}

StoredStripe read_stored_stripe(ByteReader& reader, StripeId& previous) {
  if (reader.read_varint(1) == 1) {
    previous.epoch = Epoch{reader.read_varint()};
    previous.writer_id = WriterId{reader.read_fixed<std::uint64_t>()};
  }
  previous.counter = reader.read_delta(previous.counter);
  const StoredStripe stripe{{previous, GroupId{reader.read_fixed<std::uint64_t>()},
                             reader.read_varint32(UINT32_MAX), reader.read_fixed<std::uint32_t>()},
                            {reader.read_varint32(UINT32_MAX), reader.read_varint32(UINT32_MAX)}};
  reader.require_condition(is_valid_stripe(stripe));
  return stripe;
}

void write_descriptor(ByteWriter& writer, const StripeDescriptor& stripe,
                      StripeDescriptor& previous) {
  writer.write_varint(to_integer(stripe.ordinal) - to_integer(previous.ordinal));
  write_stored_stripe(writer, stripe.stored, previous.stored.pointer.id);
  writer.write_varint(stripe.data_page_count);
  writer.write_varint(to_integer(stripe.ordinal) - to_integer(stripe.origin));
  writer.write_varint(stripe.key_id ^ previous.key_id);
  previous = stripe;
}

StripeDescriptor read_descriptor(ByteReader& reader, StripeDescriptor& previous) {
  const std::uint64_t previous_ordinal = to_integer(previous.ordinal);
  const std::uint64_t ordinal =
      previous_ordinal + reader.read_varint(kMaxOrdinal - previous_ordinal);
  previous = {Ordinal{ordinal}, read_stored_stripe(reader, previous.stored.pointer.id),
              reader.read_varint32(kMaxDataPageCount),
              Ordinal{ordinal - reader.read_varint(ordinal)},
              reader.read_varint32(UINT32_MAX) ^ previous.key_id};
  reader.require_condition(ordinal > previous_ordinal &&
                           previous.data_page_count < previous.stored.pointer.page_count);
  return previous;
}

// Most bitmaps have the first N pages, which takes only N + 1.
void write_applied_pages(ByteWriter& writer, const PageBitmap& pages) {
  const std::uint32_t count = pages.count_pages();
  const bool is_prefix = pages == PageBitmap::create_full(count);
  writer.write_varint(is_prefix ? count + 1 : 0);
  if (!is_prefix) {
    write_bitmap(writer, pages);
  }
}

PageBitmap read_applied_pages(ByteReader& reader) {
  const std::uint32_t header = reader.read_varint32(kMaxDataPageCount + 1);
  return header == 0 ? read_bitmap(reader) : PageBitmap::create_full(header - 1);
}

ByteWriter start_record(RecordType type, std::uint64_t features) {
  ByteWriter writer;
  writer.write_varint(to_integer(type));
  writer.write_varint(features);
  return writer;
}

// Returns the record's features.
std::uint64_t read_record_header(ByteReader& reader, RecordType type,
                                 std::uint64_t supported_features) {
  reader.require_condition(reader.read_varint() == to_integer(type));
  const std::uint64_t features = reader.read_varint();
  reader.require_support((features & ~supported_features) == 0);
  return features;
}

void write_message(ByteWriter& writer, const google::protobuf::MessageLite& message) {
  const std::string bytes = message.SerializeAsString();
  writer.write_varint(bytes.size());
  writer.write_bytes(std::as_bytes(std::span(bytes)));
}

void read_message(ByteReader& reader, google::protobuf::MessageLite& message) {
  const std::span<const std::byte> bytes = reader.read_bytes(reader.read_varint(INT32_MAX));
  reader.require_condition(bytes.empty() ||
                           message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())));
}

bool is_valid_catalog(const proto::SnapshotCatalog& catalog) {
  bool is_valid = true;
  absl::flat_hash_set<std::uint64_t> ids;
  Generation previous = kFirstGeneration;
  for (const auto& snapshot : catalog.snapshots()) {
    is_valid &= ids.insert(snapshot.id()).second && snapshot.generation() >= previous &&
                snapshot.generation() < kMaxGeneration;
    previous = snapshot.generation();
  }
  for (const auto& reference : catalog.references()) {
    is_valid &= ids.contains(reference.snapshot_id());
  }
  previous = kFirstGeneration;
  for (const auto& range : catalog.hidden_ranges()) {
    is_valid &= range.next_generation() > std::max(previous, range.target_generation()) &&
                range.next_generation() <= kMaxGeneration;
    previous = range.next_generation();
  }
  return is_valid;
}

Bytes encode_tail_payload(const StripeTail& tail) {
  ByteWriter writer;
  writer.write_varint(tail.key_id);
  write_entries(writer, tail.summary);
  writer.write_varint(tail.record_parts.size());
  StripeId previous;
  for (const StoredStripe& part : tail.record_parts) {
    write_stored_stripe(writer, part, previous);
  }
  writer.write_varint(tail.record.size());
  writer.write_bytes(tail.record);
  return writer.take_bytes();
}

std::size_t get_footer_size(std::size_t page_count) {
  return kFixedFooterSize + (page_count - 1) * sizeof(std::uint32_t);
}

StoredStripe decode_stored_stripe(const proto::StripePointer& pointer,
                                  const proto::Root::Code& code) {
  return {decode_stripe_pointer(pointer), {code.data_count(), code.parity_count()}};
}

void encode_stored_stripe(const StoredStripe& stripe, proto::StripePointer& pointer,
                          proto::Root::Code& code) {
  encode_stripe_pointer(stripe.pointer, pointer);
  code.set_data_count(stripe.code.data_count);
  code.set_parity_count(stripe.code.parity_count);
}

}  // namespace

std::optional<BlockData> encode_tail(const StripeTail& tail, std::uint32_t max_page_count) {
  const Bytes payload = encode_tail_payload(tail);
  std::size_t page_count = divide_rounding_up(payload.size(), kBlockSize);
  while (page_count * kBlockSize < payload.size() + get_footer_size(page_count)) {
    ++page_count;
  }
  if (page_count > std::min<std::size_t>(max_page_count, kMaxTailPageCount)) {
    return std::nullopt;
  }
  BlockData pages{.bytes = Buffer::allocate_zeroed(page_count * kBlockSize)};
  const std::span<std::byte> bytes = pages.bytes.get_mutable_bytes();
  std::copy_n(payload.data(), payload.size(), bytes.data());
  ByteWriter footer;
  for (std::size_t page = 0; page + 1 < page_count; ++page) {
    pages.checksums.push_back(compute_block_checksum(bytes.subspan(page * kBlockSize, kBlockSize)));
    footer.write_fixed(pages.checksums.back());
  }
  footer.write_fixed(static_cast<std::uint32_t>(payload.size()));
  footer.write_fixed(static_cast<std::uint16_t>(page_count));
  footer.write_fixed(kTailVersion);
  footer.write_fixed(kTailMagic);
  std::ranges::copy(footer.take_bytes(), bytes.last(get_footer_size(page_count)).begin());
  pages.checksums.push_back(compute_block_checksum(bytes.last(kBlockSize)));
  return pages;
}

Result<TailFooter> decode_tail_footer(std::span<const std::byte> last_page) {
  ByteReader reader(last_page);
  const std::span<const std::byte> start = reader.read_bytes(kBlockSize - kFixedFooterSize);
  TailFooter footer{.payload_size = reader.read_fixed<std::uint32_t>()};
  const std::size_t page_count = reader.read_fixed<std::uint16_t>();
  const auto version = reader.read_fixed<std::uint16_t>();
  reader.require_condition(reader.read_fixed<std::uint32_t>() == kTailMagic);
  reader.require_support(version == kTailVersion);
  reader.require_condition(page_count - 1 < kMaxTailPageCount &&
                           footer.payload_size + get_footer_size(page_count) <=
                               page_count * kBlockSize);
  RETURN_IF_ERROR(reader.get_status("stripe footer"));
  ByteReader checksums(start.last(get_footer_size(page_count) - kFixedFooterSize));
  while (!checksums.is_at_end()) {
    footer.checksums.push_back(checksums.read_fixed<std::uint32_t>());
  }
  return footer;
}

Result<StripeTail> decode_tail_payload(std::span<const std::byte> payload, VolumeId volume_id) {
  ByteReader reader(payload);
  const std::uint32_t key_id = reader.read_varint32(UINT32_MAX);
  StripeTail tail{.summary = read_entries(reader), .key_id = key_id};
  for (std::uint32_t page = 0; page < tail.summary.size(); ++page) {
    const MapEntry& entry = tail.summary[page];
    reader.require_condition(entry.has_data() && get_page(entry.location) == page &&
                             get_ordinal(entry.location) == get_ordinal(tail.summary[0].location));
  }
  tail.record_parts.resize(reader.read_count(kMinStoredStripeSize));
  StripeId previous{volume_id};
  for (StoredStripe& part : tail.record_parts) {
    part = read_stored_stripe(reader, previous);
  }
  const std::span<const std::byte> record = reader.read_bytes(reader.read_varint());
  tail.record.assign(record.begin(), record.end());
  reader.require_condition(reader.is_at_end());
  RETURN_IF_ERROR(reader.get_status("stripe tail"));
  return tail;
}

Bytes encode_commit_record(const CommitRecord& record) {
  ByteWriter writer = start_record(RecordType::kCommit, /*features=*/0);
  writer.write_varint(record.number);
  StripeDescriptor previous;
  writer.write_varint(record.predecessor ? 1 : 0);
  if (record.predecessor) {
    write_stored_stripe(writer, *record.predecessor, previous.stored.pointer.id);
  }
  writer.write_varint(record.added_stripes.size());
  for (const AddedStripe& stripe : record.added_stripes) {
    write_descriptor(writer, stripe.descriptor, previous);
    write_applied_pages(writer, stripe.applied_pages);
  }
  write_applied_pages(writer, record.own_applied_pages);
  writer.write_varint(record.removed_stripes.size());
  for (const Ordinal ordinal : record.removed_stripes) {
    writer.write_varint(to_integer(ordinal));
  }
  write_entries(writer, record.zero_entries);
  writer.write_varint(record.generation);
  writer.write_varint(to_integer(record.sequence));
  write_message(writer, record.changes);
  return writer.take_bytes();
}

Result<CommitRecord> decode_commit_record(std::span<const std::byte> bytes, VolumeId volume_id) {
  ByteReader reader(bytes);
  read_record_header(reader, RecordType::kCommit, /*supported_features=*/0);
  CommitRecord record{.number = reader.read_varint()};
  StripeDescriptor previous{.stored = {.pointer = {.id = {volume_id}}}};
  if (reader.read_varint(1) == 1) {
    record.predecessor = read_stored_stripe(reader, previous.stored.pointer.id);
  }
  record.added_stripes.resize(reader.read_count(kMinStoredStripeSize));
  for (AddedStripe& stripe : record.added_stripes) {
    stripe = {read_descriptor(reader, previous), read_applied_pages(reader)};
    reader.require_condition(stripe.descriptor.has_data());
  }
  record.own_applied_pages = read_applied_pages(reader);
  record.removed_stripes.resize(reader.read_count(1));
  for (Ordinal& ordinal : record.removed_stripes) {
    ordinal = Ordinal{reader.read_varint(kMaxOrdinal)};
  }
  record.zero_entries = read_sorted_entries(reader);
  record.generation = reader.read_varint32(kMaxGeneration - 1);
  record.sequence = Sequence{reader.read_varint()};
  read_message(reader, record.changes);
  reader.require_condition(record.number > 0 && reader.is_at_end() &&
                           std::ranges::none_of(record.zero_entries, &MapEntry::has_data));
  RETURN_IF_ERROR(reader.get_status("commit record"));
  return record;
}

Bytes encode_checkpoint(const Checkpoint& checkpoint) {
  const bool has_runs = !checkpoint.run_pages.empty();
  ByteWriter writer = start_record(RecordType::kCheckpoint, has_runs ? kRunFeature : 0);
  writer.write_varint(checkpoint.record_number);
  writer.write_varint(to_integer(checkpoint.watermark.epoch));
  writer.write_fixed(to_integer(checkpoint.watermark.writer_id));
  writer.write_varint(checkpoint.watermark.counter);
  writer.write_varint(checkpoint.live_stripes.size());
  StripeDescriptor previous;
  for (const StripeDescriptor& stripe : checkpoint.live_stripes) {
    write_descriptor(writer, stripe, previous);
  }
  write_references(writer, checkpoint.index_pages);
  write_references(writer, checkpoint.bitmap_pages);
  write_entries(writer, checkpoint.deferred_entries);
  write_message(writer, checkpoint.catalog);
  if (has_runs) {
    write_references(writer, checkpoint.run_pages);
  }
  return writer.take_bytes();
}

Result<Checkpoint> decode_checkpoint(std::span<const std::byte> bytes, VolumeId volume_id) {
  ByteReader reader(bytes);
  const std::uint64_t features = read_record_header(reader, RecordType::kCheckpoint, kRunFeature);
  Checkpoint checkpoint{
      .record_number = reader.read_varint(),
      .watermark = {Epoch{reader.read_varint()}, WriterId{reader.read_fixed<std::uint64_t>()},
                    reader.read_varint()}};
  checkpoint.live_stripes.resize(reader.read_count(kMinStoredStripeSize));
  StripeDescriptor previous{.stored = {.pointer = {.id = {volume_id}}}};
  for (StripeDescriptor& stripe : checkpoint.live_stripes) {
    stripe = read_descriptor(reader, previous);
  }
  checkpoint.index_pages = read_references(reader);
  checkpoint.bitmap_pages = read_references(reader);
  checkpoint.deferred_entries = read_entries(reader);
  read_message(reader, checkpoint.catalog);
  if ((features & kRunFeature) != 0) {
    checkpoint.run_pages = read_references(reader);
    reader.require_condition(!checkpoint.run_pages.empty() && checkpoint.deferred_entries.empty());
  }
  reader.require_condition(reader.is_at_end() && is_valid_catalog(checkpoint.catalog));
  RETURN_IF_ERROR(reader.get_status("checkpoint"));
  return checkpoint;
}

Status validate_root(const proto::Root& root) {
  constexpr std::uint64_t kFeatures =
      kSnapshotFeature | kLegacyLayerFeature | kParentFeature | kEncryptionFeature | kLossFeature;
  if (root.format_version() != kRootFormatVersion || (root.required_features() & ~kFeatures) != 0) {
    return make_error(ErrorCode::kUnsupported,
                      "volume_id={}: format_version={} with required_features={:#x} needs a later "
                      "version of twinblk",
                      root.volume_id(), root.format_version(), root.required_features());
  }
  for (const std::optional<StoredStripe>& stripe : {get_last_commit(root), get_checkpoint(root)}) {
    if (stripe &&
        (!is_valid_stripe(*stripe) || stripe->pointer.id.volume_id != VolumeId{root.volume_id()})) {
      return make_error(ErrorCode::kCorruption, "volume_id={}: the root names invalid stripe={}",
                        root.volume_id(), stripe->pointer.id);
    }
  }
  if (root.next_stripe_ordinal() > kMaxOrdinal / 2) {
    return make_error(ErrorCode::kCorruption, "volume_id={}: next_stripe_ordinal={} is too high",
                      root.volume_id(), root.next_stripe_ordinal());
  }
  if (root.closed_generation_count() > kMaxGeneration / 2) {
    return make_error(ErrorCode::kCorruption,
                      "volume_id={}: closed_generation_count={} is too high", root.volume_id(),
                      root.closed_generation_count());
  }
  return {};
}

std::optional<StoredStripe> get_last_commit(const proto::Root& root) {
  if (!root.has_last_commit()) {
    return std::nullopt;
  }
  return decode_stored_stripe(root.last_commit(), root.last_commit_code());
}

std::optional<StoredStripe> get_checkpoint(const proto::Root& root) {
  if (!root.has_checkpoint()) {
    return std::nullopt;
  }
  return decode_stored_stripe(root.checkpoint(), root.checkpoint_code());
}

void set_last_commit(proto::Root& root, const StoredStripe& stripe) {
  encode_stored_stripe(stripe, *root.mutable_last_commit(), *root.mutable_last_commit_code());
}

void set_checkpoint(proto::Root& root, const StoredStripe& stripe) {
  encode_stored_stripe(stripe, *root.mutable_checkpoint(), *root.mutable_checkpoint_code());
}

}  // namespace twinblk::stripe
