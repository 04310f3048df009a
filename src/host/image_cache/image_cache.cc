#include "host/image_cache/image_cache.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "backend/api/extents.h"
#include "backend/api/read_only_volume.h"
#include "base/backoff.h"
#include "base/probe.h"
#include "base/synchronization.h"
#include "base/task_set.h"
#include "host/image_cache/image_partition.h"
#include "host/read_cache/cache_index.h"
#include "rpc/rpc_server.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kMaxRequestBlockCount = ImagePartitionCache::kMaxReadBlockCount;
// The other shard may be waiting for the rate controller, and a local read would repeat its work.
constexpr CallOptions kCallOptions{
    .timeout = 10s, .channel = Channel::kBulk, .waits_while_peer_answers = true};
// Opening needs a manager. Without one, the caller uses the image that it has open.
constexpr Duration kOpenTimeout = 1s;
constexpr Duration kAvoidanceDuration = 5s;
// A clone's rate counts towards the image's share of the cache for this long after its last
// request.
constexpr Duration kIdleTimeout = 10s;
// So an attached clone sends empty requests, for as long as the cache reserves space for a volume.
constexpr Duration kRateRenewalInterval = 3s;
constexpr Duration kRateUpdateInterval = 1s;
constexpr std::size_t kMaxUnusedImageCount = 64;

BlockRange get_image_range(const proto::ParentSnapshot& image) {
  return {0, std::min(image.block_count(), kMaxVolumeSizeBytes / kBlockSize)};
}

Message<proto::ReadImageResponse> encode_extents(std::vector<Extent> extents) {
  Message<proto::ReadImageResponse> response;
  for (Extent& extent : extents) {
    const auto block_count = static_cast<std::uint32_t>(extent.range.count);
    response.body.add_run_lengths(extent.is_zero() ? block_count : 0);
    response.body.add_run_lengths(extent.is_zero() ? 0 : block_count);
    if (extent.data.key_id != 0) {
      response.body.mutable_key_ids()->Resize(response.body.run_lengths_size() / 2 - 1, 0);
      response.body.add_key_ids(extent.data.key_id);
    }
    if (!extent.is_zero()) {
      response.body.mutable_checksums()->Add(extent.data.checksums.begin(),
                                             extent.data.checksums.end());
      response.payload.push_back(std::move(extent.data.bytes));
    }
  }
  return response;
}

}  // namespace

// One image on this shard. Views and reads in progress share its ownership.
class ImageCache::OpenImage {
 public:
  OpenImage(ImageCache& cache, proto::ParentSnapshot image)
      : cache_(cache),
        image_(std::move(image)),
        backend_(cache.backend_.open_snapshot(decode_snapshot_address(image_))),
        opening_(open_backend()) {}

  bool is_open() const { return is_open_; }
  TimePoint get_use_time() const { return use_time_; }

  Future<> wait_until_open() {
    while (!is_open()) {
      co_await opened_.wait();
    }
  }

  // The timeout counts from the start of the opening, so an outage does not delay every call.
  Future<> wait_until_open_or_deadline() {
    return wait_at_most(cache_.loop_, open_deadline_ - cache_.loop_.get_time(), wait_until_open());
  }

  // Extends this shard's capabilities to the host's present leases, whose reads then need no
  // manager.
  void renew_access() { renewal_ = backend_->renew_access(); }

  Future<Result<std::vector<BlockRange>>> find_allocated_ranges(BlockRange range, ReadPayer payer) {
    co_await wait_until_open();
    co_return co_await backend_->find_allocated_ranges_for_payer(range, payer);
  }

  // The caller keeps the image, and `request`, alive.
  Future<Result<PartitionRead>> read_partition(const proto::ReadImageRequest& request) {
    co_await wait_until_open();
    ImagePartitionCache& partition = find_or_create_partition(request.partition_index());
    record_rate(request);
    ++read_count_;
    const absl::Cleanup end_read = [this] { --read_count_; };
    const BlockRange range{request.first_block(), request.block_count()};
    const ReadPayer payer{VolumeId{request.volume_id()}, request.paid_iops(), request.weight()};
    co_return co_await partition.read_blocks(range, payer);
  }

  // With a clone it renews that clone's rate, and without one it announces a new view.
  void handle_empty_request(const proto::ReadImageRequest& request) {
    if (request.volume_id() != 0) {
      record_rate(request);
    } else {
      renew_access();
    }
  }

  void keep_cached_blocks() {
    for (const auto& [index, partition] : partitions_) {
      partition->keep_blocks();
    }
  }

 private:
  struct CloneRate {
    VolumeRate rate;
    TimePoint read_time;
  };

  Future<> open_backend() {
    // After an error, each read makes another attempt.
    std::ignore = co_await backend_->renew_access();
    is_open_ = true;
    opened_.notify_all();
  }

  Future<> clear_rate_when_idle() {
    while (read_count_ > 0 || cache_.loop_.get_time() < use_time_ + kIdleTimeout) {
      co_await cache_.loop_.sleep_for(kRateUpdateInterval);
    }
    clone_rates_.clear();
    apply_rates();
  }

  ImagePartitionCache& find_or_create_partition(std::uint32_t index) {
    std::unique_ptr<ImagePartitionCache>& view = partitions_[index];
    if (!view) {
      const ImagePartition partition{index, cache_.shard_.shard_count};
      view = std::make_unique<ImagePartitionCache>(
          cache_.read_cache_, partition.create_view(backend_),
          partition.select_range(get_image_range(image_)).get_size_bytes(),
          CacheStamp{image_.snapshot_id(), index, partition.count});
      rate_update_time_ = TimePoint::min();
    }
    return *view;
  }

  // The image's share of the cache is the sum over the clones that are reading it.
  void record_rate(const proto::ReadImageRequest& request) {
    use_time_ = cache_.loop_.get_time();
    if (!rate_expiry_.is_pending()) {
      rate_expiry_ = clear_rate_when_idle();
    }
    const VolumeRate rate{request.paid_iops(), request.weight()};
    const CloneRate previous = std::exchange(clone_rates_[request.volume_id()], {rate, use_time_});
    if (previous.rate == rate && use_time_ < rate_update_time_) {
      return;
    }
    rate_update_time_ = use_time_ + kRateUpdateInterval;
    std::erase_if(clone_rates_, [this](const auto& entry) {
      return use_time_ - entry.second.read_time > kIdleTimeout;
    });
    apply_rates();
  }

  void apply_rates() {
    VolumeRate total;
    for (const auto& [volume_id, clone] : clone_rates_) {
      total.paid_iops += clone.rate.paid_iops;
      total.weight += clone.rate.weight;
    }
    for (const auto& [index, partition] : partitions_) {
      partition->set_rate(total);
    }
  }

  ImageCache& cache_;
  proto::ParentSnapshot image_;
  std::map<std::uint64_t, CloneRate> clone_rates_;  // By volume id.
  TimePoint use_time_ = cache_.loop_.get_time();
  TimePoint open_deadline_ = use_time_ + kOpenTimeout;
  TimePoint rate_update_time_;
  std::uint64_t read_count_ = 0;  // In progress.
  Condition opened_;
  bool is_open_ = false;
  std::shared_ptr<LayeredVolume> backend_;
  std::map<std::uint32_t, std::unique_ptr<ImagePartitionCache>> partitions_;
  Future<> opening_;
  Future<> rate_expiry_;
  Future<Status> renewal_;
};

class ImageCache::View final : public ReadOnlyVolume {
 public:
  View(ImageCache& cache, const proto::ParentSnapshot& image, VolumeId volume_id,
       ReadStatistics& statistics)
      : cache_(cache), image_(cache.find_or_open_image(image)), statistics_(statistics) {
    *request_.mutable_image() = image;
    request_.set_volume_id(to_integer(volume_id));
    image_->renew_access();
    for (std::uint32_t index = 0; index < cache_.shard_.shard_count; ++index) {
      if (index != cache_.shard_.shard_index) {
        other_openings_.add_task(open_on_shard(index));
      }
    }
  }

  Future<Result<std::vector<Extent>>> read(BlockRange range) override {
    read_time_ = cache_.loop_.get_time();
    if (!rate_renewal_.is_pending()) {
      rate_renewal_ = renew_rate_periodically();
    }
    std::vector<std::pair<ImagePartition, Future<Result<PartitionRead>>>> reads;
    for (ImagePartition partition{0, cache_.shard_.shard_count}; partition.index < partition.count;
         ++partition.index) {
      const BlockRange selected = partition.select_range(range);
      for (std::uint64_t first = selected.first; first < selected.get_end();
           first += kMaxRequestBlockCount) {
        request_.set_partition_index(partition.index);
        request_.set_first_block(first);
        request_.set_block_count(
            static_cast<std::uint32_t>(selected.intersect({first, kMaxRequestBlockCount}).count));
        reads.emplace_back(partition, cache_.read_partition(request_));
      }
    }
    std::vector<Extent> extents;
    std::uint64_t miss_bytes = 0;
    for (auto& [partition, read] : reads) {
      const Result<PartitionRead> result = co_await read;
      CO_RETURN_IF_ERROR(result);
      miss_bytes += result->miss_bytes;
      for (const Extent& extent : result->extents) {
        partition.append_image_extents(extent, extents);
      }
    }
    statistics_.miss_bytes += miss_bytes;
    statistics_.hit_bytes += range.get_size_bytes() - miss_bytes;
    sort_extents(extents);
    co_return std::move(extents);
  }

  Future<Result<std::vector<BlockRange>>> find_allocated_ranges(BlockRange range) override {
    return image_->find_allocated_ranges(
        range, {VolumeId{request_.volume_id()}, rate_.paid_iops, rate_.weight});
  }

  // The slices are small, so any pattern of reads divides evenly among the partitions.
  void set_rate(const VolumeRate& rate) override {
    rate_ = {rate.paid_iops, rate.weight};
    request_.set_paid_iops(divide_rounding_up(rate.paid_iops, cache_.shard_.shard_count));
    request_.set_weight(divide_rounding_up(rate.weight, cache_.shard_.shard_count));
  }

 private:
  // The other shard may still be starting. A read opens the image there if every attempt fails.
  Future<> open_on_shard(std::uint32_t shard_index) {
    proto::ReadImageRequest request;
    *request.mutable_image() = request_.image();
    request.set_partition_index(shard_index);
    for (Backoff backoff(20ms, kIdleTimeout); backoff.get_delay() < kIdleTimeout;) {
      const std::optional<Endpoint> endpoint =
          cache_.directory_.find_endpoint(cache_.shard_.node_name, shard_index);
      if (endpoint) {
        const auto response = co_await cache_.rpc_client_.call<proto::ReadImageResponse>(
            *endpoint, request, kCallOptions);
        if (response.is_ok()) {
          co_return;
        }
      }
      co_await cache_.loop_.sleep_for(backoff.take_delay());
    }
  }

  Future<> renew_rate_periodically() {
    std::vector<Future<Result<Message<proto::ReadImageResponse>>>> calls;
    while (cache_.loop_.get_time() < read_time_ + kReservationTimeout) {
      co_await cache_.loop_.sleep_for(kRateRenewalInterval);
      calls.clear();
      request_.clear_first_block();
      request_.clear_block_count();
      image_->handle_empty_request(request_);
      for (std::uint32_t index = 0; index < cache_.shard_.shard_count; ++index) {
        const auto endpoint = cache_.directory_.find_endpoint(cache_.shard_.node_name, index);
        if (endpoint && index != cache_.shard_.shard_index) {
          request_.set_partition_index(index);
          calls.push_back(
              cache_.rpc_client_.call<proto::ReadImageResponse>(*endpoint, request_, kCallOptions));
        }
      }
    }
  }

  ImageCache& cache_;
  std::shared_ptr<OpenImage> image_;
  ReadStatistics& statistics_;
  VolumeRate rate_;
  proto::ReadImageRequest request_;
  TimePoint read_time_;
  Future<> rate_renewal_;
  TaskSet other_openings_;
};

ImageCache::ImageCache(EventLoop& loop, const ShardOptions& shard, RpcClient& rpc_client,
                       const HostDirectory& directory, HostBackend& backend, ReadCache& read_cache)
    : loop_(loop),
      shard_(shard),
      rpc_client_(rpc_client),
      directory_(directory),
      backend_(backend),
      read_cache_(read_cache),
      avoidance_deadlines_(shard.shard_count, TimePoint::min()) {}

ImageCache::~ImageCache() = default;

void ImageCache::register_methods(RpcServer& server) {
  server.register_method<proto::ReadImageRequest, proto::ReadImageResponse>(
      {"host"}, [this](const PeerIdentity& peer, Message<proto::ReadImageRequest> request) {
        return serve_read(peer.name, std::move(request.body));
      });
}

std::unique_ptr<BackendVolume> ImageCache::create_view(const proto::ParentSnapshot& image,
                                                       VolumeId volume_id,
                                                       ReadStatistics& statistics) {
  return std::make_unique<View>(*this, image, volume_id, statistics);
}

void ImageCache::keep_cached_blocks() {
  for (const auto& [id, image] : images_) {
    image->keep_cached_blocks();
  }
}

std::shared_ptr<ImageCache::OpenImage> ImageCache::find_or_open_image(
    const proto::ParentSnapshot& image) {
  const SnapshotAddress address = decode_snapshot_address(image);
  if (const auto entry = images_.find(address); entry != images_.end()) {
    return entry->second;
  }
  std::vector<std::pair<TimePoint, SnapshotAddress>> unused_images;
  for (const auto& [id, other] : images_) {
    if (other.use_count() == 1) {
      unused_images.emplace_back(other->get_use_time(), id);
    }
  }
  if (unused_images.size() >= kMaxUnusedImageCount) {
    images_.erase(std::ranges::min(unused_images).second);
  }
  return images_[address] = std::make_shared<OpenImage>(*this, image);
}

Future<Result<PartitionRead>> ImageCache::read_partition(proto::ReadImageRequest request) {
  const std::uint32_t index = request.partition_index();
  if (index != shard_.shard_index && loop_.get_time() >= avoidance_deadlines_[index]) {
    const std::optional<Endpoint> endpoint = directory_.find_endpoint(shard_.node_name, index);
    if (endpoint) {
      Future<Result<PartitionRead>> call = read_from_other_shard(request, *endpoint);
      Result<PartitionRead> result = co_await call;
      if (result.is_ok()) {
        co_return std::move(result);
      }
      avoidance_deadlines_[index] = loop_.get_time() + kAvoidanceDuration;
    }
    COUNT_PROBE("image.partition_read_locally");
  }
  const std::shared_ptr<OpenImage> image = find_or_open_image(request.image());
  Future<Result<PartitionRead>> read = image->read_partition(request);
  co_return co_await read;
}

Future<Result<PartitionRead>> ImageCache::read_from_other_shard(proto::ReadImageRequest request,
                                                                Endpoint endpoint) {
  const auto response =
      co_await rpc_client_.call<proto::ReadImageResponse>(endpoint, request, kCallOptions);
  CO_RETURN_IF_ERROR(response);
  const BlockRange range{request.first_block(), request.block_count()};
  const proto::ReadImageResponse& body = response->body;
  Result<std::vector<Extent>> extents = decode_extents(
      range, body.run_lengths(), {}, body.checksums(), body.key_ids(), response->payload);
  CO_RETURN_IF_ERROR(extents);
  COUNT_PROBE("image.partition_read_from_other_shard");
  co_return PartitionRead{*std::move(extents), std::min(body.miss_bytes(), range.get_size_bytes())};
}

Future<Result<Message<proto::ReadImageResponse>>> ImageCache::serve_read(
    std::string peer_name, proto::ReadImageRequest request) {
  if (peer_name != shard_.node_name) {
    co_return make_error(ErrorCode::kPermissionDenied,
                         "host={} serves images only to its own shards, not to peer={}",
                         shard_.node_name, peer_name);
  }
  const ImagePartition partition{shard_.shard_index, shard_.shard_count};
  const std::uint64_t end_block = partition.select_range(get_image_range(request.image())).count;
  if (request.partition_index() != partition.index ||
      request.block_count() > kMaxRequestBlockCount || request.first_block() > end_block ||
      request.block_count() > end_block - request.first_block()) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "partition_index={} first_block={} block_count={} is not on this shard",
                         request.partition_index(), request.first_block(), request.block_count());
  }
  const std::shared_ptr<OpenImage> image = find_or_open_image(request.image());
  if (request.block_count() == 0) {
    image->handle_empty_request(request);
    co_return Message<proto::ReadImageResponse>();
  }
  if (!image->is_open()) {
    co_await image->wait_until_open_or_deadline();
  }
  if (!image->is_open()) {
    co_return make_error(ErrorCode::kUnavailable, "snapshot_id={} is not open yet",
                         request.image().snapshot_id());
  }
  Future<Result<PartitionRead>> read = image->read_partition(request);
  Result<PartitionRead> result = co_await read;
  CO_RETURN_IF_ERROR(result);
  Message<proto::ReadImageResponse> response = encode_extents(std::move(result->extents));
  response.body.set_miss_bytes(result->miss_bytes);
  co_return std::move(response);
}

}  // namespace twinblk
