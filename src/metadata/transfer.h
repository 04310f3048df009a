#pragma once

// What commands, managers and hosts share about transfers; see proto/transfer.proto.

#include <algorithm>
#include <string_view>

#include "base/status.h"
#include "base/types.h"
#include "proto/metadata.pb.h"

namespace twinblk {

inline constexpr std::uint64_t kMaxTransferBytes = 8 * kMiB;
inline constexpr int kMaxTransferRangeCount = 2048;
inline constexpr std::string_view kStagingNamePrefix = "incomplete-";
inline constexpr std::size_t kStagingNameDigitCount = 32;
// The reservation of all snapshot exports of a host together, and the highest of a restore or
// import. Nobody pays for it, so it is small: 50 GB take 7 hours without spare capacity.
inline constexpr std::uint64_t kTransferIops = 128;

// A restore or import writes a volume with such a name, and then renames it. No guest can use it.
inline bool is_staging_name(std::string_view volume_name) {
  return volume_name.starts_with(kStagingNamePrefix) &&
         volume_name.size() == kStagingNamePrefix.size() + kStagingNameDigitCount &&
         volume_name.find_first_not_of("0123456789abcdef", kStagingNamePrefix.size()) ==
             std::string_view::npos;
}

// A restore or import may use any host, so it gets little of its volume's future paid rate.
inline std::uint64_t get_reserved_iops(const proto::VolumeRecord& volume) {
  return is_staging_name(volume.name()) ? std::min(volume.paid_iops(), kTransferIops)
                                        : volume.paid_iops();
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
