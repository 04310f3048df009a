#include "backend/conversion/chunk_journal.h"

#include <algorithm>

#include "backend/node/common/sector_errors.h"

namespace twinblk::conversion {
namespace {

using storage::MetadataRead;
using storage::read_metadata;
using storage::read_object;

constexpr std::uint64_t kReplayReadBytes = 128 * kKiB;
constexpr std::uint64_t kSearchBytes = 512 * kKiB;  // Two of the largest entries.

class JournalReader {
 public:
  JournalReader(Device& device, const Superblock& superblock, const RegionLayout& layout)
      : device_(device),
        layout_(layout),
        half_index_(superblock.half_index.value() % 2),
        last_checksum_(superblock.previous_checksum.value()),
        changes_{.last_sequence = superblock.previous_sequence.value()} {}

  Future<Result<JournalChanges>> read_changes();

 private:
  std::uint64_t get_device_offset() const {
    return kSuperblockAreaBytes + half_index_ * layout_.journal_half_bytes + used_bytes_;
  }
  Future<Status> replay_half();
  Status apply_payload(std::span<const std::byte> input);
  Status apply_block(const ChunkRecord& record, const JournaledBlock& block);
  Future<Status> find_lost_entries();

  Device& device_;
  RegionLayout layout_;
  std::uint32_t half_index_;
  std::uint32_t last_checksum_;
  std::uint64_t used_bytes_ = 0;      // Of the current half.
  std::uint64_t buffered_bytes_ = 0;  // Of the current entry.
  // What a successor of a damaged entry would continue: the stored checksum, or the computed one if
  // only that is wrong.
  std::vector<std::uint32_t> damaged_checksums_;
  JournalChanges changes_;
};

Future<Result<JournalChanges>> JournalReader::read_changes() {
  for (int count = 0; count < 2; ++count) {
    Status status = co_await replay_half();
    CO_RETURN_IF_ERROR(status);
    if (used_bytes_ > 0) {
      changes_.has_lost_entries = false;  // The first half ended where this one continues.
      damaged_checksums_.clear();
    }
    status = co_await find_lost_entries();
    CO_RETURN_IF_ERROR(status);
    half_index_ ^= 1;
    used_bytes_ = 0;
  }
  co_return std::move(changes_);
}

Future<Status> JournalReader::replay_half() {
  Buffer unparsed;
  std::uint64_t entry_bytes = kBlockSize;
  while (entry_bytes <= layout_.journal_half_bytes - used_bytes_) {
    if (unparsed.get_size() < entry_bytes) {
      const std::uint64_t size_bytes = std::min(std::max(entry_bytes, kReplayReadBytes),
                                                layout_.journal_half_bytes - used_bytes_);
      Result<MetadataRead> read = co_await read_metadata(device_, get_device_offset(), size_bytes);
      CO_RETURN_IF_ERROR(read);
      unparsed = std::move(read->bytes);
    }
    std::span<const std::byte> input = unparsed.get_bytes();
    JournalEntryHeader header;
    if (!read_object(input, header) || header.sequence.value() <= changes_.last_sequence) {
      break;
    }
    entry_bytes = header.get_entry_bytes();
    if (unparsed.get_size() < entry_bytes) {
      continue;
    }
    input = input.first(header.payload_bytes.value());
    if (header.checksum.value() != header.compute_checksum(input, last_checksum_)) {
      break;
    }
    CO_RETURN_IF_ERROR(apply_payload(input));
    last_checksum_ = header.checksum.value();
    changes_.last_sequence = header.sequence.value();
    used_bytes_ += entry_bytes;
    unparsed = unparsed.get_slice(entry_bytes, unparsed.get_size() - entry_bytes);
    entry_bytes = kBlockSize;
  }
  co_return Status();
}

Status JournalReader::apply_payload(std::span<const std::byte> input) {
  changes_.buffered_pages.clear();
  buffered_bytes_ = 0;
  while (!input.empty()) {
    JournaledRecord header;
    if (!read_object(input, header) ||
        header.block_count.value() > input.size() / sizeof(JournaledBlock) ||
        header.record_index.value() >= layout_.record_capacity) {
      return make_error(ErrorCode::kCorruption, "the journal has a malformed record_index={}",
                        header.record_index.value());
    }
    changes_.records[header.record_index.value()] = header.record;
    if (header.is_table_new != 0) {
      changes_.tables[header.record.table_index.value()] = {.is_new = true};
    }
    for (std::uint32_t index = 0; index < header.block_count.value(); ++index) {
      JournaledBlock block;
      read_object(input, block);
      RETURN_IF_ERROR(apply_block(header.record, block));
    }
  }
  return {};
}

Status JournalReader::apply_block(const ChunkRecord& record, const JournaledBlock& block) {
  const BlockRange slot = layout_.get_slot_pages(record);
  const std::uint32_t buffer_number = block.get_buffer_number();
  if (block.get_block_index() >= slot.count || buffer_number > 2 ||
      (buffer_number != 0 && buffered_bytes_ >= layout_.get_buffer_bytes())) {
    return make_error(ErrorCode::kCorruption,
                      "the journal has a malformed block_index={} of object_id={}",
                      block.get_block_index(), record.object_id.value());
  }
  changes_.tables[record.table_index.value()].blocks.push_back(block);
  if (buffer_number != 0) {
    changes_.buffered_pages[slot.first + block.get_block_index()] =
        (layout_.get_buffer_offset(buffer_number) + buffered_bytes_) / kBlockSize;
    buffered_bytes_ += kBlockSize;
  }
  return {};
}

// An entry was written only after its predecessor was durable.
Future<Status> JournalReader::find_lost_entries() {
  // Guest data in the overwrite buffer must not pass for a damaged entry and its successor.
  const std::uint64_t buffer_start = layout_.journal_half_bytes - layout_.get_buffer_bytes();
  const std::uint64_t end = used_bytes_ > buffer_start ? layout_.journal_half_bytes : buffer_start;
  const std::uint64_t size_bytes = std::min(kSearchBytes, end - used_bytes_);
  if (size_bytes == 0) {
    co_return Status();
  }
  const Result<MetadataRead> read =
      co_await read_metadata(device_, get_device_offset(), size_bytes);
  CO_RETURN_IF_ERROR(read);
  std::uint64_t first_entry_bytes = kBlockSize;
  for (std::uint64_t offset = 0; offset < size_bytes; offset += kBlockSize) {
    std::span<const std::byte> input = read->bytes.get_bytes().subspan(offset);
    JournalEntryHeader header;
    read_object(input, header);
    const bool is_plausible = header.sequence.value() > changes_.last_sequence &&
                              header.payload_bytes.value() <= input.size();
    if (is_plausible) {
      input = input.first(header.payload_bytes.value());
      changes_.has_lost_entries |= std::ranges::any_of(damaged_checksums_, [&](auto checksum) {
        return header.checksum.value() == header.compute_checksum(input, checksum);
      });
      if (offset == 0) {
        first_entry_bytes = header.get_entry_bytes();
        damaged_checksums_.push_back(header.compute_checksum(input, last_checksum_));
      }
    }
    if (is_plausible || offset == 0) {
      damaged_checksums_.push_back(header.checksum.value());
    }
  }
  changes_.has_lost_entries |=
      !read->unreadable_offsets.empty() &&
      read->unreadable_offsets.front() < get_device_offset() + first_entry_bytes;
  co_return Status();
}

}  // namespace

Future<Result<JournalChanges>> read_journal(Device& device, Superblock superblock,
                                            RegionLayout layout) {
  JournalReader reader(device, superblock, layout);
  co_return co_await reader.read_changes();
}

}  // namespace twinblk::conversion
