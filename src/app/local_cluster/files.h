#pragma once

// Blocking file operations of the local cluster. Unexpected failures of std::filesystem throw; the
// command line reports them.

#include <chrono>
#include <filesystem>
#include <string>
#include <string_view>

#include "base/status.h"
#include "base/types.h"
#include "io/file_descriptor.h"
#include "io/machine.h"
#include "io/whole_file.h"

namespace twinblk {

inline constexpr Duration kPollInterval = std::chrono::milliseconds(20);

// Adds O_CLOEXEC. A new file has mode 0600.
Result<FileDescriptor> open_file(const std::filesystem::path& path, int flags);

// Holds an exclusive lock on a directory until the result is destroyed.
Result<FileDescriptor> lock_directory(const std::filesystem::path& directory, TimePoint deadline);

// Returns the contents from `offset` on, or an empty string if the file is unreadable.
std::string read_file(const std::filesystem::path& path, std::uint64_t offset = 0);

// Creates and returns /tmp/twinblk-UID, which only this user can access.
Result<std::filesystem::path> create_runtime_directory();

}  // namespace twinblk
