#include "host/recovery/tail_replication.h"

#include <algorithm>

#include "base/block_ranges.h"
#include "base/probe.h"

namespace twinblk {
namespace {

constexpr Duration kPromptCopyDuration = std::chrono::milliseconds(500);
// If more targets are slow, the source probably is.
constexpr int kMaxSlowHostCount = 2;

// See CopySelection::destaged_sequence.
bool can_store_locally(const LeaseScope& scope, Sequence destaged_sequence) {
  const CopyService& service = scope.copies.get_local_service();
  return service.can_store_records() &&
         service.find_log()->get_trim_sequence(scope.metadata.get_id()) <= destaged_sequence;
}

// Returns the hosts of the fragment that store all of `range` afterwards.
Future<std::vector<std::string>> complete_own_copies(LeaseScope& scope,
                                                     const proto::Fragment& fragment,
                                                     SequenceRange range, Sequence trim_sequence,
                                                     const CopyReports& reports) {
  const Epoch epoch{fragment.epoch()};
  std::vector<std::string> complete_hosts;
  for (const proto::Copy& copy : fragment.copies()) {
    const auto report = reports.find(copy.host());
    // The listed device may return in place of another one.
    if (report == reports.end() ||
        report->second.body.device_generation() != copy.device_generation()) {
      continue;
    }
    SequenceSet missing = make_sequence_set(range) - report->second.get_stored_records(epoch);
    Status status;
    if (!missing.empty()) {
      COUNT_PROBE("host.tail_synced");
      Future<Status> copied =
          scope.log_reader.copy_records(epoch, std::move(missing), copy.host(), trim_sequence);
      status = co_await limit_duration(scope.context.loop, kPromptCopyDuration, std::move(copied));
    }
    if (status.is_ok()) {
      complete_hosts.push_back(copy.host());
    }
  }
  co_return complete_hosts;
}

Future<Result<std::vector<proto::Copy>>> copy_to_third_host(LeaseScope& scope, Epoch epoch,
                                                            SequenceRange range,
                                                            CopySelection& selection) {
  for (int slow_host_count = 0;;) {
    std::vector<proto::Copy> targets = co_await select_copies(scope.copies, selection);
    if (targets.empty()) {
      // A host in the same rack is the last resort.
      if (selection.retained_hosts.empty() ||
          selection.retained_hosts.front() == scope.copies.get_local_host() ||
          selection.excluded_hosts.contains(scope.copies.get_local_host()) ||
          !can_store_locally(scope, selection.destaged_sequence)) {
        co_return Status(ErrorCode::kUnavailable, "no other host can store the tail");
      }
      targets.emplace_back().set_host(selection.retained_hosts.front());
      targets.push_back(scope.context.identity);
    }
    const std::string host = targets[selection.retained_hosts.size()].host();
    Future<Status> copied = scope.log_reader.copy_records(epoch, make_sequence_set(range), host,
                                                          selection.destaged_sequence);
    if (slow_host_count < kMaxSlowHostCount && !selection.avoided_hosts.contains(host)) {
      Future<> timer = scope.context.loop.sleep_for(kPromptCopyDuration);
      co_await wait_for_any(copied, timer);
      if (!copied.is_ready()) {
        ++slow_host_count;
        selection.avoided_hosts.insert(host);
        continue;
      }
    }
    const Status status = co_await copied;
    if (!status.is_ok()) {
      selection.avoided_hosts.insert(host);
      co_return status;
    }
    if (!selection.retained_hosts.empty()) {
      co_return targets;
    }
    selection.retained_hosts.push_back(host);
  }
}

}  // namespace

Future<Result<proto::FragmentTail>> replicate_tail(LeaseScope& scope,
                                                   const proto::Fragment& fragment,
                                                   SequenceRange range, CopySelection& selection,
                                                   const CopyReports& reports) {
  proto::FragmentTail tail;
  tail.set_first_sequence(to_integer(range.last + 1));
  selection.retained_hosts =
      co_await complete_own_copies(scope, fragment, range, selection.destaged_sequence, reports);
  if (range.is_empty() || selection.retained_hosts.size() == 2) {
    co_return tail;
  }
  for (const proto::Copy& copy : fragment.copies()) {
    // A host that has returned with another device counts as a third one.
    const auto report = reports.find(copy.host());
    if (report == reports.end() ||
        report->second.body.device_generation() == copy.device_generation()) {
      selection.excluded_hosts.insert(copy.host());
    }
  }
  const auto copies = co_await copy_to_third_host(scope, Epoch{fragment.epoch()}, range, selection);
  CO_RETURN_IF_ERROR(copies);
  COUNT_PROBE("host.tail_copied_to_third_host");
  tail.set_first_sequence(to_integer(range.first));
  tail.mutable_copies()->Add(copies->begin(), copies->end());
  co_return tail;
}

Future<Result<proto::FragmentTail>> make_pending_tail(LeaseScope& scope, SequenceRange range) {
  proto::FragmentTail tail;
  tail.set_first_sequence(to_integer(range.first));
  tail.set_is_copy_pending(true);
  std::vector<BlockRange> ranges;
  while (!range.is_empty()) {
    const Result<std::vector<RecordHeader>> headers = co_await scope.log_reader.list_records(range);
    CO_RETURN_IF_ERROR(headers);
    for (const RecordHeader& header : *headers) {
      if (!header.is_zero) {
        ranges.push_back(header.range);
      } else if (header.range.count > 0) {
        proto::ZeroRecord& zero_record = *tail.add_zero_records();
        zero_record.set_sequence(to_integer(range.first));
        zero_record.set_first_block(header.range.first);
        zero_record.set_block_count(header.range.count);
      }
      ++range.first;
    }
  }
  for (const BlockRange& blocks : merge_ranges(std::move(ranges))) {
    tail.mutable_blocks()->add_first_blocks(blocks.first);
    tail.mutable_blocks()->add_block_counts(blocks.count);
  }
  co_return tail;
}

}  // namespace twinblk
