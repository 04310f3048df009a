#include "host/mirror/fragment_writer.h"

#include <gmock/gmock.h>

#include "base/probe.h"
#include "support/simulator/simulated_device.h"
#include "support/simulator/simulated_network.h"
#include "support/simulator/simulator.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

constexpr VolumeId kVolumeId{7};
constexpr Epoch kEpoch{2};
constexpr std::uint64_t kIncarnation = 100;
constexpr RecordHeader kLargeHeader{.range = {0, 16}};

BlockData create_data(int value) {
  Buffer bytes = Buffer::allocate(kLargeHeader.range.get_size_bytes());
  std::ranges::fill(bytes.get_mutable_bytes(), static_cast<std::byte>(value));
  return BlockData::from_bytes(std::move(bytes));
}

proto::VolumeRecord create_volume_record() {
  proto::VolumeRecord record;
  record.set_id(to_integer(kVolumeId));
  return record;
}

struct TestHost {
  TestHost(Simulator& simulator, SimulatedEventLoop& loop, SimulatedFabric& fabric,
           const std::string& name)
      : device(loop, 16 * kMiB),
        log(*simulator.run_until_ready(
            open_write_log(loop, device, {.initial_limit_bytes = 16 * kMiB}))),
        service(loop, log.get(),
                {.incarnation = kIncarnation,
                 .pool_bytes = 2 * kMiB,
                 .total_limit_bytes = 4 * kMiB,
                 .reserve_space = [](std::uint64_t) { return Future<>::make_ready(); }}),
        network(fabric, loop, {.name = name, .role = "host"}) {}

  SimulatedDevice device;
  std::unique_ptr<WriteLog> log;
  CopyService service;
  SimulatedNetwork network;
};

class FragmentWriterTest : public testing::Test {
 protected:
  FragmentWriterTest() {
    proto::NodeRecord host;
    host.set_name("mirror");
    host.add_shards()->set_address("mirror:1");
    directory_.update_host(host);
    server_.start(*mirror_.network.listen("mirror:1"));
  }

  void SetUp() override { mirror_.service.register_methods(server_); }

  void open_fragment(Epoch epoch) {
    proto::Fragment fragment;
    fragment.set_epoch(to_integer(epoch));
    fragment.set_first_sequence(1);
    for (const char* host : {"owner", "mirror"}) {
      proto::Copy& copy = *fragment.add_copies();
      copy.set_host(host);
      copy.set_incarnation(kIncarnation);
    }
    writer_.emplace(
        client_, fragment,
        FragmentWriterOptions{
            .describe_demand = [](proto::RenewLeaseRequest&) {},
            .on_window = [](bool, std::uint64_t) {},
            .on_commit = [this] { commit_.set_value(); },
            .on_change = [this] { was_suspect_ |= writer_ && writer_->has_suspect_copy(); }});
    simulator_.run_for(100ms);
  }

  StageTicket stage_data(const BlockData& data) {
    const StageTicket ticket = simulator_.run_until_ready(writer_->stage_data(data));
    EXPECT_NE(ticket.route.stage_id, 0U);
    return ticket;
  }

  // The record is the first of the fragment `epoch`.
  void expect_commit(Epoch epoch, const BlockData& data, const StageTicket& ticket) {
    Future<> commit = commit_.get_future();
    writer_->append_record(kLargeHeader, data, ticket, loop_.get_time());
    simulator_.run_for(500ms);
    ASSERT_TRUE(commit.is_ready());
    EXPECT_FALSE(was_suspect_);
    for (TestHost* host : {&owner_, &mirror_}) {
      const Result<BlockData> stored = simulator_.run_until_ready(
          host->log->read({kVolumeId, epoch, Sequence{1}}, kLargeHeader.range));
      ASSERT_TRUE(stored.is_ok());
      EXPECT_TRUE(std::ranges::equal(stored->bytes.get_bytes(), data.bytes.get_bytes()));
    }
  }

  const BlockData first_data_ = create_data(1);
  const BlockData second_data_ = create_data(2);
  Simulator simulator_;
  SimulatedEventLoop loop_{simulator_};
  SimulatedFabric fabric_{simulator_, {}};
  TestHost owner_{simulator_, loop_, fabric_, "owner"};
  TestHost mirror_{simulator_, loop_, fabric_, "mirror"};
  RpcServer server_{loop_};
  RpcClient rpc_client_{loop_, owner_.network};
  HostDirectory directory_;
  CopyTransport transport_{loop_, rpc_client_, directory_, owner_.service, "owner"};
  CopyClient client_{transport_, create_volume_record(), Epoch{1}};
  Promise<void> commit_;
  bool was_suspect_ = false;
  std::optional<FragmentWriter> writer_;
};

TEST_F(FragmentWriterTest, ExpiredStagedDataIsSentAgainWithoutSuspectingTheMirror) {
  open_fragment(kEpoch);
  const StageTicket ticket = stage_data(first_data_);
  simulator_.run_for(6s);
  mirror_.service.remove_expired_claims();
  const std::atomic<std::uint64_t>& miss_count = get_probe_counter("mirror.staged_data_missing");
  const std::uint64_t initial_miss_count = miss_count;
  expect_commit(kEpoch, first_data_, ticket);
  EXPECT_EQ(miss_count, initial_miss_count + 1);
}

// Each writer numbers its stages from one, so the old ticket names the new fragment's data.
TEST_F(FragmentWriterTest, TicketOfAnEarlierFragmentIsIgnored) {
  constexpr Epoch kNextEpoch{3};
  open_fragment(kEpoch);
  const StageTicket old_ticket = stage_data(first_data_);
  open_fragment(kNextEpoch);
  ASSERT_EQ(stage_data(second_data_).route.stage_id, old_ticket.route.stage_id);
  expect_commit(kNextEpoch, first_data_, old_ticket);
}

// The mirror answers heartbeats, but no append.
class BlockedPathTest : public FragmentWriterTest {
 protected:
  void SetUp() override {
    server_.add_method({kAppendMethodName, {"host"}, [](RpcServer::IncomingCall /*call*/) {}});
    server_.register_method<proto::HeartbeatRequest, proto::HeartbeatResponse>(
        {"host"}, [this](const PeerIdentity& /*peer*/, const auto& /*request*/) {
          ++heartbeat_count_;
          return CopyService::Reply<proto::HeartbeatResponse>::make_ready(
              Message<proto::HeartbeatResponse>{.body = mirror_.service.create_heartbeat()});
        });
    server_.register_method<proto::RenewLeaseRequest, proto::RenewLeaseResponse>(
        {"host"}, [this](const PeerIdentity& /*peer*/, auto request) {
          return answers_renewals_ ? mirror_.service.handle_request(std::move(request))
                                   : CopyService::Reply<proto::RenewLeaseResponse>();
        });
    open_fragment(kEpoch);
  }

  bool answers_renewals_ = true;
  int heartbeat_count_ = 0;
};

TEST_F(BlockedPathTest, MirrorThatReceivesNoRecordIsSuspectAfterOneSecond) {
  writer_->append_record(kLargeHeader, first_data_, {}, loop_.get_time());
  simulator_.run_for(900ms);
  EXPECT_FALSE(was_suspect_);
  simulator_.run_for(150ms);
  EXPECT_TRUE(was_suspect_);
  EXPECT_THAT(writer_->describe_problem(),
              testing::HasSubstr("mirror is failing: it answers heartbeats"));
}

TEST_F(BlockedPathTest, HeartbeatsRenewNoLease) {
  ASSERT_TRUE(writer_->has_valid_lease());
  answers_renewals_ = false;
  simulator_.run_for(kLeasePeriod);
  EXPECT_GT(heartbeat_count_, 20);
  EXPECT_FALSE(writer_->has_valid_lease());
  simulator_.run_for(500ms);
  EXPECT_THAT(writer_->describe_problem(), testing::HasSubstr("no lease renewal"));
}

}  // namespace
}  // namespace twinblk
