#pragma once

#include <set>

#include "backend/api/drive_store.h"
#include "qos/background_pacer.h"
#include "support/simulator/simulated_device.h"

namespace twinblk::stripe::testing {

// A DriveStore whose contents and faults a test sets directly.
class MemoryDrive final : public DriveStore {
 public:
  struct Unit {
    UnitDescriptor descriptor;
    BlockData data;
  };

  MemoryDrive(SimulatedEventLoop& loop, DriveId id) : loop_(loop), id_(id) {}

  Future<> wait_for_device() { return loop_.sleep_for(latency); }
  Status store_unit(const UnitDescriptor& unit, const BufferList& pages,
                    const BlockChecksums& checksums, SpaceClass space_class) {
    if (is_full && space_class != SpaceClass::kReserved) {
      return make_error(ErrorCode::kNoSpace, "drive_id={} is full", id_);
    }
    units[unit.stripe_id] = {unit, {concatenate_buffers(pages), checksums}};
    stored_ids.emplace_back(unit.stripe_id, space_class);
    return {};
  }
  void erase_unit(const StripeId& id) { units.erase(id); }
  void corrupt_page(const StripeId& id, std::uint32_t page) {
    Buffer& bytes = units.at(id).data.bytes;
    bytes = Buffer::copy_from(bytes.get_bytes());
    bytes.get_mutable_bytes()[page * kBlockSize] ^= std::byte{1};
  }

  DriveId get_drive_id() const override { return id_; }
  std::uint64_t get_session_id() const override { return session_id; }
  std::uint64_t get_available_bytes() const override { return kGiB; }
  Status get_failure() const override { return {}; }
  Future<Status> write_unit(UnitDescriptor unit, BufferList pages, BlockChecksums checksums,
                            SpaceClass space_class, TimePoint /*deadline*/) override {
    co_await wait_for_device();
    if (const auto stored = units.find(unit.stripe_id); unit.is_damaged && stored != units.end()) {
      if (stored->second.data.checksums != checksums) {
        co_return make_error(ErrorCode::kAlreadyExists, "stripe_id={} differs", unit.stripe_id);
      }
      unit.is_damaged = false;
    } else if (unit.is_damaged) {
      std::ranges::fill(checksums, 0);
    }
    co_return store_unit(unit, pages, checksums, space_class);
  }
  Future<Result<Buffer>> read_pages(StripeId id, std::uint32_t first_page, std::uint32_t page_count,
                                    TimePoint /*deadline*/) override {
    ++read_count;
    co_await wait_for_device();
    if (!units.contains(id)) {
      co_return make_error(ErrorCode::kNotFound, "drive_id={} lacks stripe_id={}", id_, id);
    }
    co_return units.at(id).data.bytes.get_slice(first_page * kBlockSize, page_count * kBlockSize);
  }
  Future<Result<BlockData>> read_unit(StripeId id, TimePoint deadline) override {
    const Result<Buffer> presence = co_await read_pages(id, 0, 0, deadline);
    CO_RETURN_IF_ERROR(presence);
    Unit& unit = units.at(id);
    const Status status = unit.data.verify_checksums();
    unit.descriptor.is_damaged = !status.is_ok();
    CO_RETURN_IF_ERROR(status);
    co_return unit.data;
  }
  Future<Status> delete_units(std::vector<StripeId> ids) override {
    for (const StripeId& id : ids) {
      erase_unit(id);
    }
    return Future<Status>::make_ready();
  }
  std::optional<UnitDescriptor> find_unit(const StripeId& id) const override {
    return units.contains(id) ? std::optional(units.at(id).descriptor) : std::nullopt;
  }
  std::vector<UnitDescriptor> list_units(const StripeId& after,
                                         std::size_t max_count) const override {
    return list_group_units(GroupId{0}, after, max_count);
  }
  std::vector<UnitDescriptor> list_group_units(GroupId group_id, const StripeId& after,
                                               std::size_t max_count) const override {
    std::vector<UnitDescriptor> list;
    for (auto unit = units.upper_bound(after); unit != units.end() && list.size() < max_count;
         ++unit) {
      if (group_id == GroupId{0} || unit->second.descriptor.group_id == group_id) {
        list.push_back(unit->second.descriptor);
      }
    }
    return list;
  }
  const std::map<GroupId, GroupSummary>& get_group_summaries() const override {
    for (auto& [id, summary] : summaries_) {
      summary = {};
    }
    for (const auto& [id, unit] : units) {
      GroupSummary& summary = summaries_[unit.descriptor.group_id];
      summary.digest += unit.descriptor.is_damaged ? 0 : hash_stripe_id(id);
      summary.damaged_unit_count += unit.descriptor.is_damaged ? 1 : 0;
      summary.intact_unit_counts[unit.descriptor.unit_index] += unit.descriptor.is_damaged ? 0 : 1;
    }
    return summaries_;
  }
  std::uint64_t get_group_version(GroupId id) const override {
    return group_versions.contains(id) ? group_versions.at(id) : 0;
  }
  bool was_recently_deleted(const StripeId& id) const override { return deleted_ids.contains(id); }
  qos::BackgroundPacer& get_background_pacer() override { return pacer_; }
  // The updates are lost if the process ends within `latency`.
  Future<Status> write_records(RecordUpdates updates) override {
    Promise<Status> promise;
    Future<Status> result = promise.get_future();
    loop_.get_simulator().schedule_event(
        loop_.get_process(), latency,
        [this, updates = std::move(updates), promise = std::move(promise)]() mutable {
          for (const auto& [key, value] : updates) {
            records.erase(key);
            if (value) {
              records.emplace(key, *value);
            }
          }
          promise.set_value();
        });
    return result;
  }
  const std::map<std::string, std::string, std::less<>>& get_records() const override {
    return records;
  }

  std::map<StripeId, Unit> units;
  std::map<std::string, std::string, std::less<>> records;
  std::uint64_t session_id = 1;
  std::map<GroupId, std::uint64_t> group_versions;
  std::set<StripeId> deleted_ids;
  std::vector<std::pair<StripeId, SpaceClass>> stored_ids;  // In the order of the writes.
  Duration latency = std::chrono::microseconds(100);
  bool is_full = false;
  std::uint64_t available_bytes = kGiB;
  qos::Congestion congestion;
  std::uint64_t read_count = 0;

 private:
  SimulatedEventLoop& loop_;
  DriveId id_;
  SimulatedDevice device_{loop_, kMiB};
  qos::DeviceScheduler scheduler_{loop_, device_};
  qos::BackgroundPacer pacer_{loop_, scheduler_};
  mutable std::map<GroupId, GroupSummary> summaries_;
};

}  // namespace twinblk::stripe::testing
