#include "manager/etcd/key_listing.h"

#include <algorithm>
#include <deque>
#include <iterator>
#include <map>
#include <ranges>
#include <set>
#include <string_view>
#include <vector>

#include "metadata/record_keys.h"

namespace twinblk {
namespace {

namespace api = etcdserverpb;

constexpr std::size_t kMaxOutstandingRequestCount = 4;
// A range with more pages left is split.
constexpr std::int64_t kMaxRangePageCount = 8;
// The snapshots of a range's volumes fill about one page if each volume has this many.
constexpr std::int64_t kTypicalSnapshotCount = 16;
constexpr std::string_view kKeyCharacters =
    "-./0123456789@ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz";

struct KeyRange {
  std::string start;
  std::string end;  // Exclusive; empty for no bound.
  // The range consists of subtrees of the keys' trie, which differ in the last character of
  // `start`.
  bool has_siblings = false;
};

std::size_t count_common_characters(std::string_view first, std::string_view second) {
  return static_cast<std::size_t>(std::ranges::mismatch(first, second).in1 - first.begin());
}

// The keys' distribution is unknown, so splits of two kinds alternate. The ends of the subtrees
// that contain the page's last key separate the depths at which the remaining keys branch off. Each
// resulting range is then split by the character at its depth. etcd thus visits a key twice for
// each depth at which the trie branches.
std::set<std::string> select_bounds(const KeyRange& range, const std::string& first_key,
                                    const std::string& last_key) {
  std::set<std::string> bounds;
  if (range.has_siblings) {
    for (const char character : kKeyCharacters) {
      bounds.insert(range.start.substr(0, range.start.size() - 1) + character);
    }
    return bounds;
  }
  for (std::size_t depth = count_common_characters(first_key, last_key) + 1; depth > 0; --depth) {
    bounds.insert(make_prefix_end(last_key.substr(0, depth)));
  }
  return bounds;
}

class KeyListing {
 public:
  KeyListing(RangeReader read_range, std::int64_t page_key_count)
      : read_range_(std::move(read_range)), page_key_count_(page_key_count) {}

  Future<Status> read_prefix(std::string prefix) {
    pending_ranges_.push_back({prefix, make_prefix_end(prefix)});
    return read_pending_ranges();
  }

  // For a prefix below which each family of keys exists. One request for all snapshots would stop
  // etcd for seconds, so the ids of the volumes divide them.
  Future<Status> read_families(std::string prefix) {
    const std::string names = prefix + std::string(kNameKeyPrefix);
    const std::string snapshots = prefix + std::string(kSnapshotKeyPrefix);
    pending_ranges_ = {
        {prefix, names}, {names, snapshots}, {make_prefix_end(snapshots), make_prefix_end(prefix)}};
    const Status status = co_await read_pending_ranges();
    CO_RETURN_IF_ERROR(status);
    const std::string volumes = prefix + std::string(kVolumeKeyPrefix);
    const std::int64_t stride = std::max<std::int64_t>(page_key_count_ / kTypicalSnapshotCount, 1);
    std::set<std::string> bounds;
    std::int64_t volume_count = 0;
    for (const KeyValue& entry : pages_ | std::views::values | std::views::join) {
      if (entry.key.starts_with(volumes) && ++volume_count % stride == 0) {
        bounds.insert(snapshots + entry.key.substr(volumes.size()));
      }
    }
    add_ranges({snapshots, make_prefix_end(snapshots)}, bounds, /*has_siblings=*/false);
    co_return co_await read_pending_ranges();
  }

  KeyValueList take_list() {
    KeyValueList list{.revision = revision_};
    list.entries.reserve(key_count_);
    while (!pages_.empty()) {
      std::ranges::move(pages_.extract(pages_.begin()).mapped(), std::back_inserter(list.entries));
    }
    return list;
  }

 private:
  struct Request {
    KeyRange range;
    Future<Result<api::RangeResponse>> response;
  };

  Future<Status> read_pending_ranges() {
    std::deque<Request> requests;
    while (!pending_ranges_.empty() || !requests.empty()) {
      while (!pending_ranges_.empty() &&
             requests.size() < (revision_ == 0 ? 1 : kMaxOutstandingRequestCount)) {
        requests.push_back(send_request(std::move(pending_ranges_.front())));
        pending_ranges_.pop_front();
      }
      Request& request = requests.front();
      Result<api::RangeResponse> page = co_await request.response;
      CO_RETURN_IF_ERROR(page);
      add_page(request.range, *page);
      requests.pop_front();
    }
    co_return Status();
  }

  Request send_request(KeyRange range) {
    api::RangeRequest request;
    set_key_range(request, range.start, range.end);
    request.set_limit(page_key_count_);
    request.set_revision(revision_);
    return {std::move(range), read_range_(std::move(request))};
  }

  void add_page(const KeyRange& range, api::RangeResponse& page) {
    revision_ = revision_ != 0 ? revision_ : page.header().revision();
    if (page.kvs().empty()) {
      return;
    }
    std::vector<KeyValue>& entries = pages_[range.start];
    entries.reserve(static_cast<std::size_t>(page.kvs_size()));
    for (api::KeyValue& entry : *page.mutable_kvs()) {
      entries.push_back(convert_entry(entry));
    }
    key_count_ += entries.size();
    if (page.more()) {
      const bool is_large = page.count() > kMaxRangePageCount * page_key_count_;
      add_ranges({entries.back().key + '\0', range.end},
                 is_large ? select_bounds(range, entries.front().key, entries.back().key)
                          : std::set<std::string>(),
                 !range.has_siblings);
    }
  }

  // Splits `range` at those `bounds` that it contains. `has_siblings` applies to each part that
  // starts at a bound.
  void add_ranges(KeyRange range, const std::set<std::string>& bounds, bool has_siblings) {
    for (const std::string& bound : bounds) {
      if (bound > range.start && (range.end.empty() || bound < range.end)) {
        pending_ranges_.push_back({std::exchange(range.start, bound), bound,
                                   std::exchange(range.has_siblings, has_siblings)});
      }
    }
    pending_ranges_.push_back(std::move(range));
  }

  RangeReader read_range_;
  std::int64_t page_key_count_;
  Revision revision_ = 0;
  std::deque<KeyRange> pending_ranges_;
  std::map<std::string, std::vector<KeyValue>> pages_;  // By the start of their ranges.
  std::size_t key_count_ = 0;
};

}  // namespace

Future<Result<KeyValueList>> list_keys(RangeReader read_range, std::string prefix,
                                       std::int64_t page_key_count) {
  KeyListing listing(std::move(read_range), page_key_count);
  Future<Status> read = prefix.empty() || prefix == kStagedKeyPrefix ? listing.read_families(prefix)
                                                                     : listing.read_prefix(prefix);
  const Status status = co_await read;
  CO_RETURN_IF_ERROR(status);
  co_return listing.take_list();
}

std::string make_prefix_end(std::string prefix) {
  while (!prefix.empty() && prefix.back() == '\xff') {
    prefix.pop_back();
  }
  if (!prefix.empty()) {
    prefix.back() = static_cast<char>(static_cast<unsigned char>(prefix.back()) + 1);
  }
  return prefix;
}

KeyValue convert_entry(api::KeyValue& entry) {
  return {std::move(*entry.mutable_key()), std::move(*entry.mutable_value()), entry.mod_revision()};
}

}  // namespace twinblk
