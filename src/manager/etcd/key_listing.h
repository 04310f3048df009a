#pragma once

// Reads all keys with a prefix in linear time. For each request, etcd 3.4 visits every key of the
// range whatever the limit, and applies no write meanwhile. Each page therefore gets a narrow
// range.

#include <cstdint>
#include <functional>
#include <string>

#include "metadata/metadata_store.h"
#include "proto/etcd.pb.h"

namespace twinblk {

using RangeReader =
    std::function<Future<Result<etcdserverpb::RangeResponse>>(etcdserverpb::RangeRequest)>;

// The first request has revision zero. The others have the revision of its response, and several
// of them are outstanding at a time. The first error of `read_range` ends the listing.
Future<Result<KeyValueList>> list_keys(RangeReader read_range, std::string prefix,
                                       std::int64_t page_key_count = 4000);

// The first key after all that have `prefix`. It is empty if there is none.
std::string make_prefix_end(std::string prefix);

// An empty `end` is no bound.
template <typename Request>
void set_key_range(Request& request, const std::string& start, const std::string& end) {
  const std::string unbounded(1, '\0');
  request.set_key(start.empty() ? unbounded : start);
  request.set_range_end(end.empty() ? unbounded : end);
}

// Moves the key and the value out of `entry`.
KeyValue convert_entry(etcdserverpb::KeyValue& entry);

}  // namespace twinblk
