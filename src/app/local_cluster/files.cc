#include "app/local_cluster/files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <fstream>
#include <sstream>
#include <thread>

namespace twinblk {

Result<FileDescriptor> open_file(const std::filesystem::path& path, int flags) {
  FileDescriptor file(::open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file.is_valid()) {
    return make_file_error("open", path.native());
  }
  return file;
}

Result<FileDescriptor> lock_directory(const std::filesystem::path& directory, TimePoint deadline) {
  Result<FileDescriptor> descriptor = open_file(directory, O_RDONLY | O_DIRECTORY);
  RETURN_IF_ERROR(descriptor);
  while (::flock(descriptor->get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) {
      return make_file_error("lock", directory.native());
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

Result<std::filesystem::path> create_runtime_directory() {
  // TMPDIR is ignored, because all of a user's clusters must agree on the path.
  std::filesystem::path path = fmt::format("/tmp/twinblk-{}", ::geteuid());
  struct stat attributes{};
  if ((::mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST) ||
      ::lstat(path.c_str(), &attributes) != 0) {
    return make_file_error("create", path.native());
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
