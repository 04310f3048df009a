#pragma once

#include <cstdint>
#include <memory>
#include <set>

#include "base/synchronization.h"
#include "io/net/network.h"

namespace twinblk {

// Delays the RPC requests of some methods, and lets later requests pass them.
class RequestFilter {
 public:
  // The result and its streams must not outlive `network` or this filter.
  std::unique_ptr<Network> wrap_network(Network& network);

  void hold_requests(std::set<std::uint32_t> method_ids) { method_ids_ = std::move(method_ids); }
  // Sends the delayed requests.
  void release_requests();

 private:
  class FilteredNetwork;
  class FilteredStream;

  std::set<std::uint32_t> method_ids_;
  Condition released_;
};

}  // namespace twinblk
