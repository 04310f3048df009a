// The answers of a manager in the first moments after a rollback of etcd.

#include "support/cluster/restore_fixture.h"

namespace twinblk {
namespace {

namespace api = admin::v1;

class EarlyAnswerTest : public RestoreTest {
 protected:
  // Repeats `request` from the instant at which a rolled-back etcd starts, until it is answered.
  template <typename Request, typename Response>
  void expect_rollback_as_first_answer(SimulatedCluster::AdminMethod<Request, Response> method,
                                       const Request& request) {
    create_spare_volume("recent");
    replace_etcd(etcd_snapshot, {NodeType::kManager});
    Status status;
    do {
      simulator.run_for(1ms);
      status = simulator.run_until_ready(cluster.call_manager(method, request, 5s)).get_status();
    } while (status.get_code() == ErrorCode::kUnavailable);
    EXPECT_THAT(std::string(status.get_message()),
                testing::HasSubstr("etcd was emptied or rolled back"));
  }
};

TEST_F(EarlyAnswerTest, ListDoesNotOmitAConfirmedVolume) {
  expect_rollback_as_first_answer(&Manager::list_volumes, api::ListVolumesRequest());
}

TEST_F(EarlyAnswerTest, AttachDoesNotDenyAConfirmedVolume) {
  api::AttachVolumeRequest request;
  request.set_name("recent");
  request.set_host("host0");
  expect_rollback_as_first_answer(&Manager::attach_volume, request);
}

TEST_F(EarlyAnswerTest, DeletionDoesNotDenyAConfirmedVolume) {
  api::DeleteVolumeRequest request;
  request.set_name("recent");
  expect_rollback_as_first_answer(&Manager::delete_volume, request);
}

}  // namespace
}  // namespace twinblk
