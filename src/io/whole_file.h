#pragma once

// Blocking operations on the whole contents of a file.

#include <filesystem>
#include <string>
#include <string_view>

#include "base/status.h"

namespace twinblk {

Result<std::string> read_whole_file(const std::filesystem::path& path);

// Writes all of `contents` to `descriptor`. `path` names the file in an error.
Status write_contents(int descriptor, const std::filesystem::path& path, std::string_view contents);

// A crash leaves the old or the new contents. The file has mode 0600.
Status replace_file(const std::filesystem::path& path, std::string_view contents);

}  // namespace twinblk
