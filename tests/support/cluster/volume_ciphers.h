#pragma once

#include <map>

#include "proto/stripe_root.pb.h"
#include "support/cluster/simulated_key_source.h"

namespace twinblk {

// By key id, for checkers that read or search the backend.
inline std::map<std::uint32_t, BlockCipher> create_ciphers(const SimulatedKeySource& source,
                                                           const proto::Root& root) {
  std::map<std::uint32_t, BlockCipher> ciphers;
  for (const proto::WrappedKey& key : root.keys()) {
    const MasterSecret& master = source.key_set.keys.at(key.master_key_id());
    ciphers.emplace(key.id(),
                    VolumeKey{key.id(), unwrap_secret(master, key.wrapped_bytes()).value()});
  }
  return ciphers;
}

}  // namespace twinblk
