#pragma once

#include <memory>
#include <vector>

#include "backend/volume/stripe_volume.h"
#include "backend/volume/volume_checker.h"
#include "stripe_cluster.h"

namespace twinblk::stripe::testing {

// What etcd and the write log store about a volume.
struct TestVolumeRecord {
  VolumeId id{};
  GroupId root_group_id{};
  Epoch epoch{};
  RootRequirement requirement;
  std::uint32_t stripe_data_page_count = 256;
};

// These run the simulator.
TestVolumeRecord create_test_volume(StripeCluster& cluster, VolumeId volume_id);
Status delete_test_volume(StripeCluster& cluster, const TestVolumeRecord& record);
// Fails unless every block is readable and every unit is intact.
Status check_test_volume(StripeCluster& cluster, const TestVolumeRecord& record);

// A lease holder without a write log. It takes the next epoch, and anchors its commits in `record`
// until another holder has one. The arguments outlive it.
class TestHolder {
 public:
  TestHolder(TestClient& client, TestVolumeRecord& record);

  // The other methods require its success.
  Future<Status> acquire_root();
  StripeVolume& get_volume() const { return *volume_; }
  Future<Status> commit_extents(std::vector<Extent> extents);

 private:
  void store_anchor();
  Future<> anchor_commits();

  TestClient& client_;
  TestVolumeRecord& record_;
  Epoch epoch_;
  std::unique_ptr<PacedStripeStore> store_;
  std::unique_ptr<RootRegister> root_register_;
  std::unique_ptr<StripeVolume> volume_;
  Future<> anchoring_;
};

}  // namespace twinblk::stripe::testing
