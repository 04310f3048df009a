#include "backend/node/stripe_server.h"
#include "base/checksum.h"
#include "fuzz_targets.h"
#include "manager/placement/group_health.h"
#include "manager/placement/group_planner.h"
#include "message_script.h"
#include "proto/control.pb.h"
#include "proto/stripe_repair.pb.h"
#include "proto/stripe_root_service.pb.h"
#include "proto/stripe_unit.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "support/simulator/simulated_device.h"
#include "support/simulator/simulated_network.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

// Group 1 stores units and group 2 roots. The drives 2 and 3 are the peer's.
std::string format_table(std::uint64_t version, std::uint64_t drive_id = 1,
                         std::uint64_t session_id = 1) {
  return fmt::format(R"(
      header {{ format_version: 1 version: {0} usual_data_count: 1 usual_parity_count: 2 }}
      drives {{ id: {1} version: {0} node_name: "target" address: "target" rack: "a" }}
      drives {{ id: 2 version: {0} node_name: "peer" address: "peer" rack: "b" }}
      drives {{ id: 3 version: {0} node_name: "peer" address: "peer" rack: "c" }}
      groups {{ id: 1 version: {0} kind: UNITS data_count: 1 parity_count: 2
                members {{ drive_id: {1} state: IN_SYNC }}
                members {{ drive_id: 2 state: IN_SYNC unit_index: 1 }}
                members {{ drive_id: 3 state: IN_SYNC unit_index: 2 }} }}
      groups {{ id: 2 version: {0} kind: ROOTS
                members {{ drive_id: {1} state: IN_SYNC session_id: {2} }}
                members {{ drive_id: 2 state: IN_SYNC session_id: 1 }}
                members {{ drive_id: 3 state: OUTGOING session_id: 1 }} }})",
                     version, drive_id, session_id);
}

// Without the matching digest, a receiver would reject every edit.
proto::GroupTableUpdate add_digest(proto::GroupTableUpdate table) {
  std::uint64_t digest = 0;
  for (const proto::Drive& drive : table.drives()) {
    digest += stripe::compute_entry_hash(drive);
  }
  for (const proto::StripeGroup& group : table.groups()) {
    digest += stripe::compute_entry_hash(group);
  }
  table.mutable_header()->set_digest(digest);
  return table;
}

// A node that calls the target and answers it with fixed responses.
struct ScriptedPeer {
  ScriptedPeer(SimulatedFabric& fabric, SimulatedEventLoop& loop, const PeerIdentity& identity)
      : network(fabric, loop, identity), client(loop, network), server(loop) {
    server.start(*network.listen(identity.name));
  }

  // `response` must outlive this object.
  template <typename Request, typename Response>
  void serve_response(const Message<Response>& response) {
    server.register_method<Request, Response>(
        {"storage"}, [&response](const PeerIdentity&, const Message<Request>&) {
          return Future<Result<Message<Response>>>::make_ready(response);
        });
  }

  SimulatedNetwork network;
  RpcClient client;
  RpcServer server;
};

// A storage shard receives hostile requests, group tables and catch-up responses.
class StorageRun {
 public:
  explicit StorageRun(std::string_view input) : script_(input) {
    manager_.serve_response<proto::RegisterShardRequest>(registration_);
    manager_.serve_response<proto::GetGroupTableRequest>(table_);
    peer_.serve_response<proto::GetGroupDigestsRequest>(digests_);
    peer_.serve_response<proto::ListGroupUnitsRequest>(unit_list_);
    peer_.serve_response<proto::VerifyUnitRequest>(unit_copy_);
    peer_.serve_response<proto::ListRootsRequest>(root_list_);
    peer_.serve_response<proto::ListDeletedVolumesRequest>(empty_response_);
    peer_.serve_response<proto::MergeRootsRequest>(empty_response_);
    restart_shard();
  }

  // Returns true if every request succeeded.
  bool run_steps() {
    bool is_accepted = true;
    while (script_.has_steps()) {
      is_accepted &= run_step(script_.read_byte()).is_ok();
    }
    restart_shard();
    return is_accepted;
  }

 private:
  // No message may store something that prevents the next start.
  void restart_shard() {
    shard_.reset();
    device_.crash(CrashMode::kPowerLoss);
    const stripe::StripeServerOptions options{.shard = {.node_name = "target",
                                                        .incarnation = 1,
                                                        .listen_address = "target",
                                                        .managers = {{"manager", "manager"}}},
                                              .requires_capabilities = false};
    shard_ = *simulator_.run_until_ready(
        stripe::start_stripe_server(loop_, network_, {&device_}, options));
    simulator_.run_for(2ms);
    // As a manager does, publish the session id and the device, which starts the catch-up.
    drive_ = shard_->create_status().drives(0);
    CHECK(drive_.error().empty(), "error={}", drive_.error());
    publish_table(MessageScript::parse_message<proto::GroupTableUpdate>(format_next_table()));
  }

  std::string format_next_table() {
    return format_table(++table_version_, drive_.id(), drive_.session_id());
  }

  void publish_table(proto::GroupTableUpdate table) {
    table_.body = add_digest(std::move(table));
    auto call = manager_.client.call<proto::EmptyResponse>(
        {"target", "target"}, proto::RefreshGroupTableRequest(), {.timeout = 1s});
    simulator_.run_for(1s);
  }

  template <typename Request, typename Response>
  Status send_request(ScriptedPeer& sender, const std::string& text, BufferList payload = {}) {
    auto call =
        sender.client.call<Response>({"target", "target"}, script_.read_message<Request>(text),
                                     {.timeout = 10s}, std::move(payload));
    Status status = simulator_.run_until_ready(call).get_status();
    CHECK(status.get_code() != ErrorCode::kTimeout && status.get_code() != ErrorCode::kIoError,
          "status={}", status);
    return status;
  }

  Status run_step(std::uint8_t step) {
    const std::string volume = fmt::format("volume_id: 1 drive_id: {} ", drive_.id());
    const std::string stripe_id = "{ volume_id: 1 epoch: 2 writer_id: 3 counter: 4 } ";
    const std::string unit = volume + "stripe_id " + stripe_id;
    const std::string group = fmt::format("group_id: 1 group_version: {} ", table_version_);
    const std::string replica = fmt::format(
        "replica {{ drive_id: {} group_id: 2 group_version: {} }} ", drive_.id(), table_version_);
    switch (step % 15) {
      case 0:
        return send_request<proto::WriteUnitRequest, proto::WriteUnitResponse>(
            host_,
            fmt::format("{}{}lease_epoch: 2 stripe_page_count: 1 checksums: {}", unit, group,
                        data_.checksums[0]),
            {data_.bytes});
      case 1:
        return send_request<proto::ReadUnitRequest, proto::ReadUnitResponse>(
            host_, unit + "first_pages: 0 page_counts: 1 max_gap_page_count: 3");
      case 2:
        return send_request<proto::VerifyUnitRequest, proto::VerifyUnitResponse>(
            peer_, unit + "returns_pages: true");
      case 3:
        return send_request<proto::ListVolumeUnitsRequest, proto::UnitListing>(host_, volume);
      case 4:
        return send_request<proto::ListGroupUnitsRequest, proto::UnitListing>(
            peer_, fmt::format("{}drive_id: {}", group, drive_.id()));
      case 5:
        return send_request<proto::DeleteUnitsRequest, proto::EmptyResponse>(
            host_, volume + "lease_epoch: 2 stripe_ids " + stripe_id);
      case 6:
        return send_request<proto::UpdateRootRequest, proto::RootSlotResponse>(
            host_, replica + "volume_id: 1 lease_epoch: 2 writer_id: 3");
      case 7:
        return send_request<proto::ReadRootRequest, proto::RootSlotResponse>(
            host_, replica + "volume_id: 1");
      case 8:
        return send_request<proto::ListRootsRequest, proto::ListRootsResponse>(peer_, replica);
      case 9:
        return send_request<proto::MergeRootsRequest, proto::EmptyResponse>(peer_,
                                                                            replica + slot_text_);
      case 10:
        return send_request<proto::GetGroupTableRequest, proto::GroupTableUpdate>(host_, "");
      case 11:
        publish_table(script_.read_message<proto::GroupTableUpdate>(format_next_table()));
        return {};
      case 12:
        unit_list_.body = script_.read_message<proto::UnitListing>(list_text_);
        break;
      case 13:
        root_list_.body = script_.read_message<proto::ListRootsResponse>(root_list_text_);
        break;
      default:
        unit_copy_.body = script_.read_message<proto::VerifyUnitResponse>(copy_text_);
    }
    restart_shard();
    return {};
  }

  MessageScript script_;
  const BlockData data_ = BlockData::from_bytes(Buffer::allocate_zeroed(kBlockSize));
  const std::string list_text_ =
      "units { stripe_id { volume_id: 1 epoch: 1 writer_id: 1 } group_id: 1 unit_index: 1 "
      "stripe_page_count: 1 unit_page_count: 1 }";
  const std::string copy_text_ = fmt::format("checksums: {}", data_.checksums[0]);
  // The root has format_version=1 and volume_id=1.
  const std::string slot_text_ =
      R"(slots { volume_id: 1 fence_epoch: 1 fence_writer_id: 1 root_epoch: 1
                 root_commit_number: 1 root: "\010\001\020\001" })";
  const std::string root_list_text_ = "is_authoritative: true " + slot_text_;
  std::uint64_t table_version_ = 1;
  proto::DriveStatus drive_;
  Message<proto::RegisterShardResponse> registration_;
  Message<proto::EmptyResponse> empty_response_;
  Message<proto::GroupTableUpdate> table_{
      add_digest(MessageScript::parse_message<proto::GroupTableUpdate>(format_table(1)))};
  Message<proto::GetGroupDigestsResponse> digests_{
      MessageScript::parse_message<proto::GetGroupDigestsResponse>(
          "digests { is_available: true digest: 1 } digests { is_available: true digest: 1 }")};
  Message<proto::UnitListing> unit_list_{
      MessageScript::parse_message<proto::UnitListing>(list_text_)};
  Message<proto::VerifyUnitResponse> unit_copy_{
      MessageScript::parse_message<proto::VerifyUnitResponse>(copy_text_), {data_.bytes}};
  Message<proto::ListRootsResponse> root_list_{
      MessageScript::parse_message<proto::ListRootsResponse>(root_list_text_)};

  Simulator simulator_;
  SimulatedEventLoop loop_{simulator_};
  SimulatedFabric fabric_{simulator_};
  ScriptedPeer host_{fabric_, loop_, {.name = "host", .role = "host"}};
  ScriptedPeer peer_{fabric_, loop_, {.name = "peer", .role = "storage"}};
  ScriptedPeer manager_{fabric_, loop_, {.name = "manager", .role = "manager"}};
  SimulatedNetwork network_{fabric_, loop_, {.name = "target", .role = "storage"}};
  SimulatedDevice device_{loop_, 8 * kMiB};
  std::unique_ptr<stripe::StripeServer> shard_;
};

// A rejected update must change nothing. An accepted table must be safe for the planner, and must
// give a complete update that other nodes accept.
bool run_group_table(std::string_view input) {
  MessageScript script(input);
  stripe::GroupTable table;
  bool is_accepted = true;
  while (script.has_steps()) {
    const auto update =
        script.read_message<proto::GroupTableUpdate>(format_table(script.read_byte()));
    const std::string previous_table = table.make_update({}).SerializeAsString();
    if (!table.apply_update(update).is_ok()) {
      CHECK(table.make_update({}).SerializeAsString() == previous_table);
      is_accepted = false;
      continue;
    }
    stripe::GroupTable copy;
    const Status status = copy.apply_update(table.make_update({}));
    CHECK(status.is_ok(), "status={}", status);
    const std::vector<stripe::ServerPoll> servers;
    const stripe::FleetView view(table, servers, /*includes_new_drives=*/true);
    stripe::assess_groups(table, view, servers);
    stripe::plan_groups(table, view, {}, {}, [] { return std::uint64_t{1}; });
  }
  return is_accepted;
}

}  // namespace

FuzzTarget create_storage_target() {
  return {.name = "storage",
          .run_input = [](std::string_view input) { return StorageRun(input).run_steps(); },
          .seed_inputs = {MessageScript::encode_steps(
              {0, 1, 2, 3, 4, 6, 7, 8, 9, 10, 11, 1, 12, 13, 14, 1, 5})},
          .mutation_count = 500};
}

FuzzTarget create_group_table_target() {
  return {.name = "group_table",
          .run_input = run_group_table,
          .seed_inputs = {MessageScript::encode_steps({1, 2, 3, 4})},
          .mutation_count = 2000};
}

}  // namespace twinblk
