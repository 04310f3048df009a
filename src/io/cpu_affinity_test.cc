#include "io/cpu_affinity.h"

#include <gmock/gmock.h>

#include <thread>

#include "io/machine.h"

namespace twinblk {
namespace {

TEST(CpuAffinityTest, ListKeepsItsOrder) {
  EXPECT_THAT(*parse_cpu_list("7, 2-4,0"), testing::ElementsAre(7, 2, 3, 4, 0));
}

TEST(CpuAffinityTest, InvalidListIsRefused) {
  for (const char* text : {"", "1,", "3-1", "-1", "1-2-3", "a", "1,0-2", "0-4294967295"}) {
    EXPECT_EQ(parse_cpu_list(text).get_status().get_code(), ErrorCode::kInvalidArgument) << text;
  }
}

TEST(CpuAffinityTest, PinnedThreadReturnsToTheCpusOfTheMainThread) {
  const std::uint64_t core_count = count_available_cores();
  const std::jthread thread([core_count] {
    const auto cpu = static_cast<std::uint32_t>(sched_getcpu());
    ASSERT_TRUE(set_thread_cpus({&cpu, 1}).is_ok());
    EXPECT_EQ(count_available_cores(), 1);
    move_thread_to_shared_cpus();
    EXPECT_EQ(count_available_cores(), core_count);
  });
}

}  // namespace
}  // namespace twinblk
