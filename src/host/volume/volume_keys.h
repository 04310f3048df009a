#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "backend/api/backend.h"
#include "base/synchronization.h"
#include "crypto/cipher.h"
#include "metadata/manager_client.h"

namespace twinblk {

// The keys of one exported volume or snapshot. They come from a manager, and exist only in memory.
// It outlives its Futures.
class VolumeKeys {
 public:
  VolumeKeys(EventLoop& loop, ManagerClient& manager, VolumeId volume_id)
      : loop_(loop), manager_(manager), volume_id_(volume_id) {}

  // Starts to request the keys until a manager returns them, unless that is in progress.
  void start_fetch();
  void erase_keys();
  // Why the request in progress has not succeeded so far.
  const Status& get_fetch_error() const { return fetch_error_; }

  // The id zero needs no key.
  bool has_key(std::uint32_t key_id) const { return key_id == 0 || ciphers_.contains(key_id); }
  std::shared_ptr<BlockCipher> find_cipher(std::uint32_t key_id) const;
  // Fetches the keys if necessary.
  Future<> wait_for_key(std::uint32_t key_id);

  // Returns the plaintext of `extents`, and waits for any key that is missing.
  Future<Result<BufferList>> decrypt_extents(Result<std::vector<Extent>> extents);
  // The same for one extent, whose key is present.
  void append_plaintext(BufferList& buffers, Extent& extent);

 private:
  Future<> fetch_keys();
  Future<Status> request_keys();
  Future<Result<BufferList>> decrypt_in_slices(std::vector<Extent> extents);

  EventLoop& loop_;
  ManagerClient& manager_;
  VolumeId volume_id_;
  std::map<std::uint32_t, std::shared_ptr<BlockCipher>> ciphers_;
  Status fetch_error_;
  TimePoint next_fetch_time_ = TimePoint::min();
  Condition fetched_;
  Future<> fetch_;
};

}  // namespace twinblk
