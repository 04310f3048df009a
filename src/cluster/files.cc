#include "cluster/files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <fstream>
#include <sstream>
#include <thread>

namespace twinblk {

Status make_system_error(std::string_view operation, const std::filesystem::path& path) {
  const char* cause = std::strerror(errno);
  return make_error(ErrorCode::kIoError, "cannot {} {}: {}", operation, path.string(), cause);
}

Result<UniqueDescriptor> UniqueDescriptor::open(const std::filesystem::path& path, int flags) {
  const int value = ::open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (value < 0) {
    return make_system_error("open", path);
  }
  return UniqueDescriptor(value);
}

UniqueDescriptor::~UniqueDescriptor() {
  if (value_ >= 0) {
    ::close(value_);
  }
}

Result<UniqueDescriptor> lock_directory(const std::filesystem::path& directory,
                                        TimePoint deadline) {
  Result<UniqueDescriptor> descriptor = UniqueDescriptor::open(directory, O_RDONLY | O_DIRECTORY);
  RETURN_IF_ERROR(descriptor);
  while (::flock(descriptor->get_value(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) {
      return make_system_error("lock", directory);
    }
    if (get_current_time() > deadline) {
      return make_error(ErrorCode::kTimeout,
                        "another twinblk command is using {}; retry when it has finished",
                        directory.string());
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return descriptor;
}

std::string read_file(const std::filesystem::path& path, std::uint64_t offset) {
  std::ifstream stream(path, std::ios::binary);
  stream.seekg(static_cast<std::streamoff>(offset));
  std::ostringstream contents;
  contents << stream.rdbuf();
  return contents.str();
}

Status replace_file(const std::filesystem::path& path, std::string_view contents) {
  const std::filesystem::path temporary_path = path.string() + ".new";
  const auto file = UniqueDescriptor::open(temporary_path, O_WRONLY | O_CREAT | O_TRUNC | O_DSYNC);
  RETURN_IF_ERROR(file);
  while (!contents.empty()) {
    const ssize_t written_bytes = ::write(file->get_value(), contents.data(), contents.size());
    if (written_bytes < 0) {
      return make_system_error("write", temporary_path);
    }
    contents.remove_prefix(static_cast<std::size_t>(written_bytes));
  }
  const auto directory = UniqueDescriptor::open(path.parent_path(), O_RDONLY | O_DIRECTORY);
  RETURN_IF_ERROR(directory);
  if (::rename(temporary_path.c_str(), path.c_str()) != 0 || ::fsync(directory->get_value()) != 0) {
    return make_system_error("replace", path);
  }
  return {};
}

Result<std::filesystem::path> create_runtime_directory() {
  // TMPDIR is ignored, because all of a user's clusters must agree on the path.
  std::filesystem::path path = fmt::format("/tmp/twinblk-{}", ::geteuid());
  struct stat attributes{};
  if ((::mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST) ||
      ::lstat(path.c_str(), &attributes) != 0) {
    return make_system_error("create", path);
  }
  if (!S_ISDIR(attributes.st_mode) || attributes.st_uid != ::geteuid() ||
      (attributes.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    return make_error(ErrorCode::kPermissionDenied,
                      "{} is not a directory of this user with mode 0700; remove it",
                      path.string());
  }
  return path;
}

}  // namespace twinblk
