#pragma once

#include <algorithm>
#include <atomic>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "app/daemon/config/config.h"
#include "app/transfer/tracked_volume.h"
#include "backup/backup_reading.h"
#include "manager/api/admin_client.h"

namespace twinblk {

// The cluster as one long command uses it. Thread-safe.
class TransferSession {
 public:
  TransferSession(AdminClient client, TlsOptions tls, backup::Deadline deadline)
      : client_(std::move(client)), tls_(std::move(tls)), deadline_(std::move(deadline)) {}

  template <typename Response, typename Request>
  Result<Response> call_manager(const Request& request, Duration max_timeout = Duration::max()) {
    // The minimum lets a command that has timed out release what it holds.
    constexpr Duration kMinTimeout = std::chrono::seconds(2);
    const std::lock_guard lock(mutex_);
    return client_.call<Response>(
        request, std::clamp(std::min(get_remaining_time(), max_wait_), kMinTimeout, max_timeout));
  }
  Duration get_remaining_time() const { return deadline_.get_remaining_time(); }
  // Limits each call of a manager, and the time in which a transfer completes no request. Call it
  // before any other thread uses the session.
  void set_max_wait(Duration max_wait) { max_wait_ = max_wait; }
  Duration get_max_wait() const { return max_wait_; }
  // From this call on, the timeout restarts at each record_progress().
  void enable_progress_timeout() {
    has_progress_timeout_ = true;
    record_progress();
  }
  void record_progress() {
    if (has_progress_timeout_) {
      deadline_.restart_timeout();
    }
  }
  const TlsOptions& get_tls() const { return tls_; }

 private:
  std::mutex mutex_;
  AdminClient client_;
  TlsOptions tls_;
  backup::Deadline deadline_;
  Duration max_wait_ = Duration::max();
  std::atomic<bool> has_progress_timeout_ = false;
};

// Reads a snapshot or writes a staging volume through a host, and moves to another if that one
// fails or stalls. Its calls block, and may come from several threads. Each copies at most
// backup::kMaxPackBytes.
class TransferClient {
 public:
  // `snapshot_volume` is null for a staging volume, which cannot be renamed.
  TransferClient(TransferSession& session, admin::v1::OpenTransferRequest request,
                 TrackedVolume* snapshot_volume = nullptr);
  ~TransferClient();

  // Stores `cursor` unless it is lower, and returns the stored value. Other calls open on demand.
  Result<std::uint64_t> open_transfer(std::uint64_t cursor = 0);
  // A snapshot's transfer is renewed from its first use until this call or the destructor.
  void stop_renewals() { renewal_thread_ = {}; }
  Result<Buffer> read_extents(const std::vector<backup::VolumeExtent>& extents);
  // It omits blocks of zeroes, so those must not have been written with other data.
  Status write_extents(const std::vector<backup::DataExtent>& extents);

 private:
  class NetworkThread;
  using Route = std::shared_ptr<const admin::v1::OpenTransferResponse>;

  Result<admin::v1::OpenTransferResponse> call_open(admin::v1::OpenTransferRequest request,
                                                    Duration timeout);
  Status update_route();
  void avoid_host(const std::string& host);
  Result<Route> get_route(const Route& failed_route, bool is_host_suspect);
  void renew_periodically(const std::stop_token& stop_token);
  // True if no request has completed for the stall timeout since `start_time`.
  bool is_stalled(TimePoint start_time) const;
  template <typename Request>
  Result<Buffer> call_host(Request request, const Buffer& payload);

  TransferSession& session_;
  TrackedVolume* snapshot_volume_;
  std::mutex mutex_;  // Guards the next three. The threads are constant once there is a route.
  admin::v1::OpenTransferRequest request_;
  Route route_;
  std::vector<std::unique_ptr<NetworkThread>> threads_;
  std::atomic<std::size_t> call_count_ = 0;
  std::atomic<TimePoint> progress_time_{};
  // It doubles at each stall, so a volume that is merely slow completes a request in the end.
  std::atomic<Duration> stall_timeout_{std::chrono::seconds(15)};
  std::jthread renewal_thread_;
};

// Splits `extent` at the blocks that are wholly zeroes, and drops those.
std::vector<backup::DataExtent> find_nonzero_extents(backup::DataExtent extent);

}  // namespace twinblk
