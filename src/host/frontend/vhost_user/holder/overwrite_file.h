#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string_view>
#include <vector>

#include "host/frontend/block_volume.h"
#include "io/file_descriptor.h"

namespace twinblk::vhost_user {

// The file's path is the frontend record's with this suffix.
inline constexpr std::string_view kOverwriteFileSuffix = ".overwrites";

// The ranges that were overwritten while the frontend of a record was absent, for the host's next
// process. Every release stores the record before it fetches a request, which invalidates the file.
// docs/reference/formats/inflight-region.md has the format.
class OverwriteFile {
 public:
  explicit OverwriteFile(const std::filesystem::path& record_path);

  // Returns the ranges of earlier processes. Call it once, before append_range().
  std::vector<ByteRange> load_ranges();
  // It does not sync, because no frontend survives a power loss. After an error, or beyond 1 MiB,
  // the range is not stored.
  void append_range(ByteRange range);
  // Later ranges are not stored.
  void remove_file();

 private:
  struct Header {
    bool operator==(const Header&) const = default;

    // The record's st_ctim.
    std::int64_t seconds = 0;
    std::int64_t nanoseconds = 0;
  };

  std::filesystem::path path_;
  std::optional<Header> header_;  // Empty without a record, or once that has changed.
  FileDescriptor file_;
  std::size_t range_count_ = 0;
};

}  // namespace twinblk::vhost_user
