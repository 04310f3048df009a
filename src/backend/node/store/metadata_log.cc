#include "backend/node/store/metadata_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "backend/node/common/sector_errors.h"
#include "base/probe.h"

namespace twinblk::stripe {
namespace {

constexpr std::uint64_t kMinHalfPageCount = kMiB / kBlockSize;
// A drive is large from where its log half exceeds this size.
constexpr std::uint64_t kMaxSmallHalfPageCount = 64 * kMiB / kBlockSize;
constexpr std::uint64_t kMinReadPageCount = 64;
constexpr std::uint64_t kMaxReadPageCount = 1024;
// After an invalid frame, these pages and half of its position are searched for a later one. That
// is as far as a generation of the preceding state extends.
constexpr std::uint64_t kLookaheadPageCount = 5 * kMiB / kBlockSize;
constexpr std::uint64_t kLayoutSequence = 1;
constexpr std::uint64_t kErasureSlicePageCount = 32;

// Appends each page of `extents` to `pages`.
Future<Status> read_frame_pages(Device& device, Extents extents, std::vector<Buffer>& pages) {
  for (const BlockRange& extent : extents) {
    const std::uint64_t offset = extent.first * kBlockSize;
    const Result<storage::MetadataRead> read =
        co_await storage::read_metadata(device, offset, extent.get_size_bytes());
    CO_RETURN_IF_ERROR(read);
    for (std::uint64_t index = 0; index < extent.count; ++index) {
      const bool is_readable =
          std::ranges::count(read->unreadable_offsets, offset + index * kBlockSize) == 0;
      pages.push_back(is_readable ? read->bytes.get_slice(index * kBlockSize, kBlockSize)
                                  : Buffer());
    }
  }
  co_return Status();
}

Buffer encode_invalid_page(FrameAddress address, std::uint64_t sequence,
                           const DecodedFrame& frame) {
  return encode_frame(address, sequence, frame.payload)
      .get_slice(frame.invalid_page.value_or(0) * kBlockSize, kBlockSize);
}

}  // namespace

std::uint64_t compute_log_half_page_count(std::uint64_t drive_page_count) {
  return std::max(drive_page_count / 1024,
                  std::clamp(drive_page_count / 128, kMinHalfPageCount, kMaxSmallHalfPageCount));
}

// Reads one half of the log sequentially.
class MetadataLog::PageReader {
 public:
  PageReader(const MetadataLog& log, std::uint64_t generation)
      : log_(log), generation_(generation) {}

  // Returns up to the end of the half. The result is valid until the next call, whose first page
  // must be among these pages or follow them.
  Future<Result<FramePages>> read_pages(BlockRange pages) {
    const std::uint64_t end_page = std::min(pages.get_end(), log_.half_page_count_);
    if (end_page > first_page_ + pages_.size()) {
      pages_.erase(pages_.begin(),
                   pages_.begin() + static_cast<std::ptrdiff_t>(pages.first - first_page_));
      first_page_ = pages.first;
      const std::uint64_t next_page = first_page_ + pages_.size();
      const std::uint64_t page_count =
          std::min(std::max(end_page - next_page,
                            std::clamp(next_page, kMinReadPageCount, kMaxReadPageCount)),
                   log_.half_page_count_ - next_page);
      Extents extents = log_.get_half_extents(generation_, {next_page, page_count});
      const Status status = co_await read_frame_pages(log_.device_, std::move(extents), pages_);
      CO_RETURN_IF_ERROR(status);
    }
    co_return FramePages(pages_).subspan(pages.first - first_page_, end_page - pages.first);
  }

 private:
  const MetadataLog& log_;
  std::uint64_t generation_;
  std::uint64_t first_page_ = 0;
  std::vector<Buffer> pages_;
};

MetadataLog::MetadataLog(storage::SpaceWaitingDevice& device, const DriveSuperblock& superblock)
    : device_(device),
      superblock_(superblock),
      generation_(superblock.generation),
      first_sequence_(superblock.first_sequence),
      next_sequence_(superblock.first_sequence) {}

std::vector<BlockRange> MetadataLog::list_extents() const {
  std::vector<BlockRange> extents = log_extents_;
  extents.push_back({0, kSuperblockCount});
  extents.push_back(superblock_.layout_frame);
  return extents;
}

Extents MetadataLog::get_half_extents(std::uint64_t generation, BlockRange pages) const {
  return slice_extents(log_extents_,
                       {generation % 2 * half_page_count_ + pages.first, pages.count});
}

Future<Status> MetadataLog::create_log(PageAllocator& allocator) {
  half_page_count_ = compute_log_half_page_count(superblock_.page_count);
  const Status no_space = make_error(
      ErrorCode::kNoSpace, "the drive's free_page_count={} cannot hold a log of page_count={}",
      allocator.get_free_count(), 2 * half_page_count_);
  if (allocator.get_free_count() < 2 * half_page_count_) {
    co_return no_space;
  }
  std::string layout;
  for (const BlockRange& extent : allocator.allocate_pages(2 * half_page_count_)) {
    log_extents_.push_back(extent);
    append_object(layout, EncodedExtent::encode(extent));
  }
  const std::uint64_t page_count = count_frame_pages(layout.size());
  const Extents extents =
      allocator.allocate_pages(std::min(page_count, allocator.get_free_count()));
  if (extents.empty() || extents.front().count != page_count ||
      layout.size() > kMaxFramePayloadBytes) {
    co_return no_space;
  }
  superblock_.layout_frame = extents.front();
  next_sequence_ = 1;
  start_generation();
  layout_ = std::move(layout);
  for (std::uint64_t half = 0; half < 2; ++half) {
    const Extents first_extents = get_half_extents(half, {0, kPreallocatedLogPageCount});
    for (const BlockRange& extent : first_extents) {
      BufferList zeroes{Buffer::allocate_zeroed(extent.get_size_bytes())};
      const Status status =
          co_await device_.write(extent.first * kBlockSize, std::move(zeroes), Durability::kSynced);
      CO_RETURN_IF_ERROR(status);
    }
  }
  co_return co_await write_layout();
}

Future<Status> MetadataLog::write_layout() {
  return device_.write(superblock_.layout_frame.first * kBlockSize,
                       {encode_frame({superblock_.salt}, kLayoutSequence, layout_)},
                       Durability::kSynced);
}

// A full file system must not delay the start. The scrub rewrites all metadata later.
Future<Status> MetadataLog::repair_page(std::uint64_t device_page, Buffer page) {
  COUNT_PROBE("drive.metadata_page_repaired");
  spdlog::warn("rewriting the torn or damaged metadata page={} of drive_id={:016x}", device_page,
               to_integer(superblock_.drive_id));
  const Status status =
      co_await device_.try_synced_write(device_page * kBlockSize, std::move(page));
  co_return status.get_code() == ErrorCode::kNoSpace ? Status() : status;
}

Future<Status> MetadataLog::load_layout() {
  const BlockRange location = superblock_.layout_frame;
  const Status corruption = make_error(ErrorCode::kCorruption,
                                       "the drive's layout at page={} is damaged", location.first);
  if (!is_valid_extent(location, superblock_.page_count) ||
      location.count > count_frame_pages(kMaxFramePayloadBytes)) {
    co_return corruption;
  }
  std::vector<Buffer> pages;
  const Status status = co_await read_frame_pages(device_, Extents(1, location), pages);
  CO_RETURN_IF_ERROR(status);
  const FrameAddress address{superblock_.salt};
  const std::optional<FrameHeader> header = find_frame_header(pages, address, kLayoutSequence);
  const auto frame = header ? decode_frame(pages, address, *header) : std::nullopt;
  if (!frame) {
    co_return corruption;
  }
  std::vector<BlockRange> extents;
  std::uint64_t page_count = 0;
  auto input = std::as_bytes(std::span(frame->payload));
  for (EncodedExtent extent{}; storage::read_object(input, extent);) {
    page_count += extents.emplace_back(extent.decode()).count;
    if (!is_valid_extent(extents.back(), superblock_.page_count)) {
      co_return corruption;
    }
  }
  if (page_count / 2 < kMinHalfPageCount) {
    co_return corruption;
  }
  log_extents_ = std::move(extents);
  layout_ = frame->payload;
  half_page_count_ = page_count / 2;
  if (!frame->invalid_page) {
    co_return Status();
  }
  co_return co_await repair_page(location.first + *frame->invalid_page,
                                 encode_invalid_page(address, kLayoutSequence, *frame));
}

// A crash can tear only the last frame, and leaves its pages readable.
Future<Status> MetadataLog::check_log_end(PageReader& reader, FrameAddress address,
                                          std::uint64_t page_count) {
  const std::uint64_t search_count = std::min(
      page_count + address.position / 2 + kLookaheadPageCount, half_page_count_ - address.position);
  std::uint64_t unreadable_count = 0;
  for (std::uint64_t index = 0; index < search_count;) {
    const BlockRange range{address.position + index,
                           std::min(search_count - index, kMaxReadPageCount)};
    const Result<FramePages> pages = co_await reader.read_pages(range);
    CO_RETURN_IF_ERROR(pages);
    for (const Buffer& page : *pages) {
      unreadable_count += index < page_count && page.is_empty() ? 1 : 0;
      const std::optional<FrameHeader> header =
          decode_page_header(page, address.add_pages(index++));
      if (unreadable_count > 1 || (header && header->sequence > next_sequence_)) {
        COUNT_PROBE("drive.log_frame_lost");
        co_return make_error(ErrorCode::kCorruption,
                             "the drive's log has lost the frame with sequence={} at position={} "
                             "of generation={}",
                             next_sequence_, address.position, address.generation);
      }
    }
  }
  co_return Status();
}

Future<Status> MetadataLog::replay_generation(std::uint64_t generation,
                                              const FrameHandler& handler) {
  PageReader reader(*this, generation);
  for (FrameAddress address{superblock_.salt, generation, 0};;) {
    BlockRange range{address.position, count_frame_pages(0)};
    Result<FramePages> pages = co_await reader.read_pages(range);
    CO_RETURN_IF_ERROR(pages);
    const std::optional<FrameHeader> header = find_frame_header(*pages, address, next_sequence_);
    std::optional<DecodedFrame> frame;
    if (header) {
      range.count = count_frame_pages(header->payload_bytes);
      pages = co_await reader.read_pages(range);
      CO_RETURN_IF_ERROR(pages);
      frame = decode_frame(*pages, address, *header);
    }
    if (!frame) {
      co_return co_await check_log_end(reader, address, range.count);
    }
    if (frame->invalid_page) {
      const BlockRange page{range.first + *frame->invalid_page, 1};
      Future<Status> repair = repair_page(get_half_extents(generation, page).front().first,
                                          encode_invalid_page(address, next_sequence_, *frame));
      const Status status = co_await repair;
      CO_RETURN_IF_ERROR(status);
    }
    CO_RETURN_IF_ERROR(handler(frame->payload, range.first == 0));
    if (range.first == 0) {
      generation_ = generation;
      first_sequence_ = next_sequence_;
    }
    ++next_sequence_;
    position_ = address.position = range.get_end();
  }
}

Future<Status> MetadataLog::replay_frames(FrameHandler handler) {
  Status status = co_await load_layout();
  CO_RETURN_IF_ERROR(status);
  status = co_await replay_generation(superblock_.generation, handler);
  CO_RETURN_IF_ERROR(status);
  if (position_ == 0) {
    co_return make_error(ErrorCode::kCorruption, "the drive's log has no frame of generation={}",
                         superblock_.generation);
  }
  co_return co_await replay_generation(superblock_.generation + 1, handler);
}

Future<Status> MetadataLog::append_frame(TimePoint deadline, std::string payload) {
  const BlockRange pages{position_, count_frame_pages(payload.size())};
  if (pages.get_end() > half_page_count_) {
    co_return make_error(ErrorCode::kInternal, "the drive's log is full at page_count={}",
                         position_);
  }
  const Buffer frame =
      encode_frame({superblock_.salt, generation_, position_}, next_sequence_++, payload);
  position_ = pages.get_end();
  const Extents extents = get_half_extents(generation_, pages);
  std::uint64_t offset = 0;
  for (const BlockRange& extent : extents) {
    BufferList slice{frame.get_slice(offset, extent.get_size_bytes())};
    const Status status =
        co_await device_.write_by(deadline, extent.first * kBlockSize, std::move(slice));
    CO_RETURN_IF_ERROR(status);
    offset += extent.get_size_bytes();
  }
  co_return Status();
}

void MetadataLog::start_generation() {
  CHECK(is_generation_published());
  ++generation_;
  first_sequence_ = next_sequence_;
  position_ = 0;
}

Future<Status> MetadataLog::publish_generation() {
  superblock_.generation = generation_;
  superblock_.first_sequence = first_sequence_;
  return write_superblocks();
}

// Generations start at the beginning of their half, so the first slice without a log page ends it.
// Erased pages count as such, and thus hide nothing after an interrupted erasure.
Future<Status> MetadataLog::erase_next_slice() {
  CHECK(is_generation_published());
  const std::uint64_t half = *erasure_position_ / half_page_count_;
  const std::uint64_t first_page =
      std::max(*erasure_position_ % half_page_count_, half == generation_ % 2 ? position_ : 0);
  const BlockRange slice{first_page,
                         std::min(kErasureSlicePageCount, half_page_count_ - first_page)};
  const Buffer erased_page = encode_erased_page();
  const auto is_obsolete = [&erased_page](const Buffer& page) {
    return is_log_page(page) && !std::ranges::equal(page.get_bytes(), erased_page.get_bytes());
  };
  bool has_log_page = false;
  const Extents extents = slice.count > 0 ? get_half_extents(half, slice) : Extents();
  for (const BlockRange& extent : extents) {
    std::vector<Buffer> pages;
    Future<Status> read = read_frame_pages(device_, Extents(1, extent), pages);
    // Nothing needs these pages, so neither their errors nor a full file system fail the drive.
    Status status = co_await read;
    has_log_page |= std::ranges::any_of(pages, is_log_page);
    // Later pages may be holes of a sparse file.
    const auto last = std::find_if(pages.rbegin(), pages.rend(), is_obsolete);
    if (last != pages.rend()) {
      const BufferList erased(static_cast<std::size_t>(pages.rend() - last), erased_page);
      status =
          co_await device_.try_synced_write(extent.first * kBlockSize, concatenate_buffers(erased));
      CO_RETURN_IF_ERROR(status.get_code() == ErrorCode::kNoSpace ? Status() : status);
    }
  }
  erasure_position_ = half * half_page_count_ + (has_log_page ? slice.get_end() : half_page_count_);
  if (*erasure_position_ == 2 * half_page_count_) {
    erasure_position_.reset();
  }
  co_return Status();
}

// One at a time, so that a crash leaves a valid copy.
Future<Status> MetadataLog::write_superblocks() {
  const BufferList page{encode_superblock(superblock_)};
  for (std::uint64_t index = 0; index < kSuperblockCount; ++index) {
    const Status status = co_await device_.write(index * kBlockSize, page, Durability::kSynced);
    CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

}  // namespace twinblk::stripe
