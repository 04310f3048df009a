// A flat FUSE file system in memory, with a volatile write cache and injected faults.
// Usage: faulty_disk MOUNT_POINT SEED
//
// It answers each line of standard input with the number of faults so far, and unmounts at the end
// of the input. tests/integration/faulty_disk.py documents the commands.

#define FUSE_USE_VERSION 34
#include <fcntl.h>
#include <fuse_lowlevel.h>
#include <poll.h>
#include <unistd.h>

#include <functional>
#include <iostream>
#include <set>
#include <sstream>
#include <utility>
#include <vector>

#include "volatile_file.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kSectorBytes = VolatileFile::kSectorBytes;
constexpr std::uint64_t kCapacityBytes = std::uint64_t{1} << 50;

struct File {
  VolatileFile contents;
  std::set<std::uint64_t> unreadable_sectors;
};

struct Disk {
  std::map<fuse_ino_t, File> files;
  std::map<std::string, fuse_ino_t> names;
  std::map<std::string, fuse_ino_t> durable_names;
  std::map<std::string, int> error_numbers;  // By operation. Zero holds the operation.
  std::vector<std::function<void()>> held_operations;
  std::mt19937_64 generator;
  std::uint64_t fault_count = 0;
  bool ignores_syncs = false;
} disk;

void start_operation(fuse_req_t request, const std::string& operation,
                     const std::function<void()>& execute) {
  const auto fault = disk.error_numbers.find(operation);
  if (fault == disk.error_numbers.end()) {
    execute();
    return;
  }
  ++disk.fault_count;
  if (fault->second != 0) {
    fuse_reply_err(request, fault->second);
  } else {
    disk.held_operations.emplace_back([=] { start_operation(request, operation, execute); });
  }
}

fuse_entry_param make_entry(fuse_ino_t inode) {
  fuse_entry_param entry{.ino = inode};
  entry.attr.st_ino = inode;
  entry.attr.st_nlink = 1;
  entry.attr.st_blksize = VolatileFile::kPageBytes;
  entry.attr.st_mode = inode == FUSE_ROOT_ID ? S_IFDIR | 0700 : S_IFREG | 0600;
  if (inode != FUSE_ROOT_ID) {
    const VolatileFile& contents = disk.files[inode].contents;
    entry.attr.st_size = static_cast<off_t>(contents.get_size_bytes());
    entry.attr.st_blocks = static_cast<blkcnt_t>(contents.get_allocated_bytes() / kSectorBytes);
  }
  return entry;
}

void handle_init(void*, fuse_conn_info* connection) {
  connection->max_background = connection->congestion_threshold = 4096;
  connection->want &= ~unsigned{FUSE_CAP_ATOMIC_O_TRUNC | FUSE_CAP_SPLICE_READ};
}

void handle_lookup(fuse_req_t request, fuse_ino_t, const char* name) {
  if (!disk.names.contains(name)) {
    fuse_reply_err(request, ENOENT);
    return;
  }
  const fuse_entry_param entry = make_entry(disk.names[name]);
  fuse_reply_entry(request, &entry);
}

void handle_getattr(fuse_req_t request, fuse_ino_t inode, fuse_file_info*) {
  const fuse_entry_param entry = make_entry(inode);
  fuse_reply_attr(request, &entry.attr, 0);
}

void handle_setattr(fuse_req_t request, fuse_ino_t inode, struct stat* attributes, int mask,
                    fuse_file_info* info) {
  if ((mask & FUSE_SET_ATTR_SIZE) != 0) {
    disk.files[inode].contents.resize_file(static_cast<std::uint64_t>(attributes->st_size));
  }
  handle_getattr(request, inode, info);
}

void handle_open(fuse_req_t request, fuse_ino_t, fuse_file_info* info) {
  info->direct_io = 1;
  fuse_reply_open(request, info);
}

void handle_create(fuse_req_t request, fuse_ino_t, const char* name, mode_t, fuse_file_info* info) {
  const fuse_entry_param entry = make_entry(FUSE_ROOT_ID + 1 + disk.files.size());
  disk.names[name] = entry.ino;
  info->direct_io = 1;
  fuse_reply_create(request, &entry, info);
}

void handle_unlink(fuse_req_t request, fuse_ino_t, const char* name) {
  fuse_reply_err(request, disk.names.erase(name) != 0 ? 0 : ENOENT);
}

void handle_rename(fuse_req_t request, fuse_ino_t, const char* name, fuse_ino_t,
                   const char* new_name, unsigned) {
  disk.names[new_name] = disk.names.extract(name).mapped();
  fuse_reply_err(request, 0);
}

void handle_readdir(fuse_req_t request, fuse_ino_t, std::size_t size_bytes, off_t index,
                    fuse_file_info*) {
  std::string buffer(size_bytes, '\0');
  std::size_t used_bytes = 0;
  if (index < std::ssize(disk.names)) {
    const auto& [name, inode] = *std::next(disk.names.begin(), index);
    const fuse_entry_param entry = make_entry(inode);
    used_bytes =
        fuse_add_direntry(request, buffer.data(), size_bytes, name.c_str(), &entry.attr, index + 1);
  }
  fuse_reply_buf(request, buffer.data(), used_bytes);
}

void handle_statfs(fuse_req_t request, fuse_ino_t) {
  struct statvfs values{};
  values.f_bsize = values.f_frsize = VolatileFile::kPageBytes;
  values.f_blocks = values.f_bfree = values.f_bavail = kCapacityBytes / VolatileFile::kPageBytes;
  values.f_namemax = 255;
  fuse_reply_statfs(request, &values);
}

void handle_read(fuse_req_t request, fuse_ino_t inode, std::size_t size_bytes, off_t file_offset,
                 fuse_file_info*) {
  const auto offset = static_cast<std::uint64_t>(file_offset);
  start_operation(request, "read", [=] {
    const File& file = disk.files[inode];
    const auto sector = file.unreadable_sectors.lower_bound(offset / kSectorBytes);
    if (sector != file.unreadable_sectors.end() && *sector * kSectorBytes < offset + size_bytes) {
      ++disk.fault_count;
      fuse_reply_err(request, EIO);
      return;
    }
    const std::string data = file.contents.read_bytes(offset, size_bytes);
    fuse_reply_buf(request, data.data(), data.size());
  });
}

void handle_write(fuse_req_t request, fuse_ino_t inode, const char* buffer, std::size_t size_bytes,
                  off_t file_offset, fuse_file_info* info) {
  const bool is_synced = (info->flags & O_DSYNC) != 0;
  const auto offset = static_cast<std::uint64_t>(file_offset);
  start_operation(request, "write", [=, data = std::string(buffer, size_bytes)] {
    auto& [contents, sectors] = disk.files[inode];
    contents.write_bytes(offset, data, is_synced && !disk.ignores_syncs);
    sectors.erase(sectors.lower_bound(offset / kSectorBytes),
                  sectors.lower_bound((offset + size_bytes) / kSectorBytes));
    fuse_reply_write(request, size_bytes);
  });
}

void handle_fsync(fuse_req_t request, fuse_ino_t inode, int, fuse_file_info*) {
  start_operation(request, "sync", [=] {
    if (inode == FUSE_ROOT_ID) {
      disk.durable_names = disk.names;
    } else if (!disk.ignores_syncs) {
      disk.files[inode].contents.sync_file();
    }
    fuse_reply_err(request, 0);
  });
}

void handle_fallocate(fuse_req_t request, fuse_ino_t inode, int mode, off_t file_offset,
                      off_t length, fuse_file_info*) {
  const auto offset = static_cast<std::uint64_t>(file_offset);
  const auto size_bytes = static_cast<std::uint64_t>(length);
  start_operation(request, "fallocate", [=] {
    VolatileFile& contents = disk.files[inode].contents;
    if ((mode & (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE)) != 0) {
      contents.punch_hole(offset, size_bytes);
    }
    if ((mode & FALLOC_FL_KEEP_SIZE) == 0) {
      contents.resize_file(std::max(contents.get_size_bytes(), offset + size_bytes));
    }
    fuse_reply_err(request, 0);
  });
}

// Returns false if `line` is not a valid command.
bool run_command(const std::string& line) {
  std::istringstream input(line);
  std::string command;
  std::string name;
  input >> command;
  if (command == "fail") {
    int error_number = 0;
    input >> error_number;
    disk.error_numbers.clear();
    while (input >> name) {
      disk.error_numbers[name] = error_number;
    }
    for (const auto& restart_operation : std::exchange(disk.held_operations, {})) {
      restart_operation();
    }
    return true;
  }
  if (double probability = 0; command == "lose_power" && input >> probability) {
    disk.names = disk.durable_names;
    for (auto& [inode, file] : disk.files) {
      file.contents.lose_power(probability, disk.generator);
    }
    return true;
  }
  if (std::uint64_t offset = 0; command == "damage" && input >> name >> offset) {
    disk.files[disk.names.at(name)].unreadable_sectors.insert(offset / kSectorBytes);
    return true;
  }
  disk.ignores_syncs |= command == "ignore_syncs";
  return command == "ignore_syncs" || command == "status";
}

int serve_disk(fuse_session* session) {
  fuse_buf buffer{};
  std::array descriptors{pollfd{STDIN_FILENO, POLLIN}, pollfd{fuse_session_fd(session), POLLIN}};
  // The kernel withdraws the request of a killed process, so a read may find none.
  fcntl(fuse_session_fd(session), F_SETFL, O_NONBLOCK);
  while (fuse_session_exited(session) == 0) {
    poll(descriptors.data(), descriptors.size(), -1);
    if (descriptors[0].revents != 0) {
      std::string line;
      if (!std::getline(std::cin, line) || !run_command(line)) {
        break;
      }
      std::cout << disk.fault_count << '\n' << std::flush;
    }
    if (descriptors[1].revents != 0 && fuse_session_receive_buf(session, &buffer) > 0) {
      fuse_session_process_buf(session, &buffer);
    }
  }
  fuse_session_unmount(session);
  return std::cin.eof() ? 0 : 1;
}

}  // namespace
}  // namespace twinblk

int main(int argument_count, char** arguments) {
  using namespace twinblk;
  if (argument_count != 3) {
    std::cerr << "Usage: faulty_disk MOUNT_POINT SEED\n";
    return 2;
  }
  disk.generator.seed(std::stoull(arguments[2]));
  const fuse_lowlevel_ops operations{
      .init = handle_init,
      .lookup = handle_lookup,
      .getattr = handle_getattr,
      .setattr = handle_setattr,
      .unlink = handle_unlink,
      .rename = handle_rename,
      .open = handle_open,
      .read = handle_read,
      .write = handle_write,
      .fsync = handle_fsync,
      .readdir = handle_readdir,
      .fsyncdir = handle_fsync,
      .statfs = handle_statfs,
      .create = handle_create,
      .fallocate = handle_fallocate,
  };
  fuse_args fuse_arguments = FUSE_ARGS_INIT(1, arguments);
  fuse_session* session =
      fuse_session_new(&fuse_arguments, &operations, sizeof operations, nullptr);
  fuse_opt_free_args(&fuse_arguments);
  if (session == nullptr || fuse_session_mount(session, arguments[1]) != 0) {
    return 1;
  }
  _exit(serve_disk(session));
}
