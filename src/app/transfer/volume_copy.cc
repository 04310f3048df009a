#include "app/transfer/volume_copy.h"

#include "backup/task_pool.h"

namespace twinblk {
namespace {

using backup::kMaxPackBytes;

constexpr std::uint64_t kSectorSize = 512;
// Each saved cursor is one etcd transaction.
constexpr Duration kCursorInterval = std::chrono::seconds(2);

Status copy_to_image(backup::SnapshotSource& snapshot,
                     const std::vector<backup::VolumeExtent>& extents, DiskImage& image) {
  const Result<Buffer> data = snapshot.read_extents(extents);
  RETURN_IF_ERROR(data);
  const auto* next = reinterpret_cast<const char*>(data->get_bytes().data());
  for (const backup::VolumeExtent& extent : extents) {
    for (const auto& part :
         find_nonzero_extents({extent.offset_bytes, {next, extent.size_bytes}})) {
      RETURN_IF_ERROR(image.write_bytes(part));
    }
    next += extent.size_bytes;
  }
  return {};
}

}  // namespace

Status import_image(TransferSession& session, DiskImage& image, StagingOptions& options,
                    const backup::ProgressCallback& report_progress) {
  const std::uint64_t size_bytes = image.get_size_bytes();
  options.volume.set_size_bytes(divide_rounding_up(size_bytes, kSectorSize) * kSectorSize);
  return create_filled_volume(session, options, [&](TransferClient& client) -> Status {
    const auto copy_part = [&](std::uint64_t offset) -> Status {
      std::string data(std::min<std::uint64_t>(kMaxPackBytes, size_bytes - offset), '\0');
      RETURN_IF_ERROR(image.read_bytes(offset, data));
      return client.write_extents({{offset, data}});
    };
    backup::TaskPool pool;
    for (std::uint64_t offset = 0; offset < size_bytes;) {
      report_progress(offset, size_bytes);
      const Result<std::uint64_t> data_offset = image.skip_zeroes(offset);
      RETURN_IF_ERROR(data_offset);
      if (*data_offset >= offset + kMaxPackBytes) {
        offset = *data_offset / kMaxPackBytes * kMaxPackBytes;
        continue;
      }
      RETURN_IF_ERROR(pool.submit_task(std::bind_front(copy_part, offset)));
      offset += kMaxPackBytes;
    }
    return pool.wait_for_tasks();
  });
}

Result<std::uint64_t> restore_backup(TransferSession& session, const backup::Repository& repository,
                                     const backup::BackupEntry& entry, StagingOptions& options,
                                     const backup::ProgressCallback& report_progress) {
  const auto manifest =
      repository.read_message<proto::BackupManifest>(entry.make_key(backup::kCompleteDirectory));
  RETURN_IF_ERROR(manifest);
  options.volume.set_size_bytes(manifest->size_bytes());
  options.resume_key = manifest->SerializeAsString();
  std::atomic<std::uint64_t> copied_bytes = 0;
  const auto write_contents = [&](TransferClient& client) -> Status {
    const Result<std::uint64_t> first_cursor = client.open_transfer();
    RETURN_IF_ERROR(first_cursor);
    const auto write_extents = [&](const std::vector<backup::DataExtent>& extents) {
      for (const backup::DataExtent& extent : extents) {
        copied_bytes += extent.data.size();
      }
      return client.write_extents(extents);
    };
    TimePoint save_time = std::chrono::steady_clock::now();
    const auto save_cursor = [&](std::uint64_t cursor) {
      if (std::chrono::steady_clock::now() < save_time + kCursorInterval) {
        return Status();
      }
      Status status = client.open_transfer(cursor).get_status();
      save_time = std::chrono::steady_clock::now();
      return status;
    };
    return read_backup(repository, *manifest,
                       {write_extents, *first_cursor, save_cursor, report_progress});
  };
  RETURN_IF_ERROR(create_filled_volume(session, options, write_contents));
  return copied_bytes.load();
}

Status export_snapshot(backup::SnapshotSource& snapshot, DiskImage& image,
                       const backup::ProgressCallback& report_progress) {
  const auto extents = snapshot.list_changes(nullptr);
  RETURN_IF_ERROR(extents);
  backup::TaskPool pool;
  for (std::vector<backup::VolumeExtent>& batch : backup::split_into_packs(*extents)) {
    report_progress(batch.front().offset_bytes, image.get_size_bytes());
    RETURN_IF_ERROR(pool.submit_task(
        [&, batch = std::move(batch)] { return copy_to_image(snapshot, batch, image); }));
  }
  return pool.wait_for_tasks();
}

}  // namespace twinblk
