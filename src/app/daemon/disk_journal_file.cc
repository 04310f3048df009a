#include "app/daemon/disk_journal_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <unistd.h>

#include "app/daemon/threads/worker_thread.h"
#include "io/atomic_file.h"
#include "io/file_descriptor.h"
#include "io/whole_file.h"
#include "metadata/replica/metadata_replica.h"

namespace twinblk {
namespace {

Status append_and_sync(const std::filesystem::path& path, std::string_view contents) {
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_APPEND | O_DSYNC | O_CLOEXEC));
  if (!file.is_valid()) {
    return make_file_error("open", path.native());
  }
  return write_contents(file.get(), path, contents);
}

class DiskJournalFile final : public JournalFile {
 public:
  DiskJournalFile(std::filesystem::path path, std::string contents,
                  std::unique_ptr<WorkerThread> worker)
      : path_(std::move(path)), contents_(std::move(contents)), worker_(std::move(worker)) {}

  std::string take_contents() override { return std::move(contents_); }

  Future<Status> append_contents(std::string contents) override {
    return run_on_worker(append_and_sync, std::move(contents));
  }

  Future<Status> replace_contents(std::string contents) override {
    return run_on_worker(replace_file, std::move(contents));
  }

 private:
  Future<Status> run_on_worker(Status (*write)(const std::filesystem::path&, std::string_view),
                               std::string contents) {
    return worker_->call<Status>([write, path = path_, contents = std::move(contents)] {
      return Future<Status>::make_ready(write(path, contents));
    });
  }

  std::filesystem::path path_;
  std::string contents_;
  std::unique_ptr<WorkerThread> worker_;
};

}  // namespace

Result<StateDirectory> lock_state_directory(const std::filesystem::path& directory,
                                            const std::string& node_name) {
  std::error_code ignored_error;
  std::filesystem::create_directories(directory, ignored_error);
  const std::filesystem::path path = directory / "metadata.lock";
  // Its lock keeps other nodes from reading the owner's name before it is written.
  const FileDescriptor parent(::open(directory.c_str(), O_RDONLY | O_CLOEXEC));
  FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (::access(directory.c_str(), W_OK) != 0 || !file.is_valid() ||
      ::flock(parent.get(), LOCK_EX) != 0) {
    return make_file_error("write to state_directory", directory.native());
  }
  const std::filesystem::path subdirectory = directory / ("node-" + node_name);
  if (std::filesystem::exists(subdirectory, ignored_error)) {
    return lock_state_directory(subdirectory, node_name);
  }
  if (::flock(file.get(), LOCK_EX | LOCK_NB) == 0) {
    // On a full file system the name is missing, but the lock still holds.
    if (::ftruncate(file.get(), 0) == 0) {
      std::ignore = write_contents(file.get(), path, node_name);
    }
    return StateDirectory{directory, std::move(file)};
  }
  const Result<std::string> owner_name = read_whole_file(path);
  RETURN_IF_ERROR(owner_name);
  // The managers decide between two processes of one node (I25).
  if (*owner_name == node_name) {
    return StateDirectory{directory, std::move(file)};
  }
  spdlog::warn("state_directory={} is in use by node {}; using {}", directory.native(), *owner_name,
               subdirectory.native());
  return lock_state_directory(subdirectory, node_name);
}

Result<std::unique_ptr<JournalFile>> open_journal_file(UringEventLoop& loop,
                                                       std::filesystem::path path) {
  std::error_code ignored_error;
  Result<std::string> contents = std::string();
  if (std::filesystem::exists(path, ignored_error)) {
    contents = read_whole_file(path);
  }
  RETURN_IF_ERROR(contents);
  // A damaged tail is dropped and overwritten later, which must not happen to another version.
  // The header shows the version, so a large frame need not be parsed.
  std::string_view remainder = std::string_view(*contents).substr(0, kKiB);
  proto::JournalUpdate update;
  if (const Status status = take_file_frame(remainder, update);
      status.get_code() == ErrorCode::kUnsupported) {
    return make_error(ErrorCode::kUnsupported, "cannot use the metadata journal {}: {}",
                      path.native(), status);
  }
  Result<std::unique_ptr<WorkerThread>> worker = WorkerThread::start_thread(loop, "journal");
  RETURN_IF_ERROR(worker);
  return std::make_unique<DiskJournalFile>(std::move(path), *std::move(contents),
                                           *std::move(worker));
}

}  // namespace twinblk
