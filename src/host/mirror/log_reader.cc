#include "host/mirror/log_reader.h"

#include <algorithm>
#include <deque>
#include <tuple>

#include "base/paid_io.h"
#include "base/probe.h"
#include "host/mirror/record_messages.h"
#include "metadata/lease/lease_transitions.h"
#include "qos/link/link_monitor.h"

namespace twinblk {
namespace {

constexpr Duration kCallTimeout = std::chrono::seconds(2);
constexpr Duration kFailureMemory = std::chrono::seconds(5);
constexpr std::uint64_t kCopyBatchRecords = 1024;
// More copies faster, but delays other volumes' writes; see journal/decisions/idle-fleet.md.
constexpr std::uint64_t kMaxCopyBytesInFlight = kMiB;

Future<Result<std::vector<BlockData>>> read_records(WriteLog& log, std::vector<RecordKey> keys) {
  co_return co_await log.read_records(std::move(keys));
}

// Each copy may be damaged in other blocks of a record, so a range that fails on both is divided.
template <typename Read>
Future<Result<BlockData>> read_in_parts(BlockRange range, Read read_range) {
  Result<BlockData> data = co_await read_range(range);
  const ErrorCode code = data.get_status().get_code();
  if (range.count == 1 || (code != ErrorCode::kCorruption && code != ErrorCode::kIoError)) {
    co_return std::move(data);
  }
  const BlockRange first_half{range.first, range.count / 2};
  const BlockRange second_half{first_half.get_end(), range.count - first_half.count};
  data = co_await read_in_parts(first_half, read_range);
  CO_RETURN_IF_ERROR(data);
  const Result<BlockData> rest = co_await read_in_parts(second_half, read_range);
  CO_RETURN_IF_ERROR(rest);
  data->bytes = concatenate_buffers(BufferList{data->bytes, rest->bytes});
  data->checksums.insert(data->checksums.end(), rest->checksums.begin(), rest->checksums.end());
  co_return std::move(data);
}

}  // namespace

void LogReader::record_failure(const std::string& host) {
  failure_times_[host] = client_.get_loop().get_time();
}

void LogReader::record_silent_hosts(const std::set<std::string>& hosts,
                                    const CopyReports& reports) {
  for (const std::string& host : hosts) {
    if (!reports.contains(host)) {
      record_failure(host);
    }
  }
}

std::optional<RecordKey> LogReader::find_local_key(Sequence sequence) const {
  const std::string& host = client_.get_local_host();
  const proto::Fragment* fragment = find_fragment(record_, sequence);
  const auto failure = failure_times_.find(host);
  if (fragment == nullptr ||
      std::ranges::count(get_record_copies(*fragment, sequence), host, &proto::Copy::host) == 0 ||
      (failure != failure_times_.end() &&
       client_.get_loop().get_time() < failure->second + kFailureMemory)) {
    return std::nullopt;
  }
  return RecordKey{client_.get_volume_id(), Epoch{fragment->epoch()}, sequence};
}

std::vector<std::string> LogReader::order_copies(const proto::Fragment& fragment,
                                                 Sequence sequence) const {
  std::vector<std::string> hosts;
  for (const proto::Copy& copy : get_record_copies(fragment, sequence)) {
    hosts.push_back(copy.host());
  }
  const TimePoint horizon = client_.get_loop().get_time() - kFailureMemory;
  std::ranges::sort(hosts, {}, [&](const std::string& host) {
    const auto failure = failure_times_.find(host);
    return std::tuple(
        failure == failure_times_.end() ? horizon : std::max(horizon, failure->second),
        host != client_.get_local_host());
  });
  return hosts;
}

Future<std::vector<BlockData>> LogReader::read_local_records(std::vector<RecordKey> keys,
                                                             std::uint64_t paid_io_count) {
  WriteLog* log = client_.get_local_service().find_log();
  if (keys.empty() || log == nullptr) {
    co_return std::vector<BlockData>();
  }
  const std::string& host = client_.get_local_host();
  CopyCallWindow& window = client_.get_call_window(host, CopyCallKind::kBackground);
  CopyCallWindow::Call call{paid_io_count};
  auto read = window.run_call(call, [&] { return read_records(*log, std::move(keys)); });
  Future<> failover_timer = window.wait_until_late(call, kFailoverTimeout);
  co_await wait_for_any(read, failover_timer);
  if (!read.is_ready() || !read.get_value().is_ok()) {
    record_failure(host);
    co_return std::vector<BlockData>();
  }
  co_return *read.take_value();
}

template <typename Response, typename Request>
Future<Result<Message<Response>>> LogReader::call_copy(const std::string& host,
                                                       const Message<Request>& request,
                                                       CopyCallKind kind,
                                                       CopyCallWindow::Call& call) {
  const CallOptions options{
      .timeout = kCallTimeout,
      .channel = kind == CopyCallKind::kGuestRead ? Channel::kSmallWrites : Channel::kBulk,
      .waits_while_peer_answers = true};
  return client_.get_call_window(host, kind).run_call(call, [this, host, &request, options] {
    return client_.call<Response>(host, request, options);
  });
}

template <typename Response, typename Request>
Future<Result<Message<Response>>> LogReader::call_any_copy(Sequence sequence,
                                                           Message<Request> request,
                                                           CopyCallKind kind,
                                                           std::uint64_t paid_io_count) {
  const proto::Fragment* fragment = find_fragment(record_, sequence);
  if (fragment == nullptr) {
    co_return make_error(ErrorCode::kUnavailable, "sequence={} is in no fragment", sequence);
  }
  request.body.set_volume_id(to_integer(client_.get_volume_id()));
  request.body.set_epoch(fragment->epoch());
  const std::vector<std::string> hosts = order_copies(*fragment, sequence);
  ErrorCode code = ErrorCode::kCorruption;
  std::string causes;
  // The first copy's call stays outstanding while the second is tried, in case it is only slow.
  using Call = Future<Result<Message<Response>>>;
  CopyCallWindow::Call first_call{paid_io_count};
  CopyCallWindow::Call second_call{paid_io_count};
  std::array<Call, 2> calls;
  calls[0] = call_copy<Response>(hosts.front(), request, kind, first_call);
  Future<> failover_timer =
      client_.get_call_window(hosts.front(), kind).wait_until_late(first_call, kFailoverTimeout);
  co_await wait_for_any(calls[0], failover_timer);
  if (calls[0].is_ready() && calls[0].get_value().is_ok()) {
    co_return calls[0].take_value();
  }
  COUNT_PROBE("mirror.read_from_other_copy");
  record_failure(hosts.front());
  calls[1] = call_copy<Response>(hosts.back(), request, kind, second_call);
  for (std::size_t remaining = calls.size(); remaining > 0; --remaining) {
    co_await wait_for_any(calls[0], calls[1]);
    const std::size_t index = calls[0].is_ready() ? 0 : 1;
    Result<Message<Response>> response = std::exchange(calls[index], {}).take_value();
    if (response.is_ok()) {
      co_return response;
    }
    const Status& error = response.get_status();
    if (error.get_code() != ErrorCode::kCorruption && error.get_code() != ErrorCode::kIoError) {
      code = ErrorCode::kUnavailable;
    } else if (error.get_code() == ErrorCode::kIoError && code == ErrorCode::kCorruption &&
               kind == CopyCallKind::kBackground) {
      code = ErrorCode::kIoError;
    }
    causes += fmt::format("; {}: {}", index == 0 ? hosts.front() : hosts.back(), error);
  }
  co_return make_error(code, "volume={}: sequence={} is unreadable on every copy{}", record_.name(),
                       sequence, causes);
}

Future<Result<std::vector<RecordHeader>>> LogReader::list_records(SequenceRange sequences) {
  Message<proto::ListRecordsRequest> request;
  const proto::Fragment* fragment = find_fragment(record_, sequences.first);
  // A copy may still hold records beyond the seal (I7).
  if (fragment != nullptr && fragment->is_sealed()) {
    sequences.last = std::min(sequences.last, Sequence{fragment->last_sequence()});
  }
  const std::uint64_t record_count = sequences.last - sequences.first + 1;
  request.body.set_first_sequence(to_integer(sequences.first));
  request.body.set_record_count(record_count);
  const auto response = co_await call_any_copy<proto::ListRecordsResponse>(
      sequences.first, std::move(request), CopyCallKind::kListing, /*paid_io_count=*/1);
  CO_RETURN_IF_ERROR(response);
  co_return decode_record_list(response->body, record_count);
}

// Most reads of dirty blocks find the local copy healthy and idle, and need no request message.
Future<Result<BlockData>> LogReader::read_blocks(Sequence sequence, BlockRange range) {
  const std::optional<RecordKey> key = find_local_key(sequence);
  WriteLog* log = client_.get_local_service().find_log();
  if (key && log != nullptr) {
    const std::uint64_t paid_io_count = count_paid_ios(range.get_size_bytes());
    if (Future<Semaphore::Permit> permit = guest_paid_ios_.acquire(paid_io_count);
        permit.is_ready()) {
      if (auto read = client_.get_call_window(client_.get_local_host(), CopyCallKind::kGuestRead)
                          .try_start_call(paid_io_count, [&] { return log->read(*key, range); })) {
        return wait_for_local_read(sequence, range, *std::move(read), permit.take_value());
      }
    }
  }
  return read_from_any_copy(sequence, range);
}

Future<Result<BlockData>> LogReader::wait_for_local_read(Sequence sequence, BlockRange range,
                                                         Future<Result<BlockData>> read,
                                                         Semaphore::Permit permit) {
  if (!read.is_ready()) {
    Future<> failover_timer = client_.get_loop().sleep_for(kFailoverTimeout);
    co_await wait_for_any(read, failover_timer);
  }
  permit = {};
  if (read.is_ready() && read.get_value().is_ok()) {
    co_return read.take_value();
  }
  COUNT_PROBE("mirror.read_from_other_copy");
  record_failure(client_.get_local_host());
  // The local read stays outstanding, in case it is only slow.
  Future<Result<BlockData>> other_read = read_from_any_copy(sequence, range);
  co_await wait_for_any(read, other_read);
  if (read.is_ready() && read.get_value().is_ok()) {
    co_return read.take_value();
  }
  co_return co_await other_read;
}

Future<Result<BlockData>> LogReader::read_from_any_copy(Sequence sequence, BlockRange range) {
  return read_in_parts(range, [this, sequence](BlockRange part) {
    return read_blocks(sequence, part, CopyCallKind::kGuestRead);
  });
}

Future<Result<BlockData>> LogReader::read_blocks(Sequence sequence, BlockRange range,
                                                 CopyCallKind kind) {
  const std::uint64_t paid_io_count = count_paid_ios(range.get_size_bytes());
  Semaphore::Permit permit;
  if (kind == CopyCallKind::kGuestRead) {
    permit = co_await guest_paid_ios_.acquire(paid_io_count);
  }
  Message<proto::ReadRecordRequest> request;
  request.body.set_sequence(to_integer(sequence));
  request.body.set_first_block(range.first);
  request.body.set_block_count(range.count);
  request.body.set_is_background(kind == CopyCallKind::kBackground);
  const auto response = co_await call_any_copy<proto::ReadRecordResponse>(
      sequence, std::move(request), kind, paid_io_count);
  CO_RETURN_IF_ERROR(response);
  co_return decode_block_data(response->body.checksums(), response->payload, range.count,
                              response->body.key_id());
}

Future<Status> LogReader::copy_records(Epoch epoch, SequenceSet sequences, std::string host,
                                       const Sequence& trim_sequence, qos::LinkMonitor* link) {
  for (auto interval = sequences.rbegin(); interval != sequences.rend(); ++interval) {
    Sequence last{boost::icl::last(*interval)};
    while (true) {
      const Sequence start = std::max(trim_sequence, Sequence{boost::icl::first(*interval)} - 1);
      if (last <= start) {
        break;
      }
      const SequenceRange batch{last - std::min(kCopyBatchRecords, last - start) + 1, last};
      const Status status = co_await copy_range(epoch, batch, host, link);
      CO_RETURN_IF_ERROR(status);
      last = batch.first - 1;
    }
  }
  co_return Status();
}

Future<Status> LogReader::copy_range(Epoch epoch, SequenceRange range, const std::string& host,
                                     qos::LinkMonitor* link) {
  std::deque<std::pair<std::uint64_t, Future<Status>>> in_flight;
  std::uint64_t in_flight_bytes = 0;
  std::deque<RecordHeader> headers;
  while (!range.is_empty() || !in_flight.empty()) {
    if (range.is_empty() || in_flight_bytes >= kMaxCopyBytesInFlight) {
      const Status status = co_await in_flight.front().second;
      CO_RETURN_IF_ERROR(status);
      in_flight_bytes -= in_flight.front().first;
      in_flight.pop_front();
    } else if (headers.empty()) {
      const auto listed = co_await list_records(range);
      CO_RETURN_IF_ERROR(listed);
      headers.assign(listed->begin(), listed->end());
    } else {
      if (link != nullptr && !headers.front().is_zero) {
        co_await link->admit_repair(headers.front().range.get_size_bytes());
      }
      const RecordKey key{client_.get_volume_id(), epoch, range.first};
      in_flight_bytes += headers.front().get_cost_bytes();
      in_flight.emplace_back(headers.front().get_cost_bytes(),
                             copy_record(key, headers.front(), host));
      headers.pop_front();
      ++range.first;
    }
  }
  co_return Status();
}

Future<Status> LogReader::copy_record(RecordKey key, RecordHeader header, const std::string& host) {
  Record record{key, header};
  if (!header.is_zero) {
    Future<Result<BlockData>> read = read_in_parts(header.range, [this, key](BlockRange part) {
      return read_blocks_in_background(key.sequence, part);
    });
    Result<BlockData> data = co_await read;
    CO_RETURN_IF_ERROR(data);
    record.data = std::move(*data);
    record.header.key_id = record.data.key_id;
  }
  const auto request = encode_record(record, client_.get_lease_epoch());
  CopyCallWindow::Call call{count_paid_ios(record.data.bytes.get_size())};
  const auto response =
      co_await call_copy<proto::EmptyResponse>(host, request, CopyCallKind::kRepair, call);
  COUNT_PROBE("mirror.record_copied");
  copied_bytes_ += response.is_ok() ? record.data.bytes.get_size() : 0;
  co_return response.get_status();
}

}  // namespace twinblk
