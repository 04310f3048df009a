// Measures the event loop, streams and devices. Usage: io_benchmark DIRECTORY MAX_POLL_US [FILTER]

#include <future>
#include <thread>
#include <vector>

#include "io/device/file_device.h"
#include "io/tls/tls_test_fixture.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRunDuration = 1s;
constexpr std::size_t kReplyBytes = 16;

double to_microseconds(Duration duration) { return static_cast<double>(duration.count()) / 1e3; }

Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

using Operation = std::function<Future<>()>;

Future<> repeat_operation(EventLoop& loop, const Operation& operation, Duration pause,
                          std::vector<Duration>& latencies) {
  for (const TimePoint end = loop.get_time() + kRunDuration; loop.get_time() < end;) {
    const TimePoint start = loop.get_time();
    co_await operation();
    latencies.push_back(loop.get_time() - start);
    if (pause > Duration::zero()) {
      co_await loop.sleep_for(pause);
    }
  }
}

// Replies to each `request_bytes` of input.
Future<> serve_requests(std::unique_ptr<Stream> stream, std::size_t request_bytes) {
  const Buffer reply = Buffer::allocate_zeroed(kReplyBytes);
  for (std::size_t pending_bytes = 0;;) {
    const Result<Buffer> input = co_await stream->receive();
    if (!input.is_ok()) {
      co_return;
    }
    for (pending_bytes += input->get_size(); pending_bytes >= request_bytes;
         pending_bytes -= request_bytes) {
      stream->send(reply);
    }
  }
}

Future<> exchange_request(Stream& stream, Buffer request) {
  stream.send(std::move(request));
  static_cast<void>(co_await stream.receive());
}

Future<> exchange_forever(Stream& stream, Buffer request) {
  while (true) {
    co_await exchange_request(stream, request);
  }
}

template <typename T>
Future<> expect_success(Future<T> future) {
  const T result = co_await future;
  CHECK(result.is_ok(), "{}", get_status(result));
}

class Benchmark {
 public:
  Benchmark(const std::filesystem::path& directory, Duration max_poll_duration, std::string filter)
      : directory_(directory), options_{max_poll_duration}, filter_(std::move(filter)) {}

  void measure_timers() {
    measure("timer_cancel_1000", 1, [&] {
      for (int index = 0; index < 1000; ++index) {
        static_cast<void>(loop_->sleep_for(1s));
      }
      return loop_->yield();
    });
    measure("yield", 1, [&] { return loop_->yield(); });
  }

  void measure_streams() {
    const Buffer small = make_random_buffer(kBlockSize, 1);
    const Buffer large = make_random_buffer(8 * kMiB, 2);
    std::jthread small_server;
    std::jthread large_server;
    const std::unique_ptr<Stream> small_stream = connect_to_server(small_server, small.get_size());
    const std::unique_ptr<Stream> large_stream = connect_to_server(large_server, large.get_size());
    const Operation exchange_small = [&] { return exchange_request(*small_stream, small); };
    measure("tls_4k", 1, exchange_small);
    measure("tls_4k_every_300us", 1, exchange_small, 300us);
    measure("tls_4k_every_10ms", 1, exchange_small, 10ms);
    measure("tls_8m", 1, [&] { return exchange_request(*large_stream, large); });
    const Future<> background = exchange_forever(*large_stream, large);
    measure("tls_4k_beside_8m", 1, exchange_small);
  }

  void measure_device() {
    constexpr std::uint64_t kSizeBytes = 256 * kMiB;
    const std::unique_ptr<Device> device =
        DeviceFile::open({directory_.get_path() / "device", kSizeBytes})
            ->create_device(*loop_, 0, kSizeBytes);
    const Buffer block = make_random_buffer(kBlockSize, 3);
    const auto choose_offset = [&] {
      return loop_->generate_random() % (kSizeBytes / kBlockSize) * kBlockSize;
    };
    for (const int depth : {1, 64}) {
      measure("device_synced_write", depth, [&] {
        return expect_success(device->write(choose_offset(), {block}, Durability::kSynced));
      });
      measure("device_volatile_write", depth, [&] {
        return expect_success(device->write(choose_offset(), {block}, Durability::kVolatile));
      });
      measure("device_read", depth,
              [&] { return expect_success(device->read(choose_offset(), kBlockSize)); });
    }
  }

 private:
  std::unique_ptr<Stream> connect_to_server(std::jthread& thread, std::size_t request_bytes) {
    const TlsOptions tls = issue_test_certificate(directory_.get_path(), "host0", "host");
    const Endpoint endpoint{"host0", find_unused_address()};
    std::promise<void> listening;
    thread = std::jthread([=, this, &listening] {
      const std::unique_ptr<UringEventLoop> loop = *UringEventLoop::create(options_);
      const std::unique_ptr<Listener> listener =
          *(*create_tls_network(*loop, tls))->listen(endpoint.address);
      listening.set_value();
      loop->run_until_ready(
          serve_requests(loop->run_until_ready(listener->accept()), request_bytes));
    });
    listening.get_future().wait();
    return *loop_->run_until_ready((*create_tls_network(*loop_, tls))->connect(endpoint));
  }

  void measure(std::string_view name, int depth, const Operation& operation, Duration pause = {}) {
    if (name.find(filter_) == std::string_view::npos) {
      return;
    }
    const TimePoint start = loop_->get_time();
    const Duration start_cpu_time = get_thread_cpu_time();
    std::vector<Duration> latencies;
    std::vector<Future<>> workers(static_cast<std::size_t>(depth));
    for (Future<>& worker : workers) {
      worker = repeat_operation(*loop_, operation, pause, latencies);
    }
    for (Future<>& worker : workers) {
      loop_->run_until_ready(std::move(worker));
    }
    const double elapsed_us = to_microseconds(loop_->get_time() - start);
    const double cpu_us = to_microseconds(get_thread_cpu_time() - start_cpu_time);
    std::ranges::sort(latencies);
    const auto get_quantile_us = [&](std::size_t per_mille) {
      return to_microseconds(latencies[latencies.size() * per_mille / 1000]);
    };
    fmt::print("{:22} depth={:<2} {:8.0f}/s p50={:.1f} p99={:.1f} p99.9={:.1f} us cpu={:.1f}%\n",
               name, depth, static_cast<double>(latencies.size()) * 1e6 / elapsed_us,
               get_quantile_us(500), get_quantile_us(990), get_quantile_us(999),
               100 * cpu_us / elapsed_us);
  }

  TemporaryDirectory directory_;
  UringEventLoopOptions options_;
  std::string filter_;
  std::unique_ptr<UringEventLoop> loop_ = *UringEventLoop::create(options_);
};

}  // namespace
}  // namespace twinblk

int main(int argument_count, char** arguments) {
  if (argument_count < 3) {
    fmt::print(stderr, "usage: io_benchmark DIRECTORY MAX_POLL_US [FILTER]\n");
    return 2;
  }
  twinblk::Benchmark benchmark(arguments[1], std::chrono::microseconds(std::atoi(arguments[2])),
                               argument_count > 3 ? arguments[3] : "");
  benchmark.measure_timers();
  benchmark.measure_streams();
  benchmark.measure_device();
}
