#pragma once

#include <random>

#include "base/synchronization.h"
#include "manager/keys/master_key_source.h"

namespace twinblk {

// The key manager of all simulated managers. It uses none of the simulator's random numbers.
class SimulatedKeySource final : public MasterKeySource {
 public:
  SimulatedKeySource() { add_key(); }

  // Returns the id of a new active key.
  std::uint64_t add_key() {
    MasterSecret secret;
    generate_bytes(secret.bytes);
    key_set.active_id = compute_master_key_id(secret);
    key_set.keys[key_set.active_id] = secret;
    return key_set.active_id;
  }

  Future<Result<MasterKeySet>> load_keys() override {
    while (is_hung) {
      co_await resumed.wait();
    }
    if (is_down) {
      co_return Status(ErrorCode::kUnavailable, "the key manager is down");
    }
    co_return key_set;
  }

  void generate_bytes(std::span<std::byte> output) override {
    for (std::byte& byte : output) {
      byte = static_cast<std::byte>(generator_());
    }
  }

  MasterKeySet key_set;
  bool is_down = false;
  bool is_hung = false;
  Condition resumed;

 private:
  std::mt19937 generator_;
};

}  // namespace twinblk
