#pragma once

#include "host/destage/root_witness.h"
#include "host/mirror/copy_client.h"
#include "host/mirror/log_reader.h"
#include "host/snapshot/pending_snapshots.h"
#include "host/volume/volume_metadata.h"

namespace twinblk {

// The machines other than the copies for which recover_log() waits.
enum class RecoveryWait : std::uint8_t { kNone, kWitness, kRoot };

// What the parts of one LeaseSession share. It lives as long as the lease.
struct LeaseScope {
  LeaseScope(ShardContext& shard_context, VolumeMetadata& volume_metadata, Epoch lease_epoch)
      : context(shard_context),
        metadata(volume_metadata),
        copies(context.transport, metadata.get_record(), lease_epoch),
        log_reader(copies, metadata.get_record()) {}

  // Commits a transition as the holder of this lease, and raises the record's trim point.
  Future<Result<proto::VolumeRecord>> update_lease(proto::UpdateLeaseRequest request,
                                                   Sequence trim_sequence) {
    request.set_lease_epoch(to_integer(copies.get_lease_epoch()));
    request.set_trim_sequence(to_integer(trim_sequence));
    return metadata.update_lease(std::move(request));
  }

  // Asks the owner of the session to destroy it. The host may then acquire a new lease.
  void end_session() {
    is_ended = true;
    metadata.notify_changed();
  }

  ShardContext& context;
  VolumeMetadata& metadata;
  CopyClient copies;
  LogReader log_reader;
  PendingSnapshots pending_snapshots{metadata.get_record()};
  RootWitness root_witness;
  bool is_ended = false;
  RecoveryWait recovery_wait = RecoveryWait::kNone;
};

}  // namespace twinblk
