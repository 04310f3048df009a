#pragma once

// QEMU before 9.1 stops following its socket for good if that closes while the device is stopped.
// It does recover from a close during a start of the device. So a child process holds the idle
// connections after the host has exited, and closes each when its frontend next starts the device.
//
// A close also makes QEMU discard the unread part of the dirty log, so its migration would omit
// pages that the host wrote. Such a connection is held until its rings stop or its logging ends.

#include "frontend/vhost_user/ring_table.h"

namespace twinblk::vhost_user {

// The main function of that process. It returns once the host has exited and it holds no
// connection.
void run_connection_holder();

// Shares one connection with that process, if there is one. The socket outlives this object.
class HeldConnection {
 public:
  explicit HeldConnection(int socket);
  HeldConnection(const HeldConnection&) = delete;
  HeldConnection& operator=(const HeldConnection&) = delete;
  // Leaves the connection to that process.
  ~HeldConnection();

  // An idle connection has a dirty log or no started ring, and its frontend awaits no reply.
  void set_idle(bool is_idle);
  // Set while the frontend awaits the reply to a kGetRingBase that this process has read.
  void set_ring_stopping(bool is_stopping) const;
  void set_ring_table(RingTable table);
  // The connection then ends with this object or this process.
  void disable_holding();

 private:
  int socket_;
  FileDescriptor table_file_;
  std::vector<std::shared_ptr<SharedMapping>> shared_files_;
  bool is_idle_ = false;
  bool is_disabled_ = false;
};

}  // namespace twinblk::vhost_user
