#include "host/frontend/nbd/test_client.h"

namespace twinblk::nbd {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;

using NbdHandshakeTest = SimulatedNbdTest;

std::string encode_queries(const std::vector<std::string>& queries) {
  std::string data =
      encode_string(prefix_length("disk"), Uint32(static_cast<std::uint32_t>(queries.size())));
  for (const std::string& query : queries) {
    data += prefix_length(query);
  }
  return data;
}

TEST_F(NbdHandshakeTest, ListAndInfoDescribeTheExport) {
  const auto client = start_handshake();
  EXPECT_THAT(client->exchange_option(kOptionList),
              ElementsAre(FieldsAre(kOptionReplyServer, prefix_length("disk")),
                          FieldsAre(kOptionReplyAck, "")));
  const auto replies =
      client->exchange_option(kOptionInfo, encode_string(Uint32(0), Uint16(1), Uint16(kInfoName)));
  const BlockSizeInfo sizes{.minimum_bytes = 1, .preferred_bytes = 4096, .maximum_bytes = 1 << 25};
  EXPECT_THAT(replies, Contains(FieldsAre(kOptionReplyInfo, encode_string(sizes))));
  EXPECT_THAT(replies, Contains(FieldsAre(kOptionReplyInfo, std::string("\0\1disk", 6))));
  client->start_transmission();
}

TEST_F(NbdHandshakeTest, ExportNameReplyIsPaddedUnlessTheClientDeclines) {
  for (const bool has_padding : {true, false}) {
    const auto client = start_handshake(has_padding ? 0 : kHandshakeNoZeroes);
    client->send_option(kOptionExportName, "disk");
    const auto description = client->receive_struct<ExportDescription>();
    EXPECT_EQ(description.size_bytes, kVolumeBytes);
    EXPECT_EQ(description.flags & kExportSendDontFragment, 0);
    client->receive_string(has_padding ? kExportNamePaddingBytes : 0);
    EXPECT_EQ(client->write_data(0, "a"), 0);
  }
}

TEST_F(NbdHandshakeTest, InvalidOptionsGetErrorsAndTheHandshakeContinues) {
  const auto client = start_handshake();
  const std::vector<std::tuple<std::uint32_t, std::string, std::uint32_t>> cases = {
      {5, "", kOptionErrorUnsupported},
      {99, std::string(kMiB, 'x'), kOptionErrorUnsupported},
      {kOptionList, "x", kOptionErrorInvalid},
      {kOptionStructuredReply, "x", kOptionErrorInvalid},
      {kOptionGo, "", kOptionErrorInvalid},
      {kOptionGo, encode_string(Uint32(~0U), Uint16(0)), kOptionErrorInvalid},
      {kOptionGo, encode_string(Uint32(0), Uint16(1)), kOptionErrorInvalid},
      {kOptionGo, encode_string(Uint32(0), Uint16(0), Uint16(0)), kOptionErrorInvalid},
      {kOptionGo, std::string(kMiB, 'x'), kOptionErrorTooBig},
      {kOptionListMetaContext, encode_string(Uint32(0), Uint32(~0U)), kOptionErrorInvalid},
      {kOptionSetMetaContext, encode_queries({"base:allocation"}), kOptionErrorInvalid}};
  for (const auto& [option, data, expected_error] : cases) {
    EXPECT_THAT(client->exchange_option(option, data),
                ElementsAre(FieldsAre(expected_error, HasSubstr(""))));
  }
  EXPECT_THAT(client->exchange_option(kOptionGo, encode_string(prefix_length("a\nb"), Uint16(0))),
              ElementsAre(FieldsAre(kOptionErrorUnknownExport, HasSubstr("a\\nb"))));
  client->start_transmission();
}

TEST_F(NbdHandshakeTest, UnrecoverableErrorsDisconnect) {
  EXPECT_TRUE(start_handshake(1U << 7)->wait_for_disconnect());
  for (const std::string& name : {std::string("other"), std::string(kMiB, 'x')}) {
    const auto client = start_handshake();
    client->send_option(kOptionExportName, name);
    EXPECT_TRUE(client->wait_for_disconnect());
  }
  const auto client = start_handshake();
  client->send_message(OptionHeader{.magic = 1});
  EXPECT_TRUE(client->wait_for_disconnect());
}

TEST_F(NbdHandshakeTest, AbortIsAcknowledged) {
  const auto client = start_handshake();
  EXPECT_EQ(client->exchange_option(kOptionAbort, "ignored").back().type, kOptionReplyAck);
  EXPECT_TRUE(client->wait_for_disconnect());
}

TEST_F(NbdHandshakeTest, WildcardsMatchOnlyWhenListing) {
  const auto client = start_handshake();
  client->exchange_option(kOptionStructuredReply);
  for (const std::string& queries : {encode_queries({}), encode_queries({"x:y", "base:"})}) {
    EXPECT_EQ(client->exchange_option(kOptionListMetaContext, queries).size(), 2);
    EXPECT_EQ(client->exchange_option(kOptionSetMetaContext, queries).size(), 1);
  }
}

TEST_F(NbdHandshakeTest, FailedSetMetaContextClearsTheSelection) {
  const auto client = start_handshake();
  client->select_allocation_context();
  client->exchange_option(kOptionSetMetaContext, "x");
  client->start_transmission();
  EXPECT_EQ(
      client->exchange_structured_request({.type = kCommandBlockStatus, .length = 1}).header.type,
      kChunkError);
}

TEST_F(NbdHandshakeTest, ConnectionsPastTheLimitAreClosed) {
  std::vector<std::unique_ptr<TestClient>> clients(256);
  std::ranges::generate(clients, [&] { return start_handshake(); });
  const std::unique_ptr<Stream> stream = open_stream();
  EXPECT_FALSE(simulator_.run_until_ready(stream->receive()).is_ok());
  clients.pop_back();
  simulator_.run_for(std::chrono::milliseconds(1));
  EXPECT_EQ(connect_client()->write_data(0, "a"), 0);
}

}  // namespace
}  // namespace twinblk::nbd
