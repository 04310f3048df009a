#pragma once

#include "io/event_loop.h"
#include "log/write_log.h"

namespace twinblk {

// Repeatedly verifies the records that have been in `log` for 30 s or more, until the Future is
// destroyed. The log marks a bad one as damaged, and its lease holder then reports and rewrites it.
Future<> scrub_log(EventLoop& loop, WriteLog& log);

}  // namespace twinblk
