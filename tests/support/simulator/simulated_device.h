#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "io/device/device.h"
#include "support/simulator/simulator.h"

namespace twinblk {

inline constexpr std::uint64_t kSectorSize = 512;

enum class CrashMode : std::uint8_t {
  // Each sector of an in-flight write may land. Nothing is dropped and nothing becomes durable.
  kProcessKill,
  // Each unsynced or in-flight sector is kept or dropped.
  kPowerLoss,
  // As kPowerLoss, but a sector may also hold a mix of two versions, which Device rules out.
  kPowerLossWithTornSectors,
  // Every unsynced or in-flight sector is dropped.
  kDiscardUnsyncedWrites,
};

// May be changed at any time; a change applies to later operations.
struct SimulatedDeviceOptions {
  Duration min_latency = std::chrono::microseconds(20);
  Duration max_latency = std::chrono::microseconds(200);
  // Before that latency, operations queue for one server that takes this long for each 16 KiB.
  Duration service_time{};
  Duration sync_latency{};   // Added to that of each sync and synced write.
  Duration hang_end_time{};  // Until this elapsed time, no new operation starts.
  // If positive, at most this many reads, and as many other operations, start in each quota_period.
  std::uint64_t quota_count = 0;
  Duration quota_period = std::chrono::milliseconds(100);
  // Saves memory by storing only the blocks that are not zero. get_written_blocks() omits the rest.
  bool is_zero_elided = false;
  // If set, the device is a sparse file, and a write that would store more fails with kNoSpace.
  std::optional<std::uint64_t> file_system_bytes;
  double read_error_probability = 0;
  double write_error_probability = 0;  // Each sector of a failed write may still land.
  double sync_error_probability = 0;
};

struct DeviceCounters {
  std::uint64_t read_count = 0;
  std::uint64_t read_bytes = 0;
  std::uint64_t write_count = 0;
  std::uint64_t written_bytes = 0;
  std::uint64_t synced_write_count = 0;  // Included in write_count.
  std::uint64_t sync_count = 0;
  Duration service_time{};
};

// A sparse in-memory Device whose contents outlive the components and processes that use it. To
// simulate a restart, destroy the component, call crash() and start another on the same object.
// Misaligned and out-of-range operations abort.
class SimulatedDevice final : public Device {
 public:
  using Snapshot = absl::flat_hash_map<std::uint64_t, Buffer>;  // By block index.

  SimulatedDevice(SimulatedEventLoop& loop, std::uint64_t size_bytes,
                  SimulatedDeviceOptions options = {});
  SimulatedDevice(const SimulatedDevice&) = delete;
  SimulatedDevice& operator=(const SimulatedDevice&) = delete;

  std::uint64_t get_size_bytes() const override { return size_bytes_; }
  // A read that overlaps an in-flight write may return any mix of old and new sectors.
  Future<Result<Buffer>> read(std::uint64_t offset, std::uint64_t size_bytes) override;
  Future<Status> write(std::uint64_t offset, BufferList data, Durability durability) override;
  Future<Status> sync() override;
  // Erases the range durably when it completes, including what was written meanwhile.
  Future<Status> discard(std::uint64_t offset, std::uint64_t size_bytes) override;
  // The margin is an eighth of file_system_bytes.
  std::optional<BackingSpace> get_backing_space() const override;

  // Delivers the completions of later operations to `loop`. The previous loop may be destroyed.
  void set_event_loop(SimulatedEventLoop& loop) { process_ = &loop.get_process(); }

  // In-flight operations never complete. Clears the failed state, as reopening a device does.
  void crash(CrashMode mode);

  SimulatedDeviceOptions& get_options() { return options_; }
  const DeviceCounters& get_counters() const { return counters_; }
  // True after a failed write or sync, until crash().
  bool has_failed() const { return has_failed_; }

  // Returns the current contents of any byte range, without latency.
  Buffer get_contents(std::uint64_t offset, std::uint64_t size_bytes) const;
  // Returns the sorted indexes of the blocks that were ever written.
  std::vector<std::uint64_t> get_written_blocks() const;
  // Changes every stored byte of the range.
  void corrupt_bytes(std::uint64_t offset, std::uint64_t size_bytes = 1);
  // A latent sector error: reads that include the block fail until it is written.
  void make_block_unreadable(std::uint64_t block_index) { unreadable_blocks_.insert(block_index); }
  // Later reads that include the block never complete.
  void make_block_hang(std::uint64_t block_index) { hung_blocks_.insert(block_index); }
  std::size_t count_unreadable_blocks() const { return unreadable_blocks_.size(); }

  // Returns the durable contents.
  Snapshot take_snapshot() const { return durable_blocks_; }
  // These imply a crash.
  void restore_snapshot(Snapshot snapshot);
  void wipe_contents() {
    restore_snapshot({});
    unreadable_blocks_.clear();
  }

 private:
  struct UnsyncedVersion {
    Buffer bytes;
    std::uint64_t write_number;
  };
  struct PendingWrite {
    std::uint64_t first_block;
    Buffer bytes;
  };

  struct Quota {
    Duration period_start{};
    std::uint64_t used_count = 0;
  };

  void validate_range(std::uint64_t offset, std::uint64_t size_bytes) const;
  bool is_stored(std::uint64_t block_index) const {
    return durable_blocks_.contains(block_index) || unsynced_blocks_.contains(block_index);
  }
  std::uint64_t count_stored_bytes() const;
  bool has_space(std::uint64_t offset, std::uint64_t size_bytes) const;
  // Returns the time at which the quota lets the operation start.
  Duration reserve_quota(Quota& quota);
  void schedule_completion(Quota& quota, std::uint64_t size_bytes, SimulatedCallback callback,
                           Duration extra_latency = {});
  Buffer get_durable_block(std::uint64_t block_index) const;
  void store_durable_block(std::uint64_t block_index, Buffer bytes);
  Buffer get_current_block(std::uint64_t block_index) const;
  Buffer mix_sectors(const Buffer& old_bytes, const Buffer& new_bytes, double new_probability);
  void apply_partial_write(const PendingWrite& write);
  Result<Buffer> complete_read(std::uint64_t offset, std::uint64_t size_bytes);
  Status complete_write(std::uint64_t write_id, Durability durability);
  Status complete_sync(std::uint64_t last_write_number);
  void resolve_unsynced_blocks(bool has_torn_sectors);

  Simulator& simulator_;
  SimulatedProcess* process_;
  RandomStream random_ = simulator_.create_random_stream({"device", process_->get_name()});
  std::uint64_t size_bytes_;
  SimulatedDeviceOptions options_;
  DeviceCounters counters_;
  Duration busy_until_{};
  Quota read_quota_;
  Quota write_quota_;
  bool has_failed_ = false;
  Snapshot durable_blocks_;
  std::set<std::uint64_t> unreadable_blocks_;
  std::set<std::uint64_t> hung_blocks_;
  absl::btree_map<std::uint64_t, std::vector<UnsyncedVersion>> unsynced_blocks_;  // Oldest first.
  std::map<std::uint64_t, PendingWrite> pending_writes_;                          // By write id.
  std::uint64_t last_write_number_ = 0;  // Counts completed writes.
  // Completion events hold weak references; a crash or destruction expires them.
  std::shared_ptr<bool> lifetime_token_ = std::make_shared<bool>();
};

}  // namespace twinblk
