#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "metadata/manager_client.h"
#include "support/cluster/committed_reader.h"
#include "support/cluster/scenario_fixture.h"

namespace twinblk {

inline bool has_dropped_records(const proto::VolumeRecord& record) {
  return std::ranges::any_of(record.fragments(), [](const proto::Fragment& fragment) {
    return fragment.dropped_record_count() > 0;
  });
}

// Issues the requests that a test names, on its host's event loop. Every block is filled with one
// byte value. A Future never completes if the export ends first.
class ScriptedGuest final : public Export {
 public:
  ScriptedGuest(EventLoop& loop, BlockVolume& volume, ScriptedGuest*& registration);
  ~ScriptedGuest() override {
    // A duplicate of the host may have a newer guest.
    if (registration_ == this) {
      registration_ = nullptr;
    }
  }

  Future<Status> write_bytes(ByteRange range, int value);
  Future<Status> write_blocks(BlockRange range, int value);
  Future<Status> discard_blocks(BlockRange range) {
    return volume_.write_zeroes({range.first * kBlockSize, range.get_size_bytes()});
  }
  // These fail with kInternal if the blocks hold more than one value.
  Future<Result<int>> read_blocks(BlockRange range);
  Future<Result<int>> read_block(std::uint64_t block) { return read_blocks({block, 1}); }
  BlockVolume& get_volume() { return volume_; }
  void start_ring() { tasks_.add_task(run_ring_start()); }

 private:
  Future<> run_ring_start();
  Future<> run_write(ByteRange range, int value, Promise<Status> promise);
  Future<> run_read(BlockRange blocks, Promise<Result<int>> promise);

  EventLoop& loop_;
  BlockVolume& volume_;
  ScriptedGuest*& registration_;
  TaskSet tasks_;
};

// One idle volume on host0, for tests that need an exact interleaving. While its fragment stays
// open, nothing is destaged for 30 s. SPDLOG_LEVEL=debug prints the log.
class ScriptedFixture : public testing::Test {
 public:
  // A client with a manager's certificate, which no fault affects.
  struct Observer {
    SimulatedNetwork network;
    RpcClient rpc_client;
    ManagerClient manager_client;
    CommittedReader reader;

    explicit Observer(SimulatedCluster& cluster);
  };

 protected:
  static constexpr const char* kVolumeName = "volume0";
  // The free space of such drives limits no dirty budget (B8).
  static constexpr std::uint64_t kLargeDriveBytes = 8 * kGiB;
  static constexpr Duration kTimeout = Scenario::kProgressTimeout;

  void start_cluster(std::uint64_t seed = 1);
  void create_volume();

  template <typename T>
  T run_operation(Future<T> operation, Duration timeout = kTimeout) {
    if (!simulator->run_until([&operation] { return operation.is_ready(); }, timeout)) {
      return make_error(ErrorCode::kTimeout, "no result after timeout_ms={}", timeout / 1ms);
    }
    return operation.take_value();
  }

  // The volume's record in the metadata server, whether or not that is available.
  proto::VolumeRecord read_record();
  ScriptedGuest& get_guest(const SimulatedNode& host);
  // Returns a host that runs and has no role in the volume.
  SimulatedNode& find_spare_host();
  // Returns the host of the open fragment's copy that is not on the owner.
  SimulatedNode& find_current_mirror();

  Future<Status> attach_volume(const SimulatedNode& host);
  Future<Status> detach_volume();
  Future<Status> destage_volume();
  Status wait_for_full_health() { return run_operation(cluster->wait_for_health("ok", kTimeout)); }

  // These return the value, or -1 after adding a test failure.
  int read_block(const SimulatedNode& host, std::uint64_t block);
  int read_backend_block(std::uint64_t block);
  Status write_block(const SimulatedNode& host, std::uint64_t block, int value);
  std::uint64_t query_trim_sequence(const SimulatedNode& host);

  static void set_device_latency(SimulatedNode& node, Duration latency);
  void set_storage_paused(bool is_paused);
  // The managers still reach the storage nodes, so fragments can be opened.
  void set_backend_reachable_from_hosts(bool is_reachable) {
    for (const SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
      set_backend_reachable(*host, is_reachable);
    }
  }
  // A change of fragment starts a destage, so this keeps sealed fragments in the record.
  void set_backend_reachable(const SimulatedNode& host, bool is_reachable);
  // The same, but the volume can still move.
  void set_units_reachable_from_hosts(bool is_reachable) {
    for (const SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
      cluster->set_units_reachable(*host, is_reachable);
    }
  }

  ClusterOptions options{.destage_delay = 60s};
  std::uint64_t volume_size_bytes = 16 * kMiB;
  std::optional<Simulator> simulator;
  std::optional<SimulationLogScope> log_scope;
  std::map<std::string, ScriptedGuest*> guests;  // By host; null without an export.
  std::optional<SimulatedCluster> cluster;
  std::optional<Observer> observer;
  SimulatedNode* owner = nullptr;
  SimulatedNode* mirror = nullptr;  // The first one.
};

class SeededFixture : public ScriptedFixture, public testing::WithParamInterface<std::uint64_t> {};

}  // namespace twinblk
