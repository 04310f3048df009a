#include "app/daemon/serial_number.h"

#include <absl/strings/ascii.h>

#include "io/whole_file.h"

namespace twinblk {

std::string read_serial_number(const std::filesystem::path& directory) {
  std::error_code error;
  const std::filesystem::path disk =
      std::filesystem::exists(directory / "partition", error) ? directory / ".." : directory;
  // NVMe, virtio, and SCSI or SATA, whose Unit Serial Number page has a header.
  for (const auto& [name, header_bytes] : {std::pair("device/serial", 0U), std::pair("serial", 0U),
                                           std::pair("device/vpd_pg80", 4U)}) {
    if (Result<std::string> text = read_whole_file(disk / name); text.is_ok()) {
      text->erase(0, header_bytes);
      std::erase_if(*text, [](unsigned char character) { return !absl::ascii_isprint(character); });
      return std::string(absl::StripAsciiWhitespace(*text));
    }
  }
  return "";
}

}  // namespace twinblk
