#include "frontend/vhost_user/frontend_record.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/socket.h>

#include <fstream>
#include <string>
#include <vector>

#include "io/file_descriptor.h"
#include "io/whole_file.h"

namespace twinblk::vhost_user {
namespace {

// Returns nothing if the process is hidden or has exited.
std::optional<std::uint64_t> read_start_ticks(int pid) {
  // In proc(5), the state is field 3 and follows the name, and the start time is field 22.
  constexpr std::size_t kStartTimeIndex = 22 - 3;
  const Result<std::string> text = read_whole_file(fmt::format("/proc/{}/stat", pid));
  if (!text.is_ok()) {
    return std::nullopt;
  }
  const std::vector<std::string> fields =
      absl::StrSplit(text->substr(text->rfind(')') + 1), ' ', absl::SkipEmpty());
  std::uint64_t ticks = 0;
  if (fields.size() <= kStartTimeIndex || fields.front() == "Z" ||
      !absl::SimpleAtoi(fields[kStartTimeIndex], &ticks)) {
    return std::nullopt;
  }
  return ticks;
}

}  // namespace

bool FrontendRecord::is_process_running() const { return read_start_ticks(pid) == start_ticks; }

FrontendRecord identify_frontend(int socket) {
  ucred credentials{};
  socklen_t size_bytes = sizeof(credentials);
  getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &credentials, &size_bytes);
  const std::optional<std::uint64_t> ticks = read_start_ticks(credentials.pid);
  return ticks ? FrontendRecord{.pid = credentials.pid, .start_ticks = *ticks} : FrontendRecord();
}

std::optional<FrontendRecord> load_frontend_record(const std::filesystem::path& path) {
  FrontendRecord record;
  std::ifstream file(path);
  file >> record.pid >> record.start_ticks >> record.inflight_inode >> record.has_started_rings;
  if (!file || (record.pid != 0 && !record.is_process_running())) {
    return std::nullopt;
  }
  return record;
}

// One write of a constant length replaces the contents, so a killed host leaves a whole record.
Status store_frontend_record(const std::filesystem::path& path, const FrontendRecord& record) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  if (!file.is_valid()) {
    return make_file_error("create", path.native());
  }
  return write_contents(file.get(), path,
                        fmt::format("{:10} {:20} {:20} {:d}\n", record.pid, record.start_ticks,
                                    record.inflight_inode, record.has_started_rings));
}

}  // namespace twinblk::vhost_user
