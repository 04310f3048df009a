#pragma once

#include <cstdint>
#include <string>

#include "base/synchronization.h"
#include "base/task_set.h"
#include "host/frontend/block_volume.h"
#include "support/checkers/history/volume_history.h"
#include "support/simulator/simulator.h"

namespace twinblk {

class VolumeWorkload;

// Issues random requests to one export, on its host's event loop, and records them. It never stops
// by itself, so a fenced guest keeps testing its host.
class SimulatedGuest final : public Export {
 public:
  SimulatedGuest(VolumeWorkload& workload, std::string host, EventLoop& loop, BlockVolume& volume);
  ~SimulatedGuest() override;

  const std::string& get_host() const { return host_; }
  SessionId get_session_id() const { return session_id_; }
  std::size_t get_pending_request_count() const { return pending_request_count_; }

  // Reads the whole volume into the history. It fails if the guest is destroyed.
  Future<Status> read_whole_volume();
  void start_ring() { tasks_.add_task(run_ring_start()); }

 private:
  Future<> run_ring_start();
  Future<> run_worker();
  Future<> run_whole_volume_read();
  ByteRange generate_range();
  Future<Status> issue_random_request();
  Future<Status> issue_read(ByteRange range);
  Future<Status> issue_modification(ByteRange range, bool is_zeroing);
  Future<Status> issue_block_status(ByteRange range);

  VolumeWorkload& workload_;
  VolumeHistory& history_;
  RandomStream random_;
  std::string host_;
  EventLoop& loop_;
  BlockVolume& volume_;
  SessionId session_id_;
  std::size_t pending_request_count_ = 0;
  Promise<Status> whole_volume_result_;
  TaskSet tasks_;
};

}  // namespace twinblk
