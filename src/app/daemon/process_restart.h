#pragma once

#include <functional>

#include "base/status.h"

namespace twinblk {

// Returns the result of `run_daemon`, unless a restart was requested. The program is then executed
// again, with the same process id and arguments.
Status run_restartable_daemon(const std::function<Status()>& run_daemon);

// Starts a planned stop that ends in a restart. A process that was itself restarted only logs an
// error, since a device that stalls at every start would otherwise keep stopping the guests.
// Thread-safe.
void restart_for_recovered_device();

}  // namespace twinblk
