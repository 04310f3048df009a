#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/synchronization.h"
#include "support/checkers/history/volume_history.h"
#include "support/cluster/simulated_cluster.h"
#include "support/cluster/simulated_guest.h"

namespace twinblk {

struct WorkloadOptions {
  std::uint64_t size_bytes = 512 * kKiB;  // A multiple of 512, at least 32 KiB.
  std::size_t worker_count = 3;           // Concurrent requests of a guest.
  Duration max_think_time = std::chrono::milliseconds(20);
  std::uint64_t max_request_blocks = 8;
  double multi_block_fraction = 0.25;
  double unaligned_fraction = 0.2;
  double write_fraction = 0.6;
  double hot_fraction = 0.5;
  double cancellation_fraction = 0;  // Of writes.
  std::string image_name;            // Empty unless it is a clone.
};

struct RequestStatistics {
  std::uint64_t success_count = 0;
  Duration max_latency{0};  // Of the successful requests.
};

struct WorkloadStatistics {
  RequestStatistics reads;
  RequestStatistics writes;
  std::uint64_t error_count = 0;
  Status last_error;
};

// One volume: its operator's commands, its guests and their history.
class VolumeWorkload {
 public:
  VolumeWorkload(SimulatedCluster& cluster, std::string name, WorkloadOptions options);
  VolumeWorkload(const VolumeWorkload&) = delete;
  VolumeWorkload& operator=(const VolumeWorkload&) = delete;

  const std::string& get_name() const { return name_; }
  // All but size_bytes and worker_count may be changed at any time.
  WorkloadOptions& get_options() { return options_; }
  VolumeHistory& get_history() { return history_; }

  // These retry until `timeout`.
  Future<Status> create_volume(Duration timeout);
  // Forcibly attaches the volume to `host`, or detaches it if `host` is empty. One call at a time.
  Future<Status> change_attachment(std::string host, Duration timeout);
  // Detaches it first.
  Future<Status> delete_volume(Duration timeout);
  Future<Status> destage_volume(Duration timeout);
  Future<Result<admin::v1::Volume>> show_volume(Duration timeout);

  bool is_changing_attachment() const { return is_changing_attachment_; }
  // Empty if the volume is detached or an attachment change has an unknown outcome.
  const std::string& get_attached_host() const { return attached_host_; }
  // Returns the unfenced guest on the attached host, or null.
  SimulatedGuest* find_attached_guest() const;
  // The socket paths that commands have returned and whose exports later commands have ended, in
  // that order. No request to one of them may succeed (I24).
  const std::vector<std::string>& get_ended_export_paths() const { return ended_export_paths_; }
  // The other paths that commands have returned, with their hosts.
  const std::map<std::string, std::string>& get_export_hosts() const { return export_hosts_; }
  Future<> wait_for_ended_export() { return export_ended_.wait(); }

  // While disabled, guests begin no random request.
  void set_enabled(bool is_enabled) { is_enabled_ = is_enabled; }
  // Makes every guest issue several requests now, so that a fault finds some in flight.
  void start_burst() { burst_started_.notify_all(); }
  // A guest that is not writing issues only reads.
  void set_writing(const std::string& host, bool is_writing);
  // The guest on `host`, if there is one, starts a vhost-user ring.
  void start_ring(const std::string& host);
  std::size_t count_pending_requests() const;

  const WorkloadStatistics& get_statistics() const { return statistics_; }
  void reset_statistics() { statistics_ = {}; }

 private:
  friend class SimulatedGuest;
  friend class SimulatedMigration;

  std::vector<SessionId> list_other_sessions(const std::string& host) const;
  // An older guest on that host belongs to an ended export.
  SimulatedGuest* find_newest_guest(const std::string& host) const;
  void record_export(const std::string& host, const std::string& nbd_uri);
  void end_other_exports(const std::string& host);
  bool is_late_commit_possible() const;
  void expect_late_commit();
  Future<Status> request_attachment(const std::string& host, Duration timeout);
  void record_success(RequestStatistics& statistics, Duration start_time);
  void record_error(const SimulatedGuest& guest, const Status& status);

  SimulatedCluster& cluster_;
  Simulator& simulator_;
  std::string name_;
  WorkloadOptions options_;
  VolumeHistory history_;
  WorkloadStatistics statistics_;
  bool is_enabled_ = true;
  bool is_changing_attachment_ = false;
  std::string attached_host_;
  // Until this time, an abandoned attachment change may still commit.
  Duration late_commit_deadline_{0};
  std::set<std::string> read_only_hosts_;
  std::set<std::string> fenced_hosts_;  // Those on which a request failed with kFenced.
  std::map<std::string, std::string> export_hosts_;  // By socket path.
  std::vector<std::string> ended_export_paths_;
  Condition export_ended_;
  Condition burst_started_;
  std::vector<SimulatedGuest*> guests_;
};

}  // namespace twinblk
