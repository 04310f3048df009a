#include "manager/keys/master_keys.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/synchronization.h"

namespace twinblk {

MasterKeys::MasterKeys(EventLoop& loop, std::shared_ptr<MasterKeySource> source,
                       std::string manager_name)
    : loop_(loop),
      source_(std::move(source)),
      manager_name_(std::move(manager_name)),
      task_(reload_periodically()) {}

Future<> MasterKeys::reload_periodically() {
  constexpr Duration kReloadInterval = std::chrono::seconds(30);
  while (true) {
    std::ignore = co_await reload_keys();
    co_await loop_.sleep_for(kReloadInterval);
  }
}

Future<> MasterKeys::refresh_keys() {
  constexpr Duration kMinRefreshInterval = std::chrono::seconds(1);
  constexpr Duration kRefreshTimeout = std::chrono::milliseconds(300);
  if (loop_.get_time() >= next_refresh_time_) {
    next_refresh_time_ = loop_.get_time() + kMinRefreshInterval;
    std::ignore = co_await limit_duration(loop_, kRefreshTimeout, reload_keys());
  }
}

Future<Status> MasterKeys::load_keys() {
  Result<MasterKeySet> keys = co_await source_->load_keys();
  if (keys.is_ok()) {
    keys_ = *std::move(keys);
    load_status_ = {};
    co_return Status();
  }
  const Status error =
      make_error(ErrorCode::kFailedPrecondition, "manager {} cannot read the master key: {}",
                 manager_name_, keys.get_status().get_message());
  if (std::exchange(load_status_, error).is_ok()) {
    spdlog::warn("{}", error.get_message());
  }
  co_return error;
}

Future<Status> MasterKeys::require_key(std::uint64_t master_key_id) {
  if (!keys_.keys.contains(master_key_id)) {
    const Status status = co_await reload_keys();
    CO_RETURN_IF_ERROR(status);
  }
  if (!keys_.keys.contains(master_key_id)) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "manager {} lacks master key {}; no data is changed, so restore that key "
                         "from its backup",
                         manager_name_, format_master_key_id(master_key_id));
  }
  co_return Status();
}

void MasterKeys::store_secret(const VolumeSecret& secret, proto::WrappedKey& key) const {
  key.set_master_key_id(keys_.active_id);
  key.set_wrapped_bytes(wrap_secret(keys_.keys.at(keys_.active_id), secret));
}

proto::WrappedKey MasterKeys::generate_volume_key() {
  VolumeKey key;
  source_->generate_bytes(key.secret.bytes);
  while (key.id == 0) {
    source_->generate_bytes(std::as_writable_bytes(std::span(&key.id, 1)));
  }
  proto::WrappedKey wrapped;
  wrapped.set_id(key.id);
  store_secret(key.secret, wrapped);
  return wrapped;
}

Future<Result<proto::WrappedKey>> MasterKeys::rewrap_key(proto::WrappedKey key) {
  const Result<VolumeSecret> secret = co_await unwrap_key(key);
  CO_RETURN_IF_ERROR(secret);
  store_secret(*secret, key);
  key.set_rotation_count(key.rotation_count() + 1);
  co_return std::move(key);
}

Future<Result<VolumeSecret>> MasterKeys::unwrap_key(proto::WrappedKey key) {
  while (!keys_.keys.contains(key.master_key_id())) {
    const Status status = co_await require_key(key.master_key_id());
    CO_RETURN_IF_ERROR(status);
  }
  const std::optional<VolumeSecret> secret =
      unwrap_secret(keys_.keys.at(key.master_key_id()), key.wrapped_bytes());
  if (!secret) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "master key {} does not unwrap key_id={:x}",
                         format_master_key_id(key.master_key_id()), key.id());
  }
  co_return *secret;
}

}  // namespace twinblk
