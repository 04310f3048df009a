// Images of a volume under load. The fixture's history check verifies each cut and each clone.

#include <gmock/gmock.h>

#include <numeric>

#include "base/probe.h"
#include "support/cluster/image_operator.h"
#include "support/cluster/scenario_fixture.h"

namespace twinblk {
namespace {

class ImageTest : public ScenarioFixture {
 protected:
  ImageTest() {
    options.volumes[0] = {.size_bytes = 4 * kMiB,
                          .max_request_blocks = 32,
                          .multi_block_fraction = 0.6,
                          .hot_fraction = 0.1};
  }

  void start_with_images() {
    start_scenario();
    images.emplace(*scenario);
  }

  void set_storage_latency(Duration latency) {
    for (const SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
      cluster->get_fabric().set_extra_latency(node->name, latency);
    }
  }

  template <typename Request, typename Response>
  Status call_manager(SimulatedCluster::AdminMethod<Request, Response> method,
                      const Request& request) {
    return get_status(simulator->run_until_ready(
        cluster->call_manager(method, request, Scenario::kProgressTimeout)));
  }

  std::string create_image() {
    return simulator->run_until_ready(images->create_image(*volume, Scenario::kProgressTimeout));
  }

  VolumeWorkload& attach_new_clone(const std::string& image_name, const std::string& host) {
    VolumeWorkload* clone =
        simulator->run_until_ready(images->create_clone(image_name, volume->get_options()));
    CHECK(clone != nullptr);
    clone->set_enabled(false);
    CHECK(simulator->run_until_ready(clone->change_attachment(host, 10s)).is_ok());
    return *clone;
  }

  std::uint64_t sum_storage_field(std::uint64_t (admin::v1::Node::*get_field)() const) {
    const auto status = simulator->run_until_ready(cluster->get_status());
    return std::accumulate(
        status->nodes().begin(), status->nodes().end(), std::uint64_t{0},
        [&](std::uint64_t sum, const admin::v1::Node& node) { return sum + (node.*get_field)(); });
  }

  std::optional<ImageOperator> images;
};

TEST_F(ImageTest, I18CutIsExactWhileDestageOverwritesTheSourceAndGuestIsNotDelayed) {
  // A full dirty budget would delay this guest with or without images.
  options.cluster.cache_size_bytes = 64 * kMiB;
  options.cluster.storage_size_bytes = 512 * kMiB;
  start_with_images();
  set_storage_latency(10ms);
  for (int count = 0; count < 4; ++count) {
    ASSERT_NE(create_image(), "");
  }
  // A partial write waits for one backend read.
  expect_latencies_below(60ms, 60ms);
}

TEST_F(ImageTest, I18CutOfDetachedVolumeIsExactIfItIsWrittenWhileTheManagerIsPaused) {
  start_with_images();
  ASSERT_OK(scenario->run_step("detach", volume->change_attachment("", 10s)));
  ASSERT_TRUE(wait_for_volume([](const auto& report) { return report.lease_holder().empty(); }));
  SimulatedNode& creator = cluster->get_node("manager0");
  SimulatedNode& other = cluster->get_node("manager1");
  cluster->set_paused(other, true);
  Future<std::string> name = images->create_image(*volume, Scenario::kProgressTimeout);
  simulator->run_until(
      [&] { return cluster->get_metadata_server().read_key("images/image0").revision != 0; }, 10s);
  simulator->run_for(6ms);
  cluster->set_metadata_reachable(creator, false);
  cluster->set_paused(creator, true);
  cluster->set_paused(other, false);
  ASSERT_OK(scenario->run_step("attach", volume->change_attachment("host1", 10s)));
  simulator->run_for(2s);
  cluster->get_metadata_server().get_options().max_watch_lag = 3s;
  cluster->set_metadata_reachable(creator, true);
  cluster->set_paused(creator, false);
  EXPECT_NE(simulator->run_until_ready(std::move(name)), "");
  cluster->get_metadata_server().get_options() = {};
}

TEST_F(ImageTest, ImagesOfAnUnchangedVolumeTakeNoSpace) {
  start_with_images();
  ASSERT_OK(scenario->run_step("detach", volume->change_attachment("", 10s)));
  ASSERT_TRUE(wait_for_volume([](const auto& report) { return report.lease_holder().empty(); }));
  const std::uint64_t initial_bytes = sum_storage_field(&admin::v1::Node::allocated_bytes);
  for (int count = 0; count < 5; ++count) {
    ASSERT_NE(create_image(), "");
  }
  ASSERT_TRUE(wait_for_volume([](const auto& report) { return report.lease_holder().empty(); }));
  EXPECT_LT(sum_storage_field(&admin::v1::Node::allocated_bytes), initial_bytes * 105 / 100);
  is_recovery_expected = false;
}

TEST_F(ImageTest, ThirtyClonesOnSeveralShardsReadTheImageOnce) {
  options.cluster.max_shard_count = 4;
  options.cluster.host_count = 6;
  options.cluster.cache_size_bytes = 32 * kMiB;
  start_with_images();
  const std::string name = create_image();
  ASSERT_OK(scenario->wait_for_requests(*volume));
  const SimulatedNode& host =
      *std::ranges::max(cluster->list_nodes(NodeType::kHost), {},
                        [](const SimulatedNode* node) { return node->devices.size(); });
  ASSERT_GE(host.devices.size(), 3);
  std::vector<VolumeWorkload*> clones(30);
  std::ranges::generate(clones, [&] { return &attach_new_clone(name, host.name); });
  const std::uint64_t initial_bytes = sum_storage_field(&admin::v1::Node::read_bytes);
  std::vector<Future<Status>> reads;
  reads.reserve(clones.size());
  for (const VolumeWorkload* clone : clones) {
    reads.push_back(clone->find_attached_guest()->read_whole_volume());
  }
  for (Future<Status>& read : reads) {
    ASSERT_OK(scenario->run_step("boot", std::move(read)));
  }
  EXPECT_LE(sum_storage_field(&admin::v1::Node::read_bytes) - initial_bytes, 4 * kMiB);
  is_recovery_expected = false;
}

TEST_F(ImageTest, RefusedCloneGivesNoImageAndItsSalvageIncludesTheBaseImage) {
  start_with_images();
  VolumeWorkload& clone = attach_new_clone(create_image(), "host1");
  ASSERT_OK(scenario->wait_for_requests(*volume));
  clone.set_enabled(true);
  simulator->run_for(300ms);
  ASSERT_OK(scenario->wait_for_requests(clone));
  ASSERT_OK(scenario->run_step("destage", clone.destage_volume(10s)));
  const std::string expected_name = simulator->run_until_ready(images->create_image(clone, 10s));
  const std::string mirror_name = simulator->run_until_ready(clone.show_volume(10s))->mirror_host();
  cluster->crash_node(cluster->get_node("host1"), CrashMode::kPowerLoss);
  cluster->crash_node(cluster->get_node(mirror_name), CrashMode::kPowerLoss);

  admin::v1::CreateImageRequest creation;
  creation.set_name("result");
  creation.set_volume_name(clone.get_name());
  EXPECT_EQ(call_manager(&Manager::create_image, creation).get_code(), ErrorCode::kRefused);
  admin::v1::SalvageVolumeRequest salvage;
  salvage.set_name(clone.get_name());
  salvage.set_target_name("salvaged");
  ASSERT_OK(call_manager(&Manager::salvage_volume, salvage));
  creation.set_volume_name("salvaged");
  ASSERT_OK(call_manager(&Manager::create_image, creation));
  EXPECT_TRUE(std::ranges::equal(
      simulator->run_until_ready(images->read_image("result"))->get_bytes(),
      simulator->run_until_ready(images->read_image(expected_name))->get_bytes()));
}

TEST_F(ImageTest, RestoreFromAnOlderBackupKeepsANewImageAndForgetsADeletedOne) {
  options.volumes[0] = {.max_think_time = 500ms};
  start_with_images();
  const std::string deleted_name = create_image();
  admin::v1::RestoreMetadataRequest restore;
  restore.set_contents(simulator
                           ->run_until_ready(cluster->call_manager(
                               &Manager::back_up_metadata, admin::v1::BackupMetadataRequest(), 10s))
                           ->contents());
  ASSERT_OK(simulator->run_until_ready(images->delete_image(deleted_name)));
  simulator->run_for(15s);
  attach_new_clone(create_image(), "host1").set_enabled(true);
  simulator->run_for(20ms);
  SimulatedMetadataServer& server = cluster->get_metadata_server();
  server.set_available(false);
  simulator->run_for(8s);
  server.replace_contents({.revision = 1});
  server.set_available(true);
  ASSERT_OK(call_manager(&Manager::restore_metadata, restore));
  simulator->run_for(25s);
  const auto list = simulator->run_until_ready(
      cluster->call_manager(&Manager::list_images, admin::v1::ListImagesRequest(), 10s));
  ASSERT_EQ(list->images_size(), 1);
  EXPECT_EQ(list->images(0).state(), "ready");
  EXPECT_EQ(list->images(0).clone_count(), 1);
}

class ImageFaultTest : public ImageTest, public testing::WithParamInterface<NodeFault> {
 protected:
  // Injects the fault at several points of the creation.
  void create_images_with_fault(SimulatedNode& (ImageFaultTest::*choose_node)(), bool should_move) {
    start_with_images();
    for (const Duration delay : {30ms, 120ms, 300ms}) {
      set_storage_latency(10ms);
      SimulatedNode& node = (this->*choose_node)();
      Future<std::string> name = images->create_image(*volume, Scenario::kProgressTimeout);
      simulator->run_for(delay);
      ASSERT_FALSE(name.is_ready());
      inject_fault(node, GetParam());
      if (should_move) {
        const std::string host = node.name == "host0" ? "host1" : "host0";
        ASSERT_OK(scenario->run_step("attach", volume->change_attachment(host, 30s)));
      }
      simulator->run_for(1s);
      volume->set_enabled(false);
      simulator->run_for(3s);
      volume->set_enabled(true);
      end_faults(node);
      ASSERT_NE(simulator->run_until_ready(std::move(name)), "");
      set_storage_latency(0s);
      ASSERT_OK(scenario->run_step("health", cluster->wait_for_health("ok", 60s)));
    }
    attach_new_clone(images->list_image_names().back(), "host2").set_enabled(true);
    simulator->run_for(1s);
  }

 public:
  SimulatedNode& get_owner() { return cluster->get_node(volume->get_attached_host()); }
  SimulatedNode& get_mirror() { return cluster->get_node(show_volume().mirror_host()); }
  SimulatedNode& get_storage_node() { return cluster->get_node("storage0"); }
};

TEST_P(ImageFaultTest, I18CutIsExactAfterTakeover) {
  create_images_with_fault(&ImageFaultTest::get_owner, /*should_move=*/false);
}

TEST_P(ImageFaultTest, I18CutIsExactAfterForcedAttach) {
  create_images_with_fault(&ImageFaultTest::get_owner, /*should_move=*/true);
}

TEST_P(ImageFaultTest, I18CutIsExactAfterMirrorFault) {
  create_images_with_fault(&ImageFaultTest::get_mirror, /*should_move=*/false);
}

TEST_P(ImageFaultTest, I18CutIsExactAfterStorageFault) {
  create_images_with_fault(&ImageFaultTest::get_storage_node, /*should_move=*/false);
}

INSTANTIATE_TEST_SUITE_P(AllFaults, ImageFaultTest,
                         testing::Values(NodeFault::kKill, NodeFault::kPause,
                                         NodeFault::kIsolation),
                         get_fault_name);

}  // namespace
}  // namespace twinblk
