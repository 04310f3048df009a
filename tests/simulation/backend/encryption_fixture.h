#pragma once

#include "simulation/backend/root_lease/root_lease_fixture.h"
#include "support/cluster/load_scenario.h"

namespace twinblk {

class EncryptionTest : public RootLeaseFixture {
 protected:
  static constexpr int kMarker = 0xA7;

  void SetUp() override { start_cluster(); }

  Status create_volume(const std::string& name, bool is_unencrypted = false) {
    auto request = make_request<admin::v1::CreateVolumeRequest>(name);
    request.set_size_bytes(16 * kMiB);
    request.set_paid_iops(1000);
    request.set_is_unencrypted(is_unencrypted);
    return run_command(&Manager::create_volume, request).get_status();
  }

  void create_plaintext_volume() {
    require_success(create_volume("plain", /*is_unencrypted=*/true));
    attach_volume("plain", "host0");
    write_blocks("plain", {0, 256}, kMarker);
    apply_command(&Manager::destage_volume, "plain");
  }

  // The key ids of the volume's own committed blocks.
  std::set<std::uint32_t> list_stored_key_ids(const std::string& name) {
    ScriptedFixture::Observer observer(*cluster);
    const auto extents =
        simulator.run_until_ready(observer.reader.read_blocks(read_record(name), {0, 256}));
    std::set<std::uint32_t> key_ids;
    for (const Extent& extent : *extents) {
      key_ids.insert(extent.data.key_id);
    }
    return key_ids;
  }

  ErrorCode request_keys(const std::string& host, const std::string& name) {
    SimulatedNetwork network(cluster->get_fabric(), cluster->get_operator_loop(), {host, "host"});
    RpcClient client(cluster->get_operator_loop(), network);
    proto::GetVolumeKeysRequest request;
    request.set_volume_id(read_record(name).id());
    return simulator
        .run_until_ready(client.call<proto::GetVolumeKeysResponse>({"manager0", "manager0:7000"},
                                                                   request, {.timeout = 5s}))
        .get_status()
        .get_code();
  }

  admin::v1::RotateMasterKeyResponse rotate_master_key() {
    admin::v1::RotateMasterKeyRequest request;
    request.set_master_key_id(format_master_key_id(key_source->key_set.active_id));
    return *run_command(&Manager::rotate_master_key, request);
  }

  void restart_host(const std::string& name) {
    cluster->crash_node(cluster->get_node(name), CrashMode::kProcessKill);
    cluster->start_node(cluster->get_node(name));
    simulator.run_for(5s);
  }

  const std::shared_ptr<SimulatedKeySource> key_source = options.key_source;
};

}  // namespace twinblk
