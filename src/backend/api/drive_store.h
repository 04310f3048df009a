#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "backend/api/types.h"
#include "base/checksum.h"
#include "base/future.h"
#include "base/status.h"

namespace twinblk::qos {
class BackgroundPacer;
}

namespace twinblk::stripe {

// The same on every server and in every release, since servers compare sums of it.
inline std::uint64_t hash_stripe_id(const StripeId& id) {
  std::uint64_t hash = 0;
  for (const std::uint64_t field :
       {to_integer(id.volume_id), to_integer(id.epoch), to_integer(id.writer_id), id.counter}) {
    hash = (hash ^ field) * 0x9E3779B97F4A7C15;
    hash = (hash ^ hash >> 32) * 0xD6E8FEB86659FD93;
    hash ^= hash >> 32;
  }
  return hash;
}

// Of one drive's durable units of one group.
struct GroupSummary {
  std::uint64_t digest = 0;  // The wrapping sum of hash_stripe_id() over the intact ones.
  std::uint64_t unit_count = 0;
  std::uint64_t damaged_unit_count = 0;
  std::uint64_t stored_bytes = 0;
  std::map<std::uint32_t, std::uint64_t> intact_unit_counts;  // By unit index.
};

struct UnitDescriptor {
  StripeId stripe_id;
  GroupId group_id{};
  std::uint32_t unit_index = 0;
  std::uint32_t stripe_page_count = 0;
  std::uint32_t unit_page_count = 0;
  bool is_damaged = false;

  bool operator==(const UnitDescriptor&) const = default;
};

// The units and the small mutable records of one drive, used by one thread. A drive has at most one
// unit of a stripe. Destroying a Future does not cancel its update.
class DriveStore {
 public:
  // An empty value deletes its key.
  using RecordUpdates = std::map<std::string, std::optional<std::string>>;

  virtual ~DriveStore() = default;

  virtual DriveId get_drive_id() const = 0;
  // See proto::DriveStatus.
  virtual std::uint64_t get_session_id() const = 0;
  // The error that has failed the drive, if any (I4).
  virtual Status get_failure() const = 0;
  // As in proto::DriveStatus.
  virtual std::uint64_t get_available_bytes() const = 0;

  // Completes when the unit is durable. It replaces a damaged unit and keeps an intact one.
  // With `unit.is_damaged` the pages may be wrong: they replace a unit only if they match its
  // digest, and a new unit stays damaged until a verified one replaces it.
  // `deadline` orders the device's operations.
  virtual Future<Status> write_unit(UnitDescriptor unit, BufferList pages, BlockChecksums checksums,
                                    SpaceClass space_class, TimePoint deadline) = 0;
  // One device operation, without verification. Fails with kNotFound for an absent unit.
  virtual Future<Result<Buffer>> read_pages(StripeId stripe_id, std::uint32_t first_page,
                                            std::uint32_t page_count, TimePoint deadline) = 0;
  // Verifies the unit's identity and pages. After kCorruption the unit is damaged.
  virtual Future<Result<BlockData>> read_unit(StripeId stripe_id, TimePoint deadline) = 0;
  // It needs no free space, and ignores absent units.
  virtual Future<Status> delete_units(std::vector<StripeId> stripe_ids) = 0;

  // These see only durable units. The lists are sorted by stripe id and start above `after`.
  virtual std::optional<UnitDescriptor> find_unit(const StripeId& stripe_id) const = 0;
  virtual std::vector<UnitDescriptor> list_units(const StripeId& after,
                                                 std::size_t max_count) const = 0;
  virtual std::vector<UnitDescriptor> list_group_units(GroupId group_id, const StripeId& after,
                                                       std::size_t max_count) const = 0;

  // Of the groups that have units.
  virtual const std::map<GroupId, GroupSummary>& get_group_summaries() const = 0;
  // The version that the drive has persisted, or zero.
  virtual std::uint64_t get_group_version(GroupId group_id) const = 0;
  // True for the latest stripes that hosts have deleted since the start, stored here or not.
  virtual bool was_recently_deleted(const StripeId& stripe_id) const = 0;
  // Shared by repair and scrub.
  virtual qos::BackgroundPacer& get_background_pacer() = 0;

  // Applies the updates atomically, in call order, and completes when they are durable. They use
  // reserved space (B8).
  virtual Future<Status> write_records(RecordUpdates updates) = 0;
  // False if the remaining space of the records is needed for catch-up, groups and tombstones.
  virtual bool has_space_for_new_root() const { return true; }
  // The durable records. A damaged record fails the drive; it never reads as absent or as older.
  virtual const std::map<std::string, std::string, std::less<>>& get_records() const = 0;
};

}  // namespace twinblk::stripe
