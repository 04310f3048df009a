// The conversion, with injected records of a released version and a mock of its chunk store.

#include "backend/conversion/freeze_record.h"
#include "clone_fixture.h"
#include "manager/conversion/conversion_keys.h"
#include "manager/store/image_table.h"
#include "metadata/manager_client.h"
#include "rpc/rpc_server.h"

namespace twinblk {
namespace {

class ConversionTest : public CloneFixture {
 protected:
  static constexpr std::uint64_t kMapId = 5;
  static constexpr std::uint32_t kChunkBlockCount = 1024;

  void SetUp() override {
    start_cluster();
    unlisted_id = apply_command(&Manager::show_volume, "source").id() + 1000;
    map.set_format_version(conversion::kFrozenPlacementVersion);
    map.set_map_id(kMapId);
    map.set_chunk_size_bytes(kChunkBlockCount * kBlockSize);
    map.set_group_count(1);
    map.add_groups();
    freeze = conversion::create_freeze_record(map, /*is_restored=*/false);
    freeze.set_format_version(kRecordFormatVersion);
    freeze.set_is_frozen(true);
    freeze.set_end_object_id(unlisted_id + 10);
  }

  void store_values(std::vector<Transaction::Mutation> mutations) {
    SimulatedMetadataStore store(cluster->get_metadata_server(), cluster->get_operator_loop());
    require_success(
        simulator.run_until_ready(store.commit({.mutations = std::move(mutations)})).get_status());
  }

  // Stores `map` and `freeze` together with `mutation`.
  void start_conversion(Transaction::Mutation mutation) {
    store_values({{conversion::kChunkPlacementKey, map.SerializeAsString()},
                  {conversion::kFreezeRecordKey, freeze.SerializeAsString()},
                  std::move(mutation)});
    simulator.run_for(2s);
  }

  // Gives "source" an ancestor without a record, as the salvage after a refusal does.
  void add_unlisted_ancestor() {
    apply_command(&Manager::detach_volume, "source");
    simulator.run_for(10s);
    proto::VolumeRecord record = read_volume_records(*cluster).at(0);
    record.clear_revision();
    record.mutable_parent()->set_volume_id(unlisted_id);
    store_values({{make_volume_key(record.id()), record.SerializeAsString()}});
  }

  template <typename Response, typename Request>
  Response call_manager(const PeerIdentity& caller, const Request& request) {
    SimulatedEventLoop& loop = cluster->get_operator_loop();
    SimulatedNetwork network(cluster->get_fabric(), loop, caller);
    RpcClient client(loop, network);
    ManagerClient manager(loop, client, cluster->get_manager_endpoints());
    const Result<Response> response =
        simulator.run_until_ready(manager.call<Response>(request, kTimeout));
    require_success(response.get_status());
    return *response;
  }

  proto::ConversionProgress get_progress(std::uint64_t object_id) {
    proto::GetConversionProgressRequest request;
    request.set_map_id(kMapId);
    request.add_object_ids(object_id);
    return call_manager<proto::ConversionProgress>({"storage0", "storage"}, request);
  }

  bool is_object_released(std::uint64_t object_id) {
    return get_progress(object_id).converted_block_counts(0) != 0;
  }

  // Every block of the mock has data.
  Message<proto::FrozenBlocks> read_chunk(const proto::ReadFrozenChunkRequest& request) {
    Message<proto::FrozenBlocks> response;
    proto::FrozenBlocks::Run& run = *response.body.add_runs();
    run.set_block_count(request.block_count());
    run.set_kind(proto::FrozenBlocks::DATA);
    run.set_epoch(1);
    if (has_lost_block && request.first_block() == 0) {
      run.set_kind(proto::FrozenBlocks::BAD);
    } else if (!request.omits_data()) {
      read_chunk_indexes.push_back(request.first_block() / kChunkBlockCount);
      Buffer bytes = Buffer::allocate(request.block_count() * kBlockSize);
      std::ranges::fill(bytes.get_mutable_bytes(), std::byte{7});
      const BlockData data = BlockData::from_bytes(bytes);
      response.body.mutable_checksums()->Add(data.checksums.begin(), data.checksums.end());
      response.payload = {bytes};
    }
    return response;
  }

  // The image has four chunks, over which its segments rotate.
  void convert_image() {
    SimulatedEventLoop& loop = cluster->get_operator_loop();
    SimulatedNetwork& network =
        chunk_network.emplace(cluster->get_fabric(), loop, PeerIdentity{"released", "storage"});
    RpcServer& server = chunk_server.emplace(loop);
    server.register_method<proto::ReadFrozenChunkRequest, proto::FrozenBlocks>(
        {"host"}, [this](const PeerIdentity& /*peer*/, const auto& request) {
          return Future<Result<Message<proto::FrozenBlocks>>>::make_ready(read_chunk(request.body));
        });
    server.start(*network.listen("released:1"));
    proto::FreezeRecord::Source& source = *freeze.add_sources();
    source.set_node_name("released");
    source.set_address("released:1");
    proto::FreezeRecord::Variant& variant = *freeze.mutable_groups(0)->add_variants();
    variant.set_is_complete(true);
    variant.add_source_indexes(0);
    proto::ImageRecord image;
    image.set_format_version(kRecordFormatVersion);
    image.set_is_complete(true);
    image.mutable_image()->set_id(unlisted_id);
    image.mutable_image()->set_name("base");
    image.mutable_image()->set_size_bytes(std::uint64_t{4} * kChunkBlockCount * kBlockSize);
    image.mutable_image()->set_stripe_exponents("\x02");

    start_conversion({make_image_key("base"), image.SerializeAsString()});
    simulator.run_for(30s);
  }

  proto::ChunkPlacement map;
  proto::FreezeRecord freeze;
  std::uint64_t unlisted_id = 0;
  bool has_lost_block = false;  // The first one.
  std::vector<std::uint64_t> read_chunk_indexes;
  std::optional<SimulatedNetwork> chunk_network;
  std::optional<RpcServer> chunk_server;
};

TEST_F(ConversionTest, AbandonedRefusalReleasesAnUnlistedObject) {
  start_conversion({kAbandonedObjectsKey, "1"});
  EXPECT_TRUE(is_object_released(unlisted_id));
}

TEST_F(ConversionTest, AbandonedRefusalKeepsTheUnlistedAncestorsOfAVolume) {
  add_unlisted_ancestor();
  start_conversion({kAbandonedObjectsKey, "1"});
  EXPECT_FALSE(is_object_released(unlisted_id));
}

// Its root is missing, so it may have had any parent.
TEST_F(ConversionTest, AbandonedRefusalKeepsEveryObjectWhileAnAncestorIsUnknown) {
  add_unlisted_ancestor();
  start_conversion({kAbandonedObjectsKey, "1"});
  EXPECT_FALSE(is_object_released(unlisted_id + 1));
}

TEST_F(ConversionTest, AbandonedRefusalReleasesAnObjectThatIsNoAncestor) {
  create_snapshot("source@base");
  attach_new_clone("clone", "source@base");
  apply_command(&Manager::detach_volume, "source");
  simulator.run_for(10s);
  const std::uint64_t parent_id = apply_command(&Manager::show_volume, "source").id();
  store_values({{make_volume_key(parent_id), std::nullopt}});
  start_conversion({kAbandonedObjectsKey, "1"});
  EXPECT_TRUE(is_object_released(unlisted_id));
  EXPECT_FALSE(is_object_released(parent_id));

  // A storage node that returns after the conversion's end asks managers that did not end it.
  for (SimulatedNode* manager : cluster->list_nodes(NodeType::kManager)) {
    cluster->crash_node(*manager, CrashMode::kProcessKill);
    cluster->start_node(*manager);
  }
  simulator.run_for(5s);
  EXPECT_TRUE(is_object_released(unlisted_id));
  EXPECT_FALSE(is_object_released(parent_id));
}

// Each chunk can then be freed before the next one is copied.
TEST_F(ConversionTest, ImageIsCopiedOneChunkAfterAnother) {
  convert_image();

  const auto duplicates = std::ranges::unique(read_chunk_indexes);
  read_chunk_indexes.erase(duplicates.begin(), duplicates.end());
  EXPECT_THAT(read_chunk_indexes, testing::ElementsAre(0, 1, 2, 3));
}

// Only the copy frees chunks, so it must not wait for space as a guest's write does.
TEST_F(ConversionTest, CopyContinuesWhileGuestsWaitForSpace) {
  auto request = make_request<admin::v1::CreateVolumeRequest>("filler");
  request.set_size_bytes(kGiB);
  request.set_paid_iops(10'000);
  require_success(run_command(&Manager::create_volume, request).get_status());
  attach_volume("filler", "host1");
  Future<Status> write;
  std::uint64_t block = 0;
  do {
    write = guests.at("filler")->write_blocks({block, 64}, 2);
    block += 64;
  } while (simulator.run_until([&write] { return write.is_ready(); }, 10s) &&
           write.get_value().is_ok());
  ASSERT_FALSE(write.is_ready());

  convert_image();
  ASSERT_FALSE(write.is_ready());
  const proto::ConversionProgress progress = get_progress(unlisted_id);
  EXPECT_GT(progress.converted_block_counts(0), 0);
}

TEST_F(ConversionTest, ChunksAfterALostBlockAreFreed) {
  has_lost_block = true;
  convert_image();
  ASSERT_THAT(read_chunk_indexes, testing::Contains(3));
  const proto::ConversionProgress progress = get_progress(unlisted_id);
  EXPECT_EQ(progress.converted_block_counts(0), 0);
  ASSERT_EQ(progress.converted_ranges_size(), 1);
  EXPECT_EQ(progress.converted_ranges(0).first_block(), 1);
  EXPECT_EQ(progress.converted_ranges(0).block_count(), 4 * kChunkBlockCount - 1);
}

TEST_F(ConversionTest, UnreadableBlockThatIsNotConvertedIsReported) {
  has_lost_block = true;
  convert_image();
  const auto get_cluster_status = [this] {
    simulator.run_for(10s);
    return *simulator.run_until_ready(cluster->get_status());
  };
  const auto has_problem = [](const std::string& subject) {
    return testing::Contains(
        testing::ContainsRegex("^" + subject + ": .*unconverted blocks.*flatten the clones"));
  };
  EXPECT_THAT(simulator.run_until_ready(cluster->get_status())->problems(),
              has_problem("image base"));

  attach_new_clone("clone", "base");
  apply_command(&Manager::delete_image, "base");
  EXPECT_THAT(get_cluster_status().problems(), has_problem("deleted image or volume base"));

  write_blocks("clone", {0, 1}, 2);
  apply_command(&Manager::destage_volume, "clone");
  apply_command(&Manager::flatten_volume, "clone");
  EXPECT_THAT(get_cluster_status().problems(), testing::IsEmpty());
  EXPECT_EQ(read_blocks("clone", {1, 8}), 7);
}

TEST_F(ConversionTest, UnlistedReplicaOfARestoredMapCountsOnlyOnceTheListedNodesAreRemoved) {
  proto::ChunkPlacement::Shard& shard = *map.add_shards();
  shard.set_node_name("storage0");
  shard.set_format_id(77);
  map.mutable_groups(0)->add_replicas()->set_state(proto::ChunkPlacement::Replica::IN_SYNC);
  *freeze.mutable_groups() = conversion::create_freeze_record(map, /*is_restored=*/true).groups();
  freeze.mutable_groups(0)->add_variants()->set_is_complete(true);
  // The conversion does not end while a record is unreadable.
  store_values({{make_volume_key(unlisted_id), "unreadable"}});
  store_values({{conversion::kChunkPlacementKey, map.SerializeAsString()},
                {conversion::kFreezeRecordKey, freeze.SerializeAsString()}});
  const auto has_complete_variant = [this] {
    simulator.run_for(2s);
    const auto record =
        call_manager<proto::FreezeRecord>({"host0", "host"}, proto::GetFreezeRecordRequest());
    return record.groups(0).variants(0).is_complete();
  };
  EXPECT_FALSE(has_complete_variant());

  auto removal = make_request<admin::v1::RemoveNodeRequest>("storage0");
  removal.set_accept_rollback_risk(true);
  require_success(run_command(&Manager::remove_node, removal).get_status());
  EXPECT_TRUE(has_complete_variant());
}

}  // namespace
}  // namespace twinblk
