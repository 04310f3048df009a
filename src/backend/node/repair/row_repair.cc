#include "backend/node/repair/row_repair.h"

#include <ranges>

#include "backend/client/unit_requests.h"
#include "base/probe.h"

namespace twinblk::stripe {
namespace {

constexpr Duration kPageTimeout = std::chrono::seconds(10);
constexpr std::size_t kMaxCombinationCount = 1024;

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

void add_distinct_page(BufferList& pages, Buffer page) {
  const auto is_equal = [&page](const Buffer& other) {
    return std::ranges::equal(other.get_bytes(), page.get_bytes());
  };
  if (!page.is_empty() && std::ranges::none_of(pages, is_equal)) {
    pages.push_back(std::move(page));
  }
}

// The distinct pages that result from omitting one of `pages`.
BufferList decode_subsets(ErasureCode code, const std::vector<SourceUnit>& pages,
                          std::uint32_t unit_index) {
  BufferList results;
  for (std::ptrdiff_t index = 0; index < std::ssize(pages); ++index) {
    std::vector<SourceUnit> other_pages = pages;
    other_pages.erase(other_pages.begin() + index);
    add_distinct_page(results, decode_consistent_pages(code, other_pages, unit_index));
  }
  return results;
}

// Returns an empty buffer if the row is undecodable and `pages` has no copy of the unit's page.
Buffer decode_row(ErasureCode code, const std::vector<SourceUnit>& pages,
                  std::uint32_t unit_index) {
  if (Buffer page = decode_consistent_pages(code, pages, unit_index); !page.is_empty()) {
    return page;
  }
  const BufferList results = decode_subsets(code, pages, unit_index);
  if (results.size() == 1) {
    return results.front();
  }
  // One redundant page shows that another is wrong, but not which.
  if (const auto copy = std::ranges::find(pages, unit_index, &SourceUnit::unit_index);
      copy != pages.end()) {
    return copy->pages;
  }
  // Either replica may be right, whereas a decoded page would nearly always confirm the wrong one.
  return code.data_count == 1 && !results.empty() ? results.front() : Buffer();
}

// The unit's own page, if it is readable, and then those that the other units suggest.
BufferList list_candidates(ErasureCode code, std::vector<SourceUnit> pages,
                           std::uint32_t unit_index) {
  BufferList candidates;
  if (const auto copy = std::ranges::find(pages, unit_index, &SourceUnit::unit_index);
      copy != pages.end()) {
    candidates.push_back(copy->pages);
    pages.erase(copy);
  }
  if (Buffer page = decode_consistent_pages(code, pages, unit_index); !page.is_empty()) {
    add_distinct_page(candidates, std::move(page));
    return candidates;
  }
  for (const Buffer& page : decode_subsets(code, pages, unit_index)) {
    add_distinct_page(candidates, page);
  }
  return candidates;
}

// The rows that do not take their first candidate, in ascending order, each with its page.
using Combination = std::vector<std::pair<std::size_t, Buffer>>;

// Those that change the fewest rows come first.
std::vector<Combination> list_combinations(const std::vector<BufferList>& candidates) {
  std::vector<Combination> combinations(1);
  for (std::size_t index = 0; index < combinations.size(); ++index) {
    const Combination prefix = combinations[index];
    for (std::size_t row = prefix.empty() ? 0 : prefix.back().first + 1; row < candidates.size();
         ++row) {
      for (const Buffer& page : candidates[row] | std::views::drop(1)) {
        if (combinations.size() == kMaxCombinationCount) {
          return combinations;
        }
        combinations.emplace_back(prefix).emplace_back(row, page);
      }
    }
  }
  return combinations;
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

Future<Status> search_unit_pages(ServerContext& context, DriveStore& drive,
                                 RebuildRequest request) {
  const UnitDescriptor& unit = request.unit;
  const Buffer lost_page = make_lost_page(unit.stripe_id);
  const Status failure = make_error(
      ErrorCode::kAlreadyExists,
      "no combination of its sources' pages has the digest of unit_index={}", unit.unit_index);
  std::vector<BufferList> candidates;
  BufferList first_pages;
  BlockChecksums first_checksums;
  for (std::uint32_t row = 0; row < unit.unit_page_count; ++row) {
    const Result<std::vector<SourceUnit>> pages =
        co_await fetch_row(context, unit.stripe_id, request.sources, row, lost_page);
    CO_RETURN_IF_ERROR(pages);
    if (candidates.emplace_back(list_candidates(request.code, *pages, unit.unit_index)).empty()) {
      co_return failure;
    }
    first_pages.push_back(candidates.back().front());
    first_checksums.push_back(compute_block_checksum(first_pages.back().get_bytes()));
  }
  const std::vector<Combination> combinations = list_combinations(candidates);
  for (const Combination& combination : combinations) {
    co_await context.loop.yield_to_requests();
    // Without a stored unit, the drive would accept any pages.
    if (!drive.find_unit(unit.stripe_id)) {
      break;
    }
    BufferList pages = first_pages;
    BlockChecksums checksums = first_checksums;
    for (const auto& [row, page] : combination) {
      pages[row] = page;
      checksums[row] = compute_block_checksum(page.get_bytes());
    }
    Future<Status> write = drive.write_unit(unit, std::move(pages), std::move(checksums),
                                            SpaceClass::kRepair, context.loop.get_time());
    const Status status = co_await write;
    if (status.get_code() != ErrorCode::kAlreadyExists) {
      co_return status;
    }
  }
  co_return failure;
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
      co_return make_error(ErrorCode::kConflict, "drive_id={:016x} lacks row={} of stripe_id={}",
                           copy.drive_id, row, stripe_id);
    }
  }
  co_return Status();
}

}  // namespace twinblk::stripe
