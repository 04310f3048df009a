#include "host/log/checkpoint_io.h"

#include "base/probe.h"

namespace twinblk::log_internal {
namespace {

Future<Result<Buffer>> read_frame(Device& device, FrameType type, std::uint64_t page,
                                  std::uint64_t end_page) {
  Result<Buffer> bytes = co_await device.read(page * kBlockSize, kBlockSize);
  CO_RETURN_IF_ERROR(bytes);
  const std::uint64_t page_count = peek_frame_page_count(bytes->get_bytes(), type);
  if (page_count > 1 && page + page_count <= end_page) {
    bytes = co_await device.read(page * kBlockSize, page_count * kBlockSize);
  }
  co_return bytes;
}

Future<Result<Checkpoint>> read_copy(Device& device, Geometry geometry, std::uint64_t copy_index) {
  std::uint64_t page = copy_index * geometry.checkpoint_page_count;
  const std::uint64_t end_page = page + geometry.checkpoint_page_count;
  Result<Buffer> bytes = co_await read_frame(device, FrameType::kCheckpoint, page, end_page);
  CO_RETURN_IF_ERROR(bytes);
  Result<Checkpoint> checkpoint = decode_checkpoint(bytes->get_bytes());
  CO_RETURN_IF_ERROR(checkpoint);
  if (checkpoint->geometry.device_size_bytes != geometry.device_size_bytes) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the log was formatted for size_bytes={}, but the device has {}",
                         checkpoint->geometry.device_size_bytes, geometry.device_size_bytes);
  }
  page += bytes->get_size() / kBlockSize;
  if (page < end_page) {
    bytes = co_await read_frame(device, FrameType::kCommitMarks, page, end_page);
    if (bytes.is_ok()) {
      checkpoint->commit_marks = decode_commit_marks(bytes->get_bytes(), *checkpoint);
    }
  }
  co_return checkpoint;
}

// The empty checkpoint fits one sector, so a crash leaves the device either blank or formatted.
Future<Result<LoadedCheckpoint>> format_device(EventLoop& loop, Device& device,
                                               std::uint64_t segment_size_bytes) {
  const Result<Geometry> geometry = Geometry::create(device.get_size_bytes(), segment_size_bytes);
  CO_RETURN_IF_ERROR(geometry);
  LoadedCheckpoint loaded;
  loaded.checkpoint.geometry = *geometry;
  while (loaded.checkpoint.format_id == 0) {
    loaded.checkpoint.format_id = loop.generate_random();
  }
  const Status status = co_await write_checkpoint(device, loaded.checkpoint, 0);
  CO_RETURN_IF_ERROR(status);
  co_return loaded;
}

}  // namespace

Future<Result<LoadedCheckpoint>> load_checkpoint(EventLoop& loop, Device& device,
                                                 std::uint64_t segment_size_bytes) {
  // The positions of the copies do not depend on the segment size.
  const Result<Geometry> geometry = Geometry::create(device.get_size_bytes(), 0);
  CO_RETURN_IF_ERROR(geometry);
  const Result<Checkpoint> first = co_await read_copy(device, *geometry, 0);
  const Result<Checkpoint> second = co_await read_copy(device, *geometry, 1);
  for (const Result<Checkpoint>* copy : {&first, &second}) {
    if (copy->get_status().get_code() == ErrorCode::kUnsupported) {
      co_return make_error(ErrorCode::kUnsupported, "write log: {}", copy->get_status());
    }
  }
  if (first.is_ok() != second.is_ok()) {
    COUNT_PROBE("log.checkpoint_copy_invalid");
  }
  if (first.is_ok() || second.is_ok()) {
    const bool is_first_newest =
        !second.is_ok() || (first.is_ok() && first->number >= second->number);
    LoadedCheckpoint loaded{is_first_newest ? *first : *second, is_first_newest ? 0U : 1U};
    // The newer copy's marks may be torn or corrupt.
    if (const Result<Checkpoint>& other = is_first_newest ? second : first; other.is_ok()) {
      std::vector<RecordKey>& marks = loaded.checkpoint.commit_marks;
      marks.insert(marks.end(), other->commit_marks.begin(), other->commit_marks.end());
    }
    co_return loaded;
  }
  const Result<Buffer> prefix = co_await device.read(0, kBlankPrefixSize);
  CO_RETURN_IF_ERROR(prefix);
  if (!is_all_zero(prefix->get_bytes())) {
    co_return make_error(ErrorCode::kCorruption,
                         "the device is not blank and has no valid write log checkpoint (copy 0: "
                         "{}; copy 1: {})",
                         first.get_status(), second.get_status());
  }
  co_return co_await format_device(loop, device, segment_size_bytes);
}

Future<Status> write_checkpoint(Device& device, Checkpoint checkpoint,
                                std::uint64_t first_copy_index) {
  for (std::uint64_t step = 0; step < 2; ++step) {
    const std::uint64_t page =
        (first_copy_index ^ step) * checkpoint.geometry.checkpoint_page_count;
    BufferList pages;
    pages.push_back(encode_checkpoint(checkpoint, page));
    const std::uint64_t used_count = pages.front().get_size() / kBlockSize;
    if (used_count > checkpoint.geometry.checkpoint_page_count) {
      co_return make_error(ErrorCode::kNoSpace, "trim_point_count={} exceeds the capacity of {}",
                           checkpoint.trim_points.size(), checkpoint.geometry.get_trim_capacity());
    }
    const std::uint64_t free_count = checkpoint.geometry.checkpoint_page_count - used_count;
    if (!checkpoint.commit_marks.empty() && free_count > 0) {
      pages.push_back(encode_commit_marks(checkpoint, page + used_count, free_count));
    }
    const Status status = co_await device.write(page * kBlockSize, pages, Durability::kSynced);
    CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

}  // namespace twinblk::log_internal
