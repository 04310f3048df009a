#pragma once

#include <memory>
#include <vector>

#include "manager/placement/fleet_view.h"
#include "manager/placement/group_planner.h"
#include "manager/placement/table_store.h"
#include "support/simulator/simulated_metadata_store.h"

namespace twinblk::stripe::testing {

// A table in a simulated etcd, and polls that the test writes itself. It has no servers.
class TestFleet {
 public:
  static constexpr std::uint64_t kDriveSizeBytes = std::uint64_t{1} << 40;

  TestFleet(std::size_t server_count, std::size_t rack_count, std::size_t drives_per_server = 1) {
    CHECK(simulator_.run_until_ready(store_.read_current_table()).is_ok());
    while (servers_.size() < server_count) {
      add_server(servers_.size() % rack_count, drives_per_server);
    }
  }

  const GroupTable& get_table() const { return store_.get_table(); }
  std::vector<ServerPoll>& get_servers() { return servers_; }
  const MetadataCounters& get_counters() const { return etcd_.get_counters(); }
  FleetView make_view() const { return {get_table(), servers_, /*includes_new_drives=*/true}; }

  void add_server(std::size_t rack_index, std::size_t drive_count = 1,
                  std::uint64_t drive_size_bytes = kDriveSizeBytes) {
    const std::string name = fmt::format("storage{}", servers_.size());
    ServerPoll& server = servers_.emplace_back(
        ServerPoll{.endpoint = {name, name}, .rack = fmt::format("rack{}", rack_index)});
    while (server.drives.size() < drive_count) {
      DriveReport& drive = server.drives.emplace_back();
      drive.status.set_id(loop_.generate_random() | 1);
      drive.status.set_session_id(1);
      drive.status.set_size_bytes(drive_size_bytes);
      drive.status.set_available_bytes(drive_size_bytes);
      drive.groups = std::make_shared<std::vector<proto::GroupStatus>>();
    }
  }

  // Every drive reports the current version of its groups as complete, after `edit_status`.
  void report_groups(
      absl::FunctionRef<void(const proto::GroupMember&, proto::GroupStatus&)> edit_status =
          [](const auto&, auto&) {}) {
    for (ServerPoll& server : servers_) {
      for (DriveReport& drive : server.drives) {
        const DriveId drive_id{drive.status.id()};
        std::vector<proto::GroupStatus> statuses;
        for (const GroupId group_id : get_table().list_groups_of_drive(drive_id)) {
          const proto::StripeGroup& group = *get_table().find_group(group_id);
          proto::GroupStatus& status = statuses.emplace_back();
          status.set_group_id(group.id());
          status.set_version(group.version());
          status.set_is_caught_up(true);
          edit_status(*find_member(group, drive_id), status);
        }
        std::ranges::sort(statuses, {}, &proto::GroupStatus::group_id);
        drive.groups = std::make_shared<std::vector<proto::GroupStatus>>(std::move(statuses));
      }
    }
  }

  // Commits one plan, and returns the number of changed groups.
  std::size_t commit_plan(std::uint64_t rebuild_version = 0) {
    const FleetView view = make_view();
    TableChanges changes{.usual_code = choose_usual_code(view), .rebuild_version = rebuild_version};
    for (const DriveView& drive : view.get_drives()) {
      if (drive.is_new) {
        changes.drives.push_back({drive.record});
      }
    }
    changes.groups = plan_groups(get_table(), view, changes.usual_code, {},
                                 [this] { return loop_.generate_random(); });
    const std::size_t change_count = changes.groups.size();
    const Status status =
        simulator_.run_until_ready(store_.commit_changes(changes, store_.get_revision()));
    CHECK(status.is_ok(), "{}", status);
    return change_count;
  }

  // Returns false if the plans do not come to an end.
  bool commit_plans_until_settled() {
    for (int plan_count = 0; plan_count < 200; ++plan_count) {
      report_groups();
      if (commit_plan() == 0) {
        return true;
      }
    }
    return false;
  }

 private:
  Simulator simulator_;
  SimulatedEventLoop loop_{simulator_};
  SimulatedMetadataServer etcd_{simulator_};
  SimulatedMetadataStore client_{etcd_, loop_};
  TableStore store_{client_};
  std::vector<ServerPoll> servers_;
};

}  // namespace twinblk::stripe::testing
