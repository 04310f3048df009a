#pragma once

// The label of a whole cache or storage device. See docs/reference/formats/device-label.md.

#include <cstdint>
#include <string>
#include <vector>

#include "base/cluster_version.h"
#include "base/future.h"
#include "base/status.h"
#include "io/device/device.h"

namespace twinblk {

// The numeric values are part of the disk format.
enum class DeviceRole : std::uint8_t {
  kCache = 1,
  kStorage = 2,
};

struct DeviceLabelRequest {
  DeviceRole role = DeviceRole::kCache;
  std::string node_name;          // 1 to 255 bytes.
  std::uint32_t shard_count = 1;  // 1 to 1024. Used only when labelling a blank device.
  bool is_read_only = false;      // If so, a device without a valid label gives kNotFound.
};

// One shard's part of the device. Both values are multiples of kBlockSize.
struct ShardExtent {
  std::uint64_t offset = 0;
  std::uint64_t size_bytes = 0;

  bool operator==(const ShardExtent&) const = default;
};

struct DeviceLayout {
  // Indexed by shard. All have the same size, at least 1 MiB.
  std::vector<ShardExtent> shards;
  std::uint64_t cluster_id = 0;  // Zero until bind_device_label().
  Release release =
      Release::kVersion1;  // The cluster version. No earlier program opens the device.
};

// Reads the label, or labels a blank device (one whose first MiB is zero). Call it once, before the
// shards start; `whole_device` must outlive the returned Future. An existing label's shard count
// and size take precedence over the request and over a device that has grown. Labelling durably
// zeroes the first MiB of each shard, so that each shard finds a blank device. Fails without
// writing if the label has another node name, role or format version, if the device is smaller than
// its label states, or if it is neither labelled nor blank. The last is kCorruption if the device
// has remains of a label or of a write log, and otherwise kFailedPrecondition.
Future<Result<DeviceLayout>> open_device_layout(Device& whole_device, DeviceLabelRequest request);

// Durably records in both copies of the label that the device belongs to `cluster_id`. Fails with
// kFailedPrecondition if it belongs to another cluster. It touches no shard's extent.
Future<Status> bind_device_label(Device& whole_device, std::uint64_t cluster_id);

// The same for the cluster version, which it never lowers. Do not overlap the two.
Future<Status> raise_label_release(Device& whole_device, Release release);

}  // namespace twinblk
