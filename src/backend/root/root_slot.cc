#include "backend/root/root_slot.h"

#include "backend/api/root_register.h"
#include "base/probe.h"

namespace twinblk::stripe {

Status validate_slot(const proto::RootSlot& slot) {
  if (slot.volume_id() == 0 || slot.root_epoch() > slot.fence_epoch() ||
      has_root(slot) == slot.root().empty() || (!has_root(slot) && slot.root_epoch() != 0) ||
      slot.root().size() > kMaxRootBytes) {
    return make_error(ErrorCode::kCorruption,
                      "invalid root slot: volume_id={} fence_epoch={} root_epoch={} "
                      "root_commit_number={} root_bytes={} (at most {})",
                      slot.volume_id(), slot.fence_epoch(), slot.root_epoch(),
                      slot.root_commit_number(), slot.root().size(), kMaxRootBytes);
  }
  return {};
}

void merge_slot(proto::RootSlot& slot, const proto::RootSlot& other) {
  slot.set_volume_id(other.volume_id());
  if (other.fence_epoch() > slot.fence_epoch()) {
    slot.set_fence_epoch(other.fence_epoch());
    slot.set_fence_writer_id(other.fence_writer_id());
  } else if (other.fence_epoch() == slot.fence_epoch() &&
             other.fence_writer_id() != slot.fence_writer_id()) {
    COUNT_PROBE("stripe_root.rival_fences_cancelled");
    slot.set_fence_writer_id(0);
  }
  if (get_root_version(other) > get_root_version(slot)) {
    slot.set_root_epoch(other.root_epoch());
    slot.set_root_commit_number(other.root_commit_number());
    slot.set_root(other.root());
  }
}

Status apply_update(proto::RootSlot& slot, const proto::UpdateRootRequest& request) {
  proto::RootSlot update;
  update.set_volume_id(request.volume_id());
  update.set_fence_epoch(request.lease_epoch());
  update.set_fence_writer_id(request.writer_id());
  update.set_root_epoch(request.commit_number() != 0 ? request.lease_epoch() : 0);
  update.set_root_commit_number(request.commit_number());
  update.set_root(request.root());
  if (const Status status = validate_slot(update); !status.is_ok()) {
    return {ErrorCode::kInvalidArgument, std::string(status.get_message())};
  }
  const bool is_creation = request.lease_epoch() == 0;
  if (is_creation != (request.writer_id() == 0) || (is_creation && request.commit_number() != 1)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "volume_id={}: lease_epoch={} does not match writer_id={:x} and "
                      "commit_number={}",
                      request.volume_id(), request.lease_epoch(), request.writer_id(),
                      request.commit_number());
  }
  if (lacks_predecessor(slot, request)) {
    return {};
  }
  if (is_creation || request.lease_epoch() > slot.fence_epoch() || has_fence(slot, request)) {
    merge_slot(slot, update);
  }
  return {};
}

Result<proto::Root> decode_root(const proto::RootSlot& slot) {
  proto::Root root;
  const bool is_parsed = root.ParseFromString(slot.root());
  if (is_parsed && root.format_version() > kRootFormatVersion) {
    return make_error(ErrorCode::kUnsupported,
                      "volume_id={}: the root has format_version={}, expected {}; run the version "
                      "of twinblk that wrote it",
                      slot.volume_id(), root.format_version(), kRootFormatVersion);
  }
  if (!is_parsed || root.format_version() == 0 || root.volume_id() != slot.volume_id() ||
      get_root_version(root) != get_root_version(slot)) {
    return make_error(ErrorCode::kCorruption,
                      "volume_id={}: the root with epoch={} commit_number={} is invalid",
                      slot.volume_id(), slot.root_epoch(), slot.root_commit_number());
  }
  return root;
}

}  // namespace twinblk::stripe
