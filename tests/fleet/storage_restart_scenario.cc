#include <algorithm>
#include <ctime>

#include "backend/chunk/node/store_loader.h"
#include "fleet/meters.h"
#include "fleet/scenarios.h"

namespace twinblk {
namespace {

// The synthetic chunks belong to this many volumes, whose ids the cluster never allocates.
constexpr std::uint64_t kSyntheticVolumeCount = 70'000;

// Adds records whose block tables are empty, which is what the unwritten device holds there.
Future<Status> add_chunk_records(EventLoop& loop, Device& device, std::uint64_t chunk_count) {
  const Result<storage::Superblock> superblock = co_await storage::open_device(loop, device);
  CO_RETURN_IF_ERROR(superblock);
  const auto metadata = co_await storage::load_store(device, *superblock, 64 * kMiB);
  CO_RETURN_IF_ERROR(metadata);
  storage::ChunkIndex& index = (*metadata)->index;
  storage::Allocators& allocators = index.get_allocators();
  for (std::uint64_t number = 0; number < chunk_count; ++number) {
    // Volumes grow side by side, so the order on the device is unrelated to that of the keys.
    const VolumeId volume_id{1 + placement::mix_bits(number) % kSyntheticVolumeCount};
    const auto chunk_index = static_cast<std::uint32_t>(number);
    storage::ChunkRecord record = storage::ChunkRecord::make(
        {index.get_geometry().get_group_index(volume_id, chunk_index), volume_id, chunk_index});
    record.table_index = allocators.tables.allocate_index();
    const std::uint32_t record_index = allocators.records.allocate_index();
    record.checksum = record.compute_checksum(superblock->format_id, record_index);
    index.store_record(record_index, record);
  }
  co_return co_await storage::write_checkpoint(device, **metadata);
}

double read_cpu_time_s() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

}  // namespace

void run_storage_restart(Fleet& fleet) {
  SimulatedCluster& cluster = fleet.get_cluster();
  const FleetOptions& options = fleet.get_options();
  const std::vector<SimulatedNode*> nodes = cluster.list_nodes(NodeType::kStorage);
  if (nodes.size() != placement::kReplicaCount) {
    fleet.record_failure(make_error(ErrorCode::kInvalidArgument,
                                    "it needs --storage-nodes 3, so that each holds every group"));
    return;
  }
  fleet.run_actions(fleet.get_volumes(), std::bind_front(&Fleet::destage_volume, &fleet));
  for (SimulatedNode* node : nodes) {
    cluster.crash_node(*node, CrashMode::kPowerLoss);
  }
  const std::uint64_t chunk_count = options.node_stored_bytes / options.chunk_size_bytes;
  SimulatedDevice& first_device = *nodes.front()->devices.front();
  first_device.set_event_loop(cluster.get_operator_loop());
  fleet.record_failure(fleet.wait_for_result(
      add_chunk_records(cluster.get_operator_loop(), first_device, chunk_count)));
  fleet.record_figure("chunk_count", static_cast<double>(chunk_count));
  for (SimulatedNode* node : nodes) {
    node->devices.front()->restore_snapshot(first_device.take_snapshot());
  }

  const std::uint64_t initial_bytes = read_resident_bytes();
  for (SimulatedNode* node : nodes) {
    cluster.start_node(*node);
  }
  fleet.wait_until_healthy();
  // Memory that was freed earlier may be reused, so the growth is divided by two nodes, not three.
  const std::uint64_t grown_bytes = std::max(read_resident_bytes(), initial_bytes) - initial_bytes;
  fleet.record_figure("mean_node_resident_bytes", static_cast<double>(grown_bytes) / 3);
  fleet.require_at_most("max_node_resident_bytes", static_cast<double>(grown_bytes) / 2, 8e9);

  // The node misses writes in every group, so it has to compare all of their chunks.
  cluster.crash_node(*nodes.front(), CrashMode::kPowerLoss);
  for (std::uint64_t count = 0; count < 8 * std::uint64_t{options.group_count};
       count += fleet.get_volumes().size()) {
    fleet.run_actions(fleet.get_volumes(), write_one_block);
  }
  fleet.run_actions(fleet.get_volumes(), std::bind_front(&Fleet::destage_volume, &fleet));
  const double start_cpu_time_s = read_cpu_time_s();
  cluster.start_node(*nodes.front());
  const double virtual_time_s = to_seconds(fleet.wait_until_healthy());
  fleet.record_figure("restart_virtual_s", virtual_time_s);
  if (options.is_cpu_measured) {
    // All nodes share the simulator's thread, and nothing overlaps in this sum.
    fleet.require_at_most("restart_virtual_and_cpu_s",
                          virtual_time_s + read_cpu_time_s() - start_cpu_time_s, 60);
  }
  fleet.verify_histories(fleet.get_volumes());
}

}  // namespace twinblk
