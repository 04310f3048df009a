#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "backend/api/committing_volume.h"
#include "host/image_cache/image_partition_cache.h"
#include "host/mirror/host_directory.h"
#include "host/read_cache/read_cache.h"
#include "metadata/shard_options.h"
#include "proto/image.pb.h"
#include "rpc/rpc_client.h"

namespace twinblk {

class RpcServer;

// One shard's part of the host's cache of images, which here means every snapshot that is the
// parent of a clone. Each shard caches one partition of every image and serves it to the clones on
// all shards, so the host reads and stores a block once. A shard that does not answer is replaced
// by a local cache of its partition. Snapshots never change and their ids are never reused, so
// nothing is ever invalidated.
class ImageCache {
 public:
  // The arguments outlive it.
  ImageCache(EventLoop& loop, const ShardOptions& shard, RpcClient& rpc_client,
             const HostDirectory& directory, HostBackend& backend, ReadCache& read_cache);
  ImageCache(const ImageCache&) = delete;
  ImageCache& operator=(const ImageCache&) = delete;
  ~ImageCache();

  void register_methods(RpcServer& server);

  // Returns the image as the clone `volume_id` reads it. A read counts as a miss only if it made
  // the backend read. The cache and `statistics` outlive the result.
  // Every shard renews its capabilities for the image, so each lease needs a view of its own.
  std::unique_ptr<BackendVolume> create_view(const proto::ParentSnapshot& image, VolumeId volume_id,
                                             ReadStatistics& statistics);
  // For a planned stop. The cache must be destroyed before the caller suspends.
  void keep_cached_blocks();

 private:
  class OpenImage;
  class View;

  std::shared_ptr<OpenImage> find_or_open_image(const proto::ParentSnapshot& image);
  Future<Result<PartitionRead>> read_from_other_shard(proto::ReadImageRequest request,
                                                      Endpoint endpoint);
  Future<Result<PartitionRead>> read_partition(proto::ReadImageRequest request);
  Future<Result<Message<proto::ReadImageResponse>>> serve_read(std::string peer_name,
                                                               proto::ReadImageRequest request);

  EventLoop& loop_;
  const ShardOptions& shard_;
  RpcClient& rpc_client_;
  const HostDirectory& directory_;
  HostBackend& backend_;
  ReadCache& read_cache_;
  std::vector<TimePoint> avoidance_deadlines_;  // By shard index.
  std::map<SnapshotAddress, std::shared_ptr<OpenImage>> images_;
};

}  // namespace twinblk
