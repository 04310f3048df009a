#include "host/volume/encryption_session.h"

namespace twinblk {

EncryptionSession::EncryptionSession(LeaseScope& scope, CommitQueue& commit_queue,
                                     CommittingVolume& volume, const RootState& root,
                                     const std::optional<RootState>& current_root)
    : scope_(scope),
      commit_queue_(commit_queue),
      volume_(volume),
      root_(current_root),
      initial_key_id_(root.key_id),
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
  }
}

std::string EncryptionSession::describe_problem() const {
  const Status& error = scope_.metadata.get_keys().get_fetch_error();
  return fmt::format("I/O waits for the volume's key: {}",
                     error.is_ok() ? "no manager has answered" : error.get_message());
}

void EncryptionSession::fill_report(proto::VolumeReport& report) const {
  if (plaintext_bytes_ && counted_sequence_ >= last_plaintext_sequence_ && !root_->legacy_layer) {
    report.set_plaintext_bytes(*plaintext_bytes_);
  }
}

}  // namespace twinblk
