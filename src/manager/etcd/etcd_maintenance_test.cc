#include "manager/etcd/etcd_maintenance.h"

#include <gmock/gmock.h>

#include "manager/etcd/etcd_process.h"
#include "manager/etcd/raft_log.h"
#include "manager/etcd/test_cluster.h"
#include "support/checkers/targets/target_check.h"

namespace twinblk {
namespace {

namespace api = etcdserverpb;
using testing::HasSubstr;

constexpr Duration kCheckInterval = std::chrono::milliseconds(20);

class EtcdMaintenanceTest : public EtcdClusterTest {
 protected:
  GrpcCredentials load_credentials() { return *load_grpc_credentials(get_tls_options("manager0")); }
  MemberClient create_client(int index) { return {load_credentials(), get_endpoint(index)}; }
  std::shared_ptr<grpc::Channel> create_channel() {
    return create_grpc_channel(load_credentials(), get_endpoint(0));
  }

  void start_compacting_store(Duration retention) {
    const CompactionOptions compaction{
        .max_growth_bytes = 4 * kMiB, .retention = retention, .check_interval = kCheckInterval};
    store = *create_etcd_store(*loop, {.members = {get_endpoint(0)},
                                       .tls = get_tls_options("manager0"),
                                       .compaction = compaction});
  }

  bool is_revision_compacted(Revision revision) {
    api::RangeRequest request = make_quorum_probe();
    request.set_revision(revision);
    grpc::ClientContext context;
    api::RangeResponse response;
    return is_compacted(convert_transport_status(
        api::KV::Stub(create_channel()).Range(&context, request, &response), get_endpoint(0)));
  }

  std::string describe_errors() {
    std::string description;
    for (const Status& error : wait_for(store->list_member_errors())) {
      description += error.get_message();
    }
    return description;
  }
};

TEST_F(EtcdMaintenanceTest, SpaceAlarmIsReportedAndCleared) {
  start_cluster(1);
  store.reset();
  api::AlarmRequest request;
  request.set_action(api::AlarmRequest::ACTIVATE);
  request.set_alarm(api::NOSPACE);
  request.set_member_id(1);
  grpc::ClientContext context;
  api::AlarmResponse response;
  ASSERT_TRUE(api::Maintenance::Stub(create_channel()).Alarm(&context, request, &response).ok());

  store = create_store("manager0");
  EXPECT_TRUE(wait_until([&] { return testing::Value(describe_errors(), HasSubstr("NOSPACE")); }));
  write_key("key", "value");
  EXPECT_TRUE(wait_until([&] { return describe_errors().empty(); }));
}

TEST_F(EtcdMaintenanceTest, LargeRevisionsAreCompactedLongBeforeTheQuota) {
  start_cluster(1);
  start_compacting_store(/*retention=*/kCheckInterval);
  const Revision first_revision = write_key("key", "value");
  for (int index = 0; index < 8; ++index) {
    write_key("key", std::string(kMiB, 'x'));
  }
  EXPECT_TRUE(wait_until([&] {
    const Status status = wait_for(store->wait_for_changes("", first_revision)).get_status();
    return status.get_code() == ErrorCode::kNotFound;
  }));
}

TEST_F(EtcdMaintenanceTest, LiveDataAboveTheLimitIsCompactedOnceAndAfterTheRetention) {
  constexpr Duration kRetention = 25 * kCheckInterval;
  start_cluster(1);
  const Revision first_revision = write_key("key", "value");
  for (int index = 0; index < 8; ++index) {
    write_key(fmt::format("large{}", index), std::string(kMiB, 'x'));
  }
  // etcd counts the pages of a write only when it has flushed them.
  ASSERT_TRUE(wait_until([&] {
    const auto status = create_client(0).get_status();
    return status.is_ok() && std::cmp_greater(status->db_size_in_use(), 8 * kMiB);
  }));
  const TimePoint start_time = loop->get_time();
  start_compacting_store(kRetention);
  ASSERT_TRUE(wait_until([&] { return is_revision_compacted(first_revision); }));
  EXPECT_GE(loop->get_time() - start_time, kRetention);

  const Revision later_revision = write_key("key", "later");
  write_key("key", "last");
  wait_for(loop->sleep_for(3 * kRetention));
  EXPECT_FALSE(is_revision_compacted(later_revision));

  for (int index = 0; index < 8; ++index) {
    write_key("key", std::string(kMiB, 'x'));
  }
  EXPECT_TRUE(wait_until([&] { return is_revision_compacted(later_revision); }));
}

TEST_F(EtcdMaintenanceTest, MemberThatIsNotConfiguredIsReported) {
  start_cluster(1);
  const std::string peer_url = make_member_url(get_endpoint(0).address);
  EXPECT_TRUE(wait_until([&] {
    std::ignore = create_client(0).add_learner(peer_url);
    return testing::Value(describe_errors(), HasSubstr("etcd has 2 members"));
  }));
}

TEST_F(EtcdMaintenanceTest, ReplacementAtAnotherAddressRemovesItsPredecessorForGood) {
  start_cluster(3);
  write_key("key", "value");
  kill_member(2);
  start_member(5);
  ASSERT_TRUE(wait_until_all_vote());
  start_member(2);
  ASSERT_TRUE(wait_until_logged(2, "it is already running at"));
  kill_member(0);
  EXPECT_EQ(read_key("key"), "value");
}

// journal/bugs/etcd-rejoin-stalls-quorum.md. Only some shutdowns receive a pipelined message.
TEST_F(EtcdMaintenanceTest, RemovalOfAMemberThatHungInItsShutdownStallsNoOther) {
  start_cluster(3);
  MemberClient client = create_client(0);
  for (int attempt = 1;; ++attempt) {
    signal_member(2, SIGTERM);
    const TimePoint pause_time = loop->get_time() + std::chrono::milliseconds(400);
    while (loop->get_time() < pause_time) {
      std::ignore = client.list_members();  // Makes the leader send a heartbeat.
    }
    signal_member(2, SIGSTOP);
    if (attempt == 8 || testing::Value(read_member_log(2),
                                       HasSubstr(R"(process Raft message","local-member-id)"))) {
      break;
    }
    kill_member(2);
    start_member(2);
    ASSERT_TRUE(wait_until_all_vote());
  }
  std::uint64_t member_id = 0;
  ASSERT_TRUE(wait_until([&] {
    const Result<MemberList> members = create_client(0).list_members();
    if (members.is_ok()) {
      member_id =
          find_member(*members, make_member_url(get_options(2).members[2].peer_address))->id();
    }
    return members.is_ok();
  }));
  std::ignore = create_client(0).remove_member(member_id);
  const TimePoint deadline = loop->get_time() + std::chrono::seconds(8);
  bool is_serving = false;
  wait_until([&] {
    is_serving = create_client(0).list_members().is_ok() && create_client(1).list_members().is_ok();
    return is_serving || loop->get_time() > deadline;
  });
  EXPECT_TRUE(is_serving);
}

TEST_F(EtcdMaintenanceTest, StoppedLeaderMovesTheLeadershipAndSkipsTheShutdownOfEtcd) {
  start_cluster(3);
  int leader_index = 0;
  ASSERT_TRUE(wait_until([&] {
    leader_index = (leader_index + 1) % 3;
    const auto status = create_client(leader_index).get_status();
    return status.is_ok() && status->leader() == status->header().member_id();
  }));
  signal_member(leader_index, SIGTERM);
  EXPECT_EQ(wait_for_exit(leader_index), 0);
  // A busy machine can exceed the timeout of the transfer, or elect another leader first.
  const std::string log = read_member_log(leader_index);
  EXPECT_THAT(log, HasSubstr("the leadership"));
  EXPECT_THAT(log, testing::Not(HasSubstr("stopped TCP streaming")));
  write_key("key", "value");
}

TEST_F(EtcdMaintenanceTest, MemberWaitsUntilItsPredecessorReleasesThePort) {
  start_cluster(1);
  kill_member(0);
  {
    api::KV::Service service;
    grpc::ServerBuilder builder;
    builder.RegisterService(&service);
    const auto server = start_grpc_server(load_credentials(), get_endpoint(0).address, builder);
    ASSERT_TRUE(server.is_ok());
    start_member(0);
    ASSERT_TRUE(wait_until_logged(0, "cannot listen"));
  }
  EXPECT_TRUE(wait_until_all_vote());
}

TEST_F(EtcdMaintenanceTest, EtcdGetsNoProxyVariable) {
  start_cluster(1);
  kill_member(0);
  precede_etcd(0, "", "echo \"proxies=[$https_proxy$HTTPS_PROXY]\"");
  for (const char* name : {"https_proxy", "HTTPS_PROXY"}) {
    ::setenv(name, "http://127.0.0.1:9", 1);  // NOLINT(concurrency-mt-unsafe)
  }
  start_member(0);
  ASSERT_TRUE(wait_until_logged(0, "proxies="));
  EXPECT_THAT(read_member_log(0), HasSubstr("proxies=[]"));
}

TEST_F(EtcdMaintenanceTest, SilentLearnerDoesNotKeepARestartedMemberOut) {
  start_cluster(5);
  signal_member(4, SIGSTOP);
  const std::string peer_url = make_member_url(get_options(4).members[4].peer_address);
  ASSERT_TRUE(wait_until([&] {
    MemberClient client = create_client(1);
    const Result<MemberList> members = client.list_members();
    const api::Member* member = members.is_ok() ? find_member(*members, peer_url) : nullptr;
    if (member == nullptr) {
      std::ignore = client.add_learner(peer_url);
    } else if (!member->is_learner()) {
      std::ignore = client.remove_member(member->id());
    }
    return member != nullptr && member->is_learner();
  }));

  kill_member(0);
  start_member(0);
  ASSERT_TRUE(wait_until_logged(0, "rejoins as a learner"));
  EXPECT_TRUE(wait_until([&] { return create_client(0).list_members().is_ok(); }));
}

TEST_F(EtcdMaintenanceTest, QuorumReturnsIfTheOthersRestartBeforeAPromotedMemberAnswers) {
  start_cluster(3);
  // etcd promotes a learner that has acknowledged 90% of the log, so the last entries must be few.
  for (int index = 0; index < 60; ++index) {
    write_key("key", "value");
  }
  kill_member(0);
  // The initializing etcd pauses its wrapper, and so publishes its name. The real one pauses
  // itself.
  precede_etcd(0, "kill -STOP $PPID", "kill -STOP $$");
  start_member(0);
  const auto wait_for_role = [this](bool is_learner) {
    return wait_until([&] {
      const Result<MemberList> members = create_client(1).list_members();
      return members.is_ok() && std::ranges::any_of(*members, [&](const api::Member& member) {
               return member.name() == "etcd0" && member.is_learner() == is_learner;
             });
    });
  };
  ASSERT_TRUE(wait_until_paused(0));
  ASSERT_TRUE(wait_for_role(/*is_learner=*/true));
  // The name does not imply an acknowledgement. A member sends one before it logs the next entries.
  const auto get_position = [this](int index) {
    return *read_raft_log_position(get_etcd_directory(get_options(index)));
  };
  for (int round = 0; round < 3; ++round) {
    write_key("key", "value");
    const RaftLogPosition position = std::max(get_position(1), get_position(2));
    ASSERT_TRUE(wait_until([&] { return get_position(0) >= position; }));
  }
  signal_member(0, SIGCONT);
  ASSERT_TRUE(wait_until_paused(0));
  ASSERT_TRUE(wait_for_role(/*is_learner=*/false));

  kill_member(1);
  kill_member(2);
  start_member(1);
  start_member(2);
  signal_member(0, SIGCONT);
  EXPECT_TRUE(wait_until_all_vote());
}

TEST_F(EtcdMaintenanceTest, SlowTransferIsEndedNeitherByItsMemberNorByAWaitingOne) {
  start_cluster(5);
  kill_member(0);
  const std::filesystem::path data_directory = get_options(0).data_directory;
  // Only the first attempt receives this slow snapshot.
  precede_etcd(0,
               fmt::format("cd '{}' && mkdir started && mkdir -p current && for i in $(seq 65); do "
                           "echo $i >> current/snapshot; sleep 0.2; done && mkdir completed && "
                           "until [ -e checked ]; do echo >> current/snapshot; sleep 0.2; done",
                           data_directory.string()),
               "");
  start_member(0);
  ASSERT_TRUE(wait_until_logged(0, "rejoins as a learner"));
  kill_member(1);
  start_member(1);
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(data_directory / "completed"); }));
  EXPECT_EQ(read_member_log(1).find("rejoins as a learner"), std::string::npos);
  std::filesystem::create_directory(data_directory / "checked");
  EXPECT_TRUE(wait_until_all_vote());
}

TEST_F(EtcdMaintenanceTest, OperatorRestoresTheQuorumAfterOneDeathAndOneRestart) {
  start_cluster(3);
  kill_member(2);
  write_key("key", "value");
  kill_member(1);
  start_member(1);
  ASSERT_TRUE(wait_until_logged(1, "accept-rollback-risk"));
  expect_at_least("has_quorum_without_operator", wait_for(store->read_key("key")).is_ok() ? 1 : 0,
                  1, ExpectedFailure{.regression_limit = 0});
  const std::ofstream file(get_options(1).data_directory / "accept-rollback-risk");
  EXPECT_EQ(read_key("key"), "value");

  std::filesystem::remove_all(get_options(2).data_directory);
  start_member(2);
  EXPECT_TRUE(wait_until_all_vote());
}

}  // namespace
}  // namespace twinblk
