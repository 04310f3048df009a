#pragma once

namespace twinblk {

// Applies the daemons' line format to the default logger.
void set_log_pattern();

// Lets a new thread write the default logger's lines to standard error, so that logging never
// blocks. Beyond a backlog of 4 MiB, all but audit lines are dropped and counted. A flush of the
// logger waits for the backlog only until that is a second old. No other thread may log during the
// call. With `should_reserve_space`, a log file has preallocated space that only audit lines use
// once its file system is full.
void start_log_thread(bool should_reserve_space = false);

// Flushes the logger, and returns false if a blocked or failing write has delayed a line for a
// second. Thread-safe. It requires start_log_thread().
bool flush_log();

}  // namespace twinblk
