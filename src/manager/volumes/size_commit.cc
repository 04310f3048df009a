#include "manager/volumes/size_commit.h"

#include <utility>

#include "manager/volumes/root_changes.h"
#include "metadata/lease/lease_transitions.h"

namespace twinblk {

Future<Status> commit_size_to_root(Operation& operation, proto::VolumeRecord record) {
  if (record.root_commit_number() == 0 || is_unverified(record)) {
    co_return Status();
  }
  // A lease holder refuses a record below its root's size, so no restore may lose the growth.
  const Status replication = co_await operation.replicate_changes();
  CO_RETURN_IF_ERROR(replication);
  proto::RootChanges changes;
  changes.set_size_bytes(record.size_bytes());
  const auto catalog = co_await change_root(operation, record.id(), std::move(changes));
  const Status& status = catalog.get_status();
  if (status.get_code() == ErrorCode::kTimeout) {
    co_return make_error(ErrorCode::kTimeout, "the size is in effect, but its root lacks it: {}",
                         status.get_message());
  }
  co_return status.get_code() == ErrorCode::kRefused ? Status() : status;
}

}  // namespace twinblk
