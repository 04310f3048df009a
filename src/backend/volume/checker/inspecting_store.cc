#include "backend/volume/checker/inspecting_store.h"

#include <algorithm>
#include <utility>

namespace twinblk::stripe {
namespace {

// Returns an error if reads could block.
Status evaluate_health(const StripeId& id, const StripeHealth& health, StripeFinding& finding) {
  const auto count_units = [&health](UnitState state) {
    return static_cast<std::uint32_t>(std::ranges::count(health.units, state));
  };
  finding.missing_unit_count = count_units(UnitState::kMissing);
  finding.damaged_unit_count = count_units(UnitState::kDamaged);
  finding.unreachable_unit_count = count_units(UnitState::kUnreachable);
  const std::uint32_t intact_count = count_units(UnitState::kIntact);
  if (intact_count < health.code.data_count && health.has_dropped_drive) {
    finding.record_error(make_error(
        ErrorCode::kUnavailable,
        "stripe={} has intact_unit_count={} and needs {}; a replaced drive that is down may have "
        "more, see `twinblk status`",
        id, intact_count, health.code.data_count));
    return finding.error;
  }
  const bool is_lost = health.units.size() - finding.missing_unit_count < health.code.data_count;
  const bool may_block =
      intact_count < health.code.data_count && finding.unreachable_unit_count > 0;
  if (is_lost || may_block) {
    finding.record_error(make_error(is_lost ? ErrorCode::kCorruption : ErrorCode::kUnavailable,
                                    "stripe={} has intact_unit_count={} and needs {}", id,
                                    intact_count, health.code.data_count));
  }
  return may_block ? finding.error : Status{};
}

}  // namespace

void StripeFinding::record_error(const Status& status) {
  if (error.is_ok()) {
    error = status;
    is_lost =
        status.get_code() == ErrorCode::kCorruption || status.get_code() == ErrorCode::kNotFound;
    is_unavailable = !is_lost;
  }
}

Future<Status> InspectingStore::inspect_stripe(StripePointer stripe) {
  if (!inspections_.contains(stripe.id)) {
    const Result<StripeHealth> health = co_await store_.verify_stripe(stripe);
    StripeFinding& finding = findings_[stripe.id];
    if (!health.is_ok()) {
      finding.record_error(health.get_status());
    }
    inspections_[stripe.id] =
        health.is_ok() ? evaluate_health(stripe.id, *health, finding) : health.get_status();
  }
  co_return inspections_[stripe.id];
}

Future<Result<std::vector<Buffer>>> InspectingStore::read_pages(StripePointer stripe,
                                                                std::vector<PageRun> runs,
                                                                Traffic traffic) {
  Status status = co_await inspect_stripe(stripe);
  CO_RETURN_IF_ERROR(status);
  Future<Result<std::vector<Buffer>>> read = store_.read_pages(stripe, std::move(runs), traffic);
  while (true) {
    Future<> missing_unit = store_.wait_for_missing_unit();
    co_await wait_for_any(read, missing_unit);
    if (read.is_ready()) {
      co_return read.take_value();
    }
    // Its writer may have deleted the stripe since the inspection.
    inspections_.erase(stripe.id);
    status = co_await inspect_stripe(stripe);
    if (!read.is_ready()) {
      CO_RETURN_IF_ERROR(status);
    }
  }
}

Future<Result<StoredStripe>> InspectingStore::write_stripe(StripeId /*id*/,
                                                           std::vector<BlockData> /*pages*/,
                                                           StripeWriteOptions /*options*/) {
  CHECK(false, "the checker must not write");
}

Future<> InspectingStore::delete_stripes(std::vector<StripePointer> /*stripes*/) {
  CHECK(false, "the checker must not delete");
}

}  // namespace twinblk::stripe
