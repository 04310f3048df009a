#pragma once

#include <filesystem>
#include <memory>

#include "io/file_descriptor.h"
#include "io/uring_event_loop.h"
#include "metadata/journal_file.h"

namespace twinblk {

// Creates the directory if it is missing. Fails if a running node with another name uses it, since
// both would write the same journals. Closing the result releases it.
Result<FileDescriptor> lock_state_directory(const std::filesystem::path& directory,
                                            const std::string& node_name);

// Reads the file, which may be missing, and starts a thread that writes it. `loop` outlives the
// result.
Result<std::unique_ptr<JournalFile>> open_journal_file(UringEventLoop& loop,
                                                       std::filesystem::path path);

}  // namespace twinblk
