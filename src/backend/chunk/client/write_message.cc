#include "backend/chunk/client/write_message.h"

#include <algorithm>

namespace twinblk::backend {

Status validate_extents(const std::vector<Extent>& extents) {
  std::uint64_t end_block = 0;
  for (const Extent& extent : extents) {
    const BlockRange range = extent.range;
    if (range.first < end_block || range.get_end() > kMaxVolumeSizeBytes / kBlockSize ||
        (!extent.is_zero() && (extent.data.bytes.get_size() != range.get_size_bytes() ||
                               extent.data.checksums.size() != range.count))) {
      return make_error(ErrorCode::kInvalidArgument,
                        "extent with first_block={} block_count={} is out of order, out of range "
                        "or has data of another size",
                        range.first, range.count);
    }
    end_block = range.get_end();
  }
  return {};
}

Status verify_deliveries(const std::vector<Delivery>& deliveries) {
  for (const Delivery& delivery : deliveries) {
    if (!delivery.piece->extent->is_zero()) {
      RETURN_IF_ERROR(delivery.piece->extent->data.verify_checksums());
    }
  }
  return {};
}

BufferList encode_deliveries(const std::vector<Delivery>& deliveries,
                             proto::WriteBlocksRequest& request) {
  const bool has_source = std::ranges::any_of(deliveries, &Delivery::source);
  const bool has_fetcher = std::ranges::any_of(deliveries, &Delivery::fetch_count);
  BufferList payload;
  payload.reserve(std::min<std::size_t>(deliveries.size(), placement::kMaxMessageBlockCount));
  for (const Delivery& delivery : deliveries) {
    const Extent& extent = *delivery.piece->extent;
    const BlockRange range = delivery.piece->range;
    request.add_first_blocks(range.first);
    request.add_block_counts(static_cast<std::uint32_t>(range.count));
    request.add_has_data(!extent.is_zero());
    if (has_source) {
      request.add_sources(delivery.source);
    }
    if (has_fetcher) {
      request.add_fetch_counts(delivery.fetch_count);
    }
    if (extent.is_zero()) {
      continue;
    }
    const std::uint64_t skipped_count = range.first - extent.range.first;
    const std::uint32_t* checksums = extent.data.checksums.data() + skipped_count;
    if (delivery.source != 0) {
      request.mutable_fetched_checksums()->Add(checksums, checksums + range.count);
    } else {
      request.mutable_checksums()->Add(checksums, checksums + range.count);
      payload.push_back(
          extent.data.bytes.get_slice(skipped_count * kBlockSize, range.get_size_bytes()));
    }
  }
  return payload;
}

}  // namespace twinblk::backend
