#include "backend/node/sweep/tail_service.h"

#include "backend/volume/format/record_format.h"
#include "base/synchronization.h"

namespace twinblk::stripe {
namespace {

// A read waits for unreachable drives, and its caller's cancellation does not end it.
constexpr Duration kReadTimeout = std::chrono::seconds(30);

}  // namespace

TailService::TailService(ServerContext& context, StripeClient& client)
    : context_(context), client_(client) {
  context.rpc_server.register_method<proto::ReadStripeTailRequest, proto::EmptyResponse>(
      {"storage"}, [this](const PeerIdentity&, Message<proto::ReadStripeTailRequest> request) {
        return limit_duration(context_.loop, kReadTimeout,
                              read_tail_pages(std::move(request.body)));
      });
}

// With another page count, a block that looks like a footer would pass for the last page.
Status TailService::check_stripe(DriveId drive_id, const StripePointer& stripe) const {
  const auto drive = context_.drives.find(drive_id);
  if (drive == context_.drives.end() || !drive->second->get_failure().is_ok()) {
    return make_error(ErrorCode::kUnavailable, "the server does not serve drive_id={:016x}",
                      drive_id);
  }
  const std::optional<UnitDescriptor> unit = drive->second->find_unit(stripe.id);
  if (!unit) {
    return make_error(ErrorCode::kNotFound, "drive_id={:016x} has no unit of stripe_id={}",
                      drive_id, stripe.id);
  }
  if (unit->group_id != stripe.group_id || unit->stripe_page_count != stripe.page_count) {
    return make_error(ErrorCode::kPermissionDenied,
                      "stripe_id={} does not have group_id={:x} and page_count={}", stripe.id,
                      stripe.group_id, stripe.page_count);
  }
  return {};
}

Future<TailService::Reply> TailService::read_tail_pages(proto::ReadStripeTailRequest request) {
  const StripePointer stripe = decode_stripe_pointer(request.stripe());
  CO_RETURN_IF_ERROR(check_stripe(DriveId{request.drive_id()}, stripe));
  const auto store = client_.open_store(stripe.id.volume_id, Epoch{0});
  std::vector<PageRun> runs{{stripe.page_count - 1, {stripe.last_page_checksum}}};
  Result<std::vector<Buffer>> pages =
      co_await store->read_pages(stripe, runs, Traffic::kBackground);
  CO_RETURN_IF_ERROR(pages);
  const Result<TailFooter> footer = decode_tail_footer(pages->front().get_bytes());
  CO_RETURN_IF_ERROR(footer);
  const std::uint64_t first_page = request.first_page();
  const auto page_count = static_cast<std::uint64_t>(request.checksums_size());
  if (page_count == 0 || first_page + footer->checksums.size() + 1 < stripe.page_count ||
      first_page + page_count > stripe.page_count) {
    co_return make_error(ErrorCode::kPermissionDenied,
                         "first_page={} page_count={} is outside the tail of stripe_id={}",
                         first_page, page_count, stripe.id);
  }
  if (first_page != runs.front().first_page) {
    runs.front() = {request.first_page(), {request.checksums().begin(), request.checksums().end()}};
    pages = co_await store->read_pages(stripe, runs, Traffic::kBackground);
    CO_RETURN_IF_ERROR(pages);
  }
  Message<proto::EmptyResponse> response;
  response.payload.push_back(std::move(pages->front()));
  co_return std::move(response);
}

}  // namespace twinblk::stripe
