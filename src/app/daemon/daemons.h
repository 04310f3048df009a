#pragma once

// Each function runs a node in this process until SIGTERM or SIGINT, and logs to standard error.

#include "app/daemon/config/config.h"
#include "base/status.h"

namespace twinblk {

Status run_host_daemon(const HostConfig& config);
Status run_storage_daemon(const StorageConfig& config);
Status run_manager_daemon(const ManagerConfig& config);
// Replaces this process by etcd.
Status run_etcd_daemon(const EtcdMemberOptions& options);

// Raises the soft limit on open files to the hard limit.
void raise_file_limit();

}  // namespace twinblk
