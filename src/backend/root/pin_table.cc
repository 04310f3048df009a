#include "backend/root/pin_table.h"

#include <algorithm>

#include "backend/api/root_register.h"

namespace twinblk::stripe {
namespace {

constexpr std::size_t kMaxPinCount = 16384;
// After this, a pin that is still renewed moves to the current root.
constexpr Duration kMaxPinAge = std::chrono::minutes(30);

}  // namespace

void PinTable::renew_pin(std::uint64_t volume_id, std::uint64_t pin_id, RootVersion version,
                         TimePoint now) {
  const auto has_ended = [now](const auto& entry) {
    return now >= std::min(entry.second.expiry_time, entry.second.start_time + kMaxPinAge);
  };
  if (const auto pin = pins_.find({volume_id, pin_id}); pin != pins_.end() && !has_ended(*pin)) {
    pin->second.expiry_time = now + kRootPinLifetime;
    return;
  }
  std::erase_if(pins_, has_ended);
  if (pins_.size() < kMaxPinCount) {
    pins_[{volume_id, pin_id}] = {version, now, now + kRootPinLifetime};
  }
}

std::optional<RootVersion> PinTable::find_oldest_pin(std::uint64_t volume_id, TimePoint now) const {
  std::optional<RootVersion> oldest;
  for (auto pin = pins_.lower_bound({volume_id, 0});
       pin != pins_.end() && pin->first.first == volume_id; ++pin) {
    if (now < pin->second.expiry_time) {
      oldest = std::min(oldest.value_or(pin->second.version), pin->second.version);
    }
  }
  return oldest;
}

}  // namespace twinblk::stripe
