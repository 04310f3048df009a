// Losses and rollbacks of etcd, commands that precede their detection, and restores that overlap,
// are interrupted or are repeated.

#include <array>
#include <tuple>

#include "base/probe.h"
#include "support/cluster/restore_operator.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

class RestoreFaults : RestoreOperator {
 public:
  explicit RestoreFaults(Scenario& scenario)
      : RestoreOperator(scenario),
        volume_(*scenario.get_volumes().front()),
        random_(simulator.get_random()) {}

  Status inject_faults() {
    take_backups();
    for (std::uint64_t round = random_.generate_between(1, 2); round > 0; --round) {
      for (std::uint64_t count = random_.generate_between(1, 4); count > 0; --count) {
        RETURN_IF_ERROR(run_confirmed_command());
      }
      if (random_.generate_bool(0.8)) {
        replace_etcd_repeatedly();
      }
      for (std::uint64_t count = random_.generate_between(1, 2); count > 0; --count) {
        RETURN_IF_ERROR(restore_with_faults());
      }
      RETURN_IF_ERROR(verify_confirmed_commands());
    }
    return {};
  }

  bool has_permitted_refusal() const { return has_permitted_refusal_; }

 private:
  std::string choose_host() {
    const std::vector<SimulatedNode*> hosts = cluster.list_nodes(NodeType::kHost);
    return random_.choose_element(hosts)->name;
  }

  Status run_confirmed_command() {
    switch (random_.generate_below(3)) {
      case 0:
        return change_attachment(0, choose_host());
      case 1:
        paid_iops_ = random_.generate_between(1001, 2000);
        return change_paid_iops(0, paid_iops_);
      default:
        created_names_.push_back(fmt::format("confirmed{}", created_names_.size()));
        return create_detached_volume(created_names_.back()).get_status();
    }
  }

  Status verify_confirmed_commands() {
    for (const std::string& name : created_names_) {
      RETURN_IF_ERROR(show_volume(name));
    }
    const Result<admin::v1::Volume> volume = show_volume(volume_.get_name());
    RETURN_IF_ERROR(volume);
    if (paid_iops_ != 0 && volume->paid_iops() != paid_iops_) {
      return make_error(ErrorCode::kInternal, "the restored volume has paid_iops={}, expected {}",
                        volume->paid_iops(), paid_iops_);
    }
    return {};
  }

  // The operator tries an old copy, an empty directory or the intact disk, in any order.
  void replace_etcd_repeatedly() {
    const std::array contents{etcd_snapshot, make_empty_etcd(),
                              cluster.get_metadata_server().read_prefix("")};
    const bool are_nodes_stopped = random_.generate_bool(0.4);
    cluster.get_metadata_server().set_available(false);
    simulator.run_for(100ms);
    if (are_nodes_stopped) {
      // A damaged copy and a crash of the other one refuse the volume (I9).
      if (std::ranges::none_of(cluster.list_nodes(NodeType::kHost),
                               &SimulatedNode::has_corrupt_device)) {
        crash_nodes(NodeType::kHost);
      }
      crash_nodes(NodeType::kStorage);
    }
    close_manager_ports(random_.generate_bool(0.6));
    for (std::uint64_t count = random_.generate_between(1, 3); count > 0; --count) {
      COUNT_PROBE("fault.etcd_replaced");
      has_replaced_etcd_ = true;
      if (random_.generate_bool(0.6)) {
        replace_etcd(random_.choose_element(contents), {NodeType::kManager});
      } else {
        replace_etcd(random_.choose_element(contents), {});
      }
      simulator.run_for(random_.generate_duration(0s, 2s));
      run_unconfirmed_commands();
    }
    close_manager_ports(false);
    start_nodes(NodeType::kStorage);
    start_nodes(NodeType::kHost);
  }

  void run_unconfirmed_commands() {
    for (std::uint64_t count = random_.generate_below(4); count > 0; --count) {
      std::ignore = create_detached_volume(fmt::format("unconfirmed{}", count), 11s);
    }
    if (random_.generate_bool(0.5)) {
      std::ignore = simulator.run_until_ready(volume_.change_attachment(choose_host(), 3s));
      simulator.run_for(4s);
    }
  }

  Status restore_with_faults() {
    Future<Result<admin::v1::RestoreMetadataResponse>> overlapping;
    if (random_.generate_bool(0.4)) {
      COUNT_PROBE("fault.restore_interrupted");
      freeze_replicas(random_.generate_bool(0.3));
      const auto interrupted = start_restore(9s);
      const SimulatedMetadataServer& server = cluster.get_metadata_server();
      const Revision revision =
          server.get_revision() + static_cast<Revision>(random_.generate_between(1, 4));
      simulator.run_until([&] { return server.get_revision() >= revision; }, 6s);
      crash_nodes(NodeType::kManager);
      start_nodes(NodeType::kManager);
      freeze_replicas(false);
    } else if (random_.generate_bool(0.5)) {
      COUNT_PROBE("fault.restores_overlapped");
      overlapping = start_restore(Scenario::kProgressTimeout);
      simulator.run_for(random_.generate_duration(0s, 3500ms));
    }
    const Result<admin::v1::RestoreMetadataResponse> response = restore_backup();
    RETURN_IF_ERROR(response);
    if (overlapping.is_pending()) {
      RETURN_IF_ERROR(simulator.run_until_ready(overlapping));
    }
    Status refusal;
    for (const std::string& name : response->refused_volumes()) {
      refusal = Status(ErrorCode::kRefused, show_volume(name)->problem());
      // A host that had seen nothing after the copy can act on it before any witness reports.
      has_permitted_refusal_ =
          has_replaced_etcd_ &&
          refusal.get_message().find("changed it after the rollback") != std::string_view::npos;
      if (!has_permitted_refusal_) {
        break;
      }
    }
    return refusal;
  }

  VolumeWorkload& volume_;
  RandomSource& random_;
  std::uint64_t paid_iops_ = 0;  // Of volume_; zero until it is changed.
  std::vector<std::string> created_names_;
  bool has_replaced_etcd_ = false;
  bool has_permitted_refusal_ = false;
};

}  // namespace

Status inject_restore_faults(Scenario& scenario) {
  RestoreFaults faults(scenario);
  const Status status = faults.inject_faults();
  if (faults.has_permitted_refusal()) {
    scenario.read_surviving_data();
    return {};
  }
  RETURN_IF_ERROR(status);
  RETURN_IF_ERROR(scenario.verify_recovery());
  RETURN_IF_ERROR(scenario.check_volumes());
  return scenario.verify_deletion();
}

}  // namespace twinblk
