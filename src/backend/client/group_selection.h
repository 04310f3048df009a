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
  GroupId group_id{};  // See StripeWriteOptions.
  // The stripe holds acknowledged writes, which discards wait behind (B8).
  bool is_admitted = false;
};

// Returns the best of a few random groups, by free space and latency, on whose working drives the
// stripe meets B2. It prefers the usual code, and then groups without a suspect or late drive.
std::optional<UnitGroup> choose_working_group(StripeClientContext& client, GroupRequest request);

// The same, but as a last resort it relies on drives that are late, suspended or reported full.
// If even those fail, an admitted stripe skips drives that have refused a write for lack of space.
std::optional<UnitGroup> choose_write_group(StripeClientContext& client, GroupRequest request);

// True if choose_write_group() finds no group, and waiting for unreachable drives would not help.
bool is_write_out_of_space(StripeClientContext& client, GroupRequest request);

struct PresentCode {
  ErasureCode code;
  bool lacks_space = false;  // See StorePolicy.
};

// The usual code, unless only replicas have enough working drives.
PresentCode find_present_code(StripeClientContext& client);

// See StripeStore.
std::optional<RelocationTarget> find_relocation_target(StripeClientContext& client,
                                                       GroupId group_id, std::uint32_t page_count);

// False while the client holds too much memory for the stragglers of this or all drives.
bool accepts_unit(const StripeClientContext& client, const DriveHistory& history);

}  // namespace twinblk::stripe
