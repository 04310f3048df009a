// `status` names what an operator must resolve, although all I/O continues.

#include <gmock/gmock.h>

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

class StateDirectoryWarningTest : public ScriptedFixture,
                                  public testing::WithParamInterface<const char*> {};
INSTANTIATE_TEST_SUITE_P(Faults, StateDirectoryWarningTest,
                         testing::Values(SimulatedJournalFile::kUnwritableContents,
                                         SimulatedJournalFile::kHungContents),
                         [](const auto& parameter) { return std::string(parameter.param); });

TEST_P(StateDirectoryWarningTest, HostIsNamedUntilItsJournalIsWritten) {
  start_cluster();
  simulator->run_for(3s);
  const std::string contents = std::exchange(owner->journals[0], GetParam());
  ASSERT_OK(run_operation(attach_volume(*mirror)));
  ASSERT_OK(run_operation(attach_volume(*owner)));
  simulator->run_for(30s);
  const auto has_warning =
      Contains(HasSubstr("host " + owner->name + " cannot write to its state_directory"));
  EXPECT_THAT(run_operation(cluster->get_status())->warnings(), has_warning);
  const Duration start_time = simulator->get_elapsed_time();
  ASSERT_OK(write_block(*owner, 0, 1));
  EXPECT_LT(simulator->get_elapsed_time() - start_time, 100ms);
  // The write changes the metadata for the last time when its high-water mark is stored.
  simulator->run_for(100s);
  EXPECT_THAT(run_operation(cluster->get_status())->warnings(), has_warning);
  owner->journals[0] = contents;
  simulator->run_for(6s);
  EXPECT_THAT(run_operation(cluster->get_status())->warnings(), Not(has_warning));
}

}  // namespace
}  // namespace twinblk
