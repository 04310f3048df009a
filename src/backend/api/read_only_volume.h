#pragma once

#include <utility>
#include <vector>

#include "backend/api/backend.h"

namespace twinblk {

// A base for views that have nothing to write to.
class ReadOnlyVolume : public BackendVolume {
 public:
  Future<Status> write(std::vector<Extent> /*extents*/) override {
    return Future<Status>::make_ready(Status(ErrorCode::kUnsupported, "the view is read-only"));
  }
  Future<BackendThrottling> wait_for_throttling() override { return {}; }
};

}  // namespace twinblk
