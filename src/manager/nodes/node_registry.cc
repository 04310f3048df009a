#include "manager/nodes/node_registry.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <set>

#include "base/probe.h"
#include "manager/nodes/device_history.h"
#include "manager/nodes/machine_history.h"
#include "metadata/incarnation.h"

namespace twinblk {
namespace {

using Request = proto::RegisterShardRequest;

constexpr std::uint32_t kMaxShardCount = 1024;
constexpr std::size_t kMaxTextLength = 512;
constexpr int kMaxDisplacedCount = 16;
constexpr Duration kMarkFlushInterval = std::chrono::seconds(10);
// As long as a lease holder must be silent to lose its lease.
constexpr Duration kProbeTimeout = std::chrono::seconds(2);
// Below the first timeout of a registration, which is repeated.
constexpr Duration kLayoutProbeTimeout = std::chrono::milliseconds(500);

Status validate_registration(const Request& request) {
  RETURN_IF_ERROR(validate_name("node", request.name()));
  if (request.shard_count() > kMaxShardCount || request.shard_index() >= request.shard_count()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "shard_index={} must be below shard_count={}, which is at most {}",
                      request.shard_index(), request.shard_count(), kMaxShardCount);
  }
  if (request.shard().address().empty() || request.shard().incarnation() == 0) {
    return make_error(ErrorCode::kInvalidArgument, "a shard needs an address and an incarnation");
  }
  if (std::max({request.shard().address().size(), request.rack().size(),
                request.metrics_url().size()}) > kMaxTextLength) {
    return make_error(ErrorCode::kInvalidArgument,
                      "address, rack and metrics_url may have at most {} bytes", kMaxTextLength);
  }
  return {};
}

// Volumes and copies were placed by a node's rack and a host's shard count, so these may change
// only while nothing depends on the node.
Status apply_layout(proto::NodeRecord& node, const Request& request) {
  const auto shard_count = static_cast<int>(request.shard_count());
  if (node.revision() != 0 && node.role() != request.role()) {
    return make_error(ErrorCode::kInvalidArgument, "node {} is registered with role={}, not {}",
                      node.name(), get_role_name(node.role()), get_role_name(request.role()));
  }
  if (node.revision() != 0 && !node.is_removed() && node.role() != proto::NODE_ROLE_MANAGER &&
      (node.rack() != request.rack() ||
       (node.role() == proto::NODE_ROLE_HOST && node.shards_size() != shard_count))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "node {0} is registered with rack={1} and shard_count={2}, not {3} and {4}; "
                      "restore its configuration, or run `twinblk node remove {0}` and `twinblk "
                      "certificate reinstate {0}`, start it and "
                      "run `twinblk node undrain {0}` once its log asks for that",
                      node.name(), node.rack(), node.shards_size(), request.rack(), shard_count);
  }
  node.set_name(request.name());
  node.set_role(request.role());
  node.set_rack(request.rack());
  node.set_metrics_url(request.metrics_url());
  if (node.shards_size() != shard_count) {
    // No generation is reused, so no copy from the previous layout counts.
    proto::ShardRecord unregistered_shard;
    for (const proto::ShardRecord& shard : node.shards()) {
      unregistered_shard.set_device_generation(
          std::max(unregistered_shard.device_generation(), get_max_generation(shard)));
    }
    node.clear_shards();
    while (node.shards_size() < shard_count) {
      *node.add_shards() = unregistered_shard;
    }
  }
  return {};
}

// A record of the first release has incarnations only in its shards.
std::uint64_t get_registered_incarnation(const proto::NodeRecord& node) {
  if (node.incarnation() != 0) {
    return node.incarnation();
  }
  std::uint64_t incarnation = 0;
  for (const proto::ShardRecord& shard : node.shards()) {
    incarnation = std::max(incarnation, shard.incarnation());
  }
  return incarnation;
}

const proto::ShardRecord* find_shard(const proto::NodeRecord& node, std::uint64_t incarnation) {
  const auto shard =
      std::ranges::find(node.shards(), incarnation, &proto::ShardRecord::incarnation);
  return incarnation == 0 || shard == node.shards().end() ? nullptr : &*shard;
}

Future<Result<Message<proto::GetIncarnationResponse>>> probe_shard(RpcClient& rpc_client,
                                                                   const Endpoint& endpoint) {
  // A process that is starting does not read past the other requests of the control channel.
  return rpc_client.call<proto::GetIncarnationResponse>(
      endpoint, proto::GetIncarnationRequest(),
      {.timeout = kProbeTimeout, .channel = Channel::kBulk});
}

Status make_duplicate_error(const Endpoint& original) {
  COUNT_PROBE("manager.duplicate_process_refused");
  return make_error(ErrorCode::kAlreadyExists,
                    "node {} is already running at address={}; stop that process first, or "
                    "give this machine its own name and certificate",
                    original.name, original.address);
}

// `error` advises to remove the node, which is wrong if the request is from a duplicate.
Future<Status> explain_layout_error(ManagerContext& context, const proto::NodeRecord& node,
                                    const Request& request, Status error) {
  const proto::ShardRecord* registered = find_shard(node, get_registered_incarnation(node));
  if (registered == nullptr || registered->incarnation() == request.shard().incarnation()) {
    co_return error;
  }
  const Endpoint endpoint{node.name(), registered->address()};
  const auto response = co_await limit_duration(context.loop, kLayoutProbeTimeout,
                                                probe_shard(context.rpc_client, endpoint));
  if (response.is_ok() && response->body.incarnation() == registered->incarnation()) {
    co_return make_duplicate_error(endpoint);
  }
  co_return error;
}

// I25. After an ordinary restart the new process answers at the address, so nothing waits.
Future<Status> validate_succession(RpcClient& rpc_client, ProcessDetector& detector,
                                   const proto::NodeRecord& node, const Request& request) {
  const std::uint64_t incarnation = request.shard().incarnation();
  const proto::ShardRecord* registered = find_shard(node, get_registered_incarnation(node));
  if (registered == nullptr || node.role() == proto::NODE_ROLE_MANAGER) {
    co_return Status();
  }
  if (find_shard(node, incarnation) != nullptr) {
    co_return make_error(ErrorCode::kAlreadyExists,
                         "node {} was taken over by the process at address={}", node.name(),
                         registered->address());
  }
  // The probes of two shards could have different results.
  if (request.shard_index() != 0) {
    if (has_same_device_lock(incarnation, registered->incarnation())) {
      co_return Status();
    }
    co_return make_error(ErrorCode::kUnavailable, "shard_index=0 of node {} must register first",
                         node.name());
  }
  const Endpoint endpoint{node.name(), registered->address()};
  proto::DetectProcessRequest process;
  process.set_node_name(endpoint.name);
  process.set_address(endpoint.address);
  process.set_incarnation(registered->incarnation());
  // The holder of the same device lock has ended.
  Future<bool> detection = has_same_device_lock(incarnation, registered->incarnation())
                               ? Future<bool>::make_ready(false)
                               : detector.detect_process(std::move(process));
  auto response = co_await probe_shard(rpc_client, endpoint);
  // An idle connection that broke fails at its first use.
  if (response.get_status().get_code() == ErrorCode::kUnavailable) {
    response = co_await probe_shard(rpc_client, endpoint);
  }
  bool is_running = response.is_ok() && response->body.incarnation() == registered->incarnation();
  if (!response.is_ok()) {
    is_running = co_await detection;
  }
  if (is_running) {
    co_return make_duplicate_error(endpoint);
  }
  if (response.get_status().get_code() == ErrorCode::kTimeout) {
    COUNT_PROBE("manager.silent_process_superseded");
    spdlog::warn("node={}: superseding the silent process at address={}", node.name(),
                 endpoint.address);
  }
  co_return Status();
}

void record_displacement(proto::NodeRecord& node, const proto::NodeRecord& stored,
                         const Request& request) {
  const std::uint64_t replaced = request.replaced_incarnation();
  const auto has_same_address = [&](const proto::ShardRecord& shard) {
    return shard.incarnation() == replaced && shard.address() == request.shard().address();
  };
  if (replaced == 0 || has_same_device_lock(replaced, request.shard().incarnation()) ||
      std::ranges::any_of(stored.shards(), has_same_address)) {
    return;
  }
  auto& displaced = *node.mutable_displaced_incarnations();
  if (displaced.size() == kMaxDisplacedCount) {
    displaced.erase(displaced.begin());
  }
  displaced.Add(replaced);
}

std::set<std::uint64_t> list_fragment_generations(const MetadataCache& cache,
                                                  const std::string& host) {
  std::set<std::uint64_t> generations;
  for (const std::uint64_t volume_id : cache.get_host_volume_ids(host)) {
    for (const proto::Fragment& fragment : cache.find_volume(volume_id)->fragments()) {
      for (const proto::Copy& copy : fragment.copies()) {
        if (copy.host() == host) {
          generations.insert(copy.device_generation());
        }
      }
    }
  }
  return generations;
}

void log_device_change(const Request& request, DeviceChange change) {
  if (change == DeviceChange::kReturned) {
    COUNT_PROBE("manager.device_returned");
    spdlog::info("node={} shard={} registered with an earlier device, which counts again",
                 request.name(), request.shard_index());
  } else if (change != DeviceChange::kNone) {
    COUNT_PROBE("manager.device_generation_increased");
    spdlog::warn("node={} shard={} registered with a {} device, which lacks its earlier data",
                 request.name(), request.shard_index(),
                 change == DeviceChange::kNew ? "new" : "rolled-back");
  }
}

// A device that cannot be read now may return intact, so the record keeps describing it. The
// process gets generation zero, which no copy has: its empty reports prove nothing (I9).
bool lacks_device(const Request& request) {
  return request.role() == proto::NODE_ROLE_HOST && request.shard().format_id() == 0;
}

proto::RegisterShardResponse make_response(const Request& request, proto::NodeRecord node) {
  proto::RegisterShardResponse response;
  if (!lacks_device(request)) {
    response.set_device_generation(
        node.shards(static_cast<int>(request.shard_index())).device_generation());
  }
  *response.mutable_node() = std::move(node);
  return response;
}

}  // namespace

Future<Result<proto::RegisterShardResponse>> NodeRegistry::register_shard(Request request) {
  CO_RETURN_IF_ERROR(validate_registration(request));
  const std::string node_key = make_node_key(request.name());
  const std::string mark_key = make_mark_key(request.name(), request.shard_index());
  auto mark_read = context_.records.read_record<proto::HighWaterMarkRecord>(mark_key);
  const Result<proto::NodeRecord> stored =
      co_await context_.records.read_record<proto::NodeRecord>(node_key);
  CO_RETURN_IF_ERROR(stored);
  Result<proto::HighWaterMarkRecord> mark = co_await mark_read;
  CO_RETURN_IF_ERROR(mark);

  proto::NodeRecord node = *stored;
  if (Status error = apply_layout(node, request); !error.is_ok()) {
    co_return co_await explain_layout_error(context_, *stored, request, std::move(error));
  }
  const std::uint64_t incarnation = request.shard().incarnation();
  proto::ShardRecord& shard = *node.mutable_shards(static_cast<int>(request.shard_index()));
  if (node.incarnation() != incarnation) {
    // A request either probes or commits, so a process that was rejected never registers.
    if (request.replaced_incarnation() != get_registered_incarnation(*stored)) {
      const Status status =
          co_await validate_succession(context_.rpc_client, process_detector_, *stored, request);
      CO_RETURN_IF_ERROR(status);
      proto::RegisterShardResponse response;
      response.set_replaced_incarnation(get_registered_incarnation(*stored));
      co_return std::move(response);
    }
    record_displacement(node, *stored, request);
    apply_machine(node, request.machine());
    node.set_incarnation(incarnation);
    node.set_incarnation_count(node.incarnation_count() + 1);
  } else if (shard.incarnation() == incarnation &&
             (lacks_device(request) || shard.format_id() == request.shard().format_id())) {
    co_return make_response(request, *stored);
  }

  if (const auto pending = pending_marks_.find(mark_key);
      pending != pending_marks_.end() && pending->second.incarnation == mark->incarnation()) {
    mark->set_high_water_mark(std::max(mark->high_water_mark(), pending->second.high_water_mark));
  }
  const bool had_device = shard.format_id() != 0;
  DeviceChange change = DeviceChange::kNone;
  if (request.shard().format_id() != 0) {
    change = apply_device(shard, mark->high_water_mark(), request.shard().format_id(),
                          request.shard().high_water_mark());
    mark->set_high_water_mark(shard.high_water_mark());
  } else if (lacks_device(request)) {
    COUNT_PROBE("manager.registered_without_device");
  }
  // A stale cache could lack a fragment that lists a former device.
  if (shard.former_devices_size() > kMaxUnlistedDeviceCount) {
    const Status status = co_await context_.cache.synchronize();
    CO_RETURN_IF_ERROR(status);
    remove_unlisted_devices(shard, list_fragment_generations(context_.cache, node.name()));
  }
  node.clear_is_absent();
  node.set_program_release(request.program_release());
  node.set_release_incarnation(incarnation);
  shard.set_address(request.shard().address());
  shard.set_incarnation(incarnation);
  shard.set_max_paid_iops(request.shard().max_paid_iops());
  mark->set_incarnation(incarnation);
  Transaction transaction;
  add_conditional_write(transaction, node_key, node);
  add_conditional_write(transaction, mark_key, *mark);
  const Result<Revision> revision = co_await context_.records.commit(std::move(transaction));
  CO_RETURN_IF_ERROR(revision);
  log_device_change(request, had_device ? change : DeviceChange::kNone);
  if (node.machine_generation() != stored->machine_generation()) {
    spdlog::warn("node={} registered from another machine, so its volumes have new socket paths",
                 node.name());
  }
  node.set_format_version(kRecordFormatVersion);
  node.set_revision(*revision);
  co_return make_response(request, std::move(node));
}

const proto::HighWaterMarkRecord* NodeRegistry::find_lower_mark(const std::string& key,
                                                                const PendingMark& mark) const {
  const proto::HighWaterMarkRecord* stored = context_.cache.find_mark(key);
  const bool is_lower = stored != nullptr && stored->incarnation() == mark.incarnation &&
                        stored->high_water_mark() < mark.high_water_mark;
  return is_lower ? stored : nullptr;
}

void NodeRegistry::record_high_water_mark(const proto::SyncHostRequest& request) {
  const std::string key = make_mark_key(request.name(), request.shard_index());
  const PendingMark mark{request.incarnation(), request.high_water_mark()};
  if (find_lower_mark(key, mark) == nullptr) {
    return;
  }
  PendingMark& pending = pending_marks_[key];
  if (pending.incarnation != mark.incarnation || pending.high_water_mark < mark.high_water_mark) {
    pending = mark;
  }
  if (!flush_task_.is_pending()) {
    flush_task_ = flush_marks();
  }
}

// A batch that fails is dropped, because each shard reports its mark again within a second.
Future<> NodeRegistry::flush_marks() {
  while (!pending_marks_.empty()) {
    co_await context_.loop.sleep_for(kMarkFlushInterval);
    std::map<std::string, PendingMark> marks = std::exchange(pending_marks_, {});
    while (!marks.empty()) {
      Transaction transaction;
      while (!marks.empty() && transaction.mutations.size() < kMaxTransactionKeyCount) {
        const auto entry = marks.extract(marks.begin());
        if (const auto* stored = find_lower_mark(entry.key(), entry.mapped())) {
          proto::HighWaterMarkRecord record = *stored;
          record.set_high_water_mark(entry.mapped().high_water_mark);
          add_conditional_write(transaction, entry.key(), std::move(record));
        }
      }
      if (!transaction.mutations.empty()) {
        const Result<Revision> revision = co_await context_.records.commit(std::move(transaction));
        if (!revision.is_ok()) {
          COUNT_PROBE("manager.mark_batch_dropped");
        }
      }
    }
  }
}

}  // namespace twinblk
