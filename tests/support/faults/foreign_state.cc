#include "support/faults/foreign_state.h"

#include "manager/store/metadata_history.h"
#include "manager/store/records.h"
#include "support/cluster/scenario.h"

namespace twinblk {

using namespace std::chrono_literals;

ForeignState create_foreign_state(SimulatedCluster& cluster) {
  const auto get_device_size = [&cluster](NodeType type) {
    return cluster.list_nodes(type).front()->devices.front()->get_size_bytes();
  };
  const ScenarioOptions options{
      .cluster = {.host_count = 2,
                  .storage_count = 3,
                  .manager_count = 1,
                  .cache_size_bytes = get_device_size(NodeType::kHost),
                  .storage_size_bytes = get_device_size(NodeType::kStorage),
                  .destage_delay = 60s,
                  .stripes = cluster.get_options().stripes},
      .volumes = {{.size_bytes = 64 * kKiB, .max_think_time = 400ms, .write_fraction = 1}}};
  Scenario scenario(cluster.get_operator_loop().generate_random(), options);
  const Status status = scenario.start_volumes();
  CHECK(status.is_ok(), "the foreign cluster did not start: {}", status);
  scenario.get_simulator().run_for(2s);
  const auto take_state = [&scenario](const std::string& name) {
    SimulatedNode& node = scenario.get_cluster().get_node(name);
    scenario.get_cluster().crash_node(node, CrashMode::kPowerLoss);
    const auto record = parse_record<proto::NodeRecord>(
        scenario.get_cluster().get_metadata_server().read_key(make_node_key(name)));
    return ShardState{node.devices.front()->take_snapshot(), node.journals.front(),
                      record->shards(0).format_id()};
  };
  ForeignState state{take_state("host0"), take_state("storage0")};
  const KeyValue generation = scenario.get_cluster().get_metadata_server().read_key(kGenerationKey);
  state.storage.label_cluster_id = parse_record<proto::GenerationRecord>(generation)->cluster_id();
  return state;
}

}  // namespace twinblk
