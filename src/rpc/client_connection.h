#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <optional>

#include "base/future.h"
#include "base/synchronization.h"
#include "io/event_loop.h"
#include "io/network.h"
#include "io/stream_reader.h"
#include "rpc/access_control.h"
#include "rpc/frame.h"

namespace twinblk::rpc {

// One channel of an RpcClient to one endpoint: its outstanding calls and its successive streams.
class ClientConnection {
 public:
  ClientConnection(EventLoop& loop, Network& network, Endpoint endpoint,
                   CapabilityStore& capabilities);
  ClientConnection(const ClientConnection&) = delete;
  ClientConnection& operator=(const ClientConnection&) = delete;
  ~ClientConnection();

  // Returns a response frame without an error code. `request` is consumed before the first
  // suspension. The Future may outlive the connection. The capability for `object_id`, if there is
  // one, precedes the request unless the stream has already carried it.
  Future<Result<Frame>> call_method(std::uint32_t method_id,
                                    const google::protobuf::MessageLite& request,
                                    BufferList payload, Duration timeout, std::uint64_t object_id);

  // False if the object has no stream, no calls and no reconnect delay to enforce.
  bool is_active() const { return connect_task_.is_pending(); }

 private:
  // Lives in the frame of call_method, so that cancellation releases an unsent request at once.
  struct PendingCall {
    PendingCall() = default;
    PendingCall(const PendingCall&) = delete;
    PendingCall& operator=(const PendingCall&) = delete;
    ~PendingCall();

    ClientConnection* connection = nullptr;  // Null unless the call is in calls_.
    std::uint64_t call_id = 0;
    std::uint64_t object_id = 0;
    TimePoint deadline;
    EncodedFrame request;
    Promise<Result<Frame>> response;
  };

  void add_call(PendingCall& call);
  void abandon_call(const PendingCall& call);
  void fail_calls(const Status& cause);

  void present_capability(std::uint64_t object_id);
  void send_request(PendingCall& call);
  Future<> send_queued_requests();
  Future<Status> receive_responses();

  Future<> connect_while_needed();
  Future<> monitor_stream();
  Future<bool> probe_stream();
  std::uint64_t get_transmitted_bytes() const;
  void close_stream(const Status& cause);

  EventLoop& loop_;
  Network& network_;
  const Endpoint endpoint_;
  CapabilityStore& capabilities_;

  absl::btree_map<std::uint64_t, PendingCall*> calls_;
  std::uint64_t next_call_id_ = 1;
  std::uint64_t first_unsent_call_id_ = 1;
  TimePoint last_call_time_;
  // Set if a call was abandoned since the last probe started.
  bool needs_probe_ = false;
  Condition probe_needed_;

  std::unique_ptr<Stream> stream_;
  std::optional<StreamReader> reader_;
  std::uint64_t queued_bytes_ = 0;  // The total passed to stream_.
  // The serial numbers of the capabilities that stream_ has carried, by object id.
  absl::flat_hash_map<std::uint64_t, std::uint64_t> presented_capabilities_;

  Future<> send_task_;
  Future<Status> receive_task_;
  Future<> connect_task_;
};

}  // namespace twinblk::rpc
