#pragma once

#include "metadata/manager_client.h"
#include "rpc/access_control.h"

namespace twinblk::storage {

// Learns from the managers which capabilities have ended (I23). The arguments outlive it.
class AccessVersionPoller {
 public:
  AccessVersionPoller(EventLoop& loop, ManagerClient& manager_client, AccessTable& table)
      : loop_(loop), manager_client_(manager_client), table_(table) {}

  // Completes when a manager has answered. The polls then continue.
  Future<> start_polling();

 private:
  Future<Status> load_versions();
  Future<> poll_continuously();

  EventLoop& loop_;
  ManagerClient& manager_client_;
  AccessTable& table_;
  proto::ListAccessVersionsRequest request_;
  Future<> poll_task_;
};

}  // namespace twinblk::storage
