#pragma once

// Creating, finding, describing, changing and deleting volume records.

#include <string>
#include <string_view>

#include "manager/operation.h"
#include "manager/status/volume_health.h"
#include "proto/admin.pb.h"

namespace twinblk {

struct NamedVolume {
  proto::NameRecord name;
  proto::VolumeView view;

  const proto::VolumeRecord& get_record() const { return view.volume(); }
};

// Tells `host`, if it is registered, of a new record. Waits at most a second for its answer.
Future<> notify_host(ManagerContext& context, proto::VolumeView view, std::string host);
// The same, but it returns whether the host answered.
Future<bool> send_view(ManagerContext& context, proto::VolumeView view, std::string host);
// The same for the only record that `operation` has changed. An answer sets adopting_host.
Future<> deliver_change(Operation& operation, proto::VolumeView view, std::string host);

// A linearizable read. Fails with kNotFound if the name does not exist, or denotes another volume
// than in an earlier attempt of `operation`. Fails with kTimeout, so that the command waits, until
// the conversion has given a released version's volume its root.
Future<Result<NamedVolume>> read_named_volume(Operation& operation, std::string name);
// The same without that wait, for a command that uses neither the root nor the lower layers.
Future<Result<NamedVolume>> read_named_record(Operation& operation, std::string name);

// Allocates an id and stores both records. Fails with kConflict if the name exists, or if one of
// the `conditions` fails. A parent without a snapshot id gets make_salvage_snapshot_id().
Future<Result<NamedVolume>> insert_volume(Operation& operation, NamedVolume volume,
                                          Transaction conditions);
// Deletes a detached volume and its name, and does nothing if it is hidden already. Fails with
// kConflict if `record` has changed.
Future<Status> delete_volume_record(Operation& operation, const proto::VolumeRecord& record);

bool is_salvage_in_progress(const proto::NameRecord& name, const proto::VolumeRecord& record);
// Fails with kFailedPrecondition while is_salvage_in_progress().
Status require_finished_salvage(const proto::NameRecord& name, const proto::VolumeRecord& record);
// `action` is the command's verb, for the error.
Status require_detached(const proto::VolumeRecord& volume, std::string_view action);
Status require_unprotected(const proto::VolumeRecord& volume, std::string_view action);
std::string make_nbd_uri(std::string_view volume_name, std::string_view socket_path);

// Describes the records alone, or together with what the hosts report.
admin::v1::Volume describe_volume(const proto::NameRecord& name, const proto::VolumeRecord& record);
admin::v1::Volume describe_volume(const proto::NameRecord& name, const proto::VolumeRecord& record,
                                  const VolumeHealth& health);

Future<Result<admin::v1::Volume>> try_create_volume(Operation& operation,
                                                    const admin::v1::CreateVolumeRequest& request);
Future<Result<admin::v1::Volume>> try_show_volume(Operation& operation,
                                                  const admin::v1::ShowVolumeRequest& request);
Future<Result<admin::v1::ListVolumesResponse>> try_list_volumes(
    Operation& operation, const admin::v1::ListVolumesRequest& request);
Future<Result<admin::v1::Volume>> try_update_volume(Operation& operation,
                                                    const admin::v1::UpdateVolumeRequest& request);
Future<Result<admin::v1::DeleteVolumeResponse>> try_delete_volume(
    Operation& operation, const admin::v1::DeleteVolumeRequest& request);

}  // namespace twinblk
