// A keeper's side of a restore that a manager of an earlier release runs.

#include <gtest/gtest.h>

#include "metadata/node_journal.h"
#include "rpc/rpc_server.h"
#include "simulation/simulated_journal_file.h"
#include "simulation/simulated_network.h"
#include "simulation/simulator.h"

namespace twinblk {
namespace {

TEST(ReplicaTransferTest, ManagerThatDoesNotAcceptPagesGetsTheWholeReplica) {
  constexpr int kKeyCount = 3;
  proto::JournalUpdate update;
  update.mutable_replica_changes()->mutable_position()->set_revision(kKeyCount);
  for (int index = 1; index <= kKeyCount; ++index) {
    *update.mutable_replica_changes()->add_entries() =
        encode_entry({std::to_string(index), std::string(kMiB, 'x'), index});
  }
  std::string contents;
  append_file_frame(contents, update);

  Simulator simulator;
  SimulatedFabric fabric(simulator);
  SimulatedEventLoop loop(simulator, "test");
  SimulatedNetwork manager_network(fabric, loop, {"manager0", "manager"});
  proto::MetadataSnapshot received;
  RpcServer server(loop);
  server.register_method<proto::SyncMetadataRequest, proto::SyncMetadataResponse>(
      {"storage"}, [](const PeerIdentity& /*peer*/, const auto& /*request*/) {
        Message<proto::SyncMetadataResponse> response;
        response.body.set_is_restoring(true);
        return Future<Result<decltype(response)>>::make_ready(response);
      });
  server.register_method<proto::RestoreReportRequest, proto::RestoreReportResponse>(
      {"storage"}, [&received](const PeerIdentity& /*peer*/, const auto& request) {
        Message<proto::RestoreReportResponse> response;
        response.body.set_needs_replica(true);
        if (received.entries().empty()) {
          EXPECT_TRUE(decode_payload(request.payload, received));
        }
        return Future<Result<decltype(response)>>::make_ready(response);
      });
  server.start(*manager_network.listen("manager0"));

  SimulatedNetwork network(fabric, loop, {"storage0", "storage"});
  RpcClient rpc_client(loop, network);
  SimulatedJournalFile file(loop, contents);
  NodeJournal journal(loop, rpc_client,
                      {.managers = {{"manager0", "manager0"}}, .journal_file = &file},
                      {.keeps_replica = true});
  simulator.run_for(std::chrono::seconds(2));
  EXPECT_EQ(received.entries_size(), kKeyCount);
}

}  // namespace
}  // namespace twinblk
