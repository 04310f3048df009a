#pragma once

#include "base/status.h"
#include "metadata/metadata_store.h"

namespace twinblk {

// Fails if `entry` does not parse as the record of its key. It covers the keys whose records
// MetadataCache does not keep, and accepts all others.
Status validate_uncached_record(const KeyValue& entry);

}  // namespace twinblk
