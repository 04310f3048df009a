#include "backend/node/stored_generation.h"

#include <algorithm>
#include <string_view>

#include "backend/api/group_directory.h"
#include "metadata/generation.h"
#include "proto/stripe_root_service.pb.h"

namespace twinblk::stripe {

std::uint64_t find_max_generation(const DriveStore& drive) {
  constexpr std::string_view kSlotRecordPrefix = "root/";
  std::uint64_t generation = 0;
  for (const auto& [key, value] : drive.get_records()) {
    if (proto::RootSlot slot; key.starts_with(kSlotRecordPrefix) && slot.ParseFromString(value)) {
      generation = std::max({generation, get_id_generation(slot.volume_id()),
                             get_epoch_generation(slot.fence_epoch())});
    } else if (proto::StripeGroup group;
               key.starts_with(kGroupRecordPrefix) && group.ParseFromString(value)) {
      generation = std::max(generation, get_epoch_generation(group.version()));
    }
  }
  return generation;
}

}  // namespace twinblk::stripe
