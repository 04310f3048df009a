#include "backup/store/object_store.h"

#include <filesystem>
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
  RETURN_IF_ERROR(create_durable_directory(path.parent_path()));
  fs::create_directory(path, error);
  return error ? make_file_error("create", path.native(), error.value())
               : sync_parent_directory(path);
}

class DirectoryStore final : public ObjectStore {
 public:
  DirectoryStore(fs::path root, TimePoint deadline) : root_(std::move(root)), deadline_(deadline) {}

  Result<std::string> read_object(const std::string& key) override {
    RETURN_IF_ERROR(check_deadline());
    std::error_code error;
    if (fs::file_size(root_ / key, error) > kMaxObjectBytes && !error) {
      return make_error(ErrorCode::kCorruption, "object {} exceeds {} bytes", key, kMaxObjectBytes);
    }
    return read_whole_file(root_ / key);
  }

  Status write_object(const std::string& key, std::string_view contents,
                      ExistingFile existing_object) override {
    RETURN_IF_ERROR(check_deadline());
    const fs::path path = root_ / key;
    RETURN_IF_ERROR(create_durable_directory(path.parent_path()));
    if (existing_object == ExistingFile::kReplace) {
      return replace_file(path, contents);
    }
    // NFS has no RENAME_NOREPLACE.
    const std::string temporary_path =
        fmt::format("{}.{:x}", path.native(), std::random_device()());
    RETURN_IF_ERROR(replace_file(temporary_path, contents));
    const int error_number = link(temporary_path.c_str(), path.c_str()) == 0 ? 0 : errno;
    unlink(temporary_path.c_str());
    return error_number == 0 ? sync_parent_directory(path)
                             : make_file_error("create", path.native(), error_number);
  }

  Status delete_object(const std::string& key) override {
    RETURN_IF_ERROR(check_deadline());
    const fs::path path = root_ / key;
    if (unlink(path.c_str()) == 0) {
      return sync_parent_directory(path);
    }
    return errno == ENOENT ? Status() : make_file_error("delete", path.native());
  }

  Result<std::vector<std::string>> list_objects(const std::string& directory) override {
    RETURN_IF_ERROR(check_deadline());
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entry(root_ / directory, error), end; entry != end;
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error && error != std::errc::no_such_file_or_directory) {
      return make_file_error("list", (root_ / directory).native(), error.value());
    }
    return names;
  }

 private:
  Status check_deadline() const {
    if (std::chrono::steady_clock::now() >= deadline_) {
      return {ErrorCode::kTimeout, "the command exceeds --timeout; repeat it"};
    }
    return {};
  }

  fs::path root_;
  TimePoint deadline_;
};

}  // namespace

Result<std::unique_ptr<ObjectStore>> open_object_store(std::string_view url, TimePoint deadline) {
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
