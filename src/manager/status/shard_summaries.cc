#include "manager/status/shard_summaries.h"

namespace twinblk {

proto::ManagerTime ShardSummaries::get_request_time() const {
  proto::ManagerTime time;
  time.set_process_id(process_id_);
  time.set_time_ns(loop_.get_time().time_since_epoch() / std::chrono::nanoseconds(1));
  return time;
}

void ShardSummaries::record_poll(const proto::PollHostRequest& request) {
  const std::pair shard(request.sync().name(), request.sync().shard_index());
  const TimePoint request_time(std::chrono::nanoseconds(request.summary_request_time().time_ns()));
  if (request.has_summary() && request.summary_request_time().process_id() == process_id_ &&
      request_time <= loop_.get_time()) {
    entries_[shard] = {request_time, request.summary()};
  } else {
    entries_.erase(shard);
  }
}

proto::ShardSummaryList ShardSummaries::list_recent_summaries() {
  const TimePoint horizon = loop_.get_time() - kMaxAge;
  absl::erase_if(entries_, [&](const auto& entry) { return entry.second.request_time < horizon; });
  proto::ShardSummaryList list;
  for (const auto& [shard, entry] : entries_) {
    proto::ShardSummaryList::Entry& listed = *list.add_entries();
    listed.set_node_name(shard.first);
    listed.set_shard_index(shard.second);
    *listed.mutable_summary() = entry.summary;
  }
  return list;
}

}  // namespace twinblk
