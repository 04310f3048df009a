#pragma once

#include <gmock/gmock.h>

#include <map>

#include "support/stamped_blocks.h"
#include "test_holder.h"

namespace twinblk::stripe::testing {

using namespace std::chrono_literals;  // NOLINT(google-*)
using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using twinblk::testing::decode_stamps;
using twinblk::testing::make_extent;
using twinblk::testing::Stamps;

// Real storage servers with one host and one open volume. Its methods run the simulator.
class ServerFixture : public ::testing::Test {
 protected:
  using Drives = std::map<std::size_t, SimulatedDevice::Snapshot>;  // By server index.

  void start_cluster(StripeClusterOptions options) {
    holder_ = nullptr;
    host_ = nullptr;
    cluster_ = std::make_unique<StripeCluster>(std::move(options));
    CHECK(cluster_->wait_until_healthy());
    host_ = cluster_->create_client("host0");
    open_new_volume(VolumeId{1});
  }
  // Every stripe and root is on all three servers.
  void start_three_servers() { start_cluster({.server_count = 3}); }

  void open_new_volume(VolumeId volume_id) {
    holder_ = nullptr;
    record_ = create_test_volume(*cluster_, volume_id);
    const Status status = take_new_lease();
    CHECK(status.is_ok(), "{}", status);
    get_simulator().run_for(100ms);  // For the holder's first checkpoint.
  }
  Status take_new_lease(Duration timeout = 20s) {
    holder_ = std::make_unique<TestHolder>(*host_, record_);
    return run_operation(holder_->acquire_root(), timeout);
  }

  Simulator& get_simulator() { return cluster_->get_simulator(); }
  const GroupTable& get_table() { return cluster_->get_controller().get_table(); }
  TestServer& get_server(std::size_t index) { return cluster_->get_servers()[index]; }
  SimulatedDevice& get_device(std::size_t index) { return *get_server(index).devices.front(); }
  proto::DriveStatus get_drive_status(std::size_t index) {
    return get_server(index).get_server().create_status().drives(0);
  }
  DriveStore& get_drive(std::size_t index) {
    return *get_server(index).get_server().find_drive(DriveId{get_drive_status(index).id()});
  }
  std::uint32_t count_groups(std::size_t index) {
    return cluster_->get_controller().count_groups_on_node(get_server(index).record.name());
  }
  RedundancyLevel get_health() { return cluster_->check_redundancy().level; }
  ::testing::AssertionResult wait_until_healthy(Duration timeout = 60s) {
    if (cluster_->wait_until_healthy(timeout)) {
      return ::testing::AssertionSuccess();
    }
    return ::testing::AssertionFailure()
           << ::testing::PrintToString(cluster_->check_redundancy().problems);
  }
  // The predicate may be expensive, or run the simulator.
  bool poll_until(absl::FunctionRef<bool()> predicate, Duration timeout) {
    const Duration deadline = get_simulator().get_elapsed_time() + timeout;
    while (!predicate() && get_simulator().get_elapsed_time() < deadline) {
      get_simulator().run_for(100ms);
    }
    return predicate();
  }

  template <typename T>
  bool completes_within(Future<T>& future, Duration timeout) {
    return get_simulator().run_until([&] { return future.is_ready(); }, timeout);
  }
  template <typename T>
  T run_operation(Future<T> future, Duration timeout = 20s) {
    return completes_within(future, timeout)
               ? future.take_value()
               : make_error(ErrorCode::kTimeout, "no result after timeout_ms={}", timeout / 1ms);
  }

  Future<Status> start_write(BlockRange range, std::uint64_t stamp) {
    return holder_->commit_extents({make_extent(range, stamp)});
  }
  void expect_completion(Future<Status> operation, Duration timeout) {
    EXPECT_EQ(run_operation(std::move(operation), timeout).get_message(), "ok");
  }
  void write_blocks(BlockRange range, std::uint64_t stamp, Duration timeout = 20s) {
    expect_completion(start_write(range, stamp), timeout);
  }
  Future<Result<std::vector<Extent>>> start_read(BlockRange range) {
    return holder_->get_volume().read(range);
  }
  // These return no stamps after an error or a timeout.
  Stamps finish_read(Future<Result<std::vector<Extent>>> read, Duration timeout = 20s) {
    const Result<std::vector<Extent>> extents = run_operation(std::move(read), timeout);
    return extents.is_ok() ? decode_stamps(*extents) : Stamps();
  }
  Stamps read_blocks(BlockRange range) { return finish_read(start_read(range)); }
  // The new host knows only the volume's record.
  Stamps read_on_new_host(BlockRange range) {
    holder_ = nullptr;
    host_ = cluster_->create_client("host1");
    return take_new_lease().is_ok() ? read_blocks(range) : Stamps();
  }
  ErrorCode get_read_code(BlockRange range) {
    return run_operation(start_read(range)).get_status().get_code();
  }
  // The health returns, a new host reads `expected_stamps` from block 0 on, and no unit is missing.
  void expect_recovery(const Stamps& expected_stamps) {
    ASSERT_TRUE(wait_until_healthy());
    EXPECT_EQ(check_test_volume(*cluster_, record_).get_message(), "ok");
    EXPECT_EQ(read_on_new_host({0, expected_stamps.size()}), expected_stamps);
  }

  void set_latency(std::size_t index, Duration latency) {
    get_device(index).get_options() = {.min_latency = latency, .max_latency = latency};
  }
  void set_file_system_sizes(std::optional<std::uint64_t> size_bytes) {
    for (TestServer& server : cluster_->get_servers()) {
      server.devices.front()->get_options().file_system_bytes = size_bytes;
    }
  }
  void restart_running_servers(CrashMode mode = CrashMode::kProcessKill) {
    for (TestServer& server : cluster_->get_servers()) {
      if (server.process) {
        cluster_->stop_server(server, mode);
        cluster_->start_server(server);
      }
    }
  }
  Drives copy_drives() {
    Drives drives;
    for (std::size_t index = 0; index < cluster_->get_servers().size(); ++index) {
      drives[index] = get_device(index).take_snapshot();
    }
    return drives;
  }
  // Restarts the servers on `drives`, and returns the drives that they had.
  Drives exchange_drives(Drives drives) {
    for (auto& [index, contents] : drives) {
      cluster_->stop_server(get_server(index));
      SimulatedDevice& device = get_device(index);
      device.restore_snapshot(std::exchange(contents, device.take_snapshot()));
      cluster_->start_server(get_server(index));
    }
    return drives;
  }
  Drives empty_drives(std::initializer_list<std::size_t> indexes) {
    Drives drives;
    for (const std::size_t index : indexes) {
      drives[index];
    }
    return exchange_drives(std::move(drives));
  }
  // Returns the number of groups that depend on the nodes.
  std::uint32_t abandon_nodes(std::set<std::string> names, bool is_accepted = true) {
    const GroupLoss loss{.destroyed_nodes = std::move(names),
                         .is_accepted = is_accepted,
                         .allocator_comparison = {"cluster"}};
    while (true) {
      const Result<AbandonedGroupCounts> counts =
          run_operation(cluster_->get_controller().reset_destroyed_groups(loss));
      if (counts.get_status().get_code() != ErrorCode::kConflict) {
        return counts->get_total_count();
      }
    }
  }

  // Returns the device's pages that hold `stamp`.
  std::vector<std::uint64_t> find_stamp(std::size_t index, std::uint64_t stamp) {
    std::vector<std::uint64_t> pages = get_device(index).get_written_blocks();
    std::erase_if(pages, [&](std::uint64_t page) {
      return decode_stamps(get_device(index).get_contents(page * kBlockSize, kBlockSize)) !=
             Stamps{stamp};
    });
    return pages;
  }
  void corrupt_stamp(std::size_t index, std::uint64_t stamp) {
    const std::vector<std::uint64_t> pages = find_stamp(index, stamp);
    ASSERT_EQ(pages.size(), 1U);
    get_device(index).corrupt_bytes(pages.front() * kBlockSize);
  }

  std::unique_ptr<StripeCluster> cluster_;
  std::unique_ptr<TestClient> host_;
  TestVolumeRecord record_;
  std::unique_ptr<TestHolder> holder_;
};

}  // namespace twinblk::stripe::testing
