#include "app/mapping/export_file.h"

#define FUSE_USE_VERSION 312
#include <fcntl.h>
#include <fuse.h>
#include <sys/prctl.h>

#include <algorithm>
#include <array>
#include <memory>

namespace twinblk {
namespace {

constexpr off_t kMaxZeroBytes = off_t{1} << 30;
// A thread must remain for get_attributes() while all requests wait. The kernel limits the
// asynchronous ones to about a dozen, and a loop device sends the others one at a time.
constexpr unsigned kMaxThreadCount = 256;

ExportClient& get_client() { return *static_cast<ExportClient*>(fuse_get_context()->private_data); }

void* initialize_file_system(fuse_conn_info* /*connection*/, fuse_config* config) {
  // A cached page would outlive a fence, and a cached size would hide growth.
  config->direct_io = 1;
  config->attr_timeout = 0;
  return &get_client();
}

// It must not wait for the host, because programs such as findmnt examine every mount point.
int get_attributes(const char* /*path*/, struct stat* attributes, fuse_file_info* /*file*/) {
  attributes->st_mode = S_IFREG | 0600;
  attributes->st_nlink = 1;
  attributes->st_size = get_client().get_size_bytes();
  return 0;
}

int open_export(const char* /*path*/, fuse_file_info* /*file*/) {
  return get_client().refresh_size().is_ok() ? 0 : -EIO;
}

template <auto kTransfer, typename Byte>
int transfer_data(const char* /*path*/, Byte* data, std::size_t size_bytes, off_t offset,
                  fuse_file_info* /*file*/) {
  const int error_number = get_client().execute_request(
      offset + static_cast<off_t>(size_bytes), [&](nbd_handle* handle) {
        return kTransfer(handle, data, size_bytes, static_cast<std::uint64_t>(offset), 0);
      });
  return error_number == 0 ? static_cast<int>(size_bytes) : -error_number;
}

int flush_writes(const char* /*path*/, int /*is_data_only*/, fuse_file_info* /*file*/) {
  return -get_client().execute_request(0, [](nbd_handle* handle) { return nbd_flush(handle, 0); });
}

int zero_range(const char* /*path*/, int mode, off_t offset, off_t size_bytes,
               fuse_file_info* /*file*/) {
  if ((mode & (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE)) == 0) {
    return -EOPNOTSUPP;
  }
  const off_t end_offset = offset + size_bytes;
  int error_number = 0;
  for (; offset < end_offset && error_number == 0; offset += kMaxZeroBytes) {
    const auto part_bytes =
        static_cast<std::uint64_t>(std::min(kMaxZeroBytes, end_offset - offset));
    error_number = get_client().execute_request(end_offset, [&](nbd_handle* handle) {
      return nbd_zero(handle, part_bytes, static_cast<std::uint64_t>(offset), 0);
    });
  }
  return -error_number;
}

}  // namespace

Status serve_export_file(ExportClient& client, const std::filesystem::path& path) {
  // Keeps this process's allocations from waiting for the writeback that it serves. Without
  // CAP_SYS_RESOURCE the call fails, which matters only when memory is exhausted.
  ::prctl(PR_SET_IO_FLUSHER, 1, 0, 0, 0);
  RETURN_IF_ERROR(client.refresh_size());
  const fuse_operations operations{.getattr = get_attributes,
                                   .open = open_export,
                                   .read = transfer_data<nbd_pread, char>,
                                   .write = transfer_data<nbd_pwrite, const char>,
                                   .fsync = flush_writes,
                                   .init = initialize_file_system,
                                   .fallocate = zero_range};
  // fuse_main() would unmount the file after a signal. Its loop device would then lose the path by
  // which it is found.
  std::array names{"twinblk"};
  fuse_args arguments{.argc = 1, .argv = const_cast<char**>(names.data())};
  const std::unique_ptr<fuse, decltype(&fuse_destroy)> file_system(
      fuse_new(&arguments, &operations, sizeof(operations), &client), fuse_destroy);
  fuse_opt_free_args(&arguments);
  const std::unique_ptr<fuse_loop_config, decltype(&fuse_loop_cfg_destroy)> threads(
      fuse_loop_cfg_create(), fuse_loop_cfg_destroy);
  fuse_loop_cfg_set_max_threads(threads.get(), kMaxThreadCount);
  if (file_system == nullptr || fuse_mount(file_system.get(), path.c_str()) != 0 ||
      fuse_loop_mt(file_system.get(), threads.get()) != 0) {
    return make_error(ErrorCode::kIoError, "the FUSE file system at {} has failed", path.string());
  }
  return {};
}

}  // namespace twinblk
