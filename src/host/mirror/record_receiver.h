#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <list>
#include <tuple>

#include "base/task_set.h"
#include "host/mirror/append_frame.h"
#include "proto/mirror.pb.h"
#include "rpc/rpc_server.h"

namespace twinblk {

class CopyService;

// Receives other hosts' new records for one shard's CopyService. A small record needs no coroutine.
// A large one is verified as background work, usually before it has a sequence: its data is staged
// in memory, so that the volume's small writes do not wait for the transfer (I2).
class RecordReceiver {
 public:
  RecordReceiver(EventLoop& loop, CopyService& service) : loop_(loop), service_(service) {}

  void register_methods(RpcServer& server);
  // Frees the staged data whose append never arrived.
  void remove_expired_data();
  bool has_pending_appends() const { return !appends_.empty(); }

 private:
  struct IncomingAppend;
  using IncomingAppends = std::list<IncomingAppend, PoolAllocator<IncomingAppend>>;
  struct IncomingAppend final : Continuation {
    IncomingAppend(RecordReceiver& owner, RpcServer::IncomingCall incoming_call,
                   const AppendRequest& append_request)
        : receiver(owner), call(std::move(incoming_call)), request(append_request) {}
    // Responds and erases this object.
    void resume() override;

    RecordReceiver& receiver;
    IncomingAppends::iterator position;
    RpcServer::IncomingCall call;
    AppendRequest request;
    Future<Status> result;
  };

  using StageKey = std::tuple<VolumeId, Epoch, std::uint64_t>;
  struct StagedData {
    BlockData data;
    TimePoint expiry;
    bool is_verified = false;
  };

  void handle_append(RpcServer::IncomingCall call);
  Future<Status> start_append(const AppendRequest& request, BlockData data);
  Future<Status> verify_and_append(AppendRequest request, BlockData data);
  Future<> handle_stage(RpcServer::IncomingCall call);
  Status store_staged_data(const StageKey& key, const BlockData& data);

  EventLoop& loop_;
  CopyService& service_;
  absl::btree_map<StageKey, StagedData> staged_;
  IncomingAppends appends_;
  TaskSet tasks_;
};

}  // namespace twinblk
