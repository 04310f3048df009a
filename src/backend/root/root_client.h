#pragma once

#include <memory>

#include "backend/api/group_directory.h"
#include "backend/api/root_register.h"
#include "io/loop/event_loop.h"
#include "rpc/rpc_client.h"

namespace twinblk::stripe {

// The version of the root that RootRegister::create_root() stores.
inline constexpr RootVersion kCreatedRootVersion{Epoch{0}, 1};

// The references outlive the result. It needs no manager while `groups` knows `group_id` and the
// group's members run.
std::unique_ptr<RootRegister> create_root_register(EventLoop& loop, RpcClient& rpc_client,
                                                   GroupDirectory& groups, VolumeId volume_id,
                                                   GroupId group_id);

// RootRegister::read_root() for a storage server, which may have no member of the group.
Future<Result<proto::Root>> read_root_without_keys(EventLoop& loop, RpcClient& rpc_client,
                                                   GroupDirectory& groups, VolumeId volume_id,
                                                   GroupId group_id);

// Fences every present and future writer of a deleted volume, and commits its tombstone (B10). It
// retries for as long as it takes. Any number of managers may call it, also at once.
Future<Status> commit_tombstone(EventLoop& loop, RpcClient& rpc_client, GroupDirectory& groups,
                                VolumeId volume_id, GroupId group_id);

}  // namespace twinblk::stripe
