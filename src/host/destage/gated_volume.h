#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "backend/api/backend.h"
#include "base/synchronization.h"

namespace twinblk {

// Forwards to a BackendVolume, and lets an image copy delay the writes.
class GatedVolume final : public BackendVolume {
 public:
  // Completes when the ranges may be overwritten.
  using Gate = std::function<Future<>(std::vector<BlockRange>)>;

  explicit GatedVolume(std::unique_ptr<BackendVolume> backend) : backend_(std::move(backend)) {}

  // From now on no write starts before it has passed `gate`, which may be null.
  void set_gate(Gate gate);
  // Completes when every write that has started has completed.
  Future<> wait_for_started_writes();

  Future<Status> write(std::vector<Extent> extents) override;
  Future<Result<std::vector<Extent>>> read(BlockRange range) override {
    return backend_->read(range);
  }
  Future<Result<std::vector<BlockRange>>> find_allocated_ranges(BlockRange range) override {
    return backend_->find_allocated_ranges(range);
  }
  void set_rate(const VolumeRate& rate) override { backend_->set_rate(rate); }
  Future<BackendThrottling> wait_for_throttling() override {
    return backend_->wait_for_throttling();
  }

 private:
  std::unique_ptr<BackendVolume> backend_;
  Gate gate_;
  std::uint64_t gate_number_ = 0;
  // A failed write stays counted, since it may still take effect. One that found no space does not:
  // its blocks stay dirty until a later batch, which has a higher version, covers them.
  int started_write_count_ = 0;
  Condition write_completed_;
  Semaphore write_order_{1};
};

}  // namespace twinblk
