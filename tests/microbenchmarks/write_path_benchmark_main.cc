// Usage: write_path_benchmark [WRITE_COUNT]
// Measures the software of 4 KiB writes at depth 1, from admission to both copies' logs and back:
// CPU time and heap allocations, and instructions if it runs under `valgrind --tool=callgrind`.
// Owner and mirror share one thread. The guest protocol, the dirty index, TLS, the kernel and the
// devices are excluded; the checksums, the mirror's copy of the data and trimming are included.

#include <fmt/format.h>

#include <cstdlib>
#include <ctime>
#include <string>
#include <vector>

#include "base/synchronization.h"
#include "host/write/write_scheduler.h"
#include "memory_network.h"
#include "rpc/rpc_server.h"

namespace {
std::uint64_t allocation_count = 0;
}  // namespace

// These count the calls of operator new too. glibc exports its own under these names.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
extern "C" void* __libc_malloc(std::size_t size_bytes);
extern "C" void* __libc_memalign(std::size_t alignment, std::size_t size_bytes);
extern "C" void* malloc(std::size_t size_bytes) {
  ++allocation_count;
  return __libc_malloc(size_bytes);
}
extern "C" void* aligned_alloc(std::size_t alignment, std::size_t size_bytes) {
  ++allocation_count;
  return __libc_memalign(alignment, size_bytes);
}
#endif
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace twinblk {
namespace {

constexpr std::uint64_t kWarmUpWriteCount = 20'000;
constexpr std::uint64_t kWritesPerTrim = 1000;

// Its time stands still, and it polls nothing.
class ManualLoop final : public EventLoop {
 public:
  TimePoint get_time() const override { return TimePoint(std::chrono::hours(1)); }
  Future<> sleep_until(TimePoint /*deadline*/) override { return {}; }
  Future<> yield() override { return yielded_.wait(); }
  std::uint64_t generate_random() override { return 1; }
  ClusterVersion& get_cluster_version() override { return cluster_version_; }

  template <typename T>
  T run_until_ready(Future<T> future) {
    while (!future.is_ready()) {
      yielded_.notify_all();
      CHECK(run_ready_coroutines(), "the operation waits for a timer");
    }
    return future.take_value();
  }

 private:
  ClusterVersion cluster_version_{kCurrentRelease};
  Condition yielded_;
};

class NullDevice final : public Device {
 public:
  std::uint64_t get_size_bytes() const override { return kGiB; }
  Future<Result<Buffer>> read(std::uint64_t /*offset*/, std::uint64_t size_bytes) override {
    return Future<Result<Buffer>>::make_ready(Buffer::allocate_zeroed(size_bytes));
  }
  Future<Status> write(std::uint64_t /*offset*/, BufferList /*data*/, Durability) override {
    return sync();
  }
  Future<Status> sync() override { return Future<Status>::make_ready(); }
};

struct Copy {
  explicit Copy(ManualLoop& loop)
      : log(*loop.run_until_ready(open_write_log(loop, device, {.initial_limit_bytes = kGiB}))),
        service(loop, log.get(),
                {.incarnation = 1,
                 .pool_bytes = kGiB,
                 .total_limit_bytes = kGiB,
                 .reserve_space = [](std::uint64_t) { return Future<>::make_ready(); }}) {}

  NullDevice device;
  std::unique_ptr<WriteLog> log;
  CopyService service;
};

class WritePath {
 public:
  WritePath() {
    mirror_.service.register_methods(server_);
    server_.start(*network_.listen(""));
    proto::NodeRecord node;
    node.set_name("mirror");
    node.add_shards()->set_address("192.168.100.12:7400");
    directory_.update_host(node);
    proto::Fragment fragment;
    fragment.set_epoch(1);
    fragment.set_first_sequence(1);
    for (const char* host : {"owner", "mirror"}) {
      proto::Copy& copy = *fragment.add_copies();
      copy.set_host(host);
      copy.set_incarnation(1);
    }
    writer_.emplace(
        client_, fragment,
        FragmentWriterOptions{
            .describe_demand = [](proto::RenewLeaseRequest&) {},
            .on_window = [](bool, std::uint64_t) {},
            .on_commit = [this] { queue_.pop_record(pause_).completion.set_value(Status()); },
            .on_change = [] {}});
    queue_.set_writer(*writer_, loop_.get_time());
    // The network accepts one connection at a time.
    run_ready_coroutines();
  }

  void run_writes(std::uint64_t write_count) {
    for (std::uint64_t index = 0; index < write_count; ++index) {
      CHECK(loop_.run_until_ready(scheduler_.modify_range({index * kBlockSize, kBlockSize}, block_))
                .is_ok());
      if (to_integer(++last_sequence_) % kWritesPerTrim == 0) {
        for (Copy* copy : {&owner_, &mirror_}) {
          CHECK(loop_.run_until_ready(copy->log->trim(client_.get_volume_id(), last_sequence_))
                    .is_ok());
        }
      }
    }
  }

 private:
  static proto::VolumeRecord make_record() {
    proto::VolumeRecord record;
    record.set_id(1);
    return record;
  }

  ManualLoop loop_;
  Copy owner_{loop_};
  Copy mirror_{loop_};
  MemoryNetwork network_;
  RpcServer server_{loop_};
  RpcClient rpc_client_{loop_, network_};
  HostDirectory directory_;
  CopyTransport transport_{loop_, rpc_client_, directory_, owner_.service, "owner"};
  CopyClient client_{transport_, make_record(), Epoch{1}};
  VolumeAdmission admission_{loop_};
  RequestMonitor monitor_{loop_, std::chrono::seconds(1)};
  ReadStatistics reads_;
  RequestTracker tracker_{monitor_, "volume", reads_,
                          [](const auto&) { return RequestStage::kLimit; }};
  CommitQueue queue_{admission_};
  WritePause pause_{loop_};
  std::optional<FragmentWriter> writer_;
  WriteScheduler scheduler_{
      loop_, queue_, tracker_, {.get_usage = [] { return DirtyUsage{.budget_bytes = kGiB}; }}};
  Buffer block_ = Buffer::allocate_zeroed(kBlockSize);
  Sequence last_sequence_{};
};

}  // namespace
}  // namespace twinblk

int main(int argument_count, char** arguments) {
  const std::uint64_t write_count = argument_count > 1 ? std::stoull(arguments[1]) : 1'000'000;
  twinblk::WritePath path;
  path.run_writes(twinblk::kWarmUpWriteCount);
  allocation_count = 0;
  const std::clock_t start_time = std::clock();
  path.run_writes(write_count);
  const auto count = static_cast<double>(write_count);
  fmt::print("cpu_ns_per_write={:.0f} allocations_per_write={:.2f}\n",
             1e9 * static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC / count,
             static_cast<double>(allocation_count) / count);
}
