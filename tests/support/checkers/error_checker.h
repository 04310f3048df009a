#pragma once

#include <deque>
#include <map>
#include <set>

#include "support/cluster/simulated_cluster.h"

namespace twinblk {

// Decides from the injected faults, and not from the product's reports, whether the failure model
// of docs/reference/guarantees.md permits a guest's kRefused or kCorruption.
class ErrorChecker {
 public:
  explicit ErrorChecker(SimulatedCluster& cluster);
  ErrorChecker(const ErrorChecker&) = delete;
  ErrorChecker& operator=(const ErrorChecker&) = delete;
  ~ErrorChecker();

  // `node` lacks data until the next call, which may pass null.
  void set_damaged_node(const SimulatedNode* node) { damaged_node_ = node; }
  // Every device of a placement group may be absent from now on.
  void permit_group_loss() { is_group_loss_permitted_ = true; }
  // Two replicas of a root may have been destroyed while the third was evicted.
  void permit_outdated_root() { is_outdated_root_permitted_ = true; }
  // Both copies of a write log may be lost from now on.
  void permit_log_loss() { is_log_loss_permitted_ = true; }

  bool is_permitted(const Status& error) const;

 private:
  using Sample = std::set<const SimulatedNode*>;  // The impaired hosts.

  Future<> record_samples();
  // The hosts, and the duplicates of displaced ones: the machines on which a guest can run.
  std::vector<SimulatedNode*> list_serving_machines() const;
  bool is_impaired(const SimulatedNode& node, const std::vector<SimulatedNode*>& hosts) const;
  bool is_refusal_permitted() const;

  SimulatedCluster& cluster_;
  const SimulatedNode* damaged_node_ = nullptr;
  bool is_group_loss_permitted_ = false;
  bool is_outdated_root_permitted_ = false;
  bool is_log_loss_permitted_ = false;
  std::map<const SimulatedNode*, std::weak_ptr<NodeProcess>> processes_;  // At the last sample.
  std::deque<Sample> samples_;                                            // Newest first.
  Future<> sampling_;
};

}  // namespace twinblk
