#pragma once

// What a drive's metadata log describes, and the operations that the log consists of.

#include <boost/icl/interval_set.hpp>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "backend/node/store/unit_index.h"

namespace twinblk::stripe {

// These append one operation to `output`.
void encode_new_unit(const StoredUnit& unit, std::string& output);
void encode_unit_deletion(const StripeId& stripe_id, std::string& output);
void encode_unit_damage(const StoredUnit& unit, bool is_damaged, std::string& output);
void encode_record_update(std::string_view key, const std::optional<std::string>& value,
                          std::string& output);
void encode_page_exclusion(BlockRange pages, std::string& output);
void encode_page_release(BlockRange pages, std::string& output);

// The bytes of a checkpoint that describe these.
std::uint64_t count_unit_bytes(std::uint64_t unit_count, std::uint64_t extent_count);
std::uint64_t count_record_bytes(std::string_view key, std::string_view value);

struct OperationEffects {
  std::vector<StripeId> new_units;
  std::vector<StripeId> removed_units;  // Includes the replaced ones.
  std::vector<BlockRange> freed_extents;
};

// A checkpoint is a scan that repeats the whole state as operations, a slice at a time, between the
// updates. So the operations since its start reproduce the state, and the earlier ones are
// obsolete.
class DriveState {
 public:
  using Records = std::map<std::string, std::string, std::less<>>;

  explicit DriveState(std::uint64_t page_count) : page_count_(page_count) {}

  const UnitIndex& get_units() const { return units_; }
  const Records& get_records() const { return records_; }
  // The pages that hold other data than this store's.
  std::uint64_t get_excluded_page_count() const { return boost::icl::length(excluded_pages_); }
  bool is_page_excluded(std::uint64_t page) const {
    return boost::icl::contains(excluded_pages_, page);
  }
  std::uint64_t get_page_count() const { return page_count_; }
  // The checkpoint's bytes for units and excluded pages, and for records.
  std::uint64_t get_index_bytes() const;
  std::uint64_t get_record_bytes() const { return record_bytes_; }

  // See UnitIndex.
  void index_groups() { units_.index_groups(); }
  // After kCorruption the state is unusable.
  Status apply_operations(std::string_view operations, OperationEffects& effects);
  // Returns the pages that are neither in the state nor in `metadata_extents`. Fails with
  // kCorruption if a page has two uses.
  Result<PageAllocator> find_free_pages(std::vector<BlockRange> metadata_extents) const;

  void start_checkpoint() { cursor_ = {.section = Section::kExcludedPages}; }
  bool is_checkpoint_complete() const { return cursor_.section == Section::kEnd; }
  // Returns the next operations of the checkpoint: at least `min_bytes`, unless it ends.
  std::string take_checkpoint_slice(std::uint64_t min_bytes);

 private:
  using PageSet = boost::icl::interval_set<std::uint64_t>;

  // The numeric values are part of the disk format.
  enum class Section : std::uint8_t { kExcludedPages = 0, kRecords = 1, kUnits = 2, kEnd = 3 };
  // The last item of each section that the checkpoint has written.
  struct Cursor {
    Section section = Section::kEnd;
    std::uint64_t page = 0;
    std::string key;
    StripeId stripe_id;
  };

  // These consume one operation, and return false if it is malformed.
  bool apply_operation(std::span<const std::byte>& input, OperationEffects& effects);
  bool apply_unit(std::span<const std::byte>& input, bool is_new, OperationEffects& effects);
  bool apply_deletion(std::span<const std::byte>& input, OperationEffects& effects);
  bool apply_damage(std::span<const std::byte>& input);
  bool apply_record(std::span<const std::byte>& input, bool has_value);
  bool apply_pages(std::span<const std::byte>& input, bool is_release, OperationEffects& effects);
  bool apply_cursor(std::span<const std::byte>& input);
  // Returns true if the cursor's section has no further item.
  bool append_section(std::uint64_t min_bytes, std::string& output);

  std::uint64_t page_count_;
  UnitIndex units_;
  Records records_;
  PageSet excluded_pages_;
  std::uint64_t record_bytes_ = 0;
  Cursor cursor_;
};

}  // namespace twinblk::stripe
