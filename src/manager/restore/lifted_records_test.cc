// What merge_histories() does with the records that belong to a lifted volume or image.

#include <gtest/gtest.h>

#include "manager/restore/history_merger.h"
#include "proto/conversion.pb.h"
#include "proto/snapshot_records.pb.h"
#include "proto/snapshot_schedule.pb.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kImageId = 100;
constexpr std::uint64_t kVolumeId = 101;

// Both histories have allocated the two ids.
class LiftedRecordsTest : public testing::Test {
 protected:
  LiftedRecordsTest() {
    proto::ClusterRecord cluster;
    cluster.set_first_volume_id(kImageId);
    cluster.set_next_volume_id(kVolumeId + 1);
    store_record(former, std::string(kClusterKey), cluster);
    store_record(values, std::string(kClusterKey), cluster);
    volume.set_id(kVolumeId);
    volume.set_name("vm");
    image_volume.set_id(kImageId);
    image_volume.set_name("debian");
    image_volume.set_root_group_id(7);
    image_volume.set_may_have_references(true);
  }

  // The refusal has listed `volume` too.
  void merge_with_refusal() {
    store_record(former, make_volume_key(kVolumeId), volume);
    refuse_volume(volume, "no replica");
    store_record(values, make_volume_key(kVolumeId), volume);
    merge_histories({former, RestoreReports(), /*generation=*/2}, values);
  }

  static std::string store_schedule(PlanValues& history, const std::string& name) {
    proto::SnapshotScheduleRecord schedule;
    schedule.set_volume_id(kVolumeId);
    schedule.set_name(name);
    std::string key = fmt::format("snapshot_schedules/{:016x}/{}", kVolumeId, name);
    store_record(history, key, schedule);
    return key;
  }

  PlanValues former;
  PlanValues values;
  proto::VolumeRecord volume;
  proto::VolumeRecord image_volume;
  const std::string pending_key = fmt::format("conversion/images/{:016x}", kImageId);
};

TEST_F(LiftedRecordsTest, VolumeHasTheSchedulesOfTheVerifiedHistory) {
  const std::string deleted_key = store_schedule(values, "often");
  const std::string added_key = store_schedule(former, "yearly");
  merge_with_refusal();
  EXPECT_FALSE(values.contains(deleted_key));
  EXPECT_TRUE(values.contains(added_key));
}

TEST_F(LiftedRecordsTest, VolumeKeepsTheNameThatItTookFromALaterOne) {
  const auto store_volume = [](PlanValues& history, std::uint64_t id, const std::string& name,
                               bool is_refused) {
    proto::VolumeRecord record;
    record.set_id(id);
    record.set_name(name);
    if (is_refused) {
      refuse_volume(record, "no replica");
    }
    proto::NameRecord name_record;
    name_record.set_volume_id(id);
    store_record(history, make_volume_key(id), record);
    store_record(history, make_name_key(name), name_record);
  };
  store_volume(values, kVolumeId - 1, "previous", true);
  store_volume(values, kVolumeId, "vm", true);
  store_volume(former, kVolumeId - 1, "vm", false);
  store_volume(former, kVolumeId, "broken", false);
  merge_histories({former, RestoreReports(), /*generation=*/2}, values);
  const auto name = find_record<proto::NameRecord>(values, make_name_key("vm"));
  ASSERT_TRUE(name.has_value());
  EXPECT_EQ(name->volume_id(), kVolumeId - 1);
}

TEST_F(LiftedRecordsTest, EndedExportOfADeletedVolumeStaysEnded) {
  volume.set_deletion_phase(proto::VolumeRecord::EMPTIED);
  proto::SnapshotExportRecord record;
  record.set_id(7);
  record.set_host("host0");
  record.set_volume_name("vm");
  record.mutable_snapshot()->set_name("monday");
  record.mutable_snapshot()->set_volume_id(kVolumeId);
  const std::string key = "snapshot_exports/host0/vm@monday";
  store_record(values, key, record);
  merge_with_refusal();
  EXPECT_FALSE(values.contains(key));
}

TEST_F(LiftedRecordsTest, AcceptedLossStillPermitsSalvage) {
  auto cluster = *find_record<proto::ClusterRecord>(former, std::string(kClusterKey));
  cluster.set_abandon_count(1);
  store_record(former, std::string(kClusterKey), cluster);
  merge_with_refusal();
  EXPECT_EQ(find_record<proto::ClusterRecord>(values, std::string(kClusterKey))->abandon_count(),
            1);
}

TEST_F(LiftedRecordsTest, FormerFreezeReplacesThatOfTheRefusal) {
  proto::FreezeRecord freeze;
  freeze.set_end_object_id(kImageId);
  store_record(former, "conversion/freeze", freeze);
  freeze.set_end_object_id(kVolumeId + 1);
  store_record(values, "conversion/freeze", freeze);
  merge_with_refusal();
  EXPECT_EQ(find_record<proto::FreezeRecord>(values, "conversion/freeze")->end_object_id(),
            kImageId);
}

TEST_F(LiftedRecordsTest, PendingImageThatOnlyTheFormerHistoryHasAdoptedReturnsWithoutAName) {
  store_record(former, make_volume_key(kImageId), image_volume);
  former[pending_key] = "reference";
  merge_with_refusal();
  EXPECT_TRUE(values.contains(make_volume_key(kImageId)));
  EXPECT_TRUE(values.contains(pending_key));
  EXPECT_FALSE(values.contains(make_name_key("debian")));
}

TEST_F(LiftedRecordsTest, UnconvertedCloneWaitsForItsReferenceToTheConvertedImage) {
  image_volume.set_deletion_phase(proto::VolumeRecord::EMPTIED);
  store_record(values, make_volume_key(kImageId), image_volume);
  volume.mutable_image()->set_id(kImageId);
  merge_with_refusal();
  EXPECT_TRUE(values.contains(make_volume_key(kImageId)));
  EXPECT_TRUE(values.contains(pending_key));
}

}  // namespace
}  // namespace twinblk
