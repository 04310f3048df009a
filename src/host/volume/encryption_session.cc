#include "host/volume/encryption_session.h"

#include <algorithm>

namespace twinblk {
namespace {

constexpr Duration kCountRetryInterval = std::chrono::milliseconds(200);

}  // namespace

EncryptionSession::EncryptionSession(LeaseScope& scope, CommitQueue& commit_queue,
                                     CommittingVolume& volume, const RootState& root,
                                     const std::optional<RootState>& current_root,
                                     Sequence recovered_sequence)
    : scope_(scope),
      commit_queue_(commit_queue),
      volume_(volume),
      root_(current_root),
      initial_key_id_(root.key_id),
      last_plaintext_sequence_(recovered_sequence),
      task_(follow_root()) {}

Future<> EncryptionSession::follow_root() {
  std::uint32_t key_id = initial_key_id_;
  while (key_id == 0) {
    co_await scope_.metadata.wait_for_change();
    key_id = root_ ? root_->key_id : 0;
  }
  VolumeKeys& keys = scope_.metadata.get_keys();
  co_await keys.wait_for_key(key_id);
  commit_queue_.set_cipher(keys.find_cipher(key_id));
  commit_queue_.notify_progress();
  scope_.metadata.notify_changed();
  volume_.encrypt_plaintext_stripes(commit_queue_.get_cipher()->get_key());
  for (RootVersion counted_version;;) {
    while (!root_ || root_->version == counted_version) {
      co_await scope_.metadata.wait_for_change();
    }
    counted_version = root_->version;
    const Sequence sequence = root_->destaged_sequence;
    plaintext_bytes_ = co_await volume_.count_plaintext_bytes();
    counted_sequence_ = sequence;
    if (!plaintext_bytes_) {
      // The map is still being loaded, and an idle volume commits no other version.
      co_await scope_.context.loop.sleep_for(kCountRetryInterval);
      counted_version = {};
    }
  }
}

std::string EncryptionSession::describe_problem() const {
  const Status& error = scope_.metadata.get_keys().get_fetch_error();
  return fmt::format("I/O waits for the volume's key: {}",
                     error.is_ok() ? "no manager has answered" : error.get_message());
}

bool EncryptionSession::has_uncommitted_plaintext() const {
  return initial_key_id_ == 0 &&
         std::ranges::any_of(commit_queue_.get_entries(), [](const CommitQueue::Entry& entry) {
           return entry.data.key_id == 0 && !entry.header.is_zero;
         });
}

void EncryptionSession::fill_report(proto::VolumeReport& report) const {
  report.set_is_encrypting_writes(commit_queue_.get_cipher() != nullptr);
  if (plaintext_bytes_ && counted_sequence_ >= last_plaintext_sequence_ && !root_->legacy_layer &&
      !has_uncommitted_plaintext()) {
    report.set_plaintext_bytes(*plaintext_bytes_);
  }
}

}  // namespace twinblk
