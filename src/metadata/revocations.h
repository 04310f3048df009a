#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "proto/security.pb.h"

namespace twinblk {

inline constexpr const char* kRevocationsKey = "revocations";

// The newest revocations that a process knows of, also if etcd has lost them. It is thread-safe.
class RevocationStore {
 public:
  using Observer = std::function<void(const proto::RevocationRecord&)>;

  // `observer` receives each record that replaces `record`.
  explicit RevocationStore(
      std::optional<proto::RevocationRecord> record = std::nullopt,
      Observer observer = [](const auto&) {})
      : record_(std::move(record)), observer_(std::move(observer)) {}

  // Ignores a record that does not supersede the present one.
  void update_record(const proto::RevocationRecord& record);
  bool has_record() const;
  // These return an empty record and zero without one.
  proto::RevocationRecord get_record() const;
  std::int64_t get_revision() const;

 private:
  mutable std::mutex mutex_;
  std::optional<proto::RevocationRecord> record_;
  Observer observer_;
};

std::set<std::string> list_revoked_names(const proto::RevocationRecord& record);
// Those that make_serial_number_entry() has put into the names.
std::set<std::string> list_revoked_serial_numbers(const proto::RevocationRecord& record);

// These return whether the record has changed. With `is_only_removed`, they leave a name alone that
// `certificate revoke` has added.
bool add_revocation(proto::RevocationRecord& record, const std::string& name, bool is_only_removed);
bool erase_revocation(proto::RevocationRecord& record, const std::string& name,
                      bool is_only_removed);

}  // namespace twinblk
