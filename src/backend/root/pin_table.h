#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>

#include "base/root_version.h"
#include "base/types.h"

namespace twinblk::stripe {

// The roots whose stripes the readers of snapshots have asked one replica to keep. It is not
// stored, because a lost pin only makes its reader start again. It performs no I/O.
class PinTable {
 public:
  // Extends the pin by kRootPinLifetime. A new one takes `version`.
  void renew_pin(std::uint64_t volume_id, std::uint64_t pin_id, RootVersion version, TimePoint now);
  std::optional<RootVersion> find_oldest_pin(std::uint64_t volume_id, TimePoint now) const;

 private:
  struct Pin {
    RootVersion version;
    TimePoint start_time;
    TimePoint expiry_time;
  };

  std::map<std::pair<std::uint64_t, std::uint64_t>, Pin> pins_;  // By volume id and pin id.
};

}  // namespace twinblk::stripe
