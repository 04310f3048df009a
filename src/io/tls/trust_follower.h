#pragma once

#include "io/tls/tls_network.h"

namespace twinblk {

// Ends the process's node connections whose peer's certificate has expired, or whose authority has
// left the file of `options`. It blocks until the process exits.
void follow_peer_trust(const TlsOptions& options);

}  // namespace twinblk
