#pragma once

#include <memory>
#include <vector>

#include "backend/api/root_register.h"
#include "backend/client/stripe_client.h"
#include "metadata/manager_client.h"

namespace twinblk {

// Reads what a volume's latest root describes, without the volume's lower layers. It fences and
// writes nothing. `rpc_client` has a manager's certificate, and the arguments outlive it.
class CommittedReader {
 public:
  CommittedReader(EventLoop& loop, RpcClient& rpc_client, ManagerClient& manager_client);

  std::unique_ptr<stripe::RootRegister> open_root(const proto::VolumeRecord& volume);
  Future<Result<std::vector<Extent>>> read_blocks(proto::VolumeRecord volume, BlockRange range);

 private:
  EventLoop& loop_;
  RpcClient& rpc_client_;
  std::unique_ptr<stripe::GroupDirectory> groups_;
  stripe::StripeClient stripe_client_;
  Future<> first_table_read_;
};

}  // namespace twinblk
