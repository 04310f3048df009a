#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "backend/chunk/node/disk_format.h"
#include "io/device/device.h"

namespace twinblk::storage {

// A redo log in two halves. The caller appends to one half while it checkpoints the changes of the
// other. Each entry's checksum continues its predecessor's, so stale entries never replay.
class MetadataJournal {
 public:
  MetadataJournal(Device& device, const DeviceLayout& layout, JournalPosition position)
      : device_(&device),
        half_bytes_(layout.journal_half_bytes),
        capacity_bytes_(half_bytes_ - layout.get_buffer_bytes()),
        half_start_(position),
        end_(position) {}

  void set_device(Device& device) { device_ = &device; }

  // Returns the payloads after the constructor's position, and continues after the last one.
  Future<Result<std::vector<Buffer>>> replay_entries();
  // True if the replay ended at an entry that is unreadable or has a successor, unlike a torn one.
  bool has_lost_entries() const { return has_lost_entries_; }
  // True if replayed entries of an earlier format version occupy an overwrite buffer.
  bool has_replayed_buffer() const { return has_replayed_buffer_; }

  bool has_space(std::size_t payload_bytes) const;
  std::uint64_t get_used_bytes() const { return used_bytes_; }
  double get_used_fraction() const {
    return static_cast<double>(used_bytes_) / static_cast<double>(capacity_bytes_);
  }
  // Completes when the entry is durable. Requires has_space() and no other append in progress.
  Future<Status> append_entry(std::span<const std::byte> payload);
  // Requires that a checkpoint has made the other half obsolete.
  void switch_half();

  const JournalPosition& get_half_start() const { return half_start_; }
  std::uint64_t get_sequence() const { return end_.previous_sequence; }
  // The next entry's sequence will exceed `sequence`.
  void skip_past_sequence(std::uint64_t sequence) {
    skipped_sequence_ = std::max(skipped_sequence_, sequence);
  }

 private:
  std::uint64_t get_device_offset() const {
    return kSuperblockAreaBytes + end_.half_index * half_bytes_ + used_bytes_;
  }
  Future<Status> replay_half(std::vector<Buffer>& payloads);
  Future<Status> find_lost_entries(std::vector<std::uint32_t>& checksums);

  Device* device_;
  std::uint64_t half_bytes_;
  std::uint64_t capacity_bytes_;  // Of a half, without its overwrite buffer.
  JournalPosition half_start_;
  JournalPosition end_;
  std::uint64_t used_bytes_ = 0;
  std::uint64_t skipped_sequence_ = 0;
  bool has_lost_entries_ = false;
  bool has_replayed_buffer_ = false;
};

}  // namespace twinblk::storage
