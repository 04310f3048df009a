#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "base/buffer.h"
#include "base/future.h"
#include "base/status.h"
#include "base/types.h"

namespace twinblk {

inline constexpr std::uint64_t kMaxRequestBytes = 32 * kMiB;

struct ByteRange {
  std::uint64_t offset = 0;
  std::uint64_t size_bytes = 0;

  bool operator==(const ByteRange&) const = default;
  bool overlaps(ByteRange other) const {
    return std::max(offset, other.offset) <
           std::min(offset + size_bytes, other.offset + other.size_bytes);
  }
};

inline constexpr ByteRange kWholeVolume{.size_bytes = kMaxVolumeSizeBytes};

// The blocks that a non-empty byte range touches.
inline BlockRange get_covering_blocks(ByteRange range) {
  const std::uint64_t first = range.offset / kBlockSize;
  return {first, divide_rounding_up(range.offset + range.size_bytes, kBlockSize) - first};
}

inline ByteRange to_byte_range(BlockRange blocks) {
  return {blocks.first * kBlockSize, blocks.get_size_bytes()};
}

// `blocks` must overlap `range`.
inline ByteRange limit_to_blocks(ByteRange range, BlockRange blocks) {
  const std::uint64_t start = std::max(range.offset, blocks.first * kBlockSize);
  const std::uint64_t end =
      std::min(range.offset + range.size_bytes, blocks.get_end() * kBlockSize);
  return {start, end - start};
}

// Applies limit_to_blocks() to each result of `query`.
Future<Result<std::vector<ByteRange>>> convert_to_byte_ranges(
    Future<Result<std::vector<BlockRange>>> query, ByteRange range);

// Identifies the connection or queue that submitted a modification, by an address of its state.
enum class SubmitterId : std::uintptr_t { kNone = 0 };

inline SubmitterId make_submitter_id(const void* address) {
  return SubmitterId{reinterpret_cast<std::uintptr_t>(address)};
}

// An attached volume as a guest protocol sees it, used on the volume's shard. Ranges may have any
// byte alignment; the frontend ensures that they are non-empty and inside the volume, and that a
// read or write is at most kMaxRequestBytes. Requests wait through faults and backpressure. They
// fail with kFenced after the attachment has ended, and with kRefused or kCorruption if data has no
// usable copy.
//
// A completed modification is durable on two hosts, so flush and FUA need no call. Overlapping
// modifications take effect in call order, even if the Future of the earlier one is destroyed.
class BlockVolume {
 public:
  virtual ~BlockVolume() = default;

  virtual std::uint64_t get_size_bytes() const = 0;
  virtual Future<Result<BufferList>> read(ByteRange range) = 0;
  // `data` is retained, so it must have an allocation of its own and must not change.
  virtual Future<Status> write(std::uint64_t offset, Buffer data) = 0;
  // Makes the range read as zeroes and releases its whole blocks. It also implements discard.
  virtual Future<Status> write_zeroes(ByteRange range) = 0;
  // write(), or write_zeroes() if `data` is empty, in a form that can be cancelled.
  virtual Future<Status> modify_range(ByteRange range, Buffer data, SubmitterId /*submitter_id*/) {
    return data.is_empty() ? write_zeroes(range) : write(range.offset, std::move(data));
  }
  // Of the submitter's modifications that overlap `range`, drops all blocks that backpressure has
  // not admitted yet. They fail with kUnavailable once their admitted blocks have taken effect.
  virtual void cancel_waiting_modifications(SubmitterId /*submitter_id*/, ByteRange /*range*/) {}
  // Returns the sorted, disjoint parts of `range` that may hold data; the rest reads as zeroes.
  virtual Future<Result<std::vector<ByteRange>>> find_allocated_ranges(ByteRange range) = 0;

  // The NBD server then refuses modifications. There is no vhost-user export.
  virtual bool is_read_only() const { return false; }
  // Names the earlier state that find_changed_ranges() compares with. Empty if there is none.
  virtual std::string get_dirty_bitmap_name() const { return {}; }
  // Returns the sorted, disjoint parts of `range` that may differ from that state.
  virtual Future<Result<std::vector<ByteRange>>> find_changed_ranges(ByteRange range) {
    return Future<Result<std::vector<ByteRange>>>::make_ready(std::vector{range});
  }

  // Called whenever a guest's vhost-user ring starts, before its first request. It moves a
  // migrating volume to this host; connecting and reading the configuration do not call it.
  virtual void notify_guest_start() {}
  // While it is set, the writes may be those that a stopped guest left in its rings, so they wait
  // for a volume that has migrated and do not take it back.
  virtual void set_guest_possibly_stopped(bool /*is_possibly_stopped*/) {}
  // Completes after get_size_bytes() has grown, and possibly earlier. The size never decreases.
  virtual Future<> wait_for_growth() { return {}; }
  // Completes once get_size_bytes() is at least the size that the other host of a migration may
  // have told the guest. Await it before rejecting a request.
  virtual Future<> refresh_size() { return Future<>::make_ready(); }
  // Records the size that the vhost-user guest was told; zero if that is unknown.
  virtual void set_guest_size_bytes(std::uint64_t /*size_bytes*/) {}
  virtual bool is_migration_destination() const { return false; }
  // On the destination of an open migration, what the source has recorded; otherwise zero.
  virtual std::uint64_t get_incoming_guest_size_bytes() const { return 0; }
};

// Serves one BlockVolume to guests until it is destroyed.
class Export {
 public:
  virtual ~Export() = default;

  // True while a client is connected that would wait for the export to return if it ended.
  virtual bool has_connections() const { return false; }
  // True while a client is connected whose requests would never complete without the export.
  virtual bool has_dependent_guest() const { return false; }
  // Why a guest is not served although the volume is; empty if there is no such guest.
  virtual std::string describe_guest_problem() const { return {}; }
  // I11 for a request of the other host of a migration. After false, try again later.
  virtual bool may_peer_access(ByteRange /*range*/) { return true; }
  // Call it before the destruction if no later process will serve this export.
  virtual void notify_end() {}
};

}  // namespace twinblk
