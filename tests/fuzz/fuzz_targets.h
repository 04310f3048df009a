#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace twinblk {

// A decoder under test. Both the seeded mutation test and libFuzzer drive it.
struct FuzzTarget {
  std::string name;
  // Accepts any input and aborts on a defect. Returns true if the input reached a request handler
  // or completed a call, which shows that mutated inputs get past the framing.
  bool (*run_input)(std::string_view input);
  std::vector<std::string> seed_inputs;
};

FuzzTarget create_nbd_server_target();
FuzzTarget create_rpc_server_target();
FuzzTarget create_rpc_client_target();

inline std::vector<FuzzTarget> create_fuzz_targets() {
  return {create_nbd_server_target(), create_rpc_server_target(), create_rpc_client_target()};
}

}  // namespace twinblk
