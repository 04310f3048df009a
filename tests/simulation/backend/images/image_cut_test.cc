// I18 in the interleavings of a cut with destage that random seeds rarely reach.

#include "clone_fixture.h"

namespace twinblk {
namespace {

class ImageCutTest : public CloneFixture {
 protected:
  void SetUp() override {
    options.destage_delay = 400ms;
    start_cluster();
    apply_command(&Manager::destage_volume, "source");
  }

  void set_storage_latency(Duration latency) {
    for (const SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
      node->devices.front()->get_options() = {.min_latency = latency, .max_latency = latency};
    }
  }
};

TEST_F(ImageCutTest, I18RecordAfterTheCutDoesNotStandInForOneBeforeIt) {
  set_storage_latency(20ms);
  std::set<int> offsets;
  int value = 1;
  for (Duration delay = 0ms; delay < 400ms; delay += 50ms, value += 2) {
    write_blocks("source", {255, 1}, value + 1);
    const std::string name = fmt::format("image{}", value);
    auto creation =
        cluster->call_manager(&Manager::create_image, make_image_request(name, "source"), kTimeout);
    simulator.run_for(delay);
    write_blocks("source", {0, 1}, value + 2);
    write_blocks("source", {255, 1}, value + 2);
    require_success(simulator.run_until_ready(creation).get_status());
    apply_command(&Manager::destage_volume, "source");
    attach_new_clone("clone", name);
    const int last_value = read_blocks("clone", {255, 1});
    if (last_value == value + 2) {
      EXPECT_EQ(read_blocks("clone", {0, 1}), value + 2);
    }
    offsets.insert(last_value - value);
    delete_volume("clone");
  }
  EXPECT_THAT(offsets, testing::ElementsAre(1, 2));
}

TEST_F(ImageCutTest, I18ImageOfCloneIncludesTheDestageThatWasInFlightAtTheCut) {
  create_image("base");
  attach_new_clone("clone", "base");
  simulator.run_for(1s);
  set_storage_latency(50ms);
  write_blocks("clone", {255, 1}, 2);
  const DeviceCounters& counters = cluster->get_node("storage2").devices.front()->get_counters();
  const std::uint64_t write_count = counters.write_count;
  ASSERT_TRUE(simulator.run_until([&] { return counters.write_count > write_count; }, 1s));
  create_image("result", "clone");
  attach_new_clone("reader", "result", "host2");
  EXPECT_EQ(read_blocks("reader", {255, 1}), 2);
  EXPECT_EQ(read_blocks("reader", {254, 1}), 1);
}

}  // namespace
}  // namespace twinblk
