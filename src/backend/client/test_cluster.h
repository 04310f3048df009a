#pragma once

// Storage servers with units in memory, and a group table that the test edits.
// It has no manager, so a test decides every step of a schedule.

#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "backend/client/memory_drive.h"
#include "backend/client/read_plan.h"
#include "backend/client/stripe_client.h"
#include "proto/control.pb.h"
#include "proto/stripe_unit.pb.h"
#include "rpc/rpc_server.h"
#include "support/simulator/simulated_network.h"

namespace twinblk::stripe::testing {

using namespace std::chrono_literals;

class ManualDirectory final : public GroupDirectory {
 public:
  Future<> read_current_groups() override {
    if (source != nullptr && is_connected) {
      groups = source->groups;
    }
    return Future<>::make_ready();
  }
  void request_refresh() override {}
  void request_refresh_from(DriveId /*drive_id*/) override {}
  Future<> wait_for_change() override { return {}; }
  const proto::StripeGroup* find_group(GroupId id) const override {
    return groups.contains(id) ? &groups.at(id) : nullptr;
  }
  const proto::Drive* find_drive(DriveId id) const override {
    return drives.contains(id) ? &drives.at(id) : nullptr;
  }
  Endpoint get_endpoint(DriveId id) const override {
    return {drives.at(id).node_name(), drives.at(id).address()};
  }
  std::vector<DriveId> list_drives() const override {
    std::vector<DriveId> ids;
    ids.reserve(drives.size());
    for (const auto& [id, drive] : drives) {
      ids.push_back(id);
    }
    return ids;
  }
  std::vector<GroupId> list_groups_of_drive(DriveId drive_id) const override {
    std::vector<GroupId> ids;
    for (const auto& [id, group] : groups) {
      if (std::ranges::count(group.members(), to_integer(drive_id),
                             &proto::GroupMember::drive_id)) {
        ids.push_back(id);
      }
    }
    return ids;
  }
  ErasureCode get_usual_code() const override { return get_code(groups.begin()->second); }
  const std::vector<GroupId>& list_writable_groups(ErasureCode code) const override {
    return writable_groups[code.data_count];
  }
  std::uint64_t get_available_bytes(DriveId /*drive_id*/) const override { return kGiB; }
  ClusterSpace get_space() const override { return {}; }

  std::map<GroupId, proto::StripeGroup> groups;
  std::map<DriveId, proto::Drive> drives;
  mutable std::map<std::uint32_t, std::vector<GroupId>> writable_groups;  // By data count.
  const ManualDirectory* source = nullptr;
  bool is_connected = true;
};

// Serves the unit methods for one MemoryDrive.
class MemoryServer {
 public:
  MemoryServer(EventLoop& loop, Network& network, MemoryDrive& drive)
      : rpc_client(loop, network), rpc_server(loop), drive_(drive) {
    add_method(&MemoryServer::write_unit);
    add_method(&MemoryServer::read_unit);
    add_method(&MemoryServer::verify_unit);
    add_method(&MemoryServer::delete_units);
    add_method(&MemoryServer::list_volume_units);
    add_method(&MemoryServer::list_group_units);
  }

  RpcClient rpc_client;
  RpcServer rpc_server;
  std::uint64_t confirmation_count = 0;  // Reads without pages.

 private:
  template <typename Response>
  using Answer = Future<Result<Message<Response>>>;

  template <typename Request, typename Response>
  void add_method(Answer<Response> (MemoryServer::*method)(Message<Request>)) {
    rpc_server.register_method<Request, Response>(
        {"host", "storage"}, [this, method](const PeerIdentity&, Message<Request> request) {
          return (this->*method)(std::move(request));
        });
  }

  Answer<proto::WriteUnitResponse> write_unit(Message<proto::WriteUnitRequest> request) {
    const proto::WriteUnitRequest& body = request.body;
    const GroupId group_id{body.group_id()};
    co_await drive_.wait_for_device();
    if (body.group_version() < drive_.get_group_version(group_id)) {
      co_return make_error(ErrorCode::kConflict, "group_version={} is old", body.group_version());
    }
    const BlockChecksums checksums(body.checksums().begin(), body.checksums().end());
    const UnitDescriptor unit{decode_stripe_id(body.stripe_id()), group_id, body.unit_index(),
                              body.stripe_page_count(),
                              static_cast<std::uint32_t>(checksums.size())};
    CO_RETURN_IF_ERROR(drive_.store_unit(unit, request.payload, checksums,
                                         static_cast<SpaceClass>(body.space_class())));
    Message<proto::WriteUnitResponse> response;
    response.body.set_available_bytes(drive_.available_bytes);
    drive_.congestion.encode(response.body);
    co_return std::move(response);
  }

  Answer<proto::ReadUnitResponse> read_unit(Message<proto::ReadUnitRequest> request) {
    Message<proto::ReadUnitResponse> response;
    if (request.body.first_pages().empty()) {
      ++confirmation_count;
      if (!drive_.find_unit(decode_stripe_id(request.body.stripe_id()))) {
        co_return Status(ErrorCode::kNotFound, "the drive has no such unit");
      }
    }
    const DeviceReads reads = plan_device_reads(request.body);
    BufferList read_pages;
    for (const BlockRange& read : reads) {
      const Result<Buffer> pages = co_await drive_.read_pages(
          decode_stripe_id(request.body.stripe_id()), static_cast<std::uint32_t>(read.first),
          static_cast<std::uint32_t>(read.count), TimePoint());
      CO_RETURN_IF_ERROR(pages);
      read_pages.push_back(*pages);
    }
    response.payload = select_requested_pages(request.body, reads, read_pages);
    drive_.congestion.encode(response.body);
    co_return std::move(response);
  }

  Answer<proto::VerifyUnitResponse> verify_unit(Message<proto::VerifyUnitRequest> request) {
    const Result<BlockData> data =
        co_await drive_.read_unit(decode_stripe_id(request.body.stripe_id()), TimePoint());
    CO_RETURN_IF_ERROR(data);
    Message<proto::VerifyUnitResponse> response;
    if (request.body.returns_pages()) {
      response.body.mutable_checksums()->Assign(data->checksums.begin(), data->checksums.end());
      response.payload.push_back(data->bytes);
    }
    co_return std::move(response);
  }

  Answer<proto::EmptyResponse> delete_units(Message<proto::DeleteUnitsRequest> request) {
    for (const proto::StripeId& id : request.body.stripe_ids()) {
      drive_.deleted_ids.insert(decode_stripe_id(id));
      drive_.erase_unit(decode_stripe_id(id));
    }
    co_return Message<proto::EmptyResponse>();
  }

  // Small pages, so that tests cross their boundaries.
  static constexpr std::size_t kListingUnitCount = 5;

  static Answer<proto::UnitListing> encode_listing(std::vector<UnitDescriptor> units) {
    Message<proto::UnitListing> response;
    for (const UnitDescriptor& unit : units) {
      proto::UnitEntry& entry = *response.body.add_units();
      encode_stripe_id(unit.stripe_id, *entry.mutable_stripe_id());
      entry.set_group_id(to_integer(unit.group_id));
      entry.set_unit_index(unit.unit_index);
      entry.set_stripe_page_count(unit.stripe_page_count);
      entry.set_unit_page_count(unit.unit_page_count);
      entry.set_is_damaged(unit.is_damaged);
    }
    response.body.set_has_more(units.size() == kListingUnitCount);
    co_return std::move(response);
  }

  Answer<proto::UnitListing> list_volume_units(Message<proto::ListVolumeUnitsRequest> request) {
    return encode_listing(
        drive_.list_units(decode_stripe_id(request.body.after()), kListingUnitCount));
  }

  Answer<proto::UnitListing> list_group_units(Message<proto::ListGroupUnitsRequest> request) {
    const GroupId group_id{request.body.group_id()};
    std::uint64_t& version = drive_.group_versions[group_id];
    version = std::max(version, request.body.group_version());
    return encode_listing(drive_.list_group_units(group_id, decode_stripe_id(request.body.after()),
                                                  kListingUnitCount));
  }

  MemoryDrive& drive_;
};

struct WrittenStripe {
  StripePointer pointer;
  ErasureCode code;
  BlockData data;
};

// Node i has drive i + 1, in rack i % rack_count.
class MemoryClusterTest : public ::testing::Test {
 protected:
  static constexpr VolumeId kVolumeId{7};

  struct Node {
    Node(SimulatedFabric& fabric, Simulator& simulator, std::size_t index)
        : name(fmt::format("storage{}", index)),
          loop(simulator, name),
          network(fabric, loop, {.name = name, .role = "storage"}),
          drive(loop, DriveId{index + 1}) {}

    std::string name;
    SimulatedEventLoop loop;
    SimulatedNetwork network;
    MemoryDrive drive;
    std::unique_ptr<MemoryServer> server;
    std::shared_ptr<void> service;
  };

  explicit MemoryClusterTest(std::uint64_t seed = 1) : simulator_(seed) {
    host_groups_.source = &groups_;
  }

  void start_nodes(std::size_t node_count, std::size_t rack_count) {
    for (std::size_t index = 0; index < node_count; ++index) {
      const Node& node = nodes_.emplace_back(fabric_, simulator_, index);
      proto::Drive& drive = groups_.drives[node.drive.get_drive_id()];
      drive.set_id(index + 1);
      drive.set_node_name(node.name);
      drive.set_address(node.name + ":1");
      drive.set_rack(fmt::format("rack{}", index % rack_count));
      start_node(index);
    }
    host_groups_.drives = groups_.drives;
  }
  void start_node(std::size_t index) {
    Node& node = nodes_[index];
    node.server = std::make_unique<MemoryServer>(node.loop, node.network, node.drive);
    node.service = start_service(node);
    node.server->rpc_server.start(*node.network.listen(node.name + ":1"));
  }
  void stop_node(std::size_t index) {
    nodes_[index].service = nullptr;
    nodes_[index].server = nullptr;
    nodes_[index].drive.deleted_ids.clear();
  }
  virtual std::shared_ptr<void> start_service(Node& /*node*/) { return nullptr; }
  void isolate_node(std::size_t index) { fabric_.set_isolated(nodes_[index].name, true); }

  // Its members are consecutive nodes. The first group has the usual code.
  GroupId add_group(ErasureCode code, std::size_t first_node = 0) {
    const GroupId id{groups_.groups.size() + 1};
    proto::StripeGroup& group = groups_.groups[id];
    group.set_id(to_integer(id));
    group.set_version(1);
    group.set_kind(proto::StripeGroup::UNITS);
    group.set_data_count(code.data_count);
    group.set_parity_count(code.parity_count);
    for (std::uint32_t index = 0; index < code.get_unit_count(); ++index) {
      proto::GroupMember& member = *group.add_members();
      member.set_drive_id((first_node + index) % nodes_.size() + 1);
      member.set_state(proto::GroupMember::IN_SYNC);
      member.set_unit_index(index);
    }
    host_groups_.groups[id] = group;
    host_groups_.writable_groups[code.data_count].push_back(id);
    return id;
  }
  // These change the servers' table. The host learns of it only from read_current_groups().
  void set_member_state(GroupId id, std::size_t node, proto::GroupMember::State state) {
    proto::StripeGroup& group = groups_.groups.at(id);
    std::ranges::find(*group.mutable_members(), node + 1, &proto::GroupMember::drive_id)
        ->set_state(state);
    group.set_version(group.version() + 1);
  }
  void replace_member(GroupId id, std::size_t node, std::size_t new_node) {
    proto::StripeGroup& group = groups_.groups.at(id);
    proto::GroupMember member =
        *std::ranges::find(group.members(), node + 1, &proto::GroupMember::drive_id);
    member.set_drive_id(new_node + 1);
    member.set_state(proto::GroupMember::JOINING);
    *group.add_members() = member;
    set_member_state(id, node, proto::GroupMember::OUTGOING);
  }

  BlockData make_pages(std::uint32_t page_count) {
    Buffer bytes = Buffer::allocate(page_count * kBlockSize);
    for (std::size_t offset = 0; offset < bytes.get_size(); offset += sizeof(std::uint64_t)) {
      const std::uint64_t word = simulator_.get_random().generate();
      std::memcpy(&bytes.get_mutable_bytes()[offset], &word, sizeof(word));
    }
    return BlockData::from_bytes(std::move(bytes));
  }
  StripeId allocate_stripe_id() { return {kVolumeId, Epoch{1}, WriterId{9}, ++attempt_count_}; }
  // Repeats a failed write under a new id, as a volume does.
  Future<WrittenStripe> start_write(std::uint32_t page_count, StripeWriteOptions options = {}) {
    const std::vector<BlockData> pages{make_pages(page_count)};
    while (true) {
      const Result<StoredStripe> stripe =
          co_await store_->write_stripe(allocate_stripe_id(), pages, options);
      if (stripe.is_ok()) {
        co_return WrittenStripe{stripe->pointer, stripe->code, pages.front()};
      }
    }
  }
  WrittenStripe write_stripe(std::uint32_t page_count) {
    return simulator_.run_until_ready(start_write(page_count));
  }
  // Fails with kInternal for wrong data.
  Future<Status> start_read(WrittenStripe stripe, std::uint32_t first_page,
                            std::uint32_t page_count, Traffic traffic = Traffic::kGuestRead) {
    const BlockData expected = stripe.data.get_slice(first_page, page_count);
    const std::vector<PageRun> runs{{first_page, expected.checksums}};
    const Result<std::vector<Buffer>> pages =
        co_await store_->read_pages(stripe.pointer, runs, traffic);
    CO_RETURN_IF_ERROR(pages);
    co_return std::ranges::equal(pages->at(0).get_bytes(), expected.bytes.get_bytes())
        ? Status()
        : make_error(ErrorCode::kInternal, "stripe_id={} has wrong data", stripe.pointer.id);
  }
  ErrorCode read_stripe(const WrittenStripe& stripe) {
    return simulator_.run_until_ready(start_read(stripe, 0, stripe.pointer.page_count)).get_code();
  }
  template <typename T>
  bool completes_within(Future<T>& future, Duration timeout) {
    return simulator_.run_until([&future] { return future.is_ready(); }, timeout);
  }
  std::size_t count_units(const StripeId& id) const {
    return static_cast<std::size_t>(std::ranges::count_if(nodes_, [&id](const Node& node) {
      const std::optional<UnitDescriptor> unit = node.drive.find_unit(id);
      return unit && !unit->is_damaged;
    }));
  }
  std::uint64_t count_reads() const {
    std::uint64_t count = 0;
    for (const Node& node : nodes_) {
      count += node.drive.read_count;
    }
    return count;
  }

  Simulator simulator_;
  SimulatedFabric fabric_{simulator_};
  ManualDirectory groups_;
  ManualDirectory host_groups_;
  std::deque<Node> nodes_;
  SimulatedEventLoop loop_{simulator_, "host"};
  SimulatedNetwork network_{fabric_, loop_, {.name = "host", .role = "host"}};
  RpcClient rpc_client_{loop_, network_};
  StripeClient client_{loop_, rpc_client_, host_groups_};
  std::unique_ptr<PacedStripeStore> store_ = client_.open_store(kVolumeId, Epoch{1});
  std::uint64_t attempt_count_ = 0;
};

}  // namespace twinblk::stripe::testing
