#pragma once

#include <absl/container/node_hash_map.h>

#include <array>
#include <cstdint>
#include <map>

#include "backend/api/group_directory.h"
#include "base/backoff.h"
#include "base/synchronization.h"
#include "proto/control.pb.h"
#include "rpc/rpc_client.h"

namespace twinblk::stripe {

// What one client has observed about a drive.
struct DriveHistory {
  std::uint32_t congestion_index = 0;  // Its key in qos::CongestionTable.
  // From its latest response: see qos::DeviceScheduler::get_slice_cost(). Zero is unlimited.
  std::uint32_t slice_cost = 0;
  TimePoint congestion_time = TimePoint::min();  // Of its latest response with a price.

  // Set by an error, and cleared by a success or once its server answers after the backoff.
  bool has_failed = false;
  Backoff failure_backoff{std::chrono::milliseconds(50), std::chrono::seconds(10)};
  Future<> recovery;

  // By Channel: the connections to `endpoint` that reads have used.
  std::array<std::shared_ptr<rpc::ClientConnection>, RpcClient::kChannelCount> read_connections;
  Endpoint endpoint;
  std::uint32_t outstanding_read_count = 0;
  TimePoint read_response_time = TimePoint::min();
  Duration read_latency{};  // Of that response.
  // Until this time, reads prefer to decode. It is set when a hedge wins.
  TimePoint read_avoidance_deadline;
  Backoff read_backoff{std::chrono::milliseconds(100), std::chrono::seconds(2)};

  std::uint64_t outstanding_write_bytes = 0;
  std::uint64_t straggler_bytes = 0;  // The part of those that no write waits for.
  // These three are from the latest acknowledgement of a write.
  TimePoint acknowledgement_time;
  Duration write_latency{};
  std::uint64_t available_bytes = 0;
  // By SpaceClass: until this time, a refusal for lack of space is expected to repeat.
  std::array<TimePoint, 2> full_deadlines{};
};

// Tells a failed drive or server from a busy one (I28), without a manager.
class DriveMonitor {
 public:
  DriveMonitor(EventLoop& loop, RpcClient& rpc_client, GroupDirectory& groups)
      : loop_(loop), rpc_client_(rpc_client), groups_(groups) {}

  // The reference is valid for as long as the monitor.
  DriveHistory& get_history(DriveId drive_id);

  // True after an error, until the drive is worth another attempt.
  bool has_failed(DriveId drive_id);
  // True if it has failed, or a manager has suspended it.
  bool is_suspect(DriveId drive_id);
  void record_failure(DriveId drive_id);
  void record_success(DriveId drive_id);

  // Completes if the server stops answering pings, which start after a delay. Writes use it
  // instead of a timeout: an expired call probes its connection, and on a slow link that closes it.
  Future<> wait_for_silence(Endpoint endpoint, Channel channel);

 private:
  struct ServerProbe {
    TimePoint next_time;
    Condition silence;
    Future<> control_ping;
    std::map<Channel, Future<Result<Message<proto::EmptyResponse>>>> channel_pings;
  };

  Future<> recover_drive(DriveId drive_id);
  Future<bool> ping_server(const Endpoint& endpoint);
  Future<> notify_if_silent(Endpoint endpoint, ServerProbe& probe);

  EventLoop& loop_;
  RpcClient& rpc_client_;
  GroupDirectory& groups_;
  absl::node_hash_map<DriveId, DriveHistory> histories_;
  std::map<Endpoint, ServerProbe> probes_;
};

}  // namespace twinblk::stripe
