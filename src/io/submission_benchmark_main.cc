// Compares ways to submit a synced overwrite at depth 1.
// Usage: submission_benchmark DIRECTORY THREAD_COUNT WRITE_BYTES. journal/device-submission.md has
// the results.

#include <fcntl.h>
#include <liburing.h>
#include <linux/aio_abi.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cstring>
#include <functional>
#include <thread>
#include <vector>

#include "io/file_device.h"
#include "io/reactor.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kRangeBytes = 64 * kMiB;
constexpr int kWriteCount = 1500;
constexpr int kRoundCount = 4;
std::size_t write_bytes = kBlockSize;

struct Writer {
  Writer(int file, std::byte* file_mapping) : descriptor(file), mapping(file_mapping) {
    CHECK(io_uring_queue_init(8, &ring, IORING_SETUP_COOP_TASKRUN) == 0);
    CHECK(syscall(SYS_io_setup, 8, &aio) == 0);
  }

  void write_blocking(std::uint64_t offset) {
    CHECK(pwritev2(descriptor, &vector, 1, static_cast<off_t>(offset), RWF_DSYNC) ==
          static_cast<ssize_t>(write_bytes));
  }

  void write_with_ring(std::uint64_t offset, unsigned flags, bool is_polling) {
    const bool is_linked = flags == IOSQE_IO_LINK;
    io_uring_sqe* entry = io_uring_get_sqe(&ring);
    io_uring_prep_writev2(entry, descriptor, &vector, 1, offset, is_linked ? 0 : RWF_DSYNC);
    io_uring_sqe_set_flags(entry, flags);
    if (is_linked) {
      io_uring_prep_fsync(io_uring_get_sqe(&ring), descriptor, IORING_FSYNC_DATASYNC);
    }
    const unsigned count = is_linked ? 2 : 1;
    io_uring_submit(&ring);
    while (io_uring_cq_ready(&ring) < count) {
      is_polling ? sched_yield() : io_uring_submit_and_wait(&ring, count);
    }
    io_uring_cqe* completion = nullptr;
    while (io_uring_peek_cqe(&ring, &completion) == 0) {
      CHECK(completion->res >= 0);
      io_uring_cqe_seen(&ring, completion);
    }
  }

  void write_with_aio(std::uint64_t offset, bool is_polling) {
    iocb request{.aio_rw_flags = RWF_DSYNC,
                 .aio_lio_opcode = IOCB_CMD_PWRITEV,
                 .aio_fildes = static_cast<std::uint32_t>(descriptor),
                 .aio_buf = reinterpret_cast<std::uint64_t>(&vector),
                 .aio_nbytes = 1,
                 .aio_offset = static_cast<std::int64_t>(offset)};
    iocb* pointer = &request;
    CHECK(syscall(SYS_io_submit, aio, 1, &pointer) == 1);
    io_event event{};
    timespec zero{};
    while (syscall(SYS_io_getevents, aio, 1, 1, &event, is_polling ? &zero : nullptr) != 1) {
      sched_yield();
    }
    CHECK(event.res == static_cast<ssize_t>(write_bytes));
  }

  pid_t process_id = getpid();
  int descriptor;
  std::byte* mapping;
  Buffer block = Buffer::allocate_zeroed(write_bytes);
  iovec vector{block.get_mutable_bytes().data(), write_bytes};
  io_uring ring{};
  aio_context_t aio = 0;
};

struct Method {
  const char* name;
  std::function<void(Writer&, std::uint64_t)> write;
  std::vector<std::vector<double>> samples_us;
};

std::vector<Method> list_methods(bool is_memory_backed) {
  std::vector<Method> methods{
      {"pwritev2", [](Writer& w, auto offset) { w.write_blocking(offset); }},
      {"ring dsync sleep", [](Writer& w, auto offset) { w.write_with_ring(offset, 0, false); }},
      {"ring dsync poll", [](Writer& w, auto offset) { w.write_with_ring(offset, 0, true); }},
      {"ring worker poll",
       [](Writer& w, auto offset) { w.write_with_ring(offset, IOSQE_ASYNC, true); }},
      {"ring linked poll",
       [](Writer& w, auto offset) { w.write_with_ring(offset, IOSQE_IO_LINK, true); }},
      {"aio sleep", [](Writer& w, auto offset) { w.write_with_aio(offset, false); }},
      {"aio poll", [](Writer& w, auto offset) { w.write_with_aio(offset, true); }}};
  if (is_memory_backed) {
    methods.push_back({"process_vm_writev", [](Writer& w, auto offset) {
                         const iovec target{w.mapping + offset, write_bytes};
                         CHECK(process_vm_writev(w.process_id, &w.vector, 1, &target, 1, 0) ==
                               static_cast<ssize_t>(write_bytes));
                       }});
    methods.push_back({"mapping", [](Writer& w, auto offset) {
                         std::memcpy(w.mapping + offset, w.vector.iov_base, write_bytes);
                       }});
  }
  return methods;
}

void run_benchmark(const std::filesystem::path& path, std::size_t thread_count) {
  const std::uint64_t size_bytes = thread_count * kRangeBytes;
  const bool is_memory_backed = DeviceFile::open({path, size_bytes})->is_memory_backed();
  const int descriptor = open(path.c_str(), O_RDWR | (is_memory_backed ? 0 : O_DIRECT));
  unlink(path.c_str());
  auto* mapping = static_cast<std::byte*>(mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE,
                                               MAP_SHARED | (is_memory_backed ? MAP_POPULATE : 0),
                                               descriptor, 0));
  std::vector<Method> methods = list_methods(is_memory_backed);
  for (std::uint64_t round = 0; round < kRoundCount; ++round) {
    for (Method& method : methods) {
      method.samples_us.resize(thread_count);
      std::vector<std::jthread> threads;
      for (std::size_t thread = 0; thread < thread_count; ++thread) {
        threads.emplace_back([&, thread] {
          Writer writer(descriptor, mapping);
          for (std::uint64_t index = 0; index < kWriteCount; ++index) {
            const TimePoint start = read_boot_clock();
            method.write(writer, thread * kRangeBytes +
                                     (round * kWriteCount + index) * write_bytes % kRangeBytes);
            method.samples_us[thread].push_back(
                static_cast<double>((read_boot_clock() - start).count()) / 1e3);
          }
          io_uring_queue_exit(&writer.ring);
        });
      }
    }
  }
  for (Method& method : methods) {
    std::vector<double> all;
    for (const std::vector<double>& samples : method.samples_us) {
      all.insert(all.end(), samples.begin(), samples.end());
    }
    std::ranges::sort(all);
    fmt::print("{:18} p50={:.1f} p99={:.1f} p99.9={:.1f}\n", method.name, all[all.size() / 2],
               all[all.size() * 99 / 100], all[all.size() * 999 / 1000]);
  }
}

}  // namespace
}  // namespace twinblk

int main(int argument_count, char** arguments) {
  CHECK(argument_count == 4, "usage: submission_benchmark DIRECTORY THREAD_COUNT WRITE_BYTES");
  twinblk::write_bytes = std::stoul(arguments[3]);
  twinblk::run_benchmark(std::filesystem::path(arguments[1]) / "submission-benchmark",
                         std::stoul(arguments[2]));
}
