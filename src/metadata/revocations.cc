#include "metadata/revocations.h"

#include <algorithm>

#include "io/tls/peer_revocations.h"

namespace twinblk {
namespace {

using Entry = proto::RevocationRecord::Entry;

// An emptied etcd has another cluster id too, but no record.
bool is_superseded(const proto::RevocationRecord& known, const proto::RevocationRecord& record) {
  return record.revision() > known.revision() ||
         (record.revision() != 0 && record.cluster_id() != known.cluster_id());
}

}  // namespace

void RevocationStore::update_record(const proto::RevocationRecord& record) {
  const std::lock_guard lock(mutex_);
  if (!record_ || is_superseded(*record_, record)) {
    record_ = record;
    observer_(record);
  }
}

bool RevocationStore::has_record() const {
  const std::lock_guard lock(mutex_);
  return record_.has_value();
}

proto::RevocationRecord RevocationStore::get_record() const {
  const std::lock_guard lock(mutex_);
  return record_.value_or(proto::RevocationRecord());
}

std::int64_t RevocationStore::get_revision() const {
  const std::lock_guard lock(mutex_);
  return record_ ? record_->revision() : 0;
}

std::set<std::string> list_revoked_names(const proto::RevocationRecord& record) {
  std::set<std::string> names;
  for (const Entry& entry : record.entries()) {
    names.insert(entry.name());
  }
  return names;
}

std::set<std::string> list_revoked_serial_numbers(const proto::RevocationRecord& record) {
  std::set<std::string> serial_numbers;
  for (const Entry& entry : record.entries()) {
    if (const std::size_t index = entry.name().find(kSerialNumberSeparator);
        index != std::string::npos) {
      serial_numbers.insert(entry.name().substr(index + 1));
    }
  }
  return serial_numbers;
}

bool add_revocation(proto::RevocationRecord& record, const std::string& name,
                    bool is_only_removed) {
  auto& entries = *record.mutable_entries();
  const auto existing = std::ranges::find(entries, name, &Entry::name);
  if (existing != entries.end() && (is_only_removed || !existing->is_only_removed())) {
    return false;
  }
  Entry& entry = existing != entries.end() ? *existing : *entries.Add();
  entry.set_name(name);
  entry.set_is_only_removed(is_only_removed);
  return true;
}

bool erase_revocation(proto::RevocationRecord& record, const std::string& name,
                      bool is_only_removed) {
  const auto entry = std::ranges::find(record.entries(), name, &Entry::name);
  if (entry == record.entries().end() || (is_only_removed && !entry->is_only_removed())) {
    return false;
  }
  record.mutable_entries()->erase(entry);
  return true;
}

}  // namespace twinblk
