#include "backend/chunk/node/storage_shard.h"
#include "backend/chunk/placement/placement_map.h"
#include "backend/chunk/placement/redundancy.h"
#include "backend/chunk/placement/replica_planner.h"
#include "base/checksum.h"
#include "fuzz_targets.h"
#include "message_script.h"
#include "proto/control.pb.h"
#include "proto/storage.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "support/simulator/simulated_device.h"
#include "support/simulator/simulated_network.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

std::string format_map(std::uint64_t version, const proto::ShardStatus& status = {}) {
  return fmt::format(R"(
      format_version: 1 map_id: 1 version: {0} chunk_size_bytes: 16384 group_count: 1
      shards {{ id: 0 version: {0} node_name: "target" address: "target" rack: "a"
                session_id: {1} format_id: {2} high_water_mark: {3} }}
      shards {{ id: 1 version: {0} node_name: "peer" address: "peer" rack: "b" session_id: 1 }}
      groups {{ version: {0}
                replicas {{ shard_id: 0 state: REPLICA_STATE_IN_SYNC }}
                replicas {{ shard_id: 1 state: REPLICA_STATE_IN_SYNC }} }})",
                     version, status.session_id(), status.format_id(), status.high_water_mark());
}

// A node that calls the target and answers it with fixed responses.
struct ScriptedPeer {
  ScriptedPeer(SimulatedFabric& fabric, SimulatedEventLoop& loop, const PeerIdentity& identity)
      : network(fabric, loop, identity), client(loop, network), server(loop) {
    server.start(*network.listen(identity.name));
  }

  // `response` must outlive this object.
  template <typename Request, typename Response>
  void serve_response(const Message<Response>& response) {
    server.register_method<Request, Response>(
        {"storage"}, [&response](const PeerIdentity&, const Message<Request>&) {
          return Future<Result<Message<Response>>>::make_ready(response);
        });
  }

  SimulatedNetwork network;
  RpcClient client;
  RpcServer server;
};

// A storage shard receives hostile requests, placement maps and catch-up responses.
class StorageRun {
 public:
  explicit StorageRun(std::string_view input) : script_(input) {
    manager_.serve_response<proto::RegisterShardRequest>(registration_);
    manager_.serve_response<proto::GetPlacementRequest>(map_);
    peer_.serve_response<proto::ListChunksRequest>(chunk_list_);
    peer_.serve_response<proto::CopyChunkRequest>(chunk_copy_);
    peer_.serve_response<proto::FetchBlocksRequest>(fetched_blocks_);
    restart_shard();
  }

  // Returns true if every request succeeded.
  bool run_steps() {
    bool is_accepted = true;
    while (script_.has_steps()) {
      is_accepted &= run_step(script_.read_byte()).is_ok();
    }
    restart_shard();
    return is_accepted;
  }

 private:
  // No message may store something that prevents the next start.
  void restart_shard() {
    shard_.reset();
    device_.crash(CrashMode::kPowerLoss);
    const StorageOptions options{.shard = {.node_name = "target",
                                           .incarnation = 1,
                                           .listen_address = "target",
                                           .managers = {{"manager", "manager"}}},
                                 .requires_capabilities = false};
    shard_ = *simulator_.run_until_ready(start_storage_shard(loop_, network_, device_, options));
    simulator_.run_for(2ms);
    // As a manager does, publish the session id and the device, which starts the catch-up.
    status_ = get_shard_status();
    map_.body = MessageScript::parse_message<proto::PlacementMap>(format_next_map());
    get_shard_status();
    simulator_.run_for(10ms);
  }

  std::string format_next_map() { return format_map(++map_version_, status_); }

  // The shard also fetches the map, unless it has the latest one.
  proto::ShardStatus get_shard_status() {
    proto::GetShardStatusRequest request;
    request.set_map_version(map_.body.version());
    auto call =
        manager_.client.call<proto::ShardStatus>({"target", "target"}, request, {.timeout = 1s});
    return simulator_.run_until_ready(call)->body;
  }

  template <typename Request, typename Response>
  Status send_request(ScriptedPeer& sender, const std::string& text, BufferList payload = {}) {
    auto call =
        sender.client.call<Response>({"target", "target"}, script_.read_message<Request>(text),
                                     {.timeout = 1s}, std::move(payload));
    Status status = simulator_.run_until_ready(call).get_status();
    CHECK(status.get_code() != ErrorCode::kTimeout && status.get_code() != ErrorCode::kIoError,
          "status={}", status);
    return status;
  }

  Status write_blocks(const std::string& text) {
    return send_request<proto::WriteBlocksRequest, proto::WriteBlocksResponse>(
        host_,
        fmt::format("map_version: 999 volume_id: 1 epoch: 2 checksums: {} {}", data_.checksums[0],
                    text),
        {data_.bytes});
  }

  Status run_step(std::uint8_t step) {
    switch (step % 13) {
      case 0:
        return write_blocks("batch_number: 1 first_blocks: 1 block_counts: 1 has_data: true");
      case 1:
        return write_blocks(
            "batch_number: 2 first_blocks: [0, 2, 4] block_counts: [1, 1, 4] "
            "has_data: [false, true, false]");
      case 2:
        return send_request<proto::ReadBlocksRequest, proto::ReadBlocksResponse>(
            host_, "volume_id: 1 block_count: 4");
      case 3:
        return send_request<proto::FindAllocatedRequest, proto::FindAllocatedResponse>(
            host_, "volume_id: 1 chunk_indexes: [0, 1, 2]");
      case 4:
        return send_request<proto::ListChunksRequest, proto::ListChunksResponse>(peer_, "");
      case 5:
        return send_request<proto::CopyChunkRequest, proto::CopyChunkResponse>(
            peer_, "volume_id: 1 known_runs { block_count: 2 epoch: 2 batch_number: 1 }");
      case 6:
        return send_request<proto::GetPlacementRequest, proto::PlacementMap>(host_, "");
      case 7:
        return send_request<proto::GetShardStatusRequest, proto::ShardStatus>(manager_,
                                                                              "map_version: 999");
      case 8:
        map_.body = script_.read_message<proto::PlacementMap>(format_next_map());
        get_shard_status();
        simulator_.run_for(60ms);
        return {};
      case 9:
        chunk_list_.body = script_.read_message<proto::ListChunksResponse>(list_text_);
        break;
      case 11:
        return write_blocks(fmt::format(
            "batch_number: 3 first_blocks: [0, 2] block_counts: [1, 1] has_data: [true, true] "
            "sources: [0, 2] fetch_counts: [1, 0] fetched_checksums: {} timeout_ms: 1000",
            data_.checksums[0]));
      case 12:
        return send_request<proto::FetchBlocksRequest, proto::FetchBlocksResponse>(
            peer_, "volume_id: 1 epoch: 2 batch_number: 3 first_blocks: 0");
      default:
        chunk_copy_.body = script_.read_message<proto::CopyChunkResponse>(copy_text_);
    }
    restart_shard();
    return {};
  }

  MessageScript script_;
  const BlockData data_ = BlockData::from_bytes(Buffer::allocate_zeroed(kBlockSize));
  const std::string list_text_ =
      "session_id: 1 is_caught_up: true is_complete: true chunks { volume_id: 1 digest: 1 }";
  const std::string copy_text_ = fmt::format(
      "session_id: 1 end_block: 4 runs {{ block_count: 1 epoch: 1 batch_number: 1 }} "
      "runs {{ first_block: 3 block_count: 1 epoch: 1 kind: RUN_KIND_DATA checksums: {} }}",
      data_.checksums[0]);
  std::uint64_t map_version_ = 1;
  proto::ShardStatus status_;
  Message<proto::RegisterShardResponse> registration_;
  Message<proto::PlacementMap> map_{
      MessageScript::parse_message<proto::PlacementMap>(format_map(map_version_))};
  Message<proto::ListChunksResponse> chunk_list_{
      MessageScript::parse_message<proto::ListChunksResponse>(list_text_)};
  Message<proto::CopyChunkResponse> chunk_copy_{
      MessageScript::parse_message<proto::CopyChunkResponse>(copy_text_), {data_.bytes}};
  Message<proto::FetchBlocksResponse> fetched_blocks_{{}, {data_.bytes}};

  Simulator simulator_;
  SimulatedEventLoop loop_{simulator_};
  SimulatedFabric fabric_{simulator_};
  ScriptedPeer host_{fabric_, loop_, {.name = "host", .role = "host"}};
  ScriptedPeer peer_{fabric_, loop_, {.name = "peer", .role = "storage"}};
  ScriptedPeer manager_{fabric_, loop_, {.name = "manager", .role = "manager"}};
  SimulatedNetwork network_{fabric_, loop_, {.name = "target", .role = "storage"}};
  SimulatedDevice device_{loop_, 8 * kMiB};
  std::unique_ptr<StorageShard> shard_;
};

// A rejected delta must change nothing. An accepted map must be safe for the planner, and must
// give a complete map that other nodes accept.
bool run_placement_map(std::string_view input) {
  MessageScript script(input);
  proto::PlacementMap map;
  bool is_accepted = true;
  while (script.has_steps()) {
    const auto delta = script.read_message<proto::PlacementMap>(format_map(script.read_byte()));
    const std::string previous_map = map.SerializeAsString();
    if (!placement::apply_delta(map, delta).is_ok()) {
      CHECK(map.SerializeAsString() == previous_map);
      is_accepted = false;
    } else if (map.version() != 0) {
      proto::PlacementMap copy;
      const Status status = placement::apply_delta(copy, placement::make_delta(map, 0));
      CHECK(status.is_ok(), "status={}", status);
      const std::vector<placement::ShardObservation> observations(
          static_cast<std::size_t>(copy.shards_size()));
      placement::assess_redundancy(copy, observations);
      placement::update_groups(copy, observations);
    }
  }
  return is_accepted;
}

}  // namespace

FuzzTarget create_storage_target() {
  return {.name = "storage",
          .run_input = [](std::string_view input) { return StorageRun(input).run_steps(); },
          .seed_inputs = {MessageScript::encode_steps(
              {0, 1, 11, 12, 2, 3, 4, 5, 6, 7, 8, 2, 9, 10, 2})},
          .mutation_count = 500};
}

FuzzTarget create_placement_map_target() {
  return {.name = "placement_map",
          .run_input = run_placement_map,
          .seed_inputs = {MessageScript::encode_steps({1, 2, 3, 4}),
                          // Sets the version of a group to zero.
                          std::string("\1\1\6\0\1\0", 6)},
          .mutation_count = 2000};
}

}  // namespace twinblk
