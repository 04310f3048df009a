#include "support/cluster/random_scenario.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/probe.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kSeedsPerTest = 10;

class RandomScenarioTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  void SetUp() override { spdlog::set_level(spdlog::level::off); }
};

TEST_P(RandomScenarioTest, FixedSeedsKeepAllGuarantees) {
  for (std::uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest; ++seed) {
    const Status status = run_random_scenario(seed).status;
    EXPECT_TRUE(status.is_ok()) << "twinblk_simulate --first-seed " << seed
                                << " --verbose: " << status.get_message();
  }
}

// The second run has other heap addresses, and therefore other hash table orders.
TEST_P(RandomScenarioTest, SeedRepeatsItsEventsExactly) {
  const SeedResult first = run_random_scenario(GetParam());
  const SeedResult other = run_random_scenario(GetParam() + 1);
  const SeedResult second = run_random_scenario(GetParam());
  EXPECT_EQ(first.trace_hash, second.trace_hash);
  EXPECT_EQ(first.request_count, second.request_count);
  EXPECT_NE(first.trace_hash, other.trace_hash);
}

TEST(RecoveryCoverageTest, SeedsReachEveryMainRecoveryBranch) {
  spdlog::set_level(spdlog::level::off);
  std::vector<std::string> missing_probes{"cache.kept_blocks_adopted",
                                          "cache.kept_blocks_outdated",
                                          "drive.metadata_page_repaired",
                                          "drive.write_refused_for_group_version",
                                          "drive.write_refused_for_space",
                                          "fault.cluster_full",
                                          "fault.corrupt_all_copies",
                                          "fault.drain_completed",
                                          "fault.etcd_replaced",
                                          "fault.groups_abandoned",
                                          "fault.lose_host_after_seal",
                                          "fault.return_storage_device",
                                          "fault.returning_guest_connected",
                                          "fault.volume_name_reused",
                                          "host.dirty_budget_full",
                                          "host.discard_admitted_early",
                                          "host.draining_copy_moved",
                                          "host.draining_mirror_replaced",
                                          "host.fragment_remirrored",
                                          "host.lease_released_by_fence",
                                          "host.lease_taken_over",
                                          "host.live_fragment_sealed",
                                          "host.log_repaired_without_root",
                                          "host.read_repeated_after_lease_check",
                                          "host.record_found_in_root",
                                          "host.record_resent",
                                          "host.root_refused",
                                          "host.root_used_without_log",
                                          "host.slow_copy_replaced",
                                          "host.suspect_copy_recovered",
                                          "host.tail_copied_to_third_host",
                                          "host.tail_synced",
                                          "host.trimmed_through_etcd",
                                          "host.waited_for_lease_expiry",
                                          "host.witness_added",
                                          "image.partition_read_from_other_shard",
                                          "image.reference_released",

                                          "log.corrupt_record_kept",
                                          "log.torn_record_dropped",
                                          "manager.device_generation_increased",
                                          "manager.device_returned",
                                          "manager.duplicate_process_refused",
                                          "manager.foreign_device_refused",
                                          "manager.superseded_caller_refused",
                                          "manager.takeover_refused",
                                          "manager.tombstone_committed",
                                          "migration.completed",
                                          "migration.destination_yielded",
                                          "migration.hot_block_overwritten",
                                          "migration.hot_blocks_imported",
                                          "migration.lease_handed_over",
                                          "migration.move_failed",
                                          "migration.read_forwarded",
                                          "migration.return_requested",
                                          "migration.source_fenced",
                                          "mirror.manager_asked_about_silence",
                                          "mirror.read_from_other_copy",
                                          "mirror.request_fenced",
                                          "mirror.request_for_earlier_incarnation",
                                          "mirror.silence_not_confirmed",
                                          "mirror.silent_copy_detected",
                                          "mirror.slow_copy_detected",
                                          "mirror.stalled_device_detected",
                                          "repair.released_units_erased",
                                          "repair.source_rejected",
                                          "repair.unit_copied",
                                          "repair.unit_decoded",
                                          "rpc.request_fenced",
                                          "stripe.hedged_read_won",
                                          "stripe.late_write_abandoned",
                                          "stripe.piece_decoded",
                                          "stripe.write_failed",
                                          "stripe_placement.outgoing_member_rejoined",
                                          "stripe_placement.table_recovered",
                                          "stripe_placement.unlisted_drive_added",
                                          "stripe_root.caught_up",
                                          "stripe_root.no_authoritative_replica",
                                          "stripe_root.older_version_refused",
                                          "stripe_root.slots_handed_over",
                                          "stripe_sweep.units_deleted",
                                          "stripe_volume.collection",
                                          "stripe_volume.commit_during_checkpoint",
                                          "stripe_volume.skipped_relocation"};
  for (std::uint64_t seed = 1; seed <= 500 && !missing_probes.empty(); ++seed) {
    run_random_scenario(seed, /*has_few_drives=*/true);
    std::erase_if(missing_probes,
                  [](const std::string& name) { return get_probe_counter(name) > 0; });
  }
  EXPECT_THAT(missing_probes, testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(FirstSeeds, RandomScenarioTest,
                         testing::Range<std::uint64_t>(1, 300, kSeedsPerTest),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace twinblk
