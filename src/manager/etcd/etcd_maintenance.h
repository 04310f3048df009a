#pragma once

#include <deque>
#include <memory>
#include <utility>
#include <vector>

#include "manager/etcd/etcd_store.h"
#include "manager/etcd/unary_call.h"
#include "metadata/metadata_store.h"

namespace twinblk {

// Keeps etcd below its quota, and reports on its members. etcd itself retains a number of revisions
// whatever their size, and once it has exceeded the quota it commits nothing until its alarm is
// cleared. Any number of managers may run this. The constructor's arguments outlive it.
class EtcdMaintenance {
 public:
  EtcdMaintenance(EventLoop& loop, CompletionDispatcher& dispatcher,
                  const std::vector<Endpoint>& members, const GrpcCredentials& credentials,
                  const CompactionOptions& options);

  // See MetadataStore::list_member_errors().
  Future<std::vector<Status>> list_errors();

 private:
  template <typename Stub, typename Request, typename Response>
  Future<Result<Response>> call_member(std::size_t index,
                                       UnaryMethod<Stub, Request, Response> method, Request request,
                                       Duration timeout);
  Future<> add_cluster_errors(std::size_t index, std::vector<Status>& errors);

  Future<> reclaim_continuously();
  Future<Status> reclaim_space(std::size_t index);
  // Returns zero until a revision has been known for the retention.
  Revision find_expired_revision(Revision current_revision);
  Future<Status> compact_history(std::size_t index, Revision revision, Duration timeout);
  Future<Status> clear_space_alarms(std::size_t index, Revision revision, Duration timeout);

  EventLoop& loop_;
  CompletionDispatcher& dispatcher_;
  const std::vector<Endpoint>& members_;
  const GrpcCredentials& credentials_;
  CompactionOptions options_;
  std::vector<std::shared_ptr<grpc::Channel>> channels_;           // Null until needed.
  std::deque<std::pair<TimePoint, Revision>> observed_revisions_;  // Oldest first.
  // The lowest size in use since this manager's last compaction. Before the first, all data counts
  // as growth.
  std::int64_t baseline_bytes_ = 0;
  Future<> task_;
};

}  // namespace twinblk
