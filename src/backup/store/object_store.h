#pragma once

#include <chrono>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "backup/store/deadline.h"
#include "base/status.h"
#include "base/types.h"
#include "io/atomic_file.h"

namespace twinblk::backup {

inline constexpr std::uint64_t kMaxObjectBytes = 64 * kMiB;

// By name: what the store knows of an object's contents without reading them. It changes with every
// write to the object, and is empty if the store has no such knowledge.
using Fingerprints = std::map<std::string, std::string>;

// Named byte strings. Calls block, and may come from several threads. Each is atomic and durable,
// and every later call observes it. Errors name the object.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // Fails with kNotFound if it does not exist.
  virtual Result<std::string> read_object(const std::string& key) = 0;
  // It also fails, with kCorruption, if the server keeps failing for this object while it returns
  // others. A partial outage looks the same, so no deletion may rely on that error.
  virtual Result<std::string> read_data_object(const std::string& key) { return read_object(key); }
  // Returns its fingerprint. Fails with kAlreadyExists if it exists and is to be kept, and with
  // kNoSpace if the store is full.
  virtual Result<std::string> write_object(const std::string& key, std::string_view contents,
                                           ExistingFile existing_object) = 0;
  // Succeeds if it does not exist.
  virtual Status delete_object(const std::string& key) = 0;
  // `prefix` is a directory with its slash, and optionally the start of names. The results omit it,
  // and have either the name or the objects of each subdirectory. An overloaded server may omit
  // objects, so only read_object() shows that one does not exist.
  virtual Result<std::vector<std::string>> list_objects(const std::string& prefix) = 0;
  // As list_objects(), for a directory without subdirectories.
  virtual Result<Fingerprints> list_fingerprints(const std::string& directory) = 0;
  // How many writes were sent without a definite answer. Each may take effect at any later time,
  // even if its call was retried and has succeeded. So may a deletion.
  virtual std::uint64_t count_unanswered_writes() const { return 0; }
  // Fails if the location looks like the mount point of an absent share, or a path in one.
  virtual Status check_presence() const { return {}; }
  // The normalized path of a directory, and empty for any other store.
  virtual std::string get_directory_path() const { return ""; }
};

// `url` is file:///PATH or s3://BUCKET[/PREFIX]. Calls after `deadline` fail with kTimeout.
Result<std::unique_ptr<ObjectStore>> open_object_store(std::string_view url,
                                                       const Deadline& deadline);

struct S3Options {
  // It doubles at each expiry, because buffers on the path hide the progress of a slow upload.
  Duration stall_timeout = std::chrono::seconds(60);
  Duration max_retry_delay = std::chrono::seconds(15);
};

// `location` is BUCKET[/PREFIX]. The AWS_ environment variables give the server and credentials.
Result<std::unique_ptr<ObjectStore>> open_s3_store(std::string_view location,
                                                   const Deadline& deadline,
                                                   const S3Options& options = {});

}  // namespace twinblk::backup
