#pragma once

#include <absl/container/btree_set.h>

#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <limits>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/buffer.h"
#include "metadata/metadata_store.h"
#include "proto/restore.pb.h"

namespace twinblk {

// Every key of the metadata at one revision, and the latest deletions. It performs no I/O. Copies
// share the entries, which are immutable.
class MetadataReplica {
 public:
  using SharedEntry = std::shared_ptr<const KeyValue>;
  struct KeyOrder {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    static std::string_view get_key(std::string_view key) { return key; }
    static std::string_view get_key(const SharedEntry& entry) { return entry->key; }
    bool operator()(const auto& first, const auto& second) const {
      return get_key(first) < get_key(second);
    }
  };
  using EntrySet = absl::btree_set<SharedEntry, KeyOrder>;

  // Changes must arrive in revision order, except for the entries of one snapshot.
  void apply_entry(KeyValue entry);
  void apply_snapshot(const proto::MetadataSnapshot& snapshot);
  // Divides the destruction of a large replica. Afterwards only get_key_count() may be used.
  void release_entries(std::size_t max_count);

  const EntrySet& get_entries() const { return entries_; }
  // A missing key gives an entry without a value, and revision zero.
  KeyValue find_entry(const std::string& key) const;
  Revision find_revision(std::string_view key) const;
  std::vector<KeyValue> list_entries(const std::string& prefix) const;
  // The first `max_count` of them whose keys are above `after_key`.
  std::vector<KeyValue> list_entries(std::string_view prefix, const std::string& after_key,
                                     std::size_t max_count) const;
  std::size_t get_key_count() const { return entries_.size(); }
  // An upper bound for the encoded size of all entries in a snapshot.
  std::size_t get_max_encoded_bytes() const;
  // The key count that apply_snapshot() would result in.
  std::size_t count_keys_after(const proto::MetadataSnapshot& snapshot) const;

  // Returns the latest state of each key with one of `prefixes` that changed after `revision`, in
  // revision order. It lacks the deletions through get_dropped_revision(), and the keys that
  // changed after `last_revision`.
  std::vector<KeyValue> list_changes(std::initializer_list<std::string_view> prefixes,
                                     Revision revision,
                                     Revision last_revision = kMaxRevision) const;
  Revision get_last_revision() const;  // Of the latest change.
  Revision get_dropped_revision() const { return dropped_revision_; }
  // A `revision` of zero gives a complete snapshot.
  proto::MetadataSnapshot make_snapshot(const proto::MetadataPosition& position, Revision revision,
                                        Revision last_revision = kMaxRevision) const;
  // The start of that snapshot: whole revisions, until they exceed 1 MiB.
  proto::MetadataSnapshot make_page(const proto::MetadataPosition& position,
                                    Revision revision) const;

 private:
  static constexpr Revision kMaxRevision = std::numeric_limits<Revision>::max();
  using ChangeKey = std::pair<Revision, std::string>;

  EntrySet entries_;
  absl::btree_set<std::pair<Revision, const KeyValue*>> writes_;  // One for each entry.
  std::size_t entry_bytes_ = 0;                                   // Of the keys and values.
  std::set<ChangeKey> deletions_;
  Revision dropped_revision_ = 0;
};

// Returns false, and changes nothing, unless `page` follows the last one in `pages`. A key that
// changed between two pages then has two entries, of which the later one counts.
bool append_page(proto::MetadataSnapshot& pages, const proto::MetadataSnapshot& page);

proto::MetadataEntry encode_entry(KeyValue entry);
KeyValue decode_entry(const proto::MetadataEntry& entry);

BufferList encode_payload(const google::protobuf::MessageLite& message);
bool decode_payload(const BufferList& payload, google::protobuf::MessageLite& message);

// Builds one checksummed frame of a backup or journal file. Its body is the merge of the messages.
class FileFrameBuilder {
 public:
  explicit FileFrameBuilder(std::size_t reserved_bytes = 0);

  void append_message(const google::protobuf::MessageLite& message);
  std::size_t get_size_bytes() const { return frame_.size(); }
  std::string take_frame();

 private:
  std::string frame_;
};

// Appends a checksummed frame with one message.
void append_file_frame(std::string& contents, const google::protobuf::MessageLite& message);
// Removes the first frame from `contents`. Fails if it is incomplete, damaged or of another
// version.
Status take_file_frame(std::string_view& contents, google::protobuf::MessageLite& message);

}  // namespace twinblk
