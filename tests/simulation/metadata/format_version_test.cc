// Data of another format version is refused with both versions in the message, and is kept.

#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>

#include <cstring>
#include <sstream>

#include "manager/placement/table_store.h"
#include "manager/store/records.h"
#include "rpc/frame.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::HasSubstr;

class FormatVersionTest : public ScriptedFixture {
 protected:
  void SetUp() override { start_cluster(); }

  std::vector<std::string> list_problems() {
    const auto status = run_operation(cluster->get_status());
    return {status->problems().begin(), status->problems().end()};
  }
};

TEST_F(FormatVersionTest, RecordsInEtcdAreReportedAndKept) {
  SimulatedMetadataServer& server = cluster->get_metadata_server();
  ASSERT_OK(run_operation(detach_volume()));
  simulator->run_for(2s);
  proto::VolumeRecord volume = read_record();
  volume.set_format_version(2);
  const std::string volume_key = make_volume_key(volume.id());
  const std::string node_key = make_node_key("host1");
  proto::NodeRecord node =
      *parse_record<proto::NodeRecord>(server.read_prefix(node_key).entries.at(0));
  node.set_format_version(2);
  Transaction transaction;
  transaction.mutations = {{volume_key, volume.SerializeAsString()},
                           {node_key, node.SerializeAsString()}};
  const Revision revision = *server.commit(transaction);
  cluster->crash_node(cluster->get_node("host1"), CrashMode::kProcessKill);
  cluster->start_node(cluster->get_node("host1"));
  simulator->run_for(30s);

  const auto names_both_versions = HasSubstr("format_version=2, expected 1");
  EXPECT_THAT(std::string(run_operation(attach_volume(*owner)).get_message()), names_both_versions);
  admin::v1::DeleteVolumeRequest request;
  request.set_name(kVolumeName);
  EXPECT_FALSE(run_operation(cluster->call_manager(&Manager::delete_volume, request, 5s)).is_ok());
  for (const std::string& key : {volume_key, node_key}) {
    EXPECT_THAT(list_problems(), Contains(AllOf(HasSubstr(key), names_both_versions)));
    EXPECT_EQ(server.read_prefix(key).entries.at(0).revision, revision);
  }
}

TEST_F(FormatVersionTest, GroupTableIsReportedAndKept) {
  SimulatedMetadataServer& server = cluster->get_metadata_server();
  proto::GroupTableHeader header;
  ASSERT_TRUE(header.ParseFromString(*server.read_key(stripe::kTableHeaderKey).value));
  header.set_format_version(2);
  Transaction transaction;
  transaction.mutations = {{stripe::kTableHeaderKey, header.SerializeAsString()},
                           {stripe::kTableVersionKey, "0"}};
  const Revision revision = *server.commit(transaction);
  cluster->crash_node(cluster->get_node("storage0"), CrashMode::kProcessKill);
  simulator->run_for(30s);
  EXPECT_THAT(list_problems(), Contains(HasSubstr("format_version=2, expected 1")));
  EXPECT_EQ(server.read_key(stripe::kTableHeaderKey).revision, revision);
}

TEST_F(FormatVersionTest, RpcFrameClosesTheConnectionAndIsLogged) {
  std::ostringstream log;
  const auto previous_logger = spdlog::default_logger();
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(
      "test", std::make_shared<spdlog::sinks::ostream_sink_st>(log)));
  Buffer bytes =
      rpc::encode_frame(rpc::FrameKind::kRequest, 1, rpc::get_method_id<proto::PingRequest>(),
                        proto::PingRequest(), {})
          ->header_and_body;
  bytes.get_mutable_bytes()[offsetof(rpc::FrameHeader, version)] = std::byte{1};
  const auto stream = simulator->run_until_ready(
      observer->network.connect(cluster->get_manager_endpoints().front()));
  (*stream)->send(bytes);
  simulator->run_for(1s);
  spdlog::set_default_logger(previous_logger);
  EXPECT_TRUE((*stream)->is_peer_closed());
  EXPECT_THAT(log.str(), HasSubstr("peer=observer: RPC frame has version=1, expected 3 to 4"));
}

}  // namespace
}  // namespace twinblk
