#include "backend/client/read_plan.h"

namespace twinblk::stripe {
namespace {

constexpr std::size_t kMaxPieceRangeCount = 16;

// Returns false if `row` does not fit. Otherwise it is the piece's last row.
bool extend_piece(ReadPiece& piece, std::uint32_t row, ReadLimits limits) {
  ReadPiece::RowRange& range = piece.ranges.back();
  const std::uint32_t gap = row - range.first_row - range.row_count;
  const bool is_merged = gap <= limits.max_gap_page_count;
  const std::uint32_t added_count = is_merged ? gap + 1 : 1;
  if (piece.row_count + added_count > limits.max_piece_page_count ||
      (!is_merged && piece.ranges.size() == kMaxPieceRangeCount)) {
    return false;
  }
  piece.row_count += added_count;
  if (is_merged) {
    range.row_count += added_count;
  } else {
    piece.ranges.push_back({row, 1});
  }
  return true;
}

}  // namespace

Result<ReadPieces> plan_pieces(const StripePointer& stripe, ErasureCode code,
                               std::span<const PageRun> runs, ReadLimits limits) {
  const std::uint32_t unit_page_count = code.get_unit_page_count(stripe.page_count);
  ReadPieces pieces;
  std::uint32_t page = 0;
  for (const PageRun& run : runs) {
    if (stripe.page_count > kMaxStripePageCount || run.first_page < page ||
        run.first_page + run.checksums.size() > stripe.page_count) {
      return make_error(ErrorCode::kInvalidArgument,
                        "first_page={} page_count={} is out of order, or outside stripe_id={} with "
                        "page_count={}",
                        run.first_page, run.checksums.size(), stripe.id, stripe.page_count);
    }
    page = run.first_page;
    for (const std::uint32_t checksum : run.checksums) {
      const std::uint32_t unit_index = page / unit_page_count;
      const std::uint32_t row = page++ % unit_page_count;
      if (pieces.empty() || pieces.back().unit_index != unit_index ||
          !extend_piece(pieces.back(), row, limits)) {
        pieces.push_back({.unit_index = unit_index, .row_count = 1, .ranges = {{row, 1}}});
      }
      pieces.back().pages.push_back({pieces.back().row_count - 1, checksum});
    }
  }
  return pieces;
}

std::vector<Buffer> assemble_runs(std::span<const PageRun> runs, std::span<const ReadPiece> pieces,
                                  std::span<const Buffer> piece_rows) {
  std::vector<Buffer> buffers;
  buffers.reserve(runs.size());
  std::size_t piece_index = 0;
  std::size_t page_index = 0;
  for (const PageRun& run : runs) {
    BufferList parts;
    for (std::size_t remaining_count = run.checksums.size(); remaining_count > 0;) {
      const auto& pages = pieces[piece_index].pages;
      const std::size_t count = std::min(remaining_count, pages.size() - page_index);
      parts.push_back(piece_rows[piece_index].get_slice(pages[page_index].index * kBlockSize,
                                                        count * kBlockSize));
      remaining_count -= count;
      page_index += count;
      if (page_index == pages.size()) {
        ++piece_index;
        page_index = 0;
      }
    }
    buffers.push_back(concatenate_buffers(parts));
  }
  return buffers;
}

}  // namespace twinblk::stripe
