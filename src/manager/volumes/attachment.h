#pragma once

// The commands that wait for a volume's hosts.

#include "manager/operation.h"
#include "manager/status/volume_health.h"
#include "proto/admin.pb.h"

namespace twinblk {

// Call it before a command confirms the attachment of a record. A rollback before the current term
// may hide another attachment, which a restore must then not adopt.
Future<Status> record_unchanged_attachment(ManagerContext& context, Revision volume_revision);
// Fails if the attachment has changed since the command was bound, or since its first attempt.
Status check_attachment_generation(Operation& operation, const proto::VolumeRecord& volume);
// Fails if the command is bound to another migration than the volume's latest.
Status check_bound_migration(const Operation& operation, const proto::VolumeRecord& volume);
// Fails if a command has updated the volume or ended its migration since this one was bound.
Status check_bound_update(const Operation& operation, const proto::VolumeRecord& volume);
// Checks that host `name` can take the volume, and adds it to the view.
Future<Result<proto::NodeRecord>> admit_host(Operation& operation, proto::VolumeView& view,
                                             std::string name);
// As commit_volume(), if the result of admit_host() is still current and has the capacity.
Future<Status> commit_admitted_volume(Operation& operation, proto::VolumeView& view,
                                      proto::NodeRecord host);
// Stores the view's volume if it still has its revision, which it then updates.
Future<Status> commit_volume(Operation& operation, proto::VolumeView& view,
                             Transaction transaction);
// Gives the view to the attached host and waits until it serves the volume.
Future<Result<proto::AdoptVolumeResponse>> wait_for_attached_host(Operation& operation,
                                                                  const proto::VolumeView& view);
admin::v1::AttachVolumeResponse describe_export(const std::string& volume_name,
                                                const proto::AdoptVolumeResponse& adopted);
// A recorded refusal counts at once. Without one, no host may be left to record it, so a volume
// also counts as refused once its copies have been unreachable for a few seconds.
Future<VolumeHealth> check_lasting_refusal(Operation& operation, proto::VolumeRecord volume);

Future<Result<admin::v1::AttachVolumeResponse>> try_attach_volume(
    Operation& operation, const admin::v1::AttachVolumeRequest& request);
// The same, but it also accepts a staging volume.
Future<Result<admin::v1::AttachVolumeResponse>> try_attach_any_volume(
    Operation& operation, const admin::v1::AttachVolumeRequest& request);
Future<Result<admin::v1::Volume>> try_detach_volume(Operation& operation,
                                                    const admin::v1::DetachVolumeRequest& request);
Future<Result<admin::v1::Volume>> try_destage_volume(
    Operation& operation, const admin::v1::DestageVolumeRequest& request);

}  // namespace twinblk
