#include "manager/volumes/log_key_copier.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <utility>

#include "base/probe.h"
#include "manager/keys/root_keys.h"

namespace twinblk {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(500);
// The root may be lost, or lack the record's master key for long.
constexpr Duration kRetryInterval = std::chrono::seconds(5);
constexpr std::size_t kMaxStartCount = 32;  // In each poll.

bool needs_log_key(const proto::VolumeRecord& volume) {
  return volume.master_key_id() != volume.log_key().master_key_id() &&
         volume.root_commit_number() != 0 && !is_unverified(volume);
}

Future<Status> copy_log_key(ManagerContext& context, proto::VolumeRecord cached) {
  const Result<proto::Root> root =
      co_await read_volume_root(context, cached.id(), cached.root_group_id());
  CO_RETURN_IF_ERROR(root);
  const auto key = std::ranges::find(root->keys(), root->key_id(), &proto::WrappedKey::id);
  Result<proto::VolumeRecord> volume = co_await context.records.read_volume(cached.id());
  if (!volume.is_ok() || key == root->keys().end() || !needs_log_key(*volume) ||
      (key->id() == volume->log_key().id() &&
       key->rotation_count() <= volume->log_key().rotation_count())) {
    co_return volume.get_status();
  }
  COUNT_PROBE("manager.log_key_copied");
  *volume->mutable_log_key() = *key;
  volume = co_await context.records.write_record(make_volume_key(cached.id()), *volume);
  co_return volume.get_status();
}

// Completes when the next attempt is due.
Future<> attempt_copy(ManagerContext& context, proto::VolumeRecord volume) {
  const Status status = co_await copy_log_key(context, volume);
  if (status.get_code() != ErrorCode::kConflict) {
    spdlog::debug("volume={}: copying its key into its record: {}", volume.name(), status);
    co_await context.loop.sleep_for(kRetryInterval);
  }
}

}  // namespace

Future<> copy_log_keys_continuously(ManagerContext& context) {
  std::map<std::uint64_t, Future<>> attempts;  // By volume id.
  while (true) {
    co_await context.loop.sleep_for(kPollInterval);
    std::erase_if(attempts, [](const auto& entry) { return entry.second.is_ready(); });
    std::vector<proto::VolumeRecord> volumes;
    std::uint64_t candidate_count = 0;
    for (const auto& [volume_id, volume] : context.cache.get_work_set(needs_log_key)) {
      if (attempts.contains(volume_id)) {
        continue;
      }
      // A random sample, so that volumes whose attempts always fail do not exclude the others.
      if (++candidate_count <= kMaxStartCount) {
        volumes.push_back(*volume);
      } else if (const std::uint64_t index = context.loop.generate_random() % candidate_count;
                 index < kMaxStartCount) {
        volumes[index] = *volume;
      }
    }
    for (const proto::VolumeRecord& volume : volumes) {
      if (context.store.check_state().is_ok()) {
        attempts[volume.id()] = attempt_copy(context, volume);
      }
    }
  }
}

}  // namespace twinblk
