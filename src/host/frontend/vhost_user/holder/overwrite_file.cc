#include "host/frontend/vhost_user/holder/overwrite_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

namespace twinblk::vhost_user {
namespace {

constexpr std::size_t kMaxRangeCount = 65536;

template <typename T>
bool read_value(std::ifstream& file, T& value) {
  return static_cast<bool>(file.read(reinterpret_cast<char*>(&value), sizeof(value)));
}

template <typename T>
bool write_value(const FileDescriptor& file, const T& value, std::size_t offset) {
  return pwrite(file.get(), &value, sizeof(value), static_cast<off_t>(offset)) == sizeof(value);
}

}  // namespace

OverwriteFile::OverwriteFile(const std::filesystem::path& record_path)
    : path_(record_path.native() + std::string(kOverwriteFileSuffix)) {
  if (struct stat file_status{}; stat(record_path.c_str(), &file_status) == 0) {
    header_ = Header{file_status.st_ctim.tv_sec, file_status.st_ctim.tv_nsec};
  }
}

std::vector<ByteRange> OverwriteFile::load_ranges() {
  std::vector<ByteRange> ranges;
  std::ifstream file(path_, std::ios::binary);
  if (Header header; read_value(file, header) && header == header_) {
    for (ByteRange range; ranges.size() < kMaxRangeCount && read_value(file, range);) {
      ranges.push_back(range);
    }
  }
  range_count_ = ranges.size();
  return ranges;
}

void OverwriteFile::append_range(ByteRange range) {
  if (!header_ || range_count_ == kMaxRangeCount) {
    return;
  }
  if (!file_.is_valid()) {
    const int flags = O_WRONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW;
    FileDescriptor file(open(path_.c_str(), range_count_ == 0 ? flags | O_TRUNC : flags, 0600));
    if (!write_value(file, *header_, 0)) {
      return;
    }
    file_ = std::move(file);
  }
  if (write_value(file_, range, sizeof(Header) + range_count_ * sizeof(ByteRange))) {
    ++range_count_;
  }
}

void OverwriteFile::remove_file() {
  if (std::exchange(header_, std::nullopt)) {
    file_ = {};
    unlink(path_.c_str());
  }
}

}  // namespace twinblk::vhost_user
