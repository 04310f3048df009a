#include "app/transfer/disk_image.h"

#include <fcntl.h>
#include <libnbd.h>
#include <spawn.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <array>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "app/transfer/qcow2_check.h"
#include "io/file_descriptor.h"

namespace twinblk {
namespace {

class RawImage final : public DiskImage {
 public:
  RawImage(std::string path, FileDescriptor file, std::uint64_t size_bytes)
      : path_(std::move(path)), file_(std::move(file)), size_bytes_(size_bytes) {}

  std::uint64_t get_size_bytes() const override { return size_bytes_; }

  // A block device lacks SEEK_DATA.
  Result<std::uint64_t> skip_zeroes(std::uint64_t offset) override {
    const off_t next = lseek(file_.get(), static_cast<off_t>(offset), SEEK_DATA);
    if (next < 0) {
      return errno == ENXIO ? size_bytes_ : offset;
    }
    return static_cast<std::uint64_t>(next);
  }

  Status read_bytes(std::uint64_t offset, std::span<char> output) override {
    return copy_bytes(pread, "read", offset, output);
  }

  Status write_bytes(backup::DataExtent extent) override {
    return copy_bytes(pwrite, "write", extent.offset_bytes, std::span(extent.data));
  }

 private:
  template <typename Function, typename Byte>
  Status copy_bytes(Function function, std::string_view action, std::uint64_t offset,
                    std::span<Byte> bytes) {
    for (std::size_t done_bytes = 0; done_bytes < bytes.size();) {
      const ssize_t count =
          function(file_.get(), bytes.data() + done_bytes, bytes.size() - done_bytes,
                   static_cast<off_t>(offset + done_bytes));
      if (count <= 0) {
        return make_file_error(action, path_, count == 0 ? ENODATA : errno);
      }
      done_bytes += static_cast<std::size_t>(count);
    }
    return {};
  }

  std::string path_;
  FileDescriptor file_;
  std::uint64_t size_bytes_;
};

std::vector<char*> make_argument_pointers(std::vector<std::string>& arguments) {
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& text) { return text.data(); });
  return pointers;
}

std::string make_descriptor_path(int descriptor) {
  return fmt::format("/proc/{}/fd/{}", getpid(), descriptor);
}

// A qemu-nbd process interprets the file.
class Qcow2Image final : public DiskImage {
 public:
  // `path` names it in errors.
  explicit Qcow2Image(std::string path) : path_(std::move(path)) {}

  // The process opens the file of `descriptor`, whose own path need not be valid in JSON.
  Status start_server(int descriptor, bool is_writable) {
    const std::string file_path = make_descriptor_path(descriptor);
    const char* protocol = std::filesystem::is_block_file(file_path) ? "host_device" : "file";
    const nlohmann::json options{{"driver", "qcow2"},
                                 {"backing", nullptr},
                                 {"file", {{"driver", protocol}, {"filename", file_path}}}};
    // qemu-nbd exits only after a client has negotiated, so the kernel must end it with this
    // process. The shell covers an end that precedes the request for that signal.
    std::vector<std::string> arguments{"setpriv",
                                       "--pdeathsig=KILL",
                                       "sh",
                                       "-c",
                                       R"([ "$PPID" = "$0" ] && exec "$@")",
                                       std::to_string(getpid()),
                                       "qemu-nbd",
                                       "--format=qcow2",
                                       is_writable ? "--cache=writeback" : "--read-only",
                                       "json:" + options.dump()};
    RETURN_IF_ERROR(
        check_result(nbd_add_meta_context(handle_.get(), LIBNBD_CONTEXT_BASE_ALLOCATION)));
    if (nbd_connect_systemd_socket_activation(handle_.get(),
                                              make_argument_pointers(arguments).data()) < 0) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "qemu-nbd (package qemu-utils) is missing or cannot open {}: {}", path_,
                        nbd_get_error());
    }
    size_bytes_ = static_cast<std::uint64_t>(nbd_get_size(handle_.get()));
    return {};
  }

  Status flush_and_disconnect() {
    RETURN_IF_ERROR(check_result(nbd_flush(handle_.get(), 0)));
    return check_result(nbd_shutdown(handle_.get(), 0));
  }

  std::uint64_t get_size_bytes() const override { return size_bytes_; }

  Result<std::uint64_t> skip_zeroes(std::uint64_t offset) override {
    // NOLINTNEXTLINE(readability-non-const-parameter): libnbd defines the signature.
    const auto add_zeroes = [](void* end, const char*, std::uint64_t, std::uint32_t* entries,
                               std::size_t entry_count, int*) {
      if (entry_count >= 2 && (entries[1] & LIBNBD_STATE_ZERO) != 0) {
        *static_cast<std::uint64_t*>(end) += entries[0];
      }
      return 0;
    };
    std::uint64_t end = offset;
    RETURN_IF_ERROR(check_result(
        nbd_block_status(handle_.get(), std::min(size_bytes_ - offset, kGiB), offset,
                         {.callback = add_zeroes, .user_data = &end}, LIBNBD_CMD_FLAG_REQ_ONE)));
    return end;
  }

  Status read_bytes(std::uint64_t offset, std::span<char> output) override {
    return check_result(nbd_pread(handle_.get(), output.data(), output.size(), offset, 0));
  }

  Status write_bytes(backup::DataExtent extent) override {
    return check_result(
        nbd_pwrite(handle_.get(), extent.data.data(), extent.data.size(), extent.offset_bytes, 0));
  }

 private:
  Status check_result(int result) const {
    return result >= 0
               ? Status()
               : make_error(ErrorCode::kIoError, "qcow2 image {}: {}", path_, nbd_get_error());
  }

  std::string path_;
  std::uint64_t size_bytes_ = 0;
  std::unique_ptr<nbd_handle, void (*)(nbd_handle*)> handle_{nbd_create(), nbd_close};
};

bool is_qcow2(const std::string& path, std::string_view format) {
  return format.empty() ? path.ends_with(".qcow2") : format == "qcow2";
}

// Returns null unless the file's bytes are an encoding of a disk other than qcow2.
const char* find_container_format(std::string_view header) {
  using namespace std::string_view_literals;
  constexpr std::array<std::pair<std::string_view, const char*>, 9> kSignatures{{
      {"KDMV", "VMDK"},
      {"# Disk DescriptorFile", "VMDK"},
      {"vhdxfile", "VHDX"},
      {"conectix", "VHD"},
      {"<<< Oracle VM VirtualBox", "VDI"},
      {"<<< QEMU VM Virtual Disk", "VDI"},
      {"\x1f\x8b\x08", "gzip"},
      {"\3757zXZ\0"sv, "xz"},
      {"\x28\xb5\x2f\xfd", "zstd"},
  }};
  for (const auto& [signature, name] : kSignatures) {
    if (header.starts_with(signature)) {
      return name;
    }
  }
  // The fourth byte is the level.
  return header.starts_with("BZh") && header.substr(4).starts_with("1AY&SY") ? "bzip2" : nullptr;
}

// QEMU would open the file that such an image names, with this command's permissions.
Status check_header(RawImage& file, const std::string& path, std::string_view format) {
  constexpr std::size_t kVersionByte = 7;
  constexpr std::size_t kBackingFileField = 8;
  constexpr std::size_t kIncompatibleFeatureByte = 79;
  constexpr char kExternalDataFlag = 4;
  std::string header(kIncompatibleFeatureByte + 1, '\0');
  RETURN_IF_ERROR(
      file.read_bytes(0, std::span(header).first(std::min(header.size(), file.get_size_bytes()))));
  if (header.starts_with("QFI\xfb") != is_qcow2(path, format) && format != "raw") {
    return make_error(ErrorCode::kInvalidArgument, "{} {} a qcow2 header; pass its --format", path,
                      is_qcow2(path, format) ? "lacks" : "has");
  }
  const char* name = find_container_format(header);
  // A fixed VHD has its header only at its end.
  if (constexpr std::size_t kFooterBytes = 512;
      !is_qcow2(path, format) && file.get_size_bytes() > kFooterBytes) {
    std::string footer(kFooterBytes, '\0');
    RETURN_IF_ERROR(file.read_bytes(file.get_size_bytes() - kFooterBytes, footer));
    name = footer.starts_with("conectix") ? "VHD" : name;
  }
  if (name != nullptr && format.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} has a {} header; convert it to raw or qcow2, or pass --format raw to "
                      "import its bytes as they are",
                      path, name);
  }
  if (is_qcow2(path, format) && (header.substr(kBackingFileField, 8) != std::string(8, '\0') ||
                                 (header[kVersionByte] != 2 &&
                                  (header[kIncompatibleFeatureByte] & kExternalDataFlag) != 0))) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} refers to a backing file or an external data file; if you trust it, make "
                      "a self-contained image with `qemu-img convert`",
                      path);
  }
  return {};
}

Status format_qcow2_file(const std::string& path, std::uint64_t size_bytes) {
  std::vector<std::string> arguments{
      "qemu-img", "create", "-q", "-f", "qcow2", path, std::to_string(size_bytes)};
  pid_t process_id = 0;
  if (const int error_number = posix_spawnp(&process_id, "qemu-img", nullptr, nullptr,
                                            make_argument_pointers(arguments).data(), environ)) {
    return make_file_error("run", "qemu-img (package qemu-utils)", error_number);
  }
  int wait_status = 0;
  if (waitpid(process_id, &wait_status, 0) < 0 || wait_status != 0) {
    return make_error(ErrorCode::kIoError, "`qemu-img create` failed with wait_status={}",
                      wait_status);
  }
  return {};
}

// Leaves room for a suffix below NAME_MAX. Different names stay different.
std::string shorten_file_name(std::filesystem::path path) {
  constexpr std::size_t kMaxNameBytes = 200;
  if (const std::string name = path.filename(); name.size() > kMaxNameBytes) {
    path.replace_filename(backup::RepositoryKey("export").compute_id(name));
  }
  return path;
}

void remove_files_with_prefix(const std::filesystem::path& prefix) {
  // A directory that cannot be listed may still accept the new file.
  std::error_code error;
  for (std::filesystem::directory_iterator entry(prefix.parent_path() / ".", error), end;
       entry != end; entry.increment(error)) {
    if (entry->path().filename().native().starts_with(prefix.filename().native())) {
      unlink(entry->path().c_str());
    }
  }
}

}  // namespace

Result<std::unique_ptr<DiskImage>> open_disk_image(const std::string& path,
                                                   std::string_view format) {
  FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const off_t size_bytes = descriptor.is_valid() ? lseek(descriptor.get(), 0, SEEK_END) : -1;
  if (size_bytes < 0) {
    return make_file_error("open", path);
  }
  const int descriptor_number = descriptor.get();
  auto file = std::make_unique<RawImage>(path, std::move(descriptor), size_bytes);
  RETURN_IF_ERROR(check_header(*file, path, format));
  if (!is_qcow2(path, format)) {
    return file;
  }
  RETURN_IF_ERROR(check_qcow2_extents(*file, path));
  auto image = std::make_unique<Qcow2Image>(path);
  RETURN_IF_ERROR(image->start_server(descriptor_number, /*is_writable=*/false));
  return image;
}

Status write_image_file(int descriptor, const std::string& path, std::string_view format,
                        std::uint64_t size_bytes,
                        const std::function<Status(DiskImage&)>& write_contents) {
  if (is_qcow2(path, format)) {
    RETURN_IF_ERROR(format_qcow2_file(make_descriptor_path(descriptor), size_bytes));
    Qcow2Image image(path);
    RETURN_IF_ERROR(image.start_server(descriptor, /*is_writable=*/true));
    RETURN_IF_ERROR(write_contents(image));
    return image.flush_and_disconnect();
  }
  if (ftruncate(descriptor, static_cast<off_t>(size_bytes)) != 0) {
    return make_file_error("resize", path);
  }
  RawImage image(path, FileDescriptor(fcntl(descriptor, F_DUPFD_CLOEXEC, 0)), size_bytes);
  return write_contents(image);
}

Status create_output_file(const std::string& path,
                          const std::function<Status(int descriptor)>& write_contents) {
  if (std::filesystem::exists(std::filesystem::symlink_status(path))) {
    return make_error(ErrorCode::kAlreadyExists,
                      "{} already exists; remove it or choose another file", path);
  }
  // The directory is the user's, so no fixed name is free.
  const std::string temporary_prefix = shorten_file_name(path) + ".twinblk-incomplete-";
  remove_files_with_prefix(temporary_prefix);
  std::string temporary_path = temporary_prefix + "XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.is_valid()) {
    return make_file_error("create", path);
  }
  Status status = write_contents(file.get());
  // Unlike rename(), link() replaces no file. NFS has no RENAME_NOREPLACE, and FAT no links.
  if (status.is_ok() && (fsync(file.get()) != 0 ||
                         (renameat2(AT_FDCWD, temporary_path.c_str(), AT_FDCWD, path.c_str(),
                                    RENAME_NOREPLACE) != 0 &&
                          (errno != EINVAL || link(temporary_path.c_str(), path.c_str()) != 0)))) {
    status = make_file_error("create", path);
  }
  unlink(temporary_path.c_str());
  RETURN_IF_ERROR(status);
  return sync_parent_directory(path);
}

}  // namespace twinblk
