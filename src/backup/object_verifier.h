#pragma once

// Decides which data objects must be read to be trusted. See "Verification records" in
// docs/reference/formats/backup-repository.md.

#include <atomic>
#include <map>
#include <mutex>

#include "backup/repository.h"

namespace twinblk::backup {

inline constexpr std::chrono::seconds kMaxVerificationAge = std::chrono::days(7);

// What spares an object the read, if it is younger than kMaxVerificationAge and the object's
// fingerprint has not changed since.
enum class TrustedEvidence : std::uint8_t { kNone, kRead, kReadOrWrite };

// The verification records of one group, and what this command adds to them.
class ObjectVerifier {
 public:
  ObjectVerifier(const Repository& repository, std::string group)
      : repository_(repository), entry_{.group = std::move(group)} {}

  // Reads the records, and then lists the group's data objects. It precedes all other calls.
  Status load_records();
  const Fingerprints& get_listing() const { return listing_; }

  // Returns the errors of those among `ids` that are missing or damaged, by id.
  Result<std::map<std::string, Status>> find_damaged_objects(const std::vector<std::string>& ids,
                                                             TrustedEvidence trusted_evidence);
  // Reads the indexes, and checks their packs. Fails with kCorruption if an object is missing or
  // damaged.
  Status verify_backup(const proto::BackupManifest& manifest, TrustedEvidence trusted_evidence);

  // Of the objects that find_damaged_objects() has read and found intact.
  std::uint64_t get_read_bytes() const { return read_bytes_; }

  // These two are thread-safe.
  void record_write(const std::string& id, const std::string& fingerprint);
  void record_read(const std::string& id, bool is_intact);

  // Replaces the loaded records, unless nothing has changed or the repository is full.
  Status save_records();

 private:
  using Object = proto::BackupVerification::Object;

  void merge_object(const Object& object);
  void set_evidence(const std::string& id, const std::string& fingerprint,
                    proto::BackupVerification::Evidence evidence);
  bool is_trusted(const std::string& id, TrustedEvidence trusted_evidence);

  const Repository& repository_;
  const BackupEntry entry_;
  std::vector<std::string> record_keys_;
  Fingerprints listing_;
  std::atomic<std::uint64_t> read_bytes_ = 0;
  std::mutex mutex_;                       // Guards the next two.
  std::map<std::string, Object> objects_;  // By id.
  bool has_changed_ = false;
};

// For a group without data.
Status delete_verification_records(const Repository& repository, const std::string& group);

}  // namespace twinblk::backup
