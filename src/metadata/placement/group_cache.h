#pragma once

#include <memory>

#include "backend/api/group_directory.h"
#include "io/loop/event_loop.h"
#include "metadata/manager_client.h"
#include "rpc/rpc_client.h"

namespace twinblk::stripe {

class GroupTable;

// A GroupDirectory whose table a server can pass on; see start_directory_service().
class GroupCache : public GroupDirectory {
 public:
  virtual const GroupTable& get_table() const = 0;
  // From now on it takes a server's newer table only if no manager answers. That can take 1 s.
  virtual void prefer_managers() = 0;
};

// It sends nothing before the first read_current_groups() or request_refresh(), and then polls a
// manager about once a second. The references outlive the result, and it outlives its Futures.
std::unique_ptr<GroupCache> create_group_directory(EventLoop& loop, RpcClient& rpc_client,
                                                   ManagerClient& manager_client);

}  // namespace twinblk::stripe
