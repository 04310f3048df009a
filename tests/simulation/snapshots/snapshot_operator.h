#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "support/cluster/scenario.h"

namespace twinblk {

// Runs the commands about snapshots, and compares what they return with a model. Each method
// repeats its command through faults, so its outcome is known. Snapshot names are VOLUME@SNAPSHOT.
//
// A snapshot of one of the scenario's volumes is checked against that volume's history when it is
// first read. The operator's own volumes have no other guest, so their contents are known exactly.
class SnapshotOperator {
 public:
  struct Snapshot {
    Buffer contents;                   // Empty until it is known.
    VolumeWorkload* source = nullptr;  // Null for one of the operator's own volumes.
    SnapshotInterval interval;
  };

  explicit SnapshotOperator(Scenario& scenario)
      : scenario_(scenario),
        cluster_(scenario.get_cluster()),
        loop_(cluster_.get_operator_loop()),
        random_(scenario.get_simulator().get_random()) {}

  std::map<std::string, Snapshot>& get_snapshots() { return snapshots_; }
  const std::map<std::string, Buffer>& get_own_volumes() const { return own_volumes_; }

  Future<Status> create_snapshots(std::vector<std::string> names);
  // Reads the snapshots through exports, and requires that they are of one instant. Some violations
  // appear only in Scenario::check_histories().
  Future<Status> verify_snapshots(std::vector<std::string> names);
  // Requires that the diff turns the contents of `base` into those of `name`. Both are known.
  Future<Status> verify_diff(std::string name, std::string base);
  Future<Status> verify_listing();
  Future<Status> delete_snapshot(std::string name);
  // Returns the socket path.
  Future<Result<std::string>> attach_snapshot(std::string name, std::string host);
  Future<Status> detach_snapshot(std::string name, std::string host);
  Future<Result<Buffer>> read_export(std::string path);

  // These concern the operator's own volumes, which are detached between the calls.
  Future<Status> create_volume(std::string name, std::uint64_t size_bytes,
                               bool is_unencrypted = false);
  Future<Status> create_clone(std::string name, std::string snapshot_name,
                              bool is_unencrypted = false);
  // Writes random bytes, or discards.
  Future<Status> modify_volume(std::string name, std::vector<ByteRange> ranges, bool is_discard);
  Future<Status> revert_volume(std::string snapshot_name);
  Future<Status> flatten_volume(std::string name);
  Future<Status> grow_volume(std::string name, std::uint64_t added_bytes);
  // Makes one call, which may be refused or abandoned at any step.
  Future<Status> try_encryption(std::string name);
  Future<Status> verify_volume(std::string name);
  Future<Status> delete_volume(std::string name);

  // Runs the volume checker. While etcd has no snapshot, no root may have an undeleted one.
  Future<Status> check_volumes();
  // Verifies and deletes every snapshot and own volume. It then requires that etcd and the roots of
  // the scenario's volumes keep nothing of them.
  Future<Status> verify_and_delete_all();

 private:
  using ExportRequest = std::function<Future<Result<BufferList>>(BlockVolume&)>;

  // For a request that has only a name.
  template <typename Request, typename Response>
  Future<Status> run_named_command(SimulatedCluster::AdminMethod<Request, Response> method,
                                   std::string name);
  // Repeats `request` whenever the socket closes before it completes.
  Future<Result<BufferList>> call_export(std::string path, ExportRequest request);
  Future<Result<std::string>> attach_volume(std::string name, std::string host);
  Future<Result<Buffer>> read_snapshot(std::string name);
  Future<Status> wait_for_removals();
  std::string choose_host();

  Scenario& scenario_;
  SimulatedCluster& cluster_;
  EventLoop& loop_;
  RandomSource& random_;
  std::map<std::string, Snapshot> snapshots_;
  std::map<std::string, Buffer> own_volumes_;
  std::set<std::string> deleted_volume_names_;
  // By the socket path that they returned.
  std::map<std::string, std::function<Future<Result<std::string>>()>> attach_commands_;
  ContentId last_content_id_ = 0;
};

std::string get_volume_name(const std::string& snapshot_name);

}  // namespace twinblk
