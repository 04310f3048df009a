#pragma once

#include <optional>
#include <string>

#include "io/loop/event_loop.h"
#include "manager/store/shared_barrier.h"
#include "metadata/metadata_store.h"

namespace twinblk {

// Makes a store linearizable although its reads may be stale and its watch may drop revisions. A
// read counts only if it reaches the revision of a barrier that began after the call. A watch of
// all keys fails with kNotFound at a missing revision.
class VerifiedStore final : public MetadataStore {
 public:
  VerifiedStore(EventLoop& loop, MetadataStore& store) : loop_(loop), store_(store) {}

  Future<Result<KeyValue>> read_key(std::string key) override;
  Future<Result<KeyValueList>> read_prefix(std::string prefix) override;
  Future<Result<Revision>> commit(Transaction transaction) override;
  Future<Result<KeyValueList>> wait_for_changes(std::string prefix, Revision revision) override;
  Future<Result<Revision>> commit_barrier() override;
  Future<std::vector<Status>> list_member_errors() override { return store_.list_member_errors(); }
  bool has_member(std::string_view name) const override { return store_.has_member(name); }
  Future<MemberCertificates> list_member_certificates() override {
    return store_.list_member_certificates();
  }

  // The second half of read_key(), for a caller that has the revision of a barrier.
  Future<Result<KeyValue>> read_key_at_least(std::string key, Revision min_revision);

 private:
  template <typename T>
  Future<Result<T>> read_at_least(Future<Result<T>> (MetadataStore::*read)(std::string),
                                  Revision T::* read_revision, std::string key,
                                  Revision min_revision);

  EventLoop& loop_;
  MetadataStore& store_;
  // Of the latest reply to a barrier or a commit. It decreases after a rollback.
  Revision committed_revision_ = 0;
  // Since when the watch has delivered nothing although it is behind committed_revision_.
  std::optional<TimePoint> stall_start_time_;
  SharedBarrier barrier_{loop_, store_};
};

}  // namespace twinblk
