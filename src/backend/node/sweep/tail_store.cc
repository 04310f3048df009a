#include "backend/node/sweep/tail_store.h"

#include <algorithm>

#include "backend/client/unit_requests.h"
#include "base/backoff.h"
#include "base/probe.h"
#include "base/task_set.h"
#include "proto/control.pb.h"

namespace twinblk::stripe {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHedgeDelay = 250ms;

// The calls of one read under one version of its group.
struct CallProgress {
  std::optional<Result<Buffer>> result;
  std::size_t failed_count = 0;
  std::size_t missing_count = 0;  // Those among them whose drive has no unit.
  Condition changed;
};

// The stripe was usually deleted, and a wait for that drive would delay the other volumes.
Status make_dropped_drive_error(const StripePointer& stripe) {
  return make_error(ErrorCode::kTimeout,
                    "only a dropped drive of group_id={:x} may have stripe_id={}", stripe.group_id,
                    stripe.id);
}

Future<> record_call(Future<Result<Buffer>> call, CallProgress& progress) {
  Result<Buffer> pages = co_await call;
  const ErrorCode code = pages.get_status().get_code();
  if (pages.is_ok() || code == ErrorCode::kCorruption || code == ErrorCode::kUnsupported) {
    progress.result = std::move(pages);
  } else {
    ++progress.failed_count;
    progress.missing_count += code == ErrorCode::kNotFound ? 1 : 0;
  }
  progress.changed.notify_all();
}

}  // namespace

Future<Result<std::vector<Buffer>>> TailStore::read_pages(StripePointer stripe,
                                                          std::vector<PageRun> runs,
                                                          Traffic traffic) {
  std::vector<Buffer> buffers;
  for (const PageRun& run : runs) {
    Result<Buffer> pages = co_await read_run(stripe, run, traffic);
    CO_RETURN_IF_ERROR(pages);
    buffers.push_back(*std::move(pages));
  }
  co_return buffers;
}

Future<Result<Buffer>> TailStore::read_run(StripePointer stripe, PageRun run, Traffic traffic) {
  const auto is_local = [this](const UnitLocation& member) {
    return context_.drives.contains(member.drive_id);
  };
  for (Backoff backoff(25ms, 1s);;) {
    const Result<UnitGroup> group = load_unit_group(context_.groups, stripe.group_id);
    if (group.is_ok() && std::ranges::any_of(group->members, is_local)) {
      break;
    }
    Future<Result<Buffer>> call = group.is_ok()
                                      ? call_members(*group, stripe, run)
                                      : Future<Result<Buffer>>::make_ready(group.get_status());
    Result<Buffer> pages = co_await call;
    const ErrorCode code = pages.get_status().get_code();
    // A server without the method lets any other read its units.
    if (code == ErrorCode::kUnsupported) {
      break;
    }
    if (code != ErrorCode::kUnavailable) {
      co_return pages;
    }
    context_.groups.request_refresh();
    co_await context_.loop.sleep_for(backoff.take_delay());
  }
  std::vector<PageRun> runs{std::move(run)};
  const Result<UnitGroup> group = load_unit_group(context_.groups, stripe.group_id);
  Future<> missing_unit =
      group.is_ok() && group->has_dropped_drive ? store_->wait_for_missing_unit() : Future<>();
  Future<Result<std::vector<Buffer>>> read = store_->read_pages(stripe, runs, traffic);
  co_await wait_for_any(read, missing_unit);
  if (!read.is_ready()) {
    co_return make_dropped_drive_error(stripe);
  }
  Result<std::vector<Buffer>> pages = read.take_value();
  CO_RETURN_IF_ERROR(pages);
  co_return std::move(pages->front());
}

// Asks another member after each failure, and after each kHedgeDelay without an answer.
Future<Result<Buffer>> TailStore::call_members(UnitGroup group, StripePointer stripe, PageRun run) {
  auto& members = group.members;
  std::ranges::rotate(members, members.begin() + context_.loop.generate_random() % members.size());
  std::ranges::partition(members, [this](const UnitLocation& member) {
    return !context_.groups.find_drive(member.drive_id)->is_suspended();
  });
  CallProgress progress;
  TaskSet calls;
  for (std::size_t count = 0; !progress.result && progress.failed_count < members.size();) {
    Future<> change = progress.changed.wait();
    if (count < members.size()) {
      calls.add_task(record_call(call_member(members[count++].drive_id, stripe, run), progress));
    }
    co_await wait_at_most(context_.loop, kHedgeDelay, std::move(change));
  }
  if (progress.result) {
    co_return *std::move(progress.result);
  }
  bool is_missing = progress.missing_count == members.size();
  if (is_missing && group.has_dropped_drive) {
    co_return make_dropped_drive_error(stripe);
  }
  if (is_missing) {
    // The units may have moved, which their former drives know.
    const Status status = co_await context_.groups.read_groups_from(members.front().drive_id);
    const proto::StripeGroup* current = context_.groups.find_group(group.id);
    is_missing = status.is_ok() && current != nullptr && current->version() == group.version;
  }
  co_return make_error(is_missing ? ErrorCode::kNotFound : ErrorCode::kUnavailable,
                       "no reachable drive of group_id={:x} has stripe_id={}", group.id, stripe.id);
}

Future<Result<Buffer>> TailStore::call_member(DriveId drive_id, StripePointer stripe, PageRun run) {
  proto::ReadStripeTailRequest request;
  request.set_drive_id(to_integer(drive_id));
  encode_stripe_pointer(stripe, *request.mutable_stripe());
  request.set_first_page(run.first_page);
  request.mutable_checksums()->Add(run.checksums.begin(), run.checksums.end());
  auto call = call_drive<proto::EmptyResponse>(context_.rpc_client, context_.groups, request,
                                               make_queued_call_options(Channel::kStreaming));
  const Result<Message<proto::EmptyResponse>> response = co_await call;
  CO_RETURN_IF_ERROR(response);
  BlockData pages{concatenate_buffers(response->payload), std::move(run.checksums)};
  if (pages.bytes.get_size() != pages.checksums.size() * kBlockSize ||
      !pages.verify_checksums().is_ok()) {
    co_return make_error(ErrorCode::kUnavailable,
                         "drive_id={:016x} sent wrong pages of stripe_id={}", drive_id, stripe.id);
  }
  COUNT_PROBE("stripe_sweep.tail_read_through_member");
  co_return std::move(pages.bytes);
}

}  // namespace twinblk::stripe
