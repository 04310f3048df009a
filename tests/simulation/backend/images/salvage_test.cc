#include "clone_fixture.h"
#include "support/cluster/volume_ciphers.h"

namespace twinblk {
namespace {

class SalvageTest : public CloneFixture {
 protected:
  static constexpr std::array<BlockRange, 4> kWrittenRanges{
      {{3, 1}, {2040, 40}, {300'000, 8}, {4 * kGiB / kBlockSize - 1, 1}}};
  static constexpr BlockRange kDirtyRange{4, 1};

  // Each written block has a value of its own.
  void SetUp() override {
    options.host_count = 6;
    options.scrub_interval = 1h;
    start_cluster(kWrittenRanges[0], 4 * kGiB);
    for (const BlockRange range : kWrittenRanges) {
      for (std::uint64_t block = range.first; block < range.get_end(); ++block) {
        values.emplace(block, static_cast<int>(values.size()) + 2);
        write_blocks("source", {block, 1}, values[block]);
      }
    }
    apply_command(&Manager::destage_volume, "source");
    write_blocks("source", kDirtyRange, 200);
    ScriptedFixture::Observer observer(*cluster);
    const auto root_register = observer.reader.open_root(read_volume_records(*cluster).front());
    ciphers =
        create_ciphers(*options.key_source, *simulator.run_until_ready(root_register->read_root()));
  }

  static admin::v1::SalvageVolumeRequest make_salvage(const std::string& target_name = "copy") {
    auto request = make_request<admin::v1::SalvageVolumeRequest>("source");
    request.set_target_name(target_name);
    return request;
  }

  ErrorCode salvage_volume(const std::string& target_name = "copy") {
    return run_command(&Manager::salvage_volume, make_salvage(target_name)).get_status().get_code();
  }

  void interrupt_salvage_after(std::uint64_t block) {
    const auto call = cluster->call_manager(&Manager::salvage_volume, make_salvage(), kTimeout);
    ASSERT_TRUE(simulator.run_until(
        [&] {
          const KeyValue entry = cluster->get_metadata_server().read_key("names/copy");
          return parse_record<proto::NameRecord>(entry)->salvage().verified_block_count() > block;
        },
        kTimeout));
    restart_managers();
  }

  // The source's hosts return, change it, and are lost again.
  void change_source(const std::vector<SimulatedNode*>& hosts) {
    for (SimulatedNode* host : hosts) {
      cluster->start_node(*host);
    }
    simulator.run_for(10s);
    attach_volume("source", "host0");
    EXPECT_EQ(read_blocks("source", kDirtyRange), 200);
    write_blocks("source", {3, 1}, 0);
    write_blocks("source", {2041, 1}, 201);
    apply_command(&Manager::destage_volume, "source");
    write_blocks("source", {5, 1}, 202);
    lose_both_copies("source");
  }

  // Changes one sector of the block on every storage node.
  void tear_block(std::uint64_t block) {
    std::vector expected(kBlockSize, static_cast<std::byte>(std::exchange(values.at(block), 0)));
    ciphers.begin()->second.encrypt_blocks(block, expected, expected);
    for (const SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
      SimulatedDevice& device = *node->devices.front();
      for (const std::uint64_t index : device.get_written_blocks()) {
        const Buffer actual = device.get_contents(index * kBlockSize, kBlockSize);
        if (std::ranges::equal(actual.get_bytes(), expected)) {
          device.corrupt_bytes(index * kBlockSize, 512);
        }
      }
    }
  }

  void expect_complete_copy() {
    const admin::v1::Volume volume = apply_command(&Manager::show_volume, "copy");
    EXPECT_EQ(volume.state(), "detached");
    EXPECT_EQ(volume.salvaged_from(), "source");
    attach_volume("copy", find_running_host());
    for (const auto& [block, value] : values) {
      EXPECT_EQ(read_blocks("copy", {block, 1}), value) << "block=" << block;
    }
    write_blocks("copy", {3, 2}, 203);
    apply_command(&Manager::destage_volume, "copy");
  }

  std::map<std::uint32_t, BlockCipher> ciphers;
  std::map<std::uint64_t, int> values{{kDirtyRange.first, 0}};  // Expected in the copy, by block.
};

TEST_F(SalvageTest, CopiesOnlyRefusedVolumeToNewName) {
  EXPECT_EQ(salvage_volume(), ErrorCode::kFailedPrecondition);
  lose_both_copies("source");
  EXPECT_EQ(salvage_volume("source"), ErrorCode::kAlreadyExists);
  EXPECT_EQ(salvage_volume("a/b"), ErrorCode::kInvalidArgument);
  ASSERT_EQ(salvage_volume(), ErrorCode::kOk);
  EXPECT_EQ(salvage_volume(), ErrorCode::kOk);
  expect_complete_copy();
  EXPECT_EQ(salvage_volume(), ErrorCode::kAlreadyExists);
}

TEST_F(SalvageTest, ServedVolumeIsCopiedWithItsDirtyDataAfterAnAcceptedLoss) {
  SimulatedMetadataServer& server = cluster->get_metadata_server();
  proto::ClusterRecord record = *parse_record<proto::ClusterRecord>(server.read_key("cluster"));
  record.set_abandon_count(1);
  ASSERT_TRUE(server.commit({.mutations = {{"cluster", record.SerializeAsString()}}}).is_ok());
  tear_block(2050);
  ASSERT_EQ(salvage_volume(), ErrorCode::kOk);
  values[kDirtyRange.first] = 200;
  expect_complete_copy();
}

TEST_F(SalvageTest, CopyOutlivesItsRefusedSourceAndFreesItsSpace) {
  lose_both_copies("source");
  ASSERT_EQ(salvage_volume(), ErrorCode::kOk);
  // It takes effect, although it cannot fence the lost host.
  EXPECT_FALSE(
      run_command(&Manager::detach_volume, make_request<admin::v1::DetachVolumeRequest>("source"))
          .is_ok());
  delete_volume("source");
  simulator.run_for(60s);
  expect_complete_copy();
  delete_volume("copy");
  expect_nothing_leaked();
}

TEST_F(SalvageTest, CompleteCopyOfEarlierContentsIsRejectedAndKept) {
  const std::vector<SimulatedNode*> hosts = lose_both_copies("source");
  ASSERT_EQ(salvage_volume(), ErrorCode::kOk);
  change_source(hosts);
  EXPECT_EQ(salvage_volume(), ErrorCode::kAlreadyExists);
  expect_complete_copy();
}

TEST_F(SalvageTest, ResumedCopyHasTheWritesAndDiscardsSinceItsInterruption) {
  const std::vector<SimulatedNode*> hosts = lose_both_copies("source");
  interrupt_salvage_after(2079);
  change_source(hosts);
  ASSERT_EQ(salvage_volume(), ErrorCode::kOk);
  values[3] = 0;
  values[kDirtyRange.first] = 200;
  values[2041] = 201;
  expect_complete_copy();
}

TEST_F(SalvageTest, AttachedTargetWithOlderNameRecordIsNeverOverwritten) {
  lose_both_copies("source");
  interrupt_salvage_after(3);
  SimulatedMetadataServer& server = cluster->get_metadata_server();
  const KeyValue older_name = server.read_key("names/copy");
  ASSERT_EQ(salvage_volume(), ErrorCode::kOk);
  expect_complete_copy();
  ASSERT_TRUE(server.commit({.mutations = {{older_name.key, older_name.value}}}).is_ok());
  EXPECT_EQ(apply_command(&Manager::show_volume, "copy").state(), "attached");
  EXPECT_EQ(salvage_volume(), ErrorCode::kAlreadyExists);
  EXPECT_EQ(read_blocks("copy", {3, 2}), 203);
}

TEST_F(SalvageTest, InterruptedCopyCannotBeAttachedAndResumes) {
  lose_both_copies("source");
  interrupt_salvage_after(2079);
  EXPECT_EQ(apply_command(&Manager::show_volume, "copy").state(), "salvaging");
  EXPECT_EQ(try_attach_volume("copy", find_running_host()).get_code(),
            ErrorCode::kFailedPrecondition);
  const std::uint64_t resumed_count = get_probe_counter("manager.salvage_resumed");
  ASSERT_EQ(salvage_volume(), ErrorCode::kOk);
  EXPECT_GT(get_probe_counter("manager.salvage_resumed"), resumed_count);
  expect_complete_copy();
}

TEST_F(SalvageTest, TornBlocksBecomeZeroesAndAreListedOnceDespiteInterruptions) {
  // The second range spans two batches.
  for (const std::uint64_t block : {3U, 2050U, 2051U, 300'007U}) {
    tear_block(block);
  }
  lose_both_copies("source");
  for (const std::uint64_t block : {3U, 2051U, 300'000U}) {
    interrupt_salvage_after(block);
  }
  const Result<admin::v1::Volume> result = run_command(&Manager::salvage_volume, make_salvage());
  ASSERT_OK(result.get_status());
  for (const admin::v1::Volume& volume : {*result, apply_command(&Manager::show_volume, "copy")}) {
    std::vector<BlockRange> ranges;
    for (const admin::v1::UnreadableRange& range : volume.unreadable_ranges()) {
      ranges.push_back({range.offset_bytes() / kBlockSize, range.size_bytes() / kBlockSize});
    }
    EXPECT_EQ(ranges, (std::vector<BlockRange>{{3, 1}, {2050, 2}, {300'007, 1}}));
    EXPECT_EQ(volume.unreadable_bytes(), 4 * kBlockSize);
  }
  // The copy then stops depending on the damaged stripes.
  simulator.run_for(60s);
  EXPECT_FALSE(read_volume_records(*cluster).back().has_parent());
  expect_complete_copy();
}

}  // namespace
}  // namespace twinblk
