#pragma once

// A close of its socket makes QEMU discard its dirty log, and some versions never recover from one.
// So a child process of the host has a copy of each connection's socket and settings. It serves the
// connection from the host's end until the next host process takes it.

namespace twinblk::vhost_user {

// The main function of that process. It returns once the host has exited and it holds no
// connection.
void run_connection_holder();

}  // namespace twinblk::vhost_user
