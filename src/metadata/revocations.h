#pragma once

#include <set>
#include <string>

#include "proto/security.pb.h"

namespace twinblk {

inline constexpr const char* kRevocationsKey = "revocations";

std::set<std::string> list_revoked_names(const proto::RevocationRecord& record);

// These return whether the record has changed. With `is_only_removed`, they leave a name alone that
// `certificate revoke` has added.
bool add_revocation(proto::RevocationRecord& record, const std::string& name, bool is_only_removed);
bool erase_revocation(proto::RevocationRecord& record, const std::string& name,
                      bool is_only_removed);

}  // namespace twinblk
