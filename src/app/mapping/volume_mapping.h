#pragma once

// A mapping is a loop device over a FUSE file, which a server process backs by an NBD export. See
// journal/decisions/platform-drivers.md.

#include <filesystem>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/types.h"
#include "io/file_descriptor.h"

namespace twinblk {

// Holds a lock that excludes other commands for the same volume.
class VolumeMapping {
 public:
  static Result<VolumeMapping> acquire_lock(const std::filesystem::path& state_directory,
                                            const std::string& volume_name, TimePoint deadline);

  std::filesystem::path get_file_path() const { return directory_ / "disk"; }

  // Returns the device's path. A working device of this export is kept and resized, and any other
  // is replaced unless it is in use. `server_arguments` make this executable serve the file.
  Result<std::string> map_export(const std::string& nbd_uri,
                                 const std::vector<std::string>& server_arguments) const;

  // Returns whether there was a device.
  Result<bool> unmap_export() const;

 private:
  VolumeMapping(std::filesystem::path directory, FileDescriptor lock, TimePoint deadline)
      : directory_(std::move(directory)), lock_(std::move(lock)), deadline_(deadline) {}

  std::filesystem::path get_server_lock_path() const { return directory_ / "server.lock"; }
  Status start_server(const std::vector<std::string>& arguments) const;
  Status remove_device_and_server() const;

  std::filesystem::path directory_;
  FileDescriptor lock_;
  TimePoint deadline_;
};

}  // namespace twinblk
