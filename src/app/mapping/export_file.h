#pragma once

#include <filesystem>

#include "app/mapping/export_client.h"

namespace twinblk {

// Mounts the export over the regular file `path` with FUSE, and returns when it is unmounted.
Status serve_export_file(ExportClient& client, const std::filesystem::path& path);

}  // namespace twinblk
