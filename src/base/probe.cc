#include "base/probe.h"

#include <mutex>

namespace twinblk {
namespace {

std::mutex counters_mutex;
std::map<std::string, std::atomic<std::uint64_t>> counters;

}  // namespace

std::atomic<std::uint64_t>& get_probe_counter(const std::string& name) {
  const std::scoped_lock lock(counters_mutex);
  return counters[name];
}

std::map<std::string, std::uint64_t> get_probe_counts() {
  const std::scoped_lock lock(counters_mutex);
  return {counters.begin(), counters.end()};
}

}  // namespace twinblk
