#pragma once

#include <optional>

#include "backend/client/client_context.h"
#include "backend/client/unit_group.h"

namespace twinblk::stripe {

inline constexpr ErasureCode kReplicatedCode{1, 2};

// Below this size, coding saves too little space to pay for its device operations.
inline std::uint32_t get_min_coded_page_count(ErasureCode code) { return 4 * code.data_count; }

struct GroupRequest {
  std::uint32_t page_count = 0;
  SpaceClass space_class = SpaceClass::kDestage;
};

// Returns the best of a few random groups, by free space and latency, on whose working drives the
// stripe meets B2. It prefers the usual code, and then groups without a suspect or late drive.
std::optional<UnitGroup> choose_working_group(StripeClientContext& client, GroupRequest request);

// The same, but as a last resort it relies on drives that are late, suspended or reported full.
std::optional<UnitGroup> choose_write_group(StripeClientContext& client, GroupRequest request);

// False while the client holds too much memory for the stragglers of this or all drives.
bool accepts_unit(const StripeClientContext& client, const DriveHistory& history);

}  // namespace twinblk::stripe
