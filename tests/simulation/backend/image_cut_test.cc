// I18 in the interleavings of a cut with destage that random seeds rarely reach.

#include "backend/chunk/image/clone_volume.h"
#include "manager/store/image_table.h"
#include "manager/store/records.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

// The copy reaches the last block last.
constexpr BlockRange kDataRange{0, 2048};
constexpr std::uint64_t kLastBlock = kDataRange.count - 1;

class ImageCutTest : public ScriptedFixture {
 protected:
  void SetUp() override {
    options.destage_delay = 400ms;
    options.storage_size_bytes = 256 * kMiB;
    start_cluster();
    ASSERT_OK(run_operation(get_guest(*owner).write_blocks(kDataRange, 1)));
    ASSERT_OK(run_operation(destage_volume()));
  }

  Future<Status> create_image(std::string name, std::string volume_name) {
    admin::v1::CreateImageRequest request;
    request.set_name(name);
    request.set_volume_name(volume_name);
    auto call = cluster->call_manager(&Manager::create_image, request, kTimeout);
    co_return get_status(co_await call);
  }

  int read_last_image_block(const std::string& name) {
    const Result<proto::ImageRecord> record = parse_record<proto::ImageRecord>(
        cluster->get_metadata_server().read_key(make_image_key(name)));
    backend_volume = simulator->run_until_ready(open_image(*observer->backend, record->image()));
    return read_backend_block(kLastBlock);
  }

  void set_storage_latency(Duration latency) {
    for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
      set_device_latency(*node, latency);
    }
  }
};

TEST_F(ImageCutTest, I18RecordAfterTheCutDoesNotStandInForOneBeforeIt) {
  set_storage_latency(20ms);
  int value = 1;
  for (Duration delay = 50ms; delay < 400ms; delay += 50ms) {
    ASSERT_OK(write_block(*owner, kLastBlock, ++value));
    const std::string name = fmt::format("image{}", value);
    Future<Status> creation = create_image(name, kVolumeName);
    simulator->run_for(delay);
    ASSERT_OK(write_block(*owner, kLastBlock, ++value));
    ASSERT_OK(run_operation(std::move(creation)));
    EXPECT_EQ(read_last_image_block(name), value - 1);
    ASSERT_OK(run_operation(destage_volume()));
    simulator->run_for(1s);
  }
}

TEST_F(ImageCutTest, I18ImageOfCloneIncludesTheDestageThatWasInFlightAtTheCut) {
  ASSERT_OK(run_operation(create_image("base", kVolumeName)));
  admin::v1::CreateVolumeRequest clone;
  clone.set_name("clone");
  clone.set_image("base");
  clone.set_paid_iops(1000);
  ASSERT_OK(get_status(run_operation(cluster->call_manager(&Manager::create_volume, clone, 10s))));
  const SimulatedNode& host = find_spare_host();
  admin::v1::AttachVolumeRequest attach;
  attach.set_name("clone");
  attach.set_host(host.name);
  ASSERT_OK(get_status(run_operation(cluster->call_manager(&Manager::attach_volume, attach, 10s))));

  set_storage_latency(50ms);
  ASSERT_OK(write_block(host, kLastBlock, 2));
  const DeviceCounters& counters = cluster->get_node("storage2").devices.front()->get_counters();
  const std::uint64_t write_count = counters.write_count;
  ASSERT_TRUE(simulator->run_until([&] { return counters.write_count > write_count; }, 1s));
  ASSERT_OK(run_operation(create_image("result", "clone")));
  EXPECT_EQ(read_last_image_block("result"), 2);
}

}  // namespace
}  // namespace twinblk
