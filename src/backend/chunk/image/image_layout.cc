#include "backend/chunk/image/image_layout.h"

#include <algorithm>
#include <bitset>
#include <deque>
#include <utility>

#include "backend/api/extents.h"
#include "base/block_ranges.h"

namespace twinblk {
namespace {

// The default chunk size. With another one the mapping is as correct, but spreads differently.
constexpr std::uint64_t kStripesPerChunk = 4 * kMiB / kBlockSize / kStripeBlockCount;
constexpr std::uint64_t kStripesPerRegion = kStripeRegionBlockCount / kStripeBlockCount;
constexpr std::uint8_t kMaxExponent = 6;
static_assert(kStripesPerChunk << kMaxExponent == kStripesPerRegion);
// The exponents are part of each clone's record.
constexpr std::uint64_t kMaxStripedRegionCount = 1024;
// Every boot starts in the first region, so it may take this many chunks however little it holds.
constexpr std::size_t kFirstRegionChunkCount = 16;
// Striping only spreads load, so it must not delay the copy, or its check for progress, for long.
constexpr Duration kLayoutTimeout = std::chrono::seconds(5);
constexpr std::size_t kMaxConcurrentReadCount = 64;
constexpr std::size_t kMaxSeparateQueryCount = 8;

using StripeMap = std::function<std::uint64_t(std::uint64_t)>;

// Blocks that are consecutive both before and after a mapping.
struct Piece {
  BlockRange range;
  std::uint64_t mapped_first = 0;

  BlockRange get_mapped_range() const { return {mapped_first, range.count}; }
};

std::vector<Piece> split_into_pieces(const StripeMap& map_stripe, BlockRange range) {
  std::vector<Piece> pieces;
  for (std::uint64_t block = range.first; block < range.get_end();) {
    const std::uint64_t offset = block % kStripeBlockCount;
    const std::uint64_t count = std::min(kStripeBlockCount - offset, range.get_end() - block);
    const std::uint64_t mapped = map_stripe(block / kStripeBlockCount) * kStripeBlockCount + offset;
    if (pieces.empty() || pieces.back().get_mapped_range().get_end() != mapped) {
      pieces.push_back({{block, 0}, mapped});
    }
    pieces.back().range.count += count;
    block += count;
  }
  return pieces;
}

// Returns sorted, disjoint ranges that cover the mapped pieces. A few pieces may be a whole region
// apart, so the block tables between them are skipped. Many share one query, to save round trips.
std::vector<BlockRange> list_query_ranges(const std::vector<Piece>& pieces) {
  std::vector<BlockRange> ranges(pieces.size());
  std::ranges::transform(pieces, ranges.begin(), &Piece::get_mapped_range);
  if (ranges.size() > kMaxSeparateQueryCount) {
    const auto [first, last] = std::ranges::minmax(ranges, {}, &BlockRange::first);
    ranges = {{first.first, last.get_end() - first.first}};
  }
  return clip_ranges(merge_ranges(std::move(ranges)), {0, kMaxVolumeSizeBytes / kBlockSize});
}

void append_mapped_extents(const StripeMap& map_stripe, const Extent& extent,
                           std::vector<Extent>& extents) {
  for (const Piece& piece : split_into_pieces(map_stripe, extent.range)) {
    extents.emplace_back(slice_extent(extent, piece.range)).range = piece.get_mapped_range();
  }
}

std::uint64_t rotate_stripe(std::uint64_t stripe, std::uint8_t exponent) {
  const std::uint64_t width = std::uint64_t{1} << std::min(exponent, kMaxExponent);
  const std::uint64_t offset = stripe % (width * kStripesPerChunk);
  return stripe - offset + offset % width * kStripesPerChunk + offset / width;
}

std::size_t count_used_chunks(const std::vector<BlockRange>& allocated, std::uint8_t exponent) {
  std::bitset<kStripesPerRegion / kStripesPerChunk> chunks;
  for (const BlockRange& range : allocated) {
    for (std::uint64_t stripe = range.first / kStripeBlockCount;
         stripe * kStripeBlockCount < range.get_end(); ++stripe) {
      chunks.set(rotate_stripe(stripe, exponent) % kStripesPerRegion / kStripesPerChunk);
    }
  }
  return chunks.count();
}

class RemappedVolume final : public BackendVolume {
 public:
  RemappedVolume(std::shared_ptr<BackendVolume> backend, StripeMap map_stripe)
      : backend_(std::move(backend)), map_stripe_(std::move(map_stripe)) {}

  Future<Result<std::vector<Extent>>> read(BlockRange range) override {
    return read_pieces(range, std::nullopt);
  }

  Future<Result<std::vector<Extent>>> read_for_payer(BlockRange range, ReadPayer payer) override {
    return read_pieces(range, payer);
  }

  Future<Result<std::vector<Extent>>> read_pieces(BlockRange range,
                                                  std::optional<ReadPayer> payer) {
    const std::vector<Piece> pieces = split_into_pieces(map_stripe_, range);
    std::deque<Future<Result<std::vector<Extent>>>> reads;
    std::vector<Extent> extents;
    for (std::size_t index = 0; index < pieces.size(); ++index) {
      while (reads.size() < std::min(kMaxConcurrentReadCount, pieces.size() - index)) {
        const BlockRange mapped = pieces[index + reads.size()].get_mapped_range();
        reads.push_back(payer ? backend_->read_for_payer(mapped, *payer) : backend_->read(mapped));
      }
      Result<std::vector<Extent>> result = co_await reads.front();
      CO_RETURN_IF_ERROR(result);
      reads.pop_front();
      for (Extent& extent : *result) {
        extent.range.first += pieces[index].range.first - pieces[index].mapped_first;
        extents.push_back(std::move(extent));
      }
    }
    co_return std::move(extents);
  }

  Future<Status> write(std::vector<Extent> extents) override {
    std::vector<Extent> mapped;
    for (const Extent& extent : extents) {
      append_mapped_extents(map_stripe_, extent, mapped);
    }
    sort_extents(mapped);
    return backend_->write(std::move(mapped));
  }

  Future<Result<std::vector<BlockRange>>> find_allocated_ranges(BlockRange range) override {
    return find_allocated_pieces(range, std::nullopt);
  }

  Future<Result<std::vector<BlockRange>>> find_allocated_ranges_for_payer(
      BlockRange range, ReadPayer payer) override {
    return find_allocated_pieces(range, payer);
  }

  Future<Result<std::vector<BlockRange>>> find_allocated_pieces(BlockRange range,
                                                                std::optional<ReadPayer> payer) {
    const std::vector<Piece> pieces = split_into_pieces(map_stripe_, range);
    const std::vector<BlockRange> queries = list_query_ranges(pieces);
    std::vector<BlockRange> mapped;
    for (const BlockRange query : queries) {
      auto search = payer ? backend_->find_allocated_ranges_for_payer(query, *payer)
                          : backend_->find_allocated_ranges(query);
      const Result<std::vector<BlockRange>> parts = co_await search;
      CO_RETURN_IF_ERROR(parts);
      mapped.insert(mapped.end(), parts->begin(), parts->end());
    }
    std::vector<BlockRange> allocated;
    for (const Piece& piece : pieces) {
      for (const BlockRange& part : clip_ranges(mapped, piece.get_mapped_range())) {
        allocated.push_back({part.first + piece.range.first - piece.mapped_first, part.count});
      }
    }
    co_return merge_ranges(std::move(allocated));
  }

  void set_rate(const VolumeRate& rate) override { backend_->set_rate(rate); }
  Future<BackendThrottling> wait_for_throttling() override {
    return backend_->wait_for_throttling();
  }

 private:
  std::shared_ptr<BackendVolume> backend_;
  StripeMap map_stripe_;
};

StripeMap make_stripe_map(ImagePartition partition) {
  return [partition](std::uint64_t stripe) { return stripe * partition.count + partition.index; };
}

}  // namespace

std::uint64_t map_image_stripe(const std::string& exponents, std::uint64_t stripe) {
  const std::uint64_t region = stripe / kStripesPerRegion;
  return region < exponents.size()
             ? rotate_stripe(stripe, static_cast<std::uint8_t>(exponents[region]))
             : stripe;
}

// A chunk takes its whole slot from its first block on, so striping a sparse region wastes space.
std::uint8_t choose_stripe_exponent(const std::vector<BlockRange>& allocated,
                                    bool is_first_region) {
  const std::size_t max_chunk_count = std::max(count_used_chunks(allocated, 0) * 3 / 2,
                                               is_first_region ? kFirstRegionChunkCount : 0);
  std::uint8_t exponent = allocated.empty() ? 0 : kMaxExponent;
  while (count_used_chunks(allocated, exponent) > max_chunk_count) {
    --exponent;
  }
  return exponent;
}

Future<Result<std::string>> choose_stripe_exponents(EventLoop& loop,
                                                    AllocationQuery find_allocated_ranges,
                                                    std::uint64_t block_count) {
  std::string exponents;
  Future<> timeout = loop.sleep_for(kLayoutTimeout);
  for (std::uint64_t first = 0; first < block_count && exponents.size() < kMaxStripedRegionCount;
       first += kStripeRegionBlockCount) {
    const BlockRange region{first, std::min(kStripeRegionBlockCount, block_count - first)};
    Future<Result<std::vector<BlockRange>>> query = find_allocated_ranges(region);
    co_await wait_for_any(query, timeout);
    if (!query.is_ready() || timeout.is_ready()) {
      break;
    }
    const Result<std::vector<BlockRange>>& allocated = query.get_value();
    CO_RETURN_IF_ERROR(allocated);
    exponents.push_back(static_cast<char>(choose_stripe_exponent(*allocated, first == 0)));
  }
  exponents.erase(exponents.find_last_not_of('\0') + 1);
  co_return std::move(exponents);
}

std::unique_ptr<BackendVolume> create_striped_view(std::shared_ptr<BackendVolume> object,
                                                   std::string exponents) {
  return std::make_unique<RemappedVolume>(std::move(object),
                                          std::bind_front(map_image_stripe, std::move(exponents)));
}

BlockRange ImagePartition::select_range(BlockRange image_range) const {
  const auto count_earlier_blocks = [this](std::uint64_t block) {
    const std::uint64_t period = count * kStripeBlockCount;
    const std::uint64_t start = index * kStripeBlockCount;
    return block / period * kStripeBlockCount +
           std::clamp(block % period, start, start + kStripeBlockCount) - start;
  };
  const std::uint64_t first = count_earlier_blocks(image_range.first);
  return {first, count_earlier_blocks(image_range.get_end()) - first};
}

void ImagePartition::append_image_extents(const Extent& extent,
                                          std::vector<Extent>& extents) const {
  append_mapped_extents(make_stripe_map(*this), extent, extents);
}

std::unique_ptr<BackendVolume> ImagePartition::create_view(
    std::shared_ptr<BackendVolume> image) const {
  return std::make_unique<RemappedVolume>(std::move(image), make_stripe_map(*this));
}

}  // namespace twinblk
