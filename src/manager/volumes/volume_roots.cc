#include "manager/volumes/volume_roots.h"

#include <map>
#include <tuple>
#include <utility>

#include "backend/root/root_client.h"
#include "manager/conversion/legacy_volumes.h"
#include "manager/images/clone_creation.h"
#include "manager/images/snapshot_access.h"
#include "manager/keys/root_keys.h"
#include "manager/volumes/attachment.h"

namespace twinblk {
namespace {

// One group is probed first, and several if it is late. If none answers, the cause is probably not
// in the choice.
constexpr Duration kFirstProbeTimeout = std::chrono::milliseconds(100);
constexpr Duration kProbeTimeout = std::chrono::milliseconds(500);
constexpr int kMaxProbeCount = 32;

// Any answer will do, so the volume id need not exist.
Future<> probe_root_group(ManagerContext& context, stripe::GroupId group_id,
                          Promise<stripe::GroupId>& answer) {
  const auto root_register = stripe::create_root_register(
      context.loop, context.rpc_client, context.volume_roots->get_groups(), VolumeId{1}, group_id);
  std::ignore = co_await root_register->read_root();
  answer.set_value(group_id);
}

}  // namespace

VolumeRoots::VolumeRoots(ManagerContext& context, stripe::GroupController& controller,
                         ManagerClient& manager_client)
    : context_(context),
      controller_(controller),
      groups_(stripe::create_group_directory(context.loop, context.rpc_client, manager_client)),
      snapshot_access_(std::make_unique<SnapshotAccess>(context, *groups_, manager_client)) {
  context_.volume_roots = this;
}

VolumeRoots::~VolumeRoots() { context_.volume_roots = nullptr; }

Status assign_root_group(Operation& operation, proto::VolumeRecord& record) {
  const Result<stripe::GroupId> group_id =
      operation.context.volume_roots->get_controller().choose_root_group();
  if (!group_id.is_ok()) {
    operation.pending_step = group_id.get_status().get_message();
    return {ErrorCode::kTimeout, operation.pending_step};
  }
  record.set_root_group_id(to_integer(*group_id));
  return {};
}

Future<Status> assign_responsive_root_group(Operation& operation, proto::VolumeRecord& record) {
  Promise<stripe::GroupId> promise;
  Future<stripe::GroupId> answer = promise.get_future();
  std::map<std::uint64_t, Future<>> probes;  // By group id.
  for (int count = 1; count <= kMaxProbeCount && !answer.is_ready(); ++count) {
    CO_RETURN_IF_ERROR(assign_root_group(operation, record));
    if (const auto [probe, is_new] = probes.try_emplace(record.root_group_id()); is_new) {
      probe->second = probe_root_group(operation.context, stripe::GroupId{probe->first}, promise);
    }
    if (count == 1 || count == kMaxProbeCount) {
      Future<> timer =
          operation.context.loop.sleep_for(count == 1 ? kFirstProbeTimeout : kProbeTimeout);
      co_await wait_for_any(answer, timer);
    }
  }
  if (!answer.is_ready()) {
    co_return assign_root_group(operation, record);
  }
  record.set_root_group_id(to_integer(answer.get_value()));
  co_return Status();
}

Future<Status> complete_root_creation(Operation& operation, proto::VolumeView& view) {
  const proto::VolumeRecord& record = view.volume();
  CO_RETURN_IF_ERROR(require_converted_root(operation.context, record));
  if (record.root_group_id() == 0 || record.root_commit_number() != 0) {
    co_return co_await complete_clone(operation, view);
  }
  ManagerContext& context = operation.context;
  // Otherwise a restore could give the volume's id, and so its root, to another volume.
  Status status = co_await operation.confirm_allocation();
  CO_RETURN_IF_ERROR(status);
  operation.pending_step =
      fmt::format("the storage nodes of root group {:x} have not stored the root of volume {}",
                  record.root_group_id(), record.name());
  const std::unique_ptr<stripe::RootRegister> root_register = stripe::create_root_register(
      context.loop, context.rpc_client, context.volume_roots->get_groups(), VolumeId{record.id()},
      stripe::GroupId{record.root_group_id()});
  proto::Root root;
  if (record.has_parent()) {
    *root.mutable_parent() = record.parent();
  }
  status = co_await add_initial_keys(context, *view.mutable_volume(), root);
  CO_RETURN_IF_ERROR(status);
  status = co_await root_register->create_root(root);
  CO_RETURN_IF_ERROR(status);
  encode_root_anchor(stripe::kCreatedRootVersion, *view.mutable_volume());
  Transaction transaction;
  status = co_await commit_volume(operation, view, std::move(transaction));
  CO_RETURN_IF_ERROR(status);
  co_return co_await complete_clone(operation, view);
}

}  // namespace twinblk
