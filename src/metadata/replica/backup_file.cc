#include "metadata/replica/backup_file.h"

#include <algorithm>

namespace twinblk {
namespace {

constexpr std::uint64_t kSliceEntryCount = 4096;

}  // namespace

Future<std::string> encode_backup(EventLoop& loop, MetadataReplica replica,
                                  proto::MetadataPosition position, std::uint64_t frame_bytes) {
  // The position and a frame's last entry fit into the margin.
  const std::size_t reserved_bytes = replica.get_max_encoded_bytes() + kMiB;
  std::string contents;
  FileFrameBuilder frame(reserved_bytes);
  const auto finish_frame = [&] {
    contents = contents.empty() ? frame.take_frame() : std::move(contents) + frame.take_frame();
  };
  proto::MetadataSnapshot part;
  proto::MetadataEntry& encoded = *part.add_entries();
  proto::MetadataSnapshot end;
  std::uint64_t entry_count = 0;
  for (const MetadataReplica::SharedEntry& entry : replica.get_entries()) {
    encoded.set_key(entry->key);
    encoded.set_value(entry->value.value_or(""));
    encoded.set_revision(entry->revision);
    frame.append_message(part);
    ++entry_count;
    if (frame.get_size_bytes() >= frame_bytes) {
      finish_frame();
      frame = FileFrameBuilder(reserved_bytes);
      end.set_preceding_entry_count(entry_count);
    }
    if (entry_count % kSliceEntryCount == 0) {
      co_await loop.yield();
    }
  }
  *end.mutable_position() = std::move(position);
  end.set_is_complete(true);
  frame.append_message(end);
  finish_frame();
  co_return std::move(contents);
}

Result<proto::MetadataSnapshot> decode_backup(std::string_view contents) {
  proto::MetadataSnapshot snapshot;
  while (!snapshot.is_complete() && !contents.empty()) {
    proto::MetadataSnapshot frame;
    RETURN_IF_ERROR(take_file_frame(contents, frame));
    if (frame.is_complete() &&
        std::cmp_not_equal(frame.preceding_entry_count(), snapshot.entries_size())) {
      return make_error(ErrorCode::kCorruption,
                        "it has {} entries before its last frame, expected {}",
                        snapshot.entries_size(), frame.preceding_entry_count());
    }
    if (!snapshot.entries().empty()) {
      for (proto::MetadataEntry& entry : *frame.mutable_entries()) {
        *snapshot.add_entries() = std::move(entry);
      }
      frame.mutable_entries()->Swap(snapshot.mutable_entries());
    }
    snapshot = std::move(frame);
  }
  if (!contents.empty() || !snapshot.is_complete()) {
    return make_error(ErrorCode::kCorruption, "it is not one complete snapshot");
  }
  return snapshot;
}

}  // namespace twinblk
