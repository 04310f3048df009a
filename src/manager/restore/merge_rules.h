#pragma once

// What a lift does with each family of etcd keys. A new family needs an entry in merge_rules.cc,
// without which the simulations of restores fail.

#include <cstdint>
#include <optional>
#include <string_view>

namespace twinblk {

enum class MergeRule : std::uint8_t {
  kCurrent,  // The former keys describe nothing that outlasts a restore.
  kUnion,    // A former key is added unless the current history has it.
  kMerged,   // merge_histories() combines the records of both histories.
};

// Empty for a key of no known family.
std::optional<MergeRule> find_merge_rule(std::string_view key);

}  // namespace twinblk
