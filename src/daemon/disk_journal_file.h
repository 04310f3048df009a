#pragma once

#include <filesystem>
#include <memory>

#include "io/uring_event_loop.h"
#include "metadata/journal_file.h"

namespace twinblk {

// Reads the file, which may be missing, and starts a thread that writes it. Fails if its directory
// cannot be created or written. `loop` outlives the result.
Result<std::unique_ptr<JournalFile>> open_journal_file(UringEventLoop& loop,
                                                       std::filesystem::path path);

}  // namespace twinblk
