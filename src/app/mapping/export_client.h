#pragma once

#include <libnbd.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/status.h"
#include "io/machine.h"

namespace twinblk {

using NbdHandle = std::unique_ptr<nbd_handle, decltype(&nbd_close)>;

// Accepts only the URI of a Unix socket.
Result<NbdHandle> connect_to_export(const std::string& nbd_uri, TimePoint deadline);

// A blocking, thread-safe NBD client that waits for a restarting host. Each concurrent request has
// its own connection.
class ExportClient {
 public:
  // One thread at a time calls `has_export_ended`, while the socket accepts no connection.
  ExportClient(std::string nbd_uri, std::function<bool()> has_export_ended)
      : nbd_uri_(std::move(nbd_uri)), has_export_ended_(std::move(has_export_ended)) {}

  std::int64_t get_size_bytes() const { return size_bytes_; }
  Status refresh_size();

  // Repeats `request`, a libnbd call that ends at `end_offset`, until the host answers it or the
  // export has ended. Returns 0 or an errno value.
  int execute_request(std::int64_t end_offset, const std::function<int(nbd_handle*)>& request);

 private:
  Result<NbdHandle> acquire_connection(std::int64_t end_offset);
  void wait_before_reconnecting();

  const std::string nbd_uri_;
  const std::function<bool()> has_export_ended_;
  std::atomic<std::int64_t> size_bytes_ = 0;
  std::atomic<bool> has_ended_ = false;
  std::mutex query_mutex_;
  std::mutex connections_mutex_;
  std::vector<NbdHandle> idle_connections_;
};

}  // namespace twinblk
