// The root leases of an unverified volume use epochs that its record's own epoch does not show.

#include "journal_loss_fixture.h"

namespace twinblk {
namespace {

class RefusedVolumeDeletionTest : public JournalLossFixture,
                                  public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(SalvageCounts, RefusedVolumeDeletionTest, testing::Range(1, 5));

TEST_P(RefusedVolumeDeletionTest, HiddenRecordContinuesTheEpochsAndIsCollected) {
  start_cluster();
  apply_command(&Manager::destage_volume, "source");
  take_backup();
  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  for (int index = 0; index < GetParam(); ++index) {
    auto salvage = make_request<admin::v1::SalvageVolumeRequest>("source");
    salvage.set_target_name(fmt::format("copy{}", index));
    ASSERT_OK(get_status(run_command(&Manager::salvage_volume, salvage)));
    simulator.run_for(5s);
  }
  const std::uint64_t used_epoch = read_volume_records(*cluster).front().lease().epoch();
  apply_command(&Manager::delete_volume, "source");
  EXPECT_GE(read_volume_records(*cluster).front().epoch(), used_epoch);
  for (int index = 0; index < GetParam(); ++index) {
    apply_command(&Manager::delete_volume, fmt::format("copy{}", index));
  }
  expect_nothing_leaked();
}

}  // namespace
}  // namespace twinblk
