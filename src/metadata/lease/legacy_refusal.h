#pragma once

// Commit bdb7162 stored is_unverified without a list of refusals, and the evidence of one refusal.

#include <cstdint>

namespace twinblk {

// Every random restore id is odd.
inline constexpr std::uint64_t kLegacyRefusalId = 2;

// `record` is a GenerationRecord or a MetadataPosition.
template <typename Record>
void add_legacy_refusal(Record& record) {
  if (record.is_unverified() && record.refusals().empty()) {
    record.add_refusals()->set_restore_id(kLegacyRefusalId);
  }
}

}  // namespace twinblk
