#include "backend/chunk/client/replicated_backend.h"
#include "base/probe.h"
#include "manager/test_fixture.h"

namespace twinblk {
namespace {

class SalvageTest : public ManagerTest {
 protected:
  static constexpr std::array<BlockRange, 4> kWrittenRanges{
      {{3, 1}, {2040, 40}, {300'000, 8}, {4 * kGiB / kBlockSize - 1, 1}}};

  SalvageTest() {
    start_storage_nodes(3);
    source_id = create_served_volume("source");
    source = open_volume(source_id);
    for (const BlockRange range : kWrittenRanges) {
      EXPECT_TRUE(wait_for(source->write({make_extent(range)})).is_ok());
    }
  }

  static Extent make_extent(BlockRange range) {
    Buffer bytes = Buffer::allocate(range.get_size_bytes());
    RandomSource random(range.first);
    std::ranges::generate(bytes.get_mutable_bytes(),
                          [&] { return static_cast<std::byte>(random.generate()); });
    return {range, BlockData::from_bytes(bytes)};
  }

  std::unique_ptr<BackendVolume> open_volume(std::uint64_t volume_id) {
    return wait_for(
        backend->open_volume(VolumeId{volume_id}, Epoch{read_record(volume_id).epoch()}));
  }

  Future<Result<api::Volume>> start_salvage(const std::string& target_name = "copy") {
    auto request = make_named_request<api::SalvageVolumeRequest>("source");
    request.set_target_name(target_name);
    return get_manager().salvage_volume(request, kTestTimeout);
  }

  void interrupt_salvage_at(std::uint64_t batch_first_block) {
    const auto salvage = start_salvage();
    ASSERT_TRUE(simulator.run_until([&] {
      const auto name = parse_record<proto::NameRecord>(server.read_key("names/copy"));
      return name->salvage().batch_first_block() == batch_first_block;
    }));
  }

  void lose_both_copies() {
    hosts.erase(0);
    hosts.erase(1);
  }

  // Changes one sector of the block on every storage node.
  void tear_block(BlockRange written_range, std::uint64_t block) {
    const Buffer expected =
        make_extent(written_range).data.get_slice(block - written_range.first, 1).bytes;
    for (const auto& node : storage_nodes) {
      for (const std::uint64_t index : node->device.get_written_blocks()) {
        const Buffer actual = node->device.get_contents(index * kBlockSize, kBlockSize);
        if (std::ranges::equal(actual.get_bytes(), expected.get_bytes())) {
          node->device.corrupt_bytes(index * kBlockSize, kSectorSize);
        }
      }
    }
  }

  static std::vector<BlockRange> get_unreadable_ranges(const api::Volume& volume) {
    std::vector<BlockRange> ranges;
    for (const api::UnreadableRange& range : volume.unreadable_ranges()) {
      ranges.push_back({range.offset_bytes() / kBlockSize, range.size_bytes() / kBlockSize});
    }
    return ranges;
  }

  void expect_complete_copy(const api::Volume& volume) {
    EXPECT_EQ(volume.state(), "detached");
    EXPECT_EQ(volume.salvaged_from(), "source");
    ASSERT_TRUE(wait_for(start_attach("copy", "host2")).is_ok());
    const auto copy = open_volume(volume.id());
    for (const BlockRange range : kWrittenRanges) {
      const Result<std::vector<Extent>> extents = wait_for(copy->read(range));
      BlockChecksums checksums;
      for (const Extent& extent : *extents) {
        checksums.insert(checksums.end(), extent.data.checksums.begin(),
                         extent.data.checksums.end());
      }
      EXPECT_EQ(checksums, make_extent(range).data.checksums);
    }
    EXPECT_TRUE(wait_for(copy->read({4, 1}))->at(0).is_zero());
    EXPECT_TRUE(wait_for(copy->write({make_extent({3, 2})})).is_ok());
  }

  std::unique_ptr<Backend> backend =
      create_replicated_backend(hosts[2]->loop, hosts[2]->rpc_client, hosts[2]->client);
  std::uint64_t source_id = 0;
  std::unique_ptr<BackendVolume> source;
};

TEST_F(SalvageTest, CopiesOnlyRefusedVolumeToNewName) {
  EXPECT_EQ(get_code(wait_for(start_salvage())), ErrorCode::kFailedPrecondition);
  lose_both_copies();
  EXPECT_EQ(get_code(wait_for(start_salvage("source"))), ErrorCode::kAlreadyExists);
  EXPECT_EQ(get_code(wait_for(start_salvage("a/b"))), ErrorCode::kInvalidArgument);
  const api::Volume copy = *wait_for(start_salvage());
  EXPECT_TRUE(wait_for(start_salvage()).is_ok());
  expect_complete_copy(copy);
  EXPECT_EQ(get_code(wait_for(start_salvage())), ErrorCode::kAlreadyExists);
}

TEST_F(SalvageTest, CompleteCopyOfEarlierContentsIsRejectedAndKept) {
  lose_both_copies();
  const api::Volume copy = *wait_for(start_salvage());
  ASSERT_TRUE(wait_for(source->write({make_extent({2041, 1})})).is_ok());
  EXPECT_EQ(get_code(wait_for(start_salvage())), ErrorCode::kAlreadyExists);
  expect_complete_copy(copy);
}

TEST_F(SalvageTest, ResumedCopyHasTheWritesAndDiscardsSinceItsInterruption) {
  lose_both_copies();
  interrupt_salvage_at(300'000);
  const Extent rewritten = make_extent({2041, 1});
  ASSERT_TRUE(wait_for(source->write({{{3, 1}}, rewritten})).is_ok());
  const auto copy = open_volume(wait_for(start_salvage())->id());
  EXPECT_TRUE(wait_for(copy->read({3, 1}))->at(0).is_zero());
  EXPECT_EQ(wait_for(copy->read(rewritten.range))->at(0).data.checksums, rewritten.data.checksums);
}

TEST_F(SalvageTest, AttachedTargetWithOlderNameRecordIsNeverOverwritten) {
  lose_both_copies();
  interrupt_salvage_at(3);
  const KeyValue older_name = server.read_key("names/copy");
  const api::Volume volume = *wait_for(start_salvage());
  expect_complete_copy(volume);
  ASSERT_TRUE(server.commit({.mutations = {{older_name.key, older_name.value}}}).is_ok());
  EXPECT_EQ(run_command(&Manager::show_volume, "copy")->state(), "attached");
  EXPECT_EQ(get_code(wait_for(start_salvage())), ErrorCode::kAlreadyExists);
  EXPECT_FALSE(wait_for(open_volume(volume.id())->read({4, 1}))->at(0).is_zero());
}

TEST_F(SalvageTest, InterruptedCopyCannotBeAttachedAndResumes) {
  lose_both_copies();
  {
    const auto salvage = start_salvage();
    ASSERT_TRUE(simulator.run_until([&] {
      const auto name = *parse_record<proto::NameRecord>(server.read_key("names/copy"));
      return name.salvage().batch_first_block() > 2040;
    }));
  }
  restart_manager();
  EXPECT_EQ(run_command(&Manager::show_volume, "copy")->state(), "salvaging");
  EXPECT_EQ(get_code(wait_for(start_attach("copy", "host2"))), ErrorCode::kFailedPrecondition);
  expect_complete_copy(*wait_for(start_salvage()));
  EXPECT_GT(get_probe_counts()["manager.salvage_resumed"], 0U);
}

TEST_F(SalvageTest, TornBlocksBecomeZeroesAndAreListedOnceDespiteInterruptions) {
  // The second range spans two batches.
  const std::vector<BlockRange> torn_ranges{{3, 1}, {2050, 2}, {300'007, 1}};
  for (std::size_t index = 0; index < torn_ranges.size(); ++index) {
    for (std::uint64_t offset = 0; offset < torn_ranges[index].count; ++offset) {
      tear_block(kWrittenRanges.at(index), torn_ranges[index].first + offset);
    }
  }
  lose_both_copies();
  for (const std::uint64_t batch_first_block : {3U, 2051U, 300'000U}) {
    interrupt_salvage_at(batch_first_block);
    restart_manager();
  }
  const Result<api::Volume> volume = wait_for(start_salvage());
  ASSERT_TRUE(volume.is_ok()) << volume.get_status().get_message();
  EXPECT_EQ(volume->state(), "detached");
  EXPECT_EQ(volume->unreadable_bytes(), 4 * kBlockSize);
  EXPECT_EQ(get_unreadable_ranges(*volume), torn_ranges);
  EXPECT_EQ(get_unreadable_ranges(*run_command(&Manager::show_volume, "copy")), torn_ranges);

  const auto copy = open_volume(volume->id());
  for (const BlockRange range : kWrittenRanges) {
    const BlockChecksums checksums = make_extent(range).data.checksums;
    for (std::uint64_t offset = 0; offset < range.count; ++offset) {
      const BlockRange block{range.first + offset, 1};
      const bool is_torn =
          std::ranges::any_of(torn_ranges, [&](BlockRange torn) { return torn.overlaps(block); });
      EXPECT_EQ(wait_for(copy->read(block))->at(0).data.checksums,
                is_torn ? BlockChecksums() : BlockChecksums{checksums[offset]});
    }
  }
}

}  // namespace
}  // namespace twinblk
