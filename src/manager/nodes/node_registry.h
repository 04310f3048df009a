#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "manager/context.h"
#include "manager/nodes/process_detector.h"
#include "proto/control.pb.h"

namespace twinblk {

// Records which process acts for each node (I25), and which device each of its shards has (I9).
class NodeRegistry {
 public:
  explicit NodeRegistry(ManagerContext& context) : context_(context) {}

  // Makes one attempt; after kConflict the caller may repeat it.
  Future<Result<proto::RegisterShardResponse>> register_shard(proto::RegisterShardRequest request);

  // Stores the mark with the next batch, unless another incarnation has registered by then.
  void record_high_water_mark(const proto::SyncHostRequest& request);

  ProcessDetector& get_process_detector() { return process_detector_; }

 private:
  struct PendingMark {
    std::uint64_t incarnation = 0;
    std::uint64_t high_water_mark = 0;
  };

  // Returns the stored record if `mark` would raise it, or null.
  const proto::HighWaterMarkRecord* find_lower_mark(const std::string& key,
                                                    const PendingMark& mark) const;
  Future<> flush_marks();

  ManagerContext& context_;
  ProcessDetector process_detector_{context_};
  std::map<std::string, PendingMark> pending_marks_;  // By key.
  Future<> flush_task_;
};

}  // namespace twinblk
