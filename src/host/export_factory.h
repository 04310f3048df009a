#pragma once

#include <memory>
#include <string>

#include "base/status.h"
#include "host/frontend/block_volume.h"

namespace twinblk {

// Determines the addresses of an export. It is the same after a restart of the host, and no later
// export of any volume has it (I24).
struct ExportName {
  std::string volume_name;
  std::string instance;  // See format_export_instance().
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
};

}  // namespace twinblk
