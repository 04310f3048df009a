#pragma once

#include <string>

#include "base/future.h"
#include "base/status.h"

namespace twinblk {

// The file of a NodeJournal, used by one thread with one call at a time.
class JournalFile {
 public:
  virtual ~JournalFile() = default;

  // The contents when the file was opened; empty if it was missing. Call it once.
  virtual std::string take_contents() = 0;
  // These complete when the change is durable. A crash may tear an append, but not a replacement.
  virtual Future<Status> append_contents(std::string contents) = 0;
  virtual Future<Status> replace_contents(std::string contents) = 0;
};

}  // namespace twinblk
