#include "manager/volumes/volume_roots.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "backend/root/root_client.h"
#include "base/probe.h"
#include "manager/volumes/attachment.h"
#include "proto/stripe_root_service.pb.h"

namespace twinblk {
namespace {

constexpr Duration kTombstonePollInterval = std::chrono::milliseconds(500);
constexpr Duration kTombstoneTimeout = std::chrono::seconds(5);
constexpr std::size_t kMaxConcurrentTombstoneCount = 64;

}  // namespace

VolumeRoots::VolumeRoots(ManagerContext& context, stripe::GroupController& controller,
                         ManagerClient& manager_client, bool has_metadata_replicas)
    : context_(context),
      controller_(controller),
      groups_(stripe::create_group_directory(context.loop, context.rpc_client, manager_client)),
      has_metadata_replicas_(has_metadata_replicas),
      task_(commit_pending_tombstones()) {
  context_.volume_roots = this;
}

VolumeRoots::~VolumeRoots() { context_.volume_roots = nullptr; }

Future<> VolumeRoots::commit_pending_tombstones() {
  while (true) {
    co_await context_.loop.sleep_for(kTombstonePollInterval);
    const std::vector<KeyValue> entries =
        context_.store.get_replica().list_entries(std::string(kPendingTombstoneKeyPrefix));
    for (std::size_t index = 0; index < entries.size();) {
      std::vector<Future<Status>> attempts;
      for (; index < entries.size() && attempts.size() < kMaxConcurrentTombstoneCount; ++index) {
        attempts.push_back(limit_duration(context_.loop, kTombstoneTimeout,
                                          commit_pending_tombstone(entries[index])));
      }
      for (Future<Status>& attempt : attempts) {
        const Status status = co_await attempt;
        if (!status.is_ok()) {
          spdlog::debug("a deleted volume's tombstone is still pending: {}", status);
        }
      }
    }
  }
}

Future<Status> VolumeRoots::commit_pending_tombstone(KeyValue entry) {
  proto::PendingTombstoneRecord pending;
  if (!pending.ParseFromString(entry.value.value_or("")) ||
      pending.format_version() != kRecordFormatVersion) {
    co_return make_error(ErrorCode::kCorruption, "etcd key={} is not a valid record", entry.key);
  }
  // A restore may have brought the volume back. A tombstone cannot be undone, so the deletion
  // must first be one that no later restore loses.
  const Result<proto::VolumeRecord> volume =
      co_await context_.records.read_volume(pending.volume_id());
  if (!volume.is_ok()) {
    if (volume.get_status().get_code() != ErrorCode::kNotFound) {
      co_return volume.get_status();
    }
    Status status;
    if (has_metadata_replicas_) {
      status = co_await context_.replicas.confirm_history();
      CO_RETURN_IF_ERROR(status);
    }
    status = co_await stripe::commit_tombstone(context_.loop, context_.rpc_client, *groups_,
                                               VolumeId{pending.volume_id()},
                                               stripe::GroupId{pending.root_group_id()});
    CO_RETURN_IF_ERROR(status);
    COUNT_PROBE("manager.tombstone_committed");
  }
  Transaction transaction;
  transaction.comparisons.push_back(
      {make_volume_key(pending.volume_id()), volume.is_ok() ? volume->revision() : 0});
  transaction.mutations.push_back({entry.key, std::nullopt});
  const Result<Revision> revision = co_await context_.records.commit(std::move(transaction));
  co_return revision.get_status();
}

Status assign_root_group(Operation& operation, proto::VolumeRecord& record) {
  if (operation.context.volume_roots == nullptr) {
    return {};
  }
  const Result<stripe::GroupId> group_id =
      operation.context.volume_roots->get_controller().choose_root_group();
  if (!group_id.is_ok()) {
    operation.pending_step = group_id.get_status().get_message();
    return {ErrorCode::kTimeout, operation.pending_step};
  }
  record.set_root_group_id(to_integer(*group_id));
  return {};
}

Future<Status> complete_root_creation(Operation& operation, proto::VolumeView& view) {
  const proto::VolumeRecord& record = view.volume();
  if (record.root_group_id() == 0 || record.root_commit_number() != 0) {
    co_return Status();
  }
  ManagerContext& context = operation.context;
  if (context.volume_roots == nullptr) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "volume {} is on the stripe backend, but manager {} lacks the setting "
                         "backend = \"stripes\"",
                         record.name(), context.node_name);
  }
  // Otherwise a restore could give the volume's id, and so its root, to another volume.
  Status status = co_await operation.confirm_allocation();
  CO_RETURN_IF_ERROR(status);
  operation.pending_step =
      fmt::format("the storage nodes of root group {:x} have not stored the root of volume {}",
                  record.root_group_id(), record.name());
  const std::unique_ptr<stripe::RootRegister> root_register = stripe::create_root_register(
      context.loop, context.rpc_client, context.volume_roots->get_groups(), VolumeId{record.id()},
      stripe::GroupId{record.root_group_id()});
  status = co_await root_register->create_root();
  CO_RETURN_IF_ERROR(status);
  encode_root_anchor(stripe::kCreatedRootVersion, *view.mutable_volume());
  Transaction transaction;
  co_return co_await commit_volume(operation, view, std::move(transaction));
}

void add_pending_tombstone(const proto::VolumeRecord& record, Transaction& transaction) {
  if (record.root_group_id() != 0) {
    proto::PendingTombstoneRecord pending;
    pending.set_format_version(kRecordFormatVersion);
    pending.set_volume_id(record.id());
    pending.set_root_group_id(record.root_group_id());
    transaction.mutations.push_back(
        {fmt::format("{}{:016x}", kPendingTombstoneKeyPrefix, record.id()),
         pending.SerializeAsString()});
  }
}

Status require_chunk_backend(const ManagerContext& context, std::string_view feature) {
  if (context.volume_roots != nullptr) {
    return make_error(ErrorCode::kFailedPrecondition, "the stripe backend does not support {}",
                      feature);
  }
  return {};
}

}  // namespace twinblk
