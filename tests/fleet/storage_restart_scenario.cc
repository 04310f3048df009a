#include <algorithm>
#include <ctime>

#include "backend/api/group_directory.h"
#include "backend/node/store/metadata_committer.h"
#include "fleet/meters.h"
#include "fleet/scenarios.h"

namespace twinblk {
namespace {

// The synthetic units belong to this many volumes, whose ids the cluster never allocates.
constexpr std::uint64_t kSyntheticVolumeCount = 70'000;

constexpr std::uint32_t kUnitPageCount = 64;
// More than the groups of three nodes.
constexpr std::uint64_t kMissedWriteCount = 512;

// Returns a descriptor without a stripe id for each of the drive's unit groups.
std::vector<stripe::UnitDescriptor> list_memberships(const stripe::MetadataCommitter& committer) {
  std::vector<stripe::UnitDescriptor> units;
  for (const auto& [key, value] : committer.get_state().get_records()) {
    proto::StripeGroup group;
    if (!key.starts_with(stripe::kGroupRecordPrefix) || !group.ParseFromString(value) ||
        group.kind() != proto::StripeGroup::UNITS) {
      continue;
    }
    for (const proto::GroupMember& member : group.members()) {
      if (stripe::DriveId{member.drive_id()} == committer.get_superblock().drive_id) {
        units.push_back(
            {{}, stripe::GroupId{group.id()}, member.unit_index(), kUnitPageCount, kUnitPageCount});
      }
    }
  }
  CHECK(!units.empty(), "the drive is in no unit group");
  return units;
}

// Adds the records of units whose pages are zero, which is what the unwritten device holds there.
Future<Status> add_unit_records(EventLoop& loop, Device& device, std::uint64_t unit_count) {
  const Result<Buffer> area = co_await device.read(0, stripe::kSuperblockCount * kBlockSize);
  CO_RETURN_IF_ERROR(area);
  const Result<stripe::DriveSuperblock> superblock = stripe::decode_superblocks(*area);
  CO_RETURN_IF_ERROR(superblock);
  qos::DeviceScheduler scheduler(loop, device);
  storage::SpaceWaitingDevice waiting_device(loop, scheduler);
  stripe::MetadataCommitter committer(loop, waiting_device, device, *superblock,
                                      [](const stripe::OperationEffects&) {});
  std::vector<stripe::StripeId> last_units;
  Result<stripe::PageAllocator> allocator = co_await committer.load_drive(last_units);
  CO_RETURN_IF_ERROR(allocator);
  const std::vector<stripe::UnitDescriptor> memberships = list_memberships(committer);
  const BlockData zeroes =
      BlockData::from_bytes(Buffer::allocate_zeroed(kUnitPageCount * kBlockSize));
  // Volumes grow side by side, so the order on the device is unrelated to that of the ids.
  RandomSource random(unit_count);
  std::string operations;
  for (std::uint64_t counter = 1; counter <= unit_count; ++counter) {
    stripe::UnitDescriptor unit = random.choose_element(memberships);
    unit.stripe_id = {VolumeId{1 + random.generate_below(kSyntheticVolumeCount)}, Epoch{1},
                      stripe::WriterId{1}, counter};
    encode_new_unit(stripe::StoredUnit{unit, compute_unit_digest(unit, zeroes.checksums),
                                       allocator->allocate_pages(kUnitPageCount)},
                    operations);
    if (counter % 512 == 0 || counter == unit_count) {
      const Status status = co_await committer.commit_operations(std::move(operations));
      CO_RETURN_IF_ERROR(status);
      operations.clear();
    }
  }
  co_return co_await committer.commit_operations(std::string());
}

double read_cpu_time_s() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

}  // namespace

void run_storage_restart(Fleet& fleet) {
  SimulatedCluster& cluster = fleet.get_cluster();
  const FleetOptions& options = fleet.get_options();
  const std::vector<SimulatedNode*> nodes = cluster.list_nodes(NodeType::kStorage);
  if (nodes.size() != 3) {
    fleet.record_failure(make_error(ErrorCode::kInvalidArgument,
                                    "it needs --storage-nodes 3, so that each holds every group"));
    return;
  }
  fleet.run_actions(fleet.get_volumes(), std::bind_front(&Fleet::destage_volume, &fleet));
  for (SimulatedNode* node : nodes) {
    cluster.crash_node(*node, CrashMode::kPowerLoss);
  }
  const std::uint64_t unit_count = options.node_stored_bytes / (kUnitPageCount * kBlockSize);
  for (SimulatedNode* node : nodes) {
    SimulatedDevice& device = *node->devices.front();
    device.set_event_loop(cluster.get_operator_loop());
    fleet.record_failure(
        fleet.wait_for_result(add_unit_records(cluster.get_operator_loop(), device, unit_count)));
    device.crash(CrashMode::kProcessKill);
  }
  fleet.record_figure("unit_count", static_cast<double>(unit_count));

  const std::uint64_t initial_bytes = read_resident_bytes();
  for (SimulatedNode* node : nodes) {
    cluster.start_node(*node);
  }
  fleet.wait_until_healthy();
  // Memory that was freed earlier may be reused, so the growth is divided by two nodes, not three.
  const std::uint64_t grown_bytes = std::max(read_resident_bytes(), initial_bytes) - initial_bytes;
  fleet.record_figure("mean_node_resident_bytes", static_cast<double>(grown_bytes) / 3);
  fleet.require_at_most("max_node_resident_bytes", static_cast<double>(grown_bytes) / 2, 8e9);

  // The node misses writes in every group, so it has to compare all of their units.
  cluster.crash_node(*nodes.front(), CrashMode::kPowerLoss);
  for (std::uint64_t count = 0; count < kMissedWriteCount; count += fleet.get_volumes().size()) {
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
