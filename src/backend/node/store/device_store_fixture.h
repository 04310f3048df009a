#pragma once

#include <gtest/gtest.h>

#include "backend/node/store/device_store.h"
#include "support/simulator/simulated_device.h"

namespace twinblk::stripe {

// A DeviceStore on a simulated device. A unit's contents follow from its counter.
class StoreFixture {
 public:
  explicit StoreFixture(std::uint64_t size_bytes = 16 * kMiB, std::uint64_t seed = 1)
      : simulator(seed), device(loop, size_bytes) {}

  static StripeId make_id(std::uint64_t counter) {
    return {VolumeId{1 + counter % 3}, Epoch{1}, WriterId{7}, counter};
  }
  static UnitDescriptor make_unit(std::uint64_t counter, std::uint32_t page_count) {
    return {make_id(counter), GroupId{1 + counter % 4}, 2, page_count, page_count};
  }
  static BlockData make_pages(std::uint64_t counter, std::uint32_t page_count) {
    Buffer bytes = Buffer::allocate_zeroed(page_count * kBlockSize);
    for (std::uint64_t offset = 0; offset < bytes.get_size(); offset += kSectorSize) {
      const std::uint64_t value = (counter + 1) << 32 | offset;
      std::memcpy(&bytes.get_mutable_bytes()[offset], &value, sizeof(value));
    }
    return BlockData::from_bytes(std::move(bytes));
  }

  template <typename T>
  T wait_for(Future<T> future) {
    return simulator.run_until_ready(future);
  }
  Status restart_store(CrashMode mode = CrashMode::kPowerLoss) {
    store.reset();
    device.crash(mode);
    Result<std::unique_ptr<DeviceStore>> opened = wait_for(DeviceStore::open_store(loop, device));
    RETURN_IF_ERROR(opened);
    store = *std::move(opened);
    return {};
  }
  Future<Status> start_write(std::uint64_t counter, std::uint32_t page_count,
                             SpaceClass space_class = SpaceClass::kDestage) const {
    const BlockData data = make_pages(counter, page_count);
    return store->write_unit(make_unit(counter, page_count), {data.bytes}, data.checksums,
                             space_class, loop.get_time());
  }
  ErrorCode write_unit(std::uint64_t counter, std::uint32_t page_count,
                       SpaceClass space_class = SpaceClass::kDestage) {
    return wait_for(start_write(counter, page_count, space_class)).get_code();
  }
  // Returns kInternal if the store returns wrong pages.
  ErrorCode verify_unit(std::uint64_t counter, std::uint32_t page_count) {
    const Result<BlockData> data = wait_for(store->read_unit(make_id(counter), loop.get_time()));
    return data.is_ok() && data->checksums != make_pages(counter, page_count).checksums
               ? ErrorCode::kInternal
               : data.get_status().get_code();
  }
  std::uint64_t get_first_page(std::uint64_t counter) const {
    return store->get_index()
        .find_unit(make_id(counter))
        .value_or(StoredUnit())
        .extents.at(0)
        .first;
  }

  Simulator simulator;
  SimulatedEventLoop loop{simulator};
  SimulatedDevice device;
  std::unique_ptr<DeviceStore> store;
};

}  // namespace twinblk::stripe
