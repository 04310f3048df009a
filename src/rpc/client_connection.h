#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/intrusive/set.hpp>
#include <cstdint>
#include <memory>
#include <optional>

#include "base/future.h"
#include "base/synchronization.h"
#include "io/loop/event_loop.h"
#include "io/net/network.h"
#include "rpc/access_control.h"
#include "rpc/frame.h"

namespace twinblk::rpc {

class ClientConnection;

// One request, stored by its caller. Destruction abandons it, and releases it if it is unsent.
class Call : public boost::intrusive::set_base_hook<> {
 public:
  Call() = default;
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;

  // When the connection last delivered a successful response to a StatusCall or to a call with a
  // payload. Other calls may need neither the link nor a device. TimePoint::min() if this call has
  // ended.
  TimePoint get_progress_time() const;
  // For a late call: ClientConnection::request_probe(). Returns false if the call has ended, or
  // still waits for a connection.
  bool probe_peer();
  // A response's payload of exactly this size is stored in `destination`. The connection may still
  // write to it after the call was abandoned.
  void set_payload_destination(Buffer destination) {
    payload_destination_ = std::move(destination);
  }

 protected:
  ~Call();

 private:
  friend class ClientConnection;

  struct IdGetter {
    using type = std::uint64_t;
    type operator()(const Call& call) const { return call.call_id_; }
  };

  // Receives a response frame without an error code, or the error. It may only complete a Promise.
  virtual void handle_result(Result<Frame> result) = 0;

  ClientConnection* connection_ = nullptr;  // Null unless the call is outstanding.
  std::uint64_t call_id_ = 0;
  std::uint64_t object_id_ = 0;
  TimePoint deadline_;
  bool counts_as_progress_ = true;
  EncodedFrame request_;
  Buffer payload_destination_;
};

// A call whose response has no contents.
class StatusCall final : public Call {
 public:
  Future<Status> get_future() { return status_.get_future(); }

 private:
  void handle_result(Result<Frame> result) override { status_.set_value(result.get_status()); }

  Promise<Status> status_;
};

// A call whose caller parses the response.
class FrameCall final : public Call {
 public:
  Future<Result<Frame>> get_future() { return response_.get_future(); }

 private:
  void handle_result(Result<Frame> result) override { response_.set_value(std::move(result)); }

  Promise<Result<Frame>> response_;
};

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
                                    BufferList payload, Duration timeout, std::uint64_t object_id,
                                    bool waits_while_peer_answers = false);

  struct CallParameters {
    std::uint32_t method_id = 0;
    std::uint64_t object_id = 0;
    TimePoint start_time;
    TimePoint send_deadline = TimePoint::max();
  };
  // The same without a coroutine or a timer, for an unfinished frame within the size limits.
  void start_call(Call& call, EncodedFrame request, const CallParameters& parameters);

  // True if the peer has recently authenticated and then closed the stream without an answer. It
  // runs, but has another protocol version or is replaying its log.
  bool is_peer_declining() const { return loop_.get_time() < declining_expiry_; }

  // False if the object has no stream, no calls, no reconnect delay to enforce and nothing to
  // report.
  bool is_active() const { return connect_task_.is_pending() || is_peer_declining(); }
  // Closes the connection, and so fails its calls, if the peer stays silent despite a ping.
  void request_probe();

 private:
  friend class Call;

  void abandon_call(Call& call);
  void fail_calls(const Status& cause);

  void present_capability(std::uint64_t object_id);
  void send_request(Call& call);
  Future<> send_queued_requests();
  Future<Status> receive_responses();
  Buffer take_payload_destination(const FrameHeader& header);
  Status deliver_response(Frame frame);

  Future<> connect_while_needed();
  Future<> monitor_stream();
  Future<bool> probe_stream();
  std::uint64_t get_transmitted_bytes() const;
  void close_stream(const Status& cause);

  EventLoop& loop_;
  const ClusterVersion& version_ = loop_.get_cluster_version();
  Network& network_;
  const Endpoint endpoint_;
  CapabilityStore& capabilities_;

  boost::intrusive::set<Call, boost::intrusive::key_of_value<Call::IdGetter>> calls_;
  std::uint64_t next_call_id_ = 1;
  std::uint64_t first_unsent_call_id_ = 1;
  TimePoint last_call_time_;
  TimePoint last_success_time_;
  TimePoint declining_expiry_;
  // Set if a call was abandoned or late since the last probe started.
  bool needs_probe_ = false;
  Condition probe_needed_;

  std::unique_ptr<Stream> stream_;
  std::optional<FrameReader> reader_;
  std::uint64_t queued_bytes_ = 0;  // The total passed to stream_.
  // The serial numbers of the capabilities that stream_ has carried, by object id.
  absl::flat_hash_map<std::uint64_t, std::uint64_t> presented_capabilities_;

  Future<> send_task_;
  Future<Status> receive_task_;
  Future<> connect_task_;
};

}  // namespace twinblk::rpc
