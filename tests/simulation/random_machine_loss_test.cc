// P1 without a precondition: a machine is lost for good in the middle of any recovery.

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <tuple>
#include <utility>

#include "metadata/lease/lease_transitions.h"
#include "support/cluster/restore_fixture.h"
#include "support/cluster/scenario.h"
#include "support/cluster/simulated_migration.h"
#include "support/cluster/volume_records.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

// Unlike FaultInjector, it aims every fault at one type of node, and lets faults accumulate.
class MachineLossScenario {
 public:
  MachineLossScenario(std::uint64_t seed, NodeType type, bool has_crashes)
      : scenario_(seed, generate_options(seed, type)), type_(type), has_crashes_(has_crashes) {}

  Status run_scenario() {
    RETURN_IF_ERROR(scenario_.start_volumes());
    cluster_.set_error_filter(
        [](const Status& error) { return error.get_code() == ErrorCode::kRefused; });
    inject_faults(random_.generate_between(2, 16));
    if (type_ == NodeType::kHost && random_.generate_bool(0.7)) {
      seal_with_one_copy();
      inject_faults(random_.generate_bool(0.5) ? 0 : random_.generate_between(1, 4));
    }
    SimulatedNode& lost_node = choose_target();
    lost_node.is_decommissioned = true;
    cluster_.wipe_node(lost_node);
    if (random_.generate_bool(0.8)) {
      fabric_.reset_connections(lost_node.name);
    }
    inject_faults(random_.generate_bool(0.5) ? 0 : random_.generate_between(1, 8));
    end_faults();
    Status progress = recover_without_node(lost_node.name);
    RETURN_IF_ERROR(scenario_.check_histories());
    return progress;
  }

 private:
  static ScenarioOptions generate_options(std::uint64_t seed, NodeType type) {
    RandomSource random(~seed);
    constexpr std::array<Duration, 4> kDestageDelays{1ms, 200ms, 1s, 20s};
    return {
        .cluster = {.host_count = random.generate_between(3, 4),
                    .storage_count = type == NodeType::kHost ? 3 : random.generate_between(4, 6),
                    .manager_count = random.generate_between(1, 2),
                    .rack_count = 5,
                    .destage_delay = random.choose_element(kDestageDelays)},
        .volumes = {{.size_bytes = 256 * kKiB,
                     .worker_count = random.generate_between(1, 6),
                     .max_think_time = 1s,
                     .max_request_blocks = 24,
                     .multi_block_fraction = 0.5,
                     .write_fraction = 0.8}}};
  }

  void inject_faults(std::uint64_t fault_count) {
    using Self = MachineLossScenario;
    constexpr std::array kHostFaults{
        &Self::block_links,        &Self::block_links,       &Self::block_links,
        &Self::isolate_node,       &Self::pause_node,        &Self::limit_bandwidth,
        &Self::delay_device,       &Self::change_attachment, &Self::change_attachment,
        &Self::change_attachment,  &Self::start_migration,   &Self::restart_nodes,
        &Self::end_node_faults,    &Self::end_node_faults,   &Self::end_faults,
        &Self::seal_with_one_copy, &Self::restart_managers};
    constexpr std::array kStorageFaults{
        &Self::block_links,      &Self::isolate_node,     &Self::pause_node,
        &Self::limit_bandwidth,  &Self::delay_device,     &Self::change_attachment,
        &Self::restart_nodes,    &Self::restart_managers, &Self::start_drain,
        &Self::wait_for_rebuild, &Self::end_node_faults,  &Self::end_faults};
    for (; fault_count > 0; --fault_count) {
      volume_.start_burst();
      simulator_.run_for(random_.generate_duration(0s, 1ms));
      const auto fault = type_ == NodeType::kHost ? random_.choose_element(kHostFaults)
                                                  : random_.choose_element(kStorageFaults);
      (this->*fault)();
      wait_for_next_fault();
    }
  }

  void wait_for_commits(std::uint64_t commit_count, Duration timeout) {
    const SimulatedMetadataServer& server = cluster_.get_metadata_server();
    const Revision revision = server.get_revision() + static_cast<Revision>(commit_count);
    simulator_.run_until([&] { return server.get_revision() >= revision; }, timeout);
  }

  // A metadata commit marks a step of some recovery.
  void wait_for_next_fault() {
    constexpr std::array<Duration, 4> kTimeouts{0s, 300ms, 3s, 3s};
    const std::uint64_t commit_count = random_.generate_between(1, 4);
    wait_for_commits(commit_count, random_.choose_element(kTimeouts));
    simulator_.run_for(random_.generate_duration(0s, random_.generate_bool(0.7) ? 2ms : 300ms));
  }

  SimulatedNode& choose_node(NodeType type) {
    const std::vector<SimulatedNode*> nodes = cluster_.list_nodes(type);
    return *random_.choose_element(nodes);
  }

  SimulatedNode& choose_host() { return choose_node(NodeType::kHost); }

  // Prefers the hosts that have copies.
  SimulatedNode& choose_target() {
    if (type_ == NodeType::kStorage) {
      return choose_node(type_);
    }
    std::vector<SimulatedNode*> hosts{&choose_host()};
    const proto::VolumeRecord record = read_volume_records(cluster_).front();
    for (const proto::Fragment& fragment : record.fragments()) {
      for (const proto::Copy& copy : fragment.copies()) {
        hosts.push_back(&cluster_.get_node(copy.host()));
      }
    }
    std::erase_if(hosts, [](const SimulatedNode* host) { return host->is_decommissioned; });
    return *random_.choose_element(hosts);
  }

  void block_links() {
    const std::string& node = choose_target().name;
    const std::array<std::vector<SimulatedNode*>, 4> peer_sets{
        std::vector{&choose_target()}, cluster_.list_nodes(NodeType::kManager),
        cluster_.list_nodes(type_ == NodeType::kHost ? NodeType::kStorage : NodeType::kHost),
        cluster_.list_nodes()};
    const std::uint64_t direction_mask = random_.generate_between(1, 3);
    for (const SimulatedNode* peer : random_.choose_element(peer_sets)) {
      spdlog::info("fault: blocking {} and {} with direction_mask={}", node, peer->name,
                   direction_mask);
      fabric_.set_link_blocked(node, peer->name, (direction_mask & 1) != 0);
      fabric_.set_link_blocked(peer->name, node, (direction_mask & 2) != 0);
    }
  }

  void isolate_node() {
    const std::string& node = choose_target().name;
    spdlog::info("fault: isolating {}", node);
    fabric_.set_isolated(node, true);
  }

  void pause_node() { cluster_.set_paused(choose_target(), true); }

  void limit_bandwidth() {
    std::uint64_t& rate = fabric_.get_options().link_bytes_per_second;
    rate = random_.generate_between(200 * kKiB, 2 * kMiB);
    spdlog::info("fault: link_bytes_per_second={}", rate);
  }

  void delay_device() {
    const SimulatedNode& node = choose_node(type_);
    Duration& latency = node.devices.front()->get_options().max_latency;
    latency = random_.generate_duration(50ms, 2s);
    spdlog::info("fault: the device of {} has max_latency_ms={}", node.name, latency / 1ms);
  }

  void change_attachment() {
    if (command_.is_ready()) {
      command_ =
          volume_.change_attachment(random_.generate_bool(0.2) ? "" : choose_host().name, 5s);
    }
  }

  // One copy misses the last records, and an attachment change seals the fragment on the other.
  void seal_with_one_copy() {
    end_faults();
    simulator_.run_until([&] { return command_.is_ready(); }, 3s);
    simulator_.run_for(random_.generate_duration(0s, 1s));
    volume_.start_burst();
    simulator_.run_for(random_.generate_duration(0s, 200ms));
    const proto::VolumeRecord record = read_volume_records(cluster_).front();
    const proto::Fragment* fragment = find_open_fragment(record);
    if (fragment == nullptr) {
      return;
    }
    const std::string silent_host = fragment->copies(random_.generate_bool(0.8) ? 1 : 0).host();
    const std::uint64_t silence = random_.generate_below(3);
    spdlog::info("fault: {} has silence={}, and {} cannot reach a manager", silent_host, silence,
                 fragment->owner().host());
    if (silence == 0) {
      cluster_.set_paused(cluster_.get_node(silent_host), true);
    }
    for (const SimulatedNode* peer : cluster_.list_nodes()) {
      fabric_.set_link_blocked(silent_host, peer->name, silence > 0);
      fabric_.set_link_blocked(peer->name, silent_host, silence > 1);
      if (peer->type == NodeType::kManager) {
        fabric_.set_partitioned(fragment->owner().host(), peer->name, true);
      }
    }
    // It may still receive a trim, but no later record.
    volume_.set_enabled(false);
    simulator_.run_for(random_.generate_duration(0s, 300ms));
    fabric_.set_link_blocked(fragment->owner().host(), silent_host, true);
    volume_.set_enabled(true);
    volume_.start_burst();
    simulator_.run_for(1ms);
    // A third host must be too slow to take those records before the seal.
    for (const SimulatedNode* host : cluster_.list_nodes(NodeType::kHost)) {
      if (!list_copy_hosts(*fragment).contains(host->name)) {
        host->devices.front()->get_options().max_latency = 2s;
      }
    }
    change_attachment();
    while (!command_.is_ready() && !has_pending_tail()) {
      wait_for_commits(1, 100ms);
    }
    if (random_.generate_bool(0.5)) {
      fabric_.reset_connections(silent_host);
    }
  }

  bool has_pending_tail() {
    return std::ranges::any_of(
        read_volume_records(cluster_).front().fragments(),
        [](const proto::Fragment& fragment) { return fragment.tail().is_copy_pending(); });
  }

  void start_migration() {
    const std::string& host = choose_host().name;
    if (command_.is_ready() && !volume_.get_attached_host().empty() &&
        volume_.get_attached_host() != host) {
      command_ = migrate_volume(host);
    }
  }

  Future<Status> migrate_volume(std::string host) {
    SimulatedMigration migration(volume_, host);
    const Status status = co_await migration.prepare_destination(3s);
    if (status.is_ok()) {
      volume_.set_writing(host, true);
      volume_.start_burst();
      co_await cluster_.get_operator_loop().sleep_for(random_.generate_duration(0s, 3s));
    }
    co_return co_await migration.settle_migration(5s);
  }

  void restart_nodes() {
    if (!has_crashes_) {
      return;
    }
    const std::array nodes{&choose_target(), &choose_target()};
    for (SimulatedNode* node : nodes) {
      if (type_ == NodeType::kHost && SimulatedCluster::is_running(*node) &&
          random_.generate_bool(0.3)) {
        const Future<> stop = cluster_.stop_host(*node, /*is_announced=*/true);
        simulator_.run_until([&] { return stop.is_ready(); }, random_.generate_duration(0s, 3s));
      }
      cluster_.crash_node(*node, CrashMode::kPowerLoss);
    }
    for (SimulatedNode* node : nodes) {
      cluster_.start_node(*node);
    }
  }

  // It remains in effect after the timeout, so three other racks must outlast the loss.
  void start_drain() {
    if (cluster_.list_nodes(type_).size() < 5 || std::exchange(has_drained_node_, true)) {
      return;
    }
    admin::v1::DrainNodeRequest request;
    request.set_name(choose_target().name);
    spdlog::info("operator: draining {}", request.name());
    std::ignore =
        simulator_.run_until_ready(cluster_.call_manager(&Manager::drain_node, request, 50ms));
  }

  void wait_for_rebuild() {
    simulator_.run_for(13s);
    wait_for_commits(1, 5s);
  }

  void restart_managers() {
    for (SimulatedNode* manager : cluster_.list_nodes(NodeType::kManager)) {
      cluster_.crash_node(*manager, CrashMode::kProcessKill);
      cluster_.start_node(*manager);
    }
  }

  void repair_node(SimulatedNode& node) {
    spdlog::info("fault: all faults of {} end", node.name);
    cluster_.set_paused(node, false);
    fabric_.set_isolated(node.name, false);
    for (const SimulatedNode* peer : cluster_.list_nodes()) {
      fabric_.set_partitioned(node.name, peer->name, false);
    }
    node.devices.front()->get_options().max_latency = SimulatedDeviceOptions().max_latency;
  }

  void end_node_faults() { repair_node(choose_target()); }

  void end_faults() {
    fabric_.get_options().link_bytes_per_second = 0;
    fabric_.heal_partitions();
    for (SimulatedNode* node : cluster_.list_nodes(type_)) {
      repair_node(*node);
    }
  }

  // Commands are rejected until the recovery has completed.
  Status repeat_command(std::string_view name, absl::FunctionRef<Status()> run_command) {
    const Duration deadline = simulator_.get_elapsed_time() + Scenario::kProgressTimeout;
    Status status;
    do {
      simulator_.run_for(1s);
      status = run_command();
    } while (!status.is_ok() && simulator_.get_elapsed_time() < deadline);
    return status.is_ok() ? status : make_error(status.get_code(), "{}: {}", name, status);
  }

  Status remove_node(const std::string& node) {
    admin::v1::RemoveNodeRequest request;
    request.set_name(node);
    request.set_accept_rollback_risk(has_crashes_);
    return repeat_command("node remove", [&] {
      return get_status(simulator_.run_until_ready(
          cluster_.call_manager_with_retries(&Manager::remove_node, request, 10s)));
    });
  }

  // Only a survivor that has crashed needs accept_rollback_risk (I9).
  Status recover_without_node(const std::string& lost_node) {
    RETURN_IF_ERROR(scenario_.run_until("last command", [&] { return command_.is_ready(); }));
    if (has_crashes_) {
      RETURN_IF_ERROR(remove_node(lost_node));
    }
    if (volume_.get_attached_host().empty() || volume_.get_attached_host() == lost_node) {
      RETURN_IF_ERROR(repeat_command("attach", [&, &host = choose_host()] {
        return simulator_.run_until_ready(volume_.change_attachment(host.name, 20s));
      }));
    }
    simulator_.run_for(4s);
    cluster_.set_error_filter(nullptr);
    if (SimulatedGuest* guest = volume_.find_attached_guest()) {
      RETURN_IF_ERROR(scenario_.run_step("read-back", guest->read_whole_volume()));
    }
    RETURN_IF_ERROR(remove_node(lost_node));
    return scenario_.verify_recovery();
  }

  Scenario scenario_;
  Simulator& simulator_ = scenario_.get_simulator();
  RandomSource& random_ = simulator_.get_random();
  SimulatedCluster& cluster_ = scenario_.get_cluster();
  SimulatedFabric& fabric_ = cluster_.get_fabric();
  VolumeWorkload& volume_ = *scenario_.get_volumes().front();
  NodeType type_;  // Of the faults' targets.
  bool has_crashes_;
  bool has_drained_node_ = false;
  Future<Status> command_ = Future<Status>::make_ready();
};

template <NodeType kType, bool kHasCrashes>
Status run_seed(std::uint64_t seed) {
  return MachineLossScenario(seed, kType, kHasCrashes).run_scenario();
}

TEST(RandomMachineLossTest, HostLossNeedsNoRollbackRisk) {
  expect_seeds_pass(run_seed<NodeType::kHost, false>);
}

TEST(RandomMachineLossTest, HostLossWithCrashesLosesNoWrite) {
  expect_seeds_pass(run_seed<NodeType::kHost, true>);
}

TEST(RandomMachineLossTest, StorageLossNeedsNoRollbackRisk) {
  expect_seeds_pass(run_seed<NodeType::kStorage, false>);
}

TEST(RandomMachineLossTest, StorageLossWithCrashesLosesNoWrite) {
  expect_seeds_pass(run_seed<NodeType::kStorage, true>);
}

}  // namespace
}  // namespace twinblk
