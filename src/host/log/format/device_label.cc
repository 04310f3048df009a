#include "host/log/format/device_label.h"

#include <array>
#include <optional>

#include "base/probe.h"
#include "base/types.h"
#include "host/log/format/frame.h"

namespace twinblk {
namespace {

constexpr std::array<std::uint64_t, 2> kLabelOffsets = {0, 60 * kKiB};
constexpr std::uint64_t kFirstShardOffset = 64 * kKiB;
constexpr std::uint64_t kMinShardSize = log_internal::kBlankPrefixSize;
constexpr std::uint32_t kMaxShardCount = 1024;
// The label then fits one sector, which a crash cannot tear.
constexpr std::size_t kMaxNodeNameSize = 255;

// A label's format version is the cluster version plus one, so each earlier program refuses it.
constexpr std::uint32_t get_label_version(Release release) { return to_integer(release) + 1U; }
static_assert(get_label_version(kCurrentRelease) == log_internal::kMaxDeviceLabelVersion);
// Version 1 lacks the cluster id, and is only read.
constexpr std::uint32_t kMinWrittenVersion = get_label_version(Release::kVersion1);

struct DeviceLabel {
  DeviceLabelRequest identity;
  std::uint64_t size_bytes = 0;
  std::uint64_t cluster_id = 0;
  std::uint32_t version = kMinWrittenVersion;
};

std::string_view get_role_name(DeviceRole role) {
  return role == DeviceRole::kCache ? "cache" : "storage";
}

Status validate_identity(const DeviceLabelRequest& identity) {
  if (identity.role != DeviceRole::kCache && identity.role != DeviceRole::kStorage) {
    return make_error(ErrorCode::kInvalidArgument, "role={} is unknown", to_integer(identity.role));
  }
  if (identity.node_name.empty() || identity.node_name.size() > kMaxNodeNameSize) {
    return make_error(ErrorCode::kInvalidArgument, "node_name has {} bytes, expected 1 to {}",
                      identity.node_name.size(), kMaxNodeNameSize);
  }
  if (identity.shard_count == 0 || identity.shard_count > kMaxShardCount) {
    return make_error(ErrorCode::kInvalidArgument, "shard_count={} is outside 1 to {}",
                      identity.shard_count, kMaxShardCount);
  }
  return {};
}

Result<DeviceLayout> compute_layout(const DeviceLabel& label) {
  const std::uint64_t shard_count = label.identity.shard_count;
  const std::uint64_t min_size_bytes = kFirstShardOffset + shard_count * kMinShardSize;
  if (label.size_bytes < min_size_bytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "device size_bytes={} is too small: shard_count={} needs at least {}",
                      label.size_bytes, shard_count, min_size_bytes);
  }
  const std::uint64_t shard_size =
      (label.size_bytes - kFirstShardOffset) / shard_count / kBlockSize * kBlockSize;
  DeviceLayout layout{.cluster_id = label.cluster_id, .release = decode_release(label.version - 1)};
  for (std::uint64_t index = 0; index < shard_count; ++index) {
    layout.shards.push_back({kFirstShardOffset + index * shard_size, shard_size});
  }
  return layout;
}

Future<Status> write_label(Device& device, const DeviceLabel& label, std::uint64_t offset) {
  log_internal::ByteWriter body;
  body.write_uint32(to_integer(label.identity.role));
  body.write_uint32(label.identity.shard_count);
  body.write_uint64(label.size_bytes);
  body.write_bytes(std::as_bytes(std::span(label.identity.node_name)));
  const log_internal::FrameHeader header{.type = log_internal::FrameType::kDeviceLabel,
                                         .format_id = label.cluster_id,
                                         .page = offset / kBlockSize,
                                         .version = std::max(label.version, kMinWrittenVersion)};
  return device.write(offset, {log_internal::encode_frame(header, body.get_bytes())},
                      Durability::kSynced);
}

Future<Status> write_both_copies(Device& device, const DeviceLabel& label) {
  for (const std::uint64_t offset : kLabelOffsets) {
    const Status status = co_await write_label(device, label, offset);
    CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

Future<Result<DeviceLabel>> read_label(Device& device, std::uint64_t offset) {
  const Result<Buffer> page = co_await device.read(offset, kBlockSize);
  CO_RETURN_IF_ERROR(page);
  const Result<log_internal::Frame> frame =
      log_internal::decode_frame(page->get_bytes(), log_internal::FrameType::kDeviceLabel);
  CO_RETURN_IF_ERROR(frame);
  log_internal::ByteReader reader(frame->body);
  DeviceLabel label{.cluster_id = frame->header.format_id, .version = frame->header.version};
  label.identity.role = static_cast<DeviceRole>(std::min(reader.read_uint32(), 255U));
  label.identity.shard_count = reader.read_uint32();
  label.size_bytes = reader.read_uint64();
  const std::span<const std::byte> name = reader.get_remaining_bytes();
  label.identity.node_name.assign(reinterpret_cast<const char*>(name.data()), name.size());
  CO_RETURN_IF_ERROR(validate_identity(label.identity));
  co_return label;
}

Status check_label_matches(const DeviceLabel& label, const DeviceLabelRequest& request,
                           std::uint64_t device_size_bytes) {
  if (label.identity.node_name != request.node_name || label.identity.role != request.role) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "the device is labelled node_name={:?} role={}, expected node_name={:?} role={}",
        label.identity.node_name, get_role_name(label.identity.role), request.node_name,
        get_role_name(request.role));
  }
  if (device_size_bytes < label.size_bytes) {
    return make_error(request.role == DeviceRole::kStorage ? ErrorCode::kCorruption
                                                           : ErrorCode::kFailedPrecondition,
                      "device size_bytes={} is below the labelled size_bytes={}", device_size_bytes,
                      label.size_bytes);
  }
  return {};
}

// Tells a device whose labels are corrupt from one that holds another program's data.
bool has_twinblk_magic(std::span<const std::byte> prefix) {
  using log_internal::FrameType;
  const auto has_magic = [prefix](std::uint64_t offset, FrameType type) {
    return log_internal::peek_frame_page_count(prefix.subspan(offset), type) > 0;
  };
  return has_magic(kLabelOffsets[0], FrameType::kDeviceLabel) ||
         has_magic(kLabelOffsets[1], FrameType::kDeviceLabel) ||
         has_magic(kFirstShardOffset, FrameType::kCheckpoint);
}

Future<Result<DeviceLayout>> label_blank_device(Device& device, DeviceLabel label,
                                                Status label_error) {
  const Result<Buffer> prefix = co_await device.read(0, log_internal::kBlankPrefixSize);
  CO_RETURN_IF_ERROR(prefix);
  if (!log_internal::is_all_zero(prefix->get_bytes())) {
    // Damage can make a drive look like another program's. It then fails alone, and is not written.
    const bool is_corrupt =
        label.identity.role == DeviceRole::kStorage || has_twinblk_magic(prefix->get_bytes());
    co_return make_error(is_corrupt ? ErrorCode::kCorruption : ErrorCode::kFailedPrecondition,
                         "the device has no valid twinblk label ({}) and its first MiB is not "
                         "zero; to use it and lose its contents, zero its first MiB",
                         label_error);
  }
  Result<DeviceLayout> layout = compute_layout(label);
  CO_RETURN_IF_ERROR(layout);
  for (const ShardExtent& shard : layout->shards) {
    BufferList zeroes;
    append_zeroes(zeroes, log_internal::kBlankPrefixSize);
    const Status status = co_await device.write(shard.offset, zeroes, Durability::kSynced);
    CO_RETURN_IF_ERROR(status);
  }
  const Status status = co_await write_both_copies(device, label);
  CO_RETURN_IF_ERROR(status);
  co_return layout;
}

}  // namespace

Future<Result<DeviceLayout>> open_device_layout(Device& whole_device, DeviceLabelRequest request) {
  CO_RETURN_IF_ERROR(validate_identity(request));
  const DeviceLabel requested_label{request, whole_device.get_size_bytes()};
  if (requested_label.size_bytes < kFirstShardOffset + kMinShardSize) {
    co_return compute_layout(requested_label);
  }
  std::vector<Result<DeviceLabel>> copies;
  for (const std::uint64_t offset : kLabelOffsets) {
    Result<DeviceLabel> copy = co_await read_label(whole_device, offset);
    if (copy.get_status().get_code() == ErrorCode::kUnsupported) {
      co_return make_error(ErrorCode::kUnsupported, "device label: {}", copy.get_status());
    }
    copies.push_back(std::move(copy));
  }
  if (!copies[0].is_ok() && !copies[1].is_ok()) {
    if (request.is_read_only) {
      co_return make_error(ErrorCode::kNotFound, "the device has no valid label");
    }
    co_return co_await label_blank_device(whole_device, requested_label, copies[0].get_status());
  }
  const DeviceLabel label = copies[0].is_ok() ? *copies[0] : *copies[1];
  CO_RETURN_IF_ERROR(check_label_matches(label, request, whole_device.get_size_bytes()));
  if (request.is_read_only) {
    co_return compute_layout(label);
  }
  for (std::size_t index = 0; index < copies.size(); ++index) {
    if (!copies[index].is_ok()) {
      COUNT_PROBE("log.label_repaired");
    }
    // Copy 0 is written first, so it is the newer one. A binary that knows only version 1 would
    // take the blocks' newer checksums for corruption, and must refuse a cache device instead. A
    // storage device stays usable for it until the conversion replaces its superblocks.
    if (!copies[index].is_ok() || copies[index]->cluster_id != label.cluster_id ||
        copies[index]->version < label.version ||
        (request.role == DeviceRole::kCache && copies[index]->version < kMinWrittenVersion)) {
      const Status status = co_await write_label(whole_device, label, kLabelOffsets[index]);
      CO_RETURN_IF_ERROR(status);
    }
  }
  // A process that crashed while labelling may have left the label in a volatile cache.
  const Status status = co_await whole_device.sync();
  CO_RETURN_IF_ERROR(status);
  co_return compute_layout(label);
}

Future<Status> bind_device_label(Device& whole_device, std::uint64_t cluster_id) {
  Result<DeviceLabel> label = co_await read_label(whole_device, kLabelOffsets[0]);
  CO_RETURN_IF_ERROR(label);
  if (label->cluster_id != 0 && label->cluster_id != cluster_id) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the device is labelled cluster_id={:x}, expected {:x}", label->cluster_id,
                         cluster_id);
  }
  label->cluster_id = cluster_id;
  co_return co_await write_both_copies(whole_device, *label);
}

Future<Status> raise_label_release(Device& whole_device, Release release) {
  Result<DeviceLabel> label = co_await read_label(whole_device, kLabelOffsets[0]);
  CO_RETURN_IF_ERROR(label);
  if (label->version >= get_label_version(release)) {
    co_return Status();
  }
  label->version = get_label_version(release);
  co_return co_await write_both_copies(whole_device, *label);
}

}  // namespace twinblk
