#include "manager/nodes/host_dependents.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "host/mirror/copy_report.h"
#include "manager/restore/metadata_completeness.h"
#include "manager/snapshots/snapshot_exports.h"
#include "manager/status/fleet_survey.h"
#include "metadata/lease/witness_host.h"
#include "metadata/snapshot_export.h"

namespace twinblk {
namespace {

std::vector<proto::SnapshotExportRecord> list_exports(const ManagerContext& context,
                                                      const std::string& host) {
  return list_cached_records<proto::SnapshotExportRecord>(context,
                                                          make_snapshot_export_key(host, ""));
}

}  // namespace

const proto::Fragment* find_witnessed_fragment(const proto::VolumeRecord& volume,
                                               const std::string& host) {
  const proto::Fragment* open = find_open_fragment(volume);
  return open != nullptr && get_witness_host(*open) == host ? open : nullptr;
}

Future<Status> release_witness(ManagerContext& context, proto::VolumeRecord volume,
                               std::string host) {
  constexpr Duration kInspectionTimeout = std::chrono::seconds(1);
  const proto::NodeRecord* node = context.cache.find_node(host);
  if (node == nullptr) {
    co_return make_error(ErrorCode::kNotFound, "no node named {} is registered", host);
  }
  proto::InspectCopyRequest request;
  request.set_volume_id(volume.id());
  request.set_shard_key(volume.shard_key());
  const Endpoint endpoint = get_volume_endpoint(*node, volume);
  const Result<proto::CopyReport> response =
      co_await context.call_shard<proto::CopyReport>(endpoint, request, kInspectionTimeout);
  CO_RETURN_IF_ERROR(response);
  proto::Fragment& open = *volume.mutable_fragments()->rbegin();
  if (!is_witness_device(open, response->device_generation())) {
    co_return make_error(ErrorCode::kFailedPrecondition, "witness {} has another device", host);
  }
  const CopyReport report{.body = *response};
  open.set_witnessed_sequence(to_integer(report.get_committed_sequence(Epoch{open.epoch()})));
  open.mutable_copies()->rbegin()->clear_witness_host();
  const Result<proto::VolumeRecord> stored =
      co_await context.records.write_record(make_volume_key(volume.id()), volume);
  co_return stored.get_status();
}

std::vector<std::string> list_record_blockers(const ManagerContext& context,
                                              const std::string& host) {
  std::vector<std::string> blockers;
  for (const proto::SnapshotExportRecord& record : list_exports(context, host)) {
    if (!record.is_transfer()) {
      blockers.push_back(
          fmt::format("snapshot {0} is attached: run `twinblk snapshot detach {0} --host {1}`",
                      get_export_name(record), host));
    }
  }
  for (const auto& [key, cause] : context.cache.get_unreadable_keys()) {
    if (key.starts_with(kVolumeKeyPrefix) || key.starts_with(make_snapshot_export_key(host, ""))) {
      blockers.push_back(
          fmt::format("etcd key {} is unreadable and may name {}: restore its value", key, host));
    }
  }
  return blockers;
}

Future<Status> end_transfer_exports(ManagerContext& context, std::string host) {
  const std::vector<proto::SnapshotExportRecord> records = list_exports(context, host);
  for (const proto::SnapshotExportRecord& record : records) {
    if (record.is_transfer()) {
      Transaction transaction;
      add_export_end(record, transaction);
      const Result<Revision> revision = co_await context.records.commit(std::move(transaction));
      CO_RETURN_IF_ERROR(revision);
    }
  }
  co_return Status();
}

Future<HostSurvey> survey_host(ManagerContext& context, std::string host) {
  std::set<ShardId> shards;
  const proto::NodeRecord* node = context.cache.find_node(host);
  for (std::uint32_t index = 0; node != nullptr && std::cmp_less(index, node->shards_size());
       ++index) {
    shards.insert({host, index});
  }
  // The removal has given up the log.
  const bool needs_answers =
      node != nullptr && node->role() == proto::NODE_ROLE_HOST && !node->is_removed();
  const FleetSurvey survey = co_await survey_shards(context, shards, 0);
  HostSurvey sum;
  for (const ShardId& shard : shards) {
    if (const auto report = survey.find(shard); report != survey.end() && report->second.is_ok()) {
      sum.log_cost_bytes += report->second->log_cost_bytes();
      sum.unstored_usage_count += report->second->unstored_usage_count();
      sum.unverified_volume_count += report->second->unverified_volume_count();
      sum.has_unknown_log |= needs_answers && !report->second->device_error().empty();
    } else {
      sum.has_unknown_log = needs_answers;
    }
  }
  co_return sum;
}

std::string describe_unrecorded_log(const ManagerContext& context, const HostSurvey& survey) {
  if (survey.log_cost_bytes == 0 && survey.unverified_volume_count == 0 &&
      !survey.has_unknown_log) {
    return "";
  }
  const std::string_view subject =
      survey.has_unknown_log ? "it or its cache device does not answer, and its log" : "its log";
  const std::string_view object = survey.log_cost_bytes > 0 || survey.has_unknown_log
                                      ? "the only writes"
                                      : "the only evidence of writes";
  if (std::ranges::any_of(std::views::values(context.cache.get_volumes()), is_unverified)) {
    return fmt::format(
        "{} may have {} of volumes that a restore has refused; it is needed until the refusal is "
        "lifted or "
        "those volumes are deleted",
        subject, object);
  }
  const Status status = require_complete_metadata(context);
  return status.is_ok() ? ""
                        : fmt::format("{} may have {} of unlisted volumes: {}", subject, object,
                                      status.get_message());
}

std::string describe_unstored_usage(const HostSurvey& survey) {
  return survey.unstored_usage_count == 0
             ? std::string()
             : fmt::format("it is storing the usage counters of {} volumes",
                           survey.unstored_usage_count);
}

}  // namespace twinblk
