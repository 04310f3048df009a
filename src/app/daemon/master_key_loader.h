#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "io/loop/event_loop.h"
#include "manager/keys/master_key_source.h"

namespace twinblk {

struct MasterKeyOptions {
  std::filesystem::path file;  // Used unless there is a vault_url.
  std::string vault_url;       // Of a secret of a KV version 2 engine.
  std::filesystem::path vault_token_file;
  std::filesystem::path vault_ca_certificate;  // Empty selects the system's authorities.
};

// Each load reads the file or Vault on a thread of its own.
std::shared_ptr<MasterKeySource> create_master_key_source(EventLoop& loop,
                                                          MasterKeyOptions options);

// Appends a new key to the file, or creates it, and returns the key's id.
Result<std::uint64_t> append_master_key(const std::filesystem::path& path);

}  // namespace twinblk
