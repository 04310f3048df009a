// I22: commands on branches of the history that nobody detects for a time, because storage nodes
// stop and join and the hosts are paused.

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "manager/store/metadata_history.h"
#include "manager/store/records.h"
#include "support/cluster/restore_fixture.h"

namespace twinblk {
namespace {

namespace api = admin::v1;

constexpr Duration kCommandTimeout = 4s;

class BranchScenario : RestoreScenario {
 public:
  explicit BranchScenario(std::uint64_t seed)
      : RestoreScenario(seed, {.volumes{2, {.size_bytes = 128 * kKiB, .max_think_time = 1s}}}) {}

  Status run_scenario() {
    RETURN_IF_ERROR(start_volumes());
    for (const std::unique_ptr<VolumeWorkload>& volume : get_volumes()) {
      volume->set_enabled(random_.generate_bool(0.5));
    }
    simulator.run_for(3s);
    take_backups();
    for (std::uint64_t count = random_.generate_between(2, 3); count > 0; --count) {
      run_branch();
    }
    if (random_.generate_bool(0.3)) {
      replace_etcd(make_empty_etcd(), {NodeType::kManager});
    }
    std::vector<std::string> absent_names(random_.generate_below(4));
    std::ranges::generate(absent_names, [this] { return choose_storage_node().name; });
    RETURN_IF_ERROR(restore_without(absent_names));
    // The first attempt may have to wait until the returning devices are merged.
    for (int count = 0; count < 2 && is_generation_unverified(); ++count) {
      RETURN_IF_ERROR(restore_without({}));
      simulator.run_for(20s);
    }
    if (is_generation_unverified()) {
      return Status(ErrorCode::kRefused, show_volume("volume0")->problem());
    }
    // Before the managers have the storage nodes' inventories.
    for (const std::unique_ptr<VolumeWorkload>& volume : get_volumes()) {
      attach_to_random_host(*volume);
      if (SimulatedGuest* guest = volume->find_attached_guest()) {
        std::ignore = simulator.run_until_ready(limit_duration(
            cluster.get_operator_loop(), kCommandTimeout, guest->read_whole_volume()));
      }
    }
    RETURN_IF_ERROR(verify_confirmed_commands());
    read_surviving_data();
    // A refusal ends an export, so errors are not checked.
    for (const std::unique_ptr<VolumeWorkload>& volume : get_volumes()) {
      const Status status = volume->get_history().check_history();
      // A refused volume may have had an owner on each branch, which only a witness can prevent.
      if (!status.get_message().starts_with("a fenced session acknowledged") ||
          show_volume(volume->get_name())->state() != "refused") {
        RETURN_IF_ERROR(status);
      }
    }
    return {};
  }

 private:
  Status restore_without(const std::vector<std::string>& absent_names) {
    for (SimulatedNode* node : cluster.list_nodes()) {
      set_running(*node, std::ranges::count(absent_names, node->name) == 0);
    }
    return get_status(restore_backup(absent_names));
  }

  bool is_generation_unverified() {
    const KeyValue generation = cluster.get_metadata_server().read_key(kGenerationKey);
    return parse_record<proto::GenerationRecord>(generation)->is_unverified();
  }

  // Only the nodes that have not run on another branch run on this one, with a few exceptions.
  void run_branch() {
    for (SimulatedNode* node : cluster.list_nodes()) {
      const bool is_running = random_.generate_bool(used_nodes_.contains(node) ? 0.03
                                                    : used_nodes_.empty()      ? 0.5
                                                                               : 0.9);
      set_running(*node, is_running || node->type == NodeType::kManager);
    }
    if (used_nodes_.empty()) {
      simulator.run_for(1s);
      etcd_snapshot = cluster.get_metadata_server().read_prefix("");
    }
    for (std::uint64_t count = random_.generate_between(2, 12); count > 0; --count) {
      simulator.run_for(random_.generate_duration(0s, 2s));
      run_random_step();
    }
    used_nodes_.merge(running_nodes_);
    for (SimulatedNode* node : cluster.list_nodes()) {
      set_running(*node, node->type == NodeType::kManager);
    }
    running_nodes_.clear();
    replace_etcd(etcd_snapshot, {NodeType::kManager});
  }

  void set_running(SimulatedNode& node, bool is_running) {
    if (node.type == NodeType::kHost) {
      cluster.set_paused(node, !is_running);
    } else if (is_running) {
      cluster.start_node(node);
    } else {
      cluster.crash_node(node, CrashMode::kPowerLoss);
    }
    if (is_running) {
      running_nodes_.insert(&node);
    }
  }

  SimulatedNode& choose_storage_node() {
    const std::vector<SimulatedNode*> nodes = cluster.list_nodes(NodeType::kStorage);
    return *random_.choose_element(nodes);
  }

  void run_random_step() {
    const std::uint64_t choice = random_.generate_below(14);
    if (choice < 3) {
      const std::string rack = fmt::format("rack{}", choice);
      running_nodes_.insert(&cluster.add_node(NodeType::kStorage, rack));
    } else if (choice == 3) {
      crash_nodes(NodeType::kManager);
      start_nodes(NodeType::kManager);
    } else if (choice == 4) {
      api::DrainNodeRequest request;
      request.set_name(choose_storage_node().name);
      std::ignore = call_manager(&Manager::drain_node, request, 1s);
    } else if (choice < 7) {
      const std::string name = fmt::format("created{}", ++command_count_);
      if (create_detached_volume(name, kCommandTimeout).is_ok()) {
        permitted_rates_[name] = {100};
      }
    } else if (choice < 9) {
      update_volume(fmt::format("volume{}", choice - 7));
    } else if (choice >= 12) {
      attach_to_random_host(*get_volumes()[choice - 12]);
    } else if (choice == 9) {
      etcd_snapshot = cluster.get_metadata_server().read_prefix("");
      // A node that has stopped knows nothing that the copy lacks.
      std::erase_if(running_nodes_, [](const SimulatedNode* node) { return !node->process; });
    } else {
      set_running(choose_storage_node(), false);
    }
  }

  void attach_to_random_host(VolumeWorkload& volume) {
    const std::string host = fmt::format("host{}", random_.generate_below(4));
    std::ignore = simulator.run_until_ready(volume.change_attachment(host, kCommandTimeout));
  }

  void update_volume(const std::string& name) {
    api::UpdateVolumeRequest request;
    request.set_name(name);
    request.set_paid_iops(2000 + ++command_count_);
    if (call_manager(&Manager::update_volume, request, kCommandTimeout).is_ok()) {
      permitted_rates_[name] = {request.paid_iops()};
    } else if (permitted_rates_.contains(name)) {
      permitted_rates_[name].insert(request.paid_iops());
    }
  }

  Status verify_confirmed_commands() {
    for (const auto& [name, rates] : permitted_rates_) {
      const Result<api::Volume> volume = show_volume(name);
      RETURN_IF_ERROR(volume);
      if (volume->state() != "refused" && !rates.contains(volume->paid_iops())) {
        return make_error(ErrorCode::kInternal, "volume {} has paid_iops={}, expected one of {}",
                          name, volume->paid_iops(), fmt::join(rates, ", "));
      }
    }
    return {};
  }

  RandomSource& random_ = simulator.get_random();
  std::set<const SimulatedNode*> running_nodes_;
  std::set<const SimulatedNode*> used_nodes_;
  std::uint64_t command_count_ = 0;
  // By volume: the rate of the last confirmed command, and those of later unconfirmed ones.
  std::map<std::string, std::set<std::uint64_t>> permitted_rates_;
};

TEST(RandomRestoreTest, BranchesOfTheHistoryUndoNoConfirmedCommand) {
  expect_seeds_pass([](std::uint64_t seed) { return BranchScenario(seed).run_scenario(); });
}

}  // namespace
}  // namespace twinblk
