#include "support/cluster/scripted_fixture.h"

#include <algorithm>

#include "manager/store/records.h"
#include "metadata/lease/lease_transitions.h"
#include "proto/mirror.pb.h"

namespace twinblk {
namespace {

Result<int> decode_value(const Buffer& block) {
  const std::span<const std::byte> bytes = block.get_bytes();
  if (std::ranges::count(bytes, bytes.front()) != std::ssize(bytes)) {
    return make_error(ErrorCode::kInternal, "the block holds more than one value");
  }
  return std::to_integer<int>(bytes.front());
}

int get_value_or_add_failure(const Result<int>& value, std::uint64_t block) {
  EXPECT_TRUE(value.is_ok()) << "block=" << block << ": " << value.get_status().get_message();
  return value.is_ok() ? *value : -1;
}

std::vector<Endpoint> list_manager_endpoints(SimulatedCluster& cluster) {
  std::vector<Endpoint> endpoints;
  for (const SimulatedNode* manager : cluster.list_nodes(NodeType::kManager)) {
    endpoints.push_back({manager->name, manager->name + ":7000"});
  }
  return endpoints;
}

}  // namespace

ScriptedGuest::ScriptedGuest(EventLoop& loop, BlockVolume& volume, ScriptedGuest*& registration)
    : loop_(loop), volume_(volume), registration_(registration) {
  registration_ = this;
}

Future<Status> ScriptedGuest::write_bytes(ByteRange range, int value) {
  Promise<Status> promise;
  Future<Status> result = promise.get_future();
  tasks_.add_task(run_write(range, value, std::move(promise)));
  return result;
}

Future<Status> ScriptedGuest::write_blocks(BlockRange range, int value) {
  return write_bytes({range.first * kBlockSize, range.get_size_bytes()}, value);
}

Future<Result<int>> ScriptedGuest::read_blocks(BlockRange range) {
  Promise<Result<int>> promise;
  Future<Result<int>> result = promise.get_future();
  tasks_.add_task(run_read(range, std::move(promise)));
  return result;
}

Future<> ScriptedGuest::run_ring_start() {
  co_await loop_.yield();
  volume_.notify_guest_start();
}

Future<> ScriptedGuest::run_write(ByteRange range, int value, Promise<Status> promise) {
  // No request begins while the host is paused.
  co_await loop_.yield();
  Buffer data = Buffer::allocate(range.size_bytes);
  std::ranges::fill(data.get_mutable_bytes(), static_cast<std::byte>(value));
  const Status status = co_await volume_.write(range.offset, std::move(data));
  promise.set_value(status);
}

Future<> ScriptedGuest::run_read(BlockRange blocks, Promise<Result<int>> promise) {
  co_await loop_.yield();
  const ByteRange range{blocks.first * kBlockSize, blocks.get_size_bytes()};
  const Result<BufferList> data = co_await volume_.read(range);
  promise.set_value(data.is_ok() ? decode_value(concatenate_buffers(*data))
                                 : Result<int>(data.get_status()));
}

ScriptedFixture::Observer::Observer(SimulatedCluster& cluster)
    : network(cluster.get_fabric(), cluster.get_operator_loop(), {"observer", "manager"}),
      rpc_client(cluster.get_operator_loop(), network),
      manager_client(cluster.get_operator_loop(), rpc_client, list_manager_endpoints(cluster)),
      reader(cluster.get_operator_loop(), rpc_client, manager_client) {}

void ScriptedFixture::start_cluster(std::uint64_t seed) {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  log_scope.emplace(simulator.emplace(seed));
  cluster.emplace(*simulator, options,
                  [this](const std::string& host, const std::string& /*volume_name*/,
                         EventLoop& loop, BlockVolume& volume) {
                    return std::make_unique<ScriptedGuest>(loop, volume, guests[host]);
                  });
  const Status status = wait_for_full_health();
  CHECK(status.is_ok(), "{}", status);
  observer.emplace(*cluster);
  owner = &cluster->get_node("host0");
  create_volume();
  // Every host learns its partners, and the lease that a starting copy assumes expires.
  simulator->run_for(2s);
  mirror = &find_current_mirror();
}

void ScriptedFixture::create_volume() {
  admin::v1::CreateVolumeRequest request;
  request.set_name(kVolumeName);
  request.set_size_bytes(volume_size_bytes);
  request.set_paid_iops(1000);
  const auto volume =
      run_operation(cluster->call_manager_with_retries(&Manager::create_volume, request, kTimeout));
  CHECK(volume.is_ok(), "{}", volume.get_status());
  const Status status = run_operation(attach_volume(*owner));
  CHECK(status.is_ok(), "{}", status);
}

proto::VolumeRecord ScriptedFixture::read_record() {
  const KeyValueList list =
      cluster->get_metadata_server().read_prefix(std::string(kVolumeKeyPrefix));
  return *parse_record<proto::VolumeRecord>(list.entries.at(0));
}

ScriptedGuest& ScriptedFixture::get_guest(const SimulatedNode& host) {
  CHECK(simulator->run_until([&] { return guests[host.name] != nullptr; }, kTimeout),
        "host={} has no export", host.name);
  return *guests[host.name];
}

SimulatedNode& ScriptedFixture::find_spare_host() {
  const std::set<std::string> volume_hosts = list_volume_hosts(read_record());
  const std::vector<SimulatedNode*> hosts = cluster->list_nodes(NodeType::kHost);
  const auto spare = std::ranges::find_if(hosts, [&](const SimulatedNode* host) {
    return host->process && !volume_hosts.contains(host->name);
  });
  CHECK(spare != hosts.end(), "every running host has a role");
  return **spare;
}

SimulatedNode& ScriptedFixture::find_current_mirror() {
  const proto::VolumeRecord record = read_record();
  const proto::Fragment* open = find_open_fragment(record);
  CHECK(open != nullptr, "no fragment is open");
  return cluster->get_node(open->copies(open->copies(0).host() == owner->name ? 1 : 0).host());
}

Future<Status> ScriptedFixture::attach_volume(const SimulatedNode& host) {
  admin::v1::AttachVolumeRequest request;
  request.set_name(kVolumeName);
  request.set_host(host.name);
  request.set_force(true);
  auto call = cluster->call_manager_with_retries(&Manager::attach_volume, request, kTimeout);
  co_return get_status(co_await call);
}

Future<Status> ScriptedFixture::detach_volume() {
  admin::v1::DetachVolumeRequest request;
  request.set_name(kVolumeName);
  auto call = cluster->call_manager_with_retries(&Manager::detach_volume, request, kTimeout);
  co_return get_status(co_await call);
}

Future<Status> ScriptedFixture::destage_volume() {
  admin::v1::DestageVolumeRequest request;
  request.set_name(kVolumeName);
  auto call = cluster->call_manager_with_retries(&Manager::destage_volume, request, kTimeout);
  co_return get_status(co_await call);
}

int ScriptedFixture::read_block(const SimulatedNode& host, std::uint64_t block) {
  return get_value_or_add_failure(run_operation(get_guest(host).read_block(block)), block);
}

int ScriptedFixture::read_backend_block(std::uint64_t block) {
  const Result<std::vector<Extent>> extents =
      run_operation(observer->reader.read_blocks(read_record(), {block, 1}));
  if (!extents.is_ok()) {
    return get_value_or_add_failure(extents.get_status(), block);
  }
  const Extent& extent = extents->front();
  return extent.is_zero() ? 0 : get_value_or_add_failure(decode_value(extent.data.bytes), block);
}

Status ScriptedFixture::write_block(const SimulatedNode& host, std::uint64_t block, int value) {
  return run_operation(get_guest(host).write_blocks({block, 1}, value));
}

std::uint64_t ScriptedFixture::query_trim_sequence(const SimulatedNode& host) {
  proto::InspectCopyRequest request;
  request.set_volume_id(read_record().id());
  SimulatedNetwork network(cluster->get_fabric(), cluster->get_operator_loop(),
                           {"observer", "host"});
  RpcClient client(cluster->get_operator_loop(), network);
  const auto report = run_operation(
      client.call<proto::CopyReport>({host.name, host.name + ":7000"}, request, {.timeout = 1s}));
  CHECK(report.is_ok(), "{}", report.get_status());
  return report->body.trim_sequence();
}

void ScriptedFixture::set_device_latency(SimulatedNode& node, Duration latency) {
  node.devices.front()->get_options() = {.min_latency = latency, .max_latency = latency};
}

void ScriptedFixture::set_backend_reachable(const SimulatedNode& host, bool is_reachable) {
  for (const SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    cluster->get_fabric().set_partitioned(host.name, node->name, !is_reachable);
  }
}

void ScriptedFixture::set_storage_paused(bool is_paused) {
  for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    cluster->set_paused(*node, is_paused);
  }
}

}  // namespace twinblk
