#pragma once

#include <vector>

#include "backend/api/committing_volume.h"
#include "base/interval_map.h"
#include "host/destage/destager.h"

namespace twinblk {

// Destages to the stripe backend. Each commit takes a span of the oldest records, and writes the
// last version within that span of each of their blocks, in address order. So a root describes the
// volume exactly as of its destaged sequence (B3). journal/decisions/stripe-destage.md has the
// reasons.
class CommitDestager final : public Destager {
 public:
  // `volume` is the lowest layer of the backend of `contents`, and has acquired `root`.
  CommitDestager(LeaseScope& scope, VolumeContents& contents, VolumeStatistics& statistics,
                 Callbacks callbacks, CommittingVolume& volume, RootState root);

  void adjust_usage(DirtyUsage& usage) const override;

 private:
  struct SpanEntry {
    std::uint32_t first_block = 0;
    Sequence sequence{};
  };
  using Span = IntervalMap<SpanEntry>;
  // Of the commit in progress.
  struct Progress {
    Sequence start{};
    Sequence end{};
    std::uint64_t block_count = 0;
    double staged_fraction = 0;
  };

  void handle_throttling() override { update_credit(); }
  void update_credit();
  Future<> destage_continuously();
  Future<> follow_root();
  void apply_root(const RootState& root);
  bool is_commit_urgent();
  Sequence find_span_end() const;
  Future<Status> commit_span(Sequence end);
  Future<Result<RootState>> commit_with_snapshots(Sequence end);
  // Removes the extents of the next round from the front of `span`.
  std::vector<DirtyExtent> take_round(Span& span) const;
  Future<Result<std::vector<Extent>>> read_round(std::vector<DirtyExtent> extents);
  std::uint64_t count_data_blocks(const DirtyExtent& extent) const;

  CommittingVolume& volume_;
  RootState root_;
  // Admission counts the records through this one as freed. It advances with a commit's stripes.
  Sequence credited_sequence_{};
  Progress progress_;
  Future<> root_updates_;
  Future<> task_;
};

}  // namespace twinblk
