#include "manager/keys/key_states.h"

#include <algorithm>

#include "manager/keys/master_keys.h"

namespace twinblk {
namespace {

constexpr Duration kStateTimeout = std::chrono::seconds(1);
// It exceeds a MasterKeySource's own timeout.
constexpr Duration kReloadTimeout = std::chrono::seconds(20);

Future<Result<Message<proto::MasterKeyState>>> report_key_state(
    ManagerContext* context, const PeerIdentity& /*peer*/,
    Message<proto::GetMasterKeyStateRequest> request) {
  if (context->master_keys == nullptr) {
    co_return Status(ErrorCode::kUnsupported, "this manager has no master key source");
  }
  if (request.body.should_reload()) {
    std::ignore = co_await context->master_keys->reload_keys();
  } else {
    co_await context->master_keys->refresh_keys();
  }
  Message<proto::MasterKeyState> response;
  response.body = get_own_key_state(*context);
  co_return std::move(response);
}

// The first call keeps a silent manager from costing kReloadTimeout.
Future<Result<proto::MasterKeyState>> request_key_state(ManagerContext& context, Endpoint manager,
                                                        bool should_reload) {
  proto::GetMasterKeyStateRequest request;
  auto state = co_await context.call_shard<proto::MasterKeyState>(manager, request, kStateTimeout);
  if (!state.is_ok() || !should_reload) {
    co_return std::move(state);
  }
  request.set_should_reload(true);
  auto reloaded =
      co_await context.call_shard<proto::MasterKeyState>(manager, request, kReloadTimeout);
  if (reloaded.is_ok()) {
    co_return std::move(reloaded);
  }
  state->set_load_error(fmt::format("manager {} has not read the master key: {}", manager.name,
                                    reloaded.get_status()));
  co_return std::move(state);
}

}  // namespace

proto::MasterKeyState get_own_key_state(const ManagerContext& context) {
  const MasterKeySet& set = context.master_keys->get_keys();
  proto::MasterKeyState state;
  for (const auto& [id, secret] : set.keys) {
    state.add_key_ids(id);
  }
  state.mutable_lost_ids()->Add(set.lost_ids.begin(), set.lost_ids.end());
  state.set_active_id(set.active_id);
  if (const Status& status = context.master_keys->get_load_status(); !status.is_ok()) {
    state.set_load_error(std::string(status.get_message()));
  }
  return state;
}

Future<KeyStates> collect_other_key_states(ManagerContext& context, bool should_reload) {
  std::map<std::string, Future<Result<proto::MasterKeyState>>> requests;
  for (const auto& [name, node] : context.cache.get_nodes()) {
    if (node.role() == proto::NODE_ROLE_MANAGER && !node.is_removed() && !node.shards().empty() &&
        name != context.node_name) {
      requests[name] = request_key_state(context, {name, node.shards(0).address()}, should_reload);
    }
  }
  KeyStates states;
  for (auto& entry : requests) {
    Future<Result<proto::MasterKeyState>>& request = entry.second;
    Result<proto::MasterKeyState> state = co_await request;
    if (state.is_ok()) {
      states[entry.first] = *std::move(state);
    }
  }
  co_return std::move(states);
}

bool has_master_key(const proto::MasterKeyState& state, std::uint64_t master_key_id) {
  return std::ranges::count(state.key_ids(), master_key_id) > 0;
}

void register_key_state_method(ManagerContext& context, RpcServer& server) {
  server.register_method<proto::GetMasterKeyStateRequest, proto::MasterKeyState>(
      {"manager"}, std::bind_front(report_key_state, &context));
}

}  // namespace twinblk
