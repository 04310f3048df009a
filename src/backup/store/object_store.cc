#include "backup/store/object_store.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdio>
#include <filesystem>
#include <mutex>
#include <random>

#include "io/file_descriptor.h"
#include "io/whole_file.h"

namespace twinblk::backup {
namespace {

namespace fs = std::filesystem;

Status create_durable_directory(const fs::path& path) {
  std::error_code error;
  if (fs::is_directory(path, error)) {
    return {};
  }
  fs::create_directory(path, error);
  return error ? make_file_error("create", path.native(), error.value())
               : sync_parent_directory(path);
}

// A directory stores no checksums. The status change time takes their place: the kernel advances it
// at every write, and no program can set it.
std::string read_fingerprint(const fs::path& path) {
  struct stat attributes{};
  if (stat(path.c_str(), &attributes) != 0) {
    return "";
  }
  return fmt::format("{} {}.{:09}", attributes.st_size, attributes.st_ctim.tv_sec,
                     attributes.st_ctim.tv_nsec);
}

// The root may be on a share. Without that share its path denotes nothing or another directory,
// where an object would be neither stored nor proven absent.
class DirectoryStore final : public ObjectStore {
 public:
  DirectoryStore(const fs::path& root, Deadline deadline)
      : root_((root / "").parent_path()), deadline_(std::move(deadline)) {}

  Result<std::string> read_object(const std::string& key) override {
    return run_in_root([&] { return read_file(key); });
  }

  Result<std::string> write_object(const std::string& key, std::string_view contents,
                                   ExistingFile existing_object) override {
    return run_in_root([&]() -> Result<std::string> {
      RETURN_IF_ERROR(write_file(key, contents, existing_object));
      return read_fingerprint(root_ / key);
    });
  }

  Status delete_object(const std::string& key) override {
    return run_in_root([&] { return delete_file(key); });
  }

  Result<std::vector<std::string>> list_objects(const std::string& prefix) override {
    return run_in_root([&] { return list_files(prefix); });
  }

  Result<Fingerprints> list_fingerprints(const std::string& directory) override {
    return run_in_root([&]() -> Result<Fingerprints> {
      const auto names = list_files(directory);
      RETURN_IF_ERROR(names);
      Fingerprints fingerprints;
      for (const std::string& name : *names) {
        fingerprints[name] = read_fingerprint(root_ / directory / name);
      }
      return fingerprints;
    });
  }

  Status check_presence() const override {
    std::error_code error;
    const fs::path directory = fs::exists(root_, error) ? root_ : root_.parent_path();
    struct statx attributes{};
    if (!fs::is_empty(directory, error) ||
        (statx(AT_FDCWD, directory.c_str(), 0, 0, &attributes) == 0 &&
         (attributes.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0)) {
      return {};
    }
    return make_error(
        ErrorCode::kFailedPrecondition,
        "{} is empty and may be the mount point of an absent share; mount it, or pass "
        "--create to begin a repository there",
        directory.native());
  }

  std::string get_directory_path() const override { return root_.lexically_normal(); }

 private:
  template <typename Function>
  std::invoke_result_t<Function> run_in_root(Function operation) {
    RETURN_IF_ERROR(check_deadline());
    RETURN_IF_ERROR(check_root());
    auto result = operation();
    RETURN_IF_ERROR(check_root());
    return result;
  }

  // Fails unless the path denotes the directory that it denoted first.
  Status check_root() {
    const std::lock_guard lock(mutex_);
    if (!root_descriptor_.is_valid()) {
      root_descriptor_ = FileDescriptor(open(root_.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
      return {};
    }
    struct stat opened{};
    struct stat named{};
    if (fstat(root_descriptor_.get(), &opened) != 0 || stat(root_.c_str(), &named) != 0 ||
        opened.st_dev != named.st_dev || opened.st_ino != named.st_ino) {
      return make_error(ErrorCode::kIoError,
                        "{} was unmounted or replaced during the command; mount it, and repeat the "
                        "command",
                        root_.native());
    }
    return {};
  }

  Status create_directories(const std::string& key) {
    std::error_code error;
    if (!fs::is_directory(root_.parent_path(), error)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the repository's parent directory {} does not exist; mount or create it",
                        root_.parent_path().native());
    }
    fs::path directory = root_;
    for (const fs::path& component : fs::path(key)) {
      RETURN_IF_ERROR(create_durable_directory(directory));
      directory /= component;
    }
    return {};
  }

  Result<std::string> read_file(const std::string& key) const {
    std::error_code error;
    if (fs::file_size(root_ / key, error) > kMaxObjectBytes && !error) {
      return make_error(ErrorCode::kCorruption, "object {} exceeds {} bytes", key, kMaxObjectBytes);
    }
    return read_whole_file(root_ / key);
  }

  Status write_file(const std::string& key, std::string_view contents,
                    ExistingFile existing_object) {
    const fs::path path = root_ / key;
    RETURN_IF_ERROR(create_directories(key));
    // Concurrent commands may write the same object.
    const std::string temporary_path =
        fmt::format("{}.{:x}", path.native(), std::random_device()());
    RETURN_IF_ERROR(replace_file(temporary_path, contents));
    // NFS has no RENAME_NOREPLACE.
    const auto publish_file = existing_object == ExistingFile::kReplace ? rename : link;
    const int error_number = publish_file(temporary_path.c_str(), path.c_str()) == 0 ? 0 : errno;
    unlink(temporary_path.c_str());
    return error_number == 0 ? sync_parent_directory(path)
                             : make_file_error("create", path.native(), error_number);
  }

  Status delete_file(const std::string& key) const {
    const fs::path path = root_ / key;
    if (unlink(path.c_str()) == 0) {
      return sync_parent_directory(path);
    }
    return errno == ENOENT ? Status() : make_file_error("delete", path.native());
  }

  Result<std::vector<std::string>> list_files(const std::string& prefix) const {
    const std::string directory = prefix.substr(0, prefix.rfind('/') + 1);
    const std::string name_prefix = prefix.substr(directory.size());
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entry(root_ / directory, error), end; entry != end;
         entry.increment(error)) {
      if (const std::string name = entry->path().filename(); name.starts_with(name_prefix)) {
        names.push_back(name.substr(name_prefix.size()));
      }
    }
    if (error && error != std::errc::no_such_file_or_directory) {
      return make_file_error("list", (root_ / directory).native(), error.value());
    }
    return names;
  }

  Status check_deadline() const {
    if (deadline_.get_remaining_time() <= Duration::zero()) {
      return {ErrorCode::kTimeout, "the command exceeds --timeout; repeat it"};
    }
    return {};
  }

  fs::path root_;
  Deadline deadline_;
  std::mutex mutex_;  // Guards the next one.
  FileDescriptor root_descriptor_;
};

}  // namespace

Result<std::unique_ptr<ObjectStore>> open_object_store(std::string_view url,
                                                       const Deadline& deadline) {
  if (url.starts_with("file:///")) {
    return std::make_unique<DirectoryStore>(url.substr(std::string_view("file://").size()),
                                            deadline);
  }
  if (url.starts_with("s3://")) {
    return open_s3_store(url.substr(std::string_view("s3://").size()), deadline);
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "repository '{}' is neither file:///ABSOLUTE_PATH nor s3://BUCKET[/PREFIX]",
                    url);
}

}  // namespace twinblk::backup
