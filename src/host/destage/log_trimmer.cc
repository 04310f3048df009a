#include "host/destage/log_trimmer.h"

#include <algorithm>
#include <tuple>

#include "base/probe.h"
#include "metadata/lease/lease_transitions.h"

namespace twinblk {
namespace {

// Limits a volume's etcd writes while it has no working open fragment.
constexpr Duration kMinStoreInterval = std::chrono::milliseconds(250);
constexpr Duration kMaxAnchorDelay = std::chrono::seconds(10);
constexpr std::uint64_t kRecordsPerSlice = 16384;

}  // namespace

LogTrimmer::LogTrimmer(LeaseScope& scope, VolumeContents& contents,
                       std::function<void(RootVersion)> on_trimmed)
    : scope_(scope),
      loop_(scope.context.loop),
      contents_(contents),
      index_(contents.get_index()),
      on_trimmed_(std::move(on_trimmed)) {
  tasks_.add_task(trim_continuously());
  tasks_.add_task(remove_destaged_fragments());
}

void LogTrimmer::request_stored_trim(Sequence sequence) {
  if (sequence > Sequence{scope_.metadata.get_record().trim_sequence()} &&
      requested_sequences_.insert(sequence).second) {
    scope_.metadata.notify_changed();
  }
}

Future<> LogTrimmer::trim_continuously() {
  while (true) {
    if (index_.get_trim_sequence() == index_.get_destaged_sequence() &&
        stored_anchor_ == scope_.metadata.get_root_anchor()) {
      co_await scope_.metadata.wait_for_change();
      continue;
    }
    co_await loop_.yield_to_requests();
    // An attempt that waits for a silent mirror is abandoned when that mirror is replaced.
    Future<> reconfigured =
        scope_.metadata.wait_for_new_epoch(scope_.metadata.get_record().epoch());
    Future<> attempt =
        trim_through(index_.get_destaged_sequence(), scope_.metadata.get_root_anchor());
    co_await wait_for_any(attempt, reconfigured);
  }
}

Future<> LogTrimmer::trim_through(Sequence sequence, RootVersion anchor) {
  const proto::VolumeRecord& record = scope_.metadata.get_record();
  // An owner is about to open a fragment, whose copies store an anchor without a write to etcd.
  for (const TimePoint deadline = loop_.get_time() + kMaxAnchorDelay;
       find_open_fragment(record) == nullptr && loop_.get_time() < deadline &&
       record.attachment().host() == scope_.copies.get_local_host() &&
       index_.get_destaged_sequence() == index_.get_trim_sequence();) {
    co_await wait_at_most(loop_, deadline - loop_.get_time(), scope_.metadata.wait_for_change());
  }
  std::vector<std::string> trimmed_hosts;
  if (const proto::Fragment* open = find_open_fragment(record)) {
    trimmed_hosts = {open->copies(0).host(), open->copies(1).host()};
    const Status status = co_await trim_open_fragment(*open, sequence, anchor);
    if (!status.is_ok()) {
      trimmed_hosts.clear();
    }
  }
  if (trimmed_hosts.empty() && (Sequence{record.trim_sequence()} < sequence ||
                                !decode_root_anchor(record).satisfies_anchor(anchor))) {
    COUNT_PROBE("host.trimmed_through_etcd");
    if (!fallback_store_.is_pending()) {
      fallback_store_ = store_trim_sequence();
    }
    Future<> timer = loop_.sleep_for(2 * kMinStoreInterval);
    co_await wait_for_any(fallback_store_, timer);
    sequence = std::min(sequence, Sequence{record.trim_sequence()});
    anchor = decode_root_anchor(record);
    if (sequence <= index_.get_trim_sequence() && stored_anchor_.satisfies_anchor(anchor)) {
      co_return;
    }
  }
  for (const std::string& host : list_volume_hosts(record)) {
    if (has_copy_on_host(record, host) && std::ranges::count(trimmed_hosts, host) == 0) {
      tasks_.add_task(notify_copy(host, sequence));
    }
  }
  while (index_.get_trim_sequence() + kRecordsPerSlice < sequence) {
    contents_.trim_records(index_.get_trim_sequence() + kRecordsPerSlice);
    co_await loop_.yield_to_requests();
  }
  contents_.trim_records(std::max(sequence, index_.get_trim_sequence()));
  stored_anchor_ = merge_anchors(stored_anchor_, anchor);
  on_trimmed_(stored_anchor_);
}

Future<Status> LogTrimmer::trim_open_fragment(proto::Fragment fragment, Sequence sequence,
                                              RootVersion anchor) {
  // The local copy goes last: it may be the only copy of a sealed fragment, and must not free that
  // before another host knows that the records are no longer required.
  if (fragment.copies(0).host() == scope_.copies.get_local_host()) {
    fragment.mutable_copies()->SwapElements(0, 1);
  }
  // A fence on either copy must keep both from being trimmed. A local one ends the session.
  if (const proto::Copy& last = fragment.copies(1); last.host() != scope_.copies.get_local_host()) {
    const Status status =
        co_await scope_.copies.trim_copy(last.host(), Sequence{0}, last.incarnation());
    CO_RETURN_IF_ERROR(status);
  }
  for (const proto::Copy& copy : fragment.copies()) {
    const Status status =
        co_await scope_.copies.trim_copy(copy.host(), sequence, copy.incarnation(), anchor);
    CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

Future<Status> LogTrimmer::store_trim_sequence() {
  co_await loop_.sleep_until(next_store_time_);
  next_store_time_ = loop_.get_time() + kMinStoreInterval;
  proto::UpdateLeaseRequest request;
  const auto record =
      co_await scope_.update_lease(std::move(request), index_.get_destaged_sequence());
  co_return record.get_status();
}

Future<> LogTrimmer::notify_copy(std::string host, Sequence sequence) {
  // A copy that misses this learns the trim point from the volume's record later.
  std::ignore = co_await scope_.copies.trim_copy(host, sequence);
}

Future<> LogTrimmer::remove_destaged_fragments() {
  const proto::VolumeRecord& record = scope_.metadata.get_record();
  while (true) {
    requested_sequences_.erase(requested_sequences_.begin(),
                               requested_sequences_.upper_bound(Sequence{record.trim_sequence()}));
    const bool is_requested = !requested_sequences_.empty() &&
                              *requested_sequences_.begin() <= index_.get_trim_sequence();
    if (is_requested ||
        (!record.fragments().empty() && record.fragments(0).is_sealed() &&
         Sequence{record.fragments(0).last_sequence()} <= index_.get_trim_sequence())) {
      std::ignore = co_await store_trim_sequence();
    } else {
      co_await scope_.metadata.wait_for_change();
    }
  }
}

}  // namespace twinblk
