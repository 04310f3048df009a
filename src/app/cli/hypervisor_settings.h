#pragma once

#include <string>

#include "app/cli/command.h"

namespace twinblk {

// Prints `summary`, the addresses of a volume's export, and how QEMU and libvirt attach them.
Status print_hypervisor_settings(const Invocation& invocation, const std::string& summary,
                                 const std::string& volume_name, const std::string& nbd_uri,
                                 const std::string& vhost_user_socket);

}  // namespace twinblk
