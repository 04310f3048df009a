// Chains of clones, their references (B10) and their capabilities (I23).

#include "backend/api/layered_volume.h"
#include "journal_loss_fixture.h"
#include "metadata/lease/capability_fetcher.h"
#include "proto/stripe_root_service.pb.h"
#include "proto/stripe_unit.pb.h"

namespace twinblk {
namespace {

using testing::HasSubstr;
using CloneTest = CloneFixture;

class CloneChainTest : public CloneFixture, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(IsEncrypted, CloneChainTest, testing::Bool());

TEST_P(CloneChainTest, LongestChainReadsEachBlockFromItsNearestLayer) {
  if (!GetParam()) {
    options.key_source.reset();
  }
  start_cluster();
  std::string name = "source";
  for (std::uint64_t depth = 1; depth <= kMaxParentCount; ++depth) {
    const std::string parent_name = std::exchange(name, fmt::format("clone{}", depth));
    create_snapshot(parent_name + "@base");
    write_blocks(parent_name, {0, 256}, 99);
    attach_new_clone(name, parent_name + "@base", fmt::format("host{}", depth % 4));
    write_blocks(name, {depth, 64 - depth}, static_cast<int>(depth) + 1);
    write_blocks(name, {99 + depth, 1}, 0);
    delete_volume(parent_name);
  }
  for (std::uint64_t depth = 0; depth <= kMaxParentCount; ++depth) {
    EXPECT_EQ(read_blocks(name, {depth, 1}), depth + 1);
  }
  const BlockRange discarded{100, kMaxParentCount};
  const BlockRange rest{discarded.get_end(), 256 - discarded.get_end()};
  EXPECT_EQ(read_blocks(name, discarded), 0);
  EXPECT_EQ(read_blocks(name, rest), 1);
  const auto allocated =
      simulator.run_until_ready(guests[name]->get_volume().find_allocated_ranges({0, 16 * kMiB}));
  EXPECT_EQ(*allocated, (std::vector{to_byte_range({0, 100}), to_byte_range(rest)}));

  create_image("deepest", name);
  const auto request = make_clone_request("excess", "deepest");
  EXPECT_THAT(run_command(&Manager::create_volume, request).get_status().get_message(),
              HasSubstr("more than 16 ancestors"));
  apply_command(&Manager::flatten_volume, name);
  attach_new_clone("excess", "deepest");
  EXPECT_EQ(read_blocks("excess", rest), 1);
}

TEST_F(CloneTest, CreationTakesUnderASecondAndNeitherCopiesNorFencesTheParent) {
  start_cluster({0, 1024});
  create_snapshot("source@base");
  const std::uint64_t epoch = apply_command(&Manager::destage_volume, "source").epoch();
  const std::uint64_t initial_bytes = get_allocated_bytes();
  for (const char* name : {"of-attached", "of-detached"}) {
    const Duration start_time = simulator.get_elapsed_time();
    require_success(
        run_command(&Manager::create_volume, make_clone_request(name, "source@base")).get_status());
    EXPECT_LT((simulator.get_elapsed_time() - start_time) / 1ms, 1000);
    attach_volume(name, "host1");
    EXPECT_EQ(read_blocks(name, {0, 1024}), 1);
    if (guests["source"] != nullptr) {
      EXPECT_EQ(apply_command(&Manager::show_volume, "source").epoch(), epoch);
      apply_command(&Manager::detach_volume, "source");
      simulator.run_for(10s);
    }
  }
  EXPECT_LT(get_allocated_bytes(), initial_bytes * 105 / 100);
}

TEST_F(CloneTest, HolesDoNotLengthenTheCreationOfAnImage) {
  start_cluster({0, 256}, 8 * kTiB);
  const Duration start_time = simulator.get_elapsed_time();
  const auto image = run_command(&Manager::create_image, make_image_request("base", "source"));
  EXPECT_EQ(image->data_bytes(), kMiB);
  EXPECT_LT((simulator.get_elapsed_time() - start_time) / 1ms, 1000);
}

TEST_F(CloneTest, ConcurrentClonesOfADeletedVolumesImageShareTheirCommits) {
  start_cluster();
  create_image("base");
  delete_volume("source");
  simulator.run_for(10s);
  std::vector<Future<Result<admin::v1::Volume>>> calls(300);
  for (std::size_t index = 0; index < calls.size(); ++index) {
    calls[index] = cluster->call_manager(
        &Manager::create_volume, make_clone_request(fmt::format("clone{}", index), "base"), 1s);
  }
  for (auto& call : calls) {
    const Status status = simulator.run_until_ready(call).get_status();
    ASSERT_OK(status);
  }
}

TEST_F(CloneTest, B10LastCloneFreesTheDeletedImageAndVolume) {
  start_cluster();
  create_image("base");
  attach_new_clone("first", "base");
  delete_volume("source");
  simulator.run_for(30s);
  attach_new_clone("second", "base", "host2");
  EXPECT_TRUE(apply_command(&Manager::delete_image, "base").was_present());
  delete_volume("first");
  simulator.run_for(60s);
  attach_volume("second", "host3");
  EXPECT_EQ(read_blocks("second", {0, 256}), 1);
  delete_volume("second");
  expect_nothing_leaked();
}

TEST_F(CloneTest, B7CloneWithAnOldRootReadsAfterCollectionWhileAStorageNodeIsDown) {
  start_cluster();
  create_image("dense");
  // The next image needs an eighth of each stripe.
  for (std::uint64_t block = 0; block < 256; block += 8) {
    write_blocks("source", {block + 1, 7}, 0);
  }
  create_image("base");
  attach_new_clone("clone", "base");
  simulator.run_for(100ms);
  const std::uint64_t initial_bytes = get_allocated_bytes();
  apply_command(&Manager::delete_image, "dense");
  delete_volume("source");
  simulator.run_for(60s);
  ASSERT_LT(get_allocated_bytes(), initial_bytes / 2);
  cluster->crash_node(cluster->get_node("storage1"), CrashMode::kPowerLoss);
  for (std::uint64_t block = 0; block < 256; block += 8) {
    ASSERT_EQ(read_blocks("clone", {block, 1}), 1);
  }
}

TEST_F(CloneTest, B10ReadersWithTheRootFromBeforeAFlattenOutliveTheFormerParent) {
  start_cluster();
  create_snapshot("source@base");
  attach_new_clone("child", "source@base");
  create_snapshot("child@base");
  attach_new_clone("grandchild", "child@base", "host2");
  write_blocks("child", {200, 1}, 2);
  for (const char* name : {"child", "grandchild"}) {
    ASSERT_EQ(read_blocks(name, {0, 1}), 1);
  }
  apply_command(&Manager::flatten_volume, "child");
  delete_volume("source");
  simulator.run_for(120s);
  ASSERT_EQ(read_volume_records(*cluster).size(), 2);
  const std::uint64_t reload_count = get_probe_counter("layers.query_repeated_after_reload");
  EXPECT_EQ(read_blocks("child", {0, 200}), 1);
  EXPECT_EQ(read_blocks("child", {200, 1}), 2);
  EXPECT_EQ(read_blocks("grandchild", {0, 256}), 1);
  EXPECT_GT(get_probe_counter("layers.query_repeated_after_reload"), reload_count);
}

TEST_F(CloneTest, B10ImageAndSnapshotOfARefusedVolumeCanBeCloned) {
  options.host_count = 6;
  start_cluster();
  create_snapshot("source@base");
  create_image("base");
  write_blocks("source", {0, 1}, 2);
  lose_both_copies("source");
  ASSERT_EQ(apply_command(&Manager::show_volume, "source").state(), "refused");
  attach_new_clone("first", "base", find_running_host());
  attach_new_clone("second", "source@base", find_running_host());
  EXPECT_EQ(read_blocks("first", {0, 256}), 1);
  EXPECT_EQ(read_blocks("second", {0, 256}), 1);
}

TEST_F(CloneTest, B10InterruptedCloneCreationLeaksNothing) {
  start_cluster();
  create_image("base");
  delete_volume("source");
  const std::uint64_t resumed_count = get_probe_counter("image.clone_resumed");
  int count = 0;
  for (Duration delay = 1ms;
       interrupt_command(&Manager::create_volume, make_clone_request("clone", "base"), delay);
       delay += delay / 8) {
    if (++count % 2 == 0 && cluster->get_metadata_server().read_key("names/clone").value) {
      simulator.run_for(10s);
      EXPECT_FALSE(read_volume_records(*cluster).back().parent().is_incomplete());
    }
    delete_volume("clone");
  }
  EXPECT_GT(get_probe_counter("image.clone_resumed"), resumed_count);
  delete_volume("clone");
  apply_command(&Manager::delete_image, "base");
  expect_nothing_leaked();
}

TEST_F(CloneTest, B10InterruptedImageCreationLeaksNothing) {
  start_cluster();
  int count = 0;
  for (Duration delay = 1ms;
       interrupt_command(&Manager::create_image, make_image_request("base", "source"), delay);
       delay += delay / 8) {
    write_blocks("source", {0, 8}, ++count);
    if (count % 2 == 0) {
      apply_command(&Manager::delete_image, "base");
    }
  }
  EXPECT_GT(count, 10);
  apply_command(&Manager::delete_image, "base");
  delete_volume("source");
  expect_nothing_leaked();
}

TEST_F(CloneTest, B10CloneThatRacesWithTheDeletionOfItsParentIsWholeOrAbsent) {
  start_cluster({0, 8});
  for (const std::string parent : {"base", "source@base"}) {
    std::vector<std::string> clone_names;
    int failure_count = 0;
    for (Duration delay = 0us; delay < 12ms; delay += 1ms) {
      const bool is_image = parent == "base";
      write_blocks("source", {0, 8}, 1);
      is_image ? create_image(parent) : create_snapshot(parent);
      write_blocks("source", {0, 8}, 2);
      const std::string name = fmt::format("clone{}", delay / 1us);
      auto creation = cluster->call_manager(&Manager::create_volume,
                                            make_clone_request(name, parent), kTimeout);
      simulator.run_for(delay);
      ASSERT_TRUE(is_image ? apply_command(&Manager::delete_image, parent).was_present()
                           : apply_command(&Manager::delete_snapshot, parent).was_present());
      const Status status = simulator.run_until_ready(creation).get_status();
      if (status.is_ok()) {
        clone_names.push_back(name);
      } else {
        EXPECT_EQ(status.get_code(), ErrorCode::kNotFound) << status.get_message();
        ++failure_count;
      }
    }
    EXPECT_GT(failure_count, 0);
    EXPECT_GT(clone_names.size(), 0);
    simulator.run_for(10s);
    for (const std::string& name : clone_names) {
      attach_volume(name, "host1");
      EXPECT_EQ(read_blocks(name, {0, 8}), 1);
      delete_volume(name);
    }
  }
  delete_volume("source");
  expect_nothing_leaked();
}

TEST_F(CloneTest, ChainIsReadWithoutManagersAfterItsAncestorsMovedAndASiblingLeft) {
  start_cluster();
  create_snapshot("source@base");
  attach_new_clone("child", "source@base", "host0");
  write_blocks("child", {128, 128}, 2);
  create_snapshot("child@base");
  attach_new_clone("sibling", "child@base");
  attach_new_clone("clone", "child@base");
  delete_volume("sibling");
  attach_volume("source", "host2");
  attach_volume("child", "host3");
  simulator.run_for(10s);
  kill_managers();
  EXPECT_EQ(read_blocks("clone", {0, 128}), 1);
  EXPECT_EQ(read_blocks("clone", {128, 128}), 2);
}

TEST_F(CloneTest, CollectedParentIsReadWithoutManagersAndOneStorageNode) {
  start_cluster();
  write_blocks("source", {0, 256}, 2);
  apply_command(&Manager::destage_volume, "source");
  for (std::uint64_t block = 0; block < 256; block += 3) {
    write_blocks("source", {block, 1}, 2);
  }
  create_snapshot("source@base");
  attach_new_clone("clone", "source@base");
  ASSERT_EQ(read_blocks("clone", {0, 1}), 2);
  apply_command(&Manager::detach_volume, "source");
  simulator.run_for(20s);
  kill_managers();
  cluster->crash_node(cluster->get_node("storage1"), CrashMode::kProcessKill);
  const Duration start_time = simulator.get_elapsed_time();
  EXPECT_EQ(read_blocks("clone", {64, 128}), 2);
  EXPECT_LT(simulator.get_elapsed_time() - start_time, 1s);
}

// Sends requests about "source" with the certificate of host1.
class ParentAccessTest : public JournalLossFixture {
 protected:
  void SetUp() override {
    start_cluster();
    create_image("base");
    source_id = apply_command(&Manager::show_volume, "source").id();
    SimulatedEventLoop& loop = cluster->get_operator_loop();
    client.emplace(loop,
                   network.emplace(cluster->get_fabric(), loop, PeerIdentity{"host1", "host"}));
    fetcher.emplace(loop, *client,
                    manager_client.emplace(loop, *client, cluster->get_manager_endpoints()));
  }

  ErrorCode fetch_capability() {
    return simulator.run_until_ready(fetcher->fetch_reader_capability(source_id)).get_code();
  }

  template <typename Request>
  bool is_denied() {
    Request request;
    request.set_volume_id(source_id);
    const auto response = simulator.run_until_ready(client->call<proto::EmptyResponse>(
        {"storage0", "storage0:7000"}, request, {.timeout = 2s}));
    return response.get_status().get_message().find("has no capability") != std::string_view::npos;
  }

  void restart_storage_node() {
    cluster->crash_node(cluster->get_node("storage0"), CrashMode::kProcessKill);
    cluster->start_node(cluster->get_node("storage0"));
    simulator.run_for(2s);
  }

  void store_unreadable_record(const std::string& key) {
    SimulatedMetadataStore store(cluster->get_metadata_server(), cluster->get_operator_loop());
    Transaction transaction{.mutations = {{key, "unreadable"}}};
    require_success(simulator.run_until_ready(store.commit(std::move(transaction))).get_status());
    simulator.run_for(6s);
  }

  // `end_access` ends what the host's reader capability depends on.
  void expect_lasting_denial(const std::function<void()>& end_access) {
    ASSERT_EQ(fetch_capability(), ErrorCode::kOk);
    EXPECT_FALSE(is_denied<proto::ReadUnitRequest>());
    restart_storage_node();
    simulator.run_for(6s);
    EXPECT_FALSE(is_denied<proto::ReadUnitRequest>());

    end_access();
    simulator.run_for(6s);
    EXPECT_TRUE(is_denied<proto::ReadUnitRequest>());
    simulator.run_for(30s);
    restart_managers();
    restart_storage_node();
    EXPECT_TRUE(is_denied<proto::ReadUnitRequest>());
  }

  std::uint64_t source_id = 0;
  std::optional<SimulatedNetwork> network;
  std::optional<RpcClient> client;
  std::optional<ManagerClient> manager_client;
  std::optional<CapabilityFetcher> fetcher;
};

TEST_F(ParentAccessTest, I23HostReadsAParentOnlyWhileItHasACloneAndNeverWritesIt) {
  attach_new_clone("clone", "base", "host2");
  EXPECT_EQ(fetch_capability(), ErrorCode::kPermissionDenied);
  EXPECT_TRUE(is_denied<proto::ReadRootRequest>());
  EXPECT_TRUE(is_denied<proto::ReadUnitRequest>());

  attach_volume("clone", "host1");
  EXPECT_EQ(fetch_capability(), ErrorCode::kOk);
  EXPECT_FALSE(is_denied<proto::ReadRootRequest>());
  EXPECT_FALSE(is_denied<proto::ReadUnitRequest>());
  // Otherwise a corrupt page that a clone reads would be neither reported nor repaired.
  EXPECT_FALSE(is_denied<proto::VerifyUnitRequest>());
  EXPECT_TRUE(is_denied<proto::UpdateRootRequest>());
  EXPECT_TRUE(is_denied<proto::WriteUnitRequest>());
  EXPECT_TRUE(is_denied<proto::DeleteUnitsRequest>());

  attach_volume("clone", "host2");
  simulator.run_for(6s);
  EXPECT_EQ(fetch_capability(), ErrorCode::kPermissionDenied);
  EXPECT_TRUE(is_denied<proto::ReadRootRequest>());
  EXPECT_TRUE(is_denied<proto::ReadUnitRequest>());
}

TEST_F(ParentAccessTest, I23CapabilityOfAnEndedExportIsRefusedAfterAStorageNodeRestarts) {
  create_snapshot("source@exported");
  auto attachment = make_request<admin::v1::AttachSnapshotRequest>("source@exported");
  attachment.set_host("host1");
  require_success(run_command(&Manager::attach_snapshot, attachment).get_status());
  expect_lasting_denial([this] {
    auto detachment = make_request<admin::v1::DetachSnapshotRequest>("source@exported");
    detachment.set_host("host1");
    require_success(run_command(&Manager::detach_snapshot, detachment).get_status());
  });
}

TEST_F(ParentAccessTest, I23CapabilityOfADeletedCloneIsRefusedAfterAStorageNodeRestarts) {
  attach_new_clone("clone", "base", "host1");
  expect_lasting_denial([this] { delete_volume("clone"); });
}

TEST_F(ParentAccessTest, I23CapabilityOfADeletedCloneIsRefusedWhileTheMetadataIsIncomplete) {
  attach_new_clone("clone", "base", "host1");
  ASSERT_EQ(fetch_capability(), ErrorCode::kOk);
  delete_volume("clone");
  simulator.run_for(6s);
  store_unreadable_record(make_volume_key(source_id + 1000));
  EXPECT_TRUE(is_denied<proto::ReadUnitRequest>());
  restart_storage_node();
  EXPECT_TRUE(is_denied<proto::ReadUnitRequest>());
}

TEST_F(ParentAccessTest, I23CapabilityOfACloneWithAnUnreadableRecordRemainsValid) {
  attach_new_clone("clone", "base", "host1");
  ASSERT_EQ(fetch_capability(), ErrorCode::kOk);
  store_unreadable_record(make_volume_key(apply_command(&Manager::show_volume, "clone").id()));
  EXPECT_FALSE(is_denied<proto::ReadUnitRequest>());
  restart_managers();
  restart_storage_node();
  EXPECT_FALSE(is_denied<proto::ReadUnitRequest>());
}

TEST_F(ParentAccessTest, I23CapabilityOfADeletedCloneIsRefusedWhileAnExportIsUnreadable) {
  attach_new_clone("clone", "base", "host1");
  ASSERT_EQ(fetch_capability(), ErrorCode::kOk);
  delete_volume("clone");
  store_unreadable_record("snapshot_exports/host1/source@s");
  restart_storage_node();
  EXPECT_TRUE(is_denied<proto::ReadUnitRequest>());
}

TEST_F(ParentAccessTest, I23CapabilityOfAnExportWithAnUnreadableRecordRemainsValid) {
  create_snapshot("source@s");
  auto attachment = make_request<admin::v1::AttachSnapshotRequest>("source@s");
  attachment.set_host("host1");
  require_success(run_command(&Manager::attach_snapshot, attachment).get_status());
  ASSERT_EQ(fetch_capability(), ErrorCode::kOk);
  store_unreadable_record("snapshot_exports/host1/source@s");
  EXPECT_FALSE(is_denied<proto::ReadUnitRequest>());
  restart_managers();
  restart_storage_node();
  EXPECT_FALSE(is_denied<proto::ReadUnitRequest>());
}

TEST_F(ParentAccessTest, I23CapabilityOfADeletedCloneIsRefusedWhileARestoreIsUnproven) {
  take_backup();
  attach_new_clone("clone", "base", "host1");
  ASSERT_EQ(fetch_capability(), ErrorCode::kOk);
  delete_volume("clone");
  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  EXPECT_TRUE(is_denied<proto::ReadUnitRequest>());
}

TEST_F(ParentAccessTest, I23ReaderCapabilityThatNoManagerSignedIsUseless) {
  proto::Capability capability;
  capability.set_object_id(source_id);
  capability.set_host("host1");
  capability.add_dependents()->set_object_id(1);
  proto::SignedCapability presented;
  *presented.mutable_reader() = *sign_capability(*network, capability);
  client->get_capabilities().store_capability(presented);
  EXPECT_TRUE(is_denied<proto::ReadUnitRequest>());
}

TEST_F(ParentAccessTest, I23ReaderCapabilityIsRefusedAsThatOfALeaseHolder) {
  attach_new_clone("clone", "base");
  ASSERT_EQ(fetch_capability(), ErrorCode::kOk);
  const proto::SignedCapability reader =
      client->get_capabilities().find_entry(source_id)->capability.reader();
  const auto response = simulator.run_until_ready(
      client->call<proto::EmptyResponse>({"storage0", "storage0:7000"}, reader, {.timeout = 2s}));
  EXPECT_EQ(response.get_status().get_code(), ErrorCode::kPermissionDenied);
}

}  // namespace
}  // namespace twinblk
