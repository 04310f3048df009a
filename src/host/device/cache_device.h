#pragma once

#include <cstdint>
#include <memory>

#include "base/synchronization.h"
#include "host/device/read_timeout_device.h"
#include "host/log/write_log.h"
#include "host/read_cache/read_cache.h"
#include "io/device/device.h"
#include "io/device/startup_device.h"
#include "io/loop/event_loop.h"

namespace twinblk {

// One shard's part of the cache device: the write log at its start and the read cache at its end.
// The boundary follows the amount of dirty data, so clean data uses what the log does not need.
class CacheDevice {
 public:
  // A device that hangs or cannot be read gives an object whose log is an error and whose cache is
  // empty.
  static Future<std::unique_ptr<CacheDevice>> open_device(
      EventLoop& loop, Device& device, const std::function<void()>& on_recovery = {},
      std::uint64_t incarnation = 0);

  CacheDevice(EventLoop& loop, std::unique_ptr<StartupDevice> device,
              Result<std::unique_ptr<WriteLog>> log);

  Result<WriteLog*> get_log() const;
  ReadCache& get_read_cache() { return *read_cache_; }
  Status get_read_cache_status() const { return read_cache_device_.get_hang_status(); }
  std::uint64_t get_size_bytes() const { return size_bytes_; }
  std::uint64_t get_log_limit_bytes() const { return limit_bytes_; }
  // The dirty data that budgets and repairs may add up to. The rest of the log's largest extent is
  // for records admitted under outdated budgets, and for relocation (I12).
  std::uint64_t get_dirty_limit_bytes() const;

  // Completes when the log's limit leaves room for `cost_bytes` more, or cannot rise further.
  Future<> reserve_space(std::uint64_t cost_bytes);

  // Ends the use of the read cache, and leaves its kept blocks for the next open_device().
  Future<> save_read_cache();

 private:
  Future<> load_read_cache();
  std::uint64_t compute_limit(std::uint64_t cost_bytes) const;
  void set_limit(std::uint64_t limit_bytes);
  Future<> move_boundary_continuously();

  EventLoop& loop_;
  std::unique_ptr<StartupDevice> device_;
  std::uint64_t size_bytes_;
  Result<std::unique_ptr<WriteLog>> log_;
  ReadTimeoutDevice read_cache_device_;
  std::unique_ptr<ReadCache> read_cache_;
  std::uint64_t limit_bytes_ = 0;
  std::uint64_t guaranteed_cost_bytes_ = 0;  // Under limit_bytes_.
  std::uint64_t peak_cost_bytes_ = 0;        // Since the limit was last considered for lowering.
  Condition growth_requested_;
  Condition limit_raised_;
  Future<> task_;
};

}  // namespace twinblk
