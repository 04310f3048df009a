#pragma once

#include <unistd.h>

#include <cerrno>
#include <string_view>
#include <system_error>
#include <utility>

#include "base/status.h"

namespace twinblk {

// Owns a file descriptor, or a negative value.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept { *this = std::move(other); }
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileDescriptor() {
    if (is_valid()) {
      ::close(descriptor_);
    }
  }

  bool is_valid() const { return descriptor_ >= 0; }
  int get() const { return descriptor_; }

 private:
  int descriptor_ = -1;
};

// Returns the error "cannot <action> <object>: <description of error_number>".
inline Status make_system_error(ErrorCode code, std::string_view action, std::string_view object,
                                int error_number = errno) {
  return make_error(code, "cannot {} {}: {}", action, object,
                    std::generic_category().message(error_number));
}

// The same for a file system operation, whose code follows from `error_number`.
inline Status make_file_error(std::string_view action, std::string_view path,
                              int error_number = errno) {
  const auto make = [&](ErrorCode code) {
    return make_system_error(code, action, path, error_number);
  };
  switch (error_number) {
    case ENOENT:
      return make(ErrorCode::kNotFound);
    case EISDIR:
    case ELOOP:
    case ENAMETOOLONG:
    case ENOTDIR:
      return make(ErrorCode::kFailedPrecondition);
    case EEXIST:
      return make(ErrorCode::kAlreadyExists);
    case EACCES:
    case EPERM:
      return make(ErrorCode::kPermissionDenied);
    case ENOSPC:
    case EDQUOT:
      return make(ErrorCode::kNoSpace);
    default:
      return make(ErrorCode::kIoError);
  }
}

}  // namespace twinblk
