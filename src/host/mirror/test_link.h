#pragma once

#include "host/mirror/append_frame.h"
#include "host/mirror/copy_service.h"
#include "rpc/client_connection.h"
#include "rpc/rpc_client.h"
#include "support/simulator/simulated_network.h"

namespace twinblk {

// Sends a binary append without a capability, and runs the simulator until its response arrives.
inline Status send_append_frame(Simulator& simulator, RpcClient& client, const Endpoint& endpoint,
                                rpc::EncodedFrame frame) {
  rpc::StatusCall call;
  Future<Status> status = call.get_future();
  client.get_connection(endpoint, Channel::kSmallWrites)
      ->start_call(call, std::move(frame), {rpc::compute_method_id(kAppendMethodName)});
  return simulator.run_until_ready(status);
}

// Another host's connection to a CopyService, which must outlive it.
class TestLink {
 public:
  TestLink(Simulator& simulator, SimulatedEventLoop& loop, CopyService& service)
      : simulator_(simulator), loop_(loop) {
    service.register_methods(server_);
    server_.start(*server_network_.listen(endpoint_.address));
  }

  Status send_append(rpc::EncodedFrame frame) {
    return send_append_frame(simulator_, client_, endpoint_, std::move(frame));
  }

  template <typename Response, typename Request>
  Status send_request(const Request& request, const Buffer& bytes) {
    return simulator_
        .run_until_ready(
            client_.call<Response>(endpoint_, request, {std::chrono::seconds(1)}, {bytes}))
        .get_status();
  }

  Status send_stage(const proto::StageDataRequest& request, const Buffer& bytes) {
    return send_request<proto::EmptyResponse>(request, bytes);
  }

 private:
  const Endpoint endpoint_{.name = "mirror", .address = "mirror:1"};
  Simulator& simulator_;
  SimulatedEventLoop& loop_;
  SimulatedFabric fabric_{simulator_, {}};
  SimulatedNetwork client_network_{fabric_, loop_, {.name = "owner", .role = "host"}};
  SimulatedNetwork server_network_{fabric_, loop_, {.name = "mirror", .role = "host"}};
  RpcServer server_{loop_};
  RpcClient client_{loop_, client_network_};
};

}  // namespace twinblk
