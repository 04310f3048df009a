#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>

#include "base/status.h"

namespace twinblk {

Status sync_parent_directory(const std::filesystem::path& path);

enum class ExistingFile : std::uint8_t { kKeep, kReplace };

// Calls `write_contents` with the descriptor of an empty file, then syncs it, moves it to `path`
// and syncs the directory. A crash leaves no partial file at `path`. Returns kAlreadyExists if
// `path` exists and is to be kept, or if another process is creating it.
Status create_file_atomically(const std::filesystem::path& path, mode_t mode,
                              ExistingFile existing_file,
                              const std::function<Status(int descriptor)>& write_contents);

}  // namespace twinblk
