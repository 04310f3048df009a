#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <string>

namespace twinblk {

// Returns the process-wide counter with this name, creating it if necessary.
std::atomic<std::uint64_t>& get_probe_counter(const std::string& name);

// Returns the count of every probe that has run at least once.
std::map<std::string, std::uint64_t> get_probe_counts();

}  // namespace twinblk

// Counts executions of a rare branch, so that tests can prove that they reach it. `name` is a
// literal of the form "component.event".
#define COUNT_PROBE(name)                                            \
  [] {                                                               \
    static auto& probe_counter = ::twinblk::get_probe_counter(name); \
    probe_counter.fetch_add(1, std::memory_order_relaxed);           \
  }()
