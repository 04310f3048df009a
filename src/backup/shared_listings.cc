#include "backup/shared_listings.h"

namespace twinblk::backup {

Result<SharedListings::Names> SharedListings::get_listing(
    const std::string& directory, Duration max_age,
    const std::function<Result<Names>()>& list_directory) {
  const TimePoint min_start_time = std::chrono::steady_clock::now() - max_age;
  std::unique_lock table_lock(mutex_);
  Listing& listing = listings_[directory];
  table_lock.unlock();
  const std::lock_guard lock(listing.mutex);
  if (listing.names == nullptr || listing.start_time <= min_start_time) {
    const TimePoint start_time = std::chrono::steady_clock::now();
    const Result<Names> names = list_directory();
    RETURN_IF_ERROR(names);
    listing.start_time = start_time;
    listing.names = *names;
  }
  return listing.names;
}

}  // namespace twinblk::backup
