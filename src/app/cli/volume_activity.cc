#include "app/cli/volume_activity.h"

namespace twinblk {

Json describe_activity(const admin::v1::Volume& volume) {
  const admin::v1::VolumeActivity& activity = volume.activity();
  const auto make_latency = [](std::uint64_t latency_us) {
    return latency_us != 0 ? Json(latency_us) : Json();
  };
  const auto make_age = [&](std::uint64_t age_ms) {
    return volume.has_statistics() ? Json(age_ms) : Json();
  };
  const auto hit_bytes = static_cast<double>(activity.recent_hit_bytes());
  const double read_bytes = hit_bytes + static_cast<double>(activity.recent_miss_bytes());
  return {{"read_p50_us", make_latency(activity.read_p50_us())},
          {"read_p99_us", make_latency(activity.read_p99_us())},
          {"write_p50_us", make_latency(activity.write_p50_us())},
          {"write_p99_us", make_latency(activity.write_p99_us())},
          {"hit_ratio", read_bytes > 0 ? Json(hit_bytes / read_bytes) : Json()},
          {"oldest_dirty_age_ms", make_age(activity.oldest_dirty_age_ms())},
          {"oldest_request_age_ms", make_age(activity.oldest_request_age_ms())},
          {"slow_stage", make_nullable(activity.slow_stage())}};
}

Json describe_throttling(const admin::v1::Volume& volume) {
  return make_nullable(fmt::format("{}", fmt::join(volume.throttle_reasons(), ",")));
}

}  // namespace twinblk
