#include "backend/node/drive_positions.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <string>

namespace twinblk::stripe {
namespace {

std::string make_record_key(const proto::MetadataPosition& position) {
  return fmt::format("{}{:03x}", kPositionRecordPrefix, position.generation());
}

std::vector<proto::MetadataPosition> read_positions(const DriveStore& drive) {
  std::vector<proto::MetadataPosition> positions;
  const auto& records = drive.get_records();
  for (auto record = records.lower_bound(kPositionRecordPrefix);
       record != records.end() && record->first.starts_with(kPositionRecordPrefix); ++record) {
    if (proto::MetadataPosition position; position.ParseFromString(record->second)) {
      positions.push_back(std::move(position));
    }
  }
  return positions;
}

bool is_at_or_after(const proto::MetadataPosition& position, const proto::MetadataPosition& other) {
  return position.cluster_id() == other.cluster_id() && position.revision() >= other.revision();
}

bool has_position(const DriveStore& drive, const proto::MetadataPosition& position) {
  return std::ranges::any_of(read_positions(drive), [&](const proto::MetadataPosition& stored) {
    return is_at_or_after(stored, position);
  });
}

// The lift of a refusal needs the positions that precede it, but not their proofs.
DriveStore::RecordUpdates make_updates(const DriveStore& drive,
                                       const proto::MetadataPosition& position) {
  DriveStore::RecordUpdates updates;
  for (proto::MetadataPosition& stored : read_positions(drive)) {
    if (!position.is_unverified() || stored.cluster_id() != position.cluster_id()) {
      updates[make_record_key(stored)] = std::nullopt;
    } else if (stored.has_proof()) {
      stored.clear_proof();
      updates[make_record_key(stored)] = stored.SerializeAsString();
    }
  }
  updates[make_record_key(position)] = position.SerializeAsString();
  return updates;
}

}  // namespace

std::vector<proto::MetadataPosition> DrivePositions::list_positions() const {
  std::map<std::uint64_t, proto::MetadataPosition> positions;  // By generation.
  for (const ServedDrive& drive : std::views::values(drives_)) {
    for (proto::MetadataPosition& position : read_positions(drive.get_store())) {
      if (auto& latest = positions[position.generation()];
          latest.revision() < position.revision()) {
        latest = std::move(position);
      }
    }
  }
  const auto values = std::views::values(positions);
  return {values.begin(), values.end()};
}

// A hung drive thus has only one write outstanding.
Future<> DrivePositions::write_latest_position(DeviceStore& drive, Writer& writer) {
  writer.is_writing = !has_position(drive, latest_position_);
  while (writer.is_writing) {
    const Status status = co_await drive.write_records(make_updates(drive, latest_position_));
    writer.is_writing = status.is_ok() && !has_position(drive, latest_position_);
    write_ended_.notify_all();
  }
}

DrivePositions::State DrivePositions::get_state(const proto::MetadataPosition& position) const {
  State state = proto::UpdateReplicaResponse::DRIVE_STATE_UNWRITABLE;
  for (const auto& [drive_id, writer] : writers_) {
    const DeviceStore& drive = drives_.at(drive_id).get_store();
    if (has_position(drive, position)) {
      return proto::UpdateReplicaResponse::DRIVE_STATE_STORED;
    }
    // The deletion of a volume must not wait for the space that it frees.
    if (writer.is_writing && !drive.is_waiting_for_space()) {
      state = proto::UpdateReplicaResponse::DRIVE_STATE_PENDING;
    }
  }
  return state;
}

Future<DrivePositions::State> DrivePositions::store_position(proto::MetadataPosition position,
                                                             Duration timeout) {
  if (!is_at_or_after(latest_position_, position)) {
    latest_position_ = position;
  }
  for (const auto& [drive_id, drive] : drives_) {
    if (Writer& writer = writers_[drive_id]; !writer.task.is_pending()) {
      writer.task = write_latest_position(drive.get_store(), writer);
    }
  }
  Future<> timer = loop_.sleep_for(timeout);
  while (get_state(position) == proto::UpdateReplicaResponse::DRIVE_STATE_PENDING &&
         !timer.is_ready()) {
    Future<> ended = write_ended_.wait();
    co_await wait_for_any(ended, timer);
  }
  co_return get_state(position);
}

}  // namespace twinblk::stripe
