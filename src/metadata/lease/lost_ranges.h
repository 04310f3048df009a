#pragma once

// The lists of unreadable blocks in a volume's record.

#include <vector>

#include "base/types.h"
#include "proto/metadata.pb.h"

namespace twinblk {

using LostRanges = google::protobuf::RepeatedPtrField<proto::LostRange>;

// `ranges` is sorted and disjoint. The list is bounded, so its last range covers all further ones.
LostRanges encode_lost_ranges(const std::vector<BlockRange>& ranges);
std::vector<BlockRange> decode_lost_ranges(const LostRanges& encoded);

}  // namespace twinblk
