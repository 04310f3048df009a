#include "host/volume/volume_keys.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "backend/api/extents.h"
#include "base/backoff.h"
#include "base/probe.h"
#include "proto/encryption.pb.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kSliceBlockCount = 16;
constexpr Backoff kRetryBackoff{20ms, 1s};
// It exceeds the manager's timeouts for the root and for the master keys.
constexpr Duration kCallTimeout = 5s;
// Limits the requests for a key that the root lacks.
constexpr Duration kMinFetchInterval = 100ms;

}  // namespace

void VolumeKeys::start_fetch() {
  if (!fetch_.is_pending()) {
    fetch_ = fetch_keys();
  }
}

void VolumeKeys::erase_keys() {
  fetch_ = {};
  fetch_error_ = {};
  ciphers_.clear();
}

std::shared_ptr<BlockCipher> VolumeKeys::find_cipher(std::uint32_t key_id) const {
  const auto cipher = ciphers_.find(key_id);
  return cipher != ciphers_.end() ? cipher->second : nullptr;
}

Future<> VolumeKeys::wait_for_key(std::uint32_t key_id) {
  while (!has_key(key_id)) {
    start_fetch();
    co_await fetched_.wait();
  }
}

Future<> VolumeKeys::fetch_keys() {
  if (next_fetch_time_ > loop_.get_time()) {
    co_await loop_.sleep_until(next_fetch_time_);
  }
  for (Backoff backoff = kRetryBackoff;;) {
    const Status status = co_await request_keys();
    const Status previous_error = std::exchange(fetch_error_, status);
    if (status.is_ok()) {
      break;
    }
    if (previous_error.is_ok()) {
      spdlog::warn("volume_id={}: cannot get its keys yet: {}", volume_id_, status);
    }
    co_await loop_.sleep_for(backoff.take_delay());
  }
  COUNT_PROBE("host.volume_keys_fetched");
  next_fetch_time_ = loop_.get_time() + kMinFetchInterval;
  fetched_.notify_all();
}

Future<Status> VolumeKeys::request_keys() {
  proto::GetVolumeKeysRequest request;
  request.set_volume_id(to_integer(volume_id_));
  auto response = co_await manager_.call<proto::GetVolumeKeysResponse>(request, kCallTimeout);
  CO_RETURN_IF_ERROR(response);
  for (auto& [key_id, bytes] : *response->mutable_keys()) {
    VolumeKey key{.id = key_id};
    if (key_id == 0 || bytes.size() != key.secret.bytes.size()) {
      co_return make_error(ErrorCode::kInvalidArgument, "key_id={:x} has size_bytes={}", key_id,
                           bytes.size());
    }
    std::memcpy(key.secret.bytes.data(), bytes.data(), bytes.size());
    explicit_bzero(bytes.data(), bytes.size());
    ciphers_.try_emplace(key_id, std::make_shared<BlockCipher>(key));
  }
  co_return Status();
}

void VolumeKeys::append_plaintext(BufferList& buffers, Extent& extent) {
  if (extent.data.key_id != 0) {
    extent.data.bytes = ciphers_.at(extent.data.key_id)
                            ->decrypt_buffer(extent.range.first, std::move(extent.data.bytes));
  }
  append_extent(buffers, extent);
}

// A small read completes without a coroutine frame.
Future<Result<BufferList>> VolumeKeys::decrypt_extents(Result<std::vector<Extent>> extents) {
  if (!extents.is_ok()) {
    return Future<Result<BufferList>>::make_ready(extents.get_status());
  }
  std::uint64_t block_count = 0;
  for (const Extent& extent : *extents) {
    block_count += extent.data.key_id != 0 ? extent.range.count : 0;
    if (block_count > kSliceBlockCount || !has_key(extent.data.key_id)) {
      return decrypt_in_slices(*std::move(extents));
    }
  }
  BufferList buffers;
  buffers.reserve(extents->size());
  for (Extent& extent : *extents) {
    append_plaintext(buffers, extent);
  }
  return Future<Result<BufferList>>::make_ready(std::move(buffers));
}

Future<Result<BufferList>> VolumeKeys::decrypt_in_slices(std::vector<Extent> extents) {
  BufferList buffers;
  std::uint64_t block_count = 0;
  for (Extent& extent : extents) {
    if (extent.data.key_id == 0) {
      append_extent(buffers, extent);
      continue;
    }
    std::shared_ptr<BlockCipher> cipher;
    while (!(cipher = find_cipher(extent.data.key_id))) {
      co_await wait_for_key(extent.data.key_id);
    }
    const Buffer input = std::move(extent.data.bytes);
    Buffer output = reuse_or_allocate(input);
    for (std::uint64_t index = 0; index < extent.range.count; ++index) {
      if (++block_count % kSliceBlockCount == 0) {
        co_await loop_.yield_to_small_requests();
      }
      cipher->decrypt_blocks(extent.range.first + index,
                             input.get_bytes().subspan(index * kBlockSize, kBlockSize),
                             output.get_mutable_bytes().subspan(index * kBlockSize, kBlockSize));
    }
    buffers.push_back(std::move(output));
  }
  co_return std::move(buffers);
}

}  // namespace twinblk
