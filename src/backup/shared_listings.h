#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/types.h"

namespace twinblk::backup {

// Lets the jobs of one process share the listings of a repository's directories, whose length grows
// with the number of all backups. Thread-safe.
class SharedListings {
 public:
  using Names = std::shared_ptr<const std::vector<std::string>>;

  // Returns a listing that began at most `max_age` before this call, and calls `list_directory` if
  // there is none. So with zero, only the calls that wait for the same listing share it.
  Result<Names> get_listing(const std::string& directory, Duration max_age,
                            const std::function<Result<Names>()>& list_directory);

  // A creation of this process has confirmed the backups of release 4020294.
  std::atomic<bool> has_confirmed_backups = false;

 private:
  struct Listing {
    std::mutex mutex;  // Held while the directory is listed.
    TimePoint start_time;
    Names names;
  };

  std::mutex mutex_;  // Guards the next one.
  std::map<std::string, Listing> listings_;
};

}  // namespace twinblk::backup
