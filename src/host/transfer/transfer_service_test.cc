#include "host/transfer/transfer_service.h"

#include <gtest/gtest.h>

#include "host/frontend/memory_volume.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "support/simulator/simulated_network.h"

namespace twinblk {
namespace {

class RefusingFactory final : public ExportFactory {
 public:
  Result<std::unique_ptr<Export>> create_export(const ExportName& /*name*/,
                                                BlockVolume& /*volume*/) override {
    return Status(ErrorCode::kUnsupported, "the test has no guests");
  }
  std::string get_nbd_socket_path(const ExportName& /*name*/) const override { return {}; }
};

// The command opens its transfer again after kUnavailable, and fails after kCorruption.
TEST(TransferServiceTest, DenialOfTheHostsAccessIsUnavailableAndALossIsNot) {
  Simulator simulator(1);
  SimulatedEventLoop loop(simulator);
  SimulatedFabric fabric(simulator);
  SimulatedNetwork host_network(fabric, loop, {.name = "host", .role = "host"});
  SimulatedNetwork admin_network(fabric, loop, {.name = "admin", .role = "admin"});
  RpcClient client(loop, admin_network);
  RpcServer server(loop);
  RefusingFactory factory;
  TransferService service(factory, server);
  server.start(*host_network.listen("host:1"));
  MemoryVolume volume(kMiB);
  const auto transfer = service.create_export({"@1", "1-1"}, volume);
  ASSERT_TRUE(transfer.is_ok());
  proto::ReadTransferRequest request;
  request.mutable_selection()->set_export_instance("1");
  request.mutable_selection()->add_ranges()->set_size_bytes(kBlockSize);
  const auto get_read_error = [&](ErrorCode volume_error) {
    volume.set_error(Status(volume_error, "injected"));
    auto read = client.call<proto::TransferResponse>({"host", "host:1"}, request,
                                                     {.timeout = std::chrono::seconds(10)});
    const Status status = simulator.run_until_ready(read).get_status();
    EXPECT_NE(status.get_message().find("injected"), std::string::npos);
    return status.get_code();
  };
  EXPECT_EQ(get_read_error(ErrorCode::kPermissionDenied), ErrorCode::kUnavailable);
  EXPECT_EQ(get_read_error(ErrorCode::kCorruption), ErrorCode::kCorruption);
}

}  // namespace
}  // namespace twinblk
