#include "simulation/backend/encryption_fixture.h"

namespace twinblk {
namespace {

using testing::HasSubstr;

TEST_F(EncryptionTest, OnlyTheAttachedHostGetsTheKeys) {
  EXPECT_EQ(request_keys("host0", "source"), ErrorCode::kOk);
  const std::string mirror = apply_command(&Manager::show_volume, "source").mirror_host();
  EXPECT_EQ(request_keys(mirror, "source"), ErrorCode::kPermissionDenied);
  cluster->crash_node(cluster->get_node("host0"), CrashMode::kPowerLoss);
  apply_command(&Manager::destage_volume, "source");
  EXPECT_EQ(request_keys(mirror, "source"), ErrorCode::kPermissionDenied);
  EXPECT_THAT(list_stored_key_ids("source"), testing::ElementsAre(testing::Ne(0)));
  attach_volume("source", mirror);
  EXPECT_EQ(read_blocks("source", {0, 256}), 1);
  cluster->start_node(cluster->get_node("host0"));
  EXPECT_EQ(request_keys("host0", "source"), ErrorCode::kPermissionDenied);
}

TEST_F(EncryptionTest, FlattenedChainKeepsAndCachesInterleavedKeys) {
  std::string parent = "source";
  for (int depth = 1; depth <= 3; ++depth) {
    const std::string name = fmt::format("clone{}", depth);
    create_snapshot(parent + "@base");
    attach_new_clone(name, parent + "@base");
    for (auto block = static_cast<std::uint64_t>(depth); block < 256; block += 4) {
      write_blocks(name, {block, 1}, 1 + depth);
    }
    delete_volume(std::exchange(parent, name));
  }
  detach_and_release(parent);
  apply_command(&Manager::flatten_volume, parent);
  ASSERT_TRUE(wait_until([&] { return read_record("source").id() == 0; }));
  EXPECT_EQ(list_stored_key_ids(parent).size(), 4);
  EXPECT_LT(check_volume(parent).stripe_count(), 24);
  attach_volume(parent, "host2");
  std::vector<std::uint64_t> miss_bytes;
  for (int pass = 0; pass < 2; ++pass) {
    const Buffer contents = concatenate_buffers(
        *simulator.run_until_ready(guests.at(parent)->get_volume().read({0, 16 * kBlockSize})));
    for (std::size_t block = 0; block < 16; ++block) {
      EXPECT_THAT(contents.get_bytes().subspan(block * kBlockSize, kBlockSize),
                  testing::Each(static_cast<std::byte>(1 + block % 4)));
    }
    simulator.run_for(1s);
    miss_bytes.push_back(apply_command(&Manager::show_volume, parent).read_miss_bytes());
  }
  EXPECT_EQ(miss_bytes[0], miss_bytes[1]);
}

TEST_F(EncryptionTest, RotationCoversAttachedDetachedAndHiddenVolumesAndRewritesNoBlock) {
  create_image("image");
  attach_new_clone("attached", "image");
  attach_new_clone("detached", "image");
  write_blocks("detached", {0, 256}, 2);
  detach_and_release("detached");
  delete_volume("source");
  const std::set<std::uint32_t> key_ids = list_stored_key_ids("detached");
  const std::uint64_t old_id = key_source->key_set.active_id;
  key_source->add_key();
  const admin::v1::RotateMasterKeyResponse response = rotate_master_key();
  EXPECT_THAT(response.problems(), testing::IsEmpty());
  EXPECT_EQ(response.volume_count(), 3);
  key_source->key_set.keys.erase(old_id);
  restart_managers();
  EXPECT_EQ(list_stored_key_ids("detached"), key_ids);
  attach_new_clone("new", "image");
  for (const std::string name : {"attached", "detached", "new"}) {
    attach_volume(name, "host2");
    EXPECT_EQ(read_blocks(name, {0, 256}), name == "detached" ? 2 : 1);
  }
}

TEST_F(EncryptionTest, WrongMasterKeyIsRefusedAndDestroysNothing) {
  const MasterKeySet original = std::exchange(key_source->key_set, {});
  key_source->add_key();
  restart_managers();
  const auto names_key = HasSubstr("lacks master key " + format_master_key_id(original.active_id));
  EXPECT_THAT(std::string(try_attach_volume("source", "host1").get_message()), names_key);
  EXPECT_THAT(std::string(create_volume("other").get_message()), names_key);
  EXPECT_THAT(simulator.run_until_ready(cluster->get_status())->problems(),
              testing::Contains(names_key));
  write_blocks("source", {0, 8}, 2);

  key_source->key_set.lost_ids.insert(original.active_id);
  ASSERT_OK(create_volume("other"));
  EXPECT_THAT(rotate_master_key().problems(), testing::ElementsAre(names_key));

  key_source->key_set.keys.merge(MasterKeySet(original).keys);
  attach_volume("source", "host1");
  EXPECT_EQ(read_blocks("source", {0, 8}), 2);
  EXPECT_EQ(read_blocks("source", {8, 248}), 1);
}

TEST_F(EncryptionTest, RestartedHostWaitsOnlyIfTheManagersRestartedDuringTheOutageToo) {
  key_source->is_down = true;
  simulator.run_for(35s);
  restart_host("host0");
  EXPECT_EQ(read_blocks("source", {0, 256}), 1);
  EXPECT_THAT(std::string(create_volume("other").get_message()), HasSubstr("is down"));

  restart_managers();
  write_blocks("source", {0, 8}, 2);
  restart_host("host0");
  Future<Status> write = guests.at("source")->write_blocks({0, 4}, kMarker);
  simulator.run_for(5s);
  EXPECT_FALSE(write.is_ready());
  EXPECT_THAT(apply_command(&Manager::show_volume, "source").problem(), HasSubstr("is down"));

  key_source->is_down = false;
  ASSERT_OK(simulator.run_until_ready(std::move(write)));
  EXPECT_EQ(read_blocks("source", {4, 4}), 2);
  apply_command(&Manager::destage_volume, "source");
  EXPECT_THAT(list_stored_key_ids("source"), testing::ElementsAre(testing::Ne(0)));
}

TEST_F(EncryptionTest, TimeoutNamesAHungKeySource) {
  key_source->is_hung = true;
  const admin::v1::ListMasterKeysRequest listing;
  for (const Status& status :
       {create_volume("other"), run_command(&Manager::list_master_keys, listing).get_status()}) {
    EXPECT_THAT(std::string(status.get_message()),
                testing::AllOf(HasSubstr("master key"), testing::Not(HasSubstr("etcd"))));
  }
  key_source->is_hung = false;
  key_source->resumed.notify_all();
  ASSERT_OK(create_volume("other"));
}

TEST_F(EncryptionTest, OnlineEncryptionSurvivesWritesAndAFailoverAndCoversSnapshots) {
  create_plaintext_volume();
  create_snapshot("plain@before");
  write_blocks("plain", {0, 64}, 2);
  EXPECT_THAT(list_stored_key_ids("plain"), testing::ElementsAre(0));
  auto request = make_request<admin::v1::EncryptVolumeRequest>("plain");
  request.set_returns_after_start(true);
  const auto command = cluster->call_manager(&Manager::encrypt_volume, request, kTimeout);
  while (!command.is_ready()) {
    write_blocks("plain", {0, 8}, 3);
  }
  cluster->crash_node(cluster->get_node("host0"), CrashMode::kPowerLoss);
  attach_volume("plain", "host1");
  const admin::v1::Volume volume = apply_command(&Manager::encrypt_volume, "plain");
  EXPECT_TRUE(volume.is_encrypted() && volume.has_plaintext_bytes());
  EXPECT_THAT(list_stored_key_ids("plain"), testing::ElementsAre(testing::Ne(0)));
  EXPECT_EQ(read_blocks("plain", {0, 8}), 3);
  EXPECT_EQ(read_blocks("plain", {8, 56}), 2);
  EXPECT_EQ(read_blocks("plain", {64, 192}), kMarker);

  detach_and_release("plain");
  ASSERT_OK(revert_volume("plain", "before"));
  EXPECT_THAT(list_stored_key_ids("plain"), testing::ElementsAre(testing::Ne(0)));
  attach_volume("plain", "host2");
  EXPECT_EQ(read_blocks("plain", {0, 256}), kMarker);
  check_volume("plain");
}

TEST_F(EncryptionTest, PlaintextVolumeIsSalvagedAndFlattenedWithoutAMasterKey) {
  create_plaintext_volume();
  key_source->is_down = true;
  restart_managers();
  create_image("image", "plain");
  write_blocks("plain", {0, 1}, 2);
  lose_both_copies("plain");
  auto request = make_request<admin::v1::SalvageVolumeRequest>("plain");
  request.set_target_name("copy");
  EXPECT_FALSE(run_command(&Manager::salvage_volume, request)->is_encrypted());
  apply_command(&Manager::flatten_volume, "copy");
  for (SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
    cluster->start_node(*host);
  }
  attach_volume("copy", "host2");
  EXPECT_EQ(read_blocks("copy", {0, 256}), kMarker);
}

TEST_F(EncryptionTest, BlocksOfAPlaintextParentAreEncryptedAfterFlattening) {
  create_plaintext_volume();
  create_image("image", "plain");
  attach_new_clone("clone", "image");
  write_blocks("clone", {0, 8}, 2);
  EXPECT_EQ(read_blocks("clone", {8, 248}), kMarker);
  apply_command(&Manager::flatten_volume, "clone");
  apply_command(&Manager::destage_volume, "clone");
  apply_command(&Manager::encrypt_volume, "clone");
  EXPECT_THAT(list_stored_key_ids("clone"), testing::ElementsAre(testing::Ne(0)));
  EXPECT_EQ(read_blocks("clone", {8, 248}), kMarker);
}

TEST_F(EncryptionTest, FormerAncestorIsEncryptedUnderAReaderWithAnOldRoot) {
  create_plaintext_volume();
  create_snapshot("plain@base");
  attach_new_clone("child", "plain@base");
  create_snapshot("child@base");
  attach_new_clone("grandchild", "child@base", "host2");
  EXPECT_EQ(read_blocks("grandchild", {255, 1}), kMarker);
  const auto request = make_request<admin::v1::EncryptVolumeRequest>("plain");
  EXPECT_THAT(
      std::string(run_command(&Manager::encrypt_volume, request).get_status().get_message()),
      HasSubstr("reference_count=1"));
  apply_command(&Manager::flatten_volume, "child");
  ASSERT_TRUE(wait_until([&] { return !read_record("child").has_released_parent(); }));
  apply_command(&Manager::encrypt_volume, "plain");
  simulator.run_for(10s);
  EXPECT_EQ(read_blocks("grandchild", {0, 256}), kMarker);
}

TEST_F(EncryptionTest, CloneThatRacesWithItsParentsEncryptionGetsTheKey) {
  const std::uint64_t race_count = get_probe_counter("manager.late_parent_keys_added");
  for (int index = 0; get_probe_counter("manager.late_parent_keys_added") == race_count; ++index) {
    ASSERT_LT(index, 40);
    create_plaintext_volume();
    create_snapshot("plain@base");
    apply_command(&Manager::destage_volume, "plain");
    // The clone's root is created without the key, and both commands then wait for the holder.
    cluster->set_paused(cluster->get_node("host0"), true);
    auto encryption = cluster->call_manager(
        &Manager::encrypt_volume, make_request<admin::v1::EncryptVolumeRequest>("plain"), kTimeout);
    auto creation = cluster->call_manager(&Manager::create_volume,
                                          make_clone_request("clone", "plain@base"), kTimeout);
    simulator.run_for(100ms);
    cluster->set_paused(cluster->get_node("host0"), false);
    ASSERT_OK(get_status(simulator.run_until_ready(std::move(creation))));
    attach_volume("clone", "host1");
    std::ignore = simulator.run_until_ready(std::move(encryption));
    simulator.run_for(2s);
    ASSERT_EQ(read_blocks("clone", {0, 256}), kMarker);
    delete_volume("clone");
    delete_volume("plain");
  }
}

}  // namespace
}  // namespace twinblk
