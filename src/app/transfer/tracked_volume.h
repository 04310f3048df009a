#pragma once

#include <cstdint>
#include <functional>
#include <mutex>
#include <string>

#include "base/status.h"

namespace twinblk {

class TransferSession;

// A volume that may be renamed during a command, although requests use its name. Thread-safe.
class TrackedVolume {
 public:
  TrackedVolume(TransferSession& session, std::uint64_t id, std::string name)
      : session_(session), id_(id), name_(std::move(name)) {}

  // Calls `request` with the volume's name, and again if it has got another name meanwhile.
  Status run_request(const std::function<Status(const std::string& name)>& request);

 private:
  // Returns `last_name` if the volume no longer exists.
  Result<std::string> find_name(const std::string& last_name) const;

  TransferSession& session_;
  std::uint64_t id_;
  std::mutex mutex_;  // Guards the next one.
  std::string name_;
};

// `snapshot_name` is VOLUME@SNAPSHOT, or empty.
std::string replace_volume_name(const std::string& snapshot_name, const std::string& name);

}  // namespace twinblk
