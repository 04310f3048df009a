#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/status.h"
#include "io/loop/uring_event_loop.h"
#include "io/tls/tls_network.h"
#include "manager/manager.h"

namespace twinblk {

// Serves proto/admin.proto to clients whose certificate has the role "admin". Create and destroy it
// on the thread of the manager's loop. Destruction cancels the calls in progress.
class AdminServer {
 public:
  virtual ~AdminServer() = default;
};

// Returns false if lines of the process's log stay unwritten. Any thread may call it.
using LogFlush = std::function<bool()>;

// The manager's status, with a problem while it runs no command because of its log.
Future<Result<admin::v1::ClusterStatus>> get_status_with_log_state(
    Manager& manager, admin::v1::GetStatusRequest request, Duration timeout, LogFlush flush_log);

// `listen_address` is HOST:PORT. The certificate must have the manager's name as a DNS alternative
// name. `loop` and `manager` outlive the result.
Result<std::unique_ptr<AdminServer>> start_admin_server(
    UringEventLoop& loop, Manager& manager, const std::string& listen_address,
    const TlsOptions& tls, LogFlush flush_log = [] { return true; });

}  // namespace twinblk
