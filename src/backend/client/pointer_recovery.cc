#include "backend/client/pointer_recovery.h"

#include <algorithm>
#include <bit>
#include <vector>

#include "backend/client/unit_requests.h"

namespace twinblk::stripe {
namespace {

constexpr Duration kUnitReadTimeout = std::chrono::seconds(30);

// Returns one page of the unit, which its drive has verified.
Future<Result<Buffer>> read_verified_row(StripeClientContext& client, StripeId stripe_id,
                                         UnitLocation location, std::uint32_t row) {
  auto request = make_unit_request<proto::VerifyUnitRequest>(stripe_id, location);
  request.set_returns_pages(true);
  auto call = limit_duration(
      client.loop, kUnitReadTimeout,
      call_drive<proto::VerifyUnitResponse>(client.rpc_client, client.groups, request,
                                            make_queued_call_options(Channel::kStreaming)));
  const Result<Message<proto::VerifyUnitResponse>> response = co_await call;
  CO_RETURN_IF_ERROR(response);
  const auto& checksums = response->body.checksums();
  const std::uint64_t offset = row * kBlockSize;
  if (std::cmp_less(row, checksums.size()) &&
      offset + kBlockSize <= get_total_size(response->payload)) {
    Buffer page = concatenate_buffers(slice_buffers(response->payload, offset, kBlockSize));
    if (compute_block_checksum(page.get_bytes()) == checksums[static_cast<int>(row)]) {
      co_return std::move(page);
    }
  }
  co_return make_error(ErrorCode::kCorruption, "stripe={}: row={} does not match its checksum",
                       stripe_id, row);
}

}  // namespace

Future<Result<StoredStripe>> recover_stripe_pointer(StripeClientContext& client,
                                                    ListedStripe stripe) {
  // A drive may still list a unit of a group that the table has dropped.
  if (client.groups.find_group(stripe.group_id) == nullptr || stripe.page_count == 0 ||
      stripe.page_count > kMaxStripePageCount) {
    co_return make_error(ErrorCode::kCorruption, "stripe={} has no group, or page_count={}",
                         stripe.id, stripe.page_count);
  }
  Result<UnitGroup> group = load_unit_group(client.groups, stripe.group_id);
  CO_RETURN_IF_ERROR(group);
  const ErasureCode code = group->code;
  const std::uint32_t row_count = code.get_unit_page_count(stripe.page_count);
  const std::uint32_t last_unit_index = (stripe.page_count - 1) / row_count;
  std::ranges::partition(group->members, [=](const UnitLocation& member) {
    return member.unit_index == last_unit_index;
  });
  std::vector<SourceUnit> sources;
  UnitMask possible_units = 0;
  for (const UnitLocation& member : group->members) {
    if (std::ranges::count(sources, member.unit_index, &SourceUnit::unit_index) > 0) {
      continue;
    }
    const Result<Buffer> row =
        co_await read_verified_row(client, stripe.id, member, (stripe.page_count - 1) % row_count);
    if (const ErrorCode error = row.get_status().get_code();
        error != ErrorCode::kNotFound && error != ErrorCode::kCorruption) {
      possible_units |= 1U << member.unit_index;
    }
    if (!row.is_ok()) {
      continue;
    }
    sources.push_back({member.unit_index, *row});
    const bool is_last_unit = member.unit_index == last_unit_index;
    if (is_last_unit || sources.size() == code.data_count) {
      const Buffer page = is_last_unit ? *row : decode_unit(code, sources, last_unit_index);
      co_return StoredStripe{
          {stripe.id, stripe.group_id, stripe.page_count, compute_block_checksum(page.get_bytes())},
          code};
    }
  }
  const bool may_return = std::cmp_greater_equal(std::popcount(possible_units), code.data_count);
  co_return make_error(may_return ? ErrorCode::kUnavailable : ErrorCode::kCorruption,
                       "stripe={} has readable_unit_count={} and needs {}", stripe.id,
                       sources.size(), code.data_count);
}

}  // namespace twinblk::stripe
