// Deletions that are under way when etcd is lost (B7, B10).

#include "base/probe.h"
#include "metadata/record_keys.h"
#include "support/cluster/restore_fixture.h"

namespace twinblk {
namespace {

// The parameter says whether an image refers to the deleted volume.
class DeletionRestoreTest : public RestoreTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    volume_key_ = make_volume_key(show_volume("volume0")->id());
    if (GetParam()) {
      ASSERT_OK(create_image("image", "volume0", Scenario::kProgressTimeout));
    }
    ASSERT_OK(change_attachment(0, ""));
  }

  // etcd commits the deletion, but no replica of the metadata stores it.
  void lose_deletion_and_restore(void (RestoreOperator::*set_fault)(bool)) {
    (this->*set_fault)(true);
    admin::v1::DeleteVolumeRequest request;
    request.set_name("volume0");
    ASSERT_FALSE(call_manager(&Manager::delete_volume, request, 30s).is_ok());
    ASSERT_EQ(show_volume("volume0").get_status().get_code(), ErrorCode::kNotFound);
    replace_etcd(make_empty_etcd(), kAllTypes);
    (this->*set_fault)(false);
    ASSERT_THAT(restore_backup()->refused_volumes(), testing::IsEmpty());
  }

  std::string volume_key_;
};

TEST_P(DeletionRestoreTest, DeletionThatNoNodeHasStoredFreesNothing) {
  // The hosts forget the detached volume.
  simulator.run_for(10s);
  ASSERT_NO_FATAL_FAILURE(lose_deletion_and_restore(&RestoreOperator::close_manager_ports));
  ASSERT_OK(change_attachment(0, "host2"));
  ASSERT_OK(verify_data());
}

TEST_P(DeletionRestoreTest, DeletionThatOnlyAHostHasStoredGetsItsTombstone) {
  ASSERT_NO_FATAL_FAILURE(lose_deletion_and_restore(&RestoreOperator::freeze_replicas));
  const std::uint64_t tombstone_count = get_probe_counter("manager.tombstone_committed");
  ASSERT_EQ(show_volume("volume0").get_status().get_code(), ErrorCode::kNotFound);
  if (GetParam()) {
    simulator.run_for(20s);
    EXPECT_EQ(get_probe_counter("manager.tombstone_committed"), tombstone_count);
    admin::v1::DeleteImageRequest request;
    request.set_name("image");
    ASSERT_OK(get_status(call_manager(&Manager::delete_image, request)));
  }
  simulator.run_for(30s);
  EXPECT_GT(get_probe_counter("manager.tombstone_committed"), tombstone_count);
  EXPECT_FALSE(cluster.get_metadata_server().read_key(volume_key_).value);
}

INSTANTIATE_TEST_SUITE_P(References, DeletionRestoreTest, testing::Bool());

}  // namespace
}  // namespace twinblk
