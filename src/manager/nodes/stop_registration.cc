#include "manager/nodes/stop_registration.h"

#include <algorithm>

#include "base/probe.h"
#include "metadata/incarnation.h"

namespace twinblk {

Future<Status> register_planned_stop(ManagerContext& context, std::string host,
                                     std::uint64_t incarnation) {
  const std::string key = make_node_key(host);
  Result<proto::NodeRecord> node = co_await context.records.read_record<proto::NodeRecord>(key);
  CO_RETURN_IF_ERROR(node);
  // The delayed request of a dead process must not replace the mark of its successor.
  const bool is_registered =
      std::ranges::any_of(node->shards(), [&](const proto::ShardRecord& shard) {
        return is_registered_process(*node, shard, incarnation);
      });
  if (is_registered && node->stopping_incarnation() != incarnation) {
    COUNT_PROBE("manager.planned_stop_registered");
    node->set_stopping_incarnation(incarnation);
    const Result<proto::NodeRecord> stored =
        co_await context.records.write_record(key, *std::move(node));
    CO_RETURN_IF_ERROR(stored);
  }
  co_return co_await context.cache.synchronize();
}

}  // namespace twinblk
