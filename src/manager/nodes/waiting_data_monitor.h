#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "manager/context.h"
#include "proto/control.pb.h"

namespace twinblk {

// Finds the dirty data that hosts have admitted and have yet to destage, so that the other volumes
// leave space for it (B8). A holder that does not answer counts with its last report, or with the
// size of a copy of its log if that is larger.
class WaitingDataMonitor {
 public:
  // `context` outlives it.
  explicit WaitingDataMonitor(ManagerContext& context) : context_(context) {}

  // Returns the result of the latest survey, or nothing before the first. It asks the hosts only
  // while `is_space_scarce`, and otherwise returns zero.
  std::optional<std::uint64_t> estimate_waiting_bytes(bool is_space_scarce);

 private:
  struct DirtyVolume {
    std::uint64_t dirty_bytes = 0;
    std::uint64_t destaged_bytes = 0;
    std::uint64_t recent_destaged_bytes = 0;  // Between the latest two surveys.
  };

  Future<> survey_hosts();
  // For the volumes that are not in `reported_ids`.
  void record_log_sizes(const std::string& host, const proto::HostReport& report,
                        const std::set<std::uint64_t>& reported_ids);

  ManagerContext& context_;
  std::map<std::uint64_t, DirtyVolume> volumes_;  // By volume id.
  bool has_survey_result_ = false;
  Future<> survey_;  // It includes the delay before the next one.
};

}  // namespace twinblk
