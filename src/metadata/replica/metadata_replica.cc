#include "metadata/replica/metadata_replica.h"

#include <algorithm>
#include <boost/endian/buffers.hpp>
#include <cstring>
#include <ranges>
#include <span>
#include <tuple>

#include "base/checksum.h"
#include "base/types.h"

namespace twinblk {
namespace {

constexpr std::size_t kMaxDeletionCount = 16384;
constexpr std::size_t kPageBytes = kMiB;
// The tags, lengths and revision of an encoded entry.
constexpr std::size_t kMaxEntryOverheadBytes = 24;
constexpr std::uint32_t kFrameMagic = 0x444d4254;  // "TBMD"
constexpr std::uint32_t kFrameVersion = 1;

struct FrameHeader {
  boost::endian::little_uint32_buf_t magic;
  boost::endian::little_uint32_buf_t version;
  boost::endian::little_uint32_buf_t body_bytes;
  boost::endian::little_uint32_buf_t checksum;
};

std::size_t get_entry_bytes(const KeyValue& entry) {
  return entry.key.size() + (entry.value ? entry.value->size() : 0);
}

}  // namespace

void MetadataReplica::apply_entry(KeyValue entry) {
  // A listing arrives in key order, and needs no search.
  auto next = entries_.empty() || (*entries_.rbegin())->key < entry.key
                  ? entries_.end()
                  : entries_.lower_bound(std::string_view(entry.key));
  if (next != entries_.end() && (*next)->key == entry.key) {
    writes_.erase({(*next)->revision, next->get()});
    entry_bytes_ -= get_entry_bytes(**next);
    next = entries_.erase(next);
  }
  if (entry.value) {
    SharedEntry stored = std::make_shared<const KeyValue>(std::move(entry));
    writes_.emplace(stored->revision, stored.get());
    entry_bytes_ += get_entry_bytes(*stored);
    entries_.insert(next, std::move(stored));
    return;
  }
  deletions_.emplace(entry.revision, std::move(entry.key));
  if (deletions_.size() > kMaxDeletionCount) {
    dropped_revision_ = deletions_.begin()->first;
    deletions_.erase(deletions_.begin());
  }
}

void MetadataReplica::apply_snapshot(const proto::MetadataSnapshot& snapshot) {
  if (snapshot.is_complete()) {
    *this = {};
  }
  for (const proto::MetadataEntry& entry : snapshot.entries()) {
    apply_entry(decode_entry(entry));
  }
}

void MetadataReplica::release_entries(std::size_t max_count) {
  writes_.clear();
  const auto count = static_cast<std::ptrdiff_t>(std::min(max_count, entries_.size()));
  entries_.erase(entries_.begin(), std::next(entries_.begin(), count));
}

std::size_t MetadataReplica::get_max_encoded_bytes() const {
  return entry_bytes_ + entries_.size() * kMaxEntryOverheadBytes;
}

std::size_t MetadataReplica::count_keys_after(const proto::MetadataSnapshot& snapshot) const {
  std::size_t key_count = snapshot.is_complete() ? 0 : entries_.size();
  std::set<std::string_view> counted_keys;
  for (const proto::MetadataEntry& entry : std::views::reverse(snapshot.entries())) {
    if (counted_keys.insert(entry.key()).second) {
      key_count += entry.has_value() ? 1 : 0;
      key_count -=
          !snapshot.is_complete() && entries_.contains(std::string_view(entry.key())) ? 1 : 0;
    }
  }
  return key_count;
}

KeyValue MetadataReplica::find_entry(const std::string& key) const {
  const auto entry = entries_.find(std::string_view(key));
  return entry == entries_.end() ? KeyValue{.key = key} : **entry;
}

Revision MetadataReplica::find_revision(std::string_view key) const {
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? 0 : (*entry)->revision;
}

std::vector<KeyValue> MetadataReplica::list_entries(const std::string& prefix) const {
  return list_entries(prefix, "", SIZE_MAX);
}

std::vector<KeyValue> MetadataReplica::list_entries(std::string_view prefix,
                                                    const std::string& after_key,
                                                    std::size_t max_count) const {
  std::vector<KeyValue> entries;
  for (auto entry = after_key < prefix ? entries_.lower_bound(prefix)
                                       : entries_.upper_bound(std::string_view(after_key));
       entry != entries_.end() && (*entry)->key.starts_with(prefix) && entries.size() < max_count;
       ++entry) {
    entries.push_back(**entry);
  }
  return entries;
}

std::vector<KeyValue> MetadataReplica::list_changes(
    std::initializer_list<std::string_view> prefixes, Revision revision,
    Revision last_revision) const {
  const auto is_selected = [prefixes](std::string_view key) {
    return std::ranges::any_of(prefixes, [key](auto prefix) { return key.starts_with(prefix); });
  };
  std::vector<KeyValue> changes;
  for (auto change = deletions_.lower_bound({revision + 1, ""});
       change != deletions_.end() && change->first <= last_revision; ++change) {
    if (is_selected(change->second) && !entries_.contains(std::string_view(change->second))) {
      changes.push_back({change->second, std::nullopt, change->first});
    }
  }
  for (auto change = writes_.lower_bound({revision + 1, nullptr});
       change != writes_.end() && change->first <= last_revision; ++change) {
    if (is_selected(change->second->key)) {
      changes.push_back(*change->second);
    }
  }
  std::ranges::sort(changes, {},
                    [](const KeyValue& change) { return std::tie(change.revision, change.key); });
  return changes;
}

Revision MetadataReplica::get_last_revision() const {
  return std::max(writes_.empty() ? 0 : writes_.rbegin()->first,
                  deletions_.empty() ? 0 : deletions_.rbegin()->first);
}

proto::MetadataSnapshot MetadataReplica::make_snapshot(const proto::MetadataPosition& position,
                                                       Revision revision,
                                                       Revision last_revision) const {
  proto::MetadataSnapshot snapshot;
  *snapshot.mutable_position() = position;
  snapshot.set_is_complete(revision == 0);
  snapshot.set_start_revision(revision);
  snapshot.set_next_revision(last_revision == kMaxRevision ? 0 : last_revision);
  for (KeyValue& change : list_changes({""}, revision, last_revision)) {
    if (change.value || revision != 0) {
      *snapshot.add_entries() = encode_entry(std::move(change));
    }
  }
  return snapshot;
}

proto::MetadataSnapshot MetadataReplica::make_page(const proto::MetadataPosition& position,
                                                   Revision revision) const {
  std::size_t size_bytes = 0;
  Revision last_revision = revision;
  for (auto change = writes_.lower_bound({revision + 1, nullptr}); change != writes_.end();
       ++change) {
    if (size_bytes >= kPageBytes && change->first > last_revision) {
      return make_snapshot(position, revision, last_revision);
    }
    last_revision = change->first;
    size_bytes += get_entry_bytes(*change->second);
  }
  return make_snapshot(position, revision);
}

bool append_page(proto::MetadataSnapshot& pages, const proto::MetadataSnapshot& page) {
  // An earlier page omits the keys that changed again before its position.
  if (pages.next_revision() == 0 || page.start_revision() != pages.next_revision() ||
      page.position().revision() < pages.position().revision()) {
    return false;
  }
  pages.mutable_entries()->MergeFrom(page.entries());
  *pages.mutable_position() = page.position();
  pages.set_next_revision(page.next_revision());
  return true;
}

proto::MetadataEntry encode_entry(KeyValue entry) {
  proto::MetadataEntry result;
  result.set_key(std::move(entry.key));
  if (entry.value) {
    result.set_value(*std::move(entry.value));
  }
  result.set_revision(entry.revision);
  return result;
}

KeyValue decode_entry(const proto::MetadataEntry& entry) {
  return {entry.key(), entry.has_value() ? std::optional(entry.value()) : std::nullopt,
          entry.revision()};
}

BufferList encode_payload(const google::protobuf::MessageLite& message) {
  Buffer buffer = Buffer::allocate(message.ByteSizeLong());
  message.SerializeWithCachedSizesToArray(
      reinterpret_cast<std::uint8_t*>(buffer.get_mutable_bytes().data()));
  return buffer.is_empty() ? BufferList() : BufferList{std::move(buffer)};
}

bool decode_payload(const BufferList& payload, google::protobuf::MessageLite& message) {
  const Buffer buffer = concatenate_buffers(payload);
  return message.ParseFromArray(buffer.get_bytes().data(), static_cast<int>(buffer.get_size()));
}

FileFrameBuilder::FileFrameBuilder(std::size_t reserved_bytes) : frame_(sizeof(FrameHeader), '\0') {
  frame_.reserve(sizeof(FrameHeader) + reserved_bytes);
}

void FileFrameBuilder::append_message(const google::protobuf::MessageLite& message) {
  message.AppendToString(&frame_);
}

std::string FileFrameBuilder::take_frame() {
  const auto body = std::as_bytes(std::span(frame_)).subspan(sizeof(FrameHeader));
  FrameHeader header{};
  header.magic = kFrameMagic;
  header.version = kFrameVersion;
  header.body_bytes = static_cast<std::uint32_t>(body.size());
  header.checksum = compute_crc32c(body);
  std::memcpy(frame_.data(), &header, sizeof(header));
  return std::move(frame_);
}

void append_file_frame(std::string& contents, const google::protobuf::MessageLite& message) {
  FileFrameBuilder builder;
  builder.append_message(message);
  contents += builder.take_frame();
}

Status take_file_frame(std::string_view& contents, google::protobuf::MessageLite& message) {
  FrameHeader header{};
  if (contents.size() >= sizeof(header)) {
    std::memcpy(&header, contents.data(), sizeof(header));
  }
  if (header.magic.value() != kFrameMagic) {
    return make_error(ErrorCode::kCorruption, "it does not begin with the magic TBMD");
  }
  if (header.version.value() != kFrameVersion) {
    return make_error(ErrorCode::kUnsupported, "it has version={}, expected {}",
                      header.version.value(), kFrameVersion);
  }
  const std::string_view body = contents.substr(sizeof(header), header.body_bytes.value());
  if (body.size() != header.body_bytes.value() ||
      compute_crc32c(std::as_bytes(std::span(body))) != header.checksum.value() ||
      !message.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
    return make_error(ErrorCode::kCorruption, "it is truncated or fails its checksum");
  }
  contents.remove_prefix(sizeof(header) + body.size());
  return {};
}

}  // namespace twinblk
