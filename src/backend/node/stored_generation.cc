#include "backend/node/stored_generation.h"

#include <algorithm>
#include <string_view>

#include "backend/api/group_directory.h"
#include "metadata/generation.h"
#include "proto/stripe_root_service.pb.h"

namespace twinblk::stripe {

void add_stored_maximums(const DriveStore& drive, proto::DeviceOrigin& origin) {
  constexpr std::string_view kSlotRecordPrefix = "root/";
  std::uint64_t generation = origin.max_generation();
  for (const auto& [key, value] : drive.get_records()) {
    if (proto::RootSlot slot; key.starts_with(kSlotRecordPrefix) && slot.ParseFromString(value)) {
      generation = std::max({generation, get_id_generation(slot.volume_id()),
                             get_epoch_generation(slot.fence_epoch())});
      origin.set_max_root_volume_id(std::max(origin.max_root_volume_id(), slot.volume_id()));
    } else if (proto::StripeGroup group;
               key.starts_with(kGroupRecordPrefix) && group.ParseFromString(value)) {
      generation = std::max(generation, get_epoch_generation(group.version()));
    }
  }
  origin.set_max_generation(generation);
}

}  // namespace twinblk::stripe
