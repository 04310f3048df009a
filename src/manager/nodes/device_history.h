#pragma once

// The devices that a shard has registered with (I9, I25). These functions perform no I/O.

#include <cstdint>
#include <set>

#include "proto/metadata.pb.h"

namespace twinblk {

// Former devices beyond this number are forgotten, unless a fragment lists them.
inline constexpr int kMaxUnlistedDeviceCount = 4;

// An old image of a device has the same format id. Once it is detected, it continues with other
// bits above these in its mark, so that the original can be told from it.
inline constexpr int kMarkCounterBits = 48;

enum class DeviceChange : std::uint8_t { kNone, kNew, kRolledBack, kReturned };

// Makes the given device the shard's current one, and assigns its generation. `recorded_mark` is
// the high-water mark of the device that was current. The device must raise its mark to the
// shard's before it stores anything.
DeviceChange apply_device(proto::ShardRecord& shard, std::uint64_t recorded_mark,
                          std::uint64_t format_id, std::uint64_t high_water_mark);

void remove_unlisted_devices(proto::ShardRecord& shard,
                             const std::set<std::uint64_t>& listed_generations);

// The highest generation that was ever assigned.
std::uint64_t get_max_generation(const proto::ShardRecord& shard);

}  // namespace twinblk
