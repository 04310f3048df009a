#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/checksum.h"
#include "base/future.h"
#include "base/status.h"
#include "stripe/types.h"

namespace twinblk::stripe {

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

  // Completes when the unit is durable. It replaces a damaged unit and keeps an intact one.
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

  // Applies the updates atomically, in call order, and completes when they are durable. They use
  // reserved space (B8).
  virtual Future<Status> write_records(RecordUpdates updates) = 0;
  // The durable records. A damaged record fails the drive; it never reads as absent or as older.
  virtual const std::map<std::string, std::string, std::less<>>& get_records() const = 0;
};

}  // namespace twinblk::stripe
