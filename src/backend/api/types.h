#pragma once

// Identifiers and geometry of the stripe backend.

#include <compare>
#include <cstdint>
#include <utility>

#include "base/root_version.h"
#include "base/types.h"
#include "proto/stripe.pb.h"

namespace twinblk::stripe {

// A stripe is an array of pages of kBlockSize bytes: guest blocks, map pages and their summary.
inline constexpr std::uint32_t kMaxStripePageCount = 1056;

// Each is random and not zero. A writer id belongs to one fence of one epoch (B4).
enum class WriterId : std::uint64_t {};
enum class GroupId : std::uint64_t {};
enum class DriveId : std::uint64_t {};

constexpr std::uint64_t format_as(WriterId value) { return to_integer(value); }
constexpr std::uint64_t format_as(GroupId value) { return to_integer(value); }
constexpr std::uint64_t format_as(DriveId value) { return to_integer(value); }

// Never reused (B1).
struct StripeId {
  VolumeId volume_id{};
  Epoch epoch{};
  WriterId writer_id{};
  std::uint64_t counter = 0;

  auto operator<=>(const StripeId&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const StripeId& id) {  // NOLINT(*-identifier-naming)
    return Hash::combine(std::move(hash), id.volume_id, id.epoch, id.writer_id, id.counter);
  }
};

// All that is needed to read and verify a stripe: its last page leads to the other checksums.
struct StripePointer {
  StripeId id;
  GroupId group_id{};
  std::uint32_t page_count = 0;
  std::uint32_t last_page_checksum = 0;

  bool operator==(const StripePointer&) const = default;
};

// Replication is a code with one data unit. All units of a stripe have the same size. Data unit i
// holds the pages from i * get_unit_page_count(), and zeroes fill the last ones.
struct ErasureCode {
  std::uint32_t data_count = 1;
  std::uint32_t parity_count = 2;

  std::uint32_t get_unit_count() const { return data_count + parity_count; }
  std::uint32_t get_unit_page_count(std::uint32_t stripe_page_count) const {
    return static_cast<std::uint32_t>(divide_rounding_up(stripe_page_count, data_count));
  }
  std::uint64_t get_raw_bytes(std::uint32_t stripe_page_count) const {
    return std::uint64_t{get_unit_page_count(stripe_page_count)} * get_unit_count() * kBlockSize;
  }

  bool operator==(const ErasureCode&) const = default;
};

// Which part of a drive's free space a write may use (B8).
enum class SpaceClass : std::uint8_t {
  kDestage,   // No reserve.
  kReserved,  // Commit records, checkpoints, and collection that frees more than it writes.
  kRepair,    // The reserve for rebuilt units.
};

inline StripeId decode_stripe_id(const proto::StripeId& id) {
  return {VolumeId{id.volume_id()}, Epoch{id.epoch()}, WriterId{id.writer_id()}, id.counter()};
}

inline void encode_stripe_id(const StripeId& id, proto::StripeId& message) {
  message.set_volume_id(to_integer(id.volume_id));
  message.set_epoch(to_integer(id.epoch));
  message.set_writer_id(to_integer(id.writer_id));
  message.set_counter(id.counter);
}

inline StripePointer decode_stripe_pointer(const proto::StripePointer& pointer) {
  return {decode_stripe_id(pointer.id()), GroupId{pointer.group_id()}, pointer.page_count(),
          pointer.last_page_checksum()};
}

inline void encode_stripe_pointer(const StripePointer& pointer, proto::StripePointer& message) {
  encode_stripe_id(pointer.id, *message.mutable_id());
  message.set_group_id(to_integer(pointer.group_id));
  message.set_page_count(pointer.page_count);
  message.set_last_page_checksum(pointer.last_page_checksum);
}

}  // namespace twinblk::stripe

template <>
struct fmt::formatter<twinblk::stripe::StripeId> : fmt::formatter<fmt::string_view> {
  template <typename Context>
  auto format(const twinblk::stripe::StripeId& id, Context& context) const {
    return fmt::format_to(context.out(), "{}/{}/{:x}/{}", id.volume_id, id.epoch,
                          twinblk::to_integer(id.writer_id), id.counter);
  }
};
