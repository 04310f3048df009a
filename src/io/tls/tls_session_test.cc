#include "io/tls/tls_session.h"

#include <gmock/gmock.h>

#include <tuple>

#include "io/tls/tls_test_fixture.h"

namespace twinblk {
namespace {

using ::testing::HasSubstr;

std::span<const std::byte> to_bytes(const std::string& text) {
  return std::as_bytes(std::span(text));
}

std::string to_text(std::span<const std::byte> bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

std::string make_random_text(std::size_t size_bytes, std::uint32_t seed) {
  return to_text(make_random_buffer(size_bytes, seed).get_bytes());
}

// Connects a TlsSession with a peer that is only OpenSSL. The parameters are the session's side and
// the cipher suite.
class TlsSessionTest : public ::testing::TestWithParam<std::tuple<TlsSide, std::string>> {
 protected:
  TlsSessionTest() {
    SSL_CTX_set_ciphersuites(peer_context.get(), std::get<1>(GetParam()).c_str());
    SSL_CTX_use_certificate_chain_file(peer_context.get(), options.certificate_path.c_str());
    SSL_CTX_use_PrivateKey_file(peer_context.get(), options.private_key_path.c_str(),
                                SSL_FILETYPE_PEM);
    connect_peer();
  }

  static bool is_client() { return std::get<0>(GetParam()) == TlsSide::kClient; }

  // The peer's last handshake message or its session tickets stay in its output.
  void connect_peer() {
    session.reset();
    handshake.emplace(context, std::get<0>(GetParam()));
    peer.reset(SSL_new(peer_context.get()));
    SSL_set_bio(peer.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    (is_client() ? SSL_set_accept_state : SSL_set_connect_state)(peer.get());
    received.clear();
    std::span<const std::byte> no_input;
    CHECK(advance_handshake(no_input).is_ok());
    while (SSL_do_handshake(peer.get()) != 1) {
      const Status status = receive_ciphertext(take_peer_output(), 1);
      CHECK(status.is_ok(), "{}", status);
    }
  }

  Status advance_handshake(std::span<const std::byte>& input) {
    Status status = handshake->process_input(input);
    const std::string output = handshake->take_output();
    BIO_write(SSL_get_rbio(peer.get()), output.data(), static_cast<int>(output.size()));
    if (handshake->is_complete()) {
      session.emplace(*handshake, /*records_per_key=*/4);
    }
    return status;
  }

  void reconnect_and_finish_handshake() {
    connect_peer();
    CHECK(receive_ciphertext(take_peer_output()).is_ok() && session.has_value());
  }

  std::string take_peer_output() {
    std::string output(BIO_ctrl_pending(SSL_get_wbio(peer.get())), '\0');
    BIO_read(SSL_get_wbio(peer.get()), output.data(), static_cast<int>(output.size()));
    return output;
  }

  std::string encrypt_at_peer(const std::string& text) {
    CHECK(SSL_write(peer.get(), text.data(), static_cast<int>(text.size())) > 0);
    return take_peer_output();
  }

  void send_session_output() {
    const std::span<const std::byte> output = session->get_output();
    BIO_write(SSL_get_rbio(peer.get()), output.data(), static_cast<int>(output.size()));
    session->consume_output(output.size());
  }

  std::string decrypt_at_peer() {
    send_session_output();
    std::string text;
    std::array<char, 4096> part{};
    for (std::size_t size = 0; SSL_read_ex(peer.get(), part.data(), part.size(), &size) == 1;) {
      text.append(part.data(), size);
    }
    return text;
  }

  // Appends to `received`. Uses the record space and destinations of random sizes.
  Status receive_ciphertext(const std::string& text, std::size_t fragment_bytes = SIZE_MAX) {
    for (std::span<const std::byte> rest = to_bytes(text); !rest.empty();) {
      std::span<const std::byte> fragment = rest.first(std::min(fragment_bytes, rest.size()));
      rest = rest.subspan(fragment.size());
      if (!session) {
        RETURN_IF_ERROR(advance_handshake(fragment));
      }
      if (!session) {
        continue;
      }
      if (engine() % 2 == 0) {
        const std::span<std::byte> space = session->get_record_space();
        const std::size_t size_bytes = std::min(space.size(), fragment.size());
        std::copy_n(fragment.data(), size_bytes, space.data());
        session->commit_record_bytes(size_bytes);
        fragment = fragment.subspan(size_bytes);
      }
      Buffer destination = Buffer::allocate(engine() % 2 * (engine() % 40000));
      TlsPlaintext plaintext{.destination = destination.get_mutable_bytes()};
      const Status status = session->decrypt(fragment, plaintext);
      received += to_text(plaintext.destination.first(plaintext.destination_bytes));
      received += to_text(plaintext.overflow.get_bytes());
      RETURN_IF_ERROR(status);
    }
    return {};
  }

  void expect_rejection(const std::string& ciphertext, const std::string& expected_alert) {
    EXPECT_EQ(receive_ciphertext(ciphertext).get_code(), ErrorCode::kUnavailable);
    EXPECT_EQ(decrypt_at_peer(), "");
    EXPECT_THAT(make_openssl_error(ErrorCode::kInternal, "", "").get_message(),
                HasSubstr(expected_alert));
  }

  TemporaryDirectory directory;
  TlsOptions options = issue_test_certificate(directory.get_path(), "host0", "host");
  TlsContext context = *create_tls_context(options);
  TlsContext peer_context{SSL_CTX_new(TLS_method()), SSL_CTX_free};
  OpensslPointer<SSL, SSL_free> peer;
  std::optional<TlsHandshake> handshake;
  std::optional<TlsSession> session;
  std::string received;
  std::minstd_rand engine{1};
};

INSTANTIATE_TEST_SUITE_P(SidesAndSuites, TlsSessionTest,
                         ::testing::Combine(::testing::Values(TlsSide::kClient, TlsSide::kServer),
                                            ::testing::Values("TLS_AES_128_GCM_SHA256",
                                                              "TLS_AES_256_GCM_SHA384")));

TEST_P(TlsSessionTest, DecryptsAnyFragmentationAcrossKeyUpdatesAndPadding) {
  std::string expected;
  for (const std::size_t fragment_bytes : {50000U, 1U, 7U, 16384U, 16405U, 16406U, 16407U}) {
    const std::string text = make_random_text(40000, 2) + std::string(9, '\0');
    expected += text;
    ASSERT_TRUE(receive_ciphertext(encrypt_at_peer(text), fragment_bytes).is_ok());
    ASSERT_EQ(received, expected);
    SSL_key_update(peer.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
    SSL_set_block_padding(peer.get(), engine() % 16384);
  }
  EXPECT_EQ(session->get_peer().name, "host0");
}

TEST_P(TlsSessionTest, PeerDecryptsAnyMixOfBuffersAcrossKeyUpdates) {
  reconnect_and_finish_handshake();
  for (std::uint32_t round = 0; round < 300; ++round) {
    BufferList buffers(1 + engine() % 5);
    for (Buffer& buffer : buffers) {
      buffer = make_random_buffer(1 + engine() % (1U << (engine() % 17)), round);
    }
    const std::size_t offset = engine() % buffers.front().get_size();
    const std::size_t size_bytes = 1 + engine() % (get_total_size(buffers) - offset);
    session->encrypt(buffers, offset, size_bytes);
    ASSERT_EQ(decrypt_at_peer(),
              to_text(concatenate_buffers(buffers).get_bytes().subspan(offset, size_bytes)));
  }
}

TEST_P(TlsSessionTest, KeyIsUpdatedOnRequestAndAtTheRecordLimit) {
  reconnect_and_finish_handshake();
  const auto sends_key_update = [&] {
    const Buffer data = Buffer::copy_from(to_bytes("x"));
    session->encrypt({&data, 1}, 0, 1);
    const bool has_extra_record = session->get_output().size() > 1 + kTlsOverheadBytes;
    EXPECT_EQ(decrypt_at_peer(), "x");
    return has_extra_record;
  };
  EXPECT_FALSE(sends_key_update());
  SSL_key_update(peer.get(), SSL_KEY_UPDATE_REQUESTED);
  ASSERT_TRUE(receive_ciphertext(encrypt_at_peer("y")).is_ok());
  for (int index = 0; index < 9; ++index) {
    EXPECT_EQ(sends_key_update(), index % 4 == 0) << index;
  }
}

TEST_P(TlsSessionTest, RecordsFollowTheClientsMaximumFragmentLength) {
  SSL_CTX_set_tlsext_max_fragment_length((is_client() ? context : peer_context).get(),
                                         TLSEXT_max_fragment_length_512);
  reconnect_and_finish_handshake();
  const Buffer data = make_random_buffer(1500, 1);
  session->encrypt({&data, 1}, 0, data.get_size());
  EXPECT_EQ(session->get_output().size(), data.get_size() + 3 * kTlsOverheadBytes);
  EXPECT_EQ(decrypt_at_peer(), to_text(data.get_bytes()));
}

TEST_P(TlsSessionTest, NoModifiedOrTruncatedRecordIsReleased) {
  for (std::size_t index = 0; index < 4 + kTlsOverheadBytes; ++index) {
    for (const bool is_truncated : {false, true}) {
      connect_peer();
      const std::string valid = encrypt_at_peer("good");
      std::string record = encrypt_at_peer("next");
      record[index] ^= 1;
      if (is_truncated) {
        record.resize(index + 1);
      }
      // The last record completes any length that a damaged header announces.
      ASSERT_FALSE(
          receive_ciphertext(valid + record + encrypt_at_peer(std::string(16000, 'x'))).is_ok());
      EXPECT_EQ(received, "good");
    }
  }
}

TEST_P(TlsSessionTest, DestinationKeepsNothingOfAModifiedRecord) {
  reconnect_and_finish_handshake();
  std::string record = encrypt_at_peer("text");
  record.back() ^= 1;
  std::array<std::byte, 100> destination{};
  TlsPlaintext plaintext{.destination = destination};
  EXPECT_FALSE(session->decrypt(to_bytes(record), plaintext).is_ok());
  EXPECT_EQ(to_text(destination), std::string(100, '\0'));
}

TEST_P(TlsSessionTest, ReplayedReorderedAndReflectedRecordsAreRejected) {
  reconnect_and_finish_handshake();
  const std::string record = encrypt_at_peer("once");
  expect_rejection(record + record, "bad record mac");
  EXPECT_EQ(received, "once");

  reconnect_and_finish_handshake();
  encrypt_at_peer("first");
  expect_rejection(encrypt_at_peer("second"), "bad record mac");
  EXPECT_EQ(received, "");

  reconnect_and_finish_handshake();
  const Buffer data = make_random_buffer(10, 1);
  session->encrypt({&data, 1}, 0, data.get_size());
  const std::string own_record = to_text(session->get_output());
  decrypt_at_peer();
  expect_rejection(own_record, "bad record mac");
  EXPECT_EQ(received, "");
}

TEST_P(TlsSessionTest, InvalidHeaderIsRejectedWithItsAlert) {
  using namespace std::string_literals;
  for (const auto& [header, alert] : {std::pair{"\x17\x03\x03\x40\x12"s, "record overflow"},
                                      {"\x17\x03\x03\xff\xff"s, "record overflow"},
                                      {"\x17\x03\x03\x00\x00"s, "bad record mac"},
                                      {"\x17\x03\x03\x00\x10"s, "bad record mac"},
                                      {"\x15\x03\x03\x00\x02\x01\x00"s, "unexpected message"},
                                      {"\x14\x03\x03\x00\x01\x01"s, "unexpected message"}}) {
    reconnect_and_finish_handshake();
    expect_rejection(header, alert);
  }
}

TEST_P(TlsSessionTest, CloseNotifyEndsTheInputAfterEarlierData) {
  std::string ciphertext = encrypt_at_peer("last");
  SSL_shutdown(peer.get());
  ciphertext += take_peer_output();
  EXPECT_THAT(receive_ciphertext(ciphertext).get_message(), HasSubstr("closed the TLS session"));
  EXPECT_EQ(received, "last");
}

}  // namespace
}  // namespace twinblk
