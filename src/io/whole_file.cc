#include "io/whole_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "base/types.h"
#include "io/atomic_file.h"
#include "io/file_descriptor.h"

namespace twinblk {

Result<std::string> read_whole_file(const std::filesystem::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_valid()) {
    return make_file_error("open", path.native());
  }
  std::string contents;
  if (struct stat attributes{}; ::fstat(file.get(), &attributes) == 0) {
    contents.reserve(static_cast<std::size_t>(attributes.st_size));
  }
  std::array<char, 16 * kKiB> buffer{};
  while (true) {
    const ssize_t read_bytes = ::read(file.get(), buffer.data(), buffer.size());
    if (read_bytes < 0) {
      return make_file_error("read", path.native());
    }
    if (read_bytes == 0) {
      return contents;
    }
    contents.append(buffer.data(), static_cast<std::size_t>(read_bytes));
  }
}

Status write_contents(int descriptor, const std::filesystem::path& path,
                      std::string_view contents) {
  while (!contents.empty()) {
    const ssize_t written_bytes = ::write(descriptor, contents.data(), contents.size());
    if (written_bytes < 0) {
      return make_file_error("write", path.native());
    }
    contents.remove_prefix(static_cast<std::size_t>(written_bytes));
  }
  return {};
}

Status replace_file(const std::filesystem::path& path, std::string_view contents) {
  return create_file_atomically(
      path, S_IRUSR | S_IWUSR, ExistingFile::kReplace,
      [&](int descriptor) { return write_contents(descriptor, path, contents); });
}

}  // namespace twinblk
