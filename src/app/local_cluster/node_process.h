#pragma once

// A node's process holds a POSIX record lock on its lock file. The kernel reports the holder's pid
// and drops the lock at exit, so neither a reused pid nor a zombie is mistaken for the node.

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/types.h"

namespace twinblk {

// Returns the pid of the lock's holder. If that process is exiting, waits briefly for its end.
std::optional<pid_t> find_process(const std::filesystem::path& lock_path);

// Runs this executable in a new session, with its output appended to `log_path`. A `launcher` is
// a command, with an absolute path, that replaces itself with the command that follows it.
Result<pid_t> spawn_process(const std::vector<std::string>& arguments,
                            const std::filesystem::path& lock_path,
                            const std::filesystem::path& log_path,
                            std::vector<std::string> launcher = {});

// Returns how a child of this process ended, or nothing if it is running.
std::optional<std::string> poll_child_exit(pid_t pid);

// Sends SIGTERM, and SIGKILL after a few seconds. Returns when all holders have exited.
Status stop_processes(const std::vector<std::filesystem::path>& lock_paths, TimePoint deadline);

}  // namespace twinblk
