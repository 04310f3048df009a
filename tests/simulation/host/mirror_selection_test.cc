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

}  // namespace
}  // namespace twinblk
