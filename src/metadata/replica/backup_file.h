#pragma once

// The file of `twinblk metadata backup`; see docs/reference/formats/metadata-history.md.

#include <cstdint>
#include <string>
#include <string_view>

#include "base/types.h"
#include "io/loop/event_loop.h"
#include "metadata/replica/metadata_replica.h"

namespace twinblk {

inline constexpr std::uint64_t kMaxBackupBytes = 8 * kGiB;  // etcd's quota.
// Half of Protobuf's limit. Earlier releases restore one frame of up to this size.
inline constexpr std::uint64_t kBackupFrameBytes = kGiB;

// Encodes in slices. A frame ends with the entry that makes it reach `frame_bytes`.
Future<std::string> encode_backup(EventLoop& loop, MetadataReplica replica,
                                  proto::MetadataPosition position,
                                  std::uint64_t frame_bytes = kBackupFrameBytes);

// Fails unless `contents` is a whole backup.
Result<proto::MetadataSnapshot> decode_backup(std::string_view contents);

}  // namespace twinblk
