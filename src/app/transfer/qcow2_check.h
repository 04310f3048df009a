#pragma once

#include <string>

#include "app/transfer/disk_image.h"

namespace twinblk {

// Fails if the qcow2 image in `file` is marked as corrupt, or if its tables name bytes beyond the
// file's end, which QEMU would read as zeroes. `path` names it in an error.
Status check_qcow2_extents(DiskImage& file, const std::string& path);

}  // namespace twinblk
