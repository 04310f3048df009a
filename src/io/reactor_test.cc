#include "io/reactor.h"

#include <gtest/gtest.h>

#include <string>

namespace twinblk {
namespace {

// Appends its name to `trace` in each slice.
struct TracingTask final : Reactor::Task {
  TracingTask(std::string& output, char task_name, std::size_t total_bytes, int slice_count)
      : trace(output), name(task_name), size_bytes(total_bytes), remaining_count(slice_count) {}

  bool run_slice() override {
    trace += name;
    return --remaining_count > 0;
  }
  std::size_t get_transfer_bytes() const override { return size_bytes; }

  std::string& trace;
  char name;
  std::size_t size_bytes;
  int remaining_count;
};

TEST(ReactorTest, SmallTaskRunsBeforeEarlierBulkTasksWhichTakeTurns) {
  const std::shared_ptr<Reactor> reactor = *Reactor::create();
  std::string trace;
  TracingTask first_bulk(trace, 'A', kMiB, 3);
  TracingTask second_bulk(trace, 'B', kMiB, 2);
  TracingTask small(trace, 's', kBlockSize, 1);
  for (TracingTask* task : {&first_bulk, &second_bulk, &small, &first_bulk}) {
    reactor->schedule_task(*task);
  }
  while (reactor->run_small_tasks() || reactor->run_bulk_slice()) {
    reactor->poll(Duration::zero());
  }
  EXPECT_EQ(trace, "sABABA");
}

}  // namespace
}  // namespace twinblk
