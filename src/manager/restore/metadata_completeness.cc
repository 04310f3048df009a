#include "manager/restore/metadata_completeness.h"

namespace twinblk {

Status require_complete_metadata(const ManagerContext& context) {
  if (const auto& keys = context.cache.get_unreadable_keys(); !keys.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "etcd key={} is unreadable, and may describe a volume or image; see `twinblk "
                      "status`",
                      keys.begin()->first);
  }
  if (context.store.get_history().generation.is_unverified()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the metadata was restored without a proof that it lists every volume. "
                      "Return the nodes' former state directories and run `twinblk metadata "
                      "restore`, or add --abandon-refusals if they are lost for good");
  }
  return {};
}

}  // namespace twinblk
