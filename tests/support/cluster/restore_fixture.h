#pragma once

#include <gmock/gmock.h>

#include <cstdlib>

#include "support/cluster/restore_operator.h"
#include "support/cluster/scenario_fixture.h"
#include "support/simulator/environment.h"

namespace twinblk {

// A cluster whose etcd is replaced.
class RestoreScenario : public Scenario, public RestoreOperator {
 public:
  RestoreScenario(std::uint64_t seed, const ScenarioOptions& options)
      : Scenario(seed, options), RestoreOperator(static_cast<Scenario&>(*this)) {}
};

inline void configure_log() {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
}

inline void expect_seeds_pass(Status (*run_seed)(std::uint64_t),
                              std::uint64_t default_seed_count = 30) {
  configure_log();
  const std::uint64_t first_seed = read_environment_integer("TWINBLK_FIRST_SEED", 1);
  const std::uint64_t seed_count =
      read_environment_integer("TWINBLK_SEED_COUNT", default_seed_count);
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    const Status status = run_seed(seed);
    EXPECT_TRUE(status.is_ok()) << "seed=" << seed << ": " << status.get_message();
  }
}

// Volumes 0 and 1 are attached to host0 and host1 when the backups are taken.
class RestoreTest : public testing::Test, public RestoreScenario {
 protected:
  RestoreTest() : RestoreScenario(get_test_seed(), make_options()) {
    CHECK(start_volumes().is_ok());
    simulator.run_for(1s);
    take_backups();
  }

  static ScenarioOptions make_options() {
    configure_log();
    return {.volumes{2, {.max_think_time = 200ms}}};
  }

  std::uint64_t create_spare_volume(const std::string& name) {
    return create_detached_volume(name)->id();
  }

  // etcd commits it, but the replicas of the metadata do not answer.
  std::uint64_t create_unconfirmed_volume(const std::string& name) {
    EXPECT_EQ(create_detached_volume(name, 1s).get_status().get_code(), ErrorCode::kTimeout);
    return show_volume(name)->id();
  }

  // etcd commits it and the volume's host adopts it, but the replicas do not answer.
  void update_without_replicas(std::size_t index, std::uint64_t paid_iops) {
    admin::v1::UpdateVolumeRequest request;
    request.set_name(get_volumes()[index]->get_name());
    request.set_paid_iops(paid_iops);
    EXPECT_EQ(call_manager(&Manager::update_volume, request, 2s).get_status().get_code(),
              ErrorCode::kTimeout);
  }

  // No stopped storage node remembers it.
  void attach_without_replicas(std::size_t index, const std::string& host) {
    run_with_temporary_replicas([&] { ASSERT_OK(change_attachment(index, host)); });
  }

  // Loses an attachment of volume0 to host2. The hosts and storage nodes stay down.
  void roll_back_etcd_and_overtake_lost_revisions() {
    ASSERT_OK(change_attachment(0, "host2"));
    simulator.run_for(3s);
    const Revision lost_revision = cluster.get_metadata_server().get_revision();
    crash_nodes(NodeType::kHost);
    crash_nodes(NodeType::kStorage);
    replace_etcd(etcd_snapshot, {NodeType::kManager});
    for (int index = 0; cluster.get_metadata_server().get_revision() <= lost_revision; ++index) {
      create_unconfirmed_volume(fmt::format("spare{}", index));
    }
  }

  void expect_rollback_reported() {
    const Status status = show_volume("volume0").get_status();
    EXPECT_EQ(status.get_code(), ErrorCode::kRefused);
    EXPECT_THAT(std::string(status.get_message()), testing::HasSubstr("twinblk metadata restore"));
  }
};

}  // namespace twinblk
