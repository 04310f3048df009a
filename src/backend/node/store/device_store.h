#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <memory>
#include <optional>
#include <vector>

#include "backend/node/common/monitored_device.h"
#include "backend/node/common/space_reclaimer.h"
#include "backend/node/store/metadata_committer.h"
#include "backend/node/store/space_policy.h"
#include "io/device/startup_device.h"
#include "proto/stripe_placement.pb.h"
#include "qos/background_pacer.h"

namespace twinblk::stripe {

// The DriveStore on a Device; see docs/reference/formats/stripe-drive.md. It must outlive its
// Futures. Destruction at any moment is as safe as a crash. A failed drive still serves reads.
class DeviceStore final : public DriveStore {
 public:
  // Loads the drive, or formats a device that starts with zeroes. The arguments outlive the result.
  static Future<Result<std::unique_ptr<DeviceStore>>> open_store(EventLoop& loop, Device& device);
  // Formats a device whose `excluded_pages` hold other data. They must not include the first two
  // pages, which it overwrites last. The drive has `records` from its creation on.
  static Future<Result<std::unique_ptr<DeviceStore>>> format_store(
      EventLoop& loop, Device& device, std::vector<BlockRange> excluded_pages,
      DriveState::Records records);

  DriveId get_drive_id() const override { return committer_->get_superblock().drive_id; }
  std::uint64_t get_session_id() const override { return session_id_; }
  Status get_failure() const override { return committer_->get_failure(); }

  // Fails with kCorruption if `checksums` do not match, and with kAlreadyExists if the drive has
  // another unit of the stripe or one with other contents.
  Future<Status> write_unit(UnitDescriptor unit, BufferList pages, BlockChecksums checksums,
                            SpaceClass space_class, TimePoint deadline) override;
  // Writes the pages from `first_page` on. The part that ends the unit stores it, as write_unit()
  // does. Until then the unit is absent, and its pages are freed if no part arrives for some
  // seconds. Fails with kFailedPrecondition unless exactly the earlier pages were written.
  Future<Status> write_unit_part(UnitDescriptor unit, std::uint32_t first_page, BufferList pages,
                                 BlockChecksums checksums, SpaceClass space_class,
                                 TimePoint deadline);
  // A unit that was written to a fragmented drive may need several operations for several pages.
  Future<Result<Buffer>> read_pages(StripeId stripe_id, std::uint32_t first_page,
                                    std::uint32_t page_count, TimePoint deadline) override;
  Future<Result<BlockData>> read_unit(StripeId stripe_id, TimePoint deadline) override;
  Future<Status> delete_units(std::vector<StripeId> stripe_ids) override;

  std::optional<UnitDescriptor> find_unit(const StripeId& stripe_id) const override;
  std::vector<UnitDescriptor> list_units(const StripeId& after,
                                         std::size_t max_count) const override;
  std::vector<UnitDescriptor> list_group_units(GroupId group_id, const StripeId& after,
                                               std::size_t max_count) const override;
  const std::map<GroupId, GroupSummary>& get_group_summaries() const override {
    return get_index().get_group_summaries();
  }
  std::uint64_t get_group_version(GroupId group_id) const override;
  bool was_recently_deleted(const StripeId& stripe_id) const override {
    return recent_deletions_[0].contains(stripe_id) || recent_deletions_[1].contains(stripe_id);
  }
  void record_recent_deletion(const StripeId& stripe_id);
  qos::BackgroundPacer& get_background_pacer() override { return background_pacer_; }

  // New keys may use seven eighths of the records' space, so that the existing ones can change.
  // Updates that erase as much as they add are never refused.
  Future<Status> write_records(RecordUpdates updates) override;
  bool has_space_for_new_root() const override {
    return get_state().get_record_bytes() + pending_record_bytes_ <
           committer_->get_max_record_bytes() * 3 / 4;
  }
  const DriveState::Records& get_records() const override { return get_state().get_records(); }

  // Durably gives the excluded pages among `pages` to the store.
  Future<Status> release_pages(BlockRange pages);
  // Rewrites the metadata in the background, which repairs its latent errors.
  void request_metadata_rewrite() { committer_->request_rewrite(); }

  const DriveState& get_state() const { return committer_->get_state(); }
  const UnitIndex& get_index() const { return get_state().get_units(); }
  qos::DeviceScheduler& get_scheduler() { return scheduler_; }
  std::uint64_t get_available_bytes() const override;
  // True while a write waits for the full file system of a sparse file.
  bool is_waiting_for_space() const { return waiting_device_.is_waiting(); }
  // Sets the identity, error, space and load.
  void fill_status(proto::DriveStatus& status);
  void fill_space(proto::DriveStatus& status) const;

 private:
  struct UnitReaders {
    std::uint64_t reader_count = 0;
    std::uint64_t removal_count = 0;
  };
  // A unit whose last part is not written yet.
  struct PartialUnit {
    StoredUnit unit;
    BlockChecksums checksums;  // Of the accepted parts.
    TimePoint expiry;
    std::size_t write_count = 0;  // In progress.
    Status status;
    Future<> expiration;
  };
  using PartialUnits = absl::node_hash_map<StripeId, PartialUnit>;

  DeviceStore(EventLoop& loop, Device& device);

  void create_committer(const DriveSuperblock& superblock);
  Future<Status> load_or_format_drive();
  Future<Status> format_drive(std::string operations);
  Future<Status> load_drive(DriveSuperblock superblock);
  Future<Status> delete_torn_units(std::vector<StripeId> stripe_ids);
  void finish_startup(PageAllocator allocator);
  void apply_effects(const OperationEffects& effects);
  void free_extent(BlockRange extent);
  DriveSpace get_space() const;

  // Keeps the operation running when the returned Future is destroyed.
  Future<Status> detach_operation(Future<Status> operation);
  Future<Status> store_unit(StoredUnit unit, BufferList pages, SpaceClass space_class,
                            TimePoint deadline);
  Status allocate_unit(StoredUnit& unit, SpaceClass space_class);
  // Ends what allocate_unit() began. It frees the unit's pages unless `write_status` is ok.
  Future<Status> commit_unit(StoredUnit unit, Status write_status);
  Future<Status> store_part(PartialUnit& partial, BlockRange range, BufferList pages,
                            TimePoint deadline);
  Future<> expire_partial_unit(PartialUnit& partial);
  Future<> free_partial_unit(PartialUnits::node_type entry);
  Future<Status> write_extents(Extents extents, BufferList pages, TimePoint deadline);
  Future<Result<Buffer>> read_extents(Extents extents, TimePoint deadline);
  Future<Result<BlockData>> verify_unit(StoredUnit unit, TimePoint deadline);
  Future<Status> commit_deletions(std::vector<StripeId> stripe_ids);
  Future<Status> commit_records(std::string operations, std::uint64_t growth_bytes);

  EventLoop& loop_;
  Device& device_;
  std::uint64_t session_id_;
  StartupDevice startup_device_;
  storage::MonitoredDevice monitored_device_;
  qos::DeviceScheduler scheduler_;
  qos::BackgroundPacer background_pacer_;
  storage::SpaceWaitingDevice waiting_device_;
  storage::SpaceReclaimer reclaimer_;
  PageAllocator allocator_;
  SpacePolicy space_policy_;
  std::uint64_t stored_repair_count_ = 0;
  std::uint64_t data_page_count_ = 0;
  // Of the updates that are admitted and not yet durable.
  std::uint64_t unwritten_page_count_ = 0;
  std::uint64_t pending_index_bytes_ = 0;
  std::uint64_t pending_record_bytes_ = 0;
  std::uint64_t uncommitted_cost_ = 0;
  absl::flat_hash_set<StripeId> pending_units_;
  PartialUnits partial_units_;
  Condition unit_completed_;
  std::array<absl::flat_hash_set<StripeId>, 2> recent_deletions_;  // The newer set is first.
  // A read whose unit is removed meanwhile may see another volume's pages, and starts again.
  absl::node_hash_map<StripeId, UnitReaders> readers_;
  std::optional<MetadataCommitter> committer_;
  TaskSet tasks_;
};

}  // namespace twinblk::stripe
