// Usage: drive_benchmark FILE UNIT_COUNT. Creates the sparse FILE, and prints what a drive's index,
// restart, unit writes and allocator cost. journal/decisions/stripe-drive.md has the results.

#include <fmt/format.h>
#include <jemalloc/jemalloc.h>

#include <ctime>
#include <random>

#include "backend/node/store/device_store.h"
#include "base/probe.h"
#include "io/device/file_device.h"

namespace twinblk::stripe {
namespace {

constexpr std::uint32_t kUnitPageCount = 128;

double get_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

double get_heap_bytes() {
  std::uint64_t epoch = 1;
  std::size_t allocated_bytes = 0;
  std::size_t size_bytes = sizeof(allocated_bytes);
  mallctl("epoch", nullptr, nullptr, &epoch, sizeof(epoch));
  mallctl("stats.allocated", &allocated_bytes, &size_bytes, nullptr, 0);
  return static_cast<double>(allocated_bytes);
}

// The drive has units of 70,000 volumes with two writers each, in 100 groups.
UnitDescriptor make_unit(std::uint64_t counter, std::mt19937_64& random) {
  return {{VolumeId{1 + random() % 70'000}, Epoch{1 + random() % 2}, WriterId{1}, counter},
          GroupId{1 + random() % 100},
          0,
          8 * kUnitPageCount,
          kUnitPageCount};
}

// Commits the units' metadata without their pages.
void fill_index(UringEventLoop& loop, Device& device, std::uint64_t unit_count) {
  qos::DeviceScheduler scheduler(loop, device);
  storage::SpaceWaitingDevice waiting_device(loop, scheduler);
  const double initial_bytes = get_heap_bytes();
  MetadataCommitter committer(loop, waiting_device, device,
                              {DriveId{1}, 1, device.get_size_bytes() / kBlockSize},
                              [](const OperationEffects&) {});
  PageAllocator allocator = *loop.run_until_ready(committer.format_drive({}));
  std::mt19937_64 random(unit_count);
  std::string operations;
  for (std::uint64_t counter = 1; counter <= unit_count; ++counter) {
    encode_new_unit({make_unit(counter, random), 0, allocator.allocate_pages(kUnitPageCount)},
                    operations);
    if (counter % 512 == 0 || counter == unit_count) {
      CHECK(
          loop.run_until_ready(committer.commit_operations(std::exchange(operations, {}))).is_ok());
    }
  }
  CHECK(loop.run_until_ready(committer.commit_operations({})).is_ok());
  fmt::print("index after random inserts: {:.1f} bytes a unit\n",
             (get_heap_bytes() - initial_bytes) / static_cast<double>(unit_count));
}

std::unique_ptr<DeviceStore> measure_restart(UringEventLoop& loop, Device& device,
                                             std::uint64_t unit_count, const char* description) {
  const double initial_bytes = get_heap_bytes();
  const double start_seconds = get_cpu_seconds();
  auto store = *loop.run_until_ready(DeviceStore::open_store(loop, device));
  CHECK(store->get_index().get_unit_count() == unit_count);
  fmt::print("restart {}: {:.2f} CPU seconds, {:.1f} bytes a unit\n", description,
             get_cpu_seconds() - start_seconds,
             (get_heap_bytes() - initial_bytes) / static_cast<double>(unit_count));
  return store;
}

void measure_store(UringEventLoop& loop, Device& device, std::uint64_t unit_count) {
  auto store = measure_restart(loop, device, unit_count, "with 512 units in each frame");
  const std::atomic<std::uint64_t>& checkpoint_count =
      get_probe_counter("drive.checkpoint_completed");
  const std::uint64_t initial_count = checkpoint_count;
  store->request_metadata_rewrite();
  while (checkpoint_count == initial_count) {
    loop.run_until_ready(loop.sleep_for(std::chrono::milliseconds(100)));
  }
  CHECK(loop.run_until_ready(store->write_records({})).is_ok());
  store.reset();
  store = measure_restart(loop, device, unit_count, "after a checkpoint");
  constexpr int kWriteCount = 512;
  const BlockData data =
      BlockData::from_bytes(Buffer::allocate_zeroed(kUnitPageCount * kBlockSize));
  std::mt19937_64 random(unit_count);
  const double start_seconds = get_cpu_seconds();
  for (std::uint64_t counter = 1; counter <= kWriteCount; ++counter) {
    CHECK(loop.run_until_ready(store->write_unit(make_unit(unit_count + counter, random),
                                                 {data.bytes}, data.checksums, {}, loop.get_time()))
              .is_ok());
  }
  fmt::print("serial write of 512 KiB: {:.0f} CPU microseconds\n",
             (get_cpu_seconds() - start_seconds) * 1e6 / kWriteCount);
}

// Replaces random units on a drive that stays at `fill_fraction`.
void measure_allocator(double fill_fraction) {
  constexpr std::uint64_t kPageCount = 4 << 20;
  constexpr int kWriteCount = 2'000'000;
  PageAllocator allocator;
  allocator.free_pages({0, kPageCount});
  std::mt19937_64 random(kPageCount);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::vector<Extents> units;
  std::uint64_t extent_count = 0;
  std::uint64_t split_count = 0;
  for (int count = 0; count < kWriteCount; ++count) {
    const std::uint64_t kind = random() % 100;
    const std::uint64_t page_count =
        kind < 80 ? 120 + random() % 13 : 1 + random() % (kind < 98 ? 64 : kMaxStripePageCount);
    while (static_cast<double>(allocator.get_free_count()) <
           (1 - fill_fraction) * kPageCount + static_cast<double>(page_count)) {
      std::swap(units[random() % units.size()], units.back());
      for (const BlockRange& extent : units.back()) {
        allocator.free_pages(extent);
      }
      units.pop_back();
    }
    const std::size_t size = units.emplace_back(allocator.allocate_pages(page_count)).size();
    extent_count += size;
    split_count += size > 1 ? 1 : 0;
  }
  fmt::print(
      "fill {}: {:.3f} extents a unit, {:.2f}% split, {:.2f} free extents a unit\n", fill_fraction,
      static_cast<double>(extent_count) / kWriteCount,
      100.0 * static_cast<double>(split_count) / kWriteCount,
      static_cast<double>(allocator.get_free_extents().size()) / static_cast<double>(units.size()));
}

}  // namespace
}  // namespace twinblk::stripe

int main(int argument_count, char** arguments) {
  using namespace twinblk;
  CHECK(argument_count == 3, "usage: drive_benchmark FILE UNIT_COUNT");
  const std::uint64_t unit_count = std::strtoull(arguments[2], nullptr, 10);
  const auto loop = *UringEventLoop::create();
  const DeviceFile file = *DeviceFile::open({.path = arguments[1],
                                             .size_bytes = unit_count * 560 * kKiB + kGiB,
                                             .allocation = FileAllocation::kSparse});
  const std::unique_ptr<Device> device = file.create_device(*loop, 0, file.get_size_bytes());
  stripe::fill_index(*loop, *device, unit_count);
  stripe::measure_store(*loop, *device, unit_count);
  for (const double fill_fraction : {0.8, 0.9, 0.96, 0.995}) {
    stripe::measure_allocator(fill_fraction);
  }
}
