#pragma once

#include "io/file_descriptor.h"

namespace twinblk::vhost_user {

// Increments a frontend's eventfd, unless `descriptor` is invalid. A write() would block if the
// frontend filled the counter and cleared O_NONBLOCK, which it shares with this process.
void signal_event(const FileDescriptor& descriptor);

}  // namespace twinblk::vhost_user
