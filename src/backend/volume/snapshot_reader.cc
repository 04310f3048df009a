#include "backend/volume/snapshot_reader.h"

namespace twinblk::stripe {

Future<Result<std::unique_ptr<SnapshotReader>>> open_snapshot_reader(
    EventLoop& /*loop*/, StripeStore& /*store*/, RootRegister& /*root_register*/,
    SnapshotReaderOptions /*options*/) {
  co_return make_error(ErrorCode::kUnsupported, "snapshots are not implemented");
}

}  // namespace twinblk::stripe
