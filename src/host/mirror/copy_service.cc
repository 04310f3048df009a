#include "host/mirror/copy_service.h"

#include <algorithm>
#include <limits>
#include <tuple>
#include <utility>

#include "base/probe.h"
#include "host/mirror/record_messages.h"
#include "metadata/lease/lease_transitions.h"
#include "rpc/rpc_server.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kMaxListedRecords = 16384;
// How long the copies of a host that made a planned stop are not replaced.
constexpr Duration kRestartTimeout = std::chrono::seconds(15);
constexpr Duration kDeviceStallTimeout = std::chrono::seconds(3);
// It is longer, because a saturated device may let writes pass the reads.
constexpr Duration kReadStallTimeout = std::chrono::seconds(10);
// The scrub needs 10 s for each, so it would not finish a larger area.
constexpr std::size_t kMaxHungLocationCount = 3;
// How long a device counts as failed after its rewrites were unreadable for kReadStallTimeout.
constexpr Duration kRewriteFailureMemory = std::chrono::seconds(30);

// The owner had committed every record that is followed by more data than it may have uncommitted.
Sequence infer_committed_sequence(const WriteLog& log, RecordKey last, Sequence known_committed) {
  constexpr std::uint64_t kLimitBytes =
      kMaxUncommittedBytes + 2 * kMaxRecordDataBlocks * kBlockSize;
  std::uint64_t cost_bytes = 0;
  for (std::uint64_t count = 0; last.sequence > known_committed && cost_bytes < kLimitBytes &&
                                count < kMaxUncommittedRecords;
       ++count, last.sequence = last.sequence - 1) {
    if (const std::optional<RecordHeader> header = log.find_header(last);
        header && !header->is_zero) {
      cost_bytes += header->get_cost_bytes();
    }
  }
  return std::max(last.sequence, known_committed);
}

void add_commit_mark(const RecordKey& mark, proto::CopyReport& report) {
  auto& fragments = *report.mutable_fragments();
  const auto listed = std::ranges::find(fragments, to_integer(mark.epoch),
                                        &proto::CopyReport::FragmentContents::epoch);
  auto& fragment = listed != fragments.end() ? *listed : *fragments.Add();
  fragment.set_epoch(to_integer(mark.epoch));
  fragment.set_committed_sequence(
      std::max(fragment.committed_sequence(), to_integer(mark.sequence)));
}

void describe_commit_mark(const WriteLog& log, VolumeId volume_id, proto::CopyReport& report) {
  if (const std::optional<RecordKey> mark = log.find_commit_mark(volume_id)) {
    add_commit_mark(*mark, report);
  }
}

}  // namespace

CopyService::CopyService(EventLoop& loop, Result<WriteLog*> log, CopyServiceOptions options)
    : loop_(loop),
      log_(std::move(log)),
      options_(std::move(options)),
      start_time_(loop.get_time()),
      budgets_(options_.pool_bytes, options_.total_limit_bytes) {}

void CopyService::register_methods(RpcServer& server) {
  const auto handler = [this](const PeerIdentity& /*peer*/, auto request) {
    return handle_request(std::move(request));
  };
  const std::vector<std::string> roles{"host"};
  receiver_.register_methods(server);
  server.register_method<proto::RepairRecordRequest, proto::EmptyResponse>(roles, handler);
  server.register_method<proto::RenewLeaseRequest, proto::RenewLeaseResponse>(roles, handler);
  // A manager reads the log for a salvage.
  const std::vector<std::string> readers{"host", "manager"};
  server.register_method<proto::InspectCopyRequest, proto::CopyReport>(readers, handler);
  server.register_method<proto::ListRecordsRequest, proto::ListRecordsResponse>(readers, handler);
  server.register_method<proto::ReadRecordRequest, proto::ReadRecordResponse>(readers, handler);
  server.register_method<proto::TrimLogRequest, proto::EmptyResponse>(roles, handler);
  server.register_method<proto::WitnessCommitRequest, proto::EmptyResponse>(roles, handler);
  server.register_method<proto::HeartbeatRequest, proto::HeartbeatResponse>(
      roles, [this](const PeerIdentity& /*peer*/, const auto& /*request*/) {
        return Reply<proto::HeartbeatResponse>::make_ready(
            Message<proto::HeartbeatResponse>{.body = create_heartbeat()});
      });
}

proto::HeartbeatResponse CopyService::create_heartbeat() const {
  proto::HeartbeatResponse heartbeat;
  encode_copy_load(log_.is_ok() ? (*log_)->get_write_load() : WriteLoad(),
                   scheduling_delay_.get_peak_delay(), loop_.get_time(), *heartbeat.mutable_load());
  heartbeat.set_has_pending_appends(receiver_.has_pending_appends());
  heartbeat.set_completed_append_count(completed_append_count_);
  return heartbeat;
}

Status CopyService::get_device_status() const {
  return log_.is_ok() ? (*log_)->get_device_status() : log_.get_status();
}

bool CopyService::has_stalled_reads() const {
  const std::optional<TimePoint> start_time =
      log_.is_ok() ? (*log_)->find_read_stall_start_time() : std::nullopt;
  return start_time && loop_.get_time() - *start_time >= kReadStallTimeout;
}

Status CopyService::validate_readable() const {
  RETURN_IF_ERROR(get_device_status());
  if (first_rewrite_failure_time_ + kReadStallTimeout <= last_rewrite_failure_time_ &&
      loop_.get_time() < last_rewrite_failure_time_ + kRewriteFailureMemory) {
    return make_error(ErrorCode::kIoError, "the device cannot read the records that it rewrites");
  }
  if (const std::size_t count = (*log_)->count_hung_locations(); count > kMaxHungLocationCount) {
    return make_error(ErrorCode::kIoError, "reads of the device hang at location_count={}", count);
  }
  if (has_stalled_reads()) {
    return make_error(ErrorCode::kIoError, "the device completed no read within timeout_s={}",
                      kReadStallTimeout / std::chrono::seconds(1));
  }
  return {};
}

Status CopyService::get_health_status() const {
  RETURN_IF_ERROR(validate_readable());
  const std::optional<TimePoint> stall_start_time = (*log_)->get_write_load().stall_start_time;
  if (stall_start_time && loop_.get_time() - *stall_start_time >= kDeviceStallTimeout) {
    return make_error(ErrorCode::kTimeout, "the device completed no write within timeout_s={}",
                      kDeviceStallTimeout / std::chrono::seconds(1));
  }
  return {};
}

TimePoint CopyService::get_last_contact_time(VolumeId volume_id) const {
  const auto state = volumes_.find(volume_id);
  return state == volumes_.end() ? TimePoint() : state->second.last_contact_time;
}

Future<> CopyService::announce_stop() {
  is_stopping_ = true;
  const TimePoint start_time = loop_.get_time();
  const bool has_lease = std::ranges::any_of(
      volumes_, [&](const auto& entry) { return entry.second.lease_expiry > start_time; });
  if (has_lease) {
    co_await loop_.sleep_for(kRenewalInterval * 3 / 2);
  }
}

void CopyService::record_stop_notice(VolumeId volume_id, const std::string& host) {
  VolumeState& state = volumes_[volume_id];
  state.stopping_host = host;
  state.restart_deadline = loop_.get_time() + kRestartTimeout;
}

bool CopyService::is_restart_expected(VolumeId volume_id, const std::string& host) const {
  const auto state = volumes_.find(volume_id);
  return state != volumes_.end() && state->second.stopping_host == host &&
         loop_.get_time() < state->second.restart_deadline;
}

bool CopyService::is_full() const {
  return log_.is_ok() &&
         ((*log_)->get_total_cost_bytes() >= options_.total_limit_bytes || is_growth_stalled());
}

// The log cannot take the space of a read cache's write that hangs.
bool CopyService::is_growth_stalled() const {
  return growth_.is_pending() && loop_.get_time() >= growth_start_time_ + kDeviceStallTimeout;
}

Status CopyService::validate_epoch(VolumeId volume_id, Epoch epoch) const {
  const auto state = volumes_.find(volume_id);
  if (state != volumes_.end() && epoch < state->second.fence_epoch) {
    COUNT_PROBE("mirror.request_fenced");
    return make_error(ErrorCode::kFenced, "volume_id={}: epoch={} is below fence_epoch={}",
                      volume_id, epoch, state->second.fence_epoch);
  }
  return {};
}

Status CopyService::validate_open_fragment(VolumeId volume_id, Epoch epoch,
                                           std::uint64_t incarnation) const {
  if (incarnation != options_.incarnation) {
    COUNT_PROBE("mirror.request_for_earlier_incarnation");
    return make_error(ErrorCode::kFenced, "volume_id={}: the host restarted after epoch={} opened",
                      volume_id, epoch);
  }
  return validate_epoch(volume_id, epoch);
}

Status CopyService::validate_append(const RecordKey& key, const AppendAuthority& authority) const {
  RETURN_IF_ERROR(get_device_status());
  if (key.volume_id == VolumeId{0}) {
    return make_error(ErrorCode::kInvalidArgument, "a record cannot have volume_id=0");
  }
  if (authority.repair_lease_epoch) {
    return validate_epoch(key.volume_id, *authority.repair_lease_epoch);
  }
  // The log ignores such a record, so success would claim a copy that does not exist.
  if (key.sequence <= (*log_)->get_trim_sequence(key.volume_id)) {
    return make_error(ErrorCode::kFailedPrecondition, "volume_id={}: sequence={} is trimmed",
                      key.volume_id, key.sequence);
  }
  return validate_open_fragment(key.volume_id, key.epoch, authority.incarnation);
}

CopyService::Reply<proto::EmptyResponse> CopyService::handle_request(
    Message<proto::RepairRecordRequest> request) {
  Result<Record> record = decode_record(request);
  CO_RETURN_IF_ERROR(record);
  const RecordKey key = record->key;
  const AppendAuthority authority{.repair_lease_epoch = Epoch{request.body.lease_epoch()}};
  const Semaphore::Permit permit =
      co_await background_bytes_.acquire(record->data.bytes.get_size());
  const RecordHeader header = record->header;
  const bool is_rewrite = !header.is_zero && log_.is_ok() && (*log_)->find_header(key);
  if (unverified_rewrites_.contains({key.volume_id, key.epoch, key.sequence})) {
    co_return make_error(ErrorCode::kUnavailable,
                         "volume_id={}: the rewrite of sequence={} is not verified yet",
                         key.volume_id, key.sequence);
  }
  const bool is_damaged = is_rewrite && (*log_)->is_damaged(key);
  Future<Status> append = start_append(*std::move(record), authority);
  const Status status = co_await append;
  CO_RETURN_IF_ERROR(finish_append(key, authority, status));
  if (is_rewrite) {
    Future<Status> verification = verify_rewrite(key, header.range);
    if (is_damaged) {
      Promise<Status> promise;
      Future<Status> result = promise.get_future();
      verifications_.add_task(track_rewrite(key, std::move(verification), std::move(promise)));
      verification = std::move(result);
    }
    const Status read_status = co_await verification;
    CO_RETURN_IF_ERROR(read_status);
  }
  co_return Message<proto::EmptyResponse>();
}

// It outlasts the request, whose caller may time out before a hung read does.
Future<> CopyService::track_rewrite(RecordKey key, Future<Status> verification,
                                    Promise<Status> result) {
  const std::tuple rewrite{key.volume_id, key.epoch, key.sequence};
  unverified_rewrites_.insert(rewrite);
  const Status status = co_await verification;
  unverified_rewrites_.erase(rewrite);
  result.set_value(status);
}

// The log may have rewritten a damaged record into the same unreadable area.
Future<Status> CopyService::verify_rewrite(RecordKey key, BlockRange range) {
  const Result<BlockData> data = co_await (*log_)->read(key, range);
  const TimePoint now = loop_.get_time();
  // A trimmed record is not found.
  if (data.is_ok() || data.get_status().get_code() == ErrorCode::kNotFound) {
    co_return Status();
  }
  if (std::exchange(last_rewrite_failure_time_, now) + kReadStallTimeout < now) {
    first_rewrite_failure_time_ = now;
  }
  co_return data.get_status();
}

Future<Status> CopyService::start_append(Record record, const AppendAuthority& authority) {
  if (Status status = validate_append(record.key, authority); !status.is_ok()) {
    return Future<Status>::make_ready(std::move(status));
  }
  if (authority.repair_lease_epoch && is_full() && !(*log_)->find_header(record.key)) {
    return Future<Status>::make_ready(make_error(
        ErrorCode::kNoSpace, "the log has reached limit_bytes={}", options_.total_limit_bytes));
  }
  if (record.data.checksums.size() <= kMaxSmallBlockCount) {
    loop_.record_small_write();
  }
  scheduling_delay_.record_activity();
  Future<> space = options_.reserve_space(record.header.get_cost_bytes());
  if (space.is_ready()) {
    return (*log_)->append(std::move(record));
  }
  if (is_growth_stalled()) {
    return Future<Status>::make_ready(
        Status(ErrorCode::kNoSpace, "the read cache does not release space for the log"));
  }
  if (!growth_.is_pending()) {
    growth_ = options_.reserve_space(record.header.get_cost_bytes());
    growth_start_time_ = loop_.get_time();
  }
  return append_after(std::move(space), std::move(record));
}

Future<Status> CopyService::append_after(Future<> space, Record record) {
  co_await space;
  co_return co_await (*log_)->append(std::move(record));
}

Status CopyService::finish_append(const RecordKey& key, const AppendAuthority& authority,
                                  Status status) {
  RETURN_IF_ERROR(std::move(status));
  progress_time_ = loop_.get_time();
  ++completed_append_count_;
  // A fence that arrived meanwhile reported the log without this record.
  return validate_append(key, authority);
}

CopyService::Reply<proto::RenewLeaseResponse> CopyService::handle_request(
    Message<proto::RenewLeaseRequest> request) {
  const VolumeId volume_id{request.body.volume_id()};
  CO_RETURN_IF_ERROR(
      validate_open_fragment(volume_id, Epoch{request.body.epoch()}, request.body.incarnation()));
  CO_RETURN_IF_ERROR(validate_readable());
  if (!request.body.stopping_host().empty()) {
    record_stop_notice(volume_id, request.body.stopping_host());
  }
  (*log_)->raise_commit_mark(
      {volume_id, Epoch{request.body.epoch()}, Sequence{request.body.committed_sequence()}});
  VolumeState& state = volumes_[volume_id];
  state.last_contact_time = loop_.get_time();
  state.lease_expiry = state.last_contact_time + kLeasePeriod;
  if (options_.usage_journal != nullptr) {
    options_.usage_journal->record_report(volume_id, request.body.usage());
  }
  const BudgetAllocator::Claim claim{request.body.paid_iops(), request.body.is_local(),
                                     state.lease_expiry, request.body.dirty_bytes()};
  const BudgetAllocator::Grant grant = budgets_.grant_budget(
      volume_id, claim, (*log_)->get_cost_bytes(volume_id), (*log_)->get_total_cost_bytes());
  Message<proto::RenewLeaseResponse> response;
  response.body.set_dirty_budget_bytes(grant.budget_bytes);
  response.body.set_absent_bytes(grant.absent_bytes);
  response.body.set_is_stopping(is_stopping_);
  encode_copy_load((*log_)->get_write_load(), scheduling_delay_.get_peak_delay(),
                   state.last_contact_time, *response.body.mutable_load());
  response.body.set_window_bytes(windows_.grant_window(
      volume_id, {request.body.activity(), request.body.weight(), state.lease_expiry}));
  co_return response;
}

std::uint64_t CopyService::claim_transfer_window(VolumeId volume_id, std::uint64_t weight) {
  // No volume id has its highest bit set.
  return windows_.grant_window(VolumeId{~to_integer(volume_id)},
                               {proto::ACTIVITY_EXCESS, weight, loop_.get_time() + kLeasePeriod});
}

void CopyService::remove_expired_claims() {
  budgets_.remove_expired_claims(loop_.get_time());
  windows_.remove_expired_claims(loop_.get_time());
  receiver_.remove_expired_data();
}

CopyService::Reply<proto::CopyReport> CopyService::handle_request(
    Message<proto::InspectCopyRequest> request) {
  // I9: all shards have the same certificate and incarnation, and often the same device generation.
  const std::uint32_t shard_index = request.body.shard_key() % options_.shard_count;
  if (request.body.has_shard_key() && shard_index != options_.shard_index) {
    co_return make_error(ErrorCode::kUnavailable,
                         "volume_id={} is on shard_index={}, but this address has shard_index={}",
                         request.body.volume_id(), shard_index, options_.shard_index);
  }
  Message<proto::CopyReport> response;
  proto::CopyReport& report = response.body;
  report.set_incarnation(options_.incarnation);
  report.set_device_generation(options_.device_generation);
  report.set_is_device_failed(!get_health_status().is_ok());
  report.set_is_unreadable(has_stalled_reads());
  report.set_is_full(is_full());
  report.set_is_stopping(is_stopping_);
  report.set_mirrored_iops(budgets_.get_mirrored_iops());
  const VolumeId volume_id{request.body.volume_id()};
  if (log_.is_ok()) {
    report.set_trim_sequence(to_integer((*log_)->get_trim_sequence(volume_id)));
    report.set_has_pending_trim((*log_)->has_pending_trim(volume_id));
    encode_root_anchor((*log_)->get_anchor(volume_id), report);
  }
  if (request.body.lease_epoch() == 0) {
    if (log_.is_ok()) {
      describe_commit_mark(**log_, volume_id, report);
    }
    co_return response;
  }

  const Epoch lease_epoch{request.body.lease_epoch()};
  CO_RETURN_IF_ERROR(validate_epoch(volume_id, lease_epoch));
  const TimePoint now = loop_.get_time();
  VolumeState& state = volumes_[volume_id];
  state.fence_epoch = lease_epoch;
  state.last_contact_time = now;
  // I6: an earlier process may have granted a lease just before this one started.
  const TimePoint expiry = std::max({now, state.lease_expiry, start_time_ + kLeasePeriod});
  report.set_lease_remaining_ns(static_cast<std::uint64_t>((expiry - now).count()));
  if (options_.usage_journal != nullptr) {
    *report.mutable_usage() = options_.usage_journal->find_report(volume_id);
  }
  options_.release_lease(volume_id, lease_epoch);
  if (log_.is_ok()) {
    describe_contents(volume_id, report);
  }
  if (const std::optional<RecordKey>& end = volumes_[volume_id].committed_end) {
    add_commit_mark(*end, report);
  }
  co_return response;
}

void CopyService::describe_contents(VolumeId volume_id, proto::CopyReport& report) const {
  for (const FragmentContents& contents : (*log_)->list_fragments(volume_id)) {
    auto& fragment = *report.add_fragments();
    fragment.set_epoch(to_integer(contents.epoch));
    for (const SequenceRange& range : contents.ranges) {
      auto& output = *fragment.add_ranges();
      output.set_first(to_integer(range.first));
      output.set_last(to_integer(range.last));
    }
    std::set<Sequence> damaged(contents.damaged.begin(), contents.damaged.end());
    for (const auto& [rewrite_volume_id, epoch, sequence] : unverified_rewrites_) {
      if (rewrite_volume_id == volume_id && epoch == contents.epoch) {
        damaged.insert(sequence);
      }
    }
    for (const Sequence sequence : damaged) {
      fragment.add_damaged(to_integer(sequence));
    }
  }
  auto& fragments = *report.mutable_fragments();
  proto::CopyReport::FragmentContents* newest = fragments.empty() ? nullptr : &*fragments.rbegin();
  describe_commit_mark(**log_, volume_id, report);
  for (const std::uint64_t incarnation : (*log_)->list_incomplete_writers()) {
    report.add_incomplete_incarnations(incarnation);
  }
  if (newest != nullptr) {
    const RecordKey last{volume_id, Epoch{newest->epoch()},
                         Sequence{newest->ranges().rbegin()->last()}};
    newest->set_committed_sequence(
        to_integer(infer_committed_sequence(**log_, last, Sequence{newest->committed_sequence()})));
  }
}

CopyService::Reply<proto::ListRecordsResponse> CopyService::handle_request(
    Message<proto::ListRecordsRequest> request) {
  CO_RETURN_IF_ERROR(log_);
  RecordKey key{VolumeId{request.body.volume_id()}, Epoch{request.body.epoch()},
                Sequence{request.body.first_sequence()}};
  Message<proto::ListRecordsResponse> response;
  for (auto count = std::min(request.body.record_count(), kMaxListedRecords); count > 0; --count) {
    const std::optional<RecordHeader> header = (*log_)->find_header(key);
    if (!header) {
      break;
    }
    response.body.add_first_blocks(header->range.first);
    response.body.add_block_counts(header->range.count);
    response.body.add_zero_flags(header->is_zero);
    response.body.add_key_ids(header->key_id);
    ++key.sequence;
  }
  if (response.body.first_blocks().empty()) {
    co_return make_error(ErrorCode::kNotFound, "volume_id={} has no record epoch={} sequence={}",
                         key.volume_id, key.epoch, key.sequence);
  }
  co_return response;
}

CopyService::Reply<proto::ReadRecordResponse> CopyService::handle_request(
    Message<proto::ReadRecordRequest> request) {
  // kCorruption would state that the record is damaged.
  if (!log_.is_ok()) {
    co_return Status(ErrorCode::kIoError, std::string(log_.get_status().get_message()));
  }
  const RecordHeader part{{request.body.first_block(), request.body.block_count()}};
  CO_RETURN_IF_ERROR(validate_record_header(part));
  Semaphore::Permit permit;
  if (request.body.is_background()) {
    permit = co_await background_bytes_.acquire(part.range.get_size_bytes());
  }
  Result<BlockData> data = co_await (*log_)->read(get_record_key(request.body), part.range);
  CO_RETURN_IF_ERROR(data);
  Message<proto::ReadRecordResponse> response;
  response.body.mutable_checksums()->Add(data->checksums.begin(), data->checksums.end());
  response.body.set_key_id(data->key_id);
  response.payload.push_back(std::move(data->bytes));
  co_return response;
}

CopyService::Reply<proto::EmptyResponse> CopyService::handle_request(
    Message<proto::TrimLogRequest> request) {
  const VolumeId volume_id{request.body.volume_id()};
  // A write that a fenced holder completes late may lie below its successor's zero ranges, so it
  // must not raise the trim point.
  const Epoch lease_epoch{request.body.lease_epoch()};
  CO_RETURN_IF_ERROR(
      request.body.incarnation() == 0
          ? validate_epoch(volume_id, lease_epoch)
          : validate_open_fragment(volume_id, lease_epoch, request.body.incarnation()));
  CO_RETURN_IF_ERROR(log_);
  const Sequence sequence{request.body.sequence()};
  const RootVersion anchor = decode_root_anchor(request.body);
  const Status status = co_await (*log_)->trim(volume_id, sequence, anchor);
  CO_RETURN_IF_ERROR(status);
  // free_obsolete_records() removes a volume without records, including its pending trims.
  if ((*log_)->get_trim_sequence(volume_id) < sequence ||
      !(*log_)->get_anchor(volume_id).satisfies_anchor(anchor)) {
    co_return make_error(ErrorCode::kUnavailable,
                         "volume_id={} was removed during the trim to sequence={}", volume_id,
                         sequence);
  }
  co_return Message<proto::EmptyResponse>();
}

CopyService::Reply<proto::EmptyResponse> CopyService::handle_request(
    Message<proto::WitnessCommitRequest> request) {
  const RecordKey mark = get_record_key(request.body);
  CO_RETURN_IF_ERROR(get_health_status());
  if (mark.volume_id == VolumeId{0}) {
    co_return make_error(ErrorCode::kInvalidArgument, "a commit mark cannot have volume_id=0");
  }
  if (const std::uint64_t generation = request.body.device_generation();
      generation != 0 && generation != options_.device_generation) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the witness has device_generation={}, expected {}",
                         options_.device_generation, generation);
  }
  CO_RETURN_IF_ERROR(validate_epoch(mark.volume_id, mark.epoch));
  (*log_)->raise_commit_mark(mark);
  co_return Message<proto::EmptyResponse>();
}

void CopyService::free_obsolete_records(const proto::VolumeRecord& record) {
  if (!log_.is_ok()) {
    return;
  }
  WriteLog& log = **log_;
  const VolumeId volume_id{record.id()};
  const Sequence trim_sequence{record.trim_sequence()};
  for (const FragmentContents& contents : log.list_fragments(volume_id)) {
    const auto fragment =
        std::ranges::find(record.fragments(), to_integer(contents.epoch), &proto::Fragment::epoch);
    if (fragment == record.fragments().end()) {
      if (contents.epoch <= Epoch{record.epoch()}) {
        log.discard_records(volume_id, contents.epoch, Sequence{0});
      }
    } else if (fragment->is_sealed()) {
      log.discard_records(volume_id, contents.epoch, Sequence{fragment->last_sequence()});
    }
  }
  // The local trim point shows where an open fragment resumes, even if a restore of the metadata
  // undoes the record's. A commit mark is the only trace of records that corruption has removed.
  const std::optional<RecordKey> mark = log.find_commit_mark(volume_id);
  const proto::Fragment* open = find_open_fragment(record);
  const bool needs_mark =
      mark && mark->sequence > trim_sequence &&
      mark->epoch >= Epoch{open != nullptr ? open->epoch() : record.epoch() + 1};
  const bool needs_trim_point =
      open != nullptr && log.get_trim_sequence(volume_id) >= Sequence{open->first_sequence()};
  const RootVersion anchor = decode_root_anchor(record);
  const bool has_records = log.get_cost_bytes(volume_id) > 0;
  const bool is_witness_only = !has_records && log.get_trim_sequence(volume_id) == Sequence{0};
  if (!has_records && log.get_trim_sequence(volume_id) <= trim_sequence &&
      anchor.satisfies_anchor(log.get_anchor(volume_id)) && !needs_mark && !needs_trim_point) {
    log.remove_volume(volume_id);
  } else if (!is_witness_only && log.get_trim_sequence(volume_id) < trim_sequence) {
    std::ignore = log.trim(volume_id, trim_sequence, anchor);
  }
}

void CopyService::remove_deleted_volume(VolumeId volume_id) {
  volumes_[volume_id].fence_epoch = Epoch{std::numeric_limits<std::uint64_t>::max()};
  if (log_.is_ok()) {
    (*log_)->remove_volume(volume_id);
  }
}

}  // namespace twinblk
