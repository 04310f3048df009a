#pragma once

#include <string>

#include "base/status.h"
#include "base/types.h"

namespace twinblk {

// Returns each IPv4 packet of the TUN device `device_name` after `delay`, with its two addresses
// exchanged. A connection to the device's peer address thus reaches the same port of this machine.
// The kernel divides the connections among the proxies of a device. It returns only an error.
Status run_delay_proxy(const std::string& device_name, Duration delay);

}  // namespace twinblk
