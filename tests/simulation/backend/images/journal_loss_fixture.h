#pragma once

#include "clone_fixture.h"
#include "support/cluster/restore_operator.h"

namespace twinblk {

// A cluster that loses etcd while its nodes' state directories are absent.
class JournalLossFixture : public CloneFixture {
 protected:
  void take_backup() {
    restore_request.set_contents(
        run_command(&Manager::back_up_metadata, admin::v1::BackupMetadataRequest())->contents());
  }

  // Returns the number of refused volumes.
  int restore_backup() {
    const auto response = simulator.run_until_ready(
        cluster->call_manager_with_retries(&Manager::restore_metadata, restore_request, kTimeout));
    require_success(response.get_status());
    generation = response->generation();
    simulator.run_for(5s);
    return response->refused_volumes_size();
  }

  // Restarts every process, after `action`.
  void restart_cluster(const std::function<void()>& action) {
    simulator.run_for(3s);
    for (SimulatedNode* node : cluster->list_nodes()) {
      cluster->crash_node(*node, CrashMode::kProcessKill);
    }
    simulator.run_for(1s);
    action();
    for (SimulatedNode* node : cluster->list_nodes()) {
      cluster->start_node(*node);
    }
    simulator.run_for(3s);
  }

  void erase_etcd() {
    SimulatedMetadataServer& etcd = cluster->get_metadata_server();
    etcd.set_available(false);
    etcd.replace_contents(make_empty_etcd());
    etcd.set_available(true);
  }

  // The first call hides the journals, and the second one returns them.
  void exchange_journals() {
    for (SimulatedNode* node : cluster->list_nodes()) {
      absent_journals[node->name].resize(node->journals.size());
      std::ranges::swap_ranges(node->journals, absent_journals[node->name]);
    }
  }

  void refuse_volumes() {
    restart_cluster([this] {
      erase_etcd();
      exchange_journals();
    });
    ASSERT_GT(restore_backup(), 0);
  }

  void lift_refusal() {
    restart_cluster([this] { exchange_journals(); });
    ASSERT_EQ(restore_backup(), 0);
  }

  std::uint64_t create_volume(const std::string& name) {
    auto request = make_request<admin::v1::CreateVolumeRequest>(name);
    request.set_size_bytes(kMiB);
    request.set_paid_iops(1000);
    const Result<admin::v1::Volume> volume = run_command(&Manager::create_volume, request);
    require_success(volume.get_status());
    return volume->id();
  }

  admin::v1::RestoreMetadataRequest restore_request;
  std::uint64_t generation = 0;  // Of the latest restore.
  std::map<std::string, std::vector<std::string>> absent_journals;
};

}  // namespace twinblk
