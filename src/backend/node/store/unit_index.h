#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "backend/api/drive_store.h"
#include "backend/node/store/page_allocator.h"

namespace twinblk::stripe {

inline constexpr std::uint64_t kMaxDrivePageCount = std::uint64_t{1} << 40;
inline constexpr std::uint32_t kMaxUnitIndex = 255;

// Checks the limits of the index's fields.
Status validate_descriptor(const UnitDescriptor& unit);

struct StoredUnit {
  UnitDescriptor descriptor;
  std::uint32_t digest = 0;  // See compute_unit_digest().
  Extents extents;

  bool operator==(const StoredUnit&) const = default;
};

// A drive's units in memory, ordered by stripe id. A unit takes 24 bytes in its writer's tree and
// 16 in its group's, plus the trees' unused slots.
class UnitIndex {
 public:
  // It must not modify the index. Returning false ends the iteration.
  using Visitor = absl::FunctionRef<bool(const StoredUnit&)>;

  UnitIndex() = default;
  UnitIndex(const UnitIndex&) = delete;
  UnitIndex& operator=(const UnitIndex&) = delete;

  std::uint64_t get_unit_count() const { return unit_count_; }
  std::uint64_t get_extent_count() const { return extent_count_; }
  std::uint64_t get_page_count() const { return page_count_; }
  const std::map<GroupId, GroupSummary>& get_group_summaries() const { return summaries_; }

  std::optional<StoredUnit> find_unit(const StripeId& stripe_id) const;
  // Returns the last stripe of the writer of `stripe_id`, which must have a unit.
  StripeId get_last_of_writer(StripeId stripe_id) const;
  // These return the unit that they remove, if any. `unit` must be valid.
  std::optional<StoredUnit> insert_unit(const StoredUnit& unit);
  std::optional<StoredUnit> erase_unit(const StripeId& stripe_id);

  // Call it once, after loading. One sorted pass is much faster than the log's random insertions.
  void index_groups();

  void visit_units(const StripeId& after, Visitor visitor) const;
  // Requires index_groups().
  void visit_group_units(GroupId group_id, const StripeId& after, Visitor visitor) const;

 private:
  using WriterKey = std::tuple<VolumeId, Epoch, WriterId>;

  struct Entry {
    std::uint64_t first_page : 40;
    std::uint64_t group_slot : 24;
    std::uint64_t digest : 32;
    std::uint64_t unit_page_count : 11;
    std::uint64_t stripe_page_count : 11;
    std::uint64_t unit_index : 8;
    std::uint64_t is_damaged : 1;
    std::uint64_t is_fragmented : 1;  // Its extents are in fragmented_units_.
  };
  static_assert(sizeof(Entry) == 16 && kMaxStripePageCount < 1U << 11);

  using Writers = std::map<WriterKey, absl::btree_map<std::uint64_t, Entry>>;

  struct Member {
    const WriterKey* writer;
    std::uint64_t counter;

    bool operator<(const Member& other) const {
      return writer == other.writer
                 ? counter < other.counter
                 : std::tie(*writer, counter) < std::tie(*other.writer, other.counter);
    }
  };
  struct Group {
    GroupId id{};
    GroupSummary* summary = nullptr;
    absl::btree_set<Member> members;
  };

  static WriterKey get_writer_key(const StripeId& id) {
    return {id.volume_id, id.epoch, id.writer_id};
  }
  StoredUnit decode_entry(const WriterKey& writer, std::uint64_t counter, Entry entry) const;
  std::uint32_t find_or_add_group(GroupId group_id);
  void update_totals(const StoredUnit& unit, GroupSummary& summary, bool is_added);
  void remove_from_group(std::uint32_t slot, Member member);

  Writers writers_;
  absl::flat_hash_map<WriterKey, Writers::iterator> writer_positions_;  // Saves cache misses.
  bool are_groups_indexed_ = false;
  absl::flat_hash_map<StripeId, Extents> fragmented_units_;
  std::deque<Group> groups_;  // By slot.
  absl::flat_hash_map<GroupId, std::uint32_t> group_slots_;
  std::vector<std::uint32_t> free_group_slots_;
  std::uint64_t unit_count_ = 0;
  std::uint64_t extent_count_ = 0;
  std::uint64_t page_count_ = 0;
  std::map<GroupId, GroupSummary> summaries_;
};

}  // namespace twinblk::stripe
