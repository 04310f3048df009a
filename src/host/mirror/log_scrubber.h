#pragma once

#include "host/log/write_log.h"
#include "io/loop/event_loop.h"

namespace twinblk {

// Repeatedly verifies the records that have been in `log` for 30 s or more, until the Future is
// destroyed. The log marks a bad one as damaged, and its lease holder then reports and rewrites it.
Future<> scrub_log(EventLoop& loop, WriteLog& log);

}  // namespace twinblk
