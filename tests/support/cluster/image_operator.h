#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "backend/layers/snapshot_opener.h"
#include "support/cluster/scenario.h"

namespace twinblk {

// Creates, clones and deletes images in a Scenario. It reads each image from the storage nodes and
// adds it to the source's history, which checks the cut. Its clones join the scenario's volumes.
class ImageOperator {
 public:
  explicit ImageOperator(Scenario& scenario);

  // Returns the name of the image, or nothing if it could not be created and read. The first
  // command is interrupted after `first_timeout`, and then repeated.
  Future<std::string> create_image(VolumeWorkload& volume, Duration first_timeout);
  // Returns null if the creation failed or may have failed.
  Future<VolumeWorkload*> create_clone(std::string image_name, WorkloadOptions options);
  Future<Status> delete_image(std::string image_name);

  Future<Result<Buffer>> read_image(std::string image_name);
  std::vector<std::string> list_image_names() const;
  // Fails unless every image that could not be read after its creation is readable now, and
  // every other one that is not deleted still has its contents.
  Future<Status> read_unchecked_images();

 private:
  struct Image {
    VolumeWorkload* source;
    Buffer contents;
    bool is_deletion_requested = false;
  };

  Scenario& scenario_;
  SimulatedCluster& cluster_;
  SimulatedEventLoop& loop_;
  SimulatedNetwork network_;  // With a manager's certificate.
  RpcClient rpc_client_;
  ManagerClient manager_client_;
  std::unique_ptr<stripe::GroupDirectory> groups_;
  stripe::StripeClient stripe_client_;
  std::unique_ptr<conversion::LegacyClient> legacy_client_;
  stripe::SnapshotOpener opener_;
  std::uint64_t name_count_ = 0;
  std::map<std::string, Image> images_;
  std::vector<std::string> unchecked_names_;
};

}  // namespace twinblk
