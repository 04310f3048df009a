// Compares a volume with a model, under random operations and faults.

#include <deque>

#include "backend/api/extents.h"
#include "backend/volume/tests/volume_fixture.h"
#include "support/simulator/environment.h"

namespace twinblk::stripe {
namespace {

using Values = std::vector<std::uint64_t>;

constexpr int kOperationCount = 600;

class ModelRun : public VolumeFixture {
 public:
  explicit ModelRun(std::uint64_t seed) : VolumeFixture(seed), random_(simulator.get_random()) {
    const BlockRange blocks = randomize_configuration();
    first_block_ = blocks.first;
    current_.resize(blocks.count);
    storage.observe_root = [this] { roots_.push_back(*storage.root); };
    states_[sequence] = current_;
    open_volume();
  }

  void run_operations() {
    for (int index = 0; index < kOperationCount && !testing::Test::HasFailure(); ++index) {
      run_random_operation();
      simulator.run_for(random_.generate_duration({}, storage.max_delay));
      verify_completed_operations();
    }
    finish_operations();
    commit_extents();
    verify_volume();
    release_without_runs();
    holder->anchoring = {};
    EXPECT_EQ(read_values(get_all_blocks()), current_);
    // A fenced holder could write another stripe after the sweep.
    fenced_commits_.clear();
    fenced_stages_.clear();
    fenced_holders_.clear();
    sweep_stripes();
    const CheckReport report = verify_volume({.is_released = true});
    EXPECT_EQ(report.usage.raw_bytes, storage.raw_bytes);
    EXPECT_EQ(report.usage.raw_bytes, get_volume().get_usage().raw_bytes);
    EXPECT_EQ(report.usage.live_bytes, get_volume().get_usage().live_bytes);
  }

 private:
  struct PendingRead {
    BlockRange range;
    std::vector<std::set<std::uint64_t>> allowed_values;
    Future<Result<std::vector<Extent>>> result;
  };

  BlockRange get_all_blocks() const { return {first_block_, current_.size()}; }

  BlockRange generate_range(std::uint64_t max_count) {
    return generate_skewed_range(get_all_blocks(), max_count);
  }

  void run_random_operation() {
    const std::uint64_t choice = random_.generate_below(200);
    if (choice < 80) {
      stage_random_extents();
    } else if (choice < 135) {
      if (!commit_.is_pending()) {
        verify_completed_operations();
        commit_ = start_commit();
        states_[sequence] = current_;
      }
    } else if (choice < 180) {
      start_read();
    } else if (choice < 184) {
      replace_holder(/*is_crash=*/choice < 182);
    } else if (choice < 190) {
      sweep_stripes();
    } else if (choice < 192) {
      verify_written_ranges();
    } else if (choice < 194) {
      storage.policy.garbage_allowance = random_.generate_bool(0.5) ? 0.1 : 0.5;
      storage.policy.usual_code = random_.generate_bool(0.2) ? ErasureCode{} : ErasureCode{8, 3};
    } else if (choice < 196) {
      simulator.run_for(2 * options.idle_interval);
    } else if (choice < 197) {
      release_ = get_volume().collect_before_release();
    } else if (choice < 198) {
      release_ = {};
    } else if (!check_.is_pending()) {
      check_ = check_volume(observer.store, observer.root);
    }
  }

  void stage_random_extents() {
    finish_staging();
    for (std::uint64_t count = random_.generate_between(1, 6); count > 0; --count) {
      const bool is_zero = random_.generate_bool(0.15);
      const std::uint64_t large_count = is_zero ? 400 : 2 * options.stripe_data_page_count + 30;
      const BlockRange range = generate_range(random_.generate_bool(0.15) ? large_count : 3);
      ++next_value_;
      for (std::uint64_t block = range.first; block < range.get_end(); ++block) {
        const std::uint64_t zero =
            block < storage.root->parent().block_count() ? kZeroedValue : kUnwrittenValue;
        current_[block - first_block_] = is_zero ? zero : next_value_;
        for (PendingRead& read : reads_) {
          if (read.range.overlaps({block, 1})) {
            read.allowed_values[block - read.range.first].insert(current_[block - first_block_]);
          }
        }
      }
      const Extent extent = is_zero ? Extent{range} : create_extent(range, next_value_);
      std::vector<Extent> extents{extent};
      if (random_.generate_below(2) == 0 && range.count > 1) {
        extents = {slice_extent(extent, {range.first, 1}),
                   slice_extent(extent, {range.first + 1, range.count - 1})};
      }
      stages_.push_back(get_volume().stage_extents(sequence + 1, std::move(extents)));
    }
  }

  void finish_staging() {
    for (Future<Status>& stage : std::exchange(stages_, {})) {
      EXPECT_TRUE(simulator.run_until_ready(stage).is_ok());
    }
  }

  void start_read() {
    finish_staging();
    PendingRead& read = reads_.emplace_back(generate_range(random_.generate_bool(0.2) ? 300 : 4));
    for (std::uint64_t block = read.range.first; block < read.range.get_end(); ++block) {
      read.allowed_values.push_back({current_[block - first_block_]});
    }
    read.result = get_volume().read(read.range);
  }

  void verify_written_ranges() {
    finish_staging();
    const BlockRange range = generate_range(current_.size());
    const WrittenRanges ranges = *run_operation(get_volume().find_written_ranges(range));
    const auto contains_block = [](const std::vector<BlockRange>& list, std::uint64_t block) {
      return std::ranges::any_of(list, [=](BlockRange part) { return part.overlaps({block, 1}); });
    };
    for (std::uint64_t block = range.first; block < range.get_end(); ++block) {
      const std::uint64_t value = current_[block - first_block_];
      ASSERT_EQ(contains_block(ranges.allocated, block), value > kZeroedValue);
      ASSERT_EQ(contains_block(ranges.zeroed, block), value == kZeroedValue);
    }
  }

  void verify_completed_operations() {
    for (; !reads_.empty() && reads_.front().result.is_ready(); reads_.pop_front()) {
      PendingRead& read = reads_.front();
      const Values values = decode_values(*read.result.take_value(), read.range);
      for (std::size_t index = 0; index < values.size(); ++index) {
        ASSERT_TRUE(read.allowed_values[index].contains(values[index]))
            << "block=" << read.range.first + index << " value=" << values[index];
      }
    }
    if (commit_.is_ready()) {
      const CommitState state = *std::exchange(commit_, {}).take_value();
      completed_sequence_ = state.destaged_sequence;
    }
    if (check_.is_ready()) {
      const CheckReport report = *std::exchange(check_, {}).take_value();
      EXPECT_TRUE(report.is_consistent()) << testing::PrintToString(report.problems);
      EXPECT_TRUE(report.is_fully_redundant());
      EXPECT_LE(report.commit_record_count, 64U);
    }
  }

  void finish_operations() {
    finish_staging();
    ASSERT_TRUE(simulator.run_until([this] {
      verify_completed_operations();
      return reads_.empty() && !commit_.is_pending() && !check_.is_pending();
    }));
  }

  void replace_holder(bool is_crash) {
    reads_.clear();
    release_ = {};
    if (is_crash) {
      stages_.clear();
      commit_ = {};
      holder.reset();
      roll_back_root();
    }
    fenced_holders_.push_back(open_volume());
    // The fenced holder continues, with all its background work.
    std::ranges::move(std::exchange(stages_, {}), std::back_inserter(fenced_stages_));
    fenced_commits_.push_back(std::exchange(commit_, {}));
    const Sequence destaged = get_volume().get_commit_state().destaged_sequence;
    ASSERT_GE(destaged, completed_sequence_);
    current_ = states_.at(destaged);
    if (random_.generate_bool(0.5)) {
      ASSERT_EQ(read_values(get_all_blocks()), current_);
    }
  }

  // Any root that satisfies the anchor must still have its stripes (B7). The exception is an
  // anchored checkpoint that a later root replaced, which holds no data and is not replayed.
  void roll_back_root() {
    std::erase_if(roots_, [this](const proto::Root& root) {
      return !get_root_version(root).satisfies_anchor(anchor);
    });
    if (roots_.size() > 1 && random_.generate_bool(0.5) &&
        roots_.front().anchored_checkpoint().SerializeAsString() ==
            storage.root->anchored_checkpoint().SerializeAsString()) {
      COUNT_PROBE("stripe_volume.test_rolled_back_root");
      check_ = {};
      // A late anchor of a dropped root would rightly make the next holder refuse the volume.
      for (const std::unique_ptr<Holder>& fenced : fenced_holders_) {
        if (fenced) {
          fenced->anchoring = {};
        }
      }
      storage.root = roots_.front();
      roots_.clear();
      completed_sequence_ = Sequence{storage.root->destaged_sequence()};
    }
  }

  RandomSource& random_;
  std::uint64_t first_block_ = 0;
  std::uint64_t next_value_ = kZeroedValue;
  Values current_;
  std::map<Sequence, Values> states_;
  Sequence completed_sequence_{};
  std::vector<proto::Root> roots_;
  std::vector<std::unique_ptr<Holder>> fenced_holders_;
  std::vector<Future<Status>> fenced_stages_;
  std::vector<Future<Result<CommitState>>> fenced_commits_;
  std::vector<Future<Status>> stages_;
  Future<Result<CommitState>> commit_;
  std::deque<PendingRead> reads_;
  Future<Status> release_;
  Future<Result<CheckReport>> check_;
};

TEST(StripeVolumeModelTest, ReadsAndReplayMatchTheModelUnderFaults) {
  const std::uint64_t first_seed = read_environment_integer("TWINBLK_FIRST_SEED", 1);
  const std::uint64_t seed_count = read_environment_integer("TWINBLK_SEED_COUNT", 60);
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    ModelRun(seed).run_operations();
  }
  for (const char* event :
       {"checkpoint", "collection", "skipped_relocation", "commit_during_checkpoint",
        "failed_stripe_write", "separated_record", "divided_record", "checker_reloaded_root",
        "checker_restarted", "test_rolled_back_root", "checkpoint_with_runs", "runs_rewritten"}) {
    EXPECT_GT(get_probe_count(event), 0U) << event;
  }
}

}  // namespace
}  // namespace twinblk::stripe
