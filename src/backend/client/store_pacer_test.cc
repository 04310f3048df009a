#include "backend/client/store_pacer.h"

#include <gtest/gtest.h>

#include "support/simulator/simulator.h"

namespace twinblk::stripe {
namespace {

class StorePacerTest : public testing::Test {
 protected:
  // The time in which maintenance pays for 32 stripes on a queued path without spare capacity,
  // while an urgent destage writes too.
  Duration measure_maintenance_duration(bool is_destage_waiting) {
    const qos::Congestion congestion{.price = 1e6, .is_path_queued = true};
    StorePacer pacer(loop_);
    pacer.set_rate({.paid_iops = 1000, .weight = 1000, .is_destage_urgent = true});
    pacer.set_destage_waiting(is_destage_waiting);
    const Duration start_time = simulator_.get_elapsed_time();
    for (int index = 0; index < 32; ++index) {
      simulator_.run_until_ready(pacer.pay_for_write(Traffic::kDestage, 1, congestion));
      simulator_.run_until_ready(pacer.pay_for_write(Traffic::kBackground, 128, congestion));
    }
    return simulator_.get_elapsed_time() - start_time;
  }

  Simulator simulator_;
  SimulatedEventLoop loop_{simulator_};
};

TEST_F(StorePacerTest, MaintenanceYieldsOnlyToDestageThatDoesNotWaitForIt) {
  EXPECT_GT(measure_maintenance_duration(/*is_destage_waiting=*/false),
            4 * measure_maintenance_duration(/*is_destage_waiting=*/true));
}

}  // namespace
}  // namespace twinblk::stripe
