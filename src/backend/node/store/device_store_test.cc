#include <gmock/gmock.h>

#include "backend/node/scrub.h"
#include "backend/node/store/device_store_fixture.h"
#include "base/probe.h"

namespace twinblk::stripe {
namespace {

using namespace std::chrono_literals;
using enum ErrorCode;

class DeviceStoreTest : public testing::Test, protected StoreFixture {
 protected:
  void SetUp() override { ASSERT_TRUE(restart_store().is_ok()); }

  // Returns the page count that was written.
  std::uint64_t fill_drive(std::uint32_t page_count, SpaceClass space_class) {
    const std::uint64_t first_counter = next_counter;
    while (write_unit(next_counter, page_count, space_class) == kOk) {
      ++next_counter;
    }
    return (next_counter - first_counter) * page_count;
  }
  ErrorCode write_record(const std::string& key, const std::string& value) {
    return wait_for(store->write_records({{key, value}})).get_code();
  }
  ErrorCode delete_units(std::uint64_t step) {
    std::vector<StripeId> stripe_ids;
    for (std::uint64_t counter = 0; counter < next_counter; counter += step) {
      stripe_ids.push_back(make_id(counter));
    }
    return wait_for(store->delete_units(stripe_ids)).get_code();
  }

  std::uint64_t next_counter = 0;
};

TEST_F(DeviceStoreTest, ConcurrentUnitsShareSyncsAndBlockReadIsOneOperation) {
  const DeviceCounters before = device.get_counters();
  device.get_options().sync_latency = 2ms;
  std::vector<Future<Status>> writes;
  for (; next_counter < 16; ++next_counter) {
    writes.push_back(start_write(next_counter, 128));
  }
  for (Future<Status>& write : writes) {
    EXPECT_TRUE(simulator.run_until_ready(write).is_ok());
  }
  const std::uint64_t sync_count = device.get_counters().sync_count - before.sync_count;
  EXPECT_LE(sync_count, 3);
  EXPECT_EQ(device.get_counters().write_count - before.write_count, 16 + sync_count);
  const Result<Buffer> page = wait_for(store->read_pages(make_id(5), 77, 1, loop.get_time()));
  EXPECT_EQ(compute_block_checksum(page->get_bytes()), make_pages(5, 128).checksums[77]);
  EXPECT_EQ(device.get_counters().read_count - before.read_count, 1);
  EXPECT_EQ(device.get_counters().read_bytes - before.read_bytes, kBlockSize);
}

TEST_F(DeviceStoreTest, UnitIsImmutableAndItsChecksumsAreVerified) {
  EXPECT_EQ(write_unit(1, 4), kOk);
  EXPECT_EQ(write_unit(1, 4), kOk);
  EXPECT_EQ(write_unit(1, 5), kAlreadyExists);
  EXPECT_EQ(wait_for(store->write_unit(make_unit(2, 4), {make_pages(2, 4).bytes},
                                       make_pages(3, 4).checksums, {}, loop.get_time()))
                .get_code(),
            kCorruption);
  EXPECT_EQ(store->get_index().get_page_count(), 4);
}

TEST_F(DeviceStoreTest, ScrubMarksDamagedUnitsUntilTheyAreRewritten) {
  fill_drive(128, SpaceClass::kDestage);
  device.corrupt_bytes((get_first_page(3) + 9) * kBlockSize);
  device.make_block_unreadable(get_first_page(6) + 127);
  {
    const Future<> scrub = scrub_drive(loop, *store, 60s);
    simulator.run_for(60s);
  }
  ASSERT_TRUE(restart_store().is_ok());
  for (std::uint64_t counter = 0; counter < next_counter; ++counter) {
    EXPECT_EQ(store->find_unit(make_id(counter)).value_or(UnitDescriptor()).is_damaged,
              counter == 3 || counter == 6);
  }
  EXPECT_EQ(verify_unit(3, 128), kCorruption);
  EXPECT_EQ(write_unit(3, 128, SpaceClass::kRepair), kOk);
  EXPECT_EQ(verify_unit(3, 128), kOk);
}

TEST_F(DeviceStoreTest, ScrubPassesWriterThatAddsUnitsFasterThanItReads) {
  // Multiples of 12 share a volume and a group, and the counter 4 follows them in that group.
  ASSERT_EQ(write_unit(4, 1), kOk);
  ASSERT_EQ(write_unit(0, 64), kOk);
  device.corrupt_bytes(get_first_page(4) * kBlockSize);
  const Future<> scrub = scrub_drive(loop, *store, 60s);
  for (std::uint64_t counter = 12; counter <= 720; counter += 12) {
    ASSERT_EQ(write_unit(counter, 64), kOk);
    ASSERT_TRUE(wait_for(store->delete_units({make_id(counter - 12)})).is_ok());
    simulator.run_for(1s);
  }
  EXPECT_EQ(store->get_group_summaries().at(GroupId{1}).damaged_unit_count, 1);
}

TEST(FullLogTest, FullIndexAndRecordsLeaveSpaceForCheckpointsAndDeletions) {
  StoreFixture drive(64 * kMiB);
  ASSERT_TRUE(drive.restart_store().is_ok());
  std::vector<StripeId> stripe_ids;
  for (const SpaceClass space_class : {SpaceClass::kRepair, SpaceClass::kReserved}) {
    while (drive.write_unit(stripe_ids.size(), 1, space_class) == kOk) {
      stripe_ids.push_back(StoreFixture::make_id(stripe_ids.size()));
    }
  }
  EXPECT_EQ(stripe_ids.size(),
            divide_rounding_up(256 * kFramePageBodyBytes * 3 / 8, count_unit_bytes(1, 1)));
  EXPECT_EQ(drive.store->get_available_bytes(), 0);
  const auto write_record = [&drive](const char* key, std::size_t size_bytes) {
    return drive.wait_for(drive.store->write_records({{key, std::string(size_bytes, 'x')}}))
        .get_code();
  };
  EXPECT_EQ(write_record("a", 64'000), kOk);
  EXPECT_EQ(write_record("b", 64'000), kNoSpace);
  EXPECT_EQ(write_record("b", 1), kOk);
  EXPECT_EQ(write_record("b", 70'000), kInvalidArgument);
  for (std::size_t count = 0; count < 200; ++count) {
    ASSERT_EQ(write_record("b", count % 3 == 0 ? 64'000 : 16'000), kOk);
    if (count % 7 == 0) {
      ASSERT_TRUE(drive.restart_store().is_ok());
    }
  }
  EXPECT_EQ(drive.store->get_index().get_unit_count(), stripe_ids.size());
  EXPECT_TRUE(drive.wait_for(drive.store->delete_units(stripe_ids)).is_ok());
  EXPECT_GT(drive.store->get_available_bytes(), 48 * kMiB);
}

TEST_F(DeviceStoreTest, EachSpaceClassHasItsOwnReserveAndFullDriveCanBeEmptied) {
  const std::uint64_t initial_bytes = store->get_available_bytes();
  EXPECT_GT(fill_drive(4, SpaceClass::kDestage), initial_bytes / kBlockSize - 4);
  EXPECT_NEAR(static_cast<double>(fill_drive(4, SpaceClass::kReserved)), 3580 / 8.0, 8);
  EXPECT_NEAR(static_cast<double>(fill_drive(4, SpaceClass::kRepair)), 3580 / 16.0, 8);
  fill_drive(1, SpaceClass::kRepair);
  fill_drive(1, SpaceClass::kReserved);
  for (int count = 0; count < 400; ++count) {
    ASSERT_EQ(write_record("root", std::to_string(count)), kOk);
  }
  EXPECT_EQ(delete_units(1), kOk);
  EXPECT_EQ(store->get_available_bytes(), initial_bytes);
}

TEST_F(DeviceStoreTest, RepairLeavesAMarginForDestageAndTheReserveOfCommits) {
  fill_drive(4, SpaceClass::kRepair);
  EXPECT_NEAR(static_cast<double>(fill_drive(4, SpaceClass::kDestage)), 3580 / 8.0, 8);
  fill_drive(1, SpaceClass::kDestage);
  ASSERT_TRUE(restart_store().is_ok());
  EXPECT_EQ(fill_drive(4, SpaceClass::kRepair), 0);
  EXPECT_NEAR(static_cast<double>(fill_drive(4, SpaceClass::kReserved)), 3580 / 8.0, 8);
}

TEST_F(DeviceStoreTest, RepairLeavesTheMarginAfterARestart) {
  fill_drive(4, SpaceClass::kRepair);
  ASSERT_TRUE(restart_store().is_ok());
  EXPECT_EQ(fill_drive(4, SpaceClass::kRepair), 0);
  EXPECT_NEAR(static_cast<double>(fill_drive(4, SpaceClass::kDestage)), 3580 / 8.0, 8);
  EXPECT_NEAR(static_cast<double>(fill_drive(4, SpaceClass::kReserved)), 3580 / 8.0, 8);
}

TEST_F(DeviceStoreTest, LargestUnitFitsInSinglePageHoles) {
  fill_drive(1, SpaceClass::kReserved);
  EXPECT_EQ(delete_units(2), kOk);
  EXPECT_EQ(write_unit(next_counter, kMaxStripePageCount, SpaceClass::kReserved), kOk);
  EXPECT_GT(store->get_index().get_extent_count(), store->get_index().get_unit_count() + 500);
  ASSERT_TRUE(restart_store().is_ok());
  EXPECT_EQ(verify_unit(next_counter, kMaxStripePageCount), kOk);
}

TEST_F(DeviceStoreTest, DeletionShrinksSparseFileEvenIfItsFileSystemIsFull) {
  device.get_options().file_system_bytes = 8 * kMiB;
  EXPECT_LT(fill_drive(64, SpaceClass::kDestage) * kBlockSize, 7 * kMiB);
  device.get_options().file_system_bytes = device.get_written_blocks().size() * kBlockSize;
  EXPECT_EQ(write_unit(next_counter, 1, SpaceClass::kReserved), kNoSpace);
  EXPECT_EQ(delete_units(1), kOk);
  simulator.run_for(10s);
  EXPECT_LT(device.get_written_blocks().size(), 100);
  EXPECT_EQ(write_unit(next_counter, 64), kOk);
}

TEST_F(DeviceStoreTest, DeletionDiscardsItsUnitsFirstIfTheLogHasNoAllocatedPage) {
  for (; next_counter < kPreallocatedLogPageCount; ++next_counter) {
    ASSERT_EQ(write_unit(next_counter, 64), kOk);
  }
  ASSERT_TRUE(wait_for(device.discard(2 * kBlockSize, kMiB)).is_ok());  // The unused half.
  device.get_options().file_system_bytes = device.get_written_blocks().size() * kBlockSize;
  EXPECT_EQ(delete_units(1), kOk);
  EXPECT_GT(get_probe_counts()["drive.discarded_before_deletion"], 0);
}

TEST_F(DeviceStoreTest, DriveWithAHoleInItsLastFrameOpensOnAFullFileSystem) {
  ASSERT_EQ(write_record("root", "value"), kOk);
  SimulatedDevice::Snapshot snapshot = device.take_snapshot();
  snapshot.erase(2 + 256 + 3);  // Of the second frame in the log's second half.
  store.reset();
  device.restore_snapshot(snapshot);
  device.get_options().file_system_bytes = 0;
  const std::uint64_t repair_count = get_probe_counts()["drive.metadata_page_repaired"];
  ASSERT_TRUE(restart_store().is_ok());
  EXPECT_EQ(store->get_records().at("root"), "value");
  EXPECT_GT(get_probe_counts()["drive.metadata_page_repaired"], repair_count);
}

TEST_F(DeviceStoreTest, AnyOneDamagedMetadataPageIsRepaired) {
  for (; next_counter < 3; ++next_counter) {
    ASSERT_EQ(write_unit(next_counter, 1), kOk);
    ASSERT_EQ(write_record("root", std::string(next_counter * 5000, 'x')), kOk);
  }
  SimulatedDevice::Snapshot snapshot = device.take_snapshot();
  // The preallocated pages hold no metadata.
  absl::erase_if(snapshot, [](const auto& page) {
    return std::ranges::count(page.second.get_bytes(), std::byte{0}) == kBlockSize;
  });
  for (std::uint64_t page = 0; page < get_first_page(0); page += page == 30 ? 480 : 1) {
    for (const bool is_unreadable : {false, true}) {
      SCOPED_TRACE(fmt::format("page={} is_unreadable={}", page, is_unreadable));
      StoreFixture copy;
      copy.device.restore_snapshot(snapshot);
      // The second page shows that the first was rewritten.
      for (const std::uint64_t damaged_page : {page, page ^ 1}) {
        if (is_unreadable && snapshot.contains(damaged_page)) {
          copy.device.make_block_unreadable(damaged_page);
        } else if (snapshot.contains(damaged_page)) {
          copy.device.corrupt_bytes(damaged_page * kBlockSize + 20);
        }
        ASSERT_TRUE(copy.restart_store().is_ok());
        EXPECT_EQ(copy.store->get_records(), store->get_records());
        EXPECT_EQ(copy.store->list_units({}, 9), store->list_units({}, 9));
      }
    }
  }
  for (const auto& [page, bytes] : snapshot) {
    if (page >= 258 && page < get_first_page(0)) {
      device.corrupt_bytes(page * kBlockSize + 20);
      ASSERT_TRUE(restart_store().is_ok()) << page;
      EXPECT_EQ(store->get_records().at("root").size(), 10000);
      EXPECT_EQ(store->get_index().get_unit_count(), 3);
    }
  }
}

TEST_F(DeviceStoreTest, LostFrameFailsTheDriveInsteadOfShowingOlderRecords) {
  ASSERT_EQ(write_record("root", "old"), kOk);
  const std::uint64_t first_page = 2 + 256 + 4;  // The third frame in the log's second half.
  ASSERT_EQ(write_record("root", "new"), kOk);
  ASSERT_EQ(write_record("other", "value"), kOk);
  device.corrupt_bytes(first_page * kBlockSize, 2 * kBlockSize);
  EXPECT_EQ(restart_store().get_code(), kCorruption);
}

TEST_F(DeviceStoreTest, ReadOfUnitThatIsDeletedMeanwhileReturnsNoOtherPages) {
  ASSERT_EQ(write_unit(next_counter++, 1), kOk);
  device.get_options().min_latency = device.get_options().max_latency = 100ms;
  Future<Result<Buffer>> read = store->read_pages(make_id(0), 0, 1, loop.get_time());
  simulator.run_for(1ms);
  device.get_options() = {};
  ASSERT_EQ(delete_units(1), kOk);
  ASSERT_EQ(write_unit(1, 1), kOk);
  EXPECT_EQ(simulator.run_until_ready(read).get_status().get_code(), kNotFound);
}

TEST_F(DeviceStoreTest, FailedSyncFailsTheDrive) {
  device.get_options().sync_error_probability = 1;
  EXPECT_EQ(write_unit(1, 1), kIoError);
  EXPECT_EQ(store->get_failure().get_code(), kIoError);
  EXPECT_FALSE(store->find_unit(make_id(1)));
}

TEST_F(DeviceStoreTest, StoreStartsInScatteredSlotsAndGainsTheReleasedOnes) {
  std::vector<BlockRange> excluded;
  for (std::uint64_t page = 2; page < 4000; page += 200) {
    excluded.push_back({page, 100});
  }
  store.reset();
  device.wipe_contents();
  store = *wait_for(DeviceStore::format_store(loop, device, excluded, {{"chunks", "frozen"}}));
  fill_drive(32, SpaceClass::kDestage);
  ASSERT_TRUE(restart_store().is_ok());
  for (const std::uint64_t page : device.get_written_blocks()) {
    ASSERT_TRUE(page < 2 || page > 3902 || (page - 2) % 200 >= 100) << page;
  }
  ASSERT_TRUE(wait_for(store->release_pages({2, 1000})).is_ok());
  store->request_metadata_rewrite();
  simulator.run_for(1s);
  ASSERT_TRUE(restart_store().is_ok());
  EXPECT_NEAR(static_cast<double>(fill_drive(32, SpaceClass::kDestage)), 500, 32);
  EXPECT_EQ(store->get_records().at("chunks"), "frozen");
}

TEST_F(DeviceStoreTest, DeviceOfTheReplicatedBackendIsRefused) {
  store.reset();
  device.wipe_contents();
  Buffer page = Buffer::allocate_zeroed(kBlockSize);
  std::memcpy(page.get_mutable_bytes().data(), "TKBSTORE", 8);
  ASSERT_TRUE(wait_for(device.write(0, {page}, Durability::kSynced)).is_ok());
  EXPECT_THAT(std::string(restart_store().get_message()), testing::HasSubstr("replicated backend"));
  EXPECT_THAT(device.get_written_blocks(), testing::ElementsAre(0));
}

// Damage to several pages may fail the drive or cut its last frames, but invents nothing.
TEST_F(DeviceStoreTest, MutatedMetadataPagesGiveAnErrorOrAnEarlierState) {
  for (; next_counter < 8; ++next_counter) {
    ASSERT_EQ(write_unit(next_counter, 1), kOk);
  }
  const SimulatedDevice::Snapshot snapshot = device.take_snapshot();
  const std::vector<std::uint64_t> pages = device.get_written_blocks();
  RandomSource& random = simulator.get_random();
  int error_count = 0;
  for (int count = 0; count < 500; ++count) {
    SimulatedDevice::Snapshot mutated = snapshot;
    for (int mutation = 0; mutation < 5; ++mutation) {
      Buffer page = Buffer::copy_from(snapshot.at(random.choose_element(pages)).get_bytes());
      page.get_mutable_bytes()[random.generate_below(80)] ^= std::byte(random.generate_below(2));
      mutated[random.choose_element(pages)] = page;
    }
    store.reset();
    device.restore_snapshot(mutated);
    if (!restart_store().is_ok()) {
      ++error_count;
      continue;
    }
    ASSERT_GE(store->get_index().get_unit_count(), 5);
    for (const UnitDescriptor& unit : store->list_units({}, 9)) {
      ASSERT_EQ(unit, make_unit(unit.stripe_id.counter, 1));
      ASSERT_THAT(verify_unit(unit.stripe_id.counter, 1), testing::AnyOf(kOk, kCorruption));
    }
  }
  EXPECT_THAT(error_count, testing::AllOf(testing::Gt(10), testing::Lt(490)));
}

TEST_F(DeviceStoreTest, ChecksummedSuperblockAndLayoutWithRandomFieldsAreValidated) {
  ASSERT_EQ(write_unit(1, 1), kOk);
  const SimulatedDevice::Snapshot snapshot = device.take_snapshot();
  const DriveSuperblock original = *decode_superblocks(device.get_contents(0, 2 * kBlockSize));
  RandomSource& random = simulator.get_random();
  int error_count = 0;
  for (int count = 0; count < 1000; ++count) {
    DriveSuperblock superblock = original;
    std::array<BlockRange, 2> extents{{{2, 300}, {302, 212}}};
    const std::array fields{&superblock.page_count,
                            &superblock.layout_frame.first,
                            &superblock.layout_frame.count,
                            &superblock.generation,
                            &superblock.first_sequence,
                            &extents[0].first,
                            &extents[0].count,
                            &extents[1].first,
                            &extents[1].count};
    *random.choose_element(fields) = random.generate() >> random.generate_below(64);
    std::string layout;
    for (const BlockRange& extent : extents) {
      append_object(layout, EncodedExtent::encode(extent));
    }
    const Buffer frame = encode_frame({original.salt}, 1, layout);
    SimulatedDevice::Snapshot mutated = snapshot;
    for (std::uint64_t index = 0; index < 2; ++index) {
      mutated[index] = encode_superblock(superblock);
      mutated[original.layout_frame.first + index] =
          frame.get_slice(index * kBlockSize, kBlockSize);
    }
    store.reset();
    device.restore_snapshot(mutated);
    if (restart_store().is_ok()) {
      ASSERT_EQ(verify_unit(1, 1), kOk);
    } else {
      ++error_count;
    }
  }
  EXPECT_THAT(error_count, testing::AllOf(testing::Gt(800), testing::Lt(1000)));
}

// A correctly checksummed frame may still hold anything.
TEST(DriveStateTest, MutatedOperationsAreAppliedOrRejected) {
  std::string seed;
  encode_new_unit({StoreFixture::make_unit(1, 3), 5, {{10, 1}, {20, 2}}}, seed);
  encode_unit_damage({StoreFixture::make_unit(1, 3), 5, {{10, 1}}}, true, seed);
  encode_record_update("key", "value", seed);
  encode_page_exclusion({30, 10}, seed);
  encode_page_release({32, 3}, seed);
  encode_unit_deletion(StoreFixture::make_id(2), seed);
  seed += DriveState(100).take_checkpoint_slice(1);
  RandomSource random(1);
  int rejected_count = 0;
  for (int count = 0; count < 20000; ++count) {
    DriveState state(100);
    std::string input = seed + seed.substr(0, random.generate_below(2) * random.generate_below(99));
    for (int mutation = 0; mutation < 3; ++mutation) {
      random.choose_element(input) =
          static_cast<char>(random.generate() >> random.generate_below(64));
    }
    OperationEffects effects;
    if (!state.apply_operations(input, effects).is_ok() || !state.find_free_pages({}).is_ok()) {
      ++rejected_count;
      continue;
    }
    DriveState copy(100);
    for (state.start_checkpoint(); !state.is_checkpoint_complete();) {
      ASSERT_TRUE(copy.apply_operations(state.take_checkpoint_slice(1), effects).is_ok());
    }
    ASSERT_EQ(copy.get_records(), state.get_records());
    ASSERT_EQ(copy.get_units().get_group_summaries().size(),
              state.get_units().get_group_summaries().size());
    ASSERT_EQ(copy.find_free_pages({})->get_free_extents(),
              state.find_free_pages({})->get_free_extents());
  }
  EXPECT_THAT(rejected_count, testing::AllOf(testing::Gt(1000), testing::Lt(19000)));
}

}  // namespace
}  // namespace twinblk::stripe
