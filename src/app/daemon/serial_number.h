#pragma once

#include <filesystem>
#include <string>

namespace twinblk {

// `directory` is that of a disk or partition in sysfs. Returns printable ASCII, and nothing for a
// device without a serial number, such as a logical volume.
std::string read_serial_number(const std::filesystem::path& directory);

}  // namespace twinblk
