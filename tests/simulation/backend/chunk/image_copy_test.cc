// The duration of an image copy on an otherwise idle backend.

#include <gtest/gtest.h>

#include "backend/chunk/image/image_copier.h"
#include "qos/signals.h"
#include "stamped_blocks.h"
#include "support/checkers/targets/target_check.h"
#include "tenant_load.h"

namespace twinblk::testing {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kChunkBlockCount = 1024;
constexpr VolumeRate kRate{.paid_iops = 20'000, .weight = 20'000};

class ImageCopyTest : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.wait_until_healthy());
    source_ = open_new_volume();
  }

  std::unique_ptr<BackendVolume> open_new_volume() {
    auto volume =
        simulator_.run_until_ready(host_->backend->open_volume(VolumeId{++last_id_}, Epoch{1}));
    volume->set_rate(kRate);
    return volume;
  }

  void write_chunks(std::uint64_t chunk_count) {
    for (std::uint64_t index = 0; index < chunk_count; ++index) {
      const Extent extent = make_extent({index * kChunkBlockCount, kChunkBlockCount}, 1);
      ASSERT_TRUE(simulator_.run_until_ready(source_->write({extent})).is_ok());
      data_bytes_ += extent.range.get_size_bytes();
    }
  }

  double measure_copy_seconds(std::uint64_t size_bytes) {
    ImageCopier copier(host_->loop, *source_, open_new_volume(), size_bytes / kBlockSize);
    const Duration start_time = simulator_.get_elapsed_time();
    EXPECT_TRUE(simulator_.run_until_ready(copier.copy_blocks(kRate.paid_iops)).is_ok());
    EXPECT_EQ(copier.get_data_bytes(), data_bytes_);
    return qos::to_seconds(simulator_.get_elapsed_time() - start_time);
  }

  BackendCluster cluster_{
      {.seed = 1 + static_cast<std::uint64_t>(GTEST_FLAG_GET(random_seed)),
       .node_count = 3,
       .device_size_bytes = kGiB,
       .placement = {.chunk_size_bytes = kChunkBlockCount * kBlockSize, .group_count = 8}}};
  Simulator& simulator_ = cluster_.get_simulator();
  std::unique_ptr<TestHost> host_ = cluster_.create_host("host0");
  std::unique_ptr<BackendVolume> source_;
  std::uint64_t last_id_ = 0;
  std::uint64_t data_bytes_ = 0;
};

TEST_F(ImageCopyTest, SlowSyncsDoNotShrinkTheBatches) {
  write_chunks(8);
  for (TestStorageNode& node : cluster_.get_nodes()) {
    node.devices[0]->get_options().sync_latency = 100ms;
  }
  // 128 batches of the minimum size would take at least 12.8 s.
  expect_at_most("duration_s", measure_copy_seconds(data_bytes_), 6);
}

TEST_F(ImageCopyTest, BatchesOnSlowDevicesDoNotOutlastTheStallTimeout) {
  write_chunks(12);
  for (TestStorageNode& node : cluster_.get_nodes()) {
    node.devices[0]->get_options().service_time = 40ms;
  }
  ImageCopier copier(host_->loop, *source_, open_new_volume(), data_bytes_ / kBlockSize);
  Future<Status> copy = copier.copy_blocks(kRate.paid_iops);
  simulator_.run_until([&] { return copy.is_ready() || !copier.check_progress().is_ok(); }, 600s);
  ASSERT_TRUE(copy.is_ready());
  EXPECT_TRUE(copy.get_value().is_ok());
}

TEST_F(ImageCopyTest, HolesDoNotLengthenTheCopy) {
  write_chunks(1);
  const double dense_seconds = measure_copy_seconds(data_bytes_);
  expect_at_most("duration_ratio", measure_copy_seconds(128 * kGiB) / dense_seconds, 2,
                 ExpectedFailure{.regression_limit = 50});
}

}  // namespace
}  // namespace twinblk::testing
