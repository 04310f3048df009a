#pragma once

#include <poll.h>

#include <cstdint>
#include <list>
#include <string_view>

#include "app/bench/benchmark.h"
#include "app/bench/block_connection.h"
#include "app/bench/measurements.h"
#include "app/bench/read_verifier.h"
#include "app/bench/workload.h"

namespace twinblk {

enum class BenchmarkPhase : std::uint8_t { kPrefill, kLoad, kVerification };

// Sends the requests of one volume and accounts for the replies. Used by one thread at a time.
class VolumeDriver {
 public:
  // `options` outlives the driver.
  VolumeDriver(const BenchmarkOptions& options, std::size_t volume_index,
               std::unique_ptr<BlockConnection> connection, std::uint64_t block_count,
               std::uint64_t volume_key);

  void start_phase(BenchmarkPhase phase, TimePoint start_time);
  bool is_phase_complete() const {
    return !has_next_request_ && prepared_.empty() && requests_.empty() && unverified_.empty();
  }

  // Sends at most one request. Fails if the connection is lost or a request has timed out.
  Status send_due_request(TimePoint now);
  // When send_due_request() has work next, unless a reply arrives first.
  TimePoint get_next_send_time() const;

  // Data is generated ahead of its arrival time and verified after its reply, in slices, so that a
  // large request does not delay the others. Returns TimePoint::max() if no such work remains.
  TimePoint get_slice_deadline() const;
  void run_slice(std::uint64_t max_block_count);

  bool may_have_events() const { return !requests_.empty() && connection_->may_have_events(); }
  pollfd get_poll_descriptor() const { return connection_->get_poll_descriptor(); }
  Status process_events(const pollfd& descriptor);

  const BenchmarkVolume& get_volume() const { return volume_; }
  const VolumeMeasurements& get_measurements() const { return measurements_; }
  std::uint64_t get_completed_bytes() const { return completed_bytes_; }

 private:
  bool is_open_loop() const { return phase_ == BenchmarkPhase::kLoad && has_arrival_times_; }
  bool has_free_queue_slot() const;
  void select_next_request();
  bool is_generating() const;
  bool can_prepare_request() const;
  void prepare_request();
  void generate_blocks(std::uint64_t max_block_count);
  void verify_blocks(std::uint64_t max_block_count);
  void discard_unsent_requests(TimePoint now);
  void finish_request(LoadRequest& request);
  void record_latency(BlockRange range, bool is_write, TimePoint scheduled_time, TimePoint now);
  void sample_write(const LoadRequest& request);
  void record_failure(std::string_view description);

  const BenchmarkOptions& options_;
  const BenchmarkVolume& volume_;
  std::uint64_t block_count_;
  bool has_arrival_times_;
  RequestGenerator generator_;
  ReadVerifier verifier_;
  VolumeMeasurements measurements_;

  BenchmarkPhase phase_ = BenchmarkPhase::kPrefill;
  TimePoint start_time_;
  TimePoint measurement_start_time_;
  TimePoint end_time_;
  std::uint64_t completed_bytes_ = 0;
  std::uint64_t measured_write_count_ = 0;  // Of those that sample_write() chooses from.
  // Only a few arrivals are generated ahead, so a backlog takes no memory.
  bool has_next_request_ = false;
  WorkloadRequest next_request_;
  // A request moves through these lists, each of which starts with the oldest.
  std::list<LoadRequest> prepared_;    // The last may lack a part of its data.
  std::list<LoadRequest> requests_;    // In flight.
  std::list<LoadRequest> unverified_;  // Successful reads.
  std::uint64_t prepared_bytes_ = 0;
  std::uint64_t in_flight_bytes_ = 0;
  std::uint64_t unverified_bytes_ = 0;
  std::unique_ptr<BlockConnection> connection_;  // Refers to requests_.
};

}  // namespace twinblk
