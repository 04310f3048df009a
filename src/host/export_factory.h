#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/status.h"
#include "host/frontend/block_volume.h"

namespace twinblk {

// Determines the addresses of an export. It is the same after a restart of the host, and no later
// export of any volume has it (I24).
struct ExportName {
  std::string volume_name;
  std::string instance;  // See format_export_instance().
};

// A vhost-user guest that an earlier process of this host has served, and that still runs.
struct EarlierGuest {
  std::string socket_path;
  std::string instance;  // Of its export.
  // False after an earlier release. The export may be of another host with the same directory.
  bool is_host_known = true;
};

// Connects attached volumes to guests. A shard destroys an Export before its BlockVolume. Distinct
// names must give distinct socket paths.
class ExportFactory {
 public:
  virtual ~ExportFactory() = default;

  virtual Result<std::unique_ptr<Export>> create_export(const ExportName& name,
                                                        BlockVolume& volume) = 0;
  virtual std::string get_nbd_socket_path(const ExportName& name) const = 0;
  // Empty if the exports do not serve vhost-user.
  virtual std::string get_vhost_user_socket_path(const ExportName& /*name*/) const { return {}; }

  virtual std::vector<EarlierGuest> list_earlier_guests() const { return {}; }
  // True if the guest still runs, and nothing listens on its path.
  virtual bool is_guest_waiting(const EarlierGuest& /*guest*/) const { return false; }
  // Takes the guest's connection, and fails its requests until it leaves.
  virtual Future<> fail_guest_requests(EarlierGuest /*guest*/) { return Future<>::make_ready(); }
};

}  // namespace twinblk
