// The latency of reads of release 0.1.0's blocks after the removal of one of their storage nodes.

#include <gtest/gtest.h>

#include <deque>

#include "backend/conversion/chunk_client.h"
#include "base/checksum.h"
#include "rpc/rpc_server.h"
#include "support/checkers/targets/target_check.h"
#include "support/simulator/simulated_network.h"
#include "support/simulator/simulator.h"

namespace twinblk::conversion {
namespace {

using namespace std::chrono_literals;

// Mocks of a manager and of three storage nodes, which have the same block with a CRC32C.
class RemovedSourceTest : public ::testing::Test {
 protected:
  RemovedSourceTest() {
    Buffer bytes = Buffer::allocate(kBlockSize);
    std::ranges::fill(bytes.get_mutable_bytes(), std::byte{7});
    Message<proto::FrozenBlocks> blocks{.payload = {bytes}};
    blocks.body.add_checksums(
        BlockData::from_bytes(bytes, BlockChecksumType::kCrc32c).checksums[0]);
    proto::FrozenBlocks::Run& run = *blocks.body.add_runs();
    run.set_block_count(1);
    run.set_kind(proto::FrozenBlocks::DATA);
    run.set_epoch(1);

    proto::FreezeRecord record;
    record.set_chunk_block_count(64);
    proto::FreezeRecord::Variant& variant = *record.add_groups()->add_variants();
    variant.set_is_complete(true);
    for (std::uint32_t index = 0; index < 3; ++index) {
      proto::FreezeRecord::Source& source = *record.add_sources();
      source.set_node_name(fmt::format("storage{}", index));
      source.set_address(source.node_name() + ":1");
      source.set_is_removed(index == 0);
      variant.add_source_indexes(index);
      start_server<proto::ReadFrozenChunkRequest>({source.node_name(), "storage"}, blocks);
    }
    start_server<proto::GetFreezeRecordRequest>({"manager", "manager"},
                                                Message<proto::FreezeRecord>{record});
  }

  template <typename Request, typename Response>
  void start_server(const PeerIdentity& identity, Message<Response> response) {
    RpcServer& server = servers.emplace_back(loop);
    server.register_method<Request, Response>(
        {"host"}, [response](const PeerIdentity& /*peer*/, const auto& /*request*/) {
          return Future<Result<Message<Response>>>::make_ready(response);
        });
    server.start(*networks.emplace_back(fabric, loop, identity).listen(identity.name + ":1"));
  }

  // Returns the latency of the slowest of five reads.
  double measure_max_read_seconds() {
    SimulatedNetwork network(fabric, loop, {"host0", "host"});
    RpcClient rpc_client(loop, network);
    ManagerClient manager_client(loop, rpc_client, {{"manager", "manager:1"}});
    ChunkClient chunk_client(loop, rpc_client, manager_client);
    Duration max_latency{};
    for (int count = 0; count < 5; ++count) {
      const TimePoint start_time = loop.get_time();
      const auto blocks =
          simulator.run_until_ready(chunk_client.read_blocks(1, {0, 1}, /*omits_data=*/false));
      EXPECT_TRUE(blocks.is_ok() && blocks->front().has_weak_checksum);
      max_latency = std::max(max_latency, loop.get_time() - start_time);
    }
    return std::chrono::duration<double>(max_latency).count();
  }

  Simulator simulator;
  SimulatedEventLoop loop{simulator};
  SimulatedFabric fabric{simulator};
  std::deque<SimulatedNetwork> networks;
  std::deque<RpcServer> servers;
};

TEST_F(RemovedSourceTest, ReadsDoNotWaitForANodeThatRefusesConnections) {
  fabric.set_refusing_connections("storage0", true);
  EXPECT_LT(measure_max_read_seconds(), 0.5);
}

TEST_F(RemovedSourceTest, ReadsDoNotWaitForANodeThatSendsNoTcpReset) {
  fabric.set_isolated("storage0", true);
  expect_at_most("max_read_seconds", measure_max_read_seconds(), 0.5,
                 ExpectedFailure{.regression_limit = 2.1});
}

}  // namespace
}  // namespace twinblk::conversion
