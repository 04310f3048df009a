#include "app/bench/floor/floor_probe.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/vfs.h>

#include <algorithm>
#include <chrono>
#include <functional>
#include <future>
#include <random>
#include <vector>

#include "base/buffer.h"
#include "base/types.h"
#include "io/file_descriptor.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kFileSizeBytes = 16 * kMiB;
constexpr std::uint64_t kMaxWriteCount = 100'000'000;

enum class WaitMode : std::uint8_t { kSleep, kPoll };

struct SocketPair {
  FileDescriptor client;
  FileDescriptor server;
};

Buffer generate_random_bytes(std::size_t size_bytes) {
  Buffer buffer = Buffer::allocate(size_bytes);
  std::ranges::generate(buffer.get_mutable_bytes(), [engine = std::mt19937()]() mutable {
    return static_cast<std::byte>(engine());
  });
  return buffer;
}

// A fully written file without a name, overwritten sequentially like a log.
class LogFile {
 public:
  static Result<LogFile> create(const std::filesystem::path& directory, bool is_memory_backed) {
    std::string path = directory / "twinblk-floor-XXXXXX";
    LogFile file;
    file.descriptor_ = FileDescriptor(mkostemp(path.data(), O_CLOEXEC | O_DSYNC));
    if (!file.descriptor_.is_valid() || unlink(path.c_str()) != 0 ||
        (!is_memory_backed && fcntl(file.descriptor_.get(), F_SETFL, O_DIRECT) != 0)) {
      return make_file_error("create an O_DIRECT file in", directory.native());
    }
    RETURN_IF_ERROR(file.write_synced(Buffer::allocate_zeroed(kFileSizeBytes)));
    return file;
  }

  Status write_synced(const Buffer& data) {
    const ssize_t result = pwrite(descriptor_.get(), data.get_bytes().data(), data.get_size(),
                                  static_cast<off_t>(offset_));
    if (result != static_cast<ssize_t>(data.get_size())) {
      return make_file_error("write", "the probe file", result < 0 ? errno : ENOSPC);
    }
    offset_ = (offset_ + data.get_size()) % kFileSizeBytes;
    return {};
  }

 private:
  FileDescriptor descriptor_;
  std::uint64_t offset_ = 0;
};

Result<SocketPair> create_unix_pair() {
  int descriptors[2];
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors) != 0) {
    return make_system_error(ErrorCode::kUnavailable, "create", "a Unix socket pair");
  }
  return SocketPair{FileDescriptor(descriptors[0]), FileDescriptor(descriptors[1])};
}

Result<SocketPair> create_tcp_pair() {
  const FileDescriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  SocketPair pair{.client = FileDescriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0))};
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* pointer = reinterpret_cast<sockaddr*>(&address);
  socklen_t size_bytes = sizeof(address);
  const int enabled = 1;
  if (setsockopt(listener.get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled)) == 0 &&
      setsockopt(pair.client.get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled)) == 0 &&
      bind(listener.get(), pointer, size_bytes) == 0 && listen(listener.get(), 1) == 0 &&
      getsockname(listener.get(), pointer, &size_bytes) == 0 &&
      connect(pair.client.get(), pointer, size_bytes) == 0) {
    pair.server = FileDescriptor(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
  }
  if (!pair.server.is_valid()) {
    return make_system_error(ErrorCode::kUnavailable, "create", "a loopback TCP connection");
  }
  return pair;
}

Status send_all(const FileDescriptor& socket, const Buffer& data) {
  if (send(socket.get(), data.get_bytes().data(), data.get_size(), MSG_NOSIGNAL) !=
      static_cast<ssize_t>(data.get_size())) {
    return make_system_error(ErrorCode::kUnavailable, "send to", "a probe thread");
  }
  return {};
}

Status receive_all(const FileDescriptor& socket, Buffer& data, WaitMode mode) {
  for (std::span<std::byte> rest = data.get_mutable_bytes(); !rest.empty();) {
    const ssize_t result =
        recv(socket.get(), rest.data(), rest.size(), mode == WaitMode::kPoll ? MSG_DONTWAIT : 0);
    if (result > 0) {
      rest = rest.subspan(static_cast<std::size_t>(result));
    } else if (result < 0 && (errno == EAGAIN || errno == EINTR)) {
      // The sender may be waiting for this core.
      sched_yield();
    } else {
      return make_error(ErrorCode::kUnavailable, "a probe thread closed its connection");
    }
  }
  return {};
}

// Serves writes until a connection closes. `mirror` is invalid in the mirror itself.
Status serve_writes(FileDescriptor client, FileDescriptor mirror, LogFile* file, WaitMode mode) {
  Buffer block = Buffer::allocate(kBlockSize);
  Buffer reply = Buffer::allocate_zeroed(16);
  while (true) {
    RETURN_IF_ERROR(receive_all(client, block, mode));
    if (mirror.is_valid()) {
      RETURN_IF_ERROR(send_all(mirror, block));
    }
    RETURN_IF_ERROR(file->write_synced(block));
    if (mirror.is_valid()) {
      RETURN_IF_ERROR(receive_all(mirror, reply, mode));
    }
    RETURN_IF_ERROR(send_all(client, reply));
  }
}

Result<FloorLatency> measure_latency(std::uint64_t write_count,
                                     const std::function<Status(const Buffer&)>& write_block) {
  const Buffer data = generate_random_bytes(kMiB);
  const std::uint64_t warmup_count = write_count / 10;
  std::vector<double> samples_us;
  samples_us.reserve(write_count);
  for (std::uint64_t index = 0; index < warmup_count + write_count; ++index) {
    const Buffer block = data.get_slice(index * kBlockSize % data.get_size(), kBlockSize);
    const auto start = std::chrono::steady_clock::now();
    RETURN_IF_ERROR(write_block(block));
    const std::chrono::duration<double, std::micro> elapsed =
        std::chrono::steady_clock::now() - start;
    if (index >= warmup_count) {
      samples_us.push_back(elapsed.count());
    }
  }
  std::ranges::sort(samples_us);
  const auto get_quantile = [&](std::uint64_t per_mille) {
    return samples_us[divide_rounding_up(write_count * per_mille, 1000) - 1];
  };
  return FloorLatency{get_quantile(500), get_quantile(900), get_quantile(990), get_quantile(999),
                      samples_us.back()};
}

Result<FloorLatency> measure_mirrored_write(LogFile& owner_file, LogFile& mirror_file,
                                            std::uint64_t write_count, WaitMode mode) {
  Result<SocketPair> unix_pair = create_unix_pair();
  RETURN_IF_ERROR(unix_pair);
  Result<SocketPair> tcp_pair = create_tcp_pair();
  RETURN_IF_ERROR(tcp_pair);
  // A thread closes its sockets when it returns, which ends the others.
  std::future<Status> mirror =
      std::async(std::launch::async, serve_writes, std::move(tcp_pair->server), FileDescriptor(),
                 &mirror_file, mode);
  std::future<Status> owner =
      std::async(std::launch::async, serve_writes, std::move(unix_pair->server),
                 std::move(tcp_pair->client), &owner_file, mode);
  Buffer reply = Buffer::allocate(16);
  Result<FloorLatency> latency = measure_latency(write_count, [&](const Buffer& block) {
    RETURN_IF_ERROR(send_all(unix_pair->client, block));
    return receive_all(unix_pair->client, reply, mode);
  });
  shutdown(unix_pair->client.get(), SHUT_RDWR);
  for (const Status& status : {owner.get(), mirror.get()}) {
    if (status.get_code() != ErrorCode::kUnavailable) {
      return status;
    }
  }
  return latency;
}

}  // namespace

Result<FloorResult> run_floor_probe(const FloorOptions& options) {
  if (options.write_count == 0 || options.write_count > kMaxWriteCount) {
    return make_error(ErrorCode::kInvalidArgument, "write_count={} is not between 1 and {}",
                      options.write_count, kMaxWriteCount);
  }
  struct statfs file_system{};
  if (statfs(options.directory.c_str(), &file_system) != 0) {
    return make_file_error("inspect", options.directory.native());
  }
  const bool is_memory_backed = file_system.f_type == TMPFS_MAGIC;
  Result<LogFile> owner_file = LogFile::create(options.directory, is_memory_backed);
  RETURN_IF_ERROR(owner_file);
  Result<LogFile> mirror_file = LogFile::create(options.directory, is_memory_backed);
  RETURN_IF_ERROR(mirror_file);
  const Result<FloorLatency> single_write = measure_latency(
      options.write_count, [&](const Buffer& block) { return owner_file->write_synced(block); });
  RETURN_IF_ERROR(single_write);
  const Result<FloorLatency> sleeping =
      measure_mirrored_write(*owner_file, *mirror_file, options.write_count, WaitMode::kSleep);
  RETURN_IF_ERROR(sleeping);
  const Result<FloorLatency> polling =
      measure_mirrored_write(*owner_file, *mirror_file, options.write_count, WaitMode::kPoll);
  RETURN_IF_ERROR(polling);
  return FloorResult{is_memory_backed, *single_write, *sleeping, *polling};
}

}  // namespace twinblk
