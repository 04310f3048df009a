#include "backend/client/stripe_writer.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "backend/client/group_selection.h"
#include "backend/client/stripe_transfer.h"
#include "backend/client/unit_requests.h"
#include "base/probe.h"
#include "proto/stripe_unit.pb.h"

namespace twinblk::stripe {
namespace {

using namespace std::chrono_literals;

// About 50 microseconds of 8+3.
constexpr std::uint32_t kEncodingSliceRowCount = 8;
// Units up to this size use their own connection, so that a commit record passes queued stripes.
constexpr std::uint64_t kMaxSmallUnitBytes = 32 * kKiB;
// A write that meets B2 waits for its other units as long again as it has taken, within these.
constexpr Duration kMinStragglerDelay = 25ms;
constexpr Duration kMaxStragglerDelay = 100ms;
constexpr int kLateLatencyFactor = 4;
constexpr Duration kProgressCheckInterval = 50ms;
constexpr Duration kRetryDelay = 20ms;
constexpr Duration kFullDuration = 1s;
constexpr Duration kWarningDelay = 5s;
constexpr Duration kWarningInterval = 30s;

// One attempt to write a stripe under one version of its group (I16). Its unit writes continue
// after it has ended: cancelling a call would not unsend it, and would probe its connection.
class WriteAttempt : public std::enable_shared_from_this<WriteAttempt> {
 public:
  WriteAttempt(std::shared_ptr<StoreContext> store, StripeId id,
               std::unique_ptr<StripeTransfer> transfer, GroupRequest request)
      : store_(std::move(store)),
        client_(store_->client),
        id_(id),
        transfer_(std::move(transfer)),
        group_(transfer_->get_group()),
        rule_(client_.groups, group_),
        request_(request),
        unit_bytes_(group_.code.get_unit_page_count(request.page_count) * kBlockSize) {}

  // The caller keeps the attempt alive.
  Future<Status> write_units();

 private:
  using Response = Result<Message<proto::WriteUnitResponse>>;

  static bool contains(UnitMask units, const UnitLocation& member) {
    return (units >> member.unit_index & 1) != 0;
  }
  DriveHistory& get_history(const UnitLocation& member) const {
    return client_.drives.get_history(member.drive_id);
  }
  Future<> write_unit(std::shared_ptr<WriteAttempt> self, UnitLocation member);
  Future<Response> send_unit(UnitLocation member);
  void record_acknowledgement(const UnitLocation& member, const proto::WriteUnitResponse& response);
  void record_error(const UnitLocation& member, const Status& error);
  // Adds the pending units to the stragglers, or removes them.
  void count_stragglers(UnitMask units, bool is_added);
  UnitMask find_late_units() const;
  bool should_give_up();
  void end_attempt();
  void delete_unit(const UnitLocation& member);

  std::shared_ptr<StoreContext> store_;
  StripeClientContext& client_;
  StripeId id_;
  std::unique_ptr<StripeTransfer> transfer_;
  const UnitGroup& group_;
  DurabilityRule rule_;
  GroupRequest request_;
  std::uint64_t unit_bytes_;
  TimePoint start_time_;
  Duration latest_latency_{};  // Of the latest acknowledgement.
  UnitMask pending_units_ = 0;
  UnitMask synced_units_ = 0;
  UnitMask expected_units_ = 0;  // Those on drives that worked at the start.
  UnitMask skipped_units_ = 0;   // Those on drives that were known to be full then.
  bool has_full_drive_ = false;
  Status last_error_;
  bool is_refused_ = false;  // last_error_ ends the attempt, whatever the other drives answer.
  bool has_ended_ = false;
  bool has_succeeded_ = false;
  Condition progress_;
  Condition cancellation_;
};

Future<Status> WriteAttempt::write_units() {
  const absl::Cleanup end = [this] { end_attempt(); };
  transfer_->occupy_window();
  start_time_ = client_.loop.get_time();
  last_error_ = make_error(ErrorCode::kUnavailable, "its drives have too many unanswered writes");
  for (const UnitLocation& member : group_.get_current_members()) {
    const DriveHistory& history = get_history(member);
    if (history.straggler_bytes == 0 && !client_.drives.is_suspect(member.drive_id)) {
      expected_units_ |= 1U << member.unit_index;
    }
    if (start_time_ < history.full_deadlines[to_integer(request_.space_class)]) {
      skipped_units_ |= 1U << member.unit_index;
    }
    // Suspect drives get their units too, which shows their recovery and saves a repair.
    if (accepts_unit(client_, history)) {
      client_.background_tasks.add_task(write_unit(shared_from_this(), member));
    } else {
      transfer_->release_unit(member);
    }
  }
  TimePoint check_time = start_time_ + kConnectivityCheckInterval;
  while (!is_refused_ && !rule_.is_satisfied_by(synced_units_) &&
         rule_.is_satisfied_by(synced_units_ | pending_units_) && !should_give_up()) {
    co_await wait_at_most(client_.loop, kProgressCheckInterval, progress_.wait());
    if (synced_units_ == 0 && client_.loop.get_time() >= check_time) {
      check_time = client_.loop.get_time() + kConnectivityCheckInterval;
      client_.groups.check_connectivity(group_.members.front().drive_id);
    }
  }
  Future<> timer =
      client_.loop.sleep_for(std::clamp(latest_latency_, kMinStragglerDelay, kMaxStragglerDelay));
  while (!is_refused_ && rule_.is_satisfied_by(synced_units_) &&
         (pending_units_ & expected_units_) != 0 && !timer.is_ready()) {
    Future<> progress = progress_.wait();
    co_await wait_for_any(progress, timer);
  }
  if (is_refused_ || !rule_.is_satisfied_by(synced_units_)) {
    COUNT_PROBE("stripe.write_failed");
    const ErrorCode code =
        has_full_drive_ && !is_refused_ ? ErrorCode::kNoSpace : last_error_.get_code();
    co_return make_error(code, "stripe_id={} was not stored in group_id={:x}: {}", id_,
                         to_integer(group_.id), last_error_);
  }
  client_.late_write_backoff.reset_delay();
  has_succeeded_ = true;
  co_return Status();
}

// Without any acknowledgement the cause may be this host or its link, so time alone shows nothing.
UnitMask WriteAttempt::find_late_units() const {
  const Duration timeout =
      std::max(client_.late_write_backoff.get_delay(), kLateLatencyFactor * latest_latency_);
  UnitMask late_units = 0;
  for (const UnitLocation& member : group_.get_current_members()) {
    const TimePoint progress_time = std::max(start_time_, get_history(member).acknowledgement_time);
    if (contains(pending_units_, member) && client_.loop.get_time() >= progress_time + timeout &&
        (synced_units_ != 0 || client_.drives.is_suspect(member.drive_id))) {
      late_units |= 1U << member.unit_index;
    }
  }
  return late_units;
}

// True if the write needs late drives, and another group does not.
bool WriteAttempt::should_give_up() {
  const UnitMask late_units = find_late_units();
  if (rule_.is_satisfied_by((synced_units_ | pending_units_) & ~late_units)) {
    return false;
  }
  count_stragglers(late_units, /*is_added=*/true);
  const bool has_alternative = choose_working_group(client_, request_).has_value();
  count_stragglers(late_units, /*is_added=*/false);
  if (has_alternative) {
    COUNT_PROBE("stripe.late_write_abandoned");
    last_error_ = make_error(ErrorCode::kTimeout, "unit_mask={:#x} is not synced", late_units);
    // Writes that were in flight together share one cause.
    if (start_time_ >= client_.late_write_time) {
      client_.late_write_time = client_.loop.get_time();
      client_.late_write_backoff.take_delay();
    }
  }
  return has_alternative;
}

void WriteAttempt::count_stragglers(UnitMask units, bool is_added) {
  const std::uint64_t change = is_added ? unit_bytes_ : -unit_bytes_;
  for (const UnitLocation& member : group_.get_current_members()) {
    if (contains(units, member)) {
      get_history(member).straggler_bytes += change;
      client_.straggler_bytes += change;
    }
  }
}

void WriteAttempt::end_attempt() {
  has_ended_ = true;
  transfer_->release_window();
  count_stragglers(pending_units_, /*is_added=*/true);
  if (client_.straggler_bytes > kMaxStragglerBytes) {
    cancellation_.notify_all();
  }
  for (const UnitLocation& member : group_.get_current_members()) {
    if (!has_succeeded_ && !contains(pending_units_, member)) {
      delete_unit(member);
    }
  }
}

// The caller has no pointer to a failed stripe, so no commit can add it (B7). Left on the drives,
// it would look like a loss until the next checkpoint.
void WriteAttempt::delete_unit(const UnitLocation& member) {
  client_.background_tasks.add_task(request_deletion(*store_, member.drive_id, {id_}));
}

Future<> WriteAttempt::write_unit(std::shared_ptr<WriteAttempt> /*self*/, UnitLocation member) {
  DriveHistory& history = get_history(member);
  const UnitMask bit = 1U << member.unit_index;
  pending_units_ |= bit;
  history.outstanding_write_bytes += unit_bytes_;
  Future<Response> call = send_unit(member);
  Future<> cancellation = cancellation_.wait();
  co_await wait_for_any(call, cancellation);
  pending_units_ &= ~bit;
  history.outstanding_write_bytes -= unit_bytes_;
  if (!call.is_ready()) {
    COUNT_PROBE("stripe.straggler_cancelled");
  } else if (call.get_value().is_ok()) {
    record_acknowledgement(member, call.get_value()->body);
  } else {
    record_error(member, call.get_value().get_status());
  }
  call = {};
  transfer_->release_unit(member);
  if (has_ended_) {
    count_stragglers(bit, /*is_added=*/false);
    if (!has_succeeded_) {
      delete_unit(member);
    }
  }
  progress_.notify_all();
}

Future<WriteAttempt::Response> WriteAttempt::send_unit(UnitLocation member) {
  std::uint32_t first_page = transfer_->get_sent_page_count(member);
  const bool is_small = first_page == 0 && unit_bytes_ <= kMaxSmallUnitBytes;
  const CallOptions options{.timeout = Duration::max(),
                            .channel = is_small ? Channel::kSmallWrites : Channel::kBulk};
  // The second call replaces a connection that an earlier process of the server had accepted, or
  // the parts that the drive has lost.
  for (bool is_repeated = first_page == 0 && client_.drives.has_failed(member.drive_id);;
       is_repeated = true, first_page = 0) {
    const Result<Endpoint> endpoint = find_endpoint(client_.groups, member.drive_id);
    CO_RETURN_IF_ERROR(endpoint);
    StripeTransfer::Part part = transfer_->make_last_part(member, first_page);
    Future<Response> call = client_.rpc_client.call<proto::WriteUnitResponse>(
        *endpoint, part.request, options, std::move(part.pages));
    Future<> silence = client_.drives.wait_for_silence(*endpoint, options.channel);
    co_await wait_for_any(call, silence);
    if (!call.is_ready()) {
      co_return make_error(ErrorCode::kUnavailable, "node={} answers no ping", endpoint->name);
    }
    const ErrorCode code = call.get_value().get_status().get_code();
    if (is_repeated ||
        (code != ErrorCode::kUnavailable && code != ErrorCode::kFailedPrecondition)) {
      co_return call.take_value();
    }
  }
}

void WriteAttempt::record_acknowledgement(const UnitLocation& member,
                                          const proto::WriteUnitResponse& response) {
  synced_units_ |= 1U << member.unit_index;
  latest_latency_ = client_.loop.get_time() - start_time_;
  client_.drives.record_success(member.drive_id);
  transfer_->record_response(member, response, latest_latency_);
}

void WriteAttempt::record_error(const UnitLocation& member, const Status& error) {
  const ErrorCode code = error.get_code();
  if (code == ErrorCode::kNoSpace) {
    has_full_drive_ = true;
    get_history(member).full_deadlines[to_integer(request_.space_class)] =
        client_.loop.get_time() + kFullDuration;
  } else if (code == ErrorCode::kConflict) {
    client_.groups.request_refresh_from(member.drive_id);
  } else if (code != ErrorCode::kFenced && code != ErrorCode::kPermissionDenied) {
    client_.drives.record_failure(member.drive_id);
  }
  if (is_refused_) {
    return;
  }
  is_refused_ = code == ErrorCode::kFenced ||
                (code == ErrorCode::kNoSpace && request_.space_class == SpaceClass::kDestage &&
                 !(request_.is_admitted && contains(skipped_units_, member)));
  // The pages were verified, so a drive's other errors do not make a new attempt futile.
  last_error_ = make_error(is_refused_ ? code : ErrorCode::kUnavailable, "drive_id={:x}: {}",
                           to_integer(member.drive_id), error);
}

Result<std::uint32_t> validate_stripe(const StoreContext& store, const StripeId& id,
                                      const std::vector<BlockData>& pages,
                                      StripeWriteOptions options) {
  std::size_t page_count = 0;
  bool is_valid = store.epoch != Epoch{0} && id.volume_id == store.volume_id &&
                  options.space_class != SpaceClass::kRepair;
  for (const BlockData& part : pages) {
    page_count += part.checksums.size();
    is_valid &= part.bytes.get_size() == part.checksums.size() * kBlockSize;
  }
  if (!is_valid || page_count == 0 || page_count > kMaxStripePageCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "volume_id={} epoch={} cannot write stripe_id={} with page_count={}",
                      store.volume_id, store.epoch, id, page_count);
  }
  return static_cast<std::uint32_t>(page_count);
}

Future<Result<UnitGroup>> wait_for_group(StoreContext& store, GroupRequest request,
                                         bool fails_without_space) {
  StripeClientContext& client = store.client;
  TimePoint warning_time = client.loop.get_time() + kWarningDelay;
  while (true) {
    if (std::optional<UnitGroup> group = choose_write_group(client, request)) {
      co_return *std::move(group);
    }
    if (fails_without_space && is_write_out_of_space(client, request)) {
      co_return make_error(ErrorCode::kNoSpace,
                           "volume_id={}: no group has space for page_count={}", store.volume_id,
                           request.page_count);
    }
    if (client.loop.get_time() >= warning_time) {
      warning_time += kWarningInterval;
      spdlog::warn("destage of volume_id={} waits: too many drives are full or unreachable",
                   store.volume_id);
    }
    client.groups.request_refresh();
    co_await wait_at_most(client.loop, kProgressCheckInterval, client.groups.wait_for_change());
  }
}

bool is_current_group(StripeClientContext& client, const UnitGroup& group) {
  const Result<UnitGroup> current = load_unit_group(client.groups, group.id);
  return current.is_ok() && current->version == group.version;
}

Future<Result<std::vector<EncodedUnit>>> encode_stripe(EventLoop& loop, ErasureCode code,
                                                       const std::vector<BlockData>& pages) {
  StripeEncoder encoder(code, pages);
  while (true) {
    CO_RETURN_IF_ERROR(
        encoder.encode_rows(kEncodingSliceRowCount * kMaxDataCount / code.data_count));
    if (encoder.is_finished()) {
      co_return encoder.take_units();
    }
    co_await loop.yield_to_requests();
  }
}

}  // namespace

Future<Result<StoredStripe>> write_stripe_units(std::shared_ptr<StoreContext> store, StripeId id,
                                                std::vector<BlockData> pages,
                                                StripeWriteOptions options) {
  StripeClientContext& client = store->client;
  const Result<std::uint32_t> page_count = validate_stripe(*store, id, pages, options);
  CO_RETURN_IF_ERROR(page_count);
  std::erase_if(pages, [](const BlockData& part) { return part.checksums.empty(); });
  const GroupRequest request{*page_count, options.space_class, options.group_id,
                             /*is_admitted=*/options.traffic == Traffic::kDestage};
  StorePacer::Flow& flow = store->pacing->get_flow(options.traffic);
  flow.pacer.start_batch(client.loop.get_time());
  flow.write_page_count += *page_count;
  const absl::Cleanup end_write = [&] {
    flow.write_page_count -= *page_count;
    if (flow.write_page_count == 0) {
      flow.pacer.finish_batch(client.loop.get_time());
    }
  };

  // A write that waits for a group does not hold `order`, since a later one may free space (B8).
  Result<UnitGroup> chosen = co_await wait_for_group(*store, request, options.fails_without_space);
  CO_RETURN_IF_ERROR(chosen);
  UnitGroup group = *std::move(chosen);
  Semaphore::Permit order = co_await flow.write_order.acquire();
  std::unique_ptr<StripeTransfer> transfer;
  const auto create_transfer = [&](std::vector<EncodedUnit>& units) {
    transfer = std::make_unique<StripeTransfer>(*store, id, group, request, options.traffic,
                                                std::move(units));
  };
  qos::RequestTag tag;
  if (group.code.get_unit_page_count(*page_count) > client.get_slice_page_count(group)) {
    group = choose_write_group(client, request).value_or(group);
    Result<std::vector<EncodedUnit>> units = co_await encode_stripe(store->loop, group.code, pages);
    CO_RETURN_IF_ERROR(units);
    if (is_current_group(client, group)) {
      create_transfer(*units);
      co_await transfer->send_leading_parts();
    }
  }
  if (!transfer) {
    tag = co_await prepay_stripe(*store, group, options.traffic, *page_count);
  }
  // The code is not known yet, and replicas are the largest.
  const Semaphore::Permit permit =
      co_await client.writing_bytes.acquire(kReplicatedCode.get_raw_bytes(*page_count));
  // The waits above may be long. Encoding is short, but the group must outlast it too.
  if (transfer && !is_current_group(client, group)) {
    transfer = nullptr;
  }
  while (!transfer) {
    Future<Result<UnitGroup>> choice = wait_for_group(*store, request, options.fails_without_space);
    if (!choice.is_ready()) {
      order = {};
    }
    chosen = co_await choice;
    CO_RETURN_IF_ERROR(chosen);
    group = *std::move(chosen);
    Result<std::vector<EncodedUnit>> units = co_await encode_stripe(store->loop, group.code, pages);
    CO_RETURN_IF_ERROR(units);
    if (is_current_group(client, group)) {
      create_transfer(*units);
      transfer->set_tag(tag);
    }
  }
  const StoredStripe stripe{{id, group.id, *page_count, pages.back().checksums.back()}, group.code};
  const auto attempt = std::make_shared<WriteAttempt>(store, id, std::move(transfer), request);
  Future<Status> write = attempt->write_units();
  order = {};
  const Status status = co_await write;
  if (status.is_ok()) {
    co_return stripe;
  }
  co_await client.loop.sleep_for(kRetryDelay);
  co_return status;
}

}  // namespace twinblk::stripe
