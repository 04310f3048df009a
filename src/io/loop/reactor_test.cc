#include "io/loop/reactor.h"

#include <gtest/gtest.h>

#include <string>

#include "io/loop/work_scheduler.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

// Appends its name to `trace` in each slice.
struct TracingTask final : Reactor::Task {
  TracingTask(std::string& output, char task_name, Reactor::Priority task_priority, int slice_count)
      : trace(output), name(task_name), priority(task_priority), remaining_count(slice_count) {}

  bool run_slice() override {
    trace += name;
    return --remaining_count > 0;
  }
  Reactor::Priority get_priority() const override { return priority; }

  std::string& trace;
  char name;
  Reactor::Priority priority;
  int remaining_count;
};

TEST(ReactorTest, TasksRunByPriorityAndTakeTurns) {
  const std::shared_ptr<Reactor> reactor = *Reactor::create();
  std::string trace;
  TracingTask first_bulk(trace, 'A', Reactor::Priority::kBackground, 3);
  TracingTask second_bulk(trace, 'B', Reactor::Priority::kBackground, 2);
  TracingTask blocking(trace, 'l', Reactor::Priority::kBlocking, 2);
  TracingTask small(trace, 's', Reactor::Priority::kSmall, 2);
  for (TracingTask* task : {&first_bulk, &second_bulk, &blocking, &small, &first_bulk}) {
    reactor->schedule_task(*task);
  }
  while (reactor->run_small_tasks() || reactor->run_blocking_slice() ||
         reactor->run_background_slice()) {
    reactor->poll(Duration::zero());
  }
  EXPECT_EQ(trace, "slslABABA");
}

// Each iteration follows a poll at a given time, and the thread has always been busy until then.
class DeferredTaskTest : public ::testing::Test {
 protected:
  struct RequestSource final : Poller {
    bool poll_memory() override { return has_requests; }
    bool enable_notifications() override { return true; }

    bool has_requests = true;
  };

  DeferredTaskTest() { reactor->get_pollers().add_poller(requests); }

  bool run_iteration_after(Duration delay) {
    reactor->get_statistics().busy_duration += delay;
    scheduler.record_poll(now += delay);
    return scheduler.run_iteration();
  }
  // Ends with the first iteration of an interval.
  void saturate_thread() {
    run_iteration_after(SaturationDetector::kWindow);
    run_iteration_after(1us);
  }

  const std::shared_ptr<Reactor> reactor = *Reactor::create();
  WorkScheduler scheduler{*reactor};
  RequestSource requests;
  TimePoint now;
  std::string trace;
  TracingTask small{trace, 's', Reactor::Priority::kSmall, 1};
  TracingTask bulk{trace, 'B', Reactor::Priority::kBackground, 1};
};

TEST_F(DeferredTaskTest, SaturatedBackThreadDefersATaskForABoundedTime) {
  reactor->enable_large_slices();
  saturate_thread();
  reactor->schedule_task(small);
  run_iteration_after(399us);
  EXPECT_EQ(trace, "");
  run_iteration_after(1us);
  EXPECT_EQ(trace, "s");
}

TEST_F(DeferredTaskTest, DeferredTasksRunBeforeTheLoopMaySleep) {
  reactor->enable_large_slices();
  saturate_thread();
  reactor->schedule_task(small);
  reactor->schedule_task(bulk);
  requests.has_requests = false;
  EXPECT_TRUE(run_iteration_after(1us));
  EXPECT_EQ(trace, "sB");
  EXPECT_FALSE(run_iteration_after(1us));
}

TEST_F(DeferredTaskTest, SaturatedShardDefersNoTask) {
  saturate_thread();
  reactor->schedule_task(small);
  run_iteration_after(1us);
  EXPECT_EQ(trace, "s");
}

}  // namespace
}  // namespace twinblk
