#include "manager/volumes/volume_catalog.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <iterator>
#include <utility>
#include <vector>

#include "manager/command_binding.h"
#include "manager/conversion/legacy_volumes.h"
#include "manager/images/clone_creation.h"
#include "manager/keys/root_keys.h"
#include "manager/nodes/host_capacity.h"
#include "manager/status/manager_visibility.h"
#include "manager/time_format.h"
#include "manager/volumes/attachment.h"
#include "manager/volumes/size_commit.h"
#include "manager/volumes/unreadable_ranges.h"
#include "manager/volumes/volume_deletion.h"
#include "manager/volumes/volume_labels.h"
#include "manager/volumes/volume_roots.h"
#include "metadata/lease/lease_transitions.h"
#include "metadata/lease/migration_transitions.h"
#include "metadata/transfer.h"

namespace twinblk {
namespace {

constexpr Duration kNotificationTimeout = std::chrono::seconds(1);
constexpr std::uint64_t kSectorSize = 512;
constexpr std::uint64_t kMaxIops = 10'000'000;
constexpr std::uint64_t kMaxWeight = 1'000'000'000;
constexpr std::uint32_t kMaxPageSize = 1000;

Status validate_parameters(const proto::VolumeRecord& volume) {
  if (volume.size_bytes() == 0 || volume.size_bytes() % kSectorSize != 0 ||
      volume.size_bytes() > kMaxVolumeSizeBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "size_bytes={} must be a positive multiple of {}, at most {} TiB",
                      volume.size_bytes(), kSectorSize, kMaxVolumeSizeBytes / kTiB);
  }
  if (volume.paid_iops() == 0 || volume.paid_iops() > kMaxIops) {
    return make_error(ErrorCode::kInvalidArgument, "paid_iops={} must be from 1 to {}",
                      volume.paid_iops(), kMaxIops);
  }
  if (volume.weight() > kMaxWeight) {
    return make_error(ErrorCode::kInvalidArgument, "weight={} exceeds {}", volume.weight(),
                      kMaxWeight);
  }
  if (volume.limit_iops() != 0 &&
      (volume.limit_iops() < volume.paid_iops() || volume.limit_iops() > kMaxIops)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "limit_iops={} must be 0 (unlimited), or from paid_iops={} to {}",
                      volume.limit_iops(), volume.paid_iops(), kMaxIops);
  }
  return {};
}

bool has_same_parameters(const proto::VolumeRecord& left, const proto::VolumeRecord& right) {
  return left.size_bytes() == right.size_bytes() && left.paid_iops() == right.paid_iops() &&
         left.weight() == right.weight() && left.limit_iops() == right.limit_iops() &&
         left.parent().snapshot_id() == right.parent().snapshot_id() &&
         left.is_protected() == right.is_protected() && has_same_labels(left, right);
}

Status apply_update(proto::VolumeRecord& volume, const admin::v1::UpdateVolumeRequest& request) {
  const bool has_default_weight =
      request.has_weight() ? request.weight() == 0 : volume.weight() == volume.paid_iops();
  if (request.has_paid_iops()) {
    volume.set_paid_iops(request.paid_iops());
  }
  if (has_default_weight || request.has_weight()) {
    volume.set_weight(has_default_weight ? volume.paid_iops() : request.weight());
  }
  if (request.has_limit_iops()) {
    volume.set_limit_iops(request.limit_iops());
  }
  if (request.has_size_bytes() && request.size_bytes() != volume.size_bytes()) {
    if (request.size_bytes() < volume.size_bytes()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "volume {} cannot shrink from size_bytes={} to {}", volume.name(),
                        volume.size_bytes(), request.size_bytes());
    }
    volume.set_size_bytes(request.size_bytes());
  }
  if (request.has_is_protected()) {
    volume.set_is_protected(request.is_protected());
  }
  RETURN_IF_ERROR(update_labels(volume, request.labels(), request.removed_label_keys()));
  return validate_parameters(volume);
}

void describe_usage(const proto::UsageRecord& usage, admin::v1::Volume& volume) {
  volume.set_used_bytes(usage.used_bytes());
  volume.set_total_read_bytes(std::max(volume.total_read_bytes(), usage.read_bytes()));
  volume.set_total_write_bytes(std::max(volume.total_write_bytes(), usage.write_bytes()));
}

bool matches_filter(const proto::VolumeRecord& volume,
                    const admin::v1::ListVolumesRequest& request) {
  return volume.name().starts_with(request.name_prefix()) && has_labels(volume, request.labels()) &&
         (request.attached_host().empty() || volume.attachment().host() == request.attached_host());
}

// The attached host is last, so that its guest is the last to learn of a new size.
std::vector<std::string> list_exporting_hosts(const proto::VolumeRecord& volume) {
  const std::string& host = volume.attachment().host();
  const proto::Migration& migration = volume.migration();
  if (!is_migration_open(migration)) {
    return {host};
  }
  return {host == migration.source() ? migration.destination() : migration.source(), host};
}

// RFC 3986; '/' is allowed in a query.
std::string encode_uri_text(std::string_view text) {
  std::string encoded;
  for (const char character : text) {
    const auto byte = static_cast<unsigned char>(character);
    if (absl::ascii_isalnum(byte) ||
        std::string_view("-._~/").find(character) != std::string::npos) {
      encoded += character;
    } else {
      encoded += fmt::format("%{:02X}", byte);
    }
  }
  return encoded;
}

void describe_copies(const proto::VolumeRecord& record, admin::v1::Volume& volume) {
  const proto::Fragment* open = find_open_fragment(record);
  for (const std::string& host : list_volume_hosts(record)) {
    if (has_copy_on_host(record, host)) {
      volume.add_copy_hosts(host);
    }
    if (open != nullptr && has_copy_on_host(*open, host)) {
      volume.add_open_fragment_hosts(host);
    }
  }
}

// The other rates of an unverified volume may be outdated, so a lift replaces those.
void mark_changed_rates(const admin::v1::UpdateVolumeRequest& request,
                        const proto::VolumeRecord& record, Transaction& transaction) {
  const auto mark_field = [&](std::string_view name, bool is_changed) {
    if (is_changed) {
      transaction.mutations.push_back(
          {make_update_key(record.id(), name), std::to_string(record.revision())});
    }
  };
  mark_field("size_bytes", request.has_size_bytes());
  mark_field("paid_iops", request.has_paid_iops());
  mark_field("weight", request.has_weight());
  mark_field("default_weight", request.has_weight() && request.weight() == 0);
  mark_field("limit_iops", request.has_limit_iops());
  mark_field("is_protected", request.has_is_protected());
  mark_field("labels", !request.labels().empty() || !request.removed_label_keys().empty());
}

}  // namespace

Status require_detached(const proto::VolumeRecord& volume, std::string_view action) {
  if (!volume.attachment().host().empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "cannot {0} volume {1} while it is attached to {2}; run `twinblk volume "
                      "detach {1}` first",
                      action, volume.name(), volume.attachment().host());
  }
  return {};
}

Status require_unprotected(const proto::VolumeRecord& volume, std::string_view action) {
  if (volume.is_protected()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "cannot {0} volume {1} while it is protected; run `twinblk volume update {1} "
                      "--unprotect` first",
                      action, volume.name());
  }
  return {};
}

Future<Result<NamedVolume>> read_named_volume(Operation& operation, std::string name) {
  Result<NamedVolume> volume = co_await read_named_record(operation, std::move(name));
  CO_RETURN_IF_ERROR(volume);
  CO_RETURN_IF_ERROR(require_converted_root(operation.context, volume->get_record()));
  co_return std::move(volume);
}

Future<Result<NamedVolume>> read_named_record(Operation& operation, std::string name) {
  CO_RETURN_IF_ERROR(validate_name("volume", name));
  RecordStore& records = operation.context.records;
  Result<proto::NameRecord> name_record =
      co_await records.read_record<proto::NameRecord>(make_name_key(name));
  CO_RETURN_IF_ERROR(name_record);
  // The read may have waited for the end of a restore.
  CO_RETURN_IF_ERROR(operation.check_binding());
  const std::uint64_t volume_id = name_record->volume_id();
  if (name_record->revision() == 0 || operation.volume_id.value_or(volume_id) != volume_id) {
    co_return make_error(ErrorCode::kNotFound, "volume {} {}; see `twinblk volume list`", name,
                         operation.volume_id.value_or(0) != 0 ? "was deleted" : "does not exist");
  }
  operation.volume_id = volume_id;
  Result<proto::VolumeView> view = co_await records.read_view(volume_id);
  CO_RETURN_IF_ERROR(view);
  co_return NamedVolume{*std::move(name_record), *std::move(view)};
}

Future<Result<NamedVolume>> insert_volume(Operation& operation, NamedVolume volume,
                                          Transaction conditions) {
  const Result<Transaction> tombstones =
      co_await check_tombstones(operation, make_name_key(volume.get_record().name()));
  CO_RETURN_IF_ERROR(tombstones);
  std::ranges::copy(tombstones->comparisons, std::back_inserter(conditions.comparisons));
  const bool is_salvage =
      volume.get_record().has_parent() && volume.get_record().parent().snapshot_id() == 0;
  VolumeIdAllocator::TransactionFactory make_transaction = [&](std::uint64_t volume_id) {
    volume.name.set_volume_id(volume_id);
    volume.view.mutable_volume()->set_id(volume_id);
    if (is_salvage) {
      volume.view.mutable_volume()->mutable_parent()->set_snapshot_id(
          make_salvage_snapshot_id(volume_id));
    }
    Transaction transaction = conditions;
    operation.add_fence_comparison(transaction);
    add_conditional_write(transaction, make_name_key(volume.get_record().name()), volume.name);
    add_conditional_write(transaction, make_volume_key(volume_id), volume.get_record());
    return transaction;
  };
  const Result<Revision> revision =
      co_await operation.services.id_allocator.commit_creation(std::move(make_transaction));
  CO_RETURN_IF_ERROR(revision);
  volume.name.set_revision(*revision);
  volume.view.mutable_volume()->set_revision(*revision);
  co_return std::move(volume);
}

// Only a complete copy is ever attached. A restore may keep an older name record beside it.
bool is_salvage_in_progress(const proto::NameRecord& name, const proto::VolumeRecord& record) {
  return name.has_salvage() && !name.salvage().is_complete() &&
         record.attachment().generation() == 0;
}

Status require_finished_salvage(const proto::NameRecord& name, const proto::VolumeRecord& record) {
  if (is_salvage_in_progress(name, record)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume {} is an incomplete copy; finish its salvage first", record.name());
  }
  return {};
}

std::string make_nbd_uri(std::string_view volume_name, std::string_view socket_path) {
  return fmt::format("nbd+unix:///{}?socket={}", encode_uri_text(volume_name),
                     encode_uri_text(socket_path));
}

admin::v1::Volume describe_volume(const proto::NameRecord& name,
                                  const proto::VolumeRecord& record) {
  admin::v1::Volume volume;
  volume.set_name(record.name());
  volume.set_id(record.id());
  volume.set_size_bytes(record.size_bytes());
  volume.set_paid_iops(record.paid_iops());
  volume.set_weight(record.weight());
  volume.set_limit_iops(record.limit_iops());
  for (const proto::Label& label : record.labels()) {
    (*volume.mutable_labels())[label.key()] = label.value();
  }
  if (record.creation_time_ms() != 0) {
    volume.set_creation_time(format_unix_time(record.creation_time_ms()));
  }
  volume.set_is_protected(record.is_protected());
  describe_usage(record.usage(), volume);
  volume.set_attached_host(record.attachment().host());
  volume.set_lease_holder(record.lease().host());
  volume.set_epoch(record.epoch());
  volume.set_fragment_count(static_cast<std::uint64_t>(record.fragments_size()));
  volume.set_problem(record.refusal());
  volume.set_is_encrypted(record.master_key_id() != 0);
  volume.set_is_flattening(needs_flattening(record));
  volume.set_image(record.image().name());
  volume.set_parent_snapshot(record.parent_name());
  volume.set_salvaged_from(name.salvage().source_name());
  volume.set_has_outdated_blocks(name.salvage().has_outdated_blocks());
  volume.set_unreadable_bytes(name.salvage().unreadable_block_count() * kBlockSize);
  if (!record.refusal().empty()) {
    volume.set_state("refused");
  } else if (is_salvage_in_progress(name, record)) {
    volume.set_state("salvaging");
  } else if (record.parent().is_incomplete() && record.attachment().host().empty()) {
    volume.set_state("incomplete");
  } else if (record.migration().phase() == proto::Migration::PREPARED ||
             record.migration().phase() == proto::Migration::RETURNING) {
    volume.set_state("migrating");
  } else {
    volume.set_state(record.attachment().host().empty() ? "detached" : "attached");
  }
  if (record.has_migration()) {
    volume.set_migration_phase(
        absl::AsciiStrToLower(proto::Migration::Phase_Name(record.migration().phase())));
    volume.set_migration_source(record.migration().source());
    volume.set_migration_destination(record.migration().destination());
  }
  if (!record.fragments().empty()) {
    for (const proto::Copy& copy : record.fragments().rbegin()->copies()) {
      if (copy.host() != record.lease().host()) {
        volume.set_mirror_host(copy.host());
      }
    }
  }
  return volume;
}

admin::v1::Volume describe_volume(const proto::NameRecord& name, const proto::VolumeRecord& record,
                                  const VolumeHealth& health) {
  admin::v1::Volume volume = describe_volume(name, record);
  if (health.is_refused) {
    volume.set_state("refused");
  }
  describe_copies(record, volume);
  const proto::VolumeReport& report = health.holder_report;
  volume.set_problem(health.problem.empty() ? report.guest_problem() : health.problem);
  if (volume.problem().empty() && !report.flatten_problem().empty()) {
    volume.set_problem("flattening is stalled: " + report.flatten_problem());
  }
  volume.set_has_statistics(health.has_holder_report ||
                            (record.fragments().empty() && !is_unverified(record)));
  volume.set_flatten_remaining_bytes(report.flatten_remaining_bytes());
  if (report.has_usage()) {
    describe_usage(report.usage(), volume);
  }
  if (report.has_plaintext_bytes()) {
    volume.set_plaintext_bytes(report.plaintext_bytes());
  }
  volume.set_dirty_bytes(report.dirty_bytes());
  volume.set_single_copy_bytes(report.single_copy_bytes());
  volume.set_read_hit_bytes(report.read_hit_bytes());
  volume.set_read_miss_bytes(report.read_miss_bytes());
  volume.set_write_bytes(report.write_bytes());
  volume.set_destaged_bytes(report.destaged_bytes());
  volume.set_remirrored_bytes(report.remirrored_bytes());
  volume.set_dirty_budget_bytes(report.dirty_budget_bytes());
  volume.set_delivered_iops(report.delivered_iops());
  *volume.mutable_throttle_reasons() = report.throttle_reasons();
  *volume.mutable_activity() = report.activity();
  if (record.attachment().host() == record.lease().host() && !report.nbd_socket_path().empty()) {
    volume.set_nbd_uri(make_nbd_uri(record.name(), report.nbd_socket_path()));
    volume.set_vhost_user_socket(report.vhost_user_socket_path());
  }
  if (!health.migration_nbd_socket_path.empty()) {
    volume.set_migration_nbd_uri(make_nbd_uri(record.name(), health.migration_nbd_socket_path));
  }
  return volume;
}

Future<Result<admin::v1::Volume>> try_create_volume(Operation& operation,
                                                    const admin::v1::CreateVolumeRequest& request) {
  NamedVolume requested;
  proto::VolumeRecord& record = *requested.view.mutable_volume();
  record.set_name(request.name());
  record.set_size_bytes(request.size_bytes());
  record.set_paid_iops(request.paid_iops());
  record.set_weight(request.weight() != 0 ? request.weight() : request.paid_iops());
  record.set_limit_iops(request.limit_iops());
  record.set_is_protected(request.is_protected());
  record.set_creation_time_ms(operation.services.get_unix_time_ms());
  CO_RETURN_IF_ERROR(update_labels(record, request.labels()));
  const Result<Transaction> conditions =
      co_await set_clone_parent(operation.context, request, record);
  CO_RETURN_IF_ERROR(conditions);
  CO_RETURN_IF_ERROR(validate_parameters(record));

  operation.volume_id.reset();
  Result<NamedVolume> volume = co_await read_named_volume(operation, request.name());
  if (volume.get_status().get_code() == ErrorCode::kNotFound) {
    if (operation.binding && operation.binding->volume_id() != 0) {
      co_return operation.make_superseded_error("deleted volume " + request.name());
    }
    if (!request.is_unencrypted()) {
      const Result<std::uint64_t> master_key_id = co_await select_master_key(operation);
      CO_RETURN_IF_ERROR(master_key_id);
      record.set_master_key_id(*master_key_id);
    }
    const Status status = co_await assign_responsive_root_group(operation, record);
    CO_RETURN_IF_ERROR(status);
    volume = co_await insert_volume(operation, requested, *conditions);
  }
  CO_RETURN_IF_ERROR(volume);
  const proto::VolumeRecord& stored = volume->get_record();
  if (!has_same_parameters(stored, record) || volume->name.has_salvage()) {
    co_return make_error(ErrorCode::kAlreadyExists,
                         "volume {} already exists{} with size_bytes={} paid_iops={} weight={} "
                         "limit_iops={} is_protected={}{}{}{}{}{}; choose another name or use "
                         "`twinblk volume update`",
                         stored.name(), volume->name.has_salvage() ? " as a salvaged copy" : "",
                         stored.size_bytes(), stored.paid_iops(), stored.weight(),
                         stored.limit_iops(), stored.is_protected(),
                         stored.has_image() ? " image=" : "", stored.image().name(),
                         stored.parent_name().empty() ? "" : " snapshot=", stored.parent_name(),
                         has_same_labels(stored, record) ? "" : " and other labels");
  }
  if (operation.context.master_keys != nullptr &&
      request.is_unencrypted() != (stored.master_key_id() == 0)) {
    co_return make_error(ErrorCode::kAlreadyExists, "volume {} already exists with is_encrypted={}",
                         stored.name(), request.is_unencrypted());
  }
  const Status status = co_await complete_root_creation(operation, volume->view);
  CO_RETURN_IF_ERROR(status);
  co_return describe_volume(volume->name, stored);
}

Future<Result<admin::v1::Volume>> try_show_volume(Operation& operation,
                                                  const admin::v1::ShowVolumeRequest& request) {
  const Result<NamedVolume> volume = co_await read_named_record(operation, request.name());
  CO_RETURN_IF_ERROR(volume);
  operation.pending_step = "the volume's hosts have not answered";
  const VolumeHealth health = co_await check_volume_health(operation.context, volume->get_record(),
                                                           /*probes_all_silent_hosts=*/true);
  admin::v1::Volume description = describe_volume(volume->name, volume->get_record(), health);
  describe_unreadable_ranges(volume->name.salvage(), description);
  description.set_has_partial_view(health.has_partial_view);
  co_return description;
}

Future<Result<admin::v1::ListVolumesResponse>> try_list_volumes(
    Operation& operation, const admin::v1::ListVolumesRequest& request) {
  MetadataCache& cache = operation.context.cache;
  const Status status = co_await cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  const std::uint32_t page_size =
      request.page_size() == 0 ? kMaxPageSize : std::min(request.page_size(), kMaxPageSize);
  admin::v1::ListVolumesResponse response;
  std::vector<std::pair<proto::NameRecord, proto::VolumeRecord>> page;
  std::set<ShardId> shards;
  for (auto entry = cache.get_names().upper_bound(request.page_token());
       entry != cache.get_names().end(); ++entry) {
    if (page.size() == page_size) {
      response.set_next_page_token(page.back().second.name());
      break;
    }
    if (const proto::VolumeRecord* record = cache.find_volume(entry->second.volume_id());
        record != nullptr && matches_filter(*record, request)) {
      page.emplace_back(entry->second, *record);
      if (request.include_statistics()) {
        shards.merge(list_volume_shards(cache, *record));
      }
    }
  }
  operation.pending_step = "the hosts have not answered";
  const auto survey = co_await operation.services.list_survey.survey_page(
      operation.context, std::move(shards), request.page_token().empty());
  std::set<ShardId> decisive_shards;
  if (request.include_statistics()) {
    for (const auto& [name, record] : page) {
      decisive_shards.merge(list_decisive_shards(cache, *survey, record));
    }
  }
  const Status visibility =
      co_await verify_visibility(operation.context, std::move(decisive_shards));
  response.set_has_partial_view(!visibility.is_ok());
  for (const auto& [name, record] : page) {
    *response.add_volumes() =
        request.include_statistics()
            ? describe_volume(name, record, assess_volume(cache, *survey, record, visibility))
            : describe_volume(name, record);
  }
  co_return std::move(response);
}

// A host that does not answer learns of the change from its next SyncHostRequest.
Future<bool> send_view(ManagerContext& context, proto::VolumeView view, std::string host) {
  const proto::NodeRecord* node = context.cache.find_node(host);
  if (node == nullptr) {
    co_return false;
  }
  const Endpoint endpoint = get_volume_endpoint(*node, view.volume());
  proto::AdoptVolumeRequest request;
  *request.mutable_view() = std::move(view);
  const auto response = co_await context.call_shard<proto::AdoptVolumeResponse>(
      endpoint, request, kNotificationTimeout);
  co_return response.is_ok();
}

Future<> notify_host(ManagerContext& context, proto::VolumeView view, std::string host) {
  std::ignore = co_await send_view(context, std::move(view), std::move(host));
}

Future<> deliver_change(Operation& operation, proto::VolumeView view, std::string host) {
  const bool has_answer = co_await send_view(operation.context, std::move(view), host);
  if (has_answer) {
    operation.adopting_host = std::move(host);
  }
}

Future<Result<admin::v1::Volume>> try_update_volume(Operation& operation,
                                                    const admin::v1::UpdateVolumeRequest& request) {
  const Result<NamedVolume> volume = co_await read_named_record(operation, request.name());
  CO_RETURN_IF_ERROR(volume);
  proto::VolumeRecord record = volume->get_record();
  CO_RETURN_IF_ERROR(apply_update(record, request));
  proto::VolumeView view = volume->view;
  const std::vector<std::string> hosts = list_exporting_hosts(record);
  const bool may_be_merged = operation.context.store.get_history().generation.is_unverified();
  if (!has_same_parameters(record, volume->get_record()) ||
      (may_be_merged && record.update_command_id() != operation.get_command_id())) {
    CO_RETURN_IF_ERROR(check_bound_update(operation, record));
    Transaction transaction;
    for (const std::string& host : hosts) {
      const proto::NodeRecord* node = find_view_node(view, host);
      if (node != nullptr && uses_host_capacity(record, host) &&
          record.paid_iops() > volume->get_record().paid_iops()) {
        Result<Transaction> reservation =
            reserve_host_capacity(operation.context.cache, *node, record);
        CO_RETURN_IF_ERROR(reservation);
        std::ranges::move(reservation->comparisons, std::back_inserter(transaction.comparisons));
        std::ranges::move(reservation->mutations, std::back_inserter(transaction.mutations));
      }
    }
    if (may_be_merged) {
      mark_changed_rates(request, record, transaction);
    }
    record.set_update_command_id(operation.get_command_id());
    *view.mutable_volume() = record;
    const Status status = co_await commit_volume(operation, view, std::move(transaction));
    CO_RETURN_IF_ERROR(status);
  }
  // Also without a change, because the call that made it may have ended before this step.
  for (const std::string& host : hosts) {
    co_await deliver_change(operation, view, host);
  }
  if (request.has_size_bytes()) {
    const Status status = co_await commit_size_to_root(operation, record);
    CO_RETURN_IF_ERROR(status);
  }
  co_return describe_volume(volume->name, record);
}

Future<Status> delete_volume_record(Operation& operation, const proto::VolumeRecord& record) {
  // Another volume may have the name of a hidden one. Any other change of the name's owner also
  // changes `record`, whose revision the transaction compares.
  if (is_hidden(record)) {
    co_return Status();
  }
  Transaction transaction;
  operation.add_fence_comparison(transaction);
  transaction.mutations.push_back({make_name_key(record.name()), std::nullopt});
  add_volume_deletion(record, operation.context.store.get_history().generation.generation(),
                      transaction);
  if (is_unverified(record)) {
    mark_deleted_name(operation.context, make_name_key(record.name()), transaction);
  }
  const Result<Revision> revision = co_await commit_deletion(
      operation.context, make_name_key(record.name()), record.id(), std::move(transaction));
  co_return revision.get_status();
}

Future<Result<admin::v1::DeleteVolumeResponse>> try_delete_volume(
    Operation& operation, const admin::v1::DeleteVolumeRequest& request) {
  const Result<NamedVolume> volume = co_await read_named_volume(operation, request.name());
  if (volume.get_status().get_code() != ErrorCode::kNotFound) {
    CO_RETURN_IF_ERROR(volume);
    const proto::VolumeRecord& record = volume->get_record();
    CO_RETURN_IF_ERROR(require_unprotected(record, "delete"));
    CO_RETURN_IF_ERROR(require_detached(record, "delete"));
    if (is_staging_name(record.name()) && is_unverified(record) &&
        operation.context.store.get_history().generation.is_unverified()) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "the restore or import {} may have finished after the metadata backup, "
                           "and be in use under another name. Return the nodes' former state "
                           "directories and run `twinblk metadata restore`, or add "
                           "--abandon-refusals if they are lost for good",
                           record.name());
    }
    CO_RETURN_IF_ERROR(check_attachment_generation(operation, record));
    const Status status = co_await delete_volume_record(operation, record);
    CO_RETURN_IF_ERROR(status);
  }
  admin::v1::DeleteVolumeResponse response;
  response.set_was_present(operation.volume_id.value_or(0) != 0);
  if (!response.was_present()) {
    const Status status =
        co_await validate_absence(operation.context, make_name_key(request.name()));
    CO_RETURN_IF_ERROR(status);
  }
  co_return std::move(response);
}

}  // namespace twinblk
