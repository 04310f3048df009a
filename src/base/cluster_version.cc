#include "base/cluster_version.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <limits>
#include <string_view>

#include "base/types.h"

namespace twinblk {
namespace {

constexpr std::array<std::string_view, to_integer(kCurrentRelease)> kReleaseNames{"0.1.0", "0.2.0"};
static_assert(kReleaseNames.back() == TWINBLK_VERSION, "a new version needs a new Release");

}  // namespace

Release decode_release(std::uint64_t number) {
  return static_cast<Release>(
      std::clamp<std::uint64_t>(number, 1, std::numeric_limits<std::uint8_t>::max()));
}

std::string get_release_name(Release release) {
  return release <= kCurrentRelease
             ? std::string(kReleaseNames.at(to_integer(release) - 1U))
             : fmt::format("{}+{}", kReleaseNames.back(),
                           to_integer(release) - to_integer(kCurrentRelease));
}

void ClusterVersion::accept_release(Release release) {
  if (release <= accepted_release_ || release > program_release_) {
    return;
  }
  accepted_release_ = release;
  if (has_labels()) {
    label_writer_(release);
  } else {
    set_release(std::max(release, get_release()));
  }
}

// It is never destroyed, because detached threads use it until the process exits.
ClusterVersion& get_process_cluster_version() {
  static auto* const version = new ClusterVersion(kPreviousRelease);
  return *version;
}

}  // namespace twinblk
