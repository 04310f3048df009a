#pragma once

// The text that holds a cluster's master keys. docs/reference/formats/keys.md specifies it.

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>

#include "base/status.h"
#include "crypto/cipher.h"

namespace twinblk {

struct MasterKeySet {
  std::map<std::uint64_t, MasterSecret> keys;  // By id.
  std::uint64_t active_id = 0;                 // The last key, which wraps new volume keys.
  std::set<std::uint64_t> lost_ids;            // The operator has given these up.
};

// Requires at least one key. An error never quotes the text.
Result<MasterKeySet> parse_master_keys(std::string_view text);

// Returns one line.
std::string format_master_key(const MasterSecret& secret);
std::string format_master_key_id(std::uint64_t id);

}  // namespace twinblk
