#include "io/atomic_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cstdio>
#include <string>

#include "io/file_descriptor.h"

namespace twinblk {
namespace {

// The name is fixed so that the next attempt reuses the space of one that crashed.
Result<FileDescriptor> open_temporary_file(const std::string& path, mode_t mode) {
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, mode));
  if (!file.is_valid()) {
    return make_file_error("create", path);
  }
  // The previous holder of the lock may have renamed the file after it was opened here.
  struct stat opened{};
  struct stat named{};
  if (flock(file.get(), LOCK_EX | LOCK_NB) != 0 || fstat(file.get(), &opened) != 0 ||
      stat(path.c_str(), &named) != 0 || opened.st_ino != named.st_ino) {
    return make_error(ErrorCode::kAlreadyExists, "another process is writing {}", path);
  }
  if (fchmod(file.get(), mode) != 0 || ftruncate(file.get(), 0) != 0) {
    return make_file_error("initialize", path);
  }
  return file;
}

}  // namespace

Status sync_parent_directory(const std::filesystem::path& path) {
  const std::string directory_path = path.has_parent_path() ? path.parent_path().string() : ".";
  const FileDescriptor directory(open(directory_path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_valid() || fsync(directory.get()) != 0) {
    return make_file_error("sync", directory_path);
  }
  return {};
}

Status create_file_atomically(const std::filesystem::path& path, mode_t mode,
                              ExistingFile existing_file,
                              const std::function<Status(int descriptor)>& write_contents) {
  // An operator's own file may be named FILE.tmp.
  const std::string temporary_path = path.string() + ".twinblk.tmp";
  const Result<FileDescriptor> file = open_temporary_file(temporary_path, mode);
  RETURN_IF_ERROR(file);
  Status status = write_contents(file->get());
  const unsigned flags = existing_file == ExistingFile::kKeep ? RENAME_NOREPLACE : 0;
  if (status.is_ok() &&
      (fsync(file->get()) != 0 ||
       renameat2(AT_FDCWD, temporary_path.c_str(), AT_FDCWD, path.c_str(), flags) != 0)) {
    status = make_file_error("create", path.native());
  }
  if (!status.is_ok()) {
    unlink(temporary_path.c_str());
    return status;
  }
  return sync_parent_directory(path);
}

}  // namespace twinblk
