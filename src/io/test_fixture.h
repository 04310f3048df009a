#pragma once

#include <gtest/gtest.h>
#include <netinet/in.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <random>
#include <string>

#include "io/loop/uring_event_loop.h"
#include "io/net/network.h"
#include "io/net/tcp_socket.h"

namespace twinblk {

// Removed with its contents on destruction.
class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(const std::filesystem::path& parent = ::testing::TempDir()) {
    std::string path = parent / "twinblk-test-XXXXXX";
    CHECK(mkdtemp(path.data()) != nullptr, "cannot create {}", path);
    path_ = path;
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

inline Buffer make_random_buffer(std::size_t size_bytes, std::uint32_t seed) {
  Buffer buffer = Buffer::allocate(size_bytes);
  std::ranges::generate(buffer.get_mutable_bytes(), [engine = std::minstd_rand(seed)]() mutable {
    return static_cast<std::byte>(engine() >> 8);
  });
  return buffer;
}

inline bool have_equal_bytes(const Buffer& left, const Buffer& right) {
  return std::ranges::equal(left.get_bytes(), right.get_bytes());
}

inline std::string get_local_address(const FileDescriptor& socket) {
  SocketAddress address;
  CHECK(getsockname(socket.get(), address.get_pointer(), &address.size_bytes) == 0);
  return format_tcp_address(address);
}

// Returns a loopback address that is unused at the moment.
inline std::string find_unused_address() {
  return get_local_address(*listen_on_tcp_socket("127.0.0.1:0"));
}

// Returns at least `size_bytes`.
inline Future<Result<Buffer>> receive_at_least(Stream& stream, std::size_t size_bytes) {
  BufferList parts;
  for (std::size_t received_bytes = 0; received_bytes < size_bytes;) {
    Result<Buffer> part = co_await stream.receive();
    CO_RETURN_IF_ERROR(part);
    received_bytes += part->get_size();
    parts.push_back(*part);
  }
  co_return concatenate_buffers(parts);
}

class LoopTest : public ::testing::Test {
 protected:
  template <typename T>
  T wait_for(Future<T> future) {
    return loop->run_until_ready(std::move(future));
  }

  std::unique_ptr<UringEventLoop> loop = *UringEventLoop::create();
  TemporaryDirectory directory;
};

}  // namespace twinblk
