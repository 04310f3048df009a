#pragma once

#include <map>
#include <memory>
#include <string>

#include "support/simulator/simulated_network.h"

namespace twinblk {

// A first-in, first-out server for the bytes that a node sends or receives. It models a link or a
// thread that saturates before the device does, with a queue that ignores deadlines.
struct NodeBandwidth {
  double bytes_per_second = 0;
  Duration busy_until{};
  Duration service_time{};  // In total.
};

struct LimitedFabric : SimulatedFabric {
  using SimulatedFabric::SimulatedFabric;

  std::map<std::string, NodeBandwidth> bandwidths;  // By node name. Other nodes have no limit.
};

class LimitedNetwork final : public Network {
 public:
  LimitedNetwork(LimitedFabric& fabric, SimulatedEventLoop& loop, const PeerIdentity& identity)
      : fabric_(fabric), loop_(loop), name_(identity.name), network_(fabric, loop, identity) {}

  Result<std::unique_ptr<Listener>> listen(const std::string& address) override;
  Future<Result<std::unique_ptr<Stream>>> connect(Endpoint endpoint) override;

 private:
  class LimitedListener;
  class LimitedStream;

  LimitedFabric& fabric_;
  SimulatedEventLoop& loop_;
  std::string name_;
  SimulatedNetwork network_;
};

}  // namespace twinblk
