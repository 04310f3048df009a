#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "base/status.h"

namespace twinblk {

// Returns the device's path. `backing_path` must be canonical.
std::optional<std::string> find_loop_device(const std::filesystem::path& backing_path);

Result<std::string> create_loop_device(const std::filesystem::path& backing_path);

// Adopts the current size of the backing file.
Status resize_loop_device(const std::string& device_path,
                          const std::filesystem::path& backing_path);

// Succeeds if there is no device. Fails without a change if it is mounted or open, or if its node
// is mounted.
Status remove_loop_device(const std::filesystem::path& backing_path);

}  // namespace twinblk
