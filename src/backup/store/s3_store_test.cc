#include <gmock/gmock.h>
#include <poll.h>
#include <sys/socket.h>

#include <fstream>
#include <thread>

#include "backup/store/object_store.h"
#include "io/test_fixture.h"

namespace twinblk::backup {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

// NOLINTBEGIN(concurrency-mt-unsafe): no other thread runs while the environment changes.
class S3StoreTest : public testing::Test {
 protected:
  struct Response {
    int status_code = 200;
    std::string headers;
    std::string body;
    Duration byte_interval{};
  };

  void SetUp() override {
    clearenv();
    setenv("AWS_ENDPOINT_URL", server_url_.c_str(), 1);
    setenv("AWS_ACCESS_KEY_ID", "id", 1);
    setenv("AWS_SECRET_ACCESS_KEY", "secret", 1);
  }

  // `respond` gets the index of each request.
  void start_server(const std::function<Response(std::size_t)>& respond) {
    store_ = *open_s3_store("bucket", Deadline(20s), {.stall_timeout = 2s, .max_retry_delay = 1ms});
    server_ = std::jthread([this, respond](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) {
        if (pollfd request{.fd = listener_.get(), .events = POLLIN}; poll(&request, 1, 10) > 0) {
          serve_request(FileDescriptor(accept(listener_.get(), nullptr, nullptr)), respond);
        }
      }
    });
  }

  std::vector<std::string> stop_server() {
    server_ = {};
    return requests_;
  }

  FileDescriptor listener_ = *listen_on_tcp_socket("127.0.0.1:0");
  const std::string server_url_ = "http://" + get_local_address(listener_);
  std::unique_ptr<ObjectStore> store_;

 private:
  void serve_request(const FileDescriptor& connection,
                     const std::function<Response(std::size_t)>& respond) {
    std::string request;
    for (char byte = 0;
         !request.ends_with("\r\n\r\n") && recv(connection.get(), &byte, 1, 0) > 0;) {
      request += byte;
    }
    const Response response = respond(requests_.size());
    requests_.push_back(request);
    const std::string header =
        fmt::format("HTTP/1.1 {} X\r\nConnection: close\r\nContent-Length: {}\r\n{}\r\n",
                    response.status_code, response.body.size(), response.headers);
    send(connection.get(), header.data(), header.size(), MSG_NOSIGNAL);
    for (const char byte : response.body) {
      std::this_thread::sleep_for(response.byte_interval);
      send(connection.get(), &byte, 1, MSG_NOSIGNAL);
    }
    for (char byte = 0; recv(connection.get(), &byte, 1, 0) > 0;) {
    }
  }

  std::vector<std::string> requests_;
  std::jthread server_;
};

TEST_F(S3StoreTest, SlowResponseIsNotRequestedAgain) {
  start_server(
      [](std::size_t) { return Response{.body = std::string(30, 'x'), .byte_interval = 100ms}; });
  EXPECT_TRUE(store_->read_object("key").is_ok());
  EXPECT_EQ(stop_server().size(), 1);
}

TEST_F(S3StoreTest, RequestOutlastsAnOutageOfAServerThatHasAnswered) {
  start_server([](std::size_t index) { return Response{index < 30 ? 503 : 200}; });
  EXPECT_TRUE(store_->read_object("key").is_ok());
}

TEST_F(S3StoreTest, DataObjectIsDamagedOnlyIfItAloneKeepsFailing) {
  // A request for `config` follows each failure, and is repeated during the outage.
  start_server([](std::size_t index) {
    return index < 30                      ? Response{503}
           : index >= 32 && index % 2 == 0 ? Response{503, "Retry-After: 60\r\n"}
                                           : Response();
  });
  EXPECT_TRUE(store_->read_data_object("key").is_ok());
  EXPECT_EQ(store_->read_data_object("key").get_status().get_code(), ErrorCode::kCorruption);
  EXPECT_THAT(stop_server().back(), testing::StartsWith("GET /bucket/config "));
}

TEST_F(S3StoreTest, ServerThatHasNeverAnsweredFailsTheRequestBeforeTheDeadline) {
  start_server([](std::size_t) { return Response(); });
  stop_server();
  shutdown(listener_.get(), SHUT_RDWR);
  const TimePoint start_time = std::chrono::steady_clock::now();
  EXPECT_EQ(store_->read_object("key").get_status().get_code(), ErrorCode::kUnavailable);
  EXPECT_LT(std::chrono::steady_clock::now() - start_time, 15s);
}

TEST_F(S3StoreTest, RetryWaitsAsTheServerAsks) {
  start_server(
      [](std::size_t index) { return Response{index == 0 ? 429 : 200, "Retry-After: 1\r\n"}; });
  const TimePoint start_time = std::chrono::steady_clock::now();
  EXPECT_TRUE(store_->read_object("key").is_ok());
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, 1s);
}

TEST_F(S3StoreTest, WriteHasTheDigestThatObjectLockRequires) {
  start_server([](std::size_t) { return Response(); });
  EXPECT_TRUE(store_->write_object("key", "abc", ExistingFile::kReplace).is_ok());
  EXPECT_THAT(stop_server().at(0), HasSubstr("Content-MD5: kAFQmDzST7DWlj99KOF/cg==\r\n"));
}

TEST_F(S3StoreTest, RequestUsesTheProxyOfTheEnvironment) {
  setenv("http_proxy", server_url_.c_str(), 1);
  start_server([](std::size_t) { return Response(); });
  EXPECT_TRUE(store_->read_object("key").is_ok());
  EXPECT_THAT(stop_server().at(0), testing::StartsWith("GET " + server_url_ + "/bucket/key"));
}

TEST_F(S3StoreTest, ExpiredTokenIsReplacedFromTheCredentialsFile) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "credentials";
  const auto write_token = [&](const char* token) {
    std::ofstream(path) << "\xef\xbb\xbf[default]\r\naws_access_key_id = id\r\n"
                        << "aws_secret_access_key=secret\r\naws_session_token = " << token
                        << "\r\n[other]\r\naws_session_token = other\r\n";
  };
  write_token("first==");
  unsetenv("AWS_ACCESS_KEY_ID");
  setenv("AWS_SHARED_CREDENTIALS_FILE", path.c_str(), 1);
  start_server([&](std::size_t index) {
    write_token("second");
    return index == 0 ? Response{400, "", "<Error><Code>ExpiredToken</Code></Error>"} : Response();
  });
  EXPECT_TRUE(store_->read_object("key").is_ok());
  EXPECT_THAT(stop_server(), testing::ElementsAre(HasSubstr("x-amz-security-token: first==\r\n"),
                                                  HasSubstr("x-amz-security-token: second\r\n")));
}
// NOLINTEND(concurrency-mt-unsafe)

}  // namespace
}  // namespace twinblk::backup
