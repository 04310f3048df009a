#include "backend/root/root_client.h"
#include "backend/volume/snapshot_reader.h"
#include "server_fixture.h"

namespace twinblk::stripe::testing {
namespace {

using LostSnapshotBlockTest = ServerFixture;

Future<> overwrite_blocks(EventLoop& loop, TestHolder& holder, std::uint64_t& commit_count) {
  while (true) {
    Future<Status> write = holder.commit_extents({make_extent({0, 64}, 100 + commit_count)});
    const Status status = co_await write;
    commit_count += status.is_ok() ? 1 : 0;
    co_await loop.sleep_for(5ms);
  }
}

// Each attempt of the reader finds a newer root.
TEST_F(LostSnapshotBlockTest, ReadFailsWhileItsVolumeIsBusy) {
  for (const bool is_deleted : {false, true}) {
    SCOPED_TRACE(is_deleted);
    start_three_servers();
    write_blocks({0, 64}, 7);
    write_blocks({64, 1}, 8);
    proto::RootChanges changes;
    changes.add_added_snapshot_ids(1);
    const Sequence sequence = holder_->get_volume().get_commit_state().destaged_sequence;
    ASSERT_TRUE(
        run_operation(holder_->get_volume().commit_extents(sequence, sequence, changes)).is_ok());
    std::uint64_t commit_count = 0;
    const Future<> writes = overwrite_blocks(host_->loop, *holder_, commit_count);
    get_simulator().run_for(5s);

    const std::unique_ptr<TestClient> client = cluster_->create_client("host1");
    const auto store = client->stripes.open_store(record_.id, Epoch{});
    const auto root_register = create_root_register(
        client->loop, client->rpc_client, *client->groups, record_.id, record_.root_group_id);
    const auto reader = run_operation(open_snapshot_reader(
        client->loop, *store, *root_register, {record_.id, 1, create_map_memory(64 * kMiB)}));
    ASSERT_TRUE(reader.is_ok());
    for (std::size_t index = 0; index < 3; ++index) {
      if (!is_deleted) {
        corrupt_stamp(index, 8);
        continue;
      }
      for (const UnitDescriptor& unit : get_drive(index).list_units({}, 1000)) {
        const Result<BlockData> data =
            run_operation(get_drive(index).read_unit(unit.stripe_id, TimePoint()));
        if (data.is_ok() && decode_stamps(data->bytes)[0] == 8) {
          expect_completion(get_drive(index).delete_units({unit.stripe_id}), 1s);
        }
      }
    }
    const std::uint64_t initial_count = commit_count;
    EXPECT_EQ(run_operation((*reader)->read({0, 65})).get_status().get_code(),
              ErrorCode::kCorruption);
    EXPECT_GT(commit_count, initial_count);
    EXPECT_EQ(finish_read((*reader)->read({0, 64})), Stamps(64, 7));
  }
}

}  // namespace
}  // namespace twinblk::stripe::testing
