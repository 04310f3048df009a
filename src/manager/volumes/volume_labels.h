#pragma once

#include <string>

#include "base/status.h"
#include "proto/metadata.pb.h"

namespace twinblk {

using LabelMap = google::protobuf::Map<std::string, std::string>;

// Removes `removed_keys`, and then adds or replaces `labels`. Fails if one is invalid, or if the
// result exceeds the limits.
Status update_labels(proto::VolumeRecord& volume, const LabelMap& labels,
                     const google::protobuf::RepeatedPtrField<std::string>& removed_keys = {});

bool has_labels(const proto::VolumeRecord& volume, const LabelMap& labels);
bool has_same_labels(const proto::VolumeRecord& left, const proto::VolumeRecord& right);

}  // namespace twinblk
