#pragma once

#include <memory>

#include "backend/api/backend.h"
#include "backend/api/group_directory.h"
#include "backend/api/stripe_store.h"
#include "io/loop/event_loop.h"
#include "rpc/rpc_client.h"

namespace twinblk::qos {
class LinkMonitor;
}

namespace twinblk::stripe {

class StorePacer;
struct StripeClientContext;

// A StripeStore whose requests are paced with its volume (B12).
class PacedStripeStore : public StripeStore {
 public:
  // As in BackendVolume.
  virtual void set_rate(const VolumeRate& rate) = 0;
  virtual Future<BackendThrottling> wait_for_throttling() = 0;
  // The caller tells it what the guest pays for.
  virtual StorePacer& get_pacer() = 0;
  // The loop for the volume's background work.
  virtual EventLoop& get_loop() = 0;
};

// One thread's client of the storage servers. Its stores share what it learns about the drives, and
// its limits on memory. The arguments outlive it, and it outlives its stores.
class StripeClient {
 public:
  StripeClient(EventLoop& loop, RpcClient& rpc_client, GroupDirectory& groups);
  StripeClient(const StripeClient&) = delete;
  StripeClient& operator=(const StripeClient&) = delete;
  ~StripeClient();

  // Divides the thread's time among the stores by their paid rates. Call it before opening one.
  void enable_slice_scheduler();
  // Applies the price of the host's link to the stores. `link` may be null, and outlives them.
  void set_link(qos::LinkMonitor* link);

  // It sends nothing. With epoch zero the store is read-only. On a host, the caller obtains the
  // volume's capability. The caller also starts the directory, with read_current_groups().
  std::unique_ptr<PacedStripeStore> open_store(VolumeId volume_id, Epoch epoch);
  // A read-only store that shares the pacer of `payer`. If this client has no store of that
  // volume's lease, the pacer has the rate of `payer`. It is cheap enough to open for each read.
  std::unique_ptr<PacedStripeStore> open_store_for_payer(VolumeId volume_id, ReadPayer payer);

 private:
  std::unique_ptr<StripeClientContext> context_;
};

}  // namespace twinblk::stripe
