#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <map>
#include <vector>

#include "log/log_format.h"
#include "log/segment_table.h"
#include "log/write_log.h"

namespace twinblk::log_internal {

// The durable records and trim points. It keeps the live cost of `segments` current. Its memory
// depends on the number of records, not on their sequence numbers or sizes.
class RecordIndex {
 public:
  explicit RecordIndex(SegmentTable& segments) : segments_(segments) {}

  // Valid until the next modification.
  const RecordSlot* find_slot(const RecordKey& key) const;
  bool is_damaged(const RecordKey& key) const;
  Sequence get_trim_sequence(VolumeId volume_id) const;
  std::uint64_t get_cost_bytes(VolumeId volume_id) const;
  std::uint64_t get_total_cost_bytes() const { return total_cost_bytes_; }
  std::uint64_t get_volume_count() const { return volumes_.size(); }

  std::vector<VolumeId> list_volumes() const;
  std::vector<FragmentContents> list_fragments(VolumeId volume_id) const;
  // The time is proportional to the size of the whole index.
  std::vector<LogEntry> list_records(const SegmentIdentity& segment) const;

  // Returns false if the key is present. Ignores a record at or below the trim point.
  bool insert_record(const LogEntry& entry);
  // These require that the key is present.
  void replace_record(const LogEntry& entry);
  void mark_damaged(const RecordKey& key);

  void trim_volume(VolumeId volume_id, Sequence sequence);
  void discard_records(VolumeId volume_id, Epoch epoch, Sequence last_kept);
  void remove_volume(VolumeId volume_id);

 private:
  using SlotMap = absl::btree_map<Sequence, RecordSlot>;

  struct Fragment {
    SlotMap slots;
    absl::btree_map<Sequence, Sequence> ranges;  // From the last sequence to the first.
    absl::btree_set<Sequence> damaged;
  };
  struct Volume {
    Sequence trim_sequence{};
    std::uint64_t cost_bytes = 0;
    std::map<Epoch, Fragment> fragments;
  };

  static void add_to_ranges(Fragment& fragment, Sequence sequence);
  const Fragment* find_fragment(const RecordKey& key) const;
  void add_cost(Volume& volume, const RecordSlot& slot);
  void remove_cost(Volume& volume, const RecordSlot& slot);
  void erase_slots(Volume& volume, SlotMap& slots, SlotMap::iterator begin, SlotMap::iterator end);

  SegmentTable& segments_;
  std::map<VolumeId, Volume> volumes_;
  std::uint64_t total_cost_bytes_ = 0;
};

}  // namespace twinblk::log_internal
