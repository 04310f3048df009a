#pragma once

#include <absl/functional/function_ref.h>

#include "manager/store/records.h"
#include "simulation/backend/images/clone_fixture.h"

namespace twinblk {

class RootLeaseFixture : public CloneFixture {
 protected:
  // The oldest record with this name, which may be hidden, or an empty one.
  proto::VolumeRecord read_record(const std::string& name) {
    const std::vector<proto::VolumeRecord> records = read_volume_records(*cluster);
    const auto record = std::ranges::find(records, name, &proto::VolumeRecord::name);
    return record != records.end() ? *record : proto::VolumeRecord();
  }

  bool wait_until(absl::FunctionRef<bool()> predicate, Duration interval = 50ms) {
    const Duration deadline = simulator.get_elapsed_time() + 2 * kTimeout;
    while (!predicate() && simulator.get_elapsed_time() < deadline) {
      simulator.run_for(interval);
    }
    return predicate();
  }

  bool wait_for_probe(const char* name) {
    const std::uint64_t count = get_probe_counter(name);
    return simulator.run_until([&] { return get_probe_counter(name) > count; }, kTimeout);
  }

  void wait_for_release(const std::string& name) {
    CHECK(wait_until([&] {
      const proto::VolumeRecord record = read_record(name);
      return record.lease().host().empty() && !record.needs_root_lease();
    }));
  }

  void detach_and_release(const std::string& name) {
    apply_command(&Manager::detach_volume, name);
    wait_for_release(name);
  }

  SimulatedNode& find_holder(const std::string& name) {
    return cluster->get_node(read_record(name).lease().host());
  }

  static admin::v1::RevertVolumeRequest make_revert_request(const std::string& name,
                                                            const std::string& snapshot_name) {
    auto request = make_request<admin::v1::RevertVolumeRequest>(name);
    request.set_snapshot_name(snapshot_name);
    return request;
  }

  Status revert_volume(const std::string& name, const std::string& snapshot_name) {
    return run_command(&Manager::revert_volume, make_revert_request(name, snapshot_name))
        .get_status();
  }

  admin::v1::VolumeCheck check_volume(const std::string& name) {
    admin::v1::VolumeCheck check = apply_command(&Manager::check_volume, name);
    EXPECT_TRUE(check.is_consistent()) << check.DebugString();
    return check;
  }
};

}  // namespace twinblk
