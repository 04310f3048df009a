// Edits the metadata of a storage device, recomputes the checksums, and then loads and uses it.

#include "backend/chunk/node/chunk_reader.h"
#include "backend/chunk/node/commit_round.h"
#include "fuzz_targets.h"
#include "support/simulator/simulated_device.h"

namespace twinblk::storage {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kChunkCount = 3;
constexpr Geometry kGeometry{.chunk_block_count = 4, .group_count = 1};

// Everything that an input can edit. Record 0 is the group's marker.
struct EditedMetadata {
  Superblock superblock;
  std::array<ChunkRecord, kChunkCount + 1> records;
  std::array<BlockEntry, kGeometry.chunk_block_count> table;
  struct {
    JournaledRecord header;
    JournaledBlock block;
  } journal_entry;
};

class DeviceRun {
 public:
  // Each edit has a two-byte offset into EditedMetadata, and the new byte. Returns true if the
  // device loaded and had no damage.
  bool run_edits(std::string_view input) {
    EditedMetadata metadata = create_store();
    const std::span<std::byte> bytes = std::as_writable_bytes(std::span(&metadata, 1));
    for (; input.size() >= 3; input.remove_prefix(3)) {
      const std::size_t offset = std::size_t{static_cast<std::uint8_t>(input[0])} << 8 |
                                 static_cast<std::uint8_t>(input[1]);
      bytes[offset % bytes.size()] = static_cast<std::byte>(input[2]);
    }
    write_metadata(metadata);
    if (!open_store().is_ok()) {
      return false;
    }
    const bool is_intact = read_chunks();
    write_chunks(2);
    read_chunks();
    const Status status = open_store();
    CHECK(status.is_ok(), "a device that loaded once does not load again: {}", status);
    return is_intact;
  }

 private:
  EditedMetadata create_store() {
    Superblock superblock = *simulator_.run_until_ready(open_device(loop_, device_));
    superblock.map_id = 1;
    superblock.geometry = kGeometry;
    CHECK(simulator_.run_until_ready(format_store(device_, superblock, {0})).is_ok());
    CHECK(open_store().is_ok());
    write_chunks(1);
    store_.reset();

    EditedMetadata metadata{*decode_superblocks(device_.get_contents(0, kSuperblockAreaBytes))};
    replay_position_ = metadata.superblock.replay_position;
    read_metadata(layout_.records_offset, metadata.records);
    read_metadata(layout_.tables_offset, metadata.table);
    metadata.journal_entry = {{LittleUint32(1), LittleUint32(1), 0, metadata.records[1]},
                              {LittleUint16(1), metadata.table[1]}};
    return metadata;
  }

  void write_metadata(EditedMetadata& metadata) {
    const std::uint64_t format_id = metadata.superblock.format_id;
    for (std::uint32_t index = 0; index < metadata.records.size(); ++index) {
      metadata.records[index].checksum = metadata.records[index].compute_checksum(format_id, index);
    }
    JournaledRecord& header = metadata.journal_entry.header;
    header.record.checksum = header.record.compute_checksum(format_id, header.record_index.value());
    MetadataJournal journal(device_, layout_, replay_position_);
    CHECK(simulator_.run_until_ready(journal.replay_entries()).is_ok());
    CHECK(simulator_.run_until_ready(journal.append_entry(get_object_bytes(metadata.journal_entry)))
              .is_ok());
    write_pages(0, encode_superblocks(metadata.superblock).get_bytes());
    write_pages(layout_.records_offset, get_object_bytes(metadata.records));
    write_pages(layout_.tables_offset, get_object_bytes(metadata.table));
  }

  template <typename T>
  void read_metadata(std::uint64_t offset, T& object) {
    const Buffer buffer = device_.get_contents(offset, sizeof(T));
    std::span<const std::byte> bytes = buffer.get_bytes();
    read_object(bytes, object);
  }

  void write_pages(std::uint64_t offset, std::span<const std::byte> bytes) {
    Buffer pages =
        Buffer::allocate_zeroed(divide_rounding_up(bytes.size(), kBlockSize) * kBlockSize);
    std::ranges::copy(bytes, pages.get_mutable_bytes().begin());
    CHECK(simulator_.run_until_ready(device_.write(offset, {pages}, Durability::kSynced)).is_ok());
  }

  Status open_store() {
    store_.reset();
    device_.crash(CrashMode::kPowerLoss);
    const Result<Superblock> superblock = simulator_.run_until_ready(open_device(loop_, device_));
    RETURN_IF_ERROR(superblock);
    auto metadata = simulator_.run_until_ready(load_store(device_, *superblock, kMiB));
    RETURN_IF_ERROR(metadata);
    store_ =
        std::make_unique<ChunkStore>(loop_, device_, *std::move(metadata), [](std::uint32_t) {});
    return simulator_.run_until_ready(store_->wait_for_earlier_updates());
  }

  // The second call also zeroes one chunk and erases another.
  void write_chunks(std::uint64_t batch_number) {
    const BlockVersion version{1, batch_number};
    const BlockData data = BlockData::from_bytes(Buffer::allocate_zeroed(2 * kBlockSize));
    std::vector<ChunkUpdate> updates;
    updates.reserve(kChunkCount);
    for (std::uint32_t index = 0; index < kChunkCount; ++index) {
      updates.push_back({ChunkUpdate::Kind::kMerge,
                         {0, VolumeId{1}, index},
                         {.runs = {{1, 2, version, BlockRun::Kind::kData, data}}}});
    }
    if (batch_number > 1) {
      updates[1].contents = {.zero_version = version};
      updates[2] = {ChunkUpdate::Kind::kErase, updates[2].key};
    }
    std::ignore = simulator_.run_until_ready(store_->commit_updates(std::move(updates)));
    store_->request_full_checkpoint();
    simulator_.run_for(10ms);
  }

  bool read_chunks() {
    bool is_intact = true;
    for (std::uint32_t index = 0; index < kChunkCount; ++index) {
      const Result<ChunkReadResult> result = simulator_.run_until_ready(
          read_chunk(*store_, {{0, VolumeId{1}, index}, 0, kGeometry.chunk_block_count}));
      is_intact &= result.is_ok() && !result->has_bad_blocks();
    }
    return is_intact && store_->get_index().is_complete(0);
  }

  Simulator simulator_;
  SimulatedEventLoop loop_{simulator_};
  SimulatedDevice device_{loop_, kMinDeviceSizeBytes};
  const DeviceLayout layout_ = *DeviceLayout::compute(kMinDeviceSizeBytes, kGeometry);
  JournalPosition replay_position_;
  std::unique_ptr<ChunkStore> store_;
};

}  // namespace
}  // namespace twinblk::storage

namespace twinblk {

FuzzTarget create_storage_device_target() {
  // The seed's edits set a reserved byte to the value that it has.
  constexpr std::size_t kOffset =
      offsetof(storage::EditedMetadata, records) + offsetof(storage::ChunkRecord, reserved);
  const std::string edit{'\0', static_cast<char>(kOffset), '\0'};
  return {.name = "storage_device",
          .run_input = [](std::string_view input) { return storage::DeviceRun().run_edits(input); },
          .seed_inputs = {edit + edit + edit,
                          // Found a data_block_count that disagrees with the block table.
                          std::string("\x01\x00\x51\x90\x00\x01\x45\x99\x00", 9)},
          .mutation_count = 1000};
}

}  // namespace twinblk
