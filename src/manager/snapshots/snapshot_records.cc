#include "manager/snapshots/snapshot_records.h"

#include <absl/strings/escaping.h>

namespace twinblk {

Result<SnapshotName> parse_snapshot_name(std::string_view name) {
  constexpr std::size_t kMaxQuotedLength = 130;
  const std::size_t separator = name.find('@');
  if (separator == std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "snapshot name \"{}\" is invalid: use the form VOLUME@SNAPSHOT",
                      absl::CHexEscape(std::string(name.substr(0, kMaxQuotedLength))));
  }
  SnapshotName parts{std::string(name.substr(0, separator)),
                     std::string(name.substr(separator + 1))};
  RETURN_IF_ERROR(validate_name("volume", parts.volume));
  RETURN_IF_ERROR(validate_name("snapshot", parts.snapshot));
  return parts;
}

std::string make_snapshot_key(std::uint64_t volume_id, std::string_view snapshot_name) {
  return fmt::format("{}{:016x}/{}", kSnapshotKeyPrefix, volume_id, snapshot_name);
}

Future<Result<proto::SnapshotRecord>> find_snapshot(ManagerContext& context, std::string name) {
  const Result<SnapshotName> parts = parse_snapshot_name(name);
  CO_RETURN_IF_ERROR(parts);
  const auto volume =
      co_await context.records.read_record<proto::NameRecord>(make_name_key(parts->volume));
  CO_RETURN_IF_ERROR(volume);
  if (volume->revision() == 0) {
    co_return make_error(ErrorCode::kNotFound,
                         "volume {} does not exist; see `twinblk volume list`", parts->volume);
  }
  auto snapshot = co_await context.records.read_record<proto::SnapshotRecord>(
      make_snapshot_key(volume->volume_id(), parts->snapshot));
  if (snapshot.is_ok() && snapshot->state() != proto::SnapshotRecord::READY) {
    co_return make_error(ErrorCode::kNotFound,
                         "snapshot {} does not exist; see `twinblk snapshot list {}`", name,
                         parts->volume);
  }
  co_return std::move(snapshot);
}

}  // namespace twinblk
