#include "io/http/http_client.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>

#include <thread>

#include "io/test_fixture.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStallTimeout = 2s;

// Requests a response of `size_bytes`, of which the server sends `sent_bytes`, one at a time.
Result<HttpResponse> receive_slowly(int size_bytes, int sent_bytes) {
  const FileDescriptor listener = *listen_on_tcp_socket("127.0.0.1:0");
  FileDescriptor connection;
  const std::jthread server([&] {
    pollfd request{.fd = listener.get(), .events = POLLIN};
    poll(&request, 1, -1);
    connection = FileDescriptor(accept(listener.get(), nullptr, nullptr));
    const std::string header =
        fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n", size_bytes);
    send(connection.get(), header.data(), header.size(), MSG_NOSIGNAL);
    for (int count = 0; count < sent_bytes; ++count) {
      std::this_thread::sleep_for(kStallTimeout / 20);
      send(connection.get(), "x", 1, MSG_NOSIGNAL);
    }
  });
  return HttpClient().send_request({.url = "http://" + get_local_address(listener),
                                    .timeout = 1h,
                                    .stall_timeout = kStallTimeout});
}

TEST(HttpClientTest, SlowResponseOutlastsTheStallTimeout) {
  EXPECT_EQ(receive_slowly(40, 40)->body, std::string(40, 'x'));
}

TEST(HttpClientTest, StalledResponseTimesOut) {
  EXPECT_EQ(receive_slowly(40, 1).get_status().get_code(), ErrorCode::kTimeout);
}

}  // namespace
}  // namespace twinblk
