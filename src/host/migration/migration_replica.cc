#include "host/migration/migration_replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/backoff.h"
#include "base/probe.h"
#include "host/mirror/copy_selection.h"
#include "host/mirror/record_messages.h"
#include "metadata/lease/lease_transitions.h"

namespace twinblk {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// The records of one interval are applied during the pause.
constexpr Duration kMinPullInterval = milliseconds(5);
constexpr Duration kMaxPullInterval = milliseconds(80);
constexpr Duration kPullTimeout = seconds(2);
// After this, the destination fences the source and waits for its lease to expire.
constexpr Duration kReleaseTimeout = milliseconds(500);
constexpr int kMaxReleaseAttemptCount = 256;
constexpr Duration kMaxHotSetWait = seconds(20);
constexpr Duration kClaimDuration = seconds(1);
constexpr Duration kProbeInterval = seconds(2);
constexpr Duration kProbeRetryInterval = milliseconds(100);
constexpr Duration kProbeGracePeriod = milliseconds(20);
constexpr int kRecordsPerSlice = 256;
constexpr std::uint64_t kRegionBlockCount = kMiB / kBlockSize;
// The most regions that discards remove during the pause. Beyond it, the hot set is dropped.
constexpr std::uint64_t kMaxPausedRegionCount = 1024;

}  // namespace

MigrationReplica::MigrationReplica(ShardContext& context, VolumeMetadata& metadata,
                                   ReadStatistics& statistics)
    : context_(context),
      metadata_(metadata),
      statistics_(statistics),
      link_(context, metadata),
      copies_(context.transport, metadata.get_record(), Epoch{0}),
      migration_id_(metadata.get_record().migration().id()),
      hot_set_deadline_(context.loop.get_time() + kMaxHotSetWait) {
  reset_state(Sequence{0});
  if (metadata.get_record().has_parent()) {
    image_prefetcher_.emplace(context, metadata);
  }
  probes_ = probe_continuously();
  pulls_ = pull_continuously();
}

bool MigrationReplica::is_ready() const {
  return is_current_ && reports_ &&
         (is_hot_set_complete_ || context_.loop.get_time() >= hot_set_deadline_);
}

void MigrationReplica::reset_state(Sequence applied_sequence) {
  stream_id_ = context_.loop.generate_random();
  is_current_ = false;
  index_ = DirtyIndex(applied_sequence);
  reset_hot_set();
}

void MigrationReplica::reset_hot_set() {
  hot_regions_.clear();
  size_bytes_ = metadata_.get_record().size_bytes();
  cache_view_ = context_.read_cache.wrap_volume(nullptr, size_bytes_, statistics_);
}

Future<> MigrationReplica::pull_continuously() {
  Backoff backoff(kMinPullInterval, kMaxPullInterval);
  while (true) {
    if (size_bytes_ != metadata_.get_record().size_bytes()) {
      // The view would not cache the blocks that the source writes beyond its size.
      reset_state(Sequence{0});
    }
    const bool was_ready = is_ready();
    const auto response = co_await pull_changes(/*should_release=*/false);
    if (is_ready() && !was_ready) {
      metadata_.notify_changed();
    }
    if (response.is_ok() && (!is_current_ || !response->hot_blocks().empty())) {
      continue;
    }
    const bool is_active =
        response.is_ok() && (!response->first_blocks().empty() || !is_hot_set_complete_);
    co_await context_.loop.sleep_for(backoff.record_attempt(is_active));
  }
}

Future<Result<proto::PullChangesResponse>> MigrationReplica::pull_changes(bool should_release) {
  proto::PullChangesRequest request;
  request.set_stream_id(stream_id_);
  request.set_applied_sequence(to_integer(index_.get_committed_sequence()));
  request.set_should_release(should_release);
  // An idle claim would narrow the windows of the shard's volumes.
  if (!is_hot_set_complete_ || context_.loop.get_time() < claim_end_time_) {
    request.set_window_bytes(context_.transport.local_service.claim_transfer_window(
        metadata_.get_id(), metadata_.get_rate().weight));
  }
  // The release must not queue behind the data of the hot set.
  const CallOptions options = should_release ? CallOptions{kReleaseTimeout, Channel::kControl}
                                             : CallOptions{kPullTimeout, Channel::kBulk};
  auto response = co_await link_.call<proto::PullChangesResponse>(std::move(request), options);
  is_current_ = false;
  CO_RETURN_IF_ERROR(response);
  metadata_.set_guest_size_bytes(response->body.guest_size_bytes());
  const Status status = co_await apply_headers(response->body);
  CO_RETURN_IF_ERROR(status);
  is_current_ = index_.get_committed_sequence() == Sequence{response->body.committed_sequence()};
  if (is_current_ && !response->body.hot_blocks().empty()) {
    const Status import_status = co_await import_hot_blocks(*response);
    CO_RETURN_IF_ERROR(import_status);
  }
  for (int index = 0; image_prefetcher_ && index < response->body.image_blocks_size(); ++index) {
    image_prefetcher_->add_block(response->body.image_blocks(index));
  }
  is_hot_set_complete_ = response->body.is_hot_set_complete();
  co_return std::move(response->body);
}

Future<Status> MigrationReplica::apply_headers(const proto::PullChangesResponse& response) {
  const int count = response.first_blocks_size();
  if (response.first_sequence() == 0 || response.block_counts_size() != count ||
      response.zero_flags_size() != count) {
    co_return make_error(ErrorCode::kInvalidArgument, "malformed list of record_count={}", count);
  }
  const Sequence first{response.first_sequence()};
  const std::uint64_t previous_epoch = std::exchange(source_lease_epoch_, response.lease_epoch());
  if (previous_epoch != 0 && previous_epoch != response.lease_epoch()) {
    // The new lease may have recovered an earlier trim point, so the index is loaded again.
    COUNT_PROBE("migration.source_lease_changed");
    reset_state(Sequence{0});
    co_return make_error(ErrorCode::kConflict, "the source has a new lease");
  }
  if (first != index_.get_committed_sequence() + 1) {
    reset_state(first - 1);
  }
  for (int position = 0; position < count; ++position) {
    const RecordHeader header{{response.first_blocks(position), response.block_counts(position)},
                              response.zero_flags(position)};
    // A dropped record zeroes no block.
    if (header.range == BlockRange() && header.is_zero) {
      index_.add_record(header);
      continue;
    }
    CO_RETURN_IF_ERROR(validate_record_header(header));
    // I20. The blocks go first, since this may be cancelled in between.
    co_await remove_hot_blocks(header.range);
    index_.add_record(header);
    if ((position + 1) % kRecordsPerSlice == 0) {
      co_await context_.loop.yield();
    }
  }
  metadata_.raise_root_anchor(decode_root_anchor(response));
  const Sequence destaged =
      std::min(Sequence{response.destaged_sequence()}, index_.get_committed_sequence());
  for (int position = 1; index_.get_destaged_sequence() < destaged; ++position) {
    index_.mark_next_destaged();
    if (position % kRecordsPerSlice == 0) {
      co_await context_.loop.yield();
    }
  }
  index_.trim_records(std::min(Sequence{response.trim_sequence()}, destaged));
  co_return Status();
}

// A search of the cache takes time in proportion to the range, so it skips the regions without a
// hot block.
Future<> MigrationReplica::remove_hot_blocks(BlockRange range) {
  for (std::uint64_t first = range.first; first < range.get_end();) {
    const auto entry = hot_regions_.lower_bound(first / kRegionBlockCount);
    if (entry == hot_regions_.end() || *entry * kRegionBlockCount >= range.get_end()) {
      break;
    }
    const std::uint64_t region_index = *entry;
    const BlockRange part = range.intersect({region_index * kRegionBlockCount, kRegionBlockCount});
    co_await cache_view_->get_hot_set().remove_blocks(part);
    first = part.get_end();
    if (part.count == kRegionBlockCount) {
      hot_regions_.erase(region_index);
      if (paused_region_count_ && ++*paused_region_count_ > kMaxPausedRegionCount) {
        reset_hot_set();
      }
    }
  }
}

Future<Status> MigrationReplica::import_hot_blocks(
    const Message<proto::PullChangesResponse>& response) {
  const proto::PullChangesResponse& body = response.body;
  if (body.frequent_flags_size() != body.hot_blocks_size()) {
    co_return make_error(ErrorCode::kInvalidArgument, "malformed hot set of block_count={}",
                         body.hot_blocks_size());
  }
  std::vector<HotBlock> blocks;
  blocks.reserve(static_cast<std::size_t>(body.hot_blocks_size()));
  for (int index = 0; index < body.hot_blocks_size(); ++index) {
    hot_regions_.insert(body.hot_blocks(index) / kRegionBlockCount);
    blocks.push_back({body.hot_blocks(index), body.frequent_flags(index),
                      index < body.hot_key_ids_size() ? body.hot_key_ids(index) : 0});
  }
  Result<BlockData> data =
      decode_block_data(body.hot_checksums(), response.payload, blocks.size(), /*key_id=*/0);
  CO_RETURN_IF_ERROR(data);
  COUNT_PROBE("migration.hot_blocks_imported");
  claim_end_time_ = context_.loop.get_time() + kClaimDuration;
  HotSet hot_set = cache_view_->get_hot_set();
  hot_set.reserve_space(metadata_.get_rate().paid_iops);
  Future<> insertion = hot_set.insert_blocks(std::move(blocks), *std::move(data));
  co_await insertion;
  co_return Status();
}

std::vector<proto::Copy> MigrationReplica::choose_first_copies(const CopyReports& reports,
                                                               Sequence destaged_sequence) const {
  const CopySelection selection{.destaged_sequence = destaged_sequence,
                                .preferred_hosts = connected_hosts_};
  return choose_copies(copies_, selection, reports);
}

Future<> MigrationReplica::probe_continuously() {
  const HostDirectory& directory = context_.transport.directory;
  while (true) {
    std::set<std::string> hosts(directory.get_partners().begin(), directory.get_partners().end());
    hosts.insert(context_.identity.host());
    CopyClient::Predicate is_sufficient = [](const CopyReports& reports) {
      return reports.size() >= 2;
    };
    CopyReports reports =
        co_await copies_.probe_hosts(std::move(hosts), std::move(is_sufficient), kProbeGracePeriod);
    // The index may trail the copies' trim points now, but not at the handover.
    const std::vector<proto::Copy> copies = choose_first_copies(reports, Sequence{UINT64_MAX});
    connected_hosts_.clear();
    for (const proto::Copy& copy : copies) {
      connected_hosts_.insert(copy.host());
    }
    Future<> connected = open_connections();
    co_await wait_at_most(context_.loop, kProbeRetryInterval, std::move(connected));
    reports_ = std::move(reports);
    metadata_.notify_changed();
    const Duration interval = copies.empty() ? kProbeRetryInterval : kProbeInterval;
    co_await context_.loop.sleep_for(interval);
  }
}

// The release, the first write and the first dirty reads must not wait for a TLS handshake.
Future<> MigrationReplica::open_connections() {
  std::set<std::string> hosts = list_volume_hosts(metadata_.get_record());
  hosts.insert(connected_hosts_.begin(), connected_hosts_.end());
  hosts.erase(context_.identity.host());
  std::vector<Future<Result<Message<proto::EmptyResponse>>>> pings;
  for (const std::string& host : hosts) {
    const std::optional<Endpoint> endpoint =
        context_.transport.directory.find_endpoint(host, metadata_.get_record().shard_key());
    for (const Channel channel : {Channel::kControl, Channel::kSmallWrites, Channel::kBulk}) {
      if (endpoint) {
        pings.push_back(context_.transport.rpc_client.call<proto::EmptyResponse>(
            *endpoint, proto::PingRequest(), {kProbeInterval, channel}));
      }
    }
  }
  for (auto& ping : pings) {
    co_await wait_for_any(ping);
  }
}

Future<std::optional<Handover>> MigrationReplica::request_handover() {
  pulls_ = {};
  paused_region_count_ = 0;
  for (int attempt = 0; attempt < kMaxReleaseAttemptCount; ++attempt) {
    const auto response = co_await pull_changes(/*should_release=*/true);
    if (!response.is_ok()) {
      spdlog::warn("volume={}: host={} did not release the lease: {}",
                   metadata_.get_record().name(), link_.get_peer_host(), response.get_status());
      break;
    }
    if (is_current_ && response->released_epoch() != 0) {
      const std::uint64_t epoch = response->released_epoch();
      std::vector<proto::Copy> copies =
          choose_first_copies(reports_.value_or(CopyReports()), index_.get_destaged_sequence());
      Handover handover{std::move(index_), epoch, std::move(copies), std::move(cache_view_)};
      co_return std::move(handover);
    }
  }
  co_return std::nullopt;
}

}  // namespace twinblk
