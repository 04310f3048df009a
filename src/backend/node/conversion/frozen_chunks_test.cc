#include <gmock/gmock.h>

#include <deque>

#include "backend/client/test_cluster.h"
#include "backend/conversion/freeze_record.h"
#include "backend/conversion/legacy_client.h"
#include "backend/conversion/test_store_builder.h"
#include "backend/node/conversion/device_freeze.h"
#include "backend/node/conversion/frozen_chunk_service.h"
#include "backend/node/store/device_store_fixture.h"
#include "support/checkers/targets/target_check.h"

namespace twinblk::conversion {
namespace {

using namespace std::chrono_literals;
using enum ErrorCode;
using stripe::StoreFixture;
using ::testing::ElementsAre;
using Replica = proto::ChunkPlacement::Replica;

constexpr std::uint64_t kSizeBytes = 32 * kMiB;
constexpr Geometry kGeometry{.chunk_block_count = 64, .group_count = 1};
constexpr std::uint64_t kObjectId = 7;

BlockData make_block(char value, BlockChecksumType type = BlockChecksumType::kXxh3) {
  Buffer bytes = Buffer::allocate(kBlockSize);
  std::ranges::fill(bytes.get_mutable_bytes(), static_cast<std::byte>(value));
  return BlockData::from_bytes(bytes, type);
}

// A block of release 0.1.0 that ends in its own CRC32C. Its checksum does not depend on `value`.
BlockData make_weak_block(char value) {
  Buffer block = make_block(value).bytes;
  const std::span<std::byte> body = block.get_mutable_bytes().first(kBlockSize - 4);
  const std::uint32_t checksum = compute_crc32c(body);
  std::memcpy(body.data() + body.size(), &checksum, sizeof(checksum));
  return BlockData::from_bytes(block, BlockChecksumType::kCrc32c);
}

// Three servers with one in-sync replica each, a manager that returns fixed records, and a host.
class FrozenChunksTest : public ::testing::Test {
 protected:
  struct Server {
    Server(FrozenChunksTest& test, int index)
        : name(fmt::format("storage{}", index)),
          builder(kSizeBytes, kGeometry, static_cast<std::uint64_t>(index) + 1),
          device(test.loop, kSizeBytes),
          network(test.fabric, test.loop, {.name = name, .role = "storage"}),
          client(test.loop, network),
          manager(test.loop, client, {{"manager", "manager:1"}}) {}

    void stop_serving() {
      freeing = {};
      rpc_server.reset();
      service.reset();
      drive.reset();
    }

    std::string name;
    TestStoreBuilder builder;
    SimulatedDevice device;
    SimulatedNetwork network;
    RpcClient client;
    ManagerClient manager;
    std::unique_ptr<stripe::DeviceStore> drive;
    std::optional<stripe::ServerContext> context;
    std::unique_ptr<FrozenChunkService> service;
    std::unique_ptr<RpcServer> rpc_server;
    Future<> freeing;
  };

  FrozenChunksTest() {
    map.set_map_id(TestStoreBuilder::kMapId);
    map.set_chunk_size_bytes(kGeometry.chunk_block_count * kBlockSize);
    for (int index = 0; index < 3; ++index) {
      const Server& server = servers.emplace_back(*this, index);
      proto::ChunkPlacement::Shard& shard = *map.add_shards();
      shard.set_node_name(server.name);
      shard.set_format_id(server.builder.superblock.format_id.value());
      Replica& replica = *group.add_replicas();
      replica.set_shard_id(static_cast<std::uint32_t>(index));
      replica.set_state(Replica::IN_SYNC);
    }
    serve_message<proto::GetFreezeRecordRequest>(record);
    serve_message<proto::GetConversionProgressRequest>(progress);
    manager_server.start(*manager_network.listen("manager:1"));
    layer.set_object_id(kObjectId);
    layer.set_block_count(kImageRegionBlockCount);
  }

  template <typename Request, typename Response>
  void serve_message(const Response& body) {
    manager_server.register_method<Request, Response>(
        {"manager", "storage"}, [&body](const PeerIdentity&, const auto&) {
          return Future<Result<Message<Response>>>::make_ready(Message<Response>{body});
        });
  }

  // `values` has one character for each server: '.' omits it, and '0' zeroes the block.
  void write_block(std::uint64_t block, std::uint64_t batch_number, std::string_view values) {
    for (std::size_t index = 0; index < values.size(); ++index) {
      if (values[index] != '.') {
        servers[index].builder.write_block(
            kObjectId, block, {1, batch_number},
            values[index] == '0' ? BlockData() : make_block(values[index]));
      }
    }
  }
  // Writes block 0, with one of `values` on each server, and freezes the servers.
  void freeze_weak_block(std::string_view values) {
    for (std::size_t index = 0; index < values.size(); ++index) {
      servers[index].builder.write_block(kObjectId, 0, {1, 2}, make_weak_block(values[index]));
    }
    write_checkpoints();
    freeze_servers();
    has_weak_blocks = true;
  }
  void write_checkpoints() {
    for (Server& server : servers) {
      server.builder.write_checkpoint();
    }
  }
  static void corrupt_block(Server& server, std::uint64_t block) {
    server.device.corrupt_bytes(server.builder.find_block_offset(kObjectId, block));
  }

  void restart_server(Server& server) {
    server.stop_serving();
    server.device.crash(CrashMode::kPowerLoss);
    server.drive = *simulator.run_until_ready(open_or_freeze_store(loop, server.device));
    server.rpc_server = std::make_unique<RpcServer>(loop);
    server.service =
        std::make_unique<FrozenChunkService>(server.context.emplace(stripe::ServerContext{
            loop, server.client, *server.rpc_server, groups, {}, &server.manager}));
    simulator.run_until_ready(server.service->add_drive(*server.drive));
    server.rpc_server->start(*server.network.listen(server.name + ":1"));
    server.freeing = server.service->free_converted_chunks();
  }

  void record_inventory(int index) {
    const Endpoint endpoint{record.sources(index).node_name(), record.sources(index).address()};
    simulator.run_for(10ms);
    auto call = client.call<proto::FrozenInventory>(endpoint, proto::GetFrozenInventoryRequest(),
                                                    {.timeout = 1s});
    add_inventory(map, index, simulator.run_until_ready(call)->body, record);
  }

  void freeze_servers() {
    record = create_freeze_record(map, /*is_restored=*/false);
    for (Server& server : servers) {
      server.device.restore_snapshot(server.builder.get_pages());
      restart_server(server);
      proto::FreezeRecord::Source& source = *record.add_sources();
      source.set_node_name(server.name);
      source.set_address(server.name + ":1");
      record_inventory(record.sources_size() - 1);
    }
    record.set_is_frozen(true);
    volume = legacy_client->open_legacy_layer(layer);
  }

  // Returns a character for each block as in write_block(), "waiting", or the kind of the error.
  std::string read_blocks(BlockRange range) {
    Future<Result<std::vector<Extent>>> read = volume->read(range);
    if (!simulator.run_until([&read] { return read.is_ready(); }, 10s)) {
      return "waiting";
    }
    if (const Status status = read.get_value().get_status(); !status.is_ok()) {
      return status.get_code() == kNotFound ? "freed" : "unreadable";
    }
    std::string values;
    for (const Extent& extent : *read.get_value()) {
      EXPECT_EQ(extent.range.first, range.first + values.size());
      for (std::size_t index = 0; index < extent.range.count; ++index) {
        if (extent.is_zero()) {
          values += extent.is_unwritten ? '.' : '0';
          continue;
        }
        values += static_cast<char>(extent.data.bytes.get_bytes()[index * kBlockSize]);
        const BlockData expected =
            has_weak_blocks ? make_weak_block(values.back()) : make_block(values.back());
        EXPECT_EQ(extent.data.checksums[index], compute_block_checksum(expected.bytes.get_bytes()));
      }
    }
    return values;
  }

  bool has_weak_blocks = false;
  Simulator simulator;
  SimulatedEventLoop loop{simulator};
  SimulatedFabric fabric{simulator};
  stripe::testing::ManualDirectory groups;
  proto::ChunkPlacement map;
  proto::ChunkPlacement::Group& group = *map.add_groups();
  proto::FreezeRecord record;
  proto::ConversionProgress progress;
  proto::LegacyLayer layer;
  SimulatedNetwork manager_network{fabric, loop, {.name = "manager", .role = "manager"}};
  RpcServer manager_server{loop};
  std::deque<Server> servers;
  RpcClient client{loop, manager_network};
  ManagerClient manager{loop, client, {{"manager", "manager:1"}}};
  std::unique_ptr<LegacyClient> legacy_client = create_legacy_client(loop, client, manager);
  std::unique_ptr<BackendVolume> volume;
};

TEST_F(FrozenChunksTest, CheckpointJournalAndZeroRangesAreRead) {
  write_block(1, 1, "aaa");
  write_block(2, 1, "bbb");
  for (Server& server : servers) {
    server.builder.write_block(kObjectId, 63, {1, 1}, make_block('c', BlockChecksumType::kCrc32c));
    server.builder.add_zero_range(kObjectId, 2, 3, {1, 1});
  }
  write_checkpoints();
  write_block(2, 2, "000");
  write_block(64, 2, "ddd");
  for (Server& server : servers) {
    server.builder.write_block(kObjectId, 1, {1, 3}, make_block('e'), /*is_buffered=*/true);
  }
  freeze_servers();

  EXPECT_EQ(read_blocks({0, 4}), ".e0.");
  EXPECT_EQ(read_blocks({62, 4}), ".cd.");
  EXPECT_EQ(read_blocks({127, 2}) + read_blocks({255, 2}), ".00.");
  EXPECT_EQ(read_blocks({layer.block_count() - 1, 2}), "..");
  const WrittenRanges ranges = *simulator.run_until_ready(volume->find_written_ranges({0, 9000}));
  EXPECT_THAT(ranges.allocated, ElementsAre(BlockRange{1, 1}, BlockRange{63, 2}));
  EXPECT_THAT(ranges.zeroed, ElementsAre(BlockRange{2, 1}, BlockRange{128, 128}));
}

TEST_F(FrozenChunksTest, ImageSegmentsRotateOverChunks) {
  write_block(15, 1, "aaa");
  write_block(1024, 1, "bbb");
  write_block(16, 1, "ccc");
  write_checkpoints();
  layer.set_stripe_exponents("\x01");
  freeze_servers();
  EXPECT_EQ(read_blocks({15, 2}) + read_blocks({32, 1}), "abc");
}

TEST_F(FrozenChunksTest, HighestValidVersionCountsAndOnlyDifferentContentsAreUnreadable) {
  for (std::uint64_t block = 0; block < 4; ++block) {
    write_block(block, 1, "aaa");
  }
  write_checkpoints();
  write_block(0, 2, "..b");
  write_block(1, 2, "0..");
  write_block(2, 2, ".c.");
  write_block(3, 2, "xy.");
  freeze_servers();
  corrupt_block(servers[1], 2);
  EXPECT_EQ(read_blocks({0, 3}), "b0a");
  EXPECT_EQ(read_blocks({3, 1}), "unreadable");
}

// journal/bugs/stale-block-with-old-checksum.md
TEST_F(FrozenChunksTest, LostWriteOfFirstReleaseIsDetected) {
  freeze_weak_block("abb");  // The first server lost the write.
  EXPECT_EQ(read_blocks({0, 1}), "unreadable");
  servers[1].stop_serving();
  servers[2].stop_serving();
  EXPECT_EQ(read_blocks({0, 1}), "waiting");
  restart_server(servers[2]);
  EXPECT_EQ(read_blocks({0, 1}), "waiting");
  record.mutable_sources(1)->set_is_removed(true);
  EXPECT_EQ(read_blocks({0, 1}), "unreadable");
}

// A released version has rebuilt the second replica from the first, which had lost the write.
TEST_F(FrozenChunksTest, LostWriteOfFirstReleaseIsDetectedWithoutItsOnlyHolder) {
  freeze_weak_block("aab");
  servers[2].stop_serving();
  EXPECT_EQ(read_blocks({0, 1}), "waiting");
  restart_server(servers[2]);
  EXPECT_EQ(read_blocks({0, 1}), "unreadable");
}

class WeakBlockTest : public FrozenChunksTest, public ::testing::WithParamInterface<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(Servers, WeakBlockTest, ::testing::Values(0, 1, 2));

TEST_P(WeakBlockTest, StaleMajorityIsDetected) {
  std::string values = "aaa";
  values[GetParam()] = 'b';
  freeze_weak_block(values);
  EXPECT_EQ(read_blocks({0, 1}), "unreadable");
}

TEST_P(WeakBlockTest, ReadNeedsEveryNodeThatIsNotRemoved) {
  freeze_weak_block("bbb");
  EXPECT_EQ(read_blocks({0, 1}), "b");
  servers[GetParam()].stop_serving();
  EXPECT_EQ(read_blocks({0, 1}), "waiting");
  corrupt_block(servers[(GetParam() + 1) % servers.size()], 0);
  EXPECT_EQ(read_blocks({0, 1}), "waiting");
  record.mutable_sources(static_cast<int>(GetParam()))->set_is_removed(true);
  EXPECT_EQ(read_blocks({0, 1}), "b");
}

TEST_F(FrozenChunksTest, OneMatchingReplicaServesWhenOthersReturnEmptyOrOld) {
  write_block(0, 1, "aaa");
  write_checkpoints();
  const SimulatedDevice::Snapshot old_pages = servers[0].builder.get_pages();
  write_block(0, 2, "bbb");
  freeze_servers();
  servers[0].device.restore_snapshot(old_pages);
  servers[1].device.wipe_contents();
  for (int index = 0; index < 2; ++index) {
    restart_server(servers[static_cast<std::size_t>(index)]);
    record_inventory(index);
  }
  EXPECT_EQ(read_blocks({0, 2}), "b.");

  servers[2].stop_serving();
  EXPECT_EQ(read_blocks({0, 2}), "waiting");
  record.mutable_sources(2)->set_is_removed(true);
  EXPECT_EQ(read_blocks({1, 1}), "unreadable");
  EXPECT_THAT(*simulator.run_until_ready(volume->find_allocated_ranges({0, 9})),
              ElementsAre(BlockRange{0, 9}));
}

TEST_F(FrozenChunksTest, EvictedAndRolledBackReplicasOnlyReplaceBadBlocks) {
  write_block(0, 1, "aaa");
  write_block(1, 1, "bbb");
  write_checkpoints();
  write_block(1, 2, "c..");
  group.mutable_replicas(1)->set_state(Replica::EVICTED);
  map.mutable_shards(2)->set_high_water_mark(TestStoreBuilder::kFirstSequence + 1);
  freeze_servers();
  corrupt_block(servers[0], 0);
  EXPECT_EQ(read_blocks({0, 2}), "ac");
  corrupt_block(servers[0], 1);
  EXPECT_EQ(read_blocks({1, 1}), "unreadable");
  servers[0].stop_serving();
  EXPECT_EQ(read_blocks({1, 1}), "waiting");
}

TEST_F(FrozenChunksTest, ReplicaThatDiffersFromAllOthersDoesNotServeAlone) {
  write_block(0, 1, "aaa");
  write_checkpoints();
  write_block(0, 2, ".bb");
  freeze_servers();
  servers[1].stop_serving();
  servers[2].stop_serving();
  EXPECT_EQ(read_blocks({0, 1}), "waiting");
  servers[0].stop_serving();
  restart_server(servers[1]);
  EXPECT_EQ(read_blocks({0, 1}), "b");
}

TEST_F(FrozenChunksTest, UnverifiedGroupNeedsEveryCompleteReplica) {
  write_block(0, 1, "aaa");
  write_checkpoints();
  write_block(0, 2, "..b");
  group.mutable_replicas(2)->set_state(Replica::EVICTED);
  group.set_is_unverified(true);
  freeze_servers();
  EXPECT_EQ(read_blocks({0, 1}), "b");
  servers[2].stop_serving();
  EXPECT_EQ(read_blocks({0, 1}), "waiting");
}

TEST_F(FrozenChunksTest, UnverifiedGroupAwaitsOneInSyncDevice) {
  write_block(0, 1, "aaa");
  write_checkpoints();
  write_block(0, 2, "bb.");
  const SimulatedDevice::Snapshot original_pages = servers[0].builder.get_pages();
  group.mutable_replicas(2)->set_state(Replica::EVICTED);
  group.set_is_unverified(true);
  for (std::size_t index = 0; index < 2; ++index) {
    servers[index].builder = TestStoreBuilder(kSizeBytes, kGeometry, /*format_id=*/99);
    servers[index].builder.write_checkpoint();
  }
  freeze_servers();
  const proto::FreezeRecord stored_record = std::exchange(record, make_reader_record(record));
  EXPECT_EQ(read_blocks({0, 1}), "unreadable");
  record = stored_record;
  servers[0].device.restore_snapshot(original_pages);
  restart_server(servers[0]);
  record_inventory(0);
  record = make_reader_record(record);
  EXPECT_EQ(read_blocks({0, 1}), "b");
}

TEST_F(FrozenChunksTest, LostGroupRecoversWhenItsDeviceReturnsAfterTheFreeze) {
  write_block(0, 1, "aaa");
  write_checkpoints();
  const SimulatedDevice::Snapshot original_pages = servers[0].builder.get_pages();
  for (Server& server : servers) {
    server.builder = TestStoreBuilder(kSizeBytes, kGeometry, /*format_id=*/99);
  }
  write_checkpoints();
  freeze_servers();
  EXPECT_EQ(read_blocks({0, 2}), "unreadable");
  servers[0].device.restore_snapshot(original_pages);
  restart_server(servers[0]);
  record_inventory(0);
  EXPECT_EQ(read_blocks({0, 2}), "a.");
}

TEST_F(FrozenChunksTest, DamagedMetadataNeverReadsAsUnwritten) {
  write_block(0, 1, "aaa");
  write_checkpoints();
  write_block(64, 2, "bbb");
  write_block(65, 3, "ccc");
  freeze_servers();
  const RegionLayout& layout = servers[0].builder.get_layout();
  servers[0].device.corrupt_bytes(layout.records_offset + sizeof(ChunkRecord));
  servers[1].device.corrupt_bytes(kSuperblockAreaBytes + 30);
  servers[2].device.corrupt_bytes(layout.tables_offset);
  record.mutable_groups(0)->clear_variants();
  record.set_is_frozen(false);
  for (int index = 0; index < 3; ++index) {
    restart_server(servers[static_cast<std::size_t>(index)]);
    record_inventory(index);
  }
  EXPECT_EQ(read_blocks({0, 1}), "unreadable");
  EXPECT_EQ(read_blocks({64, 2}), "bc");
  servers[2].stop_serving();
  EXPECT_EQ(read_blocks({64, 2}), "waiting");
}

TEST_F(FrozenChunksTest, UnwrittenBlocksOfAnAcceptedLossStayErrors) {
  write_block(0, 1, "aaa");
  write_block(1, 1, "000");
  write_checkpoints();
  group.set_first_intact_volume_id(kObjectId + 1);
  freeze_servers();
  EXPECT_EQ(read_blocks({0, 2}), "a0");
  EXPECT_EQ(read_blocks({2, 1}), "unreadable");
}

TEST_F(FrozenChunksTest, DriveUsesOnlyTheChunksThatAreReportedConverted) {
  write_block(0, 1, "aaa");
  write_block(64, 1, "bbb");
  write_checkpoints();
  freeze_servers();
  std::uint64_t counter = 0;
  const auto fill_drives = [&] {
    simulator.run_for(2s);
    const std::uint64_t first_counter = counter;
    const BlockData pages = StoreFixture::make_pages(0, 16);
    for (Server& server : servers) {
      while (simulator
                 .run_until_ready(server.drive->write_unit(
                     StoreFixture::make_unit(counter, 16), {pages.bytes}, pages.checksums,
                     stripe::SpaceClass::kReserved, loop.get_time()))
                 .is_ok()) {
        ++counter;
      }
      restart_server(server);
    }
    return (counter - first_counter) * 16 / servers.size();
  };
  progress.add_converted_block_counts(63);
  progress.set_is_finished(true);
  EXPECT_GT(fill_drives(), kSizeBytes / kBlockSize * 3 / 4);
  EXPECT_EQ(read_blocks({0, 1}) + read_blocks({64, 1}), "ab");

  progress.set_converted_block_counts(0, 64);
  EXPECT_GE(fill_drives(), kGeometry.chunk_block_count);
  EXPECT_EQ(read_blocks({0, 1}), "freed");
  EXPECT_EQ(read_blocks({63, 2}), ".b");

  proto::ConversionProgress::ConvertedRange& range = *progress.add_converted_ranges();
  range.set_object_id(layer.object_id());
  range.set_first_block(65);
  range.set_block_count(1000);
  fill_drives();
  EXPECT_EQ(read_blocks({64, 1}), "b");
  range.set_first_block(64);
  fill_drives();
  EXPECT_EQ(read_blocks({64, 1}), "freed");

  progress.set_converted_block_counts(0, kAllBlocks);
  fill_drives();
  EXPECT_EQ(servers[0].drive->get_state().get_excluded_page_count(), 0);
  EXPECT_THAT(servers[0].drive->get_records(), ::testing::IsEmpty());
}

TEST_F(FrozenChunksTest, FreezeSurvivesAPowerLossAtAnyTime) {
  write_block(0, 1, "aaa");
  write_checkpoints();
  write_block(1, 2, "bbb");
  freeze_servers();
  servers[1].stop_serving();
  servers[2].stop_serving();
  Server& server = servers[0];
  int crash_count = 0;
  for (bool is_frozen = false; !is_frozen; ++crash_count) {
    server.stop_serving();
    server.device.restore_snapshot(server.builder.get_pages());
    auto freeze = open_or_freeze_store(loop, server.device);
    simulator.run_for(crash_count * 40us);
    is_frozen = std::exchange(freeze, {}).is_ready();
    restart_server(server);
    ASSERT_EQ(read_blocks({0, 3}), "ab.") << crash_count;
    const Buffer area = server.device.get_contents(0, kSuperblockAreaBytes);
    ASSERT_FALSE(decode_superblocks(area.get_bytes()).is_ok()) << "a released version would start";
  }
  EXPECT_GT(crash_count, 20);
}

TEST_F(FrozenChunksTest, UnknownVersionIsRefusedAndKept) {
  Server& server = servers[0];
  server.builder.superblock.format_version = kMaxChunkFormatVersion + 1;
  server.builder.write_checkpoint();
  server.device.restore_snapshot(server.builder.get_pages());
  const Status status = simulator.run_until_ready(check_conversion_space({&server.device}, 0));
  EXPECT_THAT(std::string(status.get_message()),
              ::testing::HasSubstr("version=4, expected 1 to 3"));
  EXPECT_FALSE(simulator.run_until_ready(open_or_freeze_store(loop, server.device)).is_ok());
  EXPECT_EQ(server.device.get_counters().write_count, 0);
}

TEST_F(FrozenChunksTest, NearlyFullNodeIsRefusedUnlessItGetsAnotherDrive) {
  Server& server = servers[0];
  const auto check_space = [&](std::uint64_t chunk_count, std::uint64_t uncreated_bytes) {
    for (std::uint64_t index = 0; index < chunk_count; ++index) {
      write_block(index * kGeometry.chunk_block_count, 1, "a");
    }
    server.builder.write_checkpoint();
    server.device.restore_snapshot(server.builder.get_pages());
    return simulator.run_until_ready(check_conversion_space({&server.device}, uncreated_bytes))
        .get_code();
  };
  const std::uint64_t slot_count = server.builder.get_layout().slot_capacity;
  EXPECT_EQ(check_space(slot_count / 2, 0), kOk);
  EXPECT_EQ(check_space(slot_count * 3 / 4, 0), kNoSpace);
  EXPECT_EQ(check_space(slot_count * 3 / 4, kSizeBytes), kOk);
  EXPECT_EQ(check_space(slot_count, kSizeBytes), kNoSpace);
  EXPECT_EQ(server.device.get_counters().write_count, 0);
}

// Dirty data and overwrites ahead of the copy take new stripes while their chunks are allocated.
TEST_F(FrozenChunksTest, NodeThatPassesTheSpaceCheckStoresAnOverwriteOfEveryBlock) {
  Server& server = servers[0];
  SimulatedDevice::Snapshot accepted_pages;
  std::uint64_t accepted_block_count = 0;
  while (true) {
    for (std::uint64_t index = 0; index < kGeometry.chunk_block_count; ++index) {
      write_block(accepted_block_count + index, 1, "a");
    }
    server.builder.write_checkpoint();
    server.device.restore_snapshot(server.builder.get_pages());
    if (!simulator.run_until_ready(check_conversion_space({&server.device}, 0)).is_ok()) {
      break;
    }
    accepted_pages = server.device.take_snapshot();
    accepted_block_count += kGeometry.chunk_block_count;
  }
  ASSERT_GT(accepted_block_count, 0);
  server.device.restore_snapshot(accepted_pages);
  restart_server(server);

  constexpr std::uint32_t kUnitPageCount = 16;
  const BlockData pages = StoreFixture::make_pages(0, kUnitPageCount);
  std::uint64_t unit_count = 0;
  while (simulator
             .run_until_ready(server.drive->write_unit(
                 StoreFixture::make_unit(unit_count, kUnitPageCount), {pages.bytes},
                 pages.checksums, stripe::SpaceClass::kDestage, loop.get_time()))
             .is_ok()) {
    ++unit_count;
  }
  expect_at_least(
      "overwritten_fraction",
      static_cast<double>(unit_count * kUnitPageCount) / static_cast<double>(accepted_block_count),
      1, ExpectedFailure{.regression_limit = 0.33});
}

}  // namespace
}  // namespace twinblk::conversion
