#pragma once

#include "backend/volume/snapshot_reader.h"
#include "backend/volume/tests/volume_fixture.h"

namespace twinblk::stripe {

using Values = std::vector<std::uint64_t>;

inline proto::RootChanges make_snapshot_change(std::uint64_t snapshot_id) {
  proto::RootChanges changes;
  changes.add_added_snapshot_ids(snapshot_id);
  return changes;
}

inline proto::RootChanges make_deletion(std::uint64_t snapshot_id) {
  proto::RootChanges changes;
  changes.add_deleted_snapshot_ids(snapshot_id);
  return changes;
}

inline proto::RootChanges make_revert(std::uint64_t snapshot_id, std::uint64_t request_id) {
  proto::RootChanges changes;
  changes.mutable_revert()->set_snapshot_id(snapshot_id);
  changes.mutable_revert()->set_request_id(request_id);
  return changes;
}

inline proto::RootChanges make_reference_change(std::uint64_t snapshot_id, std::uint64_t owner_id,
                                                bool is_added) {
  proto::RootChanges changes;
  proto::SnapshotReference& reference =
      is_added ? *changes.add_added_references() : *changes.add_removed_references();
  reference.set_snapshot_id(snapshot_id);
  reference.set_kind(proto::SnapshotReference::CLONE);
  reference.set_owner_id(owner_id);
  return changes;
}

class SnapshotFixture : public VolumeFixture {
 public:
  using VolumeFixture::VolumeFixture;

  // These three also commit the staged extents.
  ErrorCode commit_with_changes(proto::RootChanges changes) {
    return run_operation(start_commit(std::move(changes))).get_status().get_code();
  }
  void take_snapshot(std::uint64_t snapshot_id) {
    CHECK(commit_with_changes(make_snapshot_change(snapshot_id)) == ErrorCode::kOk);
  }
  void revert_volume(std::uint64_t snapshot_id) {
    CHECK(commit_with_changes(make_revert(snapshot_id, to_integer(sequence))) == ErrorCode::kOk);
  }
  void commit_changes(proto::RootChanges changes) {
    const Result<CommitState> state =
        run_operation(get_volume().commit_changes(std::move(changes)));
    CHECK(state.is_ok(), "{}", state.get_status());
  }
  proto::SnapshotCatalog get_catalog() { return *run_operation(get_volume().get_catalog()); }

  Result<std::unique_ptr<SnapshotReader>> open_reader(std::uint64_t snapshot_id) {
    return run_operation(open_snapshot_reader(loop, observer.store, observer.root,
                                              {kVolumeId, snapshot_id, options.memory}));
  }
  Values read_through(SnapshotReader& reader, BlockRange range) {
    return decode_values(*run_operation(reader.read(range)), range);
  }
  Values read_snapshot(std::uint64_t snapshot_id, BlockRange range) {
    return read_through(**open_reader(snapshot_id), range);
  }
};

class SnapshotTest : public testing::Test, public SnapshotFixture {};

}  // namespace twinblk::stripe
