#pragma once

// The host's side of the process that connection_holder.h describes. All functions are thread-safe.

#include <vector>

#include "base/status.h"
#include "frontend/vhost_user/protocol.h"

namespace twinblk::vhost_user {

// The holder is this program with this name as argv[0], and its channel as standard input.
inline constexpr const char* kHolderProgramName = "twinblk-holder";
// Each update for the holder has one socket, which the host serves or has stopped serving, and then
// the files for store_unfinished_heads(). Its messages before the last are kPartialUpdate. Each
// payload is the std::size_t index of that message's first descriptor.
inline constexpr MessageType kServedConnection{1};
inline constexpr MessageType kUnservedConnection{2};
inline constexpr MessageType kPartialUpdate{3};

// Starts the holder, and replaces it whenever it exits. It needs a thread of its own.
[[noreturn]] void supervise_connection_holder();

// Every holder gets `socket` and its latest `files` until release_to_holder(). They must stay open.
void share_with_holder(int socket, std::vector<int> files = {});
// The connection ends unless `should_hold` is set and a holder runs.
void release_to_holder(int socket, bool should_hold);

// An error from a holder's exit or failed start until the next start.
Status get_holder_status();

}  // namespace twinblk::vhost_user
