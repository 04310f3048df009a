#include "backend/chunk/node/storage_shard.h"

#include <spdlog/spdlog.h>

#include <map>
#include <optional>
#include <tuple>

#include "backend/chunk/node/host_requests.h"
#include "backend/chunk/node/host_writes.h"
#include "backend/chunk/node/maintenance.h"
#include "backend/node/common/cluster_member.h"
#include "base/probe.h"
#include "metadata/generation.h"

namespace twinblk {
namespace {

using storage::ChunkStore;
using storage::ReplicaSet;

template <typename Response>
using ResponseFuture = Future<Result<Message<Response>>>;

std::uint32_t get_group_index(const placement::Geometry& /*geometry*/,
                              const proto::ListChunksRequest& request) {
  return request.group_index();
}

std::uint32_t get_group_index(const placement::Geometry& geometry,
                              const proto::CopyChunkRequest& request) {
  return geometry.get_group_index(VolumeId{request.volume_id()}, request.chunk_index());
}

class RunningShard final : public StorageShard {
 public:
  RunningShard(EventLoop& loop, Network& network, Device& device, StorageOptions options)
      : loop_(loop),
        device_(device),
        options_(std::move(options)),
        session_id_(loop.generate_random() | 1),
        member_(loop, network, options_.shard, options_.requires_capabilities,
                [this] { return describe_device(); }),
        placement_(loop, member_.get_rpc_client(), member_.get_manager_client(),
                   [this] { apply_map(); }) {}
  ~RunningShard() override { stop_serving(); }

  Future<Status> load_device();
  void start_serving(std::unique_ptr<Listener> listener);
  proto::ShardStatus create_status() override;
  Future<Status> wait_for_rejection() override { return member_.wait_for_rejection(); }

 private:
  template <typename Request, typename Response>
  void register_host_method(ResponseFuture<Response> (*handler)(ChunkStore&, ReplicaSet&,
                                                                Message<Request>));
  template <typename Request, typename Response>
  void register_replica_method(ResponseFuture<Response> (ReplicaSet::*handler)(Request));
  void register_write_methods();
  ResponseFuture<proto::ShardStatus> report_status(const std::string& manager,
                                                   const proto::GetShardStatusRequest& request);
  ResponseFuture<proto::PlacementMap> report_placement(std::uint64_t known_version) const;
  Status get_device_error() const { return store_ ? store_->get_failure() : Status(); }
  std::uint64_t get_sequence() const { return std::max(store_->get_sequence(), skipped_sequence_); }
  proto::DeviceOrigin describe_device() const;
  Status check_serving() const;
  Status check_group_member(const PeerIdentity& peer, std::uint32_t group_index);
  void observe_map_version(std::uint64_t map_version);

  Future<Status> open_store();
  const proto::PlacementShard* find_own_entry() const;
  Future<> join_cluster();
  Future<> stop_after_rejection();
  void stop_serving();
  Future<Status> prepare_store(proto::PlacementShard entry);
  void apply_map();
  void record_loss(std::uint32_t group_index);
  void restart_catch_up();

  EventLoop& loop_;
  Device& device_;
  StorageOptions options_;
  std::uint64_t session_id_;
  std::uint64_t read_bytes_ = 0;
  std::uint64_t map_generation_ = 0;
  std::uint64_t skipped_sequence_ = 0;  // An outdated device continues above it.
  storage::Superblock superblock_;
  std::uint32_t shard_id_ = storage::kNoIndex;
  TimePoint poll_time_ = loop_.get_time();
  std::map<std::string, std::pair<TimePoint, proto::PollSummary>>
      polls_;  // By manager, with its start.
  Status startup_error_;
  storage::ClusterMember member_;
  placement::PlacementCache placement_;
  std::unique_ptr<ChunkStore> store_;     // Null until the device has a geometry.
  std::unique_ptr<ReplicaSet> replicas_;  // Null until the shard has read a map that lists it.
  std::optional<storage::HostWrites> host_writes_;  // Exists with replicas_.
  TaskSet tasks_;
  Future<> rejection_;
};

Future<Status> RunningShard::load_device() {
  const Result<storage::Superblock> superblock = co_await storage::open_device(loop_, device_);
  CO_RETURN_IF_ERROR(superblock);
  superblock_ = *superblock;
  if (superblock_.map_id == 0) {
    co_return Status();
  }
  co_return co_await open_store();
}

Future<Status> RunningShard::open_store() {
  Result<std::unique_ptr<storage::StoreMetadata>> metadata =
      co_await storage::load_store(device_, superblock_, options_.table_cache_bytes);
  CO_RETURN_IF_ERROR(metadata);
  store_ = std::make_unique<ChunkStore>(loop_, device_, *std::move(metadata),
                                        std::bind_front(&RunningShard::record_loss, this));
  co_return co_await store_->wait_for_earlier_updates();
}

template <typename Request, typename Response>
void RunningShard::register_host_method(ResponseFuture<Response> (*handler)(ChunkStore&,
                                                                            ReplicaSet&,
                                                                            Message<Request>)) {
  member_.get_rpc_server().register_method<Request, Response>(
      {"host", "manager"}, [this, handler](const PeerIdentity&, Message<Request> request) {
        observe_map_version(request.body.map_version());
        if constexpr (std::is_same_v<Request, proto::ReadBlocksRequest>) {
          read_bytes_ += request.body.block_count() * kBlockSize;
        }
        Status status = check_serving();
        return status.is_ok() ? handler(*store_, *replicas_, std::move(request))
                              : ResponseFuture<Response>::make_ready(std::move(status));
      });
}

template <typename Request, typename Response>
void RunningShard::register_replica_method(
    ResponseFuture<Response> (ReplicaSet::*handler)(Request)) {
  member_.get_rpc_server().register_method<Request, Response>(
      {"storage"}, [this, handler](const PeerIdentity& peer, Message<Request> request) {
        Status status = check_serving();
        if (status.is_ok() && options_.requires_capabilities) {
          status = check_group_member(peer, get_group_index(store_->get_geometry(), request.body));
        }
        return status.is_ok() ? (*replicas_.*handler)(std::move(request.body))
                              : ResponseFuture<Response>::make_ready(std::move(status));
      });
}

void RunningShard::register_write_methods() {
  member_.get_rpc_server().register_method<proto::WriteBlocksRequest, proto::WriteBlocksResponse>(
      {"host", "manager"}, [this](const PeerIdentity&, auto request) {
        observe_map_version(request.body.map_version());
        Status status = check_serving();
        return status.is_ok()
                   ? host_writes_->write_blocks(std::move(request))
                   : ResponseFuture<proto::WriteBlocksResponse>::make_ready(std::move(status));
      });
  member_.get_rpc_server().register_method<proto::FetchBlocksRequest, proto::FetchBlocksResponse>(
      {"storage"}, [this](const PeerIdentity& peer, auto request) {
        Status status = check_serving();
        for (const std::uint64_t first_block : request.body.first_blocks()) {
          if (status.is_ok() && options_.requires_capabilities) {
            const placement::Geometry& geometry = store_->get_geometry();
            status = check_group_member(
                peer, geometry.get_group_index(VolumeId{request.body.volume_id()},
                                               geometry.get_chunk_index(first_block)));
          }
        }
        return status.is_ok()
                   ? host_writes_->get_forwarded_blocks().fetch_blocks(std::move(request.body))
                   : ResponseFuture<proto::FetchBlocksResponse>::make_ready(std::move(status));
      });
}

void RunningShard::start_serving(std::unique_ptr<Listener> listener) {
  register_write_methods();
  register_host_method(storage::read_blocks);
  register_host_method(storage::find_allocated_blocks);
  register_replica_method(&ReplicaSet::list_chunks);
  register_replica_method(&ReplicaSet::copy_chunk);
  member_.get_rpc_server().register_method<proto::GetShardStatusRequest, proto::ShardStatus>(
      {"manager"}, [this](const PeerIdentity& peer, const auto& request) {
        return report_status(peer.name, request.body);
      });
  member_.get_rpc_server().register_method<proto::GetPlacementRequest, proto::PlacementMap>(
      {"host", "storage", "manager"}, [this](const PeerIdentity&, const auto& request) {
        return report_placement(request.body.known_version());
      });
  member_.start_serving(std::move(listener));
  tasks_.add_task(join_cluster());
  rejection_ = stop_after_rejection();
}

Future<> RunningShard::stop_after_rejection() {
  std::ignore = co_await member_.wait_for_rejection();
  stop_serving();
}

void RunningShard::stop_serving() {
  tasks_.cancel_all();
  member_.stop_serving();
  host_writes_.reset();
  replicas_.reset();
}

proto::DeviceOrigin RunningShard::describe_device() const {
  proto::DeviceOrigin origin;
  origin.set_format_id(superblock_.format_id);
  origin.set_map_id(superblock_.map_id);
  return origin;
}

Status RunningShard::check_serving() const {
  if (!replicas_) {
    return make_error(ErrorCode::kUnavailable, "storage node={} has not read the placement map yet",
                      options_.shard.node_name);
  }
  return get_device_error();
}

// I23. The caller may have a newer map, and then repeats the request.
Status RunningShard::check_group_member(const PeerIdentity& peer, std::uint32_t group_index) {
  if (group_index < placement_.get_map().group_count()) {
    for (const proto::Replica& replica : placement_.get_group(group_index).replicas()) {
      if (placement_.get_endpoint(replica.shard_id()).name == peer.name) {
        return {};
      }
    }
  }
  placement_.request_refresh();
  return make_error(ErrorCode::kPermissionDenied,
                    "peer={} has no replica of group_index={} in map_version={}", peer.name,
                    group_index, placement_.get_version());
}

void RunningShard::observe_map_version(std::uint64_t map_version) {
  if (map_version > placement_.get_version()) {
    placement_.request_refresh();
  }
}

ResponseFuture<proto::ShardStatus> RunningShard::report_status(
    const std::string& manager, const proto::GetShardStatusRequest& request) {
  using std::chrono::milliseconds;
  if (Status status = member_.accept_poll(); !status.is_ok()) {
    return ResponseFuture<proto::ShardStatus>::make_ready(std::move(status));
  }
  observe_map_version(request.map_version());
  const TimePoint now = loop_.get_time();
  poll_time_ = now;
  if (request.has_previous_poll()) {
    const proto::PollSummary& poll = request.previous_poll();
    polls_[manager] = {now - milliseconds(std::min(poll.age_ms(), placement::kMaxPollAgeMs)), poll};
  }
  Message<proto::ShardStatus> response{create_status()};
  for (auto& [name, poll] : polls_) {
    if (name != manager) {
      poll.second.set_age_ms(static_cast<std::uint64_t>((now - poll.first) / milliseconds(1)));
      *response.body.add_other_polls() = poll.second;
    }
  }
  return ResponseFuture<proto::ShardStatus>::make_ready(std::move(response));
}

proto::ShardStatus RunningShard::create_status() {
  proto::ShardStatus status;
  status.set_shard_index(options_.shard.shard_index);
  status.set_session_id(session_id_);
  status.set_format_id(superblock_.format_id);
  status.set_size_bytes(superblock_.size_bytes);
  if (const Status error =
          startup_error_.is_ok() && store_ ? store_->check_device() : startup_error_;
      !error.is_ok()) {
    status.set_device_error(std::string(error.get_message()));
  }
  if (replicas_) {
    status.set_high_water_mark(get_sequence());
    status.set_read_bytes(read_bytes_);
    store_->fill_status(status);
    replicas_->fill_status(status);
    // The shards of a node share its file.
    status.set_backing_capacity_bytes(status.backing_capacity_bytes() / options_.shard.shard_count);
    status.set_backing_used_bytes(status.backing_used_bytes() / options_.shard.shard_count);
  } else if (store_) {
    status.set_record_count(store_->get_index().get_chunk_count());
  }
  return status;
}

ResponseFuture<proto::PlacementMap> RunningShard::report_placement(
    std::uint64_t known_version) const {
  if (!replicas_) {
    return ResponseFuture<proto::PlacementMap>::make_ready(check_serving());
  }
  return ResponseFuture<proto::PlacementMap>::make_ready(
      Message<proto::PlacementMap>{placement::make_delta(placement_.get_map(), known_version)});
}

// An entry of an earlier generation remains in the cache if the restored map has fewer shards.
const proto::PlacementShard* RunningShard::find_own_entry() const {
  for (const proto::PlacementShard& shard : placement_.get_map().shards()) {
    if (shard.node_name() == options_.shard.node_name &&
        shard.shard_index() == options_.shard.shard_index &&
        get_map_generation(shard.version()) == map_generation_) {
      return &shard;
    }
  }
  return nullptr;
}

// The linearizable read replaces a stored map version, which an old disk would have forgotten.
Future<> RunningShard::join_cluster() {
  const Status joined = co_await member_.join_cluster(superblock_.format_id);
  if (!joined.is_ok()) {
    co_return;
  }
  co_await placement_.read_current_map();
  while (find_own_entry() == nullptr) {
    co_await placement_.wait_for_change();
  }
  Future<Status> preparation = prepare_store(*find_own_entry());
  startup_error_ = co_await preparation;
  if (!startup_error_.is_ok()) {
    spdlog::error("storage node={} shard={} cannot serve: {}", options_.shard.node_name,
                  options_.shard.shard_index, startup_error_);
    co_return;
  }
  const storage::ShardContext context{
      loop_,    member_.get_rpc_client(), member_.get_manager_client(), placement_, *store_,
      shard_id_};
  replicas_ = std::make_unique<ReplicaSet>(
      context, placement::DeviceId::make(superblock_.format_id, get_sequence()), session_id_);
  host_writes_.emplace(context, *replicas_, session_id_, poll_time_);
  tasks_.add_task(storage::scrub_chunks(context, options_.scrub_interval));
  tasks_.add_task(storage::repair_bad_blocks(context, *replicas_));
  tasks_.add_task(storage::release_moved_groups(context, *replicas_));
  tasks_.add_task(storage::release_deleted_volumes(context, options_.deletion_check_interval));
}

Future<Status> RunningShard::prepare_store(proto::PlacementShard entry) {
  const std::uint64_t map_id = placement_.get_map().map_id();
  const bool is_newly_formatted = !store_;
  if (is_newly_formatted) {
    std::vector<std::uint32_t> complete_groups;
    for (const proto::PlacementGroup& group : placement_.get_map().groups()) {
      const proto::Replica* replica = placement::find_replica(group, entry.id());
      if (entry.initial_format_id() == superblock_.format_id && replica != nullptr &&
          placement::is_in_sync(*replica)) {
        complete_groups.push_back(group.index());
      }
    }
    superblock_.map_id = map_id;
    superblock_.geometry = placement_.get_geometry();
    Future<Result<storage::Superblock>> format =
        storage::format_store(device_, superblock_, std::move(complete_groups));
    const Result<storage::Superblock> superblock = co_await format;
    CO_RETURN_IF_ERROR(superblock);
    superblock_ = *superblock;
    const Status status = co_await open_store();
    CO_RETURN_IF_ERROR(status);
  }
  if (superblock_.map_id != map_id || superblock_.geometry != placement_.get_geometry()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the device belongs to placement map_id={:x}, but the cluster has {:x}",
                         superblock_.map_id, map_id);
  }
  const std::uint64_t sequence = store_->get_sequence();
  if (!placement::is_outdated_device(entry, superblock_.format_id, sequence, is_newly_formatted)) {
    co_return Status();
  }
  if (entry.format_id() == superblock_.format_id) {
    COUNT_PROBE("storage.rollback_detected");
  }
  spdlog::error("the storage device with format_id={:x} sequence={} was rolled back or superseded",
                superblock_.format_id, sequence);
  const Result<std::uint64_t> history_start = placement::compute_new_history_start(entry, sequence);
  CO_RETURN_IF_ERROR(history_start);
  skipped_sequence_ = *history_start;
  co_return co_await store_->record_rollback(skipped_sequence_);
}

void RunningShard::apply_map() {
  const std::uint64_t generation = get_map_generation(placement_.get_version());
  const bool is_restored = std::exchange(map_generation_, generation) != generation;
  if (is_restored || shard_id_ == storage::kNoIndex) {
    const proto::PlacementShard* entry = find_own_entry();
    shard_id_ = entry == nullptr ? storage::kNoIndex : entry->id();
  }
  if (replicas_) {
    if (is_restored) {
      restart_catch_up();
    }
    replicas_->apply_map();
  }
}

// A restored map may lack the eviction of this shard, so it compares with the others again (I15).
void RunningShard::restart_catch_up() {
  for (const proto::PlacementGroup& group : placement_.get_map().groups()) {
    record_loss(group.index());
  }
}

void RunningShard::record_loss(std::uint32_t group_index) {
  session_id_ = loop_.generate_random() | 1;
  if (replicas_) {
    replicas_->record_loss(group_index);
  }
}

}  // namespace

Future<Result<std::unique_ptr<StorageShard>>> start_storage_shard(EventLoop& loop, Network& network,
                                                                  Device& device,
                                                                  StorageOptions options) {
  const std::string listen_address = options.shard.listen_address;
  auto shard = std::make_unique<RunningShard>(loop, network, device, std::move(options));
  const Status status = co_await shard->load_device();
  CO_RETURN_IF_ERROR(status);
  Result<std::unique_ptr<Listener>> listener = network.listen(listen_address);
  CO_RETURN_IF_ERROR(listener);
  shard->start_serving(*std::move(listener));
  co_return std::move(shard);
}

}  // namespace twinblk
