#pragma once

#include <set>
#include <string>

#include "metadata/lease/lease_transitions.h"

namespace twinblk {

// See host/mirror/commit_witness.h. Empty if the fragment has none.
inline std::string get_witness_host(const proto::Fragment& fragment) {
  return fragment.copies().empty() ? std::string() : fragment.copies().rbegin()->witness_host();
}

inline std::uint64_t get_witness_generation(const proto::Fragment& fragment) {
  return fragment.copies().empty() ? 0 : fragment.copies().rbegin()->witness_device_generation();
}

// I9. False if the witness's device with `device_generation` lacks the fragment's commit marks.
inline bool is_witness_device(const proto::Fragment& fragment, std::uint64_t device_generation) {
  const std::uint64_t expected_generation = get_witness_generation(fragment);
  return expected_generation == 0 || expected_generation == device_generation;
}

// The hosts whose addresses a lease holder needs: those of the volume, and the current witness.
inline std::set<std::string> list_contacted_hosts(const proto::VolumeRecord& record) {
  std::set<std::string> hosts = list_volume_hosts(record);
  if (const proto::Fragment* open = find_open_fragment(record)) {
    hosts.insert(get_witness_host(*open));
    hosts.erase("");
  }
  return hosts;
}

}  // namespace twinblk
