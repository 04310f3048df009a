#pragma once

#include "host/log/log_state.h"

namespace twinblk::log_internal {

// Overwrites the next free segment whose contents are unknown with a fixed pattern, so that the
// fingerprint of each of its sectors is known. Returns false if no segment needs that now.
Future<bool> stamp_next_segment(LogState& state);

}  // namespace twinblk::log_internal
