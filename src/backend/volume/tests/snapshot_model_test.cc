// Compares a volume and its snapshots with a model, under random operations and faults. A commit of
// writes, one of root changes and one of flattened blocks may be in progress at once.

#include <list>

#include "backend/volume/tests/snapshot_fixture.h"
#include "base/block_ranges.h"
#include "support/simulator/environment.h"

namespace twinblk::stripe {
namespace {

using std::chrono::milliseconds;

constexpr int kOperationCount = 600;
constexpr std::uint64_t kLegacyValue = 2;
constexpr std::uint64_t kParentValue = 3;
// Each discard has its own value with this bit.
constexpr std::uint64_t kDiscardBit = std::uint64_t{1} << 63;

// Every state is a full copy of the volume's own layer, without flattened blocks.
struct Model {
  struct Snapshot {
    Values values;
    Sequence sequence{};
    bool is_hidden = false;
    std::set<std::uint64_t> owner_ids;
  };

  // `values` are those of the commit.
  void apply_changes(const proto::RootChanges& changes, const Values& values, Sequence sequence) {
    for (const std::uint64_t id : changes.added_snapshot_ids()) {
      snapshots.try_emplace(id, Snapshot{values, sequence});
    }
    for (const proto::SnapshotReference& reference : changes.added_references()) {
      snapshots.at(reference.snapshot_id()).owner_ids.insert(reference.owner_id());
    }
    for (const proto::SnapshotReference& reference : changes.removed_references()) {
      snapshots.at(reference.snapshot_id()).owner_ids.erase(reference.owner_id());
    }
    for (auto& [id, snapshot] : snapshots) {
      const auto& ids = changes.deleted_snapshot_ids();
      snapshot.is_hidden |= changes.deletes_volume() || std::count(ids.begin(), ids.end(), id) > 0;
    }
    std::erase_if(snapshots, [](const auto& item) {
      return item.second.is_hidden && item.second.owner_ids.empty();
    });
  }

  Values current;
  Values committed;
  std::map<std::uint64_t, Snapshot> snapshots;
};

class SnapshotModelRun : public SnapshotFixture {
 public:
  explicit SnapshotModelRun(std::uint64_t seed)
      : SnapshotFixture(seed), random_(simulator.get_random()), blocks_(randomize_configuration()) {
    model_.current = model_.committed = Values(blocks_.count);
    if (random_.generate_bool(0.3)) {
      storage.root->mutable_legacy_layer()->set_block_count(generate_range(1).first);
    }
    first_root_ = *storage.root;
    open_volume();
  }

  // Gives the first blocks more entries than a page holds.
  void take_many_snapshots() {
    for (int index = 0; index < 700; ++index) {
      stage_range({blocks_.first, random_.generate_between(1, 3)}, random_.generate_bool(0.1));
      start_guest_commit(make_snapshot_change(++next_value_));
      finish_operations();
    }
  }

  void run_operations() {
    for (int index = 0; index < kOperationCount && !testing::Test::HasFailure(); ++index) {
      run_random_operation();
      simulator.run_for(random_.generate_duration({}, storage.max_delay));
      verify_completed_operations();
    }
    finish_operations();
    commit_extents();
    verify_released_volume(/*is_deleted=*/false);
    proto::RootChanges deletion;
    deletion.set_deletes_volume(true);
    start_changes(0, deletion);
    finish_operations();
    verify_released_volume(/*is_deleted=*/true);
  }

 private:
  struct PendingCommit {
    proto::RootChanges changes;
    std::uint64_t snapshot_id = 0;  // That it needs.
    Values values;                  // Of a guest's commit, before its revert.
    Future<Result<CommitState>> result;
  };
  struct Reader {
    std::uint64_t snapshot_id = 0;
    Values values;
    std::unique_ptr<SnapshotReader> reader;
  };
  struct PendingRead {
    std::shared_ptr<Reader> source;
    BlockRange range;
    proto::Root root;
    Future<Result<std::vector<Extent>>> result;
  };

  BlockRange generate_range(std::uint64_t max_count) {
    return generate_skewed_range(blocks_, max_count);
  }

  // Returns zero if the chosen snapshot is that of a commit in progress.
  std::uint64_t choose_snapshot() {
    if (model_.snapshots.empty()) {
      return 0;
    }
    const auto index = static_cast<std::ptrdiff_t>(random_.generate_below(model_.snapshots.size()));
    const std::uint64_t id = std::next(model_.snapshots.begin(), index)->first;
    return id == guest_commit_.snapshot_id || id == root_commit_.snapshot_id ? 0 : id;
  }

  void run_random_operation() {
    const std::uint64_t choice = random_.generate_below(200);
    const std::uint64_t id = choose_snapshot();
    if (choice < 60) {
      const bool is_zero = random_.generate_bool(0.25);
      stage_range(generate_range(random_.generate_bool(0.3) ? 300 : 3), is_zero);
    } else if (choice < 105) {
      start_guest_commit(choice < 80 ? proto::RootChanges() : make_snapshot_change(++next_value_));
    } else if (choice < 110) {
      replace_holder(/*is_crash=*/choice < 108);
    } else if (choice < 114) {
      sweep_stripes();
    } else if (choice < 117) {
      simulator.run_for(2 * options.idle_interval);
    } else if (choice < 119) {
      finish_operations();
      verify_volume();
    } else if (choice < 125) {
      start_flattening(generate_range(200));
    } else if (choice < 126) {
      flatten_top_layer();
    } else if (choice < 140) {
      verify_volume_read(generate_range(random_.generate_bool(0.5) ? 300 : 2));
    } else if (id != 0) {
      run_snapshot_operation(choice - 140, id);
    }
  }

  void run_snapshot_operation(std::uint64_t choice, std::uint64_t id) {
    if (choice < 10) {
      start_changes(id, make_deletion(id));
    } else if (choice < 18) {
      start_changes(id, make_reference_change(id, random_.generate_below(2), choice < 14));
    } else if (choice < 25) {
      if (!model_.snapshots.at(id).is_hidden) {
        proto::RootChanges changes = make_revert(id, ++next_value_);
        if (choice < 20) {
          changes.add_added_snapshot_ids(++next_value_);
        }
        start_guest_commit(changes);
      }
    } else if (choice < 31 || readers_.empty()) {
      readers_.resize(std::min<std::size_t>(readers_.size(), 3));
      readers_.insert(readers_.begin(), std::make_shared<Reader>(Reader{
                                            id, model_.snapshots.at(id).values, *open_reader(id)}));
    } else if (choice < 37) {
      verify_diff(*random_.choose_element(readers_), id);
    } else {
      const std::shared_ptr<Reader> source = random_.choose_element(readers_);
      const BlockRange range = generate_range(random_.generate_bool(0.5) ? 300 : 2);
      reads_.push_back({source, range, source->reader->get_root(), source->reader->read(range)});
    }
  }

  void stage_range(BlockRange range, bool is_zero) {
    ++next_value_;
    std::fill_n(&model_.current[range.first - blocks_.first], range.count,
                is_zero ? next_value_ | kDiscardBit : next_value_);
    stage_extents({is_zero ? Extent{range} : create_extent(range, next_value_)});
  }

  void start_guest_commit(const proto::RootChanges& changes) {
    if (!guest_commit_.result.is_pending()) {
      guest_commit_ = {changes, changes.revert().snapshot_id(), model_.current,
                       start_commit(changes)};
      if (changes.has_revert()) {
        model_.current = model_.snapshots.at(guest_commit_.snapshot_id).values;
      }
    }
  }

  void apply_guest_commit(const PendingCommit& commit) {
    model_.apply_changes(commit.changes, commit.values, sequence);
    model_.committed = commit.changes.has_revert() ? model_.snapshots.at(commit.snapshot_id).values
                                                   : commit.values;
  }

  void start_changes(std::uint64_t snapshot_id, const proto::RootChanges& changes) {
    if (!root_commit_.result.is_pending()) {
      root_commit_ = {changes, snapshot_id, {}, get_volume().commit_changes(changes)};
    }
  }

  // A layer has runs of data, zeroed and unwritten blocks.
  static std::uint64_t get_layer_value(const proto::Root& root, bool is_legacy,
                                       std::uint64_t block) {
    if (block >= (is_legacy ? root.legacy_layer().block_count() : root.parent().block_count())) {
      return kUnwrittenValue;
    }
    const std::uint64_t phase = block / (is_legacy ? 5 : 7) % 4;
    return phase <= kZeroedValue ? phase : (is_legacy ? kLegacyValue : kParentValue);
  }

  void start_flattening(BlockRange range) {
    if (base_commit_.is_pending()) {
      return;
    }
    const proto::Root& root = get_volume().get_root();
    std::vector<Extent> extents;
    for (std::uint64_t block = range.first; block < range.get_end(); ++block) {
      const std::uint64_t value = get_layer_value(root, root.has_legacy_layer(), block);
      extents.push_back(value > kZeroedValue ? create_extent({block, 1}, value)
                                             : Extent{{block, 1}, {}, value == kUnwrittenValue});
    }
    base_commit_ = get_volume().commit_base_extents(std::move(extents));
  }

  void flatten_top_layer() {
    finish_operations();
    const std::vector<BlockRange> ranges =
        *run_operation(get_volume().find_inherited_ranges(blocks_));
    for (const BlockRange& range : ranges) {
      start_flattening(range);
      finish_operations();
    }
    proto::RootChanges changes;
    changes.set_removes_legacy_layer(true);
    changes.set_removes_parent(!get_volume().get_root().has_legacy_layer());
    start_changes(0, changes);
  }

  // Returns what a guest reads, given the value of the own layer and the lower layers of `root`.
  static std::uint64_t resolve_value(std::uint64_t value, std::uint64_t block,
                                     const proto::Root& root) {
    for (const bool is_legacy : {true, false}) {
      value = value == kUnwrittenValue ? get_layer_value(root, is_legacy, block) : value;
    }
    return value == kUnwrittenValue || value >= kDiscardBit ? kZeroedValue : value;
  }

  std::uint64_t get_expected_value(const Values& state, std::uint64_t block) const {
    return resolve_value(state[block - blocks_.first], block, first_root_);
  }

  void verify_values(const Values& values, BlockRange range, const proto::Root& root,
                     const Values& state) const {
    for (std::uint64_t block = range.first; block < range.get_end(); ++block) {
      ASSERT_EQ(resolve_value(values[block - range.first], block, root),
                get_expected_value(state, block))
          << "block=" << block;
    }
  }

  void verify_volume_read(BlockRange range) {
    if (guest_commit_.changes.has_revert()) {
      finish_operations();
    }
    const proto::Root root = get_volume().get_root();
    verify_values(read_values(range), range, root, model_.current);
  }

  void verify_diff(const Reader& source, std::uint64_t other_id) {
    const BlockRange range = generate_range(blocks_.count);
    const auto changed = run_operation(source.reader->find_changed_ranges(other_id, range));
    if (!changed.is_ok()) {
      verify_reader_error(source, changed.get_status());
      return;
    }
    const Values& other = model_.snapshots.at(other_id).values;
    const bool has_lower_layer = first_root_.has_parent() || first_root_.has_legacy_layer();
    for (std::uint64_t block = range.first; block < range.get_end(); ++block) {
      const bool is_different =
          get_expected_value(source.values, block) != get_expected_value(other, block);
      // A discard of a lower layer's zeroes may count as a change.
      if (is_different || !has_lower_layer ||
          source.values[block - blocks_.first] == other[block - blocks_.first]) {
        ASSERT_EQ(!clip_ranges(*changed, {block, 1}).empty(), is_different) << "block=" << block;
      }
    }
  }

  void verify_reader_error(const Reader& source, const Status& status) const {
    COUNT_PROBE("stripe_volume.test_read_deleted_snapshot");
    EXPECT_EQ(status.get_code(), ErrorCode::kNotFound) << status.get_message();
    EXPECT_TRUE(!model_.snapshots.contains(source.snapshot_id) ||
                source.snapshot_id == root_commit_.snapshot_id);
  }

  void verify_completed_operations() {
    for (; !reads_.empty() && reads_.front().result.is_ready(); reads_.pop_front()) {
      PendingRead& read = reads_.front();
      if (const Result<std::vector<Extent>> extents = read.result.take_value(); extents.is_ok()) {
        verify_values(decode_values(*extents, read.range), read.range, read.root,
                      read.source->values);
      } else {
        verify_reader_error(*read.source, extents.get_status());
      }
    }
    if (guest_commit_.result.is_ready()) {
      EXPECT_TRUE(guest_commit_.result.take_value().is_ok());
      apply_guest_commit(std::exchange(guest_commit_, {}));
    }
    if (root_commit_.result.is_ready()) {
      EXPECT_TRUE(root_commit_.result.take_value().is_ok());
      model_.apply_changes(std::exchange(root_commit_, {}).changes, {}, {});
    }
    if (base_commit_.is_ready()) {
      EXPECT_TRUE(std::exchange(base_commit_, {}).take_value().is_ok());
    }
  }

  void finish_operations() {
    ASSERT_TRUE(simulator.run_until([this] {
      verify_completed_operations();
      return reads_.empty() && !guest_commit_.result.is_pending() &&
             !root_commit_.result.is_pending() && !base_commit_.is_pending();
    }));
  }

  void replace_holder(bool is_crash) {
    PendingCommit guest_commit = std::exchange(guest_commit_, {});
    root_commit_.result = {};
    base_commit_ = {};
    if (is_crash) {
      guest_commit.result = {};
      holder.reset();
    }
    fenced_holders_.push_back(open_volume());
    fenced_commits_.push_back(std::move(guest_commit.result));
    if (!guest_commit.values.empty() &&
        get_volume().get_commit_state().destaged_sequence == sequence) {
      apply_guest_commit(guest_commit);
    }
    model_.current = model_.committed;
    // The result of the root changes is unknown, so they are repeated.
    start_changes(root_commit_.snapshot_id, proto::RootChanges(root_commit_.changes));
  }

  // The volume stores exactly the distinct blocks that its states read.
  void verify_released_volume(bool is_deleted) {
    fenced_commits_.clear();
    fenced_holders_.clear();
    release_without_runs();
    sweep_stripes();
    std::vector<std::set<std::uint64_t>> versions(blocks_.count);
    std::uint64_t live_bytes = 0;
    const auto add_state = [&](const Values& values, const Values& state) {
      verify_values(values, blocks_, *storage.root, state);
      for (std::size_t index = 0; index < values.size(); ++index) {
        live_bytes += values[index] > kZeroedValue && versions[index].insert(values[index]).second
                          ? kBlockSize
                          : 0;
      }
    };
    if (!is_deleted) {
      add_state(read_values(blocks_), model_.current);
    }
    const std::uint64_t volume_bytes = live_bytes;
    const proto::SnapshotCatalog catalog = get_catalog();
    ASSERT_EQ(catalog.snapshots_size(), std::ssize(model_.snapshots));
    std::size_t reference_count = 0;
    for (const auto& snapshot : catalog.snapshots()) {
      const Model::Snapshot& expected = model_.snapshots.at(snapshot.id());
      EXPECT_EQ(snapshot.is_hidden(), expected.is_hidden);
      EXPECT_EQ(Sequence{snapshot.sequence()}, expected.sequence);
      reference_count += expected.owner_ids.size();
      add_state(read_snapshot(snapshot.id(), blocks_), expected.values);
    }
    const CheckReport report = verify_volume({.is_released = true});
    EXPECT_EQ(report.reference_count, reference_count);
    for (const VolumeUsage& usage : {report.usage, get_volume().get_usage()}) {
      EXPECT_EQ(usage.raw_bytes, storage.raw_bytes);
      EXPECT_EQ(usage.live_bytes, live_bytes);
      EXPECT_EQ(usage.snapshot_bytes, live_bytes - volume_bytes);
    }
  }

  RandomSource& random_;
  const BlockRange blocks_;
  proto::Root first_root_;
  Model model_;
  std::uint64_t next_value_ = kParentValue;
  std::vector<std::unique_ptr<Holder>> fenced_holders_;
  std::vector<Future<Result<CommitState>>> fenced_commits_;
  PendingCommit guest_commit_;
  PendingCommit root_commit_;
  Future<Result<CommitState>> base_commit_;
  std::vector<std::shared_ptr<Reader>> readers_;
  std::list<PendingRead> reads_;
};

TEST(SnapshotModelTest, EveryStateMatchesTheModelUnderFaults) {
  const std::uint64_t first_seed = read_environment_integer("TWINBLK_FIRST_SEED", 1);
  const std::uint64_t seed_count = read_environment_integer("TWINBLK_SEED_COUNT", 48);
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    SnapshotModelRun run(seed);
    if (seed % 16 == 0) {
      run.take_many_snapshots();
    }
    run.run_operations();
  }
  for (const char* event :
       {"collection", "commit_during_checkpoint", "continued_leaf", "snapshot_reader_reloaded_root",
        "test_read_deleted_snapshot", "checkpoint_with_runs"}) {
    EXPECT_GT(get_probe_count(event), 0U) << event;
  }
}

}  // namespace
}  // namespace twinblk::stripe
