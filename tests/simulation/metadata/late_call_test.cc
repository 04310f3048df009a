// Late calls that need a whole cluster. CommandBindingTest has the others.

#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

using LateCallTest = ScriptedFixture;

TEST_F(LateCallTest, LateRestoreBeginsNoSecondOne) {
  start_cluster();
  admin::v1::BindCommandRequest binding_request;
  binding_request.set_is_restore(true);
  admin::v1::RestoreMetadataRequest request;
  request.set_bound_generation(
      run_operation(cluster->call_manager(&Manager::bind_command, binding_request, kTimeout))
          ->metadata_generation());
  const auto restore_metadata = [&] {
    return run_operation(cluster->call_manager(&Manager::restore_metadata, request, kTimeout))
        ->generation();
  };
  const std::uint64_t generation = restore_metadata();
  EXPECT_GT(generation, request.bound_generation());
  EXPECT_EQ(restore_metadata(), generation);
  request.clear_bound_generation();
  EXPECT_GT(restore_metadata(), generation);
}

}  // namespace
}  // namespace twinblk
