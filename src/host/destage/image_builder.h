#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>

#include "host/destage/destager.h"
#include "host/destage/gated_volume.h"
#include "host/volume/lease_scope.h"
#include "host/volume/volume_contents.h"
#include "proto/image.pb.h"

namespace twinblk {

// Builds the images of one volume under one lease, one at a time, while the volume is in use.
// Nothing about a cut outlives the lease: the manager publishes an image only if the lease has not
// changed, and otherwise starts again with a new id and a new cut (journal/decisions/images.md).
class ImageBuilder {
 public:
  // `backend` is the one that `contents` writes to. The arguments outlive the builder.
  ImageBuilder(LeaseScope& scope, VolumeContents& contents, GatedVolume& backend,
               Destager& destager);
  ImageBuilder(const ImageBuilder&) = delete;
  ImageBuilder& operator=(const ImageBuilder&) = delete;
  ~ImageBuilder();

  // See BuildImageRequest. Fails with kUnavailable while another image is being built.
  Result<proto::BuildImageResponse> poll_build(const proto::BuildImageRequest& request);

 private:
  class Build;

  Future<> supervise_build();

  LeaseScope& scope_;
  VolumeContents& contents_;
  GatedVolume& backend_;
  Destager& destager_;
  // Ids only increase, so a delayed request never writes to an image a second time.
  std::uint64_t image_id_ = 0;
  std::string image_name_;
  TimePoint poll_time_;
  std::map<std::uint64_t, Result<proto::BuildImageResponse>> results_;  // The latest, by image id.
  std::unique_ptr<Build> build_;                                        // Of image_id_, or null.
  Future<> supervisor_;
};

}  // namespace twinblk
