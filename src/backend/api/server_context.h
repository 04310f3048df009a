#pragma once

#include <map>

#include "backend/api/drive_store.h"
#include "backend/api/group_directory.h"
#include "io/loop/event_loop.h"
#include "proto/stripe_placement.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace twinblk {
class ManagerClient;
}

namespace twinblk::stripe {

// What the services of one server shard share. It outlives them.
struct ServerContext {
  EventLoop& loop;
  RpcClient& rpc_client;
  RpcServer& rpc_server;  // It is destroyed before the services.
  GroupDirectory& groups;
  std::map<DriveId, DriveStore*> drives;
  ManagerClient* manager_client = nullptr;  // Null only in tests of one service.
};

// A part of a server shard. It registers its own methods and runs until it is destroyed.
class ServerService {
 public:
  virtual ~ServerService() = default;

  // Adds the groups that this service maintains on the drive `status.id()`.
  virtual void describe_drive(proto::DriveStatus& status) const = 0;
  // Called after `drive` has joined ServerContext::drives.
  virtual void add_empty_drive(DriveStore& /*drive*/) {}
};

}  // namespace twinblk::stripe
