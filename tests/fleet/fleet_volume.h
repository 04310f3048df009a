#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "base/task_set.h"
#include "host/frontend/block_volume.h"
#include "support/checkers/history/volume_history.h"
#include "support/simulator/simulator.h"

namespace twinblk {

class FleetGuest;

// One volume of a simulated fleet: its load and the history of its guests.
struct FleetVolume {
  using Job = std::function<Future<Status>(FleetGuest&)>;

  static constexpr std::uint64_t kSizeBytes = 128 * kGiB;

  FleetVolume(Simulator& fleet_simulator, std::string volume_name);

  // Runs `new_job` on the guest of `host`, and again on its successor if that guest ends first.
  Future<Status> run_job(Job new_job);
  // Gives the load and the jobs to the guest of `new_host`, now or when it starts.
  void select_host(std::string new_host);
  void set_load(double new_iops);

  Simulator& simulator;
  std::string name;
  RandomStream random = simulator.create_random_stream({"guest", name});
  std::string host;
  VolumeHistory history;
  double iops = 0;  // Offered in an open loop: 4 KiB requests, half of them writes.
  // The load uses this many blocks in the upper half of the volume, none next to another.
  std::uint64_t load_block_count = 16;
  std::set<std::pair<std::uint64_t, std::uint64_t>> written_ranges;  // Offset and size.
  std::uint64_t completed_count = 0;
  Status first_error;  // Of a request on `host`.
  // If set, it receives the latency of each write of the load.
  std::vector<Duration>* write_latencies = nullptr;
  std::vector<FleetGuest*> guests;
  Job job;
  Promise<Status> job_result;
};

// A VM on one export. It lives on its host's event loop.
class FleetGuest final : public Export {
 public:
  FleetGuest(FleetVolume& volume, std::string host, EventLoop& loop, BlockVolume& device);
  ~FleetGuest() override;

  const std::string& get_host() const { return host_; }
  SessionId get_session_id() const { return session_id_; }

  // The history checks the first block.
  Future<Status> read_range(ByteRange range);
  // Beyond one block, only the first cell has contents, so that the devices can elide the rest.
  Future<Status> write_range(ByteRange range);
  Future<Status> write_random_block();
  // Sequential requests of `request_bytes`, several at a time.
  Future<Status> transfer_range(ByteRange range, std::uint64_t request_bytes, bool is_write);
  // Also reads one block that may be unwritten, so it succeeds only if the volume serves I/O.
  Future<Status> read_written_ranges();

 private:
  friend struct FleetVolume;

  ByteRange choose_block();
  void start_job();
  Future<> run_job();
  Future<> generate_load();
  Future<> issue_request();

  FleetVolume& volume_;
  std::string host_;
  EventLoop& loop_;
  BlockVolume& device_;
  SessionId session_id_;
  std::size_t pending_request_count_ = 0;
  TaskSet requests_;
  Future<> load_task_;
  Future<> job_task_;
};

}  // namespace twinblk
