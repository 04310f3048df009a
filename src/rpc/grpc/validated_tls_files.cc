#include "rpc/grpc/validated_tls_files.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <array>
#include <chrono>
#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <tuple>

#include "io/file_descriptor.h"
#include "io/tls/tls_handshake.h"
#include "io/whole_file.h"

namespace twinblk {
namespace {

constexpr auto kCheckInterval = std::chrono::milliseconds(100);
constexpr std::array kPathMembers{&TlsOptions::ca_certificate_path, &TlsOptions::certificate_path,
                                  &TlsOptions::private_key_path};

template <typename T>
using PerFile = std::array<T, kPathMembers.size()>;

struct FileCopies {
  TlsOptions get_copy_paths() const {
    TlsOptions paths = originals;
    for (std::size_t index = 0; index < files.size(); ++index) {
      paths.*kPathMembers.at(index) = fmt::format("/proc/self/fd/{}", files.at(index).get());
    }
    return paths;
  }

  TlsOptions originals;
  PerFile<std::string> contents;
  PerFile<FileDescriptor> files;
};

Status update_copies(FileCopies& copies) {
  FileCopies next{.originals = copies.originals};
  for (std::size_t index = 0; index < kPathMembers.size(); ++index) {
    Result<std::string> contents = read_whole_file(copies.originals.*kPathMembers.at(index));
    RETURN_IF_ERROR(contents);
    next.contents.at(index) = *std::move(contents);
  }
  const bool is_first = !copies.files.front().is_valid();
  if (!is_first && next.contents == copies.contents) {
    return {};
  }
  for (std::size_t index = 0; index < kPathMembers.size(); ++index) {
    next.files.at(index) = FileDescriptor(memfd_create("tls", MFD_CLOEXEC));
    RETURN_IF_ERROR(write_contents(next.files.at(index).get(), "a copy of a TLS file",
                                   next.contents.at(index)));
  }
  RETURN_IF_ERROR(create_tls_context(next.get_copy_paths()));
  if (is_first) {
    copies = std::move(next);
    return {};
  }
  for (std::size_t index = 0; index < kPathMembers.size(); ++index) {
    if (dup3(next.files.at(index).get(), copies.files.at(index).get(), O_CLOEXEC) < 0) {
      return make_file_error("replace", "a copy of a TLS file");
    }
  }
  copies.contents = std::move(next.contents);
  return {};
}

class FileFollower {
 public:
  FileFollower() { std::thread(&FileFollower::follow_files, this).detach(); }

  Result<TlsOptions> add_files(const TlsOptions& tls) {
    const std::scoped_lock lock(mutex_);
    FileCopies& copies =
        copies_[{tls.ca_certificate_path, tls.certificate_path, tls.private_key_path}];
    copies.originals = tls;
    RETURN_IF_ERROR(update_copies(copies));
    return copies.get_copy_paths();
  }

 private:
  void follow_files() {
    while (true) {
      std::this_thread::sleep_for(kCheckInterval);
      const std::scoped_lock lock(mutex_);
      for (auto& [paths, copies] : copies_) {
        // TlsCredentials follows the same files, and logs why they are invalid.
        std::ignore = update_copies(copies);
      }
    }
  }

  std::mutex mutex_;
  std::map<PerFile<std::filesystem::path>, FileCopies> copies_;
};

}  // namespace

Result<TlsOptions> follow_valid_tls_files(const TlsOptions& tls) {
  // This error names the original files.
  RETURN_IF_ERROR(create_tls_context(tls));
  static auto* const follower = new FileFollower();
  return follower->add_files(tls);
}

}  // namespace twinblk
