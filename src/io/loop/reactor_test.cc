#include "io/loop/reactor.h"

#include <gtest/gtest.h>

#include <string>

namespace twinblk {
namespace {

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

}  // namespace
}  // namespace twinblk
