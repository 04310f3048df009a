#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "backend/api/committing_volume.h"
#include "host/volume/lease_scope.h"

namespace twinblk {

// Copies a volume's topmost lower layer into its own map, and then removes that layer: a legacy
// layer always, and the parent chain if the record says so. The map itself shows what remains to be
// copied, so any later lease holder continues the work.
class FlattenJob {
 public:
  // The references outlive it, and `root` follows the commits. `on_parent_removed` is called
  // before the managers learn that the root has no parent, whose blocks they may then free.
  FlattenJob(LeaseScope& scope, CommittingVolume& volume, const RootState& root,
             std::function<void()> on_parent_removed);

  bool has_work() const;
  void fill_report(proto::VolumeReport& report) const;

 private:
  // One pass over a layer.
  struct Pass {
    std::unique_ptr<BackendVolume> source;
    bool is_legacy_layer = false;
    // Of an image. Its blocks are copied in the order of its object, so that chunks become free one
    // by one. The block indexes below are those of that object.
    std::string stripe_exponents;
    std::vector<Extent> extents;  // Read, but not yet written.
    std::uint64_t buffered_block_count = 0;
    std::uint64_t copied_end = 0;               // No earlier block needs the layer.
    std::uint64_t written_end = 0;              // The same, except for unreadable_ranges.
    std::vector<BlockRange> unreadable_ranges;  // Only of a legacy layer.
    std::uint64_t unreported_block_count = 0;
    std::uint64_t first_unreadable_block = std::numeric_limits<std::uint64_t>::max();
    Status read_error;
  };

  bool is_record_outdated() const;
  Future<> flatten_continuously();
  Future<Status> flatten_layer();
  // Returns the ranges to read, and adds the window's zeroed ranges to `pass`.
  Future<Result<std::vector<BlockRange>>> plan_reads(Pass& pass, BlockRange window);
  Future<Status> copy_window(Pass& pass, BlockRange window);
  // Skips unreadable blocks, and records the first.
  Future<Status> read_range(Pass& pass, BlockRange range);
  void add_extent(Pass& pass, Extent extent) const;
  // With the root's key, if it has one.
  Future<Status> encrypt_plaintext_extents(std::vector<Extent>& extents);
  // Requires that everything before `end_block` of the object was read.
  Future<Status> write_extents(Pass& pass, std::uint64_t end_block);
  Future<> report_progress(Pass& pass);
  Future<> update_record(RootState root, std::uint64_t converted_block_count,
                         std::optional<proto::ConversionPass> pass);

  LeaseScope& scope_;
  CommittingVolume& volume_;
  const RootState& root_;
  std::function<void()> on_parent_removed_;
  std::uint64_t remaining_block_count_ = 0;
  Status status_;  // Of the last pass.
  Future<> task_;
};

}  // namespace twinblk
