#pragma once

#include <cstdint>
#include <memory>

#include "base/backoff.h"
#include "host/migration/migration_link.h"
#include "host/migration/migration_replica.h"

namespace twinblk {

class VolumeController;

// Performs this host's part in a volume's migration, as its source or as its destination.
// docs/guide/migration.md describes the phases.
class VolumeMigration {
 public:
  VolumeMigration(ShardContext& context, VolumeController& controller, ReadStatistics& statistics);

  // The controller must not acquire the lease earlier, since the lease is on its way to the
  // destination.
  TimePoint get_earliest_acquisition_time() const;
  const std::string& get_peer_host() const { return link_.get_peer_host(); }
  // A ring has started on this host's current export. It moves the volume to a destination, but
  // never back to the source, whose stopped QEMU also starts its rings when it reconnects.
  void handle_guest_start();
  // False once the other host's export in that migration has ended, or is certain to end (I24).
  bool may_answer_peer(std::uint64_t migration_id) const;

  // The requests of proto/migration.proto. The caller has validated their key and their sender.
  Future<Result<proto::AdoptVolumeResponse>> wait_as_destination(bool should_move);
  Result<Message<proto::PullChangesResponse>> pull_changes(
      const proto::PullChangesRequest& request);

 private:
  const proto::Migration& get_migration() const { return metadata_.get_record().migration(); }
  bool is_source() const { return get_migration().source() == context_.identity.host(); }
  bool is_in_phase(proto::Migration::Phase phase) const { return get_migration().phase() == phase; }
  // True if the migration is open and this host has its export.
  bool is_participating() const;
  bool has_released_lease() const;
  // True if this host's guest, or the operator on its behalf, needs the attachment. On the source
  // only a waiting write shows that.
  bool is_attachment_demanded() const;

  Future<> follow_migration();
  void update_streams();
  Future<> wait_before_retry();
  Future<Result<proto::VolumeRecord>> commit_step(proto::Migration::Phase phase,
                                                  proto::UpdateLeaseRequest request);
  Future<> move_volume();
  Future<> decide_outcome();
  Future<> reclaim_volume();
  Future<> extend_release_if_destination_runs();

  ShardContext& context_;
  VolumeController& controller_;
  VolumeMetadata& metadata_;
  ReadStatistics& statistics_;
  MigrationLink link_;
  // The migrations in which the respective event happened.
  std::uint64_t demanded_migration_id_ = 0;
  std::uint64_t released_migration_id_ = 0;
  TimePoint release_deadline_;
  Backoff backoff_{std::chrono::milliseconds(10), std::chrono::milliseconds(500)};
  bool is_moving_ = false;
  std::unique_ptr<MigrationReplica> replica_;
  Future<> release_extension_;
  Future<> task_;
};

}  // namespace twinblk
