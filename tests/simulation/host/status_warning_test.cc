// `status` names what an operator must resolve, although all I/O continues.

#include <gmock/gmock.h>

#include "support/checkers/targets/target_check.h"
#include "support/cluster/scripted_fixture.h"
#include "support/cluster/simulated_journal_file.h"

namespace twinblk {
namespace {

namespace api = admin::v1;
using testing::Contains;
using testing::HasSubstr;
using testing::Not;

using StatusWarningTest = ScriptedFixture;

TEST_F(StatusWarningTest, DrainOfTheOnlyDriveOfARackIsReported) {
  options.storage_count = 3;
  start_cluster();
  const auto drives =
      run_operation(cluster->call_manager(&Manager::list_drives, api::ListDrivesRequest(), 5s));
  ASSERT_EQ(drives->drives_size(), 3);
  api::UpdateDriveRequest request;
  request.set_node_name(drives->drives(0).node_name());
  request.set_drive_id(drives->drives(0).id());
  request.set_action(api::UpdateDriveRequest::REMOVE);
  ASSERT_FALSE(run_operation(cluster->call_manager(&Manager::update_drive, request, 5s)).is_ok());
  const auto has_warning = Contains(HasSubstr("cannot end"));
  EXPECT_THAT(run_operation(cluster->get_status())->warnings(), has_warning);
  request.set_action(api::UpdateDriveRequest::UNDRAIN);
  ASSERT_TRUE(run_operation(cluster->call_manager(&Manager::update_drive, request, 5s)).is_ok());
  EXPECT_THAT(run_operation(cluster->get_status())->warnings(), Not(has_warning));
}

TEST_F(StatusWarningTest, FullStateDirectoryOfAHostIsReported) {
  start_cluster();
  owner->journals[0] = SimulatedJournalFile::kUnwritableContents;
  ASSERT_OK(run_operation(attach_volume(*mirror)));
  ASSERT_OK(run_operation(attach_volume(*owner)));
  simulator->run_for(30s);
  const Duration start_time = simulator->get_elapsed_time();
  ASSERT_OK(write_block(*owner, 0, 1));
  EXPECT_LT(simulator->get_elapsed_time() - start_time, 100ms);
  const Result<api::ClusterStatus> status = run_operation(cluster->get_status());
  const auto names_host = testing::Matches(Contains(HasSubstr(owner->name)));
  expect_at_most("unreported_host_count",
                 names_host(status->problems()) || names_host(status->warnings()) ? 0 : 1, 0,
                 ExpectedFailure{.regression_limit = 1});
}

}  // namespace
}  // namespace twinblk
