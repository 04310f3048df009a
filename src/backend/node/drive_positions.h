#pragma once

#include <map>
#include <string_view>
#include <vector>

#include "backend/node/unit_service.h"
#include "metadata/replica/drive_position_store.h"

namespace twinblk::stripe {

inline constexpr std::string_view kPositionRecordPrefix = "metadata/position/";

// Keeps the positions in the records of every drive. The constructor's arguments outlive it.
class DrivePositions final : public DrivePositionStore {
 public:
  DrivePositions(EventLoop& loop, const ServedDrives& drives) : loop_(loop), drives_(drives) {}

  std::vector<proto::MetadataPosition> list_positions() const override;
  Future<State> store_position(proto::MetadataPosition position, Duration timeout) override;

 private:
  struct Writer {
    bool is_writing = false;
    Future<> task;
  };

  Future<> write_latest_position(DeviceStore& drive, Writer& writer);
  State get_state(const proto::MetadataPosition& position) const;

  EventLoop& loop_;
  const ServedDrives& drives_;
  proto::MetadataPosition latest_position_;
  Condition write_ended_;
  std::map<DriveId, Writer> writers_;
};

}  // namespace twinblk::stripe
