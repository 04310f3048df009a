#pragma once

// Another storage server's claim about a volume deletes nothing unless a manager confirms it (B7).
// In a test of one service, which has no managers, every claim counts.

#include <cstdint>
#include <vector>

#include "backend/api/server_context.h"
#include "proto/stripe_root_service.pb.h"

namespace twinblk::stripe {

// Volume ids, each of which has a committed tombstone.
struct DeletedRange {
  std::uint64_t first_id = 0;
  std::uint64_t last_id = 0;

  bool operator==(const DeletedRange&) const = default;
};

using DeletedRangeMessages = google::protobuf::RepeatedPtrField<proto::DeletedVolumeRange>;

void encode_range(DeletedRange range, proto::DeletedVolumeRange& message);
std::vector<DeletedRange> decode_ranges(const DeletedRangeMessages& messages);

// Returns the parts of `ranges` whose volumes are deleted, and none if no manager answers soon.
Future<std::vector<DeletedRange>> confirm_deletions(ServerContext& context,
                                                    std::vector<DeletedRange> ranges);

// Returns the root group that the volume's record names, or zero if there is none.
Future<Result<GroupId>> fetch_root_group_id(ServerContext& context, VolumeId volume_id);

}  // namespace twinblk::stripe
