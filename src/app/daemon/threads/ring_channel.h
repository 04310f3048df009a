#pragma once

#include <memory>

#include "io/loop/call_channel.h"
#include "io/loop/uring_event_loop.h"

namespace twinblk {

// Connects two running loops by a lock-free ring in each direction. While the receiving loop polls,
// a hand-off makes no system call; one that sleeps is woken. The worker may serve many channels.
// Create and destroy the result on the caller's thread. Destruction blocks until the worker has run
// the remaining tasks.
std::unique_ptr<CallChannel> create_ring_channel(UringEventLoop& caller_loop,
                                                 UringEventLoop& worker_loop);

}  // namespace twinblk
