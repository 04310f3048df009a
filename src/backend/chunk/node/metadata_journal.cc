#include "backend/chunk/node/metadata_journal.h"

#include "backend/node/common/sector_errors.h"
#include "base/checksum.h"
#include "base/probe.h"

namespace twinblk::storage {
namespace {

constexpr std::uint64_t kReplayReadBytes = 128 * kKiB;
constexpr std::uint64_t kSearchBytes = 512 * kKiB;  // Two of the largest entries.

struct EntryHeader {
  LittleUint32 checksum;  // Of the rest of the header and the payload.
  LittleUint32 payload_bytes;
  LittleUint64 sequence;
};

std::uint64_t get_entry_bytes(std::uint64_t payload_bytes) {
  return divide_rounding_up(sizeof(EntryHeader) + payload_bytes, kBlockSize) * kBlockSize;
}

std::uint32_t compute_entry_checksum(const EntryHeader& header, std::span<const std::byte> payload,
                                     std::uint32_t previous_checksum) {
  const auto header_bytes = get_object_bytes(header).subspan(sizeof(header.checksum));
  return compute_crc32c(payload, compute_crc32c(header_bytes, previous_checksum));
}

}  // namespace

Future<Result<std::vector<Buffer>>> MetadataJournal::replay_entries() {
  std::vector<Buffer> payloads;
  Status status = co_await replay_half(payloads);
  CO_RETURN_IF_ERROR(status);
  std::vector<std::uint32_t> checksums;
  status = co_await find_lost_entries(checksums);
  CO_RETURN_IF_ERROR(status);
  const JournalPosition first_half_start = half_start_;
  const std::uint64_t first_half_bytes = used_bytes_;
  switch_half();
  status = co_await replay_half(payloads);
  CO_RETURN_IF_ERROR(status);
  if (used_bytes_ > 0) {
    has_lost_entries_ = false;  // The first half ended where this one continues.
    checksums.clear();
  }
  status = co_await find_lost_entries(checksums);
  CO_RETURN_IF_ERROR(status);
  if (has_lost_entries_) {
    // The entries behind the damage must look stale at the next start.
    skip_past_sequence(end_.previous_sequence + 2 * half_bytes_ / kBlockSize);
  }
  if (used_bytes_ == 0) {
    half_start_ = first_half_start;
    end_.half_index = first_half_start.half_index;
    used_bytes_ = first_half_bytes;
  } else {
    COUNT_PROBE("storage.replayed_unfinished_checkpoint");
  }
  co_return payloads;
}

Future<Status> MetadataJournal::replay_half(std::vector<Buffer>& payloads) {
  Buffer unparsed;
  std::uint64_t entry_bytes = kBlockSize;
  while (entry_bytes <= half_bytes_ - used_bytes_) {
    if (unparsed.get_size() < entry_bytes) {
      const std::uint64_t size_bytes =
          std::min(std::max(entry_bytes, kReplayReadBytes), half_bytes_ - used_bytes_);
      Result<MetadataRead> bytes =
          co_await read_metadata(*device_, get_device_offset(), size_bytes);
      CO_RETURN_IF_ERROR(bytes);
      unparsed = std::move(bytes->bytes);
    }
    std::span<const std::byte> input = unparsed.get_bytes();
    EntryHeader header{};
    if (!read_object(input, header) || header.sequence.value() <= end_.previous_sequence) {
      break;
    }
    const std::uint32_t payload_bytes = header.payload_bytes.value();
    entry_bytes = get_entry_bytes(payload_bytes);
    if (unparsed.get_size() < entry_bytes) {
      continue;
    }
    if (header.checksum.value() !=
        compute_entry_checksum(header, input.first(payload_bytes), end_.previous_checksum)) {
      COUNT_PROBE("storage.torn_journal_entry");
      break;
    }
    payloads.push_back(unparsed.get_slice(sizeof(header), payload_bytes));
    end_.previous_checksum = header.checksum.value();
    end_.previous_sequence = header.sequence.value();
    used_bytes_ += entry_bytes;
    has_replayed_buffer_ |= used_bytes_ > capacity_bytes_;
    unparsed = unparsed.get_slice(entry_bytes, unparsed.get_size() - entry_bytes);
    entry_bytes = kBlockSize;
  }
  co_return Status();
}

// An entry is written only after its predecessor is durable. `checksums` collects what a successor
// of a damaged entry would continue: the stored checksum, or the computed one if only that is
// wrong.
Future<Status> MetadataJournal::find_lost_entries(std::vector<std::uint32_t>& checksums) {
  // Guest data in the overwrite buffer must not pass for a damaged entry and its successor.
  const std::uint64_t end_bytes = used_bytes_ > capacity_bytes_ ? half_bytes_ : capacity_bytes_;
  const std::uint64_t size_bytes = std::min(kSearchBytes, end_bytes - used_bytes_);
  if (size_bytes == 0) {
    co_return Status();
  }
  const Result<MetadataRead> read =
      co_await read_metadata(*device_, get_device_offset(), size_bytes);
  CO_RETURN_IF_ERROR(read);
  std::uint64_t first_entry_bytes = kBlockSize;
  for (std::uint64_t offset = 0; offset < size_bytes; offset += kBlockSize) {
    std::span<const std::byte> input = read->bytes.get_bytes().subspan(offset);
    EntryHeader header{};
    read_object(input, header);
    const bool is_plausible = header.sequence.value() > end_.previous_sequence &&
                              header.payload_bytes.value() <= input.size();
    if (is_plausible) {
      const std::span<const std::byte> payload = input.first(header.payload_bytes.value());
      const auto is_successor = [&](std::uint32_t checksum) {
        return header.checksum.value() == compute_entry_checksum(header, payload, checksum);
      };
      has_lost_entries_ |= std::ranges::any_of(checksums, is_successor);
      if (offset == 0) {
        first_entry_bytes = get_entry_bytes(payload.size());
        checksums.push_back(compute_entry_checksum(header, payload, end_.previous_checksum));
      }
    }
    if (is_plausible || offset == 0) {
      checksums.push_back(header.checksum.value());
    }
  }
  has_lost_entries_ |= !read->unreadable_offsets.empty() &&
                       read->unreadable_offsets.front() < get_device_offset() + first_entry_bytes;
  co_return Status();
}

bool MetadataJournal::has_space(std::size_t payload_bytes) const {
  return used_bytes_ + get_entry_bytes(payload_bytes) <= capacity_bytes_;
}

Future<Status> MetadataJournal::append_entry(std::span<const std::byte> payload) {
  CHECK(has_space(payload.size()), "payload_bytes={}", payload.size());
  EntryHeader header{};
  header.payload_bytes = static_cast<std::uint32_t>(payload.size());
  header.sequence = std::max(end_.previous_sequence, skipped_sequence_) + 1;
  header.checksum = compute_entry_checksum(header, payload, end_.previous_checksum);
  Buffer entry = Buffer::allocate_zeroed(get_entry_bytes(payload.size()));
  std::byte* output = std::copy_n(get_object_bytes(header).data(), sizeof(header),
                                  entry.get_mutable_bytes().data());
  std::copy_n(payload.data(), payload.size(), output);

  Future<Status> write = device_->write(get_device_offset(), {entry}, Durability::kSynced);
  const Status status = co_await write;
  CO_RETURN_IF_ERROR(status);
  end_.previous_checksum = header.checksum.value();
  end_.previous_sequence = header.sequence.value();
  used_bytes_ += entry.get_size();
  co_return Status();
}

void MetadataJournal::switch_half() {
  end_.half_index ^= 1;
  half_start_ = end_;
  used_bytes_ = 0;
}

}  // namespace twinblk::storage
