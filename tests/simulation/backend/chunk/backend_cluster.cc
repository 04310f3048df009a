#include "backend_cluster.h"

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "proto/storage.pb.h"

namespace twinblk::testing {
namespace {

using namespace std::chrono_literals;

template <typename Response>
Future<Result<Message<Response>>> make_response(Response response) {
  return Future<Result<Message<Response>>>::make_ready(Message<Response>{std::move(response)});
}

}  // namespace

Endpoint get_endpoint(const TestStorageNode& node, std::uint32_t shard_index) {
  return {node.record.name(), fmt::format("{}:{}", node.record.name(), shard_index)};
}

BackendCluster::BackendCluster(BackendClusterOptions options)
    : options_(std::move(options)), simulator_(options_.seed) {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  for (std::size_t index = 0; index < options_.manager_count; ++index) {
    start_manager(managers_.emplace_back(TestManager{fmt::format("manager{}", index)}));
  }
  while (nodes_.size() < options_.node_count) {
    add_node();
  }
}

std::vector<Endpoint> BackendCluster::list_manager_endpoints() const {
  std::vector<Endpoint> endpoints;
  endpoints.reserve(managers_.size());
  for (const TestManager& manager : managers_) {
    endpoints.push_back({manager.name, manager.name});
  }
  return endpoints;
}

std::vector<proto::NodeRecord> BackendCluster::list_registered_nodes() const {
  std::vector<proto::NodeRecord> records;
  for (const TestStorageNode& node : nodes_) {
    if (node.record.shards_size() > 0) {
      records.push_back(node.record);
    }
  }
  return records;
}

std::unique_ptr<TestHost> BackendCluster::create_host(const std::string& name) {
  return std::make_unique<TestHost>(simulator_, fabric_, name, list_manager_endpoints());
}

TestStorageNode& BackendCluster::add_node() {
  const std::size_t index = nodes_.size();
  TestStorageNode& node = nodes_.emplace_back();
  node.record.set_name(fmt::format("storage{}", index));
  node.record.set_rack(fmt::format("rack{}", index % options_.rack_count));
  while (node.devices.size() < options_.shard_count) {
    node.devices.push_back(
        std::make_unique<SimulatedDevice>(setup_loop_, options_.device_size_bytes));
  }
  start_node(node);
  return node;
}

void BackendCluster::start_node(TestStorageNode& node) {
  if (node.process) {
    return;
  }
  fabric_.set_powered(node.record.name(), true);
  node.process = std::make_unique<TestStorageNode::Process>(
      simulator_, fabric_, PeerIdentity{node.record.name(), "storage"});
  for (std::uint32_t index = 0; index < options_.shard_count; ++index) {
    StorageOptions options = options_.storage;
    options.requires_capabilities = false;
    const std::string address = get_endpoint(node, index).address;
    options.shard = {.node_name = node.record.name(),
                     .rack = node.record.rack(),
                     .shard_index = index,
                     .shard_count = options_.shard_count,
                     .incarnation = simulator_.get_random().generate() | 1,
                     .listen_address = address,
                     .advertised_address = address,
                     .managers = list_manager_endpoints()};
    node.devices[index]->set_event_loop(node.process->loop);
    node.process->shards.push_back(start_storage_shard(node.process->loop, node.process->network,
                                                       *node.devices[index], options));
  }
}

void BackendCluster::stop_node(TestStorageNode& node, CrashMode mode) {
  if (mode != CrashMode::kProcessKill) {
    fabric_.set_powered(node.record.name(), false);
  }
  node.process = nullptr;
  for (const auto& device : node.devices) {
    device->crash(mode);
  }
}

void BackendCluster::register_manager_methods(RpcServer& server) {
  server.register_method<proto::RegisterShardRequest, proto::RegisterShardResponse>(
      {"storage"}, [this](const PeerIdentity& peer, const auto& request) {
        for (TestStorageNode& node : nodes_) {
          if (node.record.name() != peer.name) {
            continue;
          }
          if (node.is_registration_refused) {
            return Future<Result<Message<proto::RegisterShardResponse>>>::make_ready(
                Status(ErrorCode::kInvalidArgument, "the node has another rack"));
          }
          while (std::cmp_less(node.record.shards_size(), request.body.shard_count())) {
            node.record.add_shards();
          }
          *node.record.mutable_shards(static_cast<int>(request.body.shard_index())) =
              request.body.shard();
        }
        return make_response(proto::RegisterShardResponse());
      });
  server.register_method<proto::FindDeletedVolumesRequest, proto::FindDeletedVolumesResponse>(
      {"storage"}, [this](const PeerIdentity&, const auto& request) {
        proto::FindDeletedVolumesResponse response;
        for (const std::uint64_t volume_id : request.body.volume_ids()) {
          if (deleted_volume_ids_.contains(volume_id)) {
            response.add_deleted_volume_ids(volume_id);
          }
        }
        response.mutable_recently_deleted_ids()->Add(recently_deleted_ids_.begin(),
                                                     recently_deleted_ids_.end());
        return make_response(response);
      });
}

void BackendCluster::start_manager(TestManager& manager) {
  if (manager.process) {
    return;
  }
  manager.process =
      std::make_unique<TestManager::Process>(simulator_, fabric_, metadata_server_, manager.name);
  TestManager::Process& process = *manager.process;
  register_manager_methods(process.rpc_server);
  process.controller = std::make_unique<PlacementController>(
      process.loop, process.store, process.rpc_client, process.rpc_server,
      [this] { return list_registered_nodes(); }, options_.placement);
  process.rpc_server.start(*process.network.listen(manager.name));
}

proto::PlacementMap BackendCluster::get_map() const {
  proto::PlacementMap map;
  CHECK(map.ParseFromString(metadata_server_.read_key("placement/map").value.value_or("")));
  return map;
}

std::vector<TestStorageNode*> BackendCluster::find_replica_nodes(VolumeId volume_id,
                                                                 std::uint64_t block_index) {
  const proto::PlacementMap map = get_map();
  const placement::Geometry geometry = placement::get_geometry(map);
  const std::uint32_t group_index =
      geometry.get_group_index(volume_id, geometry.get_chunk_index(block_index));
  std::vector<TestStorageNode*> nodes;
  for (const proto::Replica& replica : map.groups(static_cast<int>(group_index)).replicas()) {
    for (TestStorageNode& node : nodes_) {
      if (placement::is_in_sync(replica) &&
          node.record.name() == map.shards(static_cast<int>(replica.shard_id())).node_name()) {
        nodes.push_back(&node);
      }
    }
  }
  return nodes;
}

RedundancyReport BackendCluster::check_redundancy() {
  return simulator_.run_until_ready(managers_.front().process->controller->check_redundancy());
}

bool BackendCluster::wait_until_healthy(Duration timeout) {
  const Duration deadline = simulator_.get_elapsed_time() + timeout;
  while (check_redundancy().level != RedundancyLevel::kOk) {
    if (simulator_.get_elapsed_time() >= deadline) {
      return false;
    }
    simulator_.run_for(100ms);
  }
  return true;
}

Result<proto::ShardStatus> BackendCluster::get_shard_status(const TestStorageNode& node) {
  const auto response =
      call_shard<proto::ShardStatus>(get_endpoint(node), "manager", proto::GetShardStatusRequest());
  RETURN_IF_ERROR(response);
  return response->body;
}

Result<Buffer> BackendCluster::read_replica(const Endpoint& endpoint, VolumeId volume_id,
                                            BlockRange range) {
  proto::ReadBlocksRequest request;
  request.set_volume_id(to_integer(volume_id));
  request.set_first_block(range.first);
  request.set_block_count(static_cast<std::uint32_t>(range.count));
  const auto response = call_shard<proto::ReadBlocksResponse>(endpoint, "host", request);
  RETURN_IF_ERROR(response);
  BufferList blocks;
  std::size_t offset = 0;
  for (int index = 0; index < response->body.run_lengths_size(); ++index) {
    const std::size_t size_bytes = response->body.run_lengths(index) * kBlockSize;
    if (index % 2 == 0) {
      append_zeroes(blocks, size_bytes);
    } else {
      blocks.push_back(concatenate_buffers(slice_buffers(response->payload, offset, size_bytes)));
      offset += size_bytes;
    }
  }
  return concatenate_buffers(blocks);
}

}  // namespace twinblk::testing
