// Storage servers that send the root requests of release 4020294, among upgraded ones.

#include <cstring>

#include "proto/stripe_root_service.pb.h"
#include "rpc/frame.h"
#include "server_fixture.h"
#include "support/checkers/targets/target_check.h"

namespace twinblk::stripe::testing {
namespace {

// Clears RootReplicaAddress.omits_keys, which that release lacks, in each request.
class PreviousReleaseStream final : public Stream {
 public:
  explicit PreviousReleaseStream(std::unique_ptr<Stream> stream) : stream_(std::move(stream)) {}

  // rpc::send_frame() starts each frame with a buffer that holds its header and body.
  void send(Buffer data) override {
    if (remaining_payload_bytes_ > 0) {
      remaining_payload_bytes_ -= data.get_size();
    } else {
      rpc::FrameHeader header;
      std::memcpy(&header, data.get_bytes().data(), sizeof(header));
      remaining_payload_bytes_ = header.payload_bytes;
      clear_omits_keys<proto::ListRootsRequest>(header, data);
      clear_omits_keys<proto::ReadRootRequest>(header, data);
    }
    stream_->send(std::move(data));
  }

  const PeerIdentity& get_peer() const override { return stream_->get_peer(); }
  Future<Result<Buffer>> receive() override { return stream_->receive(); }
  std::size_t get_unsent_bytes() const override { return stream_->get_unsent_bytes(); }
  Future<> wait_until_sent(std::size_t limit_bytes) override {
    return stream_->wait_until_sent(limit_bytes);
  }
  bool is_peer_closed() const override { return stream_->is_peer_closed(); }

 private:
  template <typename Request>
  static void clear_omits_keys(const rpc::FrameHeader& header, Buffer& frame) {
    if (header.method_id != rpc::get_method_id<Request>()) {
      return;
    }
    const std::span<const std::byte> body = frame.get_bytes().subspan(sizeof(header));
    Request request;
    CHECK(request.ParseFromArray(body.data(), static_cast<int>(body.size())));
    request.mutable_replica()->clear_omits_keys();
    frame = rpc::encode_frame(header.kind, header.call_id, header.method_id, request, {})
                ->header_and_body;
  }

  std::unique_ptr<Stream> stream_;
  std::size_t remaining_payload_bytes_ = 0;
};

class PreviousReleaseNetwork final : public Network {
 public:
  explicit PreviousReleaseNetwork(Network& network) : network_(network) {}

  Result<std::unique_ptr<Listener>> listen(const std::string& address) override {
    return network_.listen(address);
  }

  Future<Result<std::unique_ptr<Stream>>> connect(Endpoint endpoint) override {
    Result<std::unique_ptr<Stream>> stream = co_await network_.connect(endpoint);
    CO_RETURN_IF_ERROR(stream);
    co_return std::make_unique<PreviousReleaseStream>(*std::move(stream));
  }

  Result<PeerIdentity> verify_signature(std::string_view message,
                                        std::string_view signature) override {
    return network_.verify_signature(message, signature);
  }

 private:
  Network& network_;
};

class PreviousReleaseTest : public ServerFixture {
 protected:
  static constexpr std::uint64_t kBlockCount = 2048;

  // The stripes are coded, so one remaining unit is a loss.
  void write_volume(std::uint64_t stamp) {
    constexpr std::uint64_t kStripeBlockCount = 128;
    for (std::uint64_t block = 0; block < kBlockCount; block += kStripeBlockCount) {
      write_blocks({block, kStripeBlockCount}, stamp);
    }
    expect_completion(holder_->get_volume().collect_before_release(), 20s);
  }

  std::vector<TestServer*> list_servers_without_root() {
    std::vector<TestServer*> servers;
    for (TestServer& server : cluster_->get_servers()) {
      servers.push_back(&server);
    }
    for (const proto::GroupMember& member :
         get_table().find_group(record_.root_group_id)->members()) {
      std::erase(servers, &cluster_->get_server_of_drive(DriveId{member.drive_id()}));
    }
    return servers;
  }

  void restart_servers(const std::vector<TestServer*>& servers, bool is_upgraded) {
    for (TestServer* server : servers) {
      cluster_->stop_server(*server);
      server->wrap_network = nullptr;
      if (!is_upgraded) {
        server->wrap_network = [](Network& network) {
          return std::make_unique<PreviousReleaseNetwork>(network);
        };
      }
      cluster_->start_server(*server);
    }
  }

  int count_lost_groups() {
    for (const std::string& problem : cluster_->check_redundancy().problems) {
      if (problem.find("too few reachable intact units") != std::string::npos) {
        return std::stoi(problem);
      }
    }
    return 0;
  }
};

// Such servers cannot read the root. One keeps the units whose deletion it has missed, and the
// others cannot exclude them.
TEST_F(PreviousReleaseTest, MissedDeletionsAreNotReportedAsLostStripes) {
  start_cluster({.server_count = 7, .controller = {.replacement_delay = 1h}});
  const std::vector<TestServer*> servers = list_servers_without_root();
  restart_servers(servers, /*is_upgraded=*/false);
  ASSERT_TRUE(wait_until_healthy());
  write_volume(7);
  cluster_->stop_server(*servers.back());
  write_volume(8);
  holder_ = nullptr;
  host_ = nullptr;
  get_simulator().run_for(10s);
  // A server ignores the stripes that it has deleted since its start.
  restart_servers(servers, /*is_upgraded=*/false);
  get_simulator().run_for(60s);

  EXPECT_EQ(count_lost_groups(), 0);
  EXPECT_EQ(read_on_new_host({0, kBlockCount}), Stamps(kBlockCount, 8));
  holder_ = nullptr;
  restart_servers(servers, /*is_upgraded=*/true);
  expect_recovery(Stamps(kBlockCount, 8));
}

}  // namespace
}  // namespace twinblk::stripe::testing
