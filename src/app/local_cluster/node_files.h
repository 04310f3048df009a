#pragma once

#include "app/local_cluster/cluster_state.h"
#include "base/status.h"

namespace twinblk {

// Creates the missing directories, certificates and configuration files. An existing configuration
// file is kept, with any changes by the operator.
Status create_cluster_files(const ClusterState& state);

// Removes the chunk backend's settings from the files of a cluster that an earlier release created.
// Every other line stays, comments included. It is safe to interrupt.
Status remove_obsolete_settings(ClusterState& state);

// Deletes the state, configuration and data, and keeps the logs.
void delete_cluster_files(const ClusterState& state);

// Deletes the socket directories of stopped hosts.
Status delete_socket_directories(const ClusterState& state);

}  // namespace twinblk
