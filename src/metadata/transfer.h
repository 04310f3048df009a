#pragma once

// What commands, managers and hosts share about transfers; see proto/transfer.proto.

#include <string_view>

#include "base/status.h"
#include "base/types.h"

namespace twinblk {

inline constexpr std::uint64_t kMaxTransferBytes = 8 * kMiB;
inline constexpr int kMaxTransferRangeCount = 2048;
inline constexpr std::string_view kStagingNamePrefix = "incomplete-";
inline constexpr std::size_t kStagingNameDigitCount = 32;

// A restore or import writes a volume with such a name, and then renames it. No guest can use it.
inline bool is_staging_name(std::string_view volume_name) {
  return volume_name.starts_with(kStagingNamePrefix) &&
         volume_name.size() == kStagingNamePrefix.size() + kStagingNameDigitCount &&
         volume_name.find_first_not_of("0123456789abcdef", kStagingNamePrefix.size()) ==
             std::string_view::npos;
}

inline Status refuse_staging_name(std::string_view volume_name) {
  if (is_staging_name(volume_name)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the name {} denotes an unfinished restore or import; repeat that command, "
                      "or delete the volume",
                      volume_name);
  }
  return {};
}

}  // namespace twinblk
