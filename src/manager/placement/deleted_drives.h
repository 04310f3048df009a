#pragma once

// The list of recently deleted drives in the table's header. It keeps an operator's flags, so that
// they apply again if the drive returns.

#include <cstdint>
#include <optional>

#include "proto/stripe_placement.pb.h"

namespace twinblk::stripe {

// Returns a record with only id, is_draining and is_removed, or nothing if `header` lacks
// `drive_id`. It is outdated while the table has an entry for the drive.
std::optional<proto::Drive> find_deleted_drive(const proto::GroupTableHeader& header,
                                               std::uint64_t drive_id);

// Replaces the earlier flags of `drive`, and drops the oldest values of a full list.
void record_deleted_drive(proto::GroupTableHeader& header, const proto::Drive& drive);

}  // namespace twinblk::stripe
