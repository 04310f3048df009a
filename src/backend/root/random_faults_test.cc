#include <gmock/gmock.h>

#include "backend/root/test_cluster.h"
#include "base/probe.h"
#include "support/simulator/environment.h"

namespace twinblk::stripe::testing {
namespace {

constexpr VolumeId kVolumeId{5};
constexpr std::size_t kServerCount = 4;
constexpr std::size_t kHostCount = 3;

// Checks that the roots which writers have used form one chain (B4). Each commit has a number of
// its own, which its root carries as the destaged sequence.
class HistoryChecker {
 public:
  std::uint64_t add_commit(std::uint64_t parent) {
    parents_.push_back(parent);
    return parents_.size() - 1;
  }
  void record_completion(const proto::Root& root) {
    const std::uint64_t commit = root.destaged_sequence();
    if (contains_commit(commit, newest_commit_)) {
      newest_commit_ = commit;
    } else if (!contains_commit(newest_commit_, commit)) {
      violations.push_back(fmt::format("commits {} and {} fork", newest_commit_, commit));
    }
    if (writer_ids_.try_emplace(root.epoch(), root.writer_id()).first->second != root.writer_id()) {
      violations.push_back(fmt::format("epoch={} has two writers", root.epoch()));
    }
  }
  // `expected_commit` had completed when the operation that returned `root` began.
  void check_result(const Result<proto::Root>& root, std::uint64_t expected_commit) {
    if (root.is_ok() ? !contains_commit(root->destaged_sequence(), expected_commit)
                     : root.get_status().get_code() != ErrorCode::kFenced) {
      violations.push_back(
          fmt::format("commit {} is lost: {}", expected_commit, root.get_status()));
    }
  }
  std::uint64_t get_newest_commit() const { return newest_commit_; }

  std::vector<std::string> violations;

 private:
  bool contains_commit(std::uint64_t commit, std::uint64_t earlier_commit) const {
    while (commit > earlier_commit) {
      commit = parents_.at(commit);
    }
    return commit == earlier_commit;
  }

  std::vector<std::uint64_t> parents_{0};
  std::uint64_t newest_commit_ = 0;
  std::map<std::uint64_t, std::uint64_t> writer_ids_;  // By epoch.
};

class RandomRun : public RootCluster {
 public:
  // With `loses_all_drives` the faults exceed what the register tolerates without an anchor.
  RandomRun(std::uint64_t seed, bool loses_all_drives)
      : RootCluster(seed, kServerCount), loses_all_drives_(loses_all_drives) {
    replacement_delay = seconds(2);
    for (std::size_t index = 0; index < kHostCount; ++index) {
      hosts_.push_back(std::make_unique<Process>(*this, fmt::format("host{}", index), "host"));
    }
  }

  std::vector<std::string> find_violations() {
    EXPECT_TRUE(
        simulator.run_until_ready(hosts_[0]->open_register(kVolumeId)->create_root()).is_ok());
    tasks_.add_task(write_roots(*hosts_[0]));
    tasks_.add_task(write_roots(*hosts_[1]));
    tasks_.add_task(read_roots(*hosts_[2]));
    for (int step = 0; step < 60; ++step) {
      inject_fault();
      simulator.run_for(milliseconds(1 << choose_below(11)));
    }
    end_faults();
    const std::uint64_t commit = checker_.get_newest_commit();
    const auto has_recovered = [&] {
      return checker_.get_newest_commit() > commit && is_healthy();
    };
    if (checker_.violations.empty() && !simulator.run_until(has_recovered, seconds(60))) {
      checker_.violations.push_back("no progress in group " + table.group.ShortDebugString());
    }
    return checker_.violations;
  }

 private:
  std::size_t choose_below(std::size_t count) { return simulator.get_random().generate() % count; }

  Future<> write_roots(Process& host) {
    while (true) {
      const std::unique_ptr<RootRegister> writer = host.open_register(kVolumeId);
      // A rollback of the metadata issues an epoch again.
      epoch_ += epoch_ != 0 && choose_below(4) == 0 ? 0U : 1U;
      const std::uint64_t expected_commit = checker_.get_newest_commit();
      const RootRequirement requirement;
      Result<proto::Root> root = co_await writer->acquire_root(Epoch{epoch_}, requirement);
      checker_.check_result(root, expected_commit);
      while (root.is_ok()) {
        checker_.record_completion(*root);
        co_await host.loop.sleep_for(milliseconds(1 << choose_below(9)));
        root->set_destaged_sequence(checker_.add_commit(root->destaged_sequence()));
        root = co_await writer->commit_root(*root);
      }
      co_await host.loop.sleep_for(milliseconds(1 << choose_below(12)));
    }
  }

  Future<> read_roots(Process& host) {
    const std::unique_ptr<RootRegister> reader = host.open_register(kVolumeId);
    while (true) {
      const std::uint64_t expected_commit = checker_.get_newest_commit();
      const Result<proto::Root> root = co_await reader->read_root();
      checker_.check_result(root, expected_commit);
      co_await host.loop.sleep_for(milliseconds(1 << choose_below(9)));
    }
  }

  std::string choose_node() {
    const std::size_t index = choose_below(kServerCount + kHostCount + 1);
    if (index < kServerCount) {
      return servers[index].name;
    }
    return index == kServerCount ? "manager" : fmt::format("host{}", index - kServerCount - 1);
  }

  void inject_fault() {
    const std::size_t index = choose_below(kServerCount);
    Server& server = servers[index];
    switch (choose_below(12)) {
      case 0:
        stop_server(index);
        break;
      case 1:
        restart_server(index, get_records(index));
        break;
      case 2:
        (server.process ? server.process->loop : hosts_[choose_below(kHostCount)]->loop).pause();
        break;
      case 3:
        fabric.set_link_blocked(choose_node(), choose_node(), true);
        fabric.reset_connections(choose_node());
        break;
      case 4:
        fabric.set_isolated(choose_node(), true);
        break;
      case 5:
        for (std::size_t other = 0; other < kServerCount; ++other) {
          snapshots_[servers[other].drive_id] = get_records(other);
          restart_server(other, get_records(other));
        }
        break;
      case 6:
        server.is_draining = true;
        break;
      case 7:
      case 8:
        lose_data(index);
        break;
      default:
        end_faults();
    }
  }

  bool has_destroyed_active_member() const {
    return std::ranges::any_of(table.group.members(), [&](const proto::GroupMember& member) {
      return (member.state() == proto::GroupMember::IN_SYNC ||
              member.state() == proto::GroupMember::JOINING) &&
             std::ranges::count(servers, DriveId{member.drive_id()}, &Server::drive_id) == 0;
    });
  }

  // The group recovers from one loss before the next.
  void lose_data(std::size_t index) {
    end_faults();
    const auto has_recovered = [this] { return is_healthy() && !has_destroyed_active_member(); };
    if (!simulator.run_until(has_recovered, seconds(60))) {
      checker_.violations.push_back("unhealthy group " + table.group.ShortDebugString());
    }
    if (!loses_all_drives_ && choose_below(3) == 0) {
      stop_server(index);
      replace_drive(index);
      start_server(index);
      return;
    }
    for (std::size_t other = 0; other < kServerCount; ++other) {
      if (other == index || loses_all_drives_) {
        restart_server(other, snapshots_[servers[other].drive_id]);
      }
    }
  }

  void end_faults() {
    fabric.heal_partitions();
    for (std::size_t index = 0; index < kServerCount; ++index) {
      servers[index].is_draining = false;
      if (!servers[index].process) {
        start_server(index);
      } else if (servers[index].process->loop.is_paused()) {
        servers[index].process->loop.resume();
      }
    }
    for (const std::unique_ptr<Process>& host : hosts_) {
      if (host->loop.is_paused()) {
        host->loop.resume();
      }
    }
  }

  bool loses_all_drives_;
  HistoryChecker checker_;
  std::uint64_t epoch_ = 0;
  std::map<DriveId, Records> snapshots_;
  std::vector<std::unique_ptr<Process>> hosts_;
  TaskSet tasks_;
};

TEST(RootRandomFaultsTest, CompletedCommitsFormOneChain) {
  const std::uint64_t first_seed = read_environment_integer("TWINBLK_FIRST_SEED", 1);
  const std::uint64_t seed_count = read_environment_integer("TWINBLK_SEED_COUNT", 100);
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    ASSERT_THAT(RandomRun(seed, false).find_violations(), ::testing::IsEmpty()) << "seed=" << seed;
  }
  for (const char* probe : {"writer_fenced", "round_superseded", "older_version_refused",
                            "no_authoritative_replica", "caught_up", "slots_handed_over"}) {
    EXPECT_GT(get_probe_counter(fmt::format("stripe_root.{}", probe)), 0U) << probe;
  }
}

TEST(RootRandomFaultsTest, CheckerDetectsRollbackOfAllDrives) {
  EXPECT_THAT(RandomRun(1, true).find_violations(),
              ::testing::Contains(::testing::HasSubstr("is lost")));
}

}  // namespace
}  // namespace twinblk::stripe::testing
