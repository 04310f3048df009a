#include "host/image_cache/image_partition.h"

#include <algorithm>
#include <utility>

#include "backend/api/extents.h"
#include "backend/api/read_only_volume.h"

namespace twinblk {
namespace {

// The read cache bounds the size of its reads, and so the number of concurrent slices.
class PartitionView final : public ReadOnlyVolume {
 public:
  PartitionView(ImagePartition partition, std::shared_ptr<BackendVolume> image)
      : partition_(partition), image_(std::move(image)) {}

  Future<Result<std::vector<Extent>>> read(BlockRange range) override {
    return read_for_payer(range, {});
  }

  Future<Result<std::vector<Extent>>> read_for_payer(BlockRange range, ReadPayer payer) override {
    // `payer` has this partition's rate, and all partitions share one pacer.
    payer.paid_iops *= partition_.count;
    payer.weight *= partition_.count;
    ExtentReads reads;
    for (const BlockRange& image_range : partition_.list_image_ranges(range)) {
      reads.push_back(image_->read_for_payer(image_range, payer));
    }
    auto collection = collect_extents(std::move(reads), {});
    Result<std::vector<Extent>> extents = co_await collection;
    CO_RETURN_IF_ERROR(extents);
    for (Extent& extent : *extents) {
      extent.range = partition_.select_range(extent.range);
    }
    co_return std::move(extents);
  }

  // Block status bypasses the partitions, so this claims nothing.
  Future<Result<std::vector<BlockRange>>> find_allocated_ranges(BlockRange range) override {
    co_return std::vector<BlockRange>(1, range);
  }

  void set_rate(const VolumeRate& /*rate*/) override {}

 private:
  ImagePartition partition_;
  std::shared_ptr<BackendVolume> image_;
};

}  // namespace

BlockRange ImagePartition::select_range(BlockRange image_range) const {
  const auto count_earlier_blocks = [this](std::uint64_t block) {
    const std::uint64_t period = count * kSliceBlockCount;
    const std::uint64_t start = index * kSliceBlockCount;
    return block / period * kSliceBlockCount +
           std::clamp(block % period, start, start + kSliceBlockCount) - start;
  };
  const std::uint64_t first = count_earlier_blocks(image_range.first);
  return {first, count_earlier_blocks(image_range.get_end()) - first};
}

std::vector<BlockRange> ImagePartition::list_image_ranges(BlockRange range) const {
  if (count == 1) {
    return {range};
  }
  std::vector<BlockRange> ranges;
  for (std::uint64_t block = range.first; block < range.get_end(); block += ranges.back().count) {
    const std::uint64_t offset = block % kSliceBlockCount;
    ranges.push_back({(block / kSliceBlockCount * count + index) * kSliceBlockCount + offset,
                      std::min(kSliceBlockCount - offset, range.get_end() - block)});
  }
  return ranges;
}

void ImagePartition::append_image_extents(const Extent& extent,
                                          std::vector<Extent>& extents) const {
  for (const BlockRange& image_range : list_image_ranges(extent.range)) {
    extents.emplace_back(slice_extent(extent, select_range(image_range))).range = image_range;
  }
}

std::unique_ptr<BackendVolume> ImagePartition::create_view(
    std::shared_ptr<BackendVolume> image) const {
  return std::make_unique<PartitionView>(*this, std::move(image));
}

}  // namespace twinblk
