#include "manager/volumes/salvaged_log.h"

#include <algorithm>
#include <utility>

#include "backend/api/extents.h"
#include "base/block_ranges.h"
#include "host/mirror/record_messages.h"
#include "metadata/lease/lease_transitions.h"

namespace twinblk {
namespace {

constexpr Duration kCallTimeout = std::chrono::seconds(5);
constexpr std::size_t kMaxConcurrentReadCount = 16;

}  // namespace

// Returns the highest trim point. A lower record may have been overwritten by a trimmed one.
Future<Sequence> SalvagedLog::inspect_copies() {
  proto::InspectCopyRequest request;
  request.set_volume_id(volume_.id());
  request.set_shard_key(volume_.shard_key());
  std::vector<std::pair<Endpoint, Future<Result<proto::CopyReport>>>> calls;
  for (const std::string& host : list_volume_hosts(volume_)) {
    if (const proto::NodeRecord* node = context_.cache.find_node(host);
        node != nullptr && has_copy_on_host(volume_, host)) {
      const Endpoint endpoint = get_volume_endpoint(*node, volume_);
      calls.emplace_back(endpoint,
                         context_.call_shard<proto::CopyReport>(endpoint, request, kCallTimeout));
    }
  }
  Sequence trim_sequence{volume_.trim_sequence()};
  for (auto& [endpoint, call] : calls) {
    const Result<proto::CopyReport> report = co_await call;
    if (report.is_ok()) {
      endpoints_.push_back(endpoint);
      trim_sequence = std::max(trim_sequence, Sequence{report->trim_sequence()});
    }
  }
  co_return trim_sequence;
}

std::vector<Endpoint> SalvagedLog::list_endpoints(const proto::Fragment& fragment) const {
  std::vector<Endpoint> endpoints = endpoints_;
  std::erase_if(endpoints,
                [&](const Endpoint& copy) { return !has_copy_on_host(fragment, copy.name); });
  return endpoints;
}

void SalvagedLog::advance_sequence(Sequence first, Sequence last) {
  if (first > last_sequence_ + 1) {
    last_missing_sequence_ = Sequence{to_integer(first) - 1};
    is_incomplete_ = true;
  }
  last_sequence_ = std::max(last_sequence_, last);
}

Future<Result<Sequence>> SalvagedLog::index_records(const proto::Fragment& fragment, Endpoint copy,
                                                    Sequence first) {
  const Sequence last =
      fragment.is_sealed() ? get_last_kept_sequence(fragment) : Sequence{INT64_MAX};
  proto::ListRecordsRequest request;
  request.set_volume_id(volume_.id());
  request.set_epoch(fragment.epoch());
  while (first <= last) {
    request.set_first_sequence(to_integer(first));
    request.set_record_count(last - first + 1);
    const auto response =
        co_await context_.call_shard<proto::ListRecordsResponse>(copy, request, kCallTimeout);
    if (const ErrorCode code = response.get_status().get_code();
        code == ErrorCode::kUnavailable || code == ErrorCode::kTimeout) {
      co_return make_error(ErrorCode::kTimeout, "{} has stopped listing the write log: {}",
                           copy.name, response.get_status());
    }
    if (!response.is_ok()) {
      break;
    }
    const auto headers = decode_record_list(*response, request.record_count());
    CO_RETURN_IF_ERROR(headers);
    for (const RecordHeader& header : *headers) {
      assign_range(entries_, header.range, Entry{.is_zero = header.is_zero, .sequence = first});
      advance_sequence(first, first);
      ++first;
    }
  }
  co_return first;
}

Future<Status> SalvagedLog::load_index(Sequence destaged_sequence) {
  const Sequence trim_sequence = co_await inspect_copies();
  last_sequence_ = std::max(destaged_sequence, trim_sequence);
  if (trim_sequence > destaged_sequence) {
    last_missing_sequence_ = trim_sequence;
  }
  for (const proto::Fragment& fragment : volume_.fragments()) {
    Sequence next = std::max(last_sequence_ + 1, Sequence{fragment.first_sequence()});
    const std::vector<Endpoint> copies = list_endpoints(fragment);
    // The copies may lack different records.
    for (Sequence previous{}; std::exchange(previous, next) != next;) {
      for (const Endpoint& copy : copies) {
        const Result<Sequence> end = co_await index_records(fragment, copy, next);
        CO_RETURN_IF_ERROR(end);
        next = *end;
      }
    }
    if (fragment.is_sealed() && next > get_last_kept_sequence(fragment)) {
      // I7: a dropped record takes effect only if it zeroes blocks.
      for (const proto::ZeroRecord& record : fragment.zero_records()) {
        if (Sequence{record.sequence()} >= next) {
          assign_range(entries_, {record.first_block(), record.block_count()},
                       Entry{.is_zero = true, .sequence = Sequence{record.sequence()}});
        }
      }
      advance_sequence(Sequence{fragment.first_sequence()}, Sequence{fragment.last_sequence()});
    } else {
      is_incomplete_ |= fragment.is_sealed() || copies.empty();
    }
  }
  co_return Status();
}

std::vector<std::pair<BlockRange, SalvagedLog::Entry>> SalvagedLog::list_entries(
    BlockRange range) const {
  std::vector<std::pair<BlockRange, Entry>> entries;
  for (auto item = entries_.lower_bound(narrow_to_32_bits(range.first));
       item != entries_.end() && item->second.first_block < range.get_end(); ++item) {
    const auto& [last_block, entry] = *item;
    entries.emplace_back(
        range.intersect({entry.first_block, last_block - entry.first_block + 1ULL}), entry);
  }
  return entries;
}

std::vector<BlockRange> SalvagedLog::list_ranges(BlockRange range) const {
  std::vector<BlockRange> ranges;
  for (const auto& [part, entry] : list_entries(range)) {
    ranges.push_back(part);
  }
  return merge_ranges(std::move(ranges));
}

std::vector<BlockRange> SalvagedLog::list_unverified_ranges(BlockRange range) const {
  if (last_missing_sequence_ == Sequence{}) {
    return {};
  }
  std::vector<BlockRange> verified;
  for (const auto& [part, entry] : list_entries(range)) {
    if (entry.sequence > last_missing_sequence_) {
      verified.push_back(part);
    }
  }
  return subtract_ranges({range}, verified);
}

Future<Result<std::vector<Extent>>> SalvagedLog::read_record(BlockRange range, Sequence sequence) {
  const proto::Fragment& fragment = *find_fragment(volume_, sequence);
  proto::ReadRecordRequest request;
  set_record_key(request, {VolumeId{volume_.id()}, Epoch{fragment.epoch()}, sequence});
  request.set_first_block(range.first);
  request.set_block_count(range.count);
  request.set_is_background(true);
  const CallOptions options{.timeout = kCallTimeout, .channel = Channel::kBulk};
  const std::vector<Endpoint> copies = list_endpoints(fragment);
  std::vector<Extent> extents;
  Status silence;
  for (const Endpoint& copy : copies) {
    const auto response =
        co_await context_.rpc_client.call<proto::ReadRecordResponse>(copy, request, options);
    if (response.is_ok()) {
      Result<BlockData> data = decode_block_data(response->body.checksums(), response->payload,
                                                 range.count, response->body.key_id());
      CO_RETURN_IF_ERROR(data);
      extents.push_back({range, *std::move(data)});
      co_return std::move(extents);
    }
    if (const ErrorCode code = response.get_status().get_code();
        code == ErrorCode::kUnavailable || code == ErrorCode::kTimeout) {
      silence = make_error(ErrorCode::kTimeout, "{} has not returned sequence={}: {}", copy.name,
                           sequence, response.get_status());
    }
  }
  CO_RETURN_IF_ERROR(silence);
  if (range.count == 1) {
    extents.push_back({.range = range, .is_lost = true});
    co_return std::move(extents);
  }
  const BlockRange first_half{range.first, range.count / 2};
  ExtentReads reads;
  reads.push_back(read_record(first_half, sequence));
  reads.push_back(read_record({first_half.get_end(), range.count - first_half.count}, sequence));
  co_return co_await collect_extents(std::move(reads), std::move(extents));
}

Future<Result<std::vector<Extent>>> SalvagedLog::read_extents(BlockRange range) {
  const std::vector<std::pair<BlockRange, Entry>> entries = list_entries(range);
  Result<std::vector<Extent>> extents = std::vector<Extent>();
  for (auto item = entries.begin(); item != entries.end() && extents.is_ok();) {
    ExtentReads reads;
    for (; item != entries.end() && reads.size() < kMaxConcurrentReadCount; ++item) {
      if (item->second.is_zero) {
        extents->push_back({item->first});
      } else {
        reads.push_back(read_record(item->first, item->second.sequence));
      }
    }
    Future<Result<std::vector<Extent>>> collection =
        collect_extents(std::move(reads), *std::move(extents));
    extents = co_await collection;
  }
  co_return std::move(extents);
}

}  // namespace twinblk
