#include "manager/test_fixture.h"
#include "proto/host_poll.pb.h"

namespace twinblk {
namespace {

constexpr int kHostCount = 2400;
constexpr int kRackCount = 60;
constexpr std::uint64_t kVolumeCount = 70'000;
constexpr std::uint64_t kFirstVolumeId = std::uint64_t{1} << kVolumeCounterBits;

class FleetScaleTest : public ManagerTest {
 protected:
  FleetScaleTest() {
    first_manager.reset();
    for (int index = 3; index < kHostCount; ++index) {
      proto::NodeRecord node;
      node.set_name(fmt::format("host{}", index));
      node.set_role(proto::NODE_ROLE_HOST);
      node.set_rack(fmt::format("rack{}", index % kRackCount));
      node.add_shards()->set_address(node.name());
      store_record(make_node_key(node.name()), node);
    }
    for (std::uint64_t index = 0; index < kVolumeCount; ++index) {
      proto::VolumeRecord volume;
      volume.set_id(kFirstVolumeId + index);
      volume.set_name(fmt::format("volume{}", index));
      volume.mutable_attachment()->set_host(fmt::format("host{}", index % kHostCount));
      volume.mutable_lease()->set_host(volume.attachment().host());
      proto::Fragment& fragment = *volume.add_fragments();
      fragment.add_copies()->set_host(volume.attachment().host());
      fragment.add_copies()->set_host(fmt::format("host{}", (index + 1) % kHostCount));
      store_record(make_volume_key(volume.id()), volume);
      proto::NameRecord name;
      name.set_volume_id(volume.id());
      store_record(make_name_key(volume.name()), name);
    }
    restart_manager();
    simulator.run_for(std::chrono::seconds(1));
  }

  template <typename Record>
  void store_record(const std::string& key, const Record& record) {
    Transaction transaction;
    add_conditional_write(transaction, key, record);
    CHECK(server.commit(transaction).is_ok());
  }
};

TEST_F(FleetScaleTest, SyncNeedsNoStoreAccessAndStatusStaysBounded) {
  server.get_options().min_latency = server.get_options().max_latency =
      std::chrono::milliseconds(100);
  auto request = make_named_request<proto::SyncHostRequest>("host1");
  const auto first = *call_manager<proto::SyncHostResponse>(1, request);
  EXPECT_EQ(first.volumes_size(), 60);
  for (const proto::VolumeRecord& volume : first.volumes()) {
    (*request.mutable_known_volume_revisions())[volume.id()] = volume.revision();
  }
  for (const proto::NodeRecord& node : first.nodes()) {
    (*request.mutable_known_node_revisions())[node.name()] = node.revision();
  }

  const Duration start_time = simulator.get_elapsed_time();
  const auto sync_start = std::chrono::steady_clock::now();
  for (int index = 0; index < kHostCount; ++index) {
    ASSERT_EQ(call_manager<proto::SyncHostResponse>(1, request)->volumes_size(), 0);
  }
  const Duration poll_start_time = simulator.get_elapsed_time();
  EXPECT_LT(poll_start_time - start_time, std::chrono::seconds(1));

  proto::PollHostRequest poll;
  poll.mutable_sync()->set_name("host1");
  poll.set_synced_revision(server.get_revision());
  const auto poll_start = std::chrono::steady_clock::now();
  for (int index = 0; index < kHostCount; ++index) {
    ASSERT_FALSE(call_manager<proto::PollHostResponse>(1, poll)->has_changes());
  }
  const auto status_start = std::chrono::steady_clock::now();
  EXPECT_LT(simulator.get_elapsed_time() - poll_start_time, std::chrono::seconds(1));

  const api::ClusterStatus status = get_status();
  EXPECT_EQ(status.volume_count(), kVolumeCount);
  EXPECT_EQ(status.problems_size(), 101);
  const auto record_duration = [](const std::string& name, Duration duration) {
    RecordProperty(name, static_cast<int>(duration / std::chrono::microseconds(1)));
  };
  record_duration("sync_us", (poll_start - sync_start) / kHostCount);
  record_duration("poll_us", (status_start - poll_start) / kHostCount);
  record_duration("status_us", std::chrono::steady_clock::now() - status_start);
}

}  // namespace
}  // namespace twinblk
