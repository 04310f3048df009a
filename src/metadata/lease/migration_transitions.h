#pragma once

// The rules for the migration in a volume's record. Like those of lease_transitions.h, they perform
// no I/O.
//
//   PREPARED --> MOVED --> RETURNING      The volume is attached to the destination in MOVED,
//      |          | |        | |          RETURNING and COMPLETED.
//      |          | +--------|-+--> COMPLETED
//      +----------+----------+----> ABORTED

#include <cstdint>
#include <string>

#include "base/status.h"
#include "proto/control.pb.h"
#include "proto/metadata.pb.h"

namespace twinblk {

// Set in the id of every export, except those that release 0.1.0 created.
inline constexpr std::uint64_t kUniqueExportFlag = std::uint64_t{1} << 63;

// The id of an export that is created at `epoch`. A volume never repeats an epoch.
constexpr std::uint64_t make_export_id(std::uint64_t epoch) { return epoch | kUniqueExportFlag; }

// Returns "VOLUME_ID-EPOCH", both in hexadecimal, which no other export has. On a host whose
// machine was replaced, every export has "VOLUME_ID-EPOCH-MACHINE_GENERATION".
std::string format_export_instance(std::uint64_t volume_id, std::uint64_t export_id,
                                   std::uint64_t machine_generation = 0);

// True while the source and the destination both export the volume.
bool is_migration_open(const proto::Migration& migration);

// Identifies the export that `host` must have; zero if it must have none. An export keeps its id
// when a migration moves the attachment to or from it.
std::uint64_t get_export_id(const proto::VolumeRecord& record, const std::string& host);

// Replaces the previous migration, which is neither PREPARED nor RETURNING. The volume is attached
// to another host than `destination`.
void prepare_migration(proto::VolumeRecord& record, const std::string& destination);

// Returns the volume to the source, unless the destination has an open fragment. In that case the
// phase becomes RETURNING, and the seal of that fragment decides. Requires an open migration.
void cancel_migration(proto::VolumeRecord& record);

// Applies a step that `host` requests. A step to MOVED changes neither the lease nor the epoch; the
// caller grants the lease in the same transaction.
Status apply_migration_step(proto::VolumeRecord& record,
                            const proto::UpdateLeaseRequest::MigrationStep& step,
                            const std::string& host);

// Call when `fragment` has been sealed. A record of the destination completes the migration, and
// without one a pending return takes effect. Returns true if the volume went back to the source.
bool decide_migration_by_seal(proto::VolumeRecord& record, const proto::Fragment& fragment);

}  // namespace twinblk
