#pragma once

#include <span>

#include "base/future.h"
#include "crypto/master_key_file.h"

namespace twinblk {

// A manager's access to secrets, used by its thread.
class MasterKeySource {
 public:
  virtual ~MasterKeySource() = default;

  // Reads the present keys, within a bounded time. One call is outstanding at a time.
  virtual Future<Result<MasterKeySet>> load_keys() = 0;
  virtual void generate_bytes(std::span<std::byte> output) { generate_secure_bytes(output); }
};

}  // namespace twinblk
