// B9: what a guest can observe between a group snapshot's cut and the end of its pause.

#include "proto/snapshot_records.pb.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

class SnapshotPauseTest : public ScriptedFixture {
 protected:
  template <typename Response, typename Request>
  Status call_owner(Request request) {
    const proto::VolumeRecord record = read_record();
    request.set_volume_id(record.id());
    request.set_lease_epoch(record.lease().epoch());
    request.set_snapshot_id(1);
    return run_operation(observer->rpc_client.call<Response>({owner->name, owner->name + ":7000"},
                                                             request, {.timeout = 1s}))
        .get_status();
  }
};

TEST_F(SnapshotPauseTest, WriteAfterTheCutIsNotReadDuringThePause) {
  start_cluster();
  ASSERT_OK(write_block(*owner, 0, 1));
  ASSERT_OK(write_block(*owner, 1, 1));
  proto::CutSnapshotRequest cut;
  cut.set_should_pause(true);
  ASSERT_OK(call_owner<proto::CutSnapshotResponse>(cut));
  ScriptedGuest& guest = get_guest(*owner);
  Future<Status> write = guest.write_blocks({0, 1}, 2);
  simulator->run_for(5ms);
  Future<Result<int>> read = guest.read_block(0);
  const auto query = guest.get_volume().find_allocated_ranges({0, kBlockSize});
  const Future<Result<int>> other_read = guest.read_block(1);
  simulator->run_for(3ms);
  EXPECT_FALSE(write.is_ready());
  EXPECT_FALSE(read.is_ready());
  EXPECT_FALSE(query.is_ready());
  EXPECT_TRUE(other_read.is_ready());

  ASSERT_OK(call_owner<proto::EmptyResponse>(proto::ResumeWritesRequest()));
  ASSERT_OK(run_operation(std::move(write)));
  EXPECT_EQ(*run_operation(std::move(read)), 2);
}

}  // namespace
}  // namespace twinblk
