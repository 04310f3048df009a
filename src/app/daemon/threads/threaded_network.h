#pragma once

#include <memory>

#include "io/loop/uring_event_loop.h"
#include "io/net/network.h"
#include "io/tls/tls_network.h"

namespace twinblk {

// Returns a Network for the thread of `loop` whose outgoing connections run on a new thread, so
// that their encryption and system calls take none of the caller's time. Each transfer costs a
// wakeup, so it suits only pipelined bulk data. It cannot listen, and it outlives its streams.
Future<Result<std::unique_ptr<Network>>> create_threaded_network(UringEventLoop& loop,
                                                                 TlsOptions options);

}  // namespace twinblk
