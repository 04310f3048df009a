#include "host/frontend/vhost_user/holder/frontend_record.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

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

Result<std::vector<Message>> FrontendRecord::open_regions() const {
  std::vector<Message> messages;
  std::vector<FileRegion> remaining = regions;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", pid), error), end;
       entry != end && !remaining.empty(); entry.increment(error)) {
    // O_PATH keeps the process from substituting another file after the comparison.
    const FileDescriptor path(open(entry->path().c_str(), O_PATH | O_CLOEXEC));
    struct statx file_status{};
    statx(path.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &file_status);
    const auto matches = std::ranges::partition(remaining, [&](const FileRegion& region) {
      return region.inode != file_status.stx_ino ||
             region.device != makedev(file_status.stx_dev_major, file_status.stx_dev_minor);
    });
    for (const FileRegion& match : matches) {
      messages.emplace_back().header.type = MessageType::kAddMemoryRegion;
      messages.back().payload = encode_payload(SingleRegion{.region = match.region});
      messages.back().descriptors.emplace_back(
          open(fmt::format("/proc/self/fd/{}", path.get()).c_str(), O_RDWR | O_CLOEXEC));
    }
    remaining.erase(matches.begin(), matches.end());
  }
  if (!remaining.empty()) {
    return make_error(ErrorCode::kPermissionDenied,
                      "/proc/{}/fd does not give this process the guest's memory", pid);
  }
  return messages;
}

FrontendRecord identify_frontend(int socket) {
  ucred credentials{};
  socklen_t size_bytes = sizeof(credentials);
  getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &credentials, &size_bytes);
  const std::optional<std::uint64_t> ticks = read_start_ticks(credentials.pid);
  return {.pid = ticks ? credentials.pid : 0,
          .start_ticks = ticks.value_or(0),
          .user_id = credentials.uid};
}

std::optional<FrontendRecord> load_frontend_record(const std::filesystem::path& path) {
  FrontendRecord record;
  std::ifstream file(path);
  file >> record.pid >> record.start_ticks >> record.inflight_inode >> record.has_started_rings;
  std::size_t region_count = 0;
  file >> record.guest_size_bytes >> region_count;
  record.regions.resize(std::min<std::size_t>(region_count, kMaxRegionCount));
  for (auto& [region, device, inode] : record.regions) {
    file >> region.guest_address >> region.size_bytes >> region.frontend_address >>
        region.file_offset >> device >> inode;
  }
  if (!file || (record.pid != 0 && !record.is_process_running())) {
    return std::nullopt;
  }
  std::string keyword;
  if (file >> keyword && keyword == "export") {
    file >> record.export_label >> keyword;
  }
  if (uid_t user_id = 0; keyword == "user" && file >> user_id) {
    record.user_id = user_id;
  }
  return record;
}

// It is one write without a truncation, so that a killed host leaves a record.
Status store_frontend_record(const std::filesystem::path& path, const FrontendRecord& record) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  if (!file.is_valid()) {
    return make_file_error("create", path.native());
  }
  std::string text =
      fmt::format("{} {} {} {:d} {} {}\n", record.pid, record.start_ticks, record.inflight_inode,
                  record.has_started_rings, record.guest_size_bytes, record.regions.size());
  for (const auto& [region, device, inode] : record.regions) {
    text += fmt::format("{} {} {} {} {} {}\n", region.guest_address, region.size_bytes,
                        region.frontend_address, region.file_offset, device, inode);
  }
  if (!record.export_label.empty()) {
    text += fmt::format("export {}\n", record.export_label);
  }
  if (record.user_id) {
    text += fmt::format("user {}\n", *record.user_id);
  }
  return write_contents(file.get(), path, text);
}

}  // namespace twinblk::vhost_user
