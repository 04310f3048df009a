#pragma once

#include <memory>
#include <vector>

#include "base/status.h"
#include "base/types.h"
#include "io/net/network.h"
#include "io/tls/tls_network.h"
#include "manager/binding_request.h"
#include "proto/admin.pb.h"

namespace twinblk {

// A blocking client of the operator API, used by one thread.
class AdminClient {
 public:
  // `managers` holds the names and the operator API addresses. It connects on demand.
  static Result<AdminClient> create(std::vector<Endpoint> managers, const TlsOptions& tls);
  AdminClient(AdminClient&&) noexcept;
  AdminClient& operator=(AdminClient&&) noexcept;
  ~AdminClient();

  // Calls the method of proto/admin.proto that takes `Request`, as in
  // `client.call<admin::v1::Volume>(create_request, timeout)`. Repeats the call on the next manager
  // if one is dead, paused or cut off, and prefers a response without has_partial_view. Returns
  // the manager's error, kTimeout, or kUnavailable once every manager has refused connections for a
  // few seconds. It binds a command that changes the metadata before its first call.
  template <typename Response, typename Request>
  Result<Response> call(const Request& request, Duration timeout) {
    Response response;
    if constexpr (BindableRequest<Request>) {
      Request bound_request = request;
      RETURN_IF_ERROR(
          call_bound_method(make_binding_request(request), bound_request, response, timeout));
    } else {
      RETURN_IF_ERROR(call_method(request, response, timeout));
    }
    return response;
  }

 private:
  struct State;

  explicit AdminClient(std::unique_ptr<State> state);
  Status call_bound_method(const admin::v1::BindCommandRequest& names,
                           google::protobuf::Message& request, google::protobuf::Message& response,
                           Duration timeout);
  Status end_failed_command(std::uint64_t command_id, const Status& error);
  Status call_method(const google::protobuf::Message& request, google::protobuf::Message& response,
                     Duration timeout);
  Status call_available_manager(const google::protobuf::Message& request,
                                google::protobuf::Message& response, Duration timeout);

  std::unique_ptr<State> state_;
};

// Returns every page, with statistics.
Result<std::vector<admin::v1::Volume>> list_volumes(AdminClient& client, Duration timeout,
                                                    admin::v1::ListVolumesRequest request = {});

}  // namespace twinblk
