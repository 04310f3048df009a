// How long writes wait for the selection of a new mirror.

#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

using MirrorSelectionTest = ScriptedFixture;

TEST_F(MirrorSelectionTest, PausedMirrorIsReplacedPromptlyByOneThatFailedRecently) {
  options.host_count = 3;
  start_cluster();
  for (int pause_index = 0; pause_index < 4; ++pause_index) {
    simulator->run_for(3s);
    SimulatedNode& host = find_current_mirror();
    cluster->set_paused(host, true);
    const Duration start_time = simulator->get_elapsed_time();
    ASSERT_OK(write_block(*owner, 0, pause_index + 1));
    EXPECT_LT((simulator->get_elapsed_time() - start_time) / 1ms, 200) << pause_index;
    simulator->run_for(1s);
    cluster->set_paused(host, false);
  }
}

// The silent host has never failed as a mirror, so it would be preferred if it answered.
TEST_F(MirrorSelectionTest, AnotherSilentHostDoesNotDelayTheReplacement) {
  options.host_count = 3;
  start_cluster();
  SimulatedNode& silent_host = cluster->add_node(NodeType::kHost, "rack9");
  simulator->run_for(3s);
  cluster->set_paused(silent_host, true);
  cluster->set_paused(*mirror, true);
  ASSERT_OK(write_block(*owner, 0, 1));
  cluster->set_paused(*mirror, false);
  simulator->run_for(3s);
  cluster->set_paused(find_current_mirror(), true);
  const Duration start_time = simulator->get_elapsed_time();
  ASSERT_OK(write_block(*owner, 0, 2));
  EXPECT_LT((simulator->get_elapsed_time() - start_time) / 1ms, 200);
}

}  // namespace
}  // namespace twinblk
