// A snapshot export, as a backup uses it, beside tenants that saturate one resource.

#include <gtest/gtest.h>

#include "support/checkers/targets/target_check.h"
#include "support/cluster/overload_scenario.h"
#include "support/cluster/scenario_fixture.h"

namespace twinblk {
namespace {

struct ExportOutcome {
  double export_iops = 0;
  double worst_tenant_window = 0;
};

OverloadOptions make_options(Bottleneck bottleneck, double reservation_fraction) {
  return {.bottleneck = bottleneck,
          .small_count = 0,
          .large_load = {.write_fraction = 0, .queue_depth = 64},
          .reservation_fraction = reservation_fraction,
          .peak_iops = bottleneck == Bottleneck::kBackend ? 27'405 : 18'977};
}

ExportOutcome measure_export(Bottleneck bottleneck, double reservation_fraction, GuestLoad load) {
  spdlog::set_level(spdlog::level::off);
  OverloadScenario scenario(get_test_seed(), make_options(bottleneck, reservation_fraction));
  LoadedVolume* snapshot =
      &scenario.add_snapshot_export("host0", *scenario.get_large_volumes().front());
  snapshot->load = {.write_fraction = 0, .queue_depth = 1};
  EXPECT_TRUE(
      scenario.get_simulator().run_until([&] { return !snapshot->completions.empty(); }, 5s));
  scenario.set_overloaded(true);
  snapshot->load = load;
  scenario.run_for(2s);
  const TimeInterval interval = scenario.run_for(bottleneck == Bottleneck::kBackend ? 10s : 2s);
  return {compute_goodput({&snapshot, 1}, interval),
          find_worst_window(scenario.get_large_volumes(), interval)};
}

TEST(ExportOverloadTest, TenantsKeepTheirPaidRatesOnASaturatedHost) {
  const ExportOutcome outcome =
      measure_export(Bottleneck::kHostCpu, 0.7, {.write_fraction = 0, .queue_depth = 2048});
  expect_at_least("worst_tenant_window", outcome.worst_tenant_window, 0.9);
  expect_condition("export_progresses", outcome.export_iops > 0);
}

TEST(ExportOverloadTest, TenantsKeepTheirPaidRatesBesideLargeReadsOfAnExport) {
  const ExportOutcome outcome =
      measure_export(Bottleneck::kHostCpu, 0.7,
                     {.request_bytes = 256 * kKiB, .write_fraction = 0, .queue_depth = 256});
  expect_at_least("worst_tenant_window", outcome.worst_tenant_window, 0.9);
  expect_at_least("export_iops", outcome.export_iops, 100);
}

TEST(ExportOverloadTest, ManyExportsTakeNoPaidRateThatFits) {
  spdlog::set_level(spdlog::level::off);
  LoadScenario scenario(get_test_seed(), {.storage_count = 3,
                                          .cache_size_bytes = 16 * kMiB,
                                          .storage_size_bytes = 4 * kGiB,
                                          .storage_device = {.is_zero_elided = true},
                                          .stripes = kProductionStripes});
  LoadedVolume* tenant = &scenario.add_volume("host1", 128 * kMiB, 2700);
  scenario.destage_volume(*tenant);
  std::vector<LoadedVolume*> exports(8);
  for (LoadedVolume*& snapshot : exports) {
    snapshot = &scenario.add_snapshot_export("host0", scenario.add_volume("host2", 8 * kMiB, 1));
  }
  for (SimulatedNode* node : scenario.get_cluster().list_nodes(NodeType::kStorage)) {
    node->devices.front()->get_options().service_time = 1ms;
  }
  tenant->load = {.request_bytes = 16 * kKiB, .write_fraction = 0, .queue_depth = 128};
  for (LoadedVolume* snapshot : exports) {
    snapshot->load = {.request_bytes = 64 * kKiB, .write_fraction = 0, .queue_depth = 4};
  }
  scenario.run_for(2s);
  const TimeInterval interval = scenario.run_for(4s);
  expect_at_least("worst_tenant_window", find_worst_window({&tenant, 1}, interval), 0.9);
  expect_at_least("export_iops", compute_goodput(exports, interval), 100);
}

TEST(ExportOverloadTest, ExportProgressesOnOversubscribedDrives) {
  const ExportOutcome outcome =
      measure_export(Bottleneck::kBackend, 1.4,
                     {.request_bytes = 64 * kKiB, .write_fraction = 0, .queue_depth = 256});
  // A backup of 50 GB then takes nine hours.
  expect_at_least("export_iops", outcome.export_iops, 100);
  expect_at_least("worst_tenant_window", outcome.worst_tenant_window, 0.4);
}

}  // namespace
}  // namespace twinblk
