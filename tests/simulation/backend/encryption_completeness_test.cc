// What the success of `key rotate`, `volume encrypt` and `volume flatten` implies.

#include "simulation/backend/encryption_fixture.h"
#include "support/checkers/targets/target_check.h"

namespace twinblk {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Ne;

class EncryptionCompletenessTest : public EncryptionTest {
 protected:
  void SetUp() override {
    options.destage_delay = 60s;
    options.storage_device.sync_latency = 10ms;
    EncryptionTest::SetUp();
  }

  Future<Result<admin::v1::Volume>> start_encryption(bool returns_after_start = false) {
    auto request = make_request<admin::v1::EncryptVolumeRequest>("plain");
    request.set_returns_after_start(returns_after_start);
    return cluster->call_manager(&Manager::encrypt_volume, request, kTimeout);
  }

  admin::v1::OpenTransferRequest make_transfer_request(const std::string& name) {
    auto request = make_request<admin::v1::OpenTransferRequest>(name);
    request.set_id(std::stoull(apply_command(&Manager::show_snapshot, name).id(), nullptr, 16));
    return request;
  }
};

TEST_F(EncryptionCompletenessTest, RotationCoversAnEncryptionWhoseRequestIsInFlight) {
  for (const Duration delay : {0ms, 2ms, 5ms, 200ms}) {
    create_plaintext_volume();
    write_blocks("plain", {0, 8}, 2);
    cluster->set_paused(cluster->get_node("host0"), true);
    auto encryption = start_encryption();
    simulator.run_for(delay);
    const std::uint64_t old_id = key_source->key_set.active_id;
    admin::v1::RotateMasterKeyRequest request;
    request.set_master_key_id(format_master_key_id(key_source->add_key()));
    auto rotation = cluster->call_manager(&Manager::rotate_master_key, request, kTimeout);
    simulator.run_for(200ms);
    cluster->set_paused(cluster->get_node("host0"), false);
    ASSERT_THAT(simulator.run_until_ready(std::move(rotation))->problems(), testing::IsEmpty());
    ASSERT_OK(get_status(simulator.run_until_ready(std::move(encryption))));
    key_source->key_set.keys.erase(old_id);
    restart_managers();
    ASSERT_OK(try_attach_volume("plain", "host1"));
    EXPECT_EQ(read_blocks("plain", {8, 248}), kMarker);
    delete_volume("plain");
  }
}

TEST_F(EncryptionCompletenessTest, RotationDoesNotWrapTheKeysOfADeletedVolume) {
  create_snapshot("source@a");
  const admin::v1::OpenTransferRequest request = make_transfer_request("source@a");
  ASSERT_OK(get_status(run_command(&Manager::open_transfer, request)));
  admin::v1::CloseTransferRequest closure;
  closure.set_id(request.id());
  ASSERT_OK(get_status(run_command(&Manager::close_transfer, closure)));
  delete_volume("source");
  ASSERT_NE(read_record("source").id(), 0);
  key_source->add_key();
  const admin::v1::RotateMasterKeyResponse response = rotate_master_key();
  EXPECT_THAT(response.problems(), testing::IsEmpty());
  EXPECT_EQ(response.volume_count(), 0);
}

TEST_F(EncryptionCompletenessTest, RotationDoesNotWrapTheKeysOfADeletedImageAndItsClone) {
  create_image("image");
  attach_new_clone("clone", "image");
  delete_volume("clone");
  apply_command(&Manager::delete_image, "image");
  delete_volume("source");
  key_source->add_key();
  const admin::v1::RotateMasterKeyResponse response = rotate_master_key();
  EXPECT_THAT(response.problems(), testing::IsEmpty());
  EXPECT_EQ(response.volume_count(), 0);
}

TEST_F(EncryptionCompletenessTest, RotationCoversADeletedVolumeWhoseCloneHasNoRecord) {
  create_snapshot("source@a");
  require_success(
      get_status(run_command(&Manager::create_volume, make_clone_request("clone", "source@a"))));
  simulator.run_for(5s);
  Transaction loss{.mutations = {{make_volume_key(read_record("clone").id()), std::nullopt},
                                 {make_name_key("clone"), std::nullopt}}};
  SimulatedMetadataStore store(cluster->get_metadata_server(), cluster->get_operator_loop());
  ASSERT_OK(get_status(simulator.run_until_ready(store.commit(std::move(loss)))));
  delete_volume("source");
  key_source->add_key();
  EXPECT_THAT(rotate_master_key().problems(), testing::IsEmpty());
}

TEST_F(EncryptionCompletenessTest, RotationCoversTheRecordsCopyOfTheKey) {
  ASSERT_TRUE(wait_until([&] { return read_record("source").has_log_key(); }));
  const std::uint64_t new_id = key_source->add_key();
  EXPECT_THAT(rotate_master_key().problems(), testing::IsEmpty());
  EXPECT_EQ(read_record("source").log_key().master_key_id(), new_id);
}

TEST_F(EncryptionCompletenessTest, EncryptionWaitsForADeletedImage) {
  create_plaintext_volume();
  create_image("image", "plain");
  apply_command(&Manager::delete_image, "image");
  ASSERT_OK(get_status(simulator.run_until_ready(start_encryption())));
}

TEST_F(EncryptionCompletenessTest, SalvageWrapsItsKeysWithThePresentActiveKey) {
  lose_both_copies("source");
  simulator.run_for(1s);
  const std::uint64_t new_id = key_source->add_key();
  auto request = make_request<admin::v1::SalvageVolumeRequest>("source");
  request.set_target_name("copy");
  ASSERT_OK(get_status(run_command(&Manager::salvage_volume, request)));
  EXPECT_EQ(read_record("copy").master_key_id(), new_id);
}

// Nothing overwrites freed log segments and cache slots.
TEST_F(EncryptionCompletenessTest, DevicesKeepNoPlaintextAfterTheEncryption) {
  create_plaintext_volume();
  ASSERT_OK(get_status(simulator.run_until_ready(start_encryption())));
  simulator.run_for(2 * options.scrub_interval);
  std::ptrdiff_t block_count = 0;
  for (SimulatedNode* node : cluster->list_nodes()) {
    for (const std::unique_ptr<SimulatedDevice>& device : node->devices) {
      block_count += std::ranges::count_if(device->take_snapshot(), [](const auto& block) {
        return std::ranges::count(block.second.get_bytes(), std::byte{kMarker}) == kBlockSize;
      });
    }
  }
  expect_at_most("plaintext_block_count", static_cast<double>(block_count), 0,
                 ExpectedFailure{.regression_limit = 512});
}

TEST_F(EncryptionCompletenessTest, SalvagedCopyOfAPlaintextVolumeHasAKey) {
  create_plaintext_volume();
  const std::vector<SimulatedNode*> hosts = lose_both_copies("plain");
  auto request = make_request<admin::v1::SalvageVolumeRequest>("plain");
  request.set_target_name("copy");
  ASSERT_OK(get_status(run_command(&Manager::salvage_volume, request)));
  EXPECT_NE(read_record("copy").master_key_id(), 0U);
  for (SimulatedNode* host : hosts) {
    cluster->start_node(*host);
  }
  attach_volume("copy", "host2");
  write_blocks("copy", {0, 8}, 2);
  apply_command(&Manager::flatten_volume, "copy");
  apply_command(&Manager::destage_volume, "copy");
  EXPECT_THAT(list_stored_key_ids("copy"), testing::ElementsAre(testing::Ne(0)));
  EXPECT_EQ(read_blocks("copy", {8, 248}), kMarker);
}

TEST_F(EncryptionCompletenessTest, RotationIsRefusedWhileAVolumesRecordIsUnreadable) {
  Transaction damage{.mutations = {{make_volume_key(read_record("source").id()), "damaged"}}};
  SimulatedMetadataStore store(cluster->get_metadata_server(), cluster->get_operator_loop());
  cluster->set_error_filter([](const Status&) { return true; });
  ASSERT_OK(get_status(simulator.run_until_ready(store.commit(std::move(damage)))));
  admin::v1::RotateMasterKeyRequest request;
  request.set_master_key_id(format_master_key_id(key_source->add_key()));
  EXPECT_EQ(run_command(&Manager::rotate_master_key, request).get_status().get_code(),
            ErrorCode::kFailedPrecondition);
}

TEST_F(EncryptionCompletenessTest, FlattenOfADetachedCloneStoresNoPlaintext) {
  create_plaintext_volume();
  create_image("image", "plain");
  ASSERT_OK(get_status(run_command(&Manager::create_volume, make_clone_request("clone", "image"))));
  apply_command(&Manager::flatten_volume, "clone");
  EXPECT_THAT(list_stored_key_ids("clone"), ElementsAre(Ne(0)));
  const std::string holder = read_record("clone").lease().host();
  EXPECT_EQ(request_keys(holder.empty() ? "host1" : holder, "clone"), ErrorCode::kPermissionDenied);
  attach_volume("clone", "host1");
  EXPECT_EQ(read_blocks("clone", {0, 256}), kMarker);
}

TEST_F(EncryptionCompletenessTest, PlaintextInARecoveredLogIsNotReportedAsEncrypted) {
  // A write must race with the start of the encryption, and stay in the log.
  for (Duration interval = 5ms; interval > 0ms; interval -= 250us) {
    require_success(create_volume("plain", /*is_unencrypted=*/true));
    attach_volume("plain", "host0");
    write_blocks("plain", {0, 1}, kMarker);
    auto start = start_encryption(/*returns_after_start=*/true);
    for (std::uint64_t block = 1; !start.is_ready(); block = (block + 1) % 256) {
      write_blocks("plain", {block, 1}, kMarker);
      simulator.run_for(interval);
    }
    // The stored stripes are encrypted meanwhile, and the log is not destaged.
    simulator.run_for(10s);
    if (apply_command(&Manager::show_volume, "plain").dirty_bytes() > 0) {
      break;
    }
    delete_volume("plain");
  }
  ASSERT_GT(apply_command(&Manager::show_volume, "plain").dirty_bytes(), 0);
  cluster->crash_node(cluster->get_node("host0"), CrashMode::kProcessKill);
  cluster->start_node(cluster->get_node("host0"));
  admin::v1::Volume report;
  ASSERT_TRUE(wait_until(
      [&] {
        report = apply_command(&Manager::show_volume, "plain");
        return report.has_plaintext_bytes();
      },
      100us));
  EXPECT_EQ(report.dirty_bytes(), 0);
  ASSERT_OK(get_status(simulator.run_until_ready(start_encryption())));
  detach_and_release("plain");
  attach_volume("plain", "host1");
  EXPECT_EQ(read_blocks("plain", {0, 2}), kMarker);
}

TEST_F(EncryptionCompletenessTest, EncryptionWaitsForAClosedOrAbandonedTransfer) {
  for (const bool is_closed : {true, false}) {
    create_plaintext_volume();
    create_snapshot("plain@a");
    const admin::v1::OpenTransferRequest request = make_transfer_request("plain@a");
    ASSERT_OK(get_status(run_command(&Manager::open_transfer, request)));
    if (is_closed) {
      admin::v1::CloseTransferRequest closure;
      closure.set_id(request.id());
      ASSERT_OK(get_status(run_command(&Manager::close_transfer, closure)));
    } else {
      simulator.run_for(40s);
    }
    ASSERT_OK(get_status(simulator.run_until_ready(start_encryption())));
    delete_volume("plain");
  }
}

TEST_F(EncryptionCompletenessTest, RenewedTransferLastsAndAvoidsTheNamedHost) {
  create_snapshot("source@a");
  admin::v1::OpenTransferRequest request = make_transfer_request("source@a");
  const admin::v1::OpenTransferResponse first = *run_command(&Manager::open_transfer, request);
  for (int count = 0; count < 4; ++count) {
    simulator.run_for(30s);
    EXPECT_EQ(run_command(&Manager::open_transfer, request)->export_instance(),
              first.export_instance());
  }
  request.add_avoided_hosts(first.host());
  EXPECT_NE(run_command(&Manager::open_transfer, request)->host(), first.host());
}

TEST_F(EncryptionCompletenessTest, AcceptedRollbackRiskRestartsARestore) {
  const std::string name = "incomplete-" + std::string(32, '0');
  require_success(create_volume(name));
  auto request = make_request<admin::v1::OpenTransferRequest>(name);
  request.set_id(read_record(name).id());
  request.set_host("host2");
  request.set_cursor(7);
  EXPECT_EQ(run_command(&Manager::open_transfer, request)->cursor(), 7);
  cluster->crash_node(cluster->get_node("host2"), CrashMode::kPowerLoss);
  auto removal = make_request<admin::v1::RemoveNodeRequest>("host2");
  removal.set_accept_rollback_risk(true);
  ASSERT_OK(get_status(run_command(&Manager::remove_node, removal)));
  request.clear_host();
  request.clear_cursor();
  EXPECT_EQ(run_command(&Manager::open_transfer, request)->cursor(), 0);
}

TEST_F(EncryptionCompletenessTest, TransferWithoutItsMasterKeyFailsAndDegradesTheHealth) {
  create_snapshot("source@a");
  key_source->key_set = {};
  key_source->add_key();
  restart_managers();
  const auto transfer = run_command(&Manager::open_transfer, make_transfer_request("source@a"));
  EXPECT_THAT(std::string(transfer.get_status().get_message()), HasSubstr("lacks master key"));
  EXPECT_EQ(simulator.run_until_ready(cluster->get_status())->health(), "degraded");
}

TEST_F(EncryptionCompletenessTest, RestartedManagerAttachesWhileAnotherHasTheKey) {
  key_source->is_down = true;
  SimulatedNode& restarted = cluster->get_node("manager0");
  cluster->crash_node(restarted, CrashMode::kProcessKill);
  cluster->start_node(restarted);
  simulator.run_for(2s);
  auto request = make_request<admin::v1::AttachVolumeRequest>("source");
  request.set_host("host1");
  request.set_force(true);
  ASSERT_OK(get_status(
      simulator.run_until_ready(cluster->get_manager(restarted).attach_volume(request, kTimeout))));
  attach_volume("source", "host1");
  EXPECT_EQ(read_blocks("source", {0, 256}), 1);
}

}  // namespace
}  // namespace twinblk
