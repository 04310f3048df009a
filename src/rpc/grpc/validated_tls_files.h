#pragma once

#include "base/status.h"
#include "io/tls/tls_network.h"

namespace twinblk {

// Returns the paths of copies in memory of the files of `tls`. Until the process exits, a thread
// replaces the copies whenever the files have changed and are valid. gRPC must read only those,
// because it aborts the process if a file is empty.
Result<TlsOptions> follow_valid_tls_files(const TlsOptions& tls);

}  // namespace twinblk
