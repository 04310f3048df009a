#pragma once

#include <cstdint>
#include <optional>

#include "proto/host_poll.pb.h"

namespace twinblk {

// A part of the wire format: the finalizer of SplitMix64.
constexpr std::uint64_t hash_volume_id(std::uint64_t volume_id) {
  volume_id = (volume_id ^ (volume_id >> 30)) * 0xbf58476d1ce4e5b9;
  volume_id = (volume_id ^ (volume_id >> 27)) * 0x94d049bb133111eb;
  return volume_id ^ (volume_id >> 31);
}

// Returns nothing if the shard's device has failed.
std::optional<proto::ShardSummary> summarize_host_report(const proto::HostReport& report);

}  // namespace twinblk
