#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "host/frontend/vhost_user/message.h"
#include "host/frontend/vhost_user/ring/guest_memory.h"

namespace twinblk::vhost_user {

// The record's path is the socket's with this suffix. docs/reference/formats/inflight-region.md has
// the format.
inline constexpr std::string_view kFrontendRecordSuffix = ".frontend";

// The frontend that an export last served, for the host's next process.
struct FrontendRecord {
  bool has_same_process(const FrontendRecord& other) const {
    return pid != 0 && pid == other.pid && start_ticks == other.start_ticks;
  }
  bool has_same_device(const FrontendRecord& other) const {
    return pid == other.pid && inflight_inode == other.inflight_inode;
  }
  bool is_process_running() const;
  // Returns a kAddMemoryRegion message for each of `regions`. It opens the process's own
  // descriptors, which needs the permission to trace it.
  Result<std::vector<Message>> open_regions() const;

  int pid = 0;  // Zero if the host cannot see the process.
  std::uint64_t start_ticks = 0;
  std::uint64_t inflight_inode = 0;  // Zero without an inflight region.
  bool has_started_rings = false;
  std::uint64_t guest_size_bytes = 0;  // What the guest was told; zero if that is unknown.
  std::vector<FileRegion> regions;
  std::optional<uid_t> user_id;
  std::string export_label;  // Identifies the export, without white space. It may be empty.
};

// Sets only the process and its user.
FrontendRecord identify_frontend(int socket);

// Returns nothing if the file is missing or invalid, or its process is known to have exited.
std::optional<FrontendRecord> load_frontend_record(const std::filesystem::path& path);
// It does not sync, because no frontend survives a power loss.
Status store_frontend_record(const std::filesystem::path& path, const FrontendRecord& record);

}  // namespace twinblk::vhost_user
