#pragma once

#include <filesystem>
#include <memory>

#include "io/file_descriptor.h"
#include "io/loop/uring_event_loop.h"
#include "metadata/replica/journal_file.h"

namespace twinblk {

struct StateDirectory {
  std::filesystem::path path;
  FileDescriptor lock;
};

// Creates and locks `directory`. If a node with another name has locked it, this one uses the
// subdirectory `node-NAME` from then on, so that each journal has one writer.
Result<StateDirectory> lock_state_directory(const std::filesystem::path& directory,
                                            const std::string& node_name);

// Reads the file, which may be missing, and starts a thread that writes it. `loop` outlives the
// result.
Result<std::unique_ptr<JournalFile>> open_journal_file(UringEventLoop& loop,
                                                       std::filesystem::path path);

}  // namespace twinblk
