// A salvage returns what the log and the stripes hold of a volume whose map or root is lost.

#include "backend/root/root_client.h"
#include "backend/volume/format/map_format.h"
#include "journal_loss_fixture.h"
#include "manager/keys/master_keys.h"
#include "manager/placement/table_store.h"
#include "support/checkers/targets/target_check.h"

namespace twinblk {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::uint64_t kBlockCount = 16 * kMiB / kBlockSize;

std::vector<BlockRange> list_unreadable_ranges(const admin::v1::Volume& volume) {
  std::vector<BlockRange> ranges;
  for (const admin::v1::UnreadableRange& range : volume.unreadable_ranges()) {
    ranges.push_back({range.offset_bytes() / kBlockSize, range.size_bytes() / kBlockSize});
  }
  return ranges;
}

class LostMetadataSalvageTest : public JournalLossFixture {
 protected:
  LostMetadataSalvageTest() {
    options.host_count = 6;
    options.storage_count = 3;
    options.scrub_interval = 1h;
  }

  proto::VolumeRecord read_source() {
    const std::vector<proto::VolumeRecord> records = read_volume_records(*cluster);
    return *std::ranges::find_if(records, [](const proto::VolumeRecord& record) {
      return record.name() == "source" && !is_hidden(record);
    });
  }

  Result<admin::v1::Volume> salvage_volume() {
    auto request = make_request<admin::v1::SalvageVolumeRequest>("source");
    request.set_target_name("copy");
    return run_command(&Manager::salvage_volume, request);
  }

  void restart_owner() {
    cluster->crash_node(cluster->get_node("host0"), CrashMode::kProcessKill);
    cluster->start_node(cluster->get_node("host0"));
  }

  proto::Root read_source_root() {
    ScriptedFixture::Observer observer(*cluster);
    const auto root_register = observer.reader.open_root(read_source());
    return *simulator.run_until_ready(root_register->read_root());
  }

  void corrupt_pages(std::uint64_t checksum) {
    for (const SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
      SimulatedDevice& device = *node->devices.front();
      for (const std::uint64_t page : device.get_written_blocks()) {
        if (compute_block_checksum(
                device.get_contents(page * kBlockSize, kBlockSize).get_bytes()) == checksum) {
          device.corrupt_bytes(page * kBlockSize, 512);
          corrupt_page_offsets.emplace_back(&device, page * kBlockSize);
        }
      }
    }
  }

  // A corruption applies one random mask to all its bytes, so some later one restores the page.
  void repair_pages(std::uint64_t checksum) {
    for (const auto& [device, offset] : corrupt_page_offsets) {
      while (compute_block_checksum(device->get_contents(offset, kBlockSize).get_bytes()) !=
             checksum) {
        device->corrupt_bytes(offset, 512);
      }
    }
  }

  void corrupt_last_commit_record() {
    const proto::Root root = read_source_root();
    ASSERT_TRUE(root.has_last_commit());
    corrupt_pages(root.last_commit().last_page_checksum());
  }

  // A detachment writes a checkpoint.
  void write_checkpoint() {
    apply_command(&Manager::detach_volume, "source");
    simulator.run_for(10s);
    attach_volume("source", "host0");
    simulator.run_for(1s);
  }

  Status attach_snapshot(const std::string& name) {
    auto request = make_request<admin::v1::AttachSnapshotRequest>(name);
    request.set_host("host1");
    return run_command(&Manager::attach_snapshot, request).get_status();
  }

  std::vector<SimulatedNode*> list_root_nodes(const proto::VolumeRecord& record) {
    return list_group_nodes(record.root_group_id());
  }

  std::vector<SimulatedNode*> list_group_nodes(std::uint64_t group_id) {
    SimulatedMetadataStore metadata_store(cluster->get_metadata_server(),
                                          cluster->get_operator_loop());
    stripe::TableStore table_store(metadata_store);
    require_success(simulator.run_until_ready(table_store.read_current_table()));
    const stripe::GroupTable& table = table_store.get_table();
    std::vector<SimulatedNode*> nodes;
    for (const proto::GroupMember& member :
         table.find_group(stripe::GroupId{group_id})->members()) {
      nodes.push_back(
          &cluster->get_node(table.find_drive(stripe::DriveId{member.drive_id()})->node_name()));
    }
    return nodes;
  }

  void destroy_storage() { destroy_nodes(cluster->list_nodes(NodeType::kStorage)); }

  void destroy_nodes(const std::vector<SimulatedNode*>& nodes) {
    admin::v1::AbandonStorageRequest request;
    request.set_accept_data_loss(true);
    for (SimulatedNode* node : nodes) {
      cluster->wipe_node(*node);
      cluster->start_node(*node);
      request.add_node_names(node->name);
    }
    simulator.run_for(10s);
    require_success(simulator
                        .run_until_ready(cluster->call_manager_with_retries(
                            &Manager::abandon_storage, request, kTimeout))
                        .get_status());
  }

  std::vector<std::pair<SimulatedDevice*, std::uint64_t>> corrupt_page_offsets;
};

TEST_F(LostMetadataSalvageTest, LostRecordRefusesTheVolumeAndItsCopyHasTheCheckpointAndTheLog) {
  start_cluster({0, 64});
  create_image("base");
  delete_volume("source");
  attach_new_clone("source", "base", "host0");
  write_blocks("source", {10, 4}, 2);
  write_checkpoint();
  write_blocks("source", {11, 1}, 3);
  apply_command(&Manager::destage_volume, "source");
  write_blocks("source", {12, 1}, 4);
  write_blocks("source", {13, 2}, 0);
  ASSERT_NO_FATAL_FAILURE(corrupt_last_commit_record());
  restart_owner();
  simulator.run_for(20s);
  const admin::v1::Volume source = apply_command(&Manager::show_volume, "source");
  EXPECT_EQ(source.state(), "refused");
  EXPECT_THAT(source.problem(), HasSubstr("volume salvage source"));

  for (int count = 0; count < 2; ++count) {
    const Result<admin::v1::Volume> copy = salvage_volume();
    ASSERT_OK(copy.get_status());
    EXPECT_TRUE(copy->has_outdated_blocks());
    EXPECT_EQ(copy->unreadable_bytes(), 16 * kMiB - 3 * kBlockSize);
  }
  delete_volume("source");
  attach_volume("copy", "host1");
  EXPECT_EQ(read_blocks("copy", {0, 10}), 1);
  EXPECT_EQ(read_blocks("copy", {10, 2}), 2);
  EXPECT_EQ(read_blocks("copy", {12, 1}), 4);
  EXPECT_EQ(read_blocks("copy", {13, 2}), 0);
  EXPECT_EQ(read_blocks("copy", {15, 49}), 1);
}

TEST_F(LostMetadataSalvageTest, SnapshotBeforeTheLostRecordCanBeAttached) {
  start_cluster({0, 64});
  create_snapshot("source@old");
  write_checkpoint();
  write_blocks("source", {11, 1}, 3);
  apply_command(&Manager::destage_volume, "source");
  ASSERT_NO_FATAL_FAILURE(corrupt_last_commit_record());
  restart_owner();
  simulator.run_for(20s);
  ASSERT_OK(attach_snapshot("source@old"));
  EXPECT_EQ(read_blocks("source@old", {0, 64}), 1);
  auto request = make_request<admin::v1::DetachSnapshotRequest>("source@old");
  request.set_host("host1");
  ASSERT_OK(get_status(run_command(&Manager::detach_snapshot, request)));
  delete_volume("source");
  expect_nothing_leaked();
}

TEST_F(LostMetadataSalvageTest, SnapshotBeforeTheLostRecordCanBeAttachedAndCloned) {
  start_cluster({0, 64});
  create_snapshot("source@old");
  write_checkpoint();
  write_blocks("source", {11, 1}, 3);
  apply_command(&Manager::destage_volume, "source");
  ASSERT_NO_FATAL_FAILURE(corrupt_last_commit_record());
  restart_owner();
  simulator.run_for(20s);
  ASSERT_OK(attach_snapshot("source@old"));
  ASSERT_OK(
      get_status(run_command(&Manager::create_volume, make_clone_request("clone", "source@old"))));
  attach_volume("clone", "host1");
  EXPECT_EQ(read_blocks("clone", {0, 64}), 1);
}

TEST_F(LostMetadataSalvageTest, CloneOfALostMapKeepsItsSnapshotAfterTheMapReturns) {
  start_cluster({0, 64});
  create_snapshot("source@old");
  write_blocks("source", {0, 64}, 2);
  write_checkpoint();
  write_blocks("source", {11, 1}, 3);
  apply_command(&Manager::destage_volume, "source");
  ASSERT_NO_FATAL_FAILURE(corrupt_last_commit_record());
  restart_owner();
  simulator.run_for(20s);
  ASSERT_OK(
      get_status(run_command(&Manager::create_volume, make_clone_request("clone", "source@old"))));
  repair_pages(read_source_root().last_commit().last_page_checksum());
  simulator.run_for(20s);
  ASSERT_EQ(read_blocks("source", {11, 1}), 3);
  delete_volume("source");
  simulator.run_for(30s);
  attach_volume("clone", "host1");
  EXPECT_EQ(read_blocks("clone", {0, 64}), 1);
  delete_volume("clone");
  expect_nothing_leaked();
}

// Only the lost record leads to the intact one that adds the second snapshot.
TEST_F(LostMetadataSalvageTest, EverySnapshotBeforeTheLostRecordCanBeAttached) {
  start_cluster({0, 64});
  create_snapshot("source@first");
  write_checkpoint();
  create_snapshot("source@second");
  apply_command(&Manager::destage_volume, "source");
  write_blocks("source", {11, 1}, 3);
  apply_command(&Manager::destage_volume, "source");
  ASSERT_NO_FATAL_FAILURE(corrupt_last_commit_record());
  restart_owner();
  simulator.run_for(20s);
  for (const char* name : {"source@first", "source@second"}) {
    ASSERT_OK(attach_snapshot(name));
    EXPECT_EQ(read_blocks(name, {0, 64}), 1);
  }
}

TEST_F(LostMetadataSalvageTest, SnapshotOfALostCheckpointIsRefused) {
  start_cluster({0, 64});
  create_snapshot("source@old");
  write_checkpoint();
  corrupt_pages(read_source_root().checkpoint().last_page_checksum());
  restart_owner();
  simulator.run_for(20s);
  EXPECT_EQ(attach_snapshot("source@old").get_code(), ErrorCode::kRefused);
  EXPECT_FALSE(
      run_command(&Manager::create_volume, make_clone_request("clone", "source@old")).is_ok());
}

TEST_F(LostMetadataSalvageTest, CopyHasTheRolledBackRootAndTheLog) {
  start_cluster({0, 64});
  apply_command(&Manager::destage_volume, "source");
  std::map<SimulatedNode*, SimulatedDevice::Snapshot> old_drives;
  for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    old_drives.emplace(node, node->devices.front()->take_snapshot());
  }
  write_blocks("source", {11, 1}, 2);
  apply_command(&Manager::destage_volume, "source");
  write_blocks("source", {12, 1}, 3);
  restart_cluster([&] {
    for (const auto& [node, snapshot] : old_drives) {
      node->devices.front()->restore_snapshot(snapshot);
    }
  });
  simulator.run_for(20s);
  ASSERT_EQ(apply_command(&Manager::show_volume, "source").state(), "refused");
  const Result<admin::v1::Volume> copy = salvage_volume();
  ASSERT_OK(copy.get_status());
  EXPECT_TRUE(copy->has_outdated_blocks());
  EXPECT_THAT(list_unreadable_ranges(*copy),
              ElementsAre(BlockRange{0, 12}, BlockRange{13, kBlockCount - 13}));
  attach_volume("copy", "host1");
  EXPECT_EQ(read_blocks("copy", {0, 12}), 1);
  EXPECT_EQ(read_blocks("copy", {12, 1}), 3);
}

TEST_F(LostMetadataSalvageTest, CopyIncludesTheBlocksBeyondTheSizeInTheBackup) {
  constexpr BlockRange kLastRange{5000, 8};
  start_cluster({0, 64});
  take_backup();
  auto update = make_request<admin::v1::UpdateVolumeRequest>("source");
  update.set_size_bytes(kLastRange.get_end() * kBlockSize);
  ASSERT_OK(get_status(run_command(&Manager::update_volume, update)));
  write_blocks("source", kLastRange, 2);
  write_checkpoint();
  write_blocks("source", {11, 1}, 3);
  apply_command(&Manager::destage_volume, "source");
  ASSERT_NO_FATAL_FAILURE(corrupt_last_commit_record());
  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  const Result<admin::v1::Volume> copy = salvage_volume();
  ASSERT_OK(copy.get_status());
  EXPECT_TRUE(copy->has_outdated_blocks());
  ASSERT_EQ(copy->size_bytes(), update.size_bytes());
  attach_volume("copy", "host1");
  EXPECT_EQ(read_blocks("copy", kLastRange), 2);
}

class FullClusterSalvageTest : public LostMetadataSalvageTest {
 protected:
  // The source's copy does not fit.
  void SetUp() override {
    constexpr std::uint64_t kStepBlockCount = 256;
    constexpr std::uint64_t kSourceBlockCount = 40 * kMiB / kBlockSize;
    start_cluster({0, 64}, kSourceBlockCount * kBlockSize);
    for (std::uint64_t block = 0; block < kSourceBlockCount; block += kStepBlockCount) {
      write_blocks("source", {block, kStepBlockCount}, 2);
    }
    write_checkpoint();
    write_blocks("source", {11, 1}, 3);
    apply_command(&Manager::destage_volume, "source");
    ASSERT_NO_FATAL_FAILURE(corrupt_last_commit_record());
    restart_owner();
    simulator.run_for(20s);
  }
};

TEST_F(FullClusterSalvageTest, CopyWaitsForSpace) {
  EXPECT_THAT(get_status(salvage_volume()).get_message(), HasSubstr("the storage nodes are full"));
}

TEST_F(FullClusterSalvageTest, CopyLeavesTheSpaceOfASilentHostsDirtyData) {
  auto request = make_request<admin::v1::CreateVolumeRequest>("tenant");
  request.set_size_bytes(kMiB);
  request.set_paid_iops(1000);
  ASSERT_OK(get_status(run_command(&Manager::create_volume, request)));
  attach_volume("tenant", "host1");
  write_blocks("tenant", {0, 16}, 2);
  const std::uint64_t initial_bytes = get_allocated_bytes();
  const std::vector<SimulatedNode*> hosts = lose_both_copies("tenant");
  for (int count = 0; count < 2; ++count) {
    EXPECT_THAT(get_status(salvage_volume()).get_message(), HasSubstr("dirty data of host1"));
  }
  const std::uint64_t copied_bytes = get_allocated_bytes() - initial_bytes;
  for (SimulatedNode* host : hosts) {
    cluster->start_node(*host);
  }
  EXPECT_THAT(get_status(salvage_volume()).get_message(), HasSubstr("the storage nodes are full"));
  EXPECT_LT(copied_bytes, (get_allocated_bytes() - initial_bytes) * 3 / 4);
}

TEST_F(LostMetadataSalvageTest, CopyHasTheEncryptedLogOfADestroyedRoot) {
  start_cluster({0, 64});
  apply_command(&Manager::destage_volume, "source");
  write_blocks("source", {10, 4}, 2);
  write_blocks("source", {12, 1}, 3);
  write_blocks("source", {3000, 2}, 0);
  simulator.run_for(2s);
  destroy_storage();
  restart_owner();
  const Result<admin::v1::Volume> copy = salvage_volume();
  ASSERT_OK(copy.get_status());
  EXPECT_FALSE(copy->has_outdated_blocks());
  EXPECT_EQ(copy->unreadable_bytes(), 16 * kMiB - 6 * kBlockSize);
  ASSERT_EQ(copy->unreadable_ranges_size(), 3);
  EXPECT_EQ(copy->unreadable_ranges(1).offset_bytes(), 14 * kBlockSize);
  attach_volume("copy", "host1");
  EXPECT_EQ(read_blocks("copy", {10, 2}), 2);
  EXPECT_EQ(read_blocks("copy", {12, 1}), 3);
}

TEST_F(LostMetadataSalvageTest, PageThatIsCorruptOnAllDrivesIsListedWithoutAnAbandonment) {
  options.key_source = nullptr;
  start_cluster({0, 64});
  write_blocks("source", {11, 1}, 3);
  write_checkpoint();
  const std::vector<std::byte> page(kBlockSize, std::byte{3});
  corrupt_pages(compute_block_checksum(page));
  const Result<admin::v1::Volume> copy = salvage_volume();
  ASSERT_OK(copy.get_status());
  EXPECT_EQ(copy->unreadable_bytes(), kBlockSize);
}

TEST_F(FullClusterSalvageTest, IncompleteCopyIsNotAttachedAfterTheLiftOfARefusal) {
  ASSERT_FALSE(salvage_volume().is_ok());
  take_backup();
  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  ASSERT_NO_FATAL_FAILURE(lift_refusal());
  auto request = make_request<admin::v1::AttachVolumeRequest>("copy");
  request.set_host("host1");
  EXPECT_THAT(get_status(run_command(&Manager::attach_volume, request)).get_message(),
              HasSubstr("incomplete copy"));
  EXPECT_THAT(get_status(salvage_volume()).get_message(), HasSubstr("the salvage has reached"));
}

// The second copy would not list the blocks that the first has not reached.
TEST_F(FullClusterSalvageTest, IncompleteCopyIsNotSalvaged) {
  ASSERT_FALSE(salvage_volume().is_ok());
  auto request = make_request<admin::v1::SalvageVolumeRequest>("copy");
  request.set_target_name("second");
  EXPECT_THAT(get_status(run_command(&Manager::salvage_volume, request)).get_message(),
              HasSubstr("incomplete copy"));
}

TEST_F(LostMetadataSalvageTest, CopyHasTheBlocksOfALostLeafAndListsThem) {
  start_cluster({0, 64}, kMiB);
  write_blocks("source", {11, 1}, 3);
  write_blocks("source", {12, 1}, 0);
  write_checkpoint();
  const SimulatedDevice& device = *cluster->list_nodes(NodeType::kStorage).front()->devices.front();
  for (const std::uint64_t page : device.get_written_blocks()) {
    const Buffer bytes = device.get_contents(page * kBlockSize, kBlockSize);
    if (stripe::decode_leaf(bytes.get_bytes()).is_ok()) {
      corrupt_pages(compute_block_checksum(bytes.get_bytes()));
    }
  }
  restart_cluster([] {});
  simulator.run_for(10s);
  write_blocks("source", {13, 1}, 4);
  const Result<admin::v1::Volume> copy = salvage_volume();
  ASSERT_OK(copy.get_status());
  EXPECT_TRUE(copy->has_outdated_blocks());
  EXPECT_THAT(list_unreadable_ranges(*copy), ElementsAre(BlockRange{0, 13}, BlockRange{14, 242}));
  apply_command(&Manager::flatten_volume, "copy");
  attach_volume("copy", "host1");
  EXPECT_EQ(read_blocks("copy", {0, 11}), 1);
  EXPECT_EQ(read_blocks("copy", {11, 1}), 3);
  EXPECT_EQ(read_blocks("copy", {12, 1}), 0);
  EXPECT_EQ(read_blocks("copy", {13, 1}), 4);
  EXPECT_EQ(read_blocks("copy", {14, 50}), 1);
}

// The lost commit may have overwritten, discarded or reverted the block.
TEST_F(LostMetadataSalvageTest, BlockOfACommitBeforeTheLostOneIsCopiedAndListed) {
  start_cluster({0, 64});
  write_checkpoint();
  for (const std::uint64_t block : {20U, 30U}) {
    write_blocks("source", {block, 1}, 2);
    apply_command(&Manager::destage_volume, "source");
  }
  ASSERT_NO_FATAL_FAILURE(corrupt_last_commit_record());
  restart_owner();
  simulator.run_for(20s);
  const Result<admin::v1::Volume> copy = salvage_volume();
  ASSERT_OK(copy.get_status());
  EXPECT_THAT(list_unreadable_ranges(*copy), ElementsAre(BlockRange{0, kBlockCount}));
  attach_volume("copy", "host1");
  EXPECT_EQ(read_blocks("copy", {20, 1}), 2);
}

TEST_F(LostMetadataSalvageTest, OnlyBlocksThatWereWrittenAfterALostCommitAreNotListed) {
  start_cluster({0, 64});
  write_checkpoint();
  write_blocks("source", {20, 2}, 2);
  apply_command(&Manager::destage_volume, "source");
  const proto::Root root = read_source_root();
  write_blocks("source", {21, 1}, 3);
  write_blocks("source", {22, 1}, 0);
  apply_command(&Manager::destage_volume, "source");
  write_blocks("source", {23, 1}, 4);
  corrupt_pages(root.last_commit().last_page_checksum());
  restart_owner();
  simulator.run_for(20s);
  const Result<admin::v1::Volume> copy = salvage_volume();
  ASSERT_OK(copy.get_status());
  EXPECT_THAT(list_unreadable_ranges(*copy),
              ElementsAre(BlockRange{0, 21}, BlockRange{24, kBlockCount - 24}));
  attach_volume("copy", "host1");
  EXPECT_EQ(read_blocks("copy", {20, 1}), 1);
  EXPECT_EQ(read_blocks("copy", {21, 1}), 3);
  EXPECT_EQ(read_blocks("copy", {22, 1}), 0);
}

TEST_F(LostMetadataSalvageTest, DiscardedBlockOfALostCheckpointIsListed) {
  start_cluster({0, 64});
  apply_command(&Manager::destage_volume, "source");
  write_blocks("source", {5, 1}, 0);
  write_checkpoint();
  write_blocks("source", {0, 1}, 2);
  corrupt_pages(read_source_root().checkpoint().last_page_checksum());
  restart_owner();
  simulator.run_for(20s);
  const Result<admin::v1::Volume> copy = salvage_volume();
  ASSERT_OK(copy.get_status());
  ASSERT_EQ(copy->unreadable_ranges_size(), 1);
  EXPECT_EQ(copy->unreadable_ranges(0).offset_bytes(), kBlockSize);
  EXPECT_EQ(copy->unreadable_ranges(0).size_bytes(), 16 * kMiB - kBlockSize);
}

TEST_F(LostMetadataSalvageTest, CopyHasTheBlocksOfALostCheckpoint) {
  start_cluster({0, 64});
  write_checkpoint();
  corrupt_pages(read_source_root().checkpoint().last_page_checksum());
  restart_owner();
  simulator.run_for(20s);
  const Result<admin::v1::Volume> copy = salvage_volume();
  ASSERT_OK(copy.get_status());
  // Nothing proves that the found blocks are current.
  EXPECT_EQ(copy->unreadable_bytes(), 16 * kMiB);
  attach_volume("copy", "host1");
  EXPECT_EQ(read_blocks("copy", {0, 64}), 1);
}

// Each stripe of the code 3+3 loses three units, which include its last page for some.
TEST_F(LostMetadataSalvageTest, CopyHasTheCodedStripesOfADestroyedRoot) {
  constexpr std::uint64_t kStripeCount = 8;
  // One record. The remainder of a longer write could become a replicated stripe, and be lost.
  constexpr std::uint64_t kStripeBlockCount = 64;
  options.storage_count = 6;
  options.cache_size_bytes = 512 * kMiB;  // Each write then becomes one stripe.
  start_cluster({0, 64});
  for (std::uint64_t index = 1; index <= kStripeCount; ++index) {
    write_blocks("source", {index * 256, kStripeBlockCount}, 2);
    apply_command(&Manager::destage_volume, "source");
  }
  write_blocks("source", {3000, 1}, 3);
  simulator.run_for(2s);
  destroy_nodes(list_root_nodes(read_source()));
  restart_owner();
  const Result<admin::v1::Volume> copy = salvage_volume();
  ASSERT_OK(copy.get_status());
  EXPECT_TRUE(copy->has_outdated_blocks());
  EXPECT_EQ(copy->unreadable_bytes(), 16 * kMiB - kBlockSize);
  attach_volume("copy", "host1");
  for (std::uint64_t index = 1; index <= kStripeCount; ++index) {
    EXPECT_EQ(read_blocks("copy", {index * 256, kStripeBlockCount}), 2);
  }
  EXPECT_EQ(read_blocks("copy", {3000, 1}), 3);
}

TEST_F(LostMetadataSalvageTest, KeyRotationCoversADeletedVolumeWithALostMapAndAClone) {
  start_cluster({0, 64}, kMiB);
  create_snapshot("source@old");
  attach_new_clone("clone", "source@old");
  write_checkpoint();
  write_blocks("source", {11, 1}, 3);
  apply_command(&Manager::destage_volume, "source");
  ASSERT_NO_FATAL_FAILURE(corrupt_last_commit_record());
  restart_owner();
  simulator.run_for(20s);
  delete_volume("source");
  const std::uint64_t old_key_id = options.key_source->key_set.active_id;
  admin::v1::RotateMasterKeyRequest request;
  request.set_master_key_id(format_master_key_id(options.key_source->add_key()));
  const auto rotation = run_command(&Manager::rotate_master_key, request);
  ASSERT_OK(rotation.get_status());
  EXPECT_THAT(rotation->problems(), testing::Each(HasSubstr("twinblk volume flatten")));
  expect_at_most("problem_count", rotation->problems_size(), 0,
                 ExpectedFailure{.regression_limit = 1});

  apply_command(&Manager::flatten_volume, "clone");
  simulator.run_for(30s);
  EXPECT_THAT(run_command(&Manager::rotate_master_key, request)->problems(), testing::IsEmpty());
  options.key_source->key_set.keys.erase(old_key_id);
  restart_managers();
  attach_volume("clone", "host2");
  EXPECT_EQ(read_blocks("clone", {0, 64}), 1);
}

TEST_F(LostMetadataSalvageTest, CloneOfALostCheckpointIsSalvagedAndFlattened) {
  start_cluster({0, 64}, kMiB);
  create_image("base");
  attach_new_clone("clone", "base");
  write_blocks("clone", {10, 4}, 2);
  apply_command(&Manager::detach_volume, "source");
  simulator.run_for(10s);
  corrupt_pages(read_source_root().checkpoint().last_page_checksum());
  restart_cluster([] {});
  simulator.run_for(10s);
  auto request = make_request<admin::v1::SalvageVolumeRequest>("clone");
  request.set_target_name("copy");
  ASSERT_OK(get_status(run_command(&Manager::salvage_volume, request)));
  EXPECT_TRUE(apply_command(&Manager::check_volume, "copy").is_consistent());
  ASSERT_OK(get_status(run_command(&Manager::flatten_volume,
                                   make_request<admin::v1::FlattenVolumeRequest>("copy"))));
  attach_volume("copy", "host1");
  EXPECT_EQ(read_blocks("copy", {0, 10}), 1);
  EXPECT_EQ(read_blocks("copy", {10, 4}), 2);
}

TEST_F(LostMetadataSalvageTest, CopyOfACloneHasItsSnapshotOfALostCheckpointAndNoLaterWrite) {
  start_cluster({0, 64}, kMiB);
  create_snapshot("source@first");
  write_blocks("source", {1, 1}, 2);
  create_snapshot("source@second");
  attach_new_clone("clone", "source@second");
  write_blocks("clone", {2, 1}, 3);
  write_blocks("source", {0, 4}, 4);
  apply_command(&Manager::detach_volume, "source");
  simulator.run_for(10s);
  corrupt_pages(read_source_root().checkpoint().last_page_checksum());
  restart_cluster([] {});
  simulator.run_for(10s);
  auto request = make_request<admin::v1::SalvageVolumeRequest>("clone");
  request.set_target_name("copy");
  const Result<admin::v1::Volume> copy = run_command(&Manager::salvage_volume, request);
  ASSERT_OK(copy.get_status());
  EXPECT_TRUE(copy->has_outdated_blocks());
  EXPECT_THAT(list_unreadable_ranges(*copy), ElementsAre(BlockRange{0, 2}, BlockRange{3, 253}));
  attach_volume("copy", "host1");
  for (const std::uint64_t block : {0U, 1U, 2U}) {
    EXPECT_EQ(read_blocks("copy", {block, 1}), block + 1);
  }
  EXPECT_EQ(read_blocks("copy", {3, 61}), 1);
  EXPECT_EQ(read_blocks("copy", {64, 64}), 0);
}

// No host can read that snapshot, so the copy needs its own entries for the verified blocks too.
TEST_F(LostMetadataSalvageTest, CopyOfACloneHasTheBlocksThatItsParentWroteAfterALostCommit) {
  start_cluster({0, 64}, kMiB);
  write_checkpoint();
  write_blocks("source", {1, 1}, 2);
  apply_command(&Manager::destage_volume, "source");
  const proto::Root root = read_source_root();
  write_blocks("source", {2, 1}, 3);
  write_blocks("source", {3, 1}, 0);
  create_snapshot("source@later");
  attach_new_clone("clone", "source@later");
  corrupt_pages(root.last_commit().last_page_checksum());
  restart_cluster([] {});
  simulator.run_for(10s);
  auto request = make_request<admin::v1::SalvageVolumeRequest>("clone");
  request.set_target_name("copy");
  const Result<admin::v1::Volume> copy = run_command(&Manager::salvage_volume, request);
  ASSERT_OK(copy.get_status());
  EXPECT_THAT(list_unreadable_ranges(*copy), ElementsAre(BlockRange{0, 2}, BlockRange{4, 252}));
  attach_volume("copy", "host2");
  EXPECT_EQ(read_blocks("copy", {2, 1}), 3);
  EXPECT_EQ(read_blocks("copy", {3, 1}), 0);
  EXPECT_EQ(read_blocks("copy", {4, 60}), 1);
  ASSERT_OK(get_status(run_command(&Manager::flatten_volume,
                                   make_request<admin::v1::FlattenVolumeRequest>("copy"))));
}

TEST_F(LostMetadataSalvageTest, CopyOfADestroyedRootIsOutdatedIfTheEndOfItsLogIsSilent) {
  options.host_count = 9;
  start_cluster({0, 64});
  const proto::Fragment first_fragment = read_source().fragments(0);
  destroy_storage();
  cluster->crash_node(cluster->get_node("host0"), CrashMode::kPowerLoss);
  proto::VolumeRecord record = read_source();
  ASSERT_EQ(record.fragments_size(), 1);
  // A later fragment, whose hosts do not answer.
  record.mutable_fragments(0)->set_is_sealed(true);
  record.mutable_fragments(0)->set_last_sequence(1);
  proto::Fragment& fragment = *record.add_fragments();
  fragment.set_epoch(first_fragment.epoch() + 1);
  fragment.set_first_sequence(2);
  *fragment.mutable_owner() = first_fragment.owner();
  *fragment.add_copies() = first_fragment.owner();
  record.set_epoch(fragment.epoch());
  record.clear_revision();
  SimulatedMetadataStore store(cluster->get_metadata_server(), cluster->get_operator_loop());
  ASSERT_OK(get_status(simulator.run_until_ready(
      store.commit({.mutations = {{make_volume_key(record.id()), record.SerializeAsString()}}}))));
  const Result<admin::v1::Volume> copy = salvage_volume();
  ASSERT_OK(copy.get_status());
  EXPECT_TRUE(copy->has_outdated_blocks());
}

class CloneSalvageTest : public LostMetadataSalvageTest {
 protected:
  // "source" becomes a clone whose root shares no node with that of its image, and whose checkpoint
  // survives that one's loss.
  void SetUp() override {
    options.storage_count = 9;
    start_cluster({0, 64}, kMiB);
    create_image("base");
    image_root_nodes = list_root_nodes(read_source());
    const auto is_image_node = [this](const SimulatedNode* node) {
      return std::ranges::count(image_root_nodes, node) > 0;
    };
    const auto depends_on_image_nodes = [&] {
      simulator.run_for(1s);
      const proto::Root root = read_source_root();
      return std::ranges::any_of(list_root_nodes(read_source()), is_image_node) ||
             (root.has_checkpoint() &&
              std::ranges::all_of(list_group_nodes(root.checkpoint().group_id()), is_image_node));
    };
    while (depends_on_image_nodes()) {
      delete_volume("source");
      attach_new_clone("source", "base", "host0");
    }
  }

  bool has_index_page_only_on(const std::vector<SimulatedNode*>& nodes) {
    std::map<std::uint64_t, bool> has_other_copy;  // By checksum.
    for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
      const SimulatedDevice& device = *node->devices.front();
      for (const std::uint64_t page : device.get_written_blocks()) {
        const Buffer bytes = device.get_contents(page * kBlockSize, kBlockSize);
        if (stripe::decode_index_page(bytes.get_bytes()).is_ok()) {
          has_other_copy[compute_block_checksum(bytes.get_bytes())] |=
              std::ranges::count(nodes, node) == 0;
        }
      }
    }
    return !std::ranges::all_of(has_other_copy, [](const auto& entry) { return entry.second; });
  }

  std::vector<SimulatedNode*> image_root_nodes;
};

TEST_F(CloneSalvageTest, CopyOfACloneWithoutARootHasTheBlocksOfItsParent) {
  // The image's map must survive the loss of the clone's root too.
  simulator.run_for(10s);
  while (has_index_page_only_on(list_root_nodes(read_source()))) {
    delete_volume("source");
    attach_new_clone("source", "base", "host0");
  }
  // A smaller stripe is replicated, and may be lost with the root.
  write_blocks("source", {10, 32}, 2);
  apply_command(&Manager::destage_volume, "source");
  simulator.run_for(2s);
  destroy_nodes(list_root_nodes(read_source()));
  restart_owner();
  const Result<admin::v1::Volume> copy = salvage_volume();
  ASSERT_OK(copy.get_status());
  EXPECT_TRUE(copy->has_outdated_blocks());
  attach_volume("copy", "host1");
  EXPECT_EQ(read_blocks("copy", {0, 10}), 1);
  EXPECT_EQ(read_blocks("copy", {10, 32}), 2);
}

TEST_F(CloneSalvageTest, CloneOfADestroyedRootIsSalvagedAndFlattened) {
  destroy_nodes(image_root_nodes);
  restart_owner();
  simulator.run_for(10s);
  write_blocks("source", {10, 4}, 2);
  const Result<admin::v1::Volume> copy = salvage_volume();
  ASSERT_OK(copy.get_status());
  EXPECT_EQ(copy->unreadable_bytes(), kMiB - 4 * kBlockSize);
  apply_command(&Manager::flatten_volume, "copy");
  attach_volume("copy", "host1");
  EXPECT_EQ(read_blocks("copy", {10, 4}), 2);
}

TEST_F(LostMetadataSalvageTest, RootLeaseOfARefusedVolumeBlocksNoDrain) {
  start_cluster({0, 64});
  const std::vector<SimulatedNode*> lost_hosts = lose_both_copies("source");
  ASSERT_OK(get_status(salvage_volume()));
  const auto drain = make_request<admin::v1::DrainNodeRequest>(read_source().lease().host());
  ASSERT_OK(get_status(run_command(&Manager::drain_node, drain)));
  for (SimulatedNode* host : lost_hosts) {
    cluster->start_node(*host);
  }
  simulator.run_for(10s);
  EXPECT_EQ(read_blocks("source", {0, 64}), 1);
}

}  // namespace
}  // namespace twinblk
