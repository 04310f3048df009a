#pragma once

#include <gtest/gtest.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <array>
#include <optional>
#include <string>

#include "support/cluster/scenario.h"
#include "support/simulator/environment.h"

#define ASSERT_OK(expression)                                              \
  do {                                                                     \
    const ::twinblk::Status& asserted_status = (expression);               \
    ASSERT_TRUE(asserted_status.is_ok()) << asserted_status.get_message(); \
  } while (false)

namespace twinblk {

using namespace std::chrono_literals;

enum class NodeFault : std::uint8_t { kKill, kPowerLoss, kPause, kIsolation, kSlowDevice };

inline std::string get_fault_name(const testing::TestParamInfo<NodeFault>& parameter) {
  return std::array{"Kill", "PowerLoss", "Pause", "Isolation", "SlowDevice"}.at(
      to_integer(parameter.param));
}

// One volume under load on host0. Every test ends with Scenario's progress and history checks.
// SPDLOG_LEVEL=debug prints the log.
class ScenarioFixture : public testing::Test {
 protected:
  void start_scenario() {
    spdlog::set_level(spdlog::level::off);
    spdlog::cfg::load_env_levels();
    scenario.emplace(get_test_seed(), options);
    simulator = &scenario->get_simulator();
    cluster = &scenario->get_cluster();
    volume = scenario->get_volumes().front().get();
    owner = &cluster->get_node("host0");
    const Status status = scenario->start_volumes();
    CHECK(status.is_ok(), "{}", status);
    simulator->run_for(2s);
    mirror = &cluster->get_node(show_volume().mirror_host());
    volume->reset_statistics();
  }

  void TearDown() override {
    if (!HasFatalFailure()) {
      for (SimulatedNode* node : cluster->list_nodes()) {
        end_faults(*node);
      }
      cluster->get_metadata_server().set_available(true);
      const Status progress = is_recovery_expected ? scenario->verify_recovery() : Status{};
      ASSERT_OK(scenario->check_histories());
      ASSERT_OK(progress);
    }
  }

  // The fault begins while requests are in flight.
  void inject_fault(SimulatedNode& node, NodeFault fault) {
    volume->start_burst();
    simulator->run_for(300us);
    switch (fault) {
      case NodeFault::kKill:
        return cluster->crash_node(node, CrashMode::kProcessKill);
      case NodeFault::kPowerLoss:
        return cluster->crash_node(node, CrashMode::kPowerLoss);
      case NodeFault::kPause:
        return cluster->set_paused(node, true);
      case NodeFault::kIsolation:
        return cluster->get_fabric().set_isolated(node.name, true);
      case NodeFault::kSlowDevice:
        node.devices.front()->get_options() = {.min_latency = 1s, .max_latency = 2s};
    }
  }

  void end_faults(SimulatedNode& node) {
    for (const std::unique_ptr<SimulatedDevice>& device : node.devices) {
      device->get_options() = {};
    }
    cluster->get_fabric().set_isolated(node.name, false);
    cluster->set_paused(node, false);
    cluster->start_node(node);
  }

  admin::v1::Volume show_volume() { return *simulator->run_until_ready(volume->show_volume(10s)); }

  // Returns a host that is neither the first owner nor the first mirror.
  SimulatedNode& find_spare_host() {
    return cluster->get_node(mirror->name == "host1" ? "host2" : "host1");
  }

  bool wait_for_volume(absl::FunctionRef<bool(const admin::v1::Volume&)> predicate) {
    const Duration deadline = simulator->get_elapsed_time() + Scenario::kProgressTimeout;
    while (simulator->get_elapsed_time() < deadline) {
      if (predicate(show_volume())) {
        return true;
      }
      simulator->run_for(100ms);
    }
    return false;
  }

  // Expects that every request since the last reset succeeded within its limit.
  void expect_latencies_below(Duration write_limit, Duration read_limit) {
    ASSERT_OK(scenario->wait_for_requests(*volume));
    volume->set_enabled(true);
    const WorkloadStatistics& statistics = volume->get_statistics();
    EXPECT_EQ(statistics.error_count, 0) << statistics.last_error.get_message();
    EXPECT_LT(statistics.writes.max_latency / 1ms, write_limit / 1ms);
    EXPECT_LT(statistics.reads.max_latency / 1ms, read_limit / 1ms);
  }

  // Expects that a read and a write succeed between now and `deadline`.
  void expect_service_by(Duration deadline) {
    volume->reset_statistics();
    const WorkloadStatistics& statistics = volume->get_statistics();
    simulator->run_until(
        [&] { return statistics.reads.success_count > 0 && statistics.writes.success_count > 0; },
        Scenario::kProgressTimeout);
    EXPECT_LT(simulator->get_elapsed_time() / 1ms, deadline / 1ms);
  }

  ScenarioOptions options;
  bool is_recovery_expected = true;
  std::optional<Scenario> scenario;
  Simulator* simulator = nullptr;
  SimulatedCluster* cluster = nullptr;
  VolumeWorkload* volume = nullptr;
  SimulatedNode* owner = nullptr;
  SimulatedNode* mirror = nullptr;
};

class NodeFaultFixture : public ScenarioFixture, public testing::WithParamInterface<NodeFault> {};

}  // namespace twinblk
