// What `status` reports when nodes answer late.

#include <gmock/gmock.h>

#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

using StatusSurveyTest = ScriptedFixture;

TEST_F(StatusSurveyTest, SilentHostIsAskedAgainIfAnotherAnsweredLate) {
  options.host_count = 4;
  start_cluster();
  std::vector<SimulatedNode*> spare_hosts = cluster->list_nodes(NodeType::kHost);
  std::erase(spare_hosts, owner);
  std::erase(spare_hosts, mirror);
  cluster->set_paused(*spare_hosts[0], true);
  cluster->set_paused(*spare_hosts[1], true);
  // The timeout allows only one report.
  Future<Status> health = cluster->wait_for_health("ok", 500ms);
  simulator->run_for(700ms);
  cluster->set_paused(*spare_hosts[0], false);
  simulator->run_for(600ms);
  cluster->set_paused(*spare_hosts[1], false);
  ASSERT_OK(run_operation(std::move(health)));
}

}  // namespace
}  // namespace twinblk
