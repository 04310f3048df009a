#pragma once

#include <sys/types.h>

#include <functional>
#include <optional>
#include <set>

#include "base/future.h"
#include "base/synchronization.h"
#include "host/frontend/block_volume.h"
#include "host/frontend/overwrite_tracker.h"
#include "io/file_descriptor.h"

namespace twinblk {

// Keeps I11 among the NBD and vhost-user connections of one export: once a peer has closed its
// sending side, each of its modifications finishes or is dropped before a request of another
// connection that overlaps it begins.
class ConnectionGroup {
 public:
  // Destruction removes it from the group.
  class Connection : public internal::ListHook {
   public:
    // Returns true once the peer has closed its sending side, even if requests are still unread.
    virtual bool poll_hangup() = 0;
    // Called after that, before another connection's request for `range`. It drops at least the
    // unadmitted modifications that overlap `range`, including those that it reads later. It
    // returns true while an admitted one remains, and then calls notify_progress() when that ends.
    // It removes no connection from the group.
    virtual bool abandon_modifications(ByteRange range) = 0;

   protected:
    ~Connection() = default;

   private:
    friend class ConnectionGroup;
    int socket_ = -1;
    std::optional<uid_t> unprivileged_user_id_;
  };

  // Call it before serving a new connection. It refuses an unprivileged user while another one is
  // connected. A connection of root or of this process's user excludes nobody, because after a
  // restart it can precede that of the volume's VM.
  Status admit_peer(int socket);
  // `get_user_id` returns the user of a VM that has not returned since the host restarted. That VM
  // counts as connected.
  void set_absent_user_source(std::function<std::optional<uid_t>()> get_user_id) {
    get_absent_user_id_ = std::move(get_user_id);
  }
  // For a connection that an earlier process has admitted. It shuts down those of the other
  // unprivileged users, whom this process has admitted without knowing of it.
  void adopt_peer(int socket);
  // `socket` is the connection's descriptor, or -1.
  void add_connection(Connection& connection, int socket);
  void add_closed_connection(Connection& connection);

  // Call it after the request has been received. `range` is empty if it accesses no data. After
  // false, call it again after wait_for_progress(). A sole connection makes no system call.
  bool may_start_request(const Connection& requester, ByteRange range) {
    return may_access_range(range, &requester);
  }
  // `requester` is null for a request that no connection of this export has sent.
  bool may_access_range(ByteRange range, const Connection* requester);
  bool has_started_request() const { return has_started_request_; }

  OverwriteTracker& get_overwrites() { return overwrites_; }

  Future<> wait_for_progress() { return progress_.wait(); }
  void notify_progress() { progress_.notify_all(); }

 private:
  void detect_hangups();

  internal::IntrusiveList<Connection> open_connections_;
  internal::IntrusiveList<Connection> closed_connections_;
  std::function<std::optional<uid_t>()> get_absent_user_id_;
  std::set<uid_t> adopted_user_ids_;
  // Reports only hangups, so that a request need not poll each connection.
  FileDescriptor epoll_;
  bool has_unwatched_connection_ = false;
  bool has_started_request_ = false;
  Condition progress_;
  OverwriteTracker overwrites_;
};

}  // namespace twinblk
