#include "manager/nodes/device_history.h"

#include <algorithm>

namespace twinblk {

std::uint64_t get_max_generation(const proto::ShardRecord& shard) {
  return std::max(shard.device_generation(), shard.max_device_generation());
}

DeviceChange apply_device(proto::ShardRecord& shard, std::uint64_t recorded_mark,
                          std::uint64_t format_id, std::uint64_t high_water_mark) {
  auto& devices = *shard.mutable_former_devices();
  if (shard.format_id() != 0) {
    proto::FormerDevice& current = *devices.Add();
    current.set_format_id(shard.format_id());
    current.set_device_generation(shard.device_generation());
    current.set_high_water_mark(recorded_mark);
  }
  shard.set_max_device_generation(get_max_generation(shard));
  const std::uint64_t image_number = high_water_mark >> kMarkCounterBits;
  const auto known = std::ranges::find_if(devices, [&](const proto::FormerDevice& device) {
    return device.format_id() == format_id && device.high_water_mark() <= high_water_mark &&
           device.high_water_mark() >> kMarkCounterBits == image_number;
  });
  DeviceChange change = DeviceChange::kNew;
  if (known != devices.end()) {
    change = known->device_generation() == shard.device_generation() ? DeviceChange::kNone
                                                                     : DeviceChange::kReturned;
    shard.set_device_generation(known->device_generation());
    devices.erase(known);
  } else {
    shard.set_device_generation(get_max_generation(shard) + 1);
    if (std::ranges::count(devices, format_id, &proto::FormerDevice::format_id) > 0) {
      change = DeviceChange::kRolledBack;
      high_water_mark = std::max(shard.device_generation(), image_number + 1) << kMarkCounterBits;
    }
  }
  shard.set_format_id(format_id);
  shard.set_high_water_mark(high_water_mark);
  return change;
}

void remove_unlisted_devices(proto::ShardRecord& shard,
                             const std::set<std::uint64_t>& listed_generations) {
  auto& devices = *shard.mutable_former_devices();
  int unlisted_count = 0;
  for (int index = devices.size() - 1; index >= 0; --index) {
    if (!listed_generations.contains(devices[index].device_generation()) &&
        ++unlisted_count > kMaxUnlistedDeviceCount) {
      devices.DeleteSubrange(index, 1);
    }
  }
}

}  // namespace twinblk
