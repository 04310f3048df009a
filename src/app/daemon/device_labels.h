#pragma once

// The changes that a running node makes to the labels of its devices. Each has a thread of its own,
// because a device may hang, and the changes of one label never overlap.

#include <cstdint>
#include <memory>
#include <mutex>
#include <string>

#include "host/log/format/device_label.h"
#include "io/device/file_device.h"

namespace twinblk {

// Thread-safe.
class OpenDeviceLabel {
 public:
  // `layout` is what the label had when `file` was opened.
  OpenDeviceLabel(std::string path, DeviceFile file, const DeviceLayout& layout);

  // Blocks until the label has `release`, and `cluster_id` unless that is zero. It logs an error.
  Status update_label(std::uint64_t cluster_id, Release release);

  std::uint64_t get_initial_cluster_id() const { return initial_layout_.cluster_id; }
  Release get_initial_release() const { return initial_layout_.release; }

 private:
  Status write_changes(std::uint64_t cluster_id, Release release);

  const std::string path_;
  const DeviceFile file_;
  const DeviceLayout initial_layout_;
  std::mutex mutex_;  // Guards the next two, and the label.
  std::uint64_t cluster_id_;
  Release release_;
};

// Makes the process's ClusterVersion at least that of `label`, and records each later version in
// the label. Call it for the first device before the shards start.
void add_to_cluster_version(std::shared_ptr<OpenDeviceLabel> label);

}  // namespace twinblk
