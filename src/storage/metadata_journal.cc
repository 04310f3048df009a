#include "storage/metadata_journal.h"

#include "base/checksum.h"
#include "base/probe.h"

namespace twinblk::storage {
namespace {

constexpr std::uint64_t kReplayReadBytes = 128 * kKiB;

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
  const JournalPosition first_half_start = half_start_;
  const std::uint64_t first_half_bytes = used_bytes_;
  switch_half();
  status = co_await replay_half(payloads);
  CO_RETURN_IF_ERROR(status);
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
      Result<Buffer> bytes = co_await device_->read(get_device_offset(), size_bytes);
      CO_RETURN_IF_ERROR(bytes);
      unparsed = *std::move(bytes);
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
    unparsed = unparsed.get_slice(entry_bytes, unparsed.get_size() - entry_bytes);
    entry_bytes = kBlockSize;
  }
  co_return Status();
}

bool MetadataJournal::has_space(std::size_t payload_bytes) const {
  return get_entry_bytes(payload_bytes) <= half_bytes_ - used_bytes_;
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
