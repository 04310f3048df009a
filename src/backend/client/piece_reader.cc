#include "backend/client/piece_reader.h"

#include <bit>

#include "backend/client/unit_read.h"
#include "backend/client/unit_requests.h"
#include "base/probe.h"

namespace twinblk::stripe {
namespace {

using namespace std::chrono_literals;

// Two hedges in a row stay below 50 ms.
constexpr Duration kMinGuestHedgeDelay = 15ms;
constexpr Duration kMinQueuedHedgeDelay = 60ms;  // While a hedge would wait in other queues.
constexpr Duration kMinBackgroundHedgeDelay = 250ms;
constexpr Duration kMaxQueuedSilence = 1s;
constexpr double kHedgeCreditPerRead = 0.03;
constexpr int kHedgeLatencyFactor = 4;
constexpr Duration kMinRetryDelay = 25ms;
constexpr Duration kMaxRetryDelay = 500ms;
constexpr Duration kGroupRefreshTimeout = 2s;
constexpr std::size_t kMaxSmallPieceBytes = 32 * kKiB;

static_assert(kReadTickInterval < kMinGuestHedgeDelay);

class PieceRead {
 public:
  PieceRead(StoreContext& store, const StripeId& stripe_id, const UnitGroup& group,
            const ReadPiece& piece, Traffic traffic)
      : store_(store),
        client_(store.client),
        stripe_id_(stripe_id),
        group_id_(group.id),
        code_(group.code),
        piece_(piece),
        traffic_(traffic),
        pacer_(store.pacing->get_flow(traffic).pacer),
        is_guest_read_(traffic == Traffic::kGuestRead),
        cost_(std::max<std::uint64_t>(count_paid_ios(piece.device_row_count * kBlockSize),
                                      piece.operation_count)),
        decoder_(group.code, piece) {
    set_members(group);
  }
  PieceRead(const PieceRead&) = delete;
  PieceRead& operator=(const PieceRead&) = delete;
  ~PieceRead();

  Future<qos::VolumePacer::Turn> acquire_turn();
  // Call it with the turn. The result completes at the first response.
  Future<> start_read();
  bool is_complete() const { return decoder_.is_complete(); }
  // Hedges and repeats calls until is_complete() or the piece is lost.
  Future<Status> wait_for_rows();
  Buffer take_rows();

 private:
  enum class State : std::uint8_t {
    kIdle,
    kPending,
    kLate,  // Pending, but others are asked as if it had failed.
    kReceived,
    kMissing,
    kDamaged,
    kUnreachable,
  };
  struct Source {
    UnitLocation location;
    State state = State::kIdle;
    TimePoint start_time;
    std::unique_ptr<UnitRead> call;

    bool is_pending() const { return state == State::kPending || state == State::kLate; }
  };

  bool is_direct(const Source& source) const {
    return source.location.unit_index == piece_.unit_index || code_.data_count == 1;
  }
  bool is_avoided(const Source& source) const {
    const DriveId id = source.location.drive_id;
    return client_.drives.is_suspect(id) ||
           now_ < client_.drives.get_history(id).read_avoidance_deadline;
  }
  double get_queue_factor(const Source& source) const {
    const double count =
        client_.drives.get_history(source.location.drive_id).outstanding_read_count;
    return (1 + count) * (1 + count);
  }
  // For how long the source's drive has answered no read while this one waits.
  Duration get_silence(const Source& source) const {
    return now_ - std::max(source.start_time,
                           client_.drives.get_history(source.location.drive_id).read_response_time);
  }
  bool is_group_congested() const { return 2 * count_congested_sources() > std::ssize(sources_); }
  MedianLatency& get_median_latency() const {
    return is_guest_read_ ? client_.guest_read_latency : client_.background_read_latency;
  }
  void update_time() { now_ = client_.loop.get_time(); }
  qos::Congestion get_congestion(const Source& source) const {
    return client_.congestion.get_congestion(
        client_.drives.get_history(source.location.drive_id).congestion_index, now_);
  }
  void set_members(const UnitGroup& group);
  // Returns true if the group had changed.
  bool reload_members();
  std::ptrdiff_t count_congested_sources() const;
  double draw_rank(const Source& source) const;
  bool choose_decoding() const;
  Source* find_idle_source(bool needs_direct, UnitMask excluded_units);
  // Starts the fewest calls that can complete the piece. Returns false if too few are possible.
  bool start_calls();
  Channel choose_channel() const;
  void start_call(Source& source);
  void receive_response(Source& source, const UnitRead::Response& response);
  void record_error(Source& source, const Status& error);
  Duration compute_hedge_delay() const;
  bool has_queued_call() const;
  bool admit_hedge();
  bool is_unrecoverable() const;
  Future<bool> refresh_members();
  void release_window() { pacer_.release_read_window(std::exchange(window_cost_, 0)); }
  void set_idle(State previous_state);
  void report_missing_unit();
  void report_outcome();
  Status make_loss_error() const;

  StoreContext& store_;
  StripeClientContext& client_;
  const StripeId& stripe_id_;
  GroupId group_id_;
  std::uint64_t group_version_ = 0;
  bool has_dropped_drive_ = false;
  ErasureCode code_;
  const ReadPiece& piece_;
  Traffic traffic_;
  qos::VolumePacer& pacer_;
  bool is_guest_read_;
  std::uint64_t cost_;  // Of each call, in paid I/Os.
  std::uint64_t window_cost_ = 0;
  bool is_started_ = false;
  bool has_timeouts_ = false;  // Each call has one.
  bool prefers_decoding_ = false;
  bool is_destination_used_ = false;
  double hedge_cost_ = 0;  // Returned to the client if the drive was really late.
  int hedge_count_ = 0;
  TimePoint hedge_time_;
  TimePoint
      now_;  // update_time() sets it after each suspension, which saves most reads of the clock.
  PieceDecoder decoder_;
  Promise<void> progress_;
  absl::InlinedVector<Source, kMaxDataCount + kMaxParityCount + 1> sources_;
};

void PieceRead::set_members(const UnitGroup& group) {
  group_version_ = group.version;
  has_dropped_drive_ = group.has_dropped_drive;
  sources_.clear();
  for (const UnitLocation& member : group.members) {
    sources_.push_back({member});
  }
}

bool PieceRead::reload_members() {
  const Result<UnitGroup> group = load_unit_group(client_.groups, group_id_);
  if (!group.is_ok() || group->version == group_version_ || group->code != code_) {
    return false;
  }
  set_members(*group);
  return true;
}

std::ptrdiff_t PieceRead::count_congested_sources() const {
  if (!client_.may_have_congestion(now_)) {
    return 0;
  }
  return std::ranges::count_if(sources_, [this](const Source& source) {
    const DriveHistory& history = client_.drives.get_history(source.location.drive_id);
    return now_ < history.congestion_time + kMaxQueuedSilence ||
           client_.congestion.get_congestion(history.congestion_index, now_).price > 0;
  });
}

// The lowest rank wins with a probability that falls with the source's price and divisor. Always
// choosing the lowest price would move all reads of all hosts at once.
double PieceRead::draw_rank(const Source& source) const {
  constexpr double kMinWeight = 0.03;  // Bounds the loop gain at high prices.
  const qos::Congestion congestion = get_congestion(source);
  const double neutral_price = pacer_.get_neutral_price(now_);
  const double weight = (kMinWeight + neutral_price / (neutral_price + congestion.price)) /
                        congestion.reservation_divisor;
  return -std::log(static_cast<double>(client_.loop.generate_random() | 1) * 0x1p-64) / weight;
}

// A block has only one drive, so a congested one sheds reads to the idle drives of its group.
bool PieceRead::choose_decoding() const {
  const double price = get_congestion(sources_[piece_.unit_index]).price;
  if (code_.data_count == 1 || price == 0) {
    return false;
  }
  double other_price = 0;
  for (const Source& source : sources_) {
    if (!is_direct(source)) {
      const DriveId id = source.location.drive_id;
      const double source_price = get_congestion(source).price;
      const bool is_known =
          !is_avoided(source) &&
          now_ < client_.drives.get_history(id).read_response_time + kMaxQueuedSilence;
      // The prices of busy drives differ too much by chance to justify more work.
      other_price += !is_known          ? price
                     : source_price > 0 ? std::max(source_price, price / code_.data_count)
                                        : 0;
    }
  }
  const double decoding_price =
      code_.data_count *
      (pacer_.get_neutral_price(now_) + other_price / static_cast<double>(sources_.size() - 1));
  return static_cast<double>(client_.loop.generate_random()) * 0x1p-64 * price > decoding_price;
}

// An outgoing member has the older units, and its replacement the newer ones, so either may miss.
PieceRead::Source* PieceRead::find_idle_source(bool needs_direct, UnitMask excluded_units) {
  const bool has_choice = !needs_direct || code_.data_count == 1;
  // Without an outgoing member there is nothing to rank.
  if (!has_choice && sources_.size() == code_.get_unit_count()) {
    Source& direct = sources_[piece_.unit_index];
    return direct.state == State::kIdle ? &direct : nullptr;
  }
  Source* best = nullptr;
  std::tuple<bool, double, std::size_t> best_rank;
  const std::size_t rotation = stripe_id_.counter + piece_.ranges.front().first_row;
  const bool is_congested = has_choice && count_congested_sources() > 0;
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    Source& source = sources_[index];
    if (source.state != State::kIdle || is_direct(source) != needs_direct ||
        (excluded_units >> source.location.unit_index & 1) != 0) {
      continue;
    }
    const std::tuple rank(is_avoided(source),
                          (is_congested ? draw_rank(source) : 1) * get_queue_factor(source),
                          (index + rotation) % sources_.size());
    if (best == nullptr || rank < best_rank) {
      best = &source;
      best_rank = rank;
    }
  }
  return best;
}

bool PieceRead::start_calls() {
  UnitMask decodable_units = 0;
  bool has_pending_source = false;
  for (const Source& source : sources_) {
    if (source.state == State::kPending && is_direct(source)) {
      return true;
    }
    if (source.state == State::kPending ||
        (source.state == State::kReceived && !is_direct(source))) {
      has_pending_source |= source.state == State::kPending;
      decodable_units |= 1U << source.location.unit_index;
    }
  }
  // Received units that did not decode include a wrong one, so one more is needed.
  const auto is_sufficient = [&] {
    return has_pending_source &&
           static_cast<std::uint32_t>(std::popcount(decodable_units)) >= code_.data_count;
  };
  if (Source* direct = find_idle_source(/*needs_direct=*/true, 0);
      direct != nullptr && !is_avoided(*direct) && !prefers_decoding_) {
    start_call(*direct);
    return true;
  }
  while (!is_sufficient()) {
    Source* source = find_idle_source(/*needs_direct=*/false, decodable_units);
    if (source == nullptr || is_avoided(*source)) {
      break;
    }
    start_call(*source);
    has_pending_source = true;
    decodable_units |= 1U << source->location.unit_index;
  }
  if (is_sufficient() && hedge_count_ < 2) {
    return true;
  }
  bool has_started = false;
  for (Source& source : sources_) {
    if (source.state == State::kIdle) {
      start_call(source);
      has_started = true;
    }
  }
  return has_started || is_sufficient();
}

// A connection delivers its responses in order, so a scan must not share one with small reads. The
// responses on the channel of small writes are otherwise empty.
Channel PieceRead::choose_channel() const {
  if (!is_guest_read_) {
    return Channel::kStreaming;
  }
  return piece_.get_size_bytes() <= kMaxSmallPieceBytes ? Channel::kControl : Channel::kSmallWrites;
}

// Every call is charged, so a degraded read costs its own volume and no other (B12).
void PieceRead::start_call(Source& source) {
  DriveHistory& history = client_.drives.get_history(source.location.drive_id);
  const qos::RequestTag tag = store_.pacing->charge_read(
      traffic_, cost_, client_.congestion.get_congestion(history.congestion_index, now_));
  hedge_time_ = now_ + compute_hedge_delay();
  source.state = State::kPending;
  source.start_time = now_;
  proto::ReadUnitRequest& request = client_.read_request;
  set_unit_fields(stripe_id_, source.location, request);
  request.clear_first_pages();
  request.clear_page_counts();
  request.set_max_gap_page_count(piece_.ranges.size() > 1 ? piece_.max_gap_row_count : 0);
  for (const ReadPiece::RowRange& range : piece_.ranges) {
    request.add_first_pages(range.first_row);
    request.add_page_counts(range.row_count);
  }
  client_.congestion.complete_tag(history.congestion_index, static_cast<double>(cost_), tag, now_)
      .encode(request);
  source.call = std::make_unique<UnitRead>(
      client_, history, request, choose_channel(), now_,
      [this, &source](const UnitRead::Response& response) { receive_response(source, response); });
  // A second call could overwrite the rows that the first has delivered.
  if (!piece_.destination.is_empty() && is_direct(source) &&
      !std::exchange(is_destination_used_, true)) {
    source.call->set_payload_destination(piece_.destination);
  }
  if (has_timeouts_) {
    source.call->start_timeout(client_.loop);
  }
}

void PieceRead::receive_response(Source& source, const UnitRead::Response& response) {
  progress_.set_value();
  if (!response.is_ok()) {
    record_error(source, response.get_status());
    return;
  }
  DriveHistory& history = client_.drives.get_history(source.location.drive_id);
  const auto cost = static_cast<double>(cost_);
  const TimePoint start_time = source.start_time;
  update_time();
  history.read_response_time = now_;
  history.read_latency = now_ - start_time;
  client_.hedge_credit =
      std::min(client_.hedge_credit + kHedgeCreditPerRead * cost, kMaxHedgeCredit);
  get_median_latency().record_sample(now_ - start_time);
  client_.drives.record_success(source.location.drive_id);
  if (source.state == State::kPending) {
    history.read_backoff.reset_delay();
  }
  client_.record_load(history, response->body, now_);
  if (is_guest_read_) {
    client_.congestion.record_response(
        {history.congestion_index, qos::Congestion::decode(response->body), qos::Traffic::kRead,
         cost, now_ - start_time},
        pacer_, now_);
  }
  const bool is_whole = get_total_size(response->payload) == piece_.get_size_bytes();
  source.state = is_whole ? State::kReceived : State::kDamaged;
  if (is_whole && !decoder_.is_complete()) {
    decoder_.add_source(source.location, concatenate_buffers(response->payload));
  }
}

void PieceRead::record_error(Source& source, const Status& error) {
  switch (error.get_code()) {
    case ErrorCode::kNotFound:
      source.state = State::kMissing;
      return;
    case ErrorCode::kCorruption:
    case ErrorCode::kInvalidArgument:  // The stored unit has another index or size.
      source.state = State::kDamaged;
      start_verification(client_, stripe_id_, source.location);
      return;
    case ErrorCode::kFenced:
    case ErrorCode::kPermissionDenied:
      break;
    default:
      client_.drives.record_failure(source.location.drive_id);
  }
  source.state = State::kUnreachable;
}

Duration PieceRead::compute_hedge_delay() const {
  const Duration guest_delay = is_group_congested() ? kMinQueuedHedgeDelay : kMinGuestHedgeDelay;
  return std::max(is_guest_read_ ? guest_delay : kMinBackgroundHedgeDelay,
                  kHedgeLatencyFactor * get_median_latency().get_latency());
}

// True if a pending call may only wait in the queue of a working drive.
bool PieceRead::has_queued_call() const {
  return std::ranges::any_of(sources_, [this](const Source& source) {
    const DriveId id = source.location.drive_id;
    return source.is_pending() && !client_.drives.is_suspect(id) &&
           get_silence(source) <
               std::max(kMaxQueuedSilence,
                        kHedgeLatencyFactor * client_.drives.get_history(id).read_latency);
  });
}

// Hedging the reads that merely queue would multiply an overload.
bool PieceRead::admit_hedge() {
  const Duration delay = compute_hedge_delay();
  bool is_silent = true;
  bool is_known_late = true;
  for (const Source& source : sources_) {
    is_silent &= !source.is_pending() || get_silence(source) >= delay;
    is_known_late &= !source.is_pending() || is_avoided(source);
  }
  if ((is_silent && is_known_late) || !has_queued_call()) {
    return true;
  }
  if (client_.hedge_credit <= 0 || (is_group_congested() && !is_silent)) {
    return false;
  }
  const auto cost = static_cast<double>(cost_ * code_.data_count);
  client_.hedge_credit -= cost;
  hedge_cost_ += cost;
  return true;
}

// True if no answer of the drives that have not answered can complete the piece.
bool PieceRead::is_unrecoverable() const {
  if (has_dropped_drive_) {
    return false;
  }
  UnitMask possible_units = 0;
  bool has_unanswered_source = false;
  for (const Source& source : sources_) {
    const bool is_unanswered =
        source.is_pending() || source.state == State::kIdle || source.state == State::kUnreachable;
    if (is_unanswered && is_direct(source)) {
      return false;
    }
    has_unanswered_source |= is_unanswered;
    if (is_unanswered || (source.state == State::kReceived && !is_direct(source))) {
      possible_units |= 1U << source.location.unit_index;
    }
  }
  return !has_unanswered_source ||
         static_cast<std::uint32_t>(std::popcount(possible_units)) < code_.data_count;
}

// The units may have moved. Their former drives know that even while no manager answers.
// Returns false only if a manager or such a drive has confirmed the members.
Future<bool> PieceRead::refresh_members() {
  for (const Source& source : sources_) {
    if (source.state == State::kMissing) {
      client_.groups.request_refresh_from(source.location.drive_id);
    }
  }
  Future<> manager_read = client_.groups.read_current_groups();
  Future<> timer = client_.loop.sleep_for(kGroupRefreshTimeout);
  co_await wait_for_any(manager_read, timer);
  Status status;
  const auto missing = std::ranges::find(sources_, State::kMissing, &Source::state);
  if (!manager_read.is_ready() && missing != sources_.end()) {
    status = co_await client_.groups.read_groups_from(missing->location.drive_id);
  }
  if (reload_members()) {
    co_return true;
  }
  if (!status.is_ok()) {
    set_idle(State::kMissing);
  }
  co_return !status.is_ok();
}

void PieceRead::set_idle(State previous_state) {
  for (Source& source : sources_) {
    source.state = source.state == previous_state ? State::kIdle : source.state;
  }
}

void PieceRead::report_missing_unit() {
  if (std::ranges::count(sources_, State::kMissing, &Source::state) > 0) {
    store_.missing_unit.notify_all();
  }
}

void PieceRead::report_outcome() {
  for (const Source& source : sources_) {
    if (source.state != State::kLate || !decoder_.is_complete()) {
      continue;
    }
    COUNT_PROBE("stripe.hedged_read_won");
    DriveHistory& history = client_.drives.get_history(source.location.drive_id);
    if (now_ >= history.read_avoidance_deadline &&
        (!is_group_congested() || get_silence(source) >= compute_hedge_delay())) {
      client_.hedge_credit += std::exchange(hedge_cost_, 0);
      history.read_avoidance_deadline = now_ + history.read_backoff.take_delay();
    }
  }
  for (const UnitLocation& location : decoder_.list_suspects()) {
    start_verification(client_, stripe_id_, location);
  }
}

Status PieceRead::make_loss_error() const {
  const auto found_count = std::ranges::count_if(sources_, [](const Source& source) {
    return source.state == State::kReceived || source.state == State::kDamaged;
  });
  if (found_count == 0) {
    return make_error(ErrorCode::kNotFound, "no drive of group_id={:x} has stripe_id={}",
                      to_integer(group_id_), stripe_id_);
  }
  COUNT_PROBE("stripe.piece_lost");
  return make_error(ErrorCode::kCorruption,
                    "unit_index={} first_page={} of stripe_id={} cannot be decoded from the "
                    "unit_count={} that group_id={:x} has",
                    piece_.unit_index, piece_.ranges.front().first_row, stripe_id_, found_count,
                    to_integer(group_id_));
}

PieceRead::~PieceRead() {
  if (is_started_) {
    release_window();
    pacer_.finish_read();
  }
}

Future<qos::VolumePacer::Turn> PieceRead::acquire_turn() {
  update_time();
  return store_.pacing->acquire_read_turn(traffic_, cost_,
                                          get_congestion(sources_[piece_.unit_index]));
}

Future<> PieceRead::start_read() {
  update_time();
  is_started_ = true;
  window_cost_ = cost_ * StorePacer::get_window_weight(traffic_);
  pacer_.occupy_read_window(window_cost_);
  pacer_.start_read();
  prefers_decoding_ = choose_decoding();
  start_calls();
  return progress_.get_future();
}

Future<Status> PieceRead::wait_for_rows() {
  has_timeouts_ = true;
  for (const Source& source : sources_) {
    if (source.call) {
      source.call->start_timeout(client_.loop);
    }
  }
  update_time();
  Backoff backoff(kMinRetryDelay, kMaxRetryDelay);
  TimePoint retry_time = TimePoint::max();
  while (!decoder_.is_complete()) {
    if (is_unrecoverable()) {
      report_missing_unit();
      const bool has_changed = co_await refresh_members();
      update_time();
      if (!has_changed && !decoder_.is_complete()) {
        report_outcome();
        co_return make_loss_error();
      }
      continue;
    }
    if (!start_calls() && retry_time == TimePoint::max()) {
      report_missing_unit();
      // An unavailable group must not block the volume's reads of other groups.
      if (!has_queued_call()) {
        release_window();
      }
      retry_time = now_ + backoff.take_delay();
    }
    Future<> progress = progress_.get_future();
    Future<> timer = client_.loop.sleep_until(std::min(hedge_time_, retry_time));
    co_await wait_for_any(progress, timer);
    update_time();
    if (progress.is_ready()) {
      continue;
    }
    const bool is_hedge = now_ >= hedge_time_ && admit_hedge();
    if (now_ >= hedge_time_) {
      hedge_time_ = is_hedge ? TimePoint::max() : now_ + compute_hedge_delay();
    }
    const bool is_retry = now_ >= retry_time;
    for (Source& source : sources_) {
      if (is_hedge && source.state == State::kPending) {
        source.state = State::kLate;
      }
    }
    hedge_count_ += is_hedge ? 1 : 0;
    if (is_retry) {
      set_idle(State::kUnreachable);
      if (!has_queued_call()) {
        set_idle(State::kMissing);  // Repair may have supplied the unit.
      }
      retry_time = TimePoint::max();
      client_.groups.request_refresh();
      reload_members();
    }
  }
  co_return Status();
}

Buffer PieceRead::take_rows() {
  report_outcome();
  ++store_.completed_read_count;
  return decoder_.take_rows();
}

}  // namespace

Future<Result<Buffer>> read_piece(StoreContext& store, const StripeId& stripe_id,
                                  const UnitGroup& group, const ReadPiece& piece, Traffic traffic) {
  PieceRead read(store, stripe_id, group, piece, traffic);
  Future<> response;
  {
    const qos::VolumePacer::Turn turn = co_await read.acquire_turn();
    response = read.start_read();
  }
  Future<> tick = store.client.wait_for_read_tick();
  co_await wait_for_any(response, tick);
  if (!read.is_complete()) {
    const Status status = co_await read.wait_for_rows();
    CO_RETURN_IF_ERROR(status);
  }
  co_return read.take_rows();
}

}  // namespace twinblk::stripe
