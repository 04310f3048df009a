#include "manager/restore/restore_sources.h"

#include <gtest/gtest.h>

#include "manager/restore/plan_values.h"
#include "metadata/replica/metadata_replica.h"

namespace twinblk {
namespace {

proto::MetadataSnapshot make_snapshot(const MetadataHistory& history) {
  PlanValues values;
  store_record(values, kGenerationKey, history.generation);
  store_record(values, kTermsKey, history.terms);
  proto::MetadataSnapshot snapshot;
  *snapshot.mutable_position() = history.get_position();
  for (const auto& [key, value] : values) {
    *snapshot.add_entries() = encode_entry({key, value, 2});
  }
  return snapshot;
}

TEST(RestoreSourcesTest, ReplicaOutranksARolledBackEtcdThatItsReplicaNodesLatestTermFollows) {
  MetadataHistory replica{.revision = 25};
  replica.generation.set_cluster_id(1);
  replica.append_term(1, 2);
  MetadataHistory etcd = replica;
  etcd.append_term(2, 24);
  MetadataHistory latest = replica;
  latest.revision = 29;
  latest.append_term(3, 27);

  RestoreSources sources(replica.generation);
  sources.add_snapshot(make_snapshot(etcd), /*is_etcd=*/true);
  sources.add_snapshot(make_snapshot(replica));
  proto::RestoreReportRequest report;
  *report.mutable_position() = latest.get_position();
  *report.mutable_replica_position() = replica.get_position();
  ASSERT_TRUE(sources.add_report({"storage0", 0}, report, TimePoint()).is_ok());
  EXPECT_FALSE(sources.select_source(Evidence::kCurrent)->is_etcd);
}

}  // namespace
}  // namespace twinblk
