#pragma once

#include "manager/store/metadata_cache.h"
#include "proto/volume_claims.pb.h"

namespace twinblk {

// Its time depends on the number of records, and not on the lengths of the ranges.
Result<proto::ConfirmDeletionsResponse> select_deleted_ranges(
    const MetadataCache& cache, const proto::ConfirmDeletionsRequest& request);

}  // namespace twinblk
