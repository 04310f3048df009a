#include "backend/root/deleted_volumes.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "backend/api/root_register.h"
#include "backend/root/root_slot.h"
#include "base/block_ranges.h"
#include "base/probe.h"

namespace twinblk::stripe {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kKeyPrefix = "deleted/";
// The smallest drive stores this many ranges in one update.
constexpr std::size_t kPageRangeCount = 256;
static_assert(3 * DeletedVolumes::kMaxReplacedCount < kPageRangeCount);
// The shards that know a recent range double in each interval. Older ranges follow page by page.
constexpr Duration kExchangeInterval = 500ms;
constexpr Duration kRecentRangeLifetime = 30s;

std::string make_range_key(std::uint64_t last_id) {
  return fmt::format("{}{:016x}", kKeyPrefix, last_id);
}

bool is_valid_range(DeletedRange range) {
  return range.first_id > 0 && range.first_id <= range.last_id && range.last_id < UINT64_MAX;
}

bool contains_range(const DriveStore& drive, DeletedRange range) {
  const std::optional<DeletedRange> stored = find_deleted_range(drive, range.last_id);
  return stored && stored->first_id <= range.first_id;
}

bool is_stored_range(const ServerContext& context, DeletedRange range) {
  return std::ranges::any_of(
      context.drives, [range](const auto& entry) { return contains_range(*entry.second, range); });
}

// Returns the parts of another server's `ranges` that this shard knows or a manager confirms.
Future<std::vector<DeletedRange>> select_true_ranges(ServerContext& context,
                                                     std::vector<DeletedRange> ranges) {
  std::vector<DeletedRange> claims;
  std::erase_if(ranges, [&](DeletedRange range) {
    if (is_stored_range(context, range)) {
      return false;
    }
    claims.push_back(range);
    return true;
  });
  const std::vector<DeletedRange> confirmed = co_await confirm_deletions(context, claims);
  ranges.insert(ranges.end(), confirmed.begin(), confirmed.end());
  co_return ranges;
}

bool contains_id(const std::vector<DeletedRange>& ranges, std::uint64_t volume_id) {
  return std::ranges::any_of(ranges, [volume_id](DeletedRange range) {
    return range.first_id <= volume_id && volume_id <= range.last_id;
  });
}

// Joins the first of `ranges` with the stored ones that they touch, as far as one update can.
void add_range_updates(const DriveStore& drive, const std::vector<DeletedRange>& ranges,
                       DriveStore::RecordUpdates& updates) {
  std::vector<BlockRange> parts;
  const auto add_part = [&parts](DeletedRange range) {
    parts.push_back({range.first_id, range.last_id - range.first_id + 1});
  };
  for (std::size_t index = 0; index < ranges.size() && parts.size() < kPageRangeCount; ++index) {
    DeletedRange range = ranges[index];
    for (auto stored = find_deleted_range(drive, range.first_id - 1);
         stored && stored->first_id <= range.last_id + 1;
         stored = find_deleted_range(drive, stored->last_id + 1)) {
      updates[make_range_key(stored->last_id)] = std::nullopt;
      add_part(*stored);
      if (parts.size() >= kPageRangeCount) {
        range.last_id = stored->last_id;
        break;
      }
    }
    add_part(range);
  }
  for (const BlockRange& joined : merge_ranges(std::move(parts))) {
    updates[make_range_key(joined.get_end() - 1)] = fmt::format("{:016x}", joined.first);
  }
}

}  // namespace

std::optional<DeletedRange> find_deleted_range(const DriveStore& drive, std::uint64_t volume_id) {
  const auto& records = drive.get_records();
  for (auto record = records.lower_bound(make_range_key(volume_id));
       record != records.end() && record->first.starts_with(kKeyPrefix); ++record) {
    DeletedRange range;
    if (absl::SimpleHexAtoi(record->first.substr(kKeyPrefix.size()), &range.last_id) &&
        absl::SimpleHexAtoi(record->second, &range.first_id) && is_valid_range(range) &&
        range.last_id >= volume_id) {
      return range;
    }
  }
  return std::nullopt;
}

bool is_volume_deleted(const DriveStore& drive, std::uint64_t volume_id) {
  return contains_range(drive, {volume_id, volume_id});
}

Future<> erase_unconfirmed_tombstones(ServerContext& context,
                                      google::protobuf::RepeatedPtrField<proto::RootSlot>& slots) {
  const auto is_claim = [](const proto::RootSlot& slot) {
    return Epoch{slot.fence_epoch()} == kTombstoneEpoch;
  };
  std::vector<DeletedRange> ranges;
  for (const proto::RootSlot& slot : slots) {
    if (is_claim(slot)) {
      ranges.push_back({slot.volume_id(), slot.volume_id()});
    }
  }
  Future<std::vector<DeletedRange>> selection = select_true_ranges(context, std::move(ranges));
  ranges = co_await selection;
  const auto is_unconfirmed = [&](const proto::RootSlot& slot) {
    return is_claim(slot) && !contains_id(ranges, slot.volume_id());
  };
  slots.erase(std::remove_if(slots.begin(), slots.end(), is_unconfirmed), slots.end());
}

Future<bool> confirm_deletion(ServerContext& context, std::uint64_t volume_id) {
  std::vector<DeletedRange> ranges(1, DeletedRange{volume_id, volume_id});
  Future<std::vector<DeletedRange>> selection = select_true_ranges(context, std::move(ranges));
  ranges = co_await selection;
  co_return !ranges.empty();
}

proto::RootSlot make_tombstone_slot(std::uint64_t volume_id) {
  proto::Root root;
  root.set_format_version(kRootFormatVersion);
  root.set_volume_id(volume_id);
  root.set_epoch(to_integer(kTombstoneEpoch));
  root.set_writer_id(to_integer(kTombstoneWriterId));
  root.set_commit_number(1);
  root.set_is_tombstone(true);
  proto::RootSlot slot;
  slot.set_volume_id(volume_id);
  slot.set_fence_epoch(root.epoch());
  slot.set_fence_writer_id(root.writer_id());
  slot.set_root_epoch(root.epoch());
  slot.set_root_commit_number(root.commit_number());
  slot.set_root(root.SerializeAsString());
  return slot;
}

DeletedVolumes::DeletedVolumes(ServerContext& context) : context_(context) {
  using Response = proto::ListDeletedVolumesResponse;
  context.rpc_server.register_method<proto::ListDeletedVolumesRequest, Response>(
      {"storage"}, [this](const PeerIdentity&, const auto& request) {
        return Future<Result<Message<Response>>>::make_ready(list_ranges(request.body));
      });
  exchanges_ = exchange_ranges();
}

Result<Message<proto::ListDeletedVolumesResponse>> DeletedVolumes::list_ranges(
    const proto::ListDeletedVolumesRequest& request) const {
  const auto drive = context_.drives.find(DriveId{request.drive_id()});
  if (drive == context_.drives.end()) {
    return make_error(ErrorCode::kNotFound, "this shard runs without drive_id={:016x}",
                      request.drive_id());
  }
  Message<proto::ListDeletedVolumesResponse> response;
  auto range = find_deleted_range(*drive->second, request.after_volume_id() + 1);
  for (std::size_t count = 0; range && count < kPageRangeCount; ++count) {
    encode_range(*range, *response.body.add_ranges());
    range = find_deleted_range(*drive->second, range->last_id + 1);
  }
  response.body.set_has_more(range.has_value());
  for (const auto& [recent_range, expiry] : recent_ranges_) {
    if (expiry > context_.loop.get_time()) {
      encode_range(recent_range, *response.body.add_recent_ranges());
    }
  }
  return response;
}

Future<Result<DeletedVolumes::Listing>> DeletedVolumes::fetch_ranges(DriveId drive_id,
                                                                     std::uint64_t after_volume_id,
                                                                     CallOptions options) {
  if (context_.groups.find_drive(drive_id) == nullptr) {
    co_return make_error(ErrorCode::kUnavailable, "drive_id={:016x} is unknown", drive_id);
  }
  const Endpoint endpoint = context_.groups.get_endpoint(drive_id);
  proto::ListDeletedVolumesRequest request;
  request.set_drive_id(to_integer(drive_id));
  request.set_after_volume_id(after_volume_id);
  const Result<Message<proto::ListDeletedVolumesResponse>> response =
      co_await context_.rpc_client.call<proto::ListDeletedVolumesResponse>(endpoint, request,
                                                                           options);
  CO_RETURN_IF_ERROR(response);
  Listing listing{decode_ranges(response->body.ranges()), response->body.has_more(),
                  decode_ranges(response->body.recent_ranges())};
  if (!std::ranges::all_of(listing.ranges, is_valid_range) ||
      !std::ranges::all_of(listing.recent_ranges, is_valid_range) ||
      (listing.has_more &&
       (listing.ranges.empty() || listing.ranges.back().last_id <= after_volume_id))) {
    co_return make_error(ErrorCode::kCorruption, "drive_id={:016x} lists invalid deleted volumes",
                         drive_id);
  }
  co_return std::move(listing);
}

Future<Status> DeletedVolumes::add_ranges(DriveStore& drive, Ranges ranges,
                                          DriveStore::RecordUpdates updates) {
  Promise<Status> promise;
  Future<Status> result = promise.get_future();
  writes_.add_task(write_ranges(drive, std::move(ranges), std::move(updates), std::move(promise)));
  return result;
}

Future<> DeletedVolumes::write_ranges(DriveStore& drive, Ranges ranges,
                                      DriveStore::RecordUpdates updates, Promise<Status> result) {
  const Semaphore::Permit permit = co_await drives_[drive.get_drive_id()].mutex.acquire();
  Status status;
  while (status.is_ok()) {
    std::erase_if(ranges, [&](DeletedRange range) { return contains_range(drive, range); });
    add_range_updates(drive, ranges, updates);
    if (updates.empty()) {
      break;
    }
    Future<Status> write = drive.write_records(std::exchange(updates, {}));
    status = co_await write;
    if (status.is_ok()) {
      changed_.notify_all();
    }
  }
  result.set_value(std::move(status));
}

Future<Status> DeletedVolumes::replace_records(DriveStore& drive,
                                               std::map<std::uint64_t, std::string> keys) {
  CHECK(keys.size() <= kMaxReplacedCount, "key_count={}", keys.size());
  Ranges ranges;
  DriveStore::RecordUpdates updates;
  for (const auto& [volume_id, key] : keys) {
    const DeletedRange range{volume_id, volume_id};
    if (!is_valid_range(range)) {
      return Future<Status>::make_ready(
          make_error(ErrorCode::kInvalidArgument, "volume_id={} fits no range", volume_id));
    }
    ranges.push_back(range);
    updates[key] = std::nullopt;
    if (!contains_range(drive, range)) {
      add_recent_range(range);
    }
  }
  return add_ranges(drive, std::move(ranges), std::move(updates));
}

Future<Status> DeletedVolumes::copy_ranges(DriveStore& drive, DriveId source_id) {
  const CallOptions options{.timeout = 2s, .waits_while_peer_answers = true};
  for (std::uint64_t after_volume_id = 0;;) {
    const Result<Listing> listing = co_await fetch_ranges(source_id, after_volume_id, options);
    CO_RETURN_IF_ERROR(listing);
    const Ranges ranges = co_await select_true_ranges(context_, listing->ranges);
    Future<Status> addition = add_ranges(drive, ranges, {});
    const Status status = co_await addition;
    if (!status.is_ok() || !listing->has_more) {
      co_return status;
    }
    after_volume_id = listing->ranges.back().last_id;
  }
}

void DeletedVolumes::add_recent_range(DeletedRange range) {
  const TimePoint expiry = context_.loop.get_time() + kRecentRangeLifetime;
  if (!recent_ranges_.empty() && recent_ranges_.back().first.last_id + 1 == range.first_id) {
    range.first_id = recent_ranges_.back().first.first_id;
    recent_ranges_.pop_back();
  }
  recent_ranges_.emplace_back(range, expiry);
  if (recent_ranges_.size() > kPageRangeCount) {
    recent_ranges_.pop_front();
  }
}

Future<> DeletedVolumes::exchange_ranges() {
  const CallOptions options{.timeout = 2s};
  for (std::uint64_t after_volume_id = 0;;) {
    co_await context_.loop.sleep_for(kExchangeInterval);
    std::vector<DriveId> drive_ids = context_.groups.list_drives();
    std::erase_if(drive_ids, [this](DriveId drive_id) {
      return context_.groups.find_drive(drive_id)->is_suspended();
    });
    if (drive_ids.empty()) {
      continue;
    }
    const DriveId source_id = drive_ids[context_.loop.generate_random() % drive_ids.size()];
    Result<Listing> listing = co_await fetch_ranges(source_id, after_volume_id, options);
    if (!listing.is_ok()) {
      continue;
    }
    after_volume_id = listing->has_more ? listing->ranges.back().last_id : 0;
    Ranges ranges = co_await select_true_ranges(context_, listing->ranges);
    const Ranges recent_ranges = co_await select_true_ranges(context_, listing->recent_ranges);
    for (const DeletedRange range : recent_ranges) {
      if (!is_stored_range(context_, range)) {
        COUNT_PROBE("stripe_root.deleted_range_learned");
        add_recent_range(range);
      }
    }
    for (const auto& [range, expiry] : recent_ranges_) {
      if (expiry > context_.loop.get_time()) {
        ranges.push_back(range);
      }
    }
    // A drive that is slow or fails misses this exchange, and delays no other.
    for (const auto& [drive_id, drive] : context_.drives) {
      if (Future<Status>& exchange = drives_[drive_id].exchange; !exchange.is_pending()) {
        exchange = add_ranges(*drive, ranges, {});
      }
      co_await context_.loop.yield_to_requests();
    }
  }
}

}  // namespace twinblk::stripe
