#include "backend/chunk/placement/placement_controller.h"

#include <spdlog/spdlog.h>

#include <set>

#include "backend/chunk/placement/group_loss.h"
#include "backend/chunk/placement/high_water_marks.h"
#include "backend/chunk/placement/placement_map.h"
#include "backend/chunk/placement/redundancy.h"
#include "backend/chunk/placement/replica_planner.h"
#include "backend/chunk/placement/shard_devices.h"
#include "backend/chunk/placement/shard_monitor.h"
#include "base/synchronization.h"
#include "metadata/coalesced_read.h"
#include "metadata/generation.h"
#include "metadata/record_keys.h"
#include "proto/control.pb.h"
#include "qos/signals.h"
#include "rpc/rpc_server.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;
using placement::ShardObservation;

constexpr const char* kMapKey = "placement/map";
// Written in the same transaction as the map, so that a freshness check transfers a few bytes.
constexpr const char* kVersionKey = "placement/version";

constexpr Duration kReportTimeout = 500ms;
// A shard that misses it counts as destroyed, if the operator says so too.
constexpr Duration kLossPollTimeout = 2s;
constexpr Duration kMaxRegistrationDelay = 1500ms;  // Of a running node, after a restore.
// The first map waits until no shard has appeared for this long, which avoids rebalancing.
constexpr Duration kCreationDelay = 300ms;
// After a change the controller polls this many times at a shorter interval.
constexpr int kFastPollCount = 4;
// A longer eviction_delay does not slow the polls, because they are the witness of a rollback.
constexpr Duration kMaxPollPeriod = 1s;
constexpr Duration kMaxPollTimeout = 2s;
// In multiples of the poll period. backend::CompletedWrites::kMarkDelay depends on it.
constexpr int kMarkIntervalFactor = 10;
constexpr std::size_t kMaxEncodedDeltaCount = 64;
constexpr std::size_t kMaxComparedNodeCount = 90;  // etcd limits the size of a transaction.

bool has_entry_of_latest_version(const proto::PlacementMap& map) {
  const auto is_latest = [&](const auto& entry) { return entry.version() == map.version(); };
  return std::ranges::any_of(map.shards(), is_latest) ||
         std::ranges::any_of(map.groups(), is_latest);
}

// Returns true if a mark changed. Call it after update_devices().
bool record_high_water_marks(proto::PlacementMap& map,
                             const std::vector<ShardObservation>& observations) {
  bool has_changed = false;
  for (proto::PlacementShard& shard : *map.mutable_shards()) {
    const std::optional<proto::ShardStatus>& status = observations[shard.id()].status;
    if (status && status->high_water_mark() != 0 &&
        (status->high_water_mark() != shard.high_water_mark() ||
         status->format_id() != shard.format_id())) {
      shard.set_format_id(status->format_id());
      shard.set_high_water_mark(status->high_water_mark());
      has_changed = true;
    }
  }
  return has_changed;
}

// I25: a manager with an outdated node record must not move a shard back to a superseded process.
std::vector<Transaction::Comparison> compare_moved_nodes(
    const proto::PlacementMap& map, const std::vector<proto::NodeRecord>& nodes,
    const std::vector<ShardObservation>& observations) {
  std::set<std::string> moved_names;
  for (const proto::PlacementShard& shard : map.shards()) {
    const ShardObservation& observation = observations[shard.id()];
    if (observation.status && observation.address != shard.address()) {
      moved_names.insert(shard.node_name());
    }
  }
  std::vector<Transaction::Comparison> comparisons;
  for (const proto::NodeRecord& node : nodes) {
    if (moved_names.contains(node.name()) && comparisons.size() < kMaxComparedNodeCount) {
      comparisons.push_back({make_node_key(node.name()), node.revision()});
    }
  }
  return comparisons;
}

std::uint32_t count_groups(const proto::PlacementMap& map, const std::string& node_name,
                           bool requires_joining) {
  const auto is_on_node = [&](const proto::Replica& replica) {
    return map.shards(static_cast<int>(replica.shard_id())).node_name() == node_name;
  };
  const auto is_running_on_node = [&](std::uint32_t shard_id) {
    const proto::PlacementShard& shard = map.shards(static_cast<int>(shard_id));
    return shard.node_name() == node_name && !shard.is_suspended();
  };
  return static_cast<std::uint32_t>(
      std::ranges::count_if(map.groups(), [&](const proto::PlacementGroup& group) {
        return (std::ranges::any_of(group.replicas(), is_on_node) ||
                std::ranges::any_of(group.retained_shard_ids(), is_running_on_node)) &&
               (!requires_joining || std::ranges::any_of(group.replicas(), placement::is_joining));
      }));
}

}  // namespace

class PlacementController::Implementation {
 public:
  Implementation(EventLoop& loop, MetadataStore& store, RpcClient& rpc_client,
                 RpcServer& rpc_server,
                 std::function<std::vector<proto::NodeRecord>()> list_storage_nodes,
                 PlacementOptions options)
      : loop_(loop),
        store_(store),
        rpc_client_(rpc_client),
        list_storage_nodes_(std::move(list_storage_nodes)),
        options_(options),
        monitor_(options) {
    rpc_server.register_method<proto::GetPlacementRequest, proto::PlacementMap>(
        {"host", "storage", "manager"}, [this](const PeerIdentity&, const auto& request) {
          return serve_placement(request.body.known_version());
        });
    rpc_server.register_method<proto::ReportSlowShardsRequest, proto::EmptyResponse>(
        {"host", "manager"}, [this](const PeerIdentity& peer, const auto& request) {
          for (const std::uint32_t shard_id : request.body.shard_ids()) {
            monitor_.record_slow_report(shard_id, peer.name, loop_.get_time());
          }
          slow_reported_.notify_all();
          return Future<Result<Message<proto::EmptyResponse>>>::make_ready(
              Message<proto::EmptyResponse>());
        });
    control_task_ = run_control_loop();
  }

  const proto::PlacementMap& get_map() const { return *map_; }
  Future<RedundancyReport> check_redundancy();
  Future<Result<std::uint32_t>> reset_destroyed_groups(GroupLoss loss);

 private:
  Future<Status> read_current_map() { return map_read_.request_read(); }
  Future<Status> read_map_if_changed();
  Future<Result<Message<proto::PlacementMap>>> serve_placement(std::uint64_t known_version);
  Future<> run_control_loop();
  Future<> wait_until_silent_and_slow(TimePoint earliest_time, std::uint32_t shard_id);
  Future<std::vector<ShardObservation>> observe_shards(const std::vector<proto::NodeRecord>& nodes);
  Future<Result<bool>> update_map();
  Result<bool> plan_first_map(proto::PlacementMap& map,
                              const std::vector<ShardObservation>& observations);
  Future<Status> commit_map(proto::PlacementMap map, Revision expected_revision,
                            std::vector<Transaction::Comparison> comparisons);
  void install_map(proto::PlacementMap map, Revision revision);

  EventLoop& loop_;
  MetadataStore& store_;
  RpcClient& rpc_client_;
  std::function<std::vector<proto::NodeRecord>()> list_storage_nodes_;
  PlacementOptions options_;
  Duration poll_period_ = std::min(options_.eviction_delay, kMaxPollPeriod);  // Of four polls.
  placement::ShardMonitor monitor_;
  placement::HighWaterMarks marks_;
  proto::PollSummary previous_poll_;
  TimePoint previous_poll_time_ = loop_.get_time();
  std::shared_ptr<const proto::PlacementMap> map_ = std::make_shared<proto::PlacementMap>();
  Revision revision_ = 0;
  std::map<std::uint64_t, std::string> encoded_deltas_;  // Of map_, by known version.
  std::uint64_t settled_input_digest_ = 0;  // The latest planner input that needed no change.
  std::uint64_t generation_ = 0;
  TimePoint registration_deadline_;
  TimePoint next_mark_time_;
  Condition slow_reported_;
  // Before the first map: the number of reachable shards, and when it last changed.
  std::size_t initial_shard_count_ = 0;
  TimePoint initial_shard_time_;
  CoalescedRead map_read_{[this] { return read_map_if_changed(); }};
  Future<> control_task_;
};

Future<Status> PlacementController::Implementation::read_map_if_changed() {
  Future<Result<KeyValue>> read = store_.read_key(kVersionKey);
  const Result<KeyValue> version_entry = co_await read;
  CO_RETURN_IF_ERROR(version_entry);
  if (version_entry->revision <= revision_) {
    co_return Status();
  }
  read = store_.read_key(kMapKey);
  const Result<KeyValue> map_entry = co_await read;
  CO_RETURN_IF_ERROR(map_entry);
  if (!map_entry->value) {
    co_return make_error(
        ErrorCode::kCorruption,
        "etcd lacks key={}. If the cluster was created with backend = \"stripes\", "
        "set that in this manager's configuration and restart it",
        kMapKey);
  }
  proto::PlacementMap stored_map;
  if (!stored_map.ParseFromString(*map_entry->value)) {
    co_return make_error(ErrorCode::kCorruption, "key={} holds no placement map", kMapKey);
  }
  proto::PlacementMap map;
  CO_RETURN_IF_ERROR(placement::apply_delta(map, stored_map));
  // An earlier release restored the two keys in separate transactions.
  install_map(std::move(map), std::max(map_entry->revision, version_entry->revision));
  co_return Status();
}

void PlacementController::Implementation::install_map(proto::PlacementMap map, Revision revision) {
  if (revision > revision_) {
    revision_ = revision;
    encoded_deltas_.clear();
    map_ = std::make_shared<proto::PlacementMap>(std::move(map));
  }
}

Future<Result<Message<proto::PlacementMap>>> PlacementController::Implementation::serve_placement(
    std::uint64_t known_version) {
  const Status status = co_await read_current_map();
  if (!status.is_ok()) {
    co_return make_error(ErrorCode::kUnavailable, "cannot read the placement map: {}", status);
  }
  if (map_->version() == 0) {
    co_return make_error(ErrorCode::kNotFound, "the placement map does not exist yet");
  }
  if (known_version >= map_->version()) {
    co_return Message<proto::PlacementMap>{placement::make_delta(*map_, known_version)};
  }
  if (!encoded_deltas_.contains(known_version)) {
    if (encoded_deltas_.size() == kMaxEncodedDeltaCount) {
      encoded_deltas_.clear();
    }
    proto::PlacementMap delta = placement::make_delta(*map_, known_version);
    marks_.apply_marks(delta);
    encoded_deltas_[known_version] = delta.SerializeAsString();
  }
  Message<proto::PlacementMap> response;
  response.body.set_encoded_delta(encoded_deltas_[known_version]);
  co_return response;
}

Future<> PlacementController::Implementation::run_control_loop() {
  // The owner's node list may not be constructed yet.
  co_await loop_.yield();
  int fast_poll_count = 0;
  ErrorCode last_error_code = ErrorCode::kOk;
  while (true) {
    const Result<bool> has_changed = co_await update_map();
    const ErrorCode code = has_changed.get_status().get_code();
    if (std::exchange(last_error_code, code) != code && code != ErrorCode::kOk &&
        code != ErrorCode::kConflict) {
      spdlog::warn("cannot update the placement map: {}", has_changed.get_status());
    }
    if (has_changed.is_ok() && *has_changed) {
      // The next poll tells the shards about the new version.
      fast_poll_count = kFastPollCount;
      co_await loop_.sleep_for(poll_period_ / 100);
    } else if (fast_poll_count > 0 || (has_changed.is_ok() && map_->version() == 0)) {
      fast_poll_count = std::max(fast_poll_count - 1, 0);
      co_await loop_.sleep_for(poll_period_ / 16);
    } else {
      co_await loop_.sleep_for(poll_period_ / 4);
    }
  }
}

// Destage is blocked, so the second poll of such a shard does not wait for its whole timeout.
Future<> PlacementController::Implementation::wait_until_silent_and_slow(TimePoint earliest_time,
                                                                         std::uint32_t shard_id) {
  while (!monitor_.is_silent_and_slow(shard_id)) {
    co_await slow_reported_.wait();
  }
  co_await loop_.sleep_until(earliest_time);
}

Future<std::vector<ShardObservation>> PlacementController::Implementation::observe_shards(
    const std::vector<proto::NodeRecord>& nodes) {
  const TimePoint start_time = loop_.get_time();
  const auto shard_count = static_cast<std::size_t>(map_->shards_size());
  proto::GetShardStatusRequest request;
  *request.mutable_previous_poll() = previous_poll_;
  request.mutable_previous_poll()->set_age_ms(
      static_cast<std::uint64_t>((start_time - previous_poll_time_) / 1ms));
  Future<std::vector<ShardObservation>> poll = placement::poll_shards(
      rpc_client_, *map_, nodes, std::min(options_.eviction_delay / 2, kMaxPollTimeout),
      std::bind_front(&Implementation::wait_until_silent_and_slow, this,
                      start_time + options_.eviction_delay / 4),
      std::move(request));
  std::vector<ShardObservation> observations = co_await poll;
  const auto listed_shards = std::span(observations).first(shard_count);
  previous_poll_ = placement::summarize_poll(listed_shards);
  previous_poll_time_ = start_time;
  monitor_.record_other_polls(listed_shards, start_time);
  marks_.record_poll(listed_shards);
  encoded_deltas_.erase(0);  // A starting shard reads its mark from the complete map.
  co_return observations;
}

// The poll follows the read, and the commit compares with the read's revision. So no manager acts
// on a status that is older than the map that it changes.
Future<Result<bool>> PlacementController::Implementation::update_map() {
  Status status = co_await read_current_map();
  CO_RETURN_IF_ERROR(status);
  const Revision revision = revision_;
  proto::PlacementMap map = *map_;
  const std::vector<proto::NodeRecord> nodes = list_storage_nodes_();
  std::vector<ShardObservation> observations = co_await observe_shards(nodes);
  // A manager that reaches no shard is probably cut off itself.
  if (std::ranges::none_of(observations,
                           [](const auto& shard) { return shard.status.has_value(); })) {
    co_return false;
  }

  std::vector<Transaction::Comparison> comparisons = compare_moved_nodes(map, nodes, observations);
  const TimePoint now = loop_.get_time();
  map.set_version(map.version() + 1);
  const std::vector<std::uint32_t> marked_ids = marks_.apply_marks(map);
  monitor_.update_shards(map, observations, now);
  if (const std::uint64_t generation = get_map_generation(map.version());
      std::exchange(generation_, generation) != generation) {
    registration_deadline_ = now + kMaxRegistrationDelay;
  }
  for (ShardObservation& observation : observations) {
    observation.follows_restore = now < registration_deadline_;
  }
  placement::update_devices(map, observations);
  if (revision == 0) {
    Result<bool> is_planned = plan_first_map(map, observations);
    if (!is_planned.is_ok() || !*is_planned) {
      co_return is_planned;
    }
    // `nodes` may stem from etcd's previous contents. With a map, an emptied etcd is a new cluster.
    comparisons.push_back({make_node_key(nodes.front().name()), nodes.front().revision()});
  } else if (const std::uint64_t digest = placement::compute_input_digest(map, observations);
             digest != settled_input_digest_ || has_entry_of_latest_version(map)) {
    placement::update_groups(map, observations);
    settled_input_digest_ = has_entry_of_latest_version(map) ? 0 : digest;
  }
  const bool has_changed = has_entry_of_latest_version(map);
  const bool has_new_mark = record_high_water_marks(map, observations) || !marked_ids.empty();
  if (!has_changed) {
    // The last mark of a shard that has stopped must outlive this manager.
    const bool has_final_mark =
        std::ranges::any_of(marked_ids, [&](std::uint32_t id) { return !observations[id].status; });
    if (!has_new_mark || (now < next_mark_time_ && !has_final_mark)) {
      co_return false;
    }
    // Only a starting shard reads the marks, so they need no new version.
    map.set_version(map.version() - 1);
  }
  next_mark_time_ = now + kMarkIntervalFactor * poll_period_;
  status = co_await commit_map(std::move(map), revision, std::move(comparisons));
  CO_RETURN_IF_ERROR(status);
  co_return has_changed;
}

Result<bool> PlacementController::Implementation::plan_first_map(
    proto::PlacementMap& map, const std::vector<ShardObservation>& observations) {
  RETURN_IF_ERROR(placement::validate_geometry(options_.chunk_size_bytes, options_.group_count));
  if (std::exchange(initial_shard_count_, observations.size()) != observations.size()) {
    initial_shard_time_ = loop_.get_time();
  }
  if (loop_.get_time() < initial_shard_time_ + kCreationDelay) {
    return false;
  }
  map.set_format_version(placement::kMapFormatVersion);
  map.set_map_id(loop_.generate_random() | 1);
  map.set_chunk_size_bytes(options_.chunk_size_bytes);
  map.set_group_count(options_.group_count);
  for (proto::PlacementShard& shard : *map.mutable_shards()) {
    shard.set_initial_format_id(observations[shard.id()].status->format_id());
  }
  return placement::create_groups(map, observations);
}

Future<Status> PlacementController::Implementation::commit_map(
    proto::PlacementMap map, Revision expected_revision,
    std::vector<Transaction::Comparison> comparisons) {
  Transaction transaction;
  transaction.comparisons = std::move(comparisons);
  transaction.comparisons.push_back({kVersionKey, expected_revision});
  transaction.mutations.push_back({kVersionKey, std::to_string(map.version())});
  transaction.mutations.push_back({kMapKey, map.SerializeAsString()});
  Future<Result<Revision>> commit = store_.commit(std::move(transaction));
  const Result<Revision> revision = co_await commit;
  CO_RETURN_IF_ERROR(revision);
  install_map(std::move(map), *revision);
  co_return Status();
}

Future<RedundancyReport> PlacementController::Implementation::check_redundancy() {
  const Status status = co_await limit_duration(loop_, kReportTimeout, read_current_map());
  const std::shared_ptr<const proto::PlacementMap> map = map_;
  Future<std::vector<ShardObservation>> poll =
      placement::poll_shards(rpc_client_, *map, list_storage_nodes_(), kReportTimeout);
  const std::vector<ShardObservation> observations = co_await poll;
  RedundancyReport report = placement::assess_redundancy(*map, observations);
  report.warnings = placement::list_space_warnings(observations);
  for (const ShardObservation& observation : observations) {
    if (const std::optional<proto::ShardStatus>& shard = observation.status) {
      StorageUsage& usage = report.load.usage_by_node[observation.node_name];
      usage.size_bytes += shard->size_bytes();
      usage.allocated_bytes += shard->allocated_bytes();
      usage.read_bytes += shard->read_bytes();
      usage.copied_bytes += shard->copied_bytes();
      report.load.capacity_iops += shard->capacity_iops();
      report.load.completed_io_count += shard->completed_io_count();
      report.load.saturated_shard_count += shard->is_saturated() ? 1 : 0;
      report.load.is_oversubscribed |= shard->floor_divisor() > qos::kOversubscribedFloorDivisor;
    }
  }
  if (!status.is_ok()) {
    report.level = std::max(report.level, RedundancyLevel::kDegraded);
    report.problems.push_back(fmt::format("cannot read the placement map: {}", status));
  }
  co_return report;
}

Future<Result<std::uint32_t>> PlacementController::Implementation::reset_destroyed_groups(
    GroupLoss loss) {
  Status status = co_await read_current_map();
  CO_RETURN_IF_ERROR(status);
  const Revision revision = revision_;
  proto::PlacementMap map = *map_;
  Future<std::vector<ShardObservation>> poll =
      placement::poll_shards(rpc_client_, map, list_storage_nodes_(), kLossPollTimeout);
  const std::vector<ShardObservation> observations = co_await poll;
  if (std::ranges::none_of(observations,
                           [](const auto& shard) { return shard.status.has_value(); })) {
    co_return make_error(ErrorCode::kUnavailable,
                         "this manager reaches no storage node; start the replacements first");
  }
  for (const proto::PlacementShard& shard : map.shards()) {
    // An original device may just have returned.
    if (const std::optional<proto::ShardStatus>& report = observations[shard.id()].status;
        report && loss.destroyed_nodes.contains(shard.node_name()) &&
        placement::DeviceId::make(report->format_id(), report->high_water_mark()) !=
            placement::get_recorded_device(shard)) {
      co_return make_error(ErrorCode::kConflict, "the map does not record the device of node={}",
                           shard.node_name());
    }
  }
  map.set_version(map.version() + 1);
  std::vector<std::uint32_t> group_indexes;
  for (proto::PlacementGroup& group : *map.mutable_groups()) {
    if (placement::is_destroyed_group(group, observations, loss.destroyed_nodes)) {
      placement::reset_group(group, map.version(), loss.first_intact_volume_id);
      group_indexes.push_back(group.index());
    }
  }
  if (loss.is_accepted && !group_indexes.empty()) {
    std::vector<Transaction::Comparison> comparisons{loss.allocator_comparison};
    status = co_await commit_map(std::move(map), revision, std::move(comparisons));
    CO_RETURN_IF_ERROR(status);
    spdlog::warn("an operator accepted the loss of the placement groups with group_indexes={}",
                 fmt::join(group_indexes, ","));
  }
  co_return static_cast<std::uint32_t>(group_indexes.size());
}

PlacementController::PlacementController(
    EventLoop& loop, MetadataStore& store, RpcClient& rpc_client, RpcServer& rpc_server,
    std::function<std::vector<proto::NodeRecord>()> list_storage_nodes, PlacementOptions options)
    : implementation_(std::make_unique<Implementation>(loop, store, rpc_client, rpc_server,
                                                       std::move(list_storage_nodes), options)) {}

PlacementController::~PlacementController() = default;

bool PlacementController::is_ready() const { return implementation_->get_map().version() != 0; }

Future<RedundancyReport> PlacementController::check_redundancy() {
  return implementation_->check_redundancy();
}

Future<Result<std::uint32_t>> PlacementController::reset_destroyed_groups(GroupLoss loss) {
  return implementation_->reset_destroyed_groups(std::move(loss));
}

bool PlacementController::may_have_lost_blocks(VolumeId volume_id) const {
  return std::ranges::any_of(implementation_->get_map().groups(), [&](const auto& group) {
    return placement::has_lost_blocks(group, volume_id);
  });
}

std::uint32_t PlacementController::count_groups_on_node(const std::string& node_name) const {
  return count_groups(implementation_->get_map(), node_name, /*requires_joining=*/false);
}

std::uint32_t PlacementController::count_copying_groups_on_node(
    const std::string& node_name) const {
  return count_groups(implementation_->get_map(), node_name, /*requires_joining=*/true);
}

}  // namespace twinblk
