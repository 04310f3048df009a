#include "backend/node/repair/row_repair.h"

#include "backend/client/unit_requests.h"
#include "base/probe.h"

namespace twinblk::stripe {
namespace {

constexpr Duration kPageTimeout = std::chrono::seconds(10);

// The page that stands for an undecodable one. It is a stored format, and no guest knows the id.
Buffer make_lost_page(const StripeId& stripe_id) {
  Buffer page = Buffer::allocate_zeroed(kBlockSize);
  const std::string text = fmt::format("TKBLOST {:x}", stripe_id.writer_id);
  std::ranges::copy(std::as_bytes(std::span(text)), page.get_mutable_bytes().begin());
  return page;
}

// Returns the readable pages of the row, at most one for each unit index.
Future<Result<std::vector<SourceUnit>>> fetch_row(ServerContext& context, StripeId stripe_id,
                                                  std::span<const UnitLocation> sources,
                                                  std::uint32_t row, const Buffer& lost_page) {
  std::vector<Future<Result<Message<proto::ReadUnitResponse>>>> calls;
  for (const UnitLocation& source : sources) {
    auto read = make_unit_request<proto::ReadUnitRequest>(stripe_id, source);
    read.add_first_pages(row);
    read.add_page_counts(1);
    calls.push_back(limit_duration(
        context.loop, kPageTimeout,
        call_drive<proto::ReadUnitResponse>(context.rpc_client, context.groups, read,
                                            make_queued_call_options(Channel::kStreaming))));
  }
  std::vector<SourceUnit> pages;
  for (std::size_t index = 0; index < calls.size(); ++index) {
    const Result<Message<proto::ReadUnitResponse>> response = co_await calls[index];
    if (response.get_status().get_code() == ErrorCode::kCorruption) {
      continue;
    }
    CO_RETURN_IF_ERROR(response);
    const std::uint32_t unit_index = sources[index].unit_index;
    Buffer page = concatenate_buffers(response->payload);
    if (page.get_size() == kBlockSize &&
        !std::ranges::equal(page.get_bytes(), lost_page.get_bytes()) &&
        std::ranges::count(pages, unit_index, &SourceUnit::unit_index) == 0) {
      pages.push_back({unit_index, std::move(page)});
    }
  }
  co_return std::move(pages);
}

// Returns an empty buffer if `pages` are too few or contradict each other.
Buffer decode_consistent_pages(ErasureCode code, std::span<const SourceUnit> pages,
                               std::uint32_t unit_index) {
  if (pages.size() < code.data_count) {
    return {};
  }
  const auto sources = pages.first(code.data_count);
  for (const SourceUnit& page : pages.subspan(code.data_count)) {
    if (!std::ranges::equal(decode_unit(code, sources, page.unit_index).get_bytes(),
                            page.pages.get_bytes())) {
      return {};
    }
  }
  return decode_unit(code, sources, unit_index);
}

// Returns an empty buffer if the row is undecodable and `pages` has no copy of the unit's page.
Buffer decode_row(ErasureCode code, const std::vector<SourceUnit>& pages,
                  std::uint32_t unit_index) {
  Buffer page = decode_consistent_pages(code, pages, unit_index);
  const auto copy = std::ranges::find(pages, unit_index, &SourceUnit::unit_index);
  // One redundant page shows that another is wrong, but not which.
  if (page.is_empty() && copy != pages.end() && pages.size() <= code.data_count + 1) {
    return copy->pages;
  }
  for (std::ptrdiff_t index = 0; page.is_empty() && index < std::ssize(pages); ++index) {
    std::vector<SourceUnit> other_pages = pages;
    other_pages.erase(other_pages.begin() + index);
    page = decode_consistent_pages(code, other_pages, unit_index);
  }
  return page.is_empty() && copy != pages.end() ? copy->pages : page;
}

}  // namespace

Future<Result<BlockData>> decode_unit_by_rows(ServerContext& context, RebuildRequest request) {
  const UnitDescriptor& unit = request.unit;
  const Buffer lost_page = make_lost_page(unit.stripe_id);
  BufferList unit_pages;
  std::uint32_t lost_count = 0;
  // B11: only a reader can tell which of two differing pages is right, and the other members keep
  // theirs. So the readable pages of an outgoing unit are copied as they are.
  std::vector<UnitLocation> outgoing_sources = request.sources;
  std::erase_if(outgoing_sources, [&unit](const UnitLocation& source) {
    return source.state != proto::GroupMember::OUTGOING || source.unit_index != unit.unit_index;
  });
  for (std::uint32_t row = 0; row < unit.unit_page_count; ++row) {
    Result<std::vector<SourceUnit>> pages =
        co_await fetch_row(context, unit.stripe_id, outgoing_sources, row, lost_page);
    if (pages.is_ok() && pages->empty()) {
      pages = co_await fetch_row(context, unit.stripe_id, request.sources, row, lost_page);
    }
    CO_RETURN_IF_ERROR(pages);
    Buffer page = decode_row(request.code, *pages, unit.unit_index);
    if (page.is_empty()) {
      COUNT_PROBE("repair.row_lost");
      ++lost_count;
      page = lost_page;
    }
    unit_pages.push_back(std::move(page));
  }
  if (lost_count == unit.unit_page_count) {
    co_return make_error(ErrorCode::kCorruption, "each of row_count={} has too few intact pages",
                         lost_count);
  }
  co_return BlockData::from_bytes(concatenate_buffers(unit_pages));
}

Future<Status> compare_unit_rows(ServerContext& context, StripeId stripe_id,
                                 std::uint32_t unit_page_count, UnitLocation source,
                                 UnitLocation copy) {
  const Buffer lost_page = make_lost_page(stripe_id);
  for (std::uint32_t row = 0; row < unit_page_count; ++row) {
    const Result<std::vector<SourceUnit>> pages =
        co_await fetch_row(context, stripe_id, std::span(&source, 1), row, lost_page);
    CO_RETURN_IF_ERROR(pages);
    if (pages->empty()) {
      continue;
    }
    const Result<std::vector<SourceUnit>> copies =
        co_await fetch_row(context, stripe_id, std::span(&copy, 1), row, lost_page);
    CO_RETURN_IF_ERROR(copies);
    if (copies->empty() ||
        !std::ranges::equal(pages->front().pages.get_bytes(), copies->front().pages.get_bytes())) {
      co_return make_error(ErrorCode::kConflict, "drive_id={:x} lacks row={} of stripe_id={}",
                           copy.drive_id, row, stripe_id);
    }
  }
  co_return Status();
}

}  // namespace twinblk::stripe
