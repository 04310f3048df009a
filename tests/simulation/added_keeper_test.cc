// I22 when storage nodes join while a write quorum of the earlier keepers is down.

#include "simulation/restore_fixture.h"
#include "targets/target_check.h"

namespace twinblk {
namespace {

class AddedKeeperTest : public RestoreTest {
 protected:
  // Confirms the volume "first" with a new node for each stopped one. Then only those run again.
  void confirm_without(const std::vector<std::string>& names, const KeyValueList& next_etcd) {
    for (const std::string& name : names) {
      cluster.crash_node(cluster.get_node(name), CrashMode::kProcessKill);
    }
    take_backups();
    for (const std::string& name : names) {
      cluster.add_node(NodeType::kStorage, cluster.get_node(name).rack);
    }
    simulator.run_for(3s);
    create_spare_volume("first");
    crash_nodes(NodeType::kStorage);
    crash_nodes(NodeType::kHost);
    replace_etcd(next_etcd, {NodeType::kManager});
    for (const std::string& name : names) {
      cluster.start_node(cluster.get_node(name));
    }
    simulator.run_for(3s);
  }
};

TEST_F(AddedKeeperTest, RestoreWaitsForThem) {
  confirm_without({"storage0", "storage1", "storage2", "storage3"}, make_empty_etcd());
  const bool is_restored = restore_backup({"host0", "host1", "host2", "host3"}).is_ok();
  expect_at_most("returning_keepers_hide_added_ones",
                 is_restored && !show_volume("first").is_ok() ? 1 : 0, 0,
                 ExpectedFailure{.regression_limit = 1});
}

TEST_F(AddedKeeperTest, EarlierKeepersConfirmNothingThatARestoreUndoes) {
  confirm_without({"storage1", "storage2"}, etcd_snapshot);
  const bool is_confirmed = create_detached_volume("second", 5s).is_ok();
  start_nodes(NodeType::kStorage);
  start_nodes(NodeType::kHost);
  ASSERT_OK(get_status(restore_backup()));
  const bool is_undone =
      !show_volume("first").is_ok() || (is_confirmed && !show_volume("second").is_ok());
  expect_at_most("added_keepers_split_write_quorum", is_undone ? 1 : 0, 0,
                 ExpectedFailure{.regression_limit = 1});
}

}  // namespace
}  // namespace twinblk
