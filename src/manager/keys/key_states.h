#pragma once

// What the managers tell each other about their master keys.

#include <map>
#include <string>

#include "manager/context.h"
#include "proto/encryption.pb.h"
#include "rpc/rpc_server.h"

namespace twinblk {

// The pending step of a command while the managers read their master keys.
inline constexpr const char* kKeySourceStep = "the source of the master key has not answered";

using KeyStates = std::map<std::string, proto::MasterKeyState>;  // By manager.

// Requires a MasterKeySource.
proto::MasterKeyState get_own_key_state(const ManagerContext& context);
// Omits the managers that do not answer. With `should_reload`, each first reads its source.
Future<KeyStates> collect_other_key_states(ManagerContext& context, bool should_reload);
bool has_master_key(const proto::MasterKeyState& state, std::uint64_t master_key_id);

// `context` outlives `server`.
void register_key_state_method(ManagerContext& context, RpcServer& server);

}  // namespace twinblk
