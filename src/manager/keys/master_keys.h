#pragma once

#include <cstdint>
#include <string>

#include "io/loop/event_loop.h"
#include "manager/keys/master_key_source.h"
#include "metadata/coalesced_read.h"
#include "proto/encryption.pb.h"

namespace twinblk {

// A manager's copy of the master keys. It keeps them while their source is unreadable. Its errors
// are kFailedPrecondition.
class MasterKeys {
 public:
  MasterKeys(EventLoop& loop, std::shared_ptr<MasterKeySource> source, std::string manager_name);

  const MasterKeySet& get_keys() const { return keys_; }
  const Status& get_load_status() const { return load_status_; }
  // Succeeds only if the source is readable now, so the active key does not exist in memory alone.
  Future<Status> reload_keys() { return reload_.request_read(); }
  // For a report: reads the source unless it just has, and waits only briefly for it.
  Future<> refresh_keys();
  // Reads the source only if this manager lacks the key.
  Future<Status> require_key(std::uint64_t master_key_id);

  // These two wrap with the active key, and require that a load has succeeded.
  proto::WrappedKey generate_volume_key();
  Future<Result<proto::WrappedKey>> rewrap_key(proto::WrappedKey key);
  Future<Result<VolumeSecret>> unwrap_key(proto::WrappedKey key);

 private:
  Future<Status> load_keys();
  Future<> reload_periodically();
  void store_secret(const VolumeSecret& secret, proto::WrappedKey& key) const;

  EventLoop& loop_;
  std::shared_ptr<MasterKeySource> source_;
  std::string manager_name_;
  MasterKeySet keys_;
  Status load_status_;
  TimePoint next_refresh_time_ = TimePoint::min();
  CoalescedRead reload_{[this] { return load_keys(); }};
  Future<> task_;
};

}  // namespace twinblk
