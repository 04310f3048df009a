#include "backend/volume/data_end.h"

#include <algorithm>
#include <utility>

#include "backend/volume/block_reader.h"
#include "backend/volume/map_loader.h"

namespace twinblk::stripe {

Future<Result<std::uint64_t>> find_data_end(EventLoop& loop, StripeStore& store,
                                            RootRegister& root_register, VolumeOptions options,
                                            proto::Root root, std::uint64_t min_block) {
  constexpr std::uint64_t kWindowBlockCount = kGiB / kBlockSize;
  CO_RETURN_IF_ERROR(validate_root(root));
  // As for a snapshot that is taken now, the load then includes the open generation.
  root.set_closed_generation_count(root.closed_generation_count() + 1);
  VolumeContext context(loop, store, root_register, std::move(options), std::move(root));
  const Status status = co_await load_snapshot_map(context, /*snapshot_id=*/0);
  CO_RETURN_IF_ERROR(status);
  BlockReader reader(context);
  const ReadSource source{
      store, std::make_shared<GenerationSet>(list_volume_generations(*context.map.catalog))};
  std::uint64_t data_end = min_block;
  for (std::uint64_t end = kMaxVolumeSizeBytes / kBlockSize; end > data_end;) {
    const std::uint64_t first = end - std::min(end - data_end, kWindowBlockCount);
    const BlockRange window{first, end - first};
    end = first;
    const Result<WrittenRanges> written = co_await reader.find_written_ranges(window, source);
    if (written.get_status().get_code() == ErrorCode::kCorruption) {
      continue;
    }
    CO_RETURN_IF_ERROR(written);
    for (const std::vector<BlockRange>* ranges : {&written->allocated, &written->zeroed}) {
      data_end = ranges->empty() ? data_end : std::max(data_end, ranges->back().get_end());
    }
  }
  co_return data_end;
}

}  // namespace twinblk::stripe
