#include "host/frontend/nbd/request_handler.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

namespace twinblk::nbd {
namespace {

constexpr std::uint64_t kSectorBytes = 512;
// A request keeps its permits while the connection has more unsent bytes than this.
constexpr std::size_t kMaxUnaccountedReplyBytes = 256 * kKiB;
constexpr std::size_t kMaxExtentCount = 65536;
// QEMU asks for the first extent of up to 2 GiB, once per extent. Searching the whole range each
// time would be quadratic, so the search starts small and grows until it contains the extent's end.
constexpr std::uint64_t kFirstExtentSearchBytes = 128 * kKiB;
constexpr std::uint64_t kExtentSearchGrowthFactor = 32;
// The shard processes the ranges of one query without yielding, so slices grow only after one with
// at most this many extents.
constexpr std::size_t kMaxSparseExtentCount = 4096;

constexpr MetaContext kAllocation{kAllocationContextId, &BlockVolume::find_allocated_ranges, 0,
                                  kStateHole | kStateZero};
constexpr MetaContext kDirtyBitmap{kDirtyBitmapContextId, &BlockVolume::find_changed_ranges,
                                   kStateDirty, 0};

// Returns the flags other than FUA that a command accepts, or nothing for an unknown command.
std::optional<std::uint16_t> get_allowed_flags(std::uint16_t type, const SessionOptions& options) {
  switch (type) {
    case kCommandRead:
      return options.has_structured_replies ? kFlagDontFragment : 0;
    case kCommandWrite:
    case kCommandFlush:
    case kCommandTrim:
      return 0;
    case kCommandWriteZeroes:
      return kFlagNoHole | kFlagFastZero;
    case kCommandBlockStatus:
      return kFlagRequestOne;
    default:
      return std::nullopt;
  }
}

std::uint32_t get_error_number(const Status& error) {
  switch (error.get_code()) {
    case ErrorCode::kInvalidArgument:
      return kErrorInvalid;
    case ErrorCode::kNoSpace:
      return kErrorNoSpace;
    case ErrorCode::kUnsupported:
      return kErrorPermission;
    default:
      return kErrorIo;
  }
}

ChunkHeader make_final_chunk(const RequestHeader& request, std::uint16_t type,
                             std::size_t payload_bytes) {
  return {.flags = kChunkFlagDone,
          .type = type,
          .cookie = request.cookie,
          .length = static_cast<std::uint32_t>(payload_bytes)};
}

// Appends the extents of `found_ranges` and of their gaps, which cover `range`. The former are
// rounded outwards to kSectorBytes, as the protocol recommends.
void append_extents(const MetaContext& context, ByteRange range,
                    const std::vector<ByteRange>& found_ranges,
                    std::vector<ExtentDescriptor>& extents) {
  std::uint64_t offset = range.offset;
  const auto append_until = [&](std::uint64_t end, std::uint32_t flags) {
    end = std::clamp(end, offset, range.offset + range.size_bytes);
    const auto length = static_cast<std::uint32_t>(end - std::exchange(offset, end));
    if (!extents.empty() && extents.back().flags == flags) {
      extents.back().length += length;
    } else if (length > 0) {
      extents.push_back({.length = length, .flags = flags});
    }
  };
  for (const ByteRange& found : found_ranges) {
    append_until(found.offset / kSectorBytes * kSectorBytes, context.gap_flags);
    append_until(divide_rounding_up(found.offset + found.size_bytes, kSectorBytes) * kSectorBytes,
                 context.range_flags);
  }
  append_until(range.offset + range.size_bytes, context.gap_flags);
}

}  // namespace

Status RequestHandler::validate_request(const RequestHeader& header,
                                        std::uint64_t size_bytes) const {
  const std::uint16_t type = header.type;
  const std::uint64_t offset = header.offset;
  const std::uint32_t length = header.length;
  const std::optional<std::uint16_t> allowed_flags = get_allowed_flags(type, options_);
  if (!allowed_flags) {
    return make_error(ErrorCode::kInvalidArgument, "command={} is not supported", type);
  }
  if ((header.flags & ~(*allowed_flags | kFlagFua)) != 0) {
    return make_error(ErrorCode::kInvalidArgument, "flags={:#x} are not valid for command={}",
                      header.flags.value(), type);
  }
  if (type == kCommandFlush) {
    return {};
  }
  if (type != kCommandRead && type != kCommandBlockStatus && is_read_only_) {
    return make_error(ErrorCode::kUnsupported, "the export is read-only");
  }
  if ((type == kCommandRead || type == kCommandWrite) && length > kMaxRequestBytes) {
    return make_error(ErrorCode::kInvalidArgument, "length={} exceeds the maximum payload of {}",
                      length, kMaxRequestBytes);
  }
  if (offset > size_bytes || length > size_bytes - offset) {
    const bool is_write = type == kCommandWrite || type == kCommandWriteZeroes;
    return make_error(is_write ? ErrorCode::kNoSpace : ErrorCode::kInvalidArgument,
                      "offset={} and length={} exceed the volume's size_bytes={}", offset, length,
                      size_bytes);
  }
  if (type == kCommandBlockStatus && !options_.has_allocation_context &&
      !options_.has_dirty_bitmap_context) {
    return make_error(ErrorCode::kInvalidArgument, "block status requires the context {}",
                      kAllocationContext);
  }
  if (type == kCommandBlockStatus && length == 0) {
    return make_error(ErrorCode::kInvalidArgument, "block status requires a length above 0");
  }
  return {};
}

std::uint64_t RequestHandler::get_buffer_bytes(const RequestHeader& header) {
  switch (header.type) {
    case kCommandRead:
    case kCommandWrite:
      return header.length;
    case kCommandBlockStatus:
      return kMaxExtentCount * sizeof(ExtentDescriptor);
    default:
      return 0;
  }
}

RequestHandler::~RequestHandler() {
  modifications_.clear_and_dispose(std::default_delete<Modification>());
}

RequestHandler::Modification::Modification(RequestHandler& owner, Request&& submitted)
    : handler(owner),
      request(std::move(submitted)),
      result(owner.overwrites_.track_modification(
          {request.header.offset, request.header.length},
          owner.volume_.modify_range({request.header.offset, request.header.length},
                                     std::move(request.data), make_submitter_id(&owner)))) {}

void RequestHandler::Modification::resume() { handler.finish_modification(*this); }

void RequestHandler::start_request(Request&& request) {
  const RequestHeader& header = request.header;
  if (!request.validation.is_ok()) {
    send_error(header, request.validation);
  } else if (header.type == kCommandRead || header.type == kCommandBlockStatus) {
    tasks_.add_task(execute_query(std::move(request)));
    return;
  } else if (header.type == kCommandFlush || header.length == 0) {
    // Every completed modification is durable, so a flush has nothing to wait for.
    stream_.send(encode_message(SimpleReply{.cookie = header.cookie}));
  } else {
    auto* modification = new Modification(*this, std::move(request));
    modifications_.push_back(*modification);
    if (modification->result.is_ready()) {
      finish_modification(*modification);
    } else {
      modification->wait_for(modification->result);
    }
    return;
  }
  release_request(std::move(request));
}

bool RequestHandler::cancel_modifications(ByteRange range) {
  bool has_overlap = false;
  bool needs_cancellation = false;
  for (Modification& modification : modifications_) {
    if (modification.request.get_accessed_range().overlaps(range)) {
      has_overlap = true;
      needs_cancellation |= !std::exchange(modification.is_cancelled, true);
    }
  }
  if (needs_cancellation) {
    volume_.cancel_waiting_modifications(make_submitter_id(this), range);
  }
  return has_overlap;
}

void RequestHandler::finish_modification(Modification& modification) {
  const std::unique_ptr<Modification> owner(&modification);
  modifications_.erase(modifications_.iterator_to(modification));
  if (modifications_.empty()) {
    modifications_finished_.notify_all();
  }
  on_modification_end_();
  const RequestHeader& header = modification.request.header;
  if (const Status& status = modification.result.get_value(); status.is_ok()) {
    stream_.send(encode_message(SimpleReply{.cookie = header.cookie}));
  } else {
    send_error(header, status);
  }
  release_request(std::move(modification.request));
}

Future<> RequestHandler::execute_query(Request request) {
  const RequestHeader& header = request.header;
  const ByteRange range{.offset = header.offset, .size_bytes = header.length};
  Status status;
  if (header.type == kCommandRead) {
    Result<BufferList> data = BufferList();
    if (range.size_bytes > 0) {
      data = co_await volume_.read(range);
    }
    status = data.get_status();
    if (data.is_ok()) {
      send_read_header(header);
      send_read_data(range, *std::move(data));
    }
  } else {
    status = co_await report_block_status(header);
  }
  if (!status.is_ok()) {
    send_error(header, status);
  }
  release_request(std::move(request));
}

// The parts end at block boundaries, so that no block is torn.
Future<Status> RequestHandler::send_read_in_parts(Request request, std::uint64_t part_bytes,
                                                  Future<Semaphore::Permit> volume_permit) {
  const RequestHeader header = request.header;
  const std::uint64_t end = header.offset + header.length;
  for (std::uint64_t offset = header.offset; offset < end;) {
    const std::uint64_t part_end =
        volume_permit.is_ready() ? end : std::min(end, offset - offset % kBlockSize + part_bytes);
    const ByteRange part{offset, part_end - offset};
    Result<BufferList> data = co_await volume_.read(part);
    if (offset == header.offset) {
      if (!data.is_ok()) {
        send_error(header, data.get_status());
        break;
      }
      send_read_header(header);
    }
    CO_RETURN_IF_ERROR(data);
    send_read_data(part, *std::move(data));
    offset += part.size_bytes;
    // The client may read only after it has sent further requests.
    Future<> sent = stream_.wait_until_sent(kMaxUnaccountedReplyBytes);
    co_await wait_for_any(sent, volume_permit);
  }
  if (volume_permit.is_ready()) {
    request.volume_permit = volume_permit.take_value();
  }
  release_request(std::move(request));
  co_return Status();
}

void RequestHandler::release_request(Request&& request) {
  if (stream_.get_unsent_bytes() > kMaxUnaccountedReplyBytes) {
    tasks_.add_task(hold_until_sent(std::move(request)));
  }
}

void RequestHandler::release_volume_permits() {
  for (UnsentReply& reply : unsent_replies_) {
    reply.request.volume_permit = {};
  }
}

Future<> RequestHandler::hold_until_sent(Request request) {
  UnsentReply reply;
  reply.request = std::move(request);
  unsent_replies_.push_back(reply);
  co_await stream_.wait_until_sent(kMaxUnaccountedReplyBytes);
}

Future<RequestHandler::ExtentResult> RequestHandler::find_first_extent(MetaContext context,
                                                                       ByteRange range) {
  for (std::uint64_t search_bytes = kFirstExtentSearchBytes;;
       search_bytes *= kExtentSearchGrowthFactor) {
    const ByteRange prefix{range.offset, std::min(search_bytes, range.size_bytes)};
    const Result<std::vector<ByteRange>> found = co_await (volume_.*context.find_ranges)(prefix);
    CO_RETURN_IF_ERROR(found);
    std::vector<ExtentDescriptor> extents;
    append_extents(context, prefix, *found, extents);
    if (extents.size() > 1 || prefix == range) {
      extents.resize(1);
      co_return std::move(extents);
    }
  }
}

Future<RequestHandler::ExtentResult> RequestHandler::find_extents(MetaContext context,
                                                                  ByteRange range) {
  std::vector<ExtentDescriptor> extents;
  const std::uint64_t end = range.offset + range.size_bytes;
  for (std::uint64_t offset = range.offset; offset < end && extents.size() < kMaxExtentCount;) {
    const std::uint64_t slice_end =
        std::min(end, offset - offset % kMinStatusSliceBytes + status_slice_bytes_);
    const ByteRange slice{offset, slice_end - offset};
    const Result<std::vector<ByteRange>> found = co_await (volume_.*context.find_ranges)(slice);
    CO_RETURN_IF_ERROR(found);
    const std::size_t initial_count = extents.size();
    append_extents(context, slice, *found, extents);
    status_slice_bytes_ =
        extents.size() - initial_count > kMaxSparseExtentCount
            ? kMinStatusSliceBytes
            : std::max(status_slice_bytes_,
                       4 * slice.size_bytes / kMinStatusSliceBytes * kMinStatusSliceBytes);
    offset = slice_end;
  }
  extents.resize(std::min(extents.size(), kMaxExtentCount));
  co_return std::move(extents);
}

Future<Status> RequestHandler::report_block_status(RequestHeader header) {
  const ByteRange range{header.offset, header.length};
  std::vector<std::pair<MetaContext, std::vector<ExtentDescriptor>>> chunks;
  if (options_.has_allocation_context) {
    chunks.emplace_back().first = kAllocation;
  }
  if (options_.has_dirty_bitmap_context) {
    chunks.emplace_back().first = kDirtyBitmap;
  }
  for (auto& chunk : chunks) {
    Future<ExtentResult> search = (header.flags & kFlagRequestOne) != 0
                                      ? find_first_extent(chunk.first, range)
                                      : find_extents(chunk.first, range);
    ExtentResult extents = co_await search;
    CO_RETURN_IF_ERROR(extents);
    chunk.second = *std::move(extents);
  }
  for (const auto& [context, extents] : chunks) {
    const Uint32 context_id = context.id;
    ChunkHeader chunk_header = make_final_chunk(
        header, kChunkBlockStatus, sizeof(context_id) + get_wire_bytes(extents).size());
    if (context.id != chunks.back().first.id) {
      chunk_header.flags = 0;
    }
    stream_.send(encode_message(chunk_header, context_id, extents));
  }
  co_return Status{};
}

void RequestHandler::send_read_header(const RequestHeader& header) {
  if (!options_.has_structured_replies) {
    stream_.send(encode_message(SimpleReply{.cookie = header.cookie}));
  } else if (header.length == 0) {
    stream_.send(encode_message(make_final_chunk(header, kChunkNone, 0)));
  } else {
    stream_.send(encode_message(
        make_final_chunk(header, kChunkOffsetData, sizeof(header.offset) + header.length),
        header.offset));
  }
}

void RequestHandler::send_read_data(ByteRange range, BufferList data) {
  CHECK(get_total_size(data) == range.size_bytes, "a read of length={} returned size_bytes={}",
        range.size_bytes, get_total_size(data));
  for (Buffer& buffer : data) {
    stream_.send(std::move(buffer));
  }
}

void RequestHandler::send_error(const RequestHeader& header, const Status& error) {
  // Logging at powers of two prevents a client from filling the log.
  if (std::has_single_bit(++error_count_)) {
    spdlog::warn("NBD request failed: export={} command={} offset={} length={} error_count={}: {}",
                 export_name_, header.type.value(), header.offset.value(), header.length.value(),
                 error_count_, error);
  }
  const std::uint32_t error_number = get_error_number(error);
  if (!options_.has_structured_replies) {
    stream_.send(encode_message(SimpleReply{.error = error_number, .cookie = header.cookie}));
    return;
  }
  const std::string_view message = error.get_message().substr(0, kMaxStringBytes);
  const ErrorPayload payload{.error = error_number,
                             .message_length = static_cast<std::uint16_t>(message.size())};
  stream_.send(encode_message(
      make_final_chunk(header, kChunkError, sizeof(payload) + message.size()), payload, message));
}

}  // namespace twinblk::nbd
