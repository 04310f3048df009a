#include "backend/client/stripe_transfer.h"

#include "backend/client/unit_requests.h"
#include "base/probe.h"

namespace twinblk::stripe {
namespace {

using namespace std::chrono_literals;

// Writes to silent drives must not block those to other groups.
constexpr Duration kMaxWindowDelay = 250ms;
// A prepayment follows the prices, and shows its progress, in steps of this size.
constexpr std::uint64_t kPaymentPageCount = 32;

// What 16 KiB of a stripe cost on the drives that share it. A straggler that is far slower than
// the others is left to repair, instead of limiting every writer.
qos::Congestion sum_congestion(StripeClientContext& client, const UnitGroup& group) {
  const std::uint64_t usual_cost = count_paid_ios(client.get_slice_page_count(group) * kBlockSize);
  qos::Congestion total;
  for (const UnitLocation& member : group.get_current_members()) {
    const qos::Congestion congestion = client.get_congestion(member.drive_id);
    const DriveHistory& history = client.drives.get_history(member.drive_id);
    total.is_path_queued = congestion.is_path_queued;
    if (congestion.reservation_divisor < 2 || history.straggler_bytes == 0 ||
        history.slice_cost >= usual_cost) {
      total.price += congestion.price / group.code.data_count;
      total.reservation_divisor +=
          (congestion.reservation_divisor - 1) / group.code.get_unit_count();
    }
  }
  return total;
}

// Bounds the drives' queues before a price takes effect. Returns false if it stayed full.
Future<bool> wait_for_window(StoreContext& store, Traffic traffic) {
  StorePacer::Flow& flow = store.pacing->get_flow(traffic);
  while (store.pacing->get_write_cost(
             traffic, flow.unanswered_page_count * StorePacer::get_window_weight(traffic)) >=
         flow.pacer.get_window_cost()) {
    Future<> answer = flow.write_answered.wait();
    Future<> timer = store.client.loop.sleep_for(kMaxWindowDelay);
    co_await wait_for_any(answer, timer);
    if (!answer.is_ready()) {
      co_return false;
    }
  }
  co_return true;
}

Future<qos::RequestTag> pay_for_pages(StoreContext& store, const UnitGroup& group, Traffic traffic,
                                      std::uint64_t page_count) {
  qos::RequestTag tag;
  while (page_count > 0) {
    const std::uint64_t count = std::min(page_count, kPaymentPageCount);
    tag = co_await store.pacing->pay_for_write(traffic, count, sum_congestion(store.client, group));
    page_count -= count;
  }
  co_return tag;
}

}  // namespace

Future<qos::RequestTag> prepay_stripe(StoreContext& store, const UnitGroup& group, Traffic traffic,
                                      std::uint64_t page_count) {
  co_await wait_for_window(store, traffic);
  co_return co_await pay_for_pages(store, group, traffic, page_count);
}

StripeTransfer::StripeTransfer(StoreContext& store, StripeId id, UnitGroup group,
                               GroupRequest request, Traffic traffic,
                               std::vector<EncodedUnit> units)
    : store_(store),
      client_(store.client),
      flow_(store.pacing->get_flow(traffic)),
      id_(id),
      group_(std::move(group)),
      rule_(client_.groups, group_),
      request_(request),
      traffic_(traffic),
      units_(std::move(units)),
      row_count_(group_.code.get_unit_page_count(request.page_count)),
      answered_page_counts_(units_.size()) {}

Future<> StripeTransfer::send_leading_parts() {
  COUNT_PROBE("stripe.written_in_parts");
  for (const UnitLocation& member : group_.get_current_members()) {
    if (!client_.drives.has_failed(member.drive_id) &&
        accepts_unit(client_, client_.drives.get_history(member.drive_id))) {
      receiving_units_ |= 1U << member.unit_index;
    }
  }
  while (true) {
    // If too few drives answer, the last part finds out why.
    const bool has_window = co_await wait_for_window(store_, traffic_);
    const bool is_stalled =
        (!has_window && window_row_count_ > 0) || !rule_.is_satisfied_by(receiving_units_);
    const std::uint32_t end_row =
        is_stalled ? row_count_
                   : std::min(row_count_, sent_row_count_ + client_.get_slice_page_count(group_));
    const std::uint32_t row_count = end_row - sent_row_count_;
    tag_ = co_await pay_for_pages(store_, group_, traffic_,
                                  std::uint64_t{row_count} * group_.code.data_count);
    if (end_row == row_count_) {
      co_return;
    }
    set_window_rows(window_row_count_ + row_count);
    for (const UnitLocation& member : group_.get_current_members()) {
      if ((receiving_units_ >> member.unit_index & 1) != 0) {
        calls_.add_task(send_part(member, sent_row_count_, end_row));
      }
    }
    sent_row_count_ = end_row;
  }
}

StripeTransfer::Part StripeTransfer::make_part(const UnitLocation& member, std::uint32_t first_page,
                                               std::uint32_t end_page) {
  const EncodedUnit& unit = units_[member.unit_index];
  const std::uint64_t size_bytes = (end_page - first_page) * kBlockSize;
  Part part{.pages = slice_buffers(unit.pages, first_page * kBlockSize, size_bytes)};
  proto::WriteUnitRequest& request = part.request;
  request.set_volume_id(to_integer(id_.volume_id));
  request.set_lease_epoch(to_integer(store_.epoch));
  request.set_drive_id(to_integer(member.drive_id));
  request.set_group_id(to_integer(group_.id));
  request.set_group_version(group_.version);
  encode_stripe_id(id_, *request.mutable_stripe_id());
  request.set_unit_index(member.unit_index);
  request.set_stripe_page_count(request_.page_count);
  request.mutable_checksums()->Assign(unit.checksums.begin() + first_page,
                                      unit.checksums.begin() + end_page);
  request.set_space_class(to_integer(request_.space_class));
  request.set_first_page(first_page);
  request.set_has_more(end_page < row_count_);
  client_.congestion
      .complete_tag(client_.drives.get_history(member.drive_id).congestion_index,
                    static_cast<double>(count_paid_ios(size_bytes)), tag_, client_.loop.get_time(),
                    qos::Traffic::kWrite)
      .encode(request);
  return part;
}

Future<> StripeTransfer::send_part(UnitLocation member, std::uint32_t first_page,
                                   std::uint32_t end_page) {
  const TimePoint start_time = client_.loop.get_time();
  const Part part = make_part(member, first_page, end_page);
  auto call = call_drive<proto::WriteUnitResponse>(
      client_.rpc_client, client_.groups, part.request,
      {.timeout = Duration::max(), .channel = Channel::kBulk}, part.pages);
  const Result<Message<proto::WriteUnitResponse>> response = co_await call;
  if (!response.is_ok()) {
    receiving_units_ &= ~(1U << member.unit_index);
    co_return;
  }
  record_response(member, response->body, client_.loop.get_time() - start_time);
  const std::uint32_t page_count = answered_page_counts_[member.unit_index] +=
      end_page - first_page;
  UnitMask units = 0;
  for (std::size_t index = 0; index < answered_page_counts_.size(); ++index) {
    units |= answered_page_counts_[index] >= page_count ? 1U << index : 0;
  }
  if (page_count > answered_row_count_ && rule_.is_satisfied_by(units)) {
    set_window_rows(window_row_count_ - (page_count - answered_row_count_));
    answered_row_count_ = page_count;
  }
}

void StripeTransfer::record_response(const UnitLocation& member,
                                     const proto::WriteUnitResponse& response, Duration latency) {
  const TimePoint now = client_.loop.get_time();
  DriveHistory& history = client_.drives.get_history(member.drive_id);
  history.acknowledgement_time = now;
  history.write_latency = latency;
  history.available_bytes = response.available_bytes();
  client_.groups.record_available_bytes(member.drive_id, response.available_bytes());
  client_.record_load(history, response, now);
  if (traffic_ != Traffic::kBackground && answered_row_count_ < row_count_) {
    client_.congestion.record_response(
        {history.congestion_index, qos::Congestion::decode(response), qos::Traffic::kWrite,
         store_.pacing->get_write_cost(traffic_, flow_.write_page_count), latency},
        flow_.pacer, now);
  }
}

void StripeTransfer::set_window_rows(std::uint32_t row_count) {
  flow_.unanswered_page_count += std::uint64_t{row_count} * group_.code.data_count;
  flow_.unanswered_page_count -= std::uint64_t{window_row_count_} * group_.code.data_count;
  if (row_count < std::exchange(window_row_count_, row_count)) {
    flow_.write_answered.notify_all();
  }
}

void StripeTransfer::release_window() {
  answered_row_count_ = row_count_;
  set_window_rows(0);
}

}  // namespace twinblk::stripe
