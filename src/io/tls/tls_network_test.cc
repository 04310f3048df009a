#include "io/tls/tls_network.h"

#include <gmock/gmock.h>
#include <linux/filter.h>
#include <netinet/tcp.h>

#include "io/net/unix_socket.h"
#include "io/tls/tls_connector.h"
#include "io/tls/tls_test_fixture.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

Buffer copy_output(TlsHandshake& handshake) {
  const std::string output = handshake.take_output();
  return Buffer::copy_from(std::as_bytes(std::span(output)));
}

class TlsNetworkTest : public TlsTest {
 protected:
  Status receive_until_error(Stream& stream) {
    return wait_for(receive_at_least(stream, SIZE_MAX)).get_status();
  }

  // Also verifies that no other stream was accepted before.
  void expect_valid_client_is_accepted() {
    const std::unique_ptr<Stream> client = *wait_for(network->connect(endpoint));
    const std::unique_ptr<Stream> server = wait_for(tls_listener->accept());
    EXPECT_EQ(client->get_peer().name, "storage0");
    EXPECT_EQ(client->get_peer().role, "storage");
    EXPECT_EQ(server->get_peer().name, "host0");
    EXPECT_EQ(server->get_peer().role, "host");
  }

  // Completes the client's side of a handshake with a modified configuration.
  Result<std::unique_ptr<Stream>> connect_with_context(const TlsContext& context) {
    return wait_for(establish_tls_stream(
        TlsWorkerPool::get_instance(),
        {.socket = *wait_for(connect_tcp_socket(loop->get_reactor(), endpoint.address)),
         .context = context,
         .side = TlsSide::kClient,
         .description = "server",
         .records_per_key = 4}));
  }

  Status connect_and_receive(const TlsContext& context) {
    const Result<std::unique_ptr<Stream>> stream = connect_with_context(context);
    RETURN_IF_ERROR(stream);
    return receive_until_error(**stream);
  }
};

TEST_F(TlsNetworkTest, HostNameIsResolved) {
  endpoint.address.replace(0, endpoint.address.find(':'), "localhost");
  static_cast<void>(network->connect(endpoint));
  expect_valid_client_is_accepted();
}

TEST_F(TlsNetworkTest, ServerReceivesLargePayloadInOneBatchAndLaterBytesAtOnce) {
  const std::unique_ptr<Stream> client = *wait_for(network->connect(endpoint));
  const std::unique_ptr<Stream> server = wait_for(tls_listener->accept());
  server->expect_bulk_input();
  wait_for(loop->yield());
  const Buffer payload = make_random_buffer(300 * kKiB, 1);
  const Buffer destination = Buffer::allocate(payload.get_size());
  Future<Result<Buffer>> input = server->receive_into(destination);
  wait_for(loop->yield());
  client->send(payload.get_slice(0, 64 * kKiB));
  wait_for(client->wait_until_sent(0));
  wait_for(loop->sleep_for(10ms));
  EXPECT_FALSE(input.is_ready());
  client->send(payload.get_slice(64 * kKiB, payload.get_size() - 64 * kKiB));
  for (std::size_t offset = 0; offset < payload.get_size();) {
    const Result<Buffer> bytes = wait_for(limit_duration(*loop, 30s, std::move(input)));
    ASSERT_TRUE(bytes.is_ok()) << offset;
    ASSERT_TRUE(have_equal_bytes(*bytes, payload.get_slice(offset, bytes->get_size())));
    offset += bytes->get_size();
    input = server->receive_into(destination.get_slice(offset, payload.get_size() - offset));
  }
  client->send(make_random_buffer(1, 2));
  EXPECT_TRUE(wait_for(limit_duration(*loop, 30s, std::move(input))).is_ok());
}

TEST_F(TlsNetworkTest, ServerThatAwaitsLargePayloadSeesTheEndOfTheStream) {
  std::unique_ptr<Stream> client = *wait_for(network->connect(endpoint));
  const std::unique_ptr<Stream> server = wait_for(tls_listener->accept());
  server->expect_bulk_input();
  Future<Result<Buffer>> input = server->receive_into(Buffer::allocate(kMiB));
  wait_for(loop->sleep_for(1ms));
  client = nullptr;
  EXPECT_EQ(wait_for(limit_duration(*loop, 30s, std::move(input))).get_status().get_code(),
            ErrorCode::kUnavailable);
}

TEST_F(TlsNetworkTest, ServerWithAnotherNameIsRejected) {
  const Status status = wait_for(network->connect({"storage1", endpoint.address})).get_status();
  EXPECT_EQ(status.get_code(), ErrorCode::kPermissionDenied);
  EXPECT_THAT(status.get_message(), HasSubstr("name=\"storage0\""));
}

TEST_F(TlsNetworkTest, CertificateOfAnotherAuthorityIsRejectedByEitherSide) {
  TlsOptions foreign = issue_test_certificate(directory.get_path(), "host9", "host", "other-ca");
  EXPECT_EQ(
      wait_for((*create_tls_network(*loop, foreign))->connect(endpoint)).get_status().get_code(),
      ErrorCode::kPermissionDenied);
  foreign.ca_certificate_path = client_options.ca_certificate_path;
  EXPECT_THAT(connect_and_receive(*create_tls_context(foreign)).get_message(),
              HasSubstr("unknown ca"));
  expect_valid_client_is_accepted();
}

TEST_F(TlsNetworkTest, ClientWithoutACertificateOrTls13IsRejected) {
  const TlsContext anonymous(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  TlsHandshake::prepare_context(*anonymous);
  SSL_CTX_load_verify_file(anonymous.get(), client_options.ca_certificate_path.c_str());
  EXPECT_THAT(connect_and_receive(anonymous).get_message(), HasSubstr("certificate required"));
  const TlsContext outdated = *create_tls_context(client_options);
  SSL_CTX_set_min_proto_version(outdated.get(), TLS1_2_VERSION);
  SSL_CTX_set_max_proto_version(outdated.get(), TLS1_2_VERSION);
  EXPECT_THAT(connect_and_receive(outdated).get_message(), HasSubstr("protocol version"));
  expect_valid_client_is_accepted();
}

TEST_F(TlsNetworkTest, EachCipherSuiteExchangesDataAcrossKeyUpdates) {
  for (const char* suite : {"TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384"}) {
    const TlsContext context = *create_tls_context(client_options);
    ASSERT_EQ(SSL_CTX_set_ciphersuites(context.get(), suite), 1);
    const std::unique_ptr<Stream> client = *connect_with_context(context);
    const std::unique_ptr<Stream> server = wait_for(tls_listener->accept());
    const Buffer data = make_random_buffer(300001, 1);
    client->send(data);
    server->send(data);
    EXPECT_TRUE(have_equal_bytes(*wait_for(receive_at_least(*server, data.get_size())), data));
    EXPECT_TRUE(have_equal_bytes(*wait_for(receive_at_least(*client, data.get_size())), data));
  }
}

TEST_F(TlsNetworkTest, SilentAndMalformedClientsDoNotBlockAccept) {
  const std::unique_ptr<Stream> silent = *wait_for(connect_to_plain_tcp(*loop, endpoint.address));
  const std::unique_ptr<Stream> malformed =
      *wait_for(connect_to_plain_tcp(*loop, endpoint.address));
  malformed->send(make_random_buffer(1000, 1));
  EXPECT_EQ(receive_until_error(*malformed).get_code(), ErrorCode::kUnavailable);
  expect_valid_client_is_accepted();
}

TEST_F(TlsNetworkTest, SilentClientIsClosedAfterTheHandshakeTimeout) {
  tls_listener.reset();
  server_options.handshake_timeout = 5ms;
  tls_listener = *(*create_tls_network(*loop, server_options))->listen(endpoint.address);
  const std::unique_ptr<Stream> silent = *wait_for(connect_to_plain_tcp(*loop, endpoint.address));
  EXPECT_EQ(receive_until_error(*silent).get_code(), ErrorCode::kUnavailable);
}

TEST_F(TlsNetworkTest, ConnectAndListenerCanBeDestroyedAtEveryStep) {
  for (int step_count = 0; step_count < 12; ++step_count) {
    const Future<Result<std::unique_ptr<Stream>>> attempt = network->connect(endpoint);
    const Future<std::unique_ptr<Stream>> accepted = tls_listener->accept();
    for (int step = 0; step < step_count; ++step) {
      wait_for(loop->yield());
    }
    tls_listener.reset();
    tls_listener = *(*create_tls_network(*loop, server_options))->listen(endpoint.address);
  }
  expect_valid_client_is_accepted();
}

TEST_F(TlsNetworkTest, DataSentBeforeAcceptIsReceived) {
  const Buffer data = make_random_buffer(40000, 1);
  const std::unique_ptr<Stream> client = *wait_for(network->connect(endpoint));
  client->send(data);
  const std::unique_ptr<Stream> server = wait_for(tls_listener->accept());
  EXPECT_TRUE(have_equal_bytes(*wait_for(receive_at_least(*server, data.get_size())), data));
}

// One send() carries the client's Finished message and the first `prefix_bytes` of its records.
TEST_F(TlsNetworkTest, DataThatArrivesWithTheLastHandshakeMessageIsReceived) {
  constexpr std::size_t kRecordBytes = 500 + kTlsOverheadBytes;
  const Buffer data = make_random_buffer(1000, 1);
  for (const std::size_t prefix_bytes :
       {std::size_t{1}, kTlsHeaderBytes, kRecordBytes, kRecordBytes + 9, 2 * kRecordBytes}) {
    SCOPED_TRACE(prefix_bytes);
    const std::unique_ptr<Stream> client = *wait_for(connect_to_plain_tcp(*loop, endpoint.address));
    TlsHandshake handshake(*create_tls_context(client_options), TlsSide::kClient);
    for (Buffer input;; input = *wait_for(client->receive())) {
      std::span<const std::byte> bytes = input.get_bytes();
      ASSERT_TRUE(handshake.process_input(bytes).is_ok());
      if (handshake.is_complete()) {
        break;
      }
      client->send(copy_output(handshake));
    }
    TlsSession session(handshake, TlsRecordWriter::kRecordsPerKey);
    session.encrypt({&data, 1}, 0, 500);
    session.encrypt({&data, 1}, 500, 500);
    const std::span<const std::byte> records = session.get_output();
    client->send(concatenate_buffers(
        {copy_output(handshake), Buffer::copy_from(records.first(prefix_bytes))}));
    const std::unique_ptr<Stream> server = wait_for(tls_listener->accept());
    client->send(Buffer::copy_from(records.subspan(prefix_bytes)));
    const Result<Buffer> received = wait_for(receive_at_least(*server, data.get_size()));
    ASSERT_TRUE(received.is_ok()) << received.get_status().get_message();
    EXPECT_TRUE(have_equal_bytes(*received, data));
  }
}

// The server has acknowledged the ClientHello, and does not answer it.
class PendingHandshakeTest : public TlsTest {
 protected:
  void SetUp() override {
    for (char byte = 0; recv(server.get(), &byte, 1, MSG_DONTWAIT) != 1;) {
      ASSERT_FALSE(attempt.is_ready());
      wait_for(loop->sleep_for(1ms));
      if (!server.is_valid()) {
        server = FileDescriptor(accept(listener.get(), nullptr, nullptr));
      }
    }
    ASSERT_TRUE(enable_tcp_option(TCP_QUICKACK));
  }

  bool enable_tcp_option(int name) {
    const int is_enabled = 1;
    return setsockopt(server.get(), IPPROTO_TCP, name, &is_enabled, sizeof(int)) == 0;
  }

  void expect_early_failure() {
    const auto stream = wait_for(limit_duration(*loop, 12s, std::move(attempt)));
    EXPECT_EQ(stream.get_status().get_code(), ErrorCode::kUnavailable);
  }

  const FileDescriptor listener = *listen_on_tcp_socket("127.0.0.1:0");
  Future<Result<std::unique_ptr<Stream>>> attempt =
      network->connect({"storage0", get_local_address(listener)});
  FileDescriptor server;
};

TEST_F(PendingHandshakeTest, FailsSoonAfterRebootOfServer) {
  // It makes the close silent.
  if (!enable_tcp_option(TCP_REPAIR)) {
    GTEST_SKIP() << "TCP_REPAIR needs root";
  }
  server = FileDescriptor();
  expect_early_failure();
}

TEST_F(PendingHandshakeTest, FailsSoonInPartition) {
  sock_filter drop_packet{.code = BPF_RET, .k = 0};
  const sock_fprog filter{1, &drop_packet};
  if (setsockopt(server.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter)) != 0) {
    GTEST_SKIP() << "SO_ATTACH_FILTER needs root";
  }
  expect_early_failure();
}

TEST_F(TlsNetworkTest, InvalidAddressesAndFilesGiveErrors) {
  for (const std::string address : {"", "127.0.0.1", ":1", "127.0.0.1:x", "127.0.0.1:65536"}) {
    EXPECT_EQ(network->listen(address).get_status().get_code(), ErrorCode::kInvalidArgument);
    EXPECT_EQ(wait_for(network->connect({"a", address})).get_status().get_code(),
              ErrorCode::kInvalidArgument);
  }
  EXPECT_EQ(network->listen(endpoint.address).get_status().get_code(), ErrorCode::kAlreadyExists);
  tls_listener.reset();
  EXPECT_EQ(wait_for(network->connect(endpoint)).get_status().get_code(), ErrorCode::kUnavailable);
  client_options.private_key_path = server_options.private_key_path;
  EXPECT_THAT(create_tls_network(*loop, client_options).get_status().get_message(),
              HasSubstr("storage0.key: key values mismatch"));
}

}  // namespace
}  // namespace twinblk
