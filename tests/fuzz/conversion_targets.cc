// The readers of the released chunk store and placement map, and of the conversion's messages.

#include "backend/conversion/freeze_record.h"
#include "backend/conversion/frozen_store.h"
#include "backend/conversion/replica_merge.h"
#include "backend/conversion/test_store_builder.h"
#include "fuzz_targets.h"
#include "message_script.h"

namespace twinblk::conversion {
namespace {

constexpr std::uint64_t kSizeBytes = 8 * kMiB;
constexpr std::uint32_t kChunkCount = 3;
constexpr Geometry kGeometry{.chunk_block_count = 4, .group_count = 1};

// Everything that an input can edit. The first record is the marker, and the last a zero range.
struct EditedMetadata {
  std::array<ChunkRecord, kChunkCount + 2> records;
  Superblock superblock;
  std::array<BlockEntry, kGeometry.chunk_block_count> table;
  TestStoreBuilder::EntryPayload journal_entry;
};

// Each edit has a two-byte offset into EditedMetadata, and the new byte. The checksums are then
// recomputed.
SimulatedDevice::Snapshot build_edited_store(std::string_view input) {
  TestStoreBuilder builder(kSizeBytes, kGeometry, /*format_id=*/1);
  const BlockData data = BlockData::from_bytes(Buffer::allocate_zeroed(kBlockSize));
  for (std::uint64_t index = 0; index < kChunkCount; ++index) {
    builder.write_block(1, index * kGeometry.chunk_block_count + 1, {1, 1}, data);
  }
  builder.add_zero_range(1, kChunkCount, kChunkCount, {1, 1});
  builder.write_checkpoint();
  EditedMetadata metadata{
      .superblock = builder.superblock,
      .journal_entry = {{LittleUint32(1), LittleUint32(1), 0, builder.records[1]},
                        {LittleUint16(1 | 1 << JournaledBlock::kIndexBits), builder.tables[0][1]}}};
  std::ranges::copy(builder.records, metadata.records.begin());
  std::ranges::copy(builder.tables[0], metadata.table.begin());

  const std::span<std::byte> bytes = std::as_writable_bytes(std::span(&metadata, 1));
  for (; input.size() >= 3; input.remove_prefix(3)) {
    const std::size_t offset =
        std::size_t{static_cast<std::uint8_t>(input[0])} << 8 | static_cast<std::uint8_t>(input[1]);
    bytes[offset % bytes.size()] = static_cast<std::byte>(input[2]);
  }
  std::ranges::copy(metadata.records, builder.records.begin());
  std::ranges::copy(metadata.table, builder.tables[0].begin());
  builder.superblock = metadata.superblock;
  builder.write_checkpoint();
  builder.append_entry(metadata.journal_entry);
  builder.superblock = metadata.superblock;
  builder.write_superblocks();
  return builder.get_pages();
}

// Returns true if the store loaded and had no damage.
bool run_frozen_store(std::string_view input) {
  Simulator simulator;
  SimulatedEventLoop loop(simulator);
  SimulatedDevice device(loop, kSizeBytes);
  device.restore_snapshot(build_edited_store(input));
  const Result<Superblock> superblock =
      decode_superblocks(device.get_contents(0, kSuperblockAreaBytes).get_bytes());
  if (!superblock.is_ok()) {
    return false;
  }
  const auto store = simulator.run_until_ready(FrozenStore::load_store(device, *superblock));
  if (!store.is_ok()) {
    return false;
  }
  for (const BlockRange& pages : (*store)->list_used_pages()) {
    CHECK(pages.first >= 2 && pages.count > 0 && pages.get_end() <= kSizeBytes / kBlockSize);
  }
  const auto groups = (*store)->describe_groups().groups();
  bool is_intact = groups.size() == 1 && groups[0].has_marker();
  proto::ReadFrozenChunkRequest request;
  request.set_volume_id(1);
  request.set_block_count(kGeometry.chunk_block_count);
  for (std::uint64_t index = 0; index < kChunkCount + 2; ++index) {
    request.set_first_block(index * kGeometry.chunk_block_count);
    const auto response = simulator.run_until_ready(
        (*store)->read_chunk(device, request, [](std::uint64_t) { return false; }));
    is_intact &= response.is_ok() && std::ranges::all_of(*decode_frozen_blocks(request, *response),
                                                         &BlockCopy::is_valid);
  }
  return is_intact;
}

constexpr const char* kPlacementText =
    R"(format_version: 1 map_id: 1 chunk_size_bytes: 16384 group_count: 1
       shards { node_name: "a" format_id: 1 absent_devices { format_id: 2 high_water_mark: 3 } }
       groups { replicas { state: IN_SYNC absent_device_number: 1 } })";
constexpr const char* kInventoryText =
    "stores { map_id: 1 format_id: 2 sequence: 3 groups { digest: 4 has_marker: true } }";

template <typename Body>
Body make_message(MessageScript& script, const char* text, bool is_edited) {
  return is_edited ? script.read_message<Body>(text) : MessageScript::parse_message<Body>(text);
}

bool read_placement(MessageScript& script, bool edits_inventory) {
  const auto message =
      make_message<proto::ChunkPlacement>(script, kPlacementText, !edits_inventory);
  const Result<proto::ChunkPlacement> map = parse_chunk_placement(message.SerializeAsString());
  if (!map.is_ok()) {
    return false;
  }
  proto::FreezeRecord record = create_freeze_record(*map, /*is_restored=*/false);
  record.add_sources()->set_node_name("a");
  const auto inventory =
      make_message<proto::FrozenInventory>(script, kInventoryText, edits_inventory);
  add_inventory(*map, 0, inventory, record);
  return true;
}

bool read_response(MessageScript& script) {
  const BlockData data = BlockData::from_bytes(Buffer::allocate_zeroed(kBlockSize));
  const auto body = script.read_message<proto::FrozenBlocks>(
      fmt::format("runs {{ block_count: 2 }} runs {{ block_count: 1 kind: DATA }} checksums: {}",
                  data.checksums[0]));
  proto::ReadFrozenChunkRequest request;
  request.set_block_count(3);
  const Result<std::vector<BlockCopy>> blocks = decode_frozen_blocks(request, {body, {data.bytes}});
  if (!blocks.is_ok()) {
    return false;
  }
  CHECK(blocks->size() == request.block_count());
  const std::vector<ReplicaAnswer> answers(2, {true, *blocks});
  return merge_replicas(answers, /*accepts_lower_version=*/true).is_ok();
}

bool run_messages(std::string_view input) {
  MessageScript script(input);
  bool is_accepted = true;
  while (script.has_steps()) {
    const int step = script.read_byte() % 3;
    is_accepted &= step == 0 ? read_response(script) : read_placement(script, step == 2);
  }
  return is_accepted;
}

}  // namespace
}  // namespace twinblk::conversion

namespace twinblk {

FuzzTarget create_frozen_store_target() {
  // The seed's edits set a reserved byte to the value that it has.
  const std::string edit{'\0', static_cast<char>(offsetof(conversion::ChunkRecord, reserved)),
                         '\0'};
  return {.name = "frozen_store",
          .run_input = conversion::run_frozen_store,
          .seed_inputs = {edit + edit + edit},
          .mutation_count = 2000};
}

FuzzTarget create_conversion_message_target() {
  return {.name = "conversion_message",
          .run_input = conversion::run_messages,
          .seed_inputs = {MessageScript::encode_steps({0, 1, 2, 1})},
          .mutation_count = 3000};
}

}  // namespace twinblk
