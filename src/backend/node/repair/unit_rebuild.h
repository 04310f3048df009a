#pragma once

#include <vector>

#include "backend/api/server_context.h"
#include "backend/client/unit_group.h"

namespace twinblk::stripe {

struct RebuildRequest {
  UnitDescriptor unit;
  ErasureCode code;
  std::vector<UnitLocation> sources;  // In order of preference.
  // An outgoing member erases its unit afterwards, so the new one is read back (B11).
  bool verifies_result = false;
  // Too few sources are intact, so damaged ones take part and the result is unverified.
  bool decodes_by_rows = false;
};

// Copies the unit from a source with the same index or a replica, or else decodes it, and stores it
// in the repair reserve of `drive`. Every source is verified against its stored checksums. It
// stores nothing if a host deletes the stripe meanwhile, and then also succeeds.
Future<Status> rebuild_unit(ServerContext& context, DriveStore& drive, RebuildRequest request);

}  // namespace twinblk::stripe
