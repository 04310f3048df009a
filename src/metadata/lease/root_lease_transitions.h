#pragma once

// The rules for root leases and for the work that needs one; see docs/design/snapshots.md. As in
// lease_transitions.h, these functions perform no I/O.

#include <cstdint>
#include <string>

#include "base/types.h"
#include "proto/control.pb.h"
#include "proto/metadata.pb.h"

namespace twinblk {

// True if a restore could not prove that the record is current (I22). Such a volume is never
// attached.
inline bool is_unverified(const proto::VolumeRecord& record) {
  return record.epoch() == 0 && !record.refusal().empty();
}

// True if the volume is deleted, and its record remains for its references (B10).
inline bool is_hidden(const proto::VolumeRecord& record) {
  return record.deletion_phase() != proto::VolumeRecord::NOT_DELETED;
}

// True if no host would take the lease unless a manager grants it.
bool is_without_hosts(const proto::VolumeRecord& record);
// True if the lease holder is to copy a lower layer.
bool needs_flattening(const proto::VolumeRecord& record);
// True if the managers must provide a holder, or remove the record, without any command.
bool has_root_work(const proto::VolumeRecord& record);
// What the root must have reached if the log is trimmed through `trim_sequence` (B5). It may still
// lack the record's revert.
Sequence get_min_destaged_sequence(const proto::VolumeRecord& record, Sequence trim_sequence);

// Gives the lease to `holder` under a new epoch. An unverified record keeps its epoch of zero, so
// the hosts keep its log.
void grant_lease(proto::VolumeRecord& record, const proto::Copy& holder);
// Lets `host` acquire the lease. No earlier generation of the metadata has reached `base_epoch`.
void grant_root_lease(proto::VolumeRecord& record, const std::string& host,
                      std::uint64_t base_epoch);
// Requires that the record has no fragment.
// Returns the lease of a refused volume from `host`, which has no other role in it, to a host of
// its log. Returns false, and changes nothing, in any other state.
bool return_refused_lease(proto::VolumeRecord& record, const std::string& host);
void end_lease(proto::VolumeRecord& record);
// Records that the holder has finished all its work.
void complete_root_work(proto::VolumeRecord& record,
                        const proto::UpdateLeaseRequest::Release& release);

void remove_layers(proto::VolumeRecord& record,
                   const proto::UpdateLeaseRequest::RemoveLayers& transition);
// Requires a verified record and is_without_hosts().
void start_revert(proto::VolumeRecord& record, std::uint64_t snapshot_id);
// Discards the log, which no reference needs. `base_epoch` is as above.
void hide_volume(proto::VolumeRecord& record, std::uint64_t base_epoch);

}  // namespace twinblk
