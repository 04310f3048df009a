#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace twinblk {

// A decoder under test. Both the seeded mutation test and libFuzzer drive it.
struct FuzzTarget {
  std::string name;
  // Accepts any input and aborts on a defect. Returns true if the input passed the target's
  // validation, which shows that mutated inputs reach the code behind it.
  bool (*run_input)(std::string_view input);
  std::vector<std::string> seed_inputs;
  int mutation_count = 10000;  // The inputs of the seeded mutation test.
};

FuzzTarget create_nbd_server_target();
FuzzTarget create_vhost_user_ring_target();
FuzzTarget create_vhost_user_message_target();
FuzzTarget create_vhost_user_handover_target();
FuzzTarget create_rpc_server_target();
FuzzTarget create_rpc_client_target();
FuzzTarget create_mirror_target();
FuzzTarget create_storage_target();
FuzzTarget create_group_table_target();
FuzzTarget create_frozen_store_target();
FuzzTarget create_conversion_message_target();
FuzzTarget create_stripe_format_target();
FuzzTarget create_stripe_replay_target();
FuzzTarget create_backup_repository_target();
FuzzTarget create_backup_config_target();
FuzzTarget create_backup_verification_target();
FuzzTarget create_master_key_target();

inline std::vector<FuzzTarget> create_fuzz_targets() {
  return {create_nbd_server_target(),
          create_rpc_server_target(),
          create_rpc_client_target(),
          create_mirror_target(),
          create_storage_target(),
          create_group_table_target(),
          create_frozen_store_target(),
          create_conversion_message_target(),
          create_stripe_format_target(),
          create_stripe_replay_target(),
          create_backup_repository_target(),
          create_backup_config_target(),
          create_backup_verification_target(),
          create_master_key_target(),
          create_vhost_user_ring_target(),
          create_vhost_user_message_target(),
          create_vhost_user_handover_target()};
}

}  // namespace twinblk
