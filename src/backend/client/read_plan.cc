#include "backend/client/read_plan.h"

namespace twinblk::stripe {
namespace {

constexpr std::uint32_t kMaxPieceOperationCount = 16;

// Returns false if `row` does not fit. Otherwise it is the piece's last row.
bool extend_piece(ReadPiece& piece, std::uint32_t row, ReadLimits limits) {
  ReadPiece::RowRange& range = piece.ranges.back();
  const std::uint32_t gap = row - range.first_row - range.row_count;
  const bool is_merged = gap <= limits.max_gap_page_count;
  const std::uint32_t added_count = is_merged ? gap + 1 : 1;
  if (piece.device_row_count + added_count > limits.max_piece_page_count ||
      (!is_merged && piece.operation_count == kMaxPieceOperationCount)) {
    return false;
  }
  piece.device_row_count += added_count;
  piece.operation_count += is_merged ? 0 : 1;
  if (gap == 0) {
    ++range.row_count;
  } else {
    piece.ranges.push_back({row, 1});
  }
  return true;
}

void allocate_destinations(PiecePlan& plan) {
  std::size_t size_bytes = 0;
  for (const ReadPiece& piece : plan.pieces) {
    size_bytes += piece.get_size_bytes();
  }
  plan.destination = Buffer::allocate(size_bytes);
  std::size_t offset = 0;
  for (ReadPiece& piece : plan.pieces) {
    piece.destination = plan.destination.get_slice(offset, piece.get_size_bytes());
    offset += piece.get_size_bytes();
  }
}

BlockRange get_requested_run(const proto::ReadUnitRequest& request, int index) {
  return {request.first_pages(index), request.page_counts(index)};
}

}  // namespace

Result<PiecePlan> plan_pieces(const StripePointer& stripe, ErasureCode code,
                              std::span<const PageRun> runs, ReadLimits limits) {
  const std::uint32_t unit_page_count = code.get_unit_page_count(stripe.page_count);
  PiecePlan plan;
  auto& pieces = plan.pieces;
  bool has_divided_run = false;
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
      const std::uint32_t row = page % unit_page_count;
      if (pieces.empty() || pieces.back().unit_index != unit_index ||
          !extend_piece(pieces.back(), row, limits)) {
        has_divided_run |= page > run.first_page;
        pieces.push_back({.unit_index = unit_index,
                          .max_gap_row_count = limits.max_gap_page_count,
                          .operation_count = 1,
                          .device_row_count = 1,
                          .ranges = {{row, 1}}});
      }
      pieces.back().checksums.push_back(checksum);
      ++page;
    }
  }
  if (has_divided_run) {
    allocate_destinations(plan);
  }
  return plan;
}

std::vector<Buffer> assemble_runs(std::span<const PageRun> runs, const PiecePlan& plan,
                                  std::span<const Buffer> piece_rows) {
  std::vector<Buffer> buffers;
  buffers.reserve(runs.size());
  std::size_t piece_index = 0;
  std::size_t piece_offset = 0;
  std::size_t run_offset = 0;
  for (const PageRun& run : runs) {
    const std::size_t run_bytes = run.checksums.size() * kBlockSize;
    BufferList parts;
    bool is_in_place = true;
    for (std::size_t remaining_bytes = run_bytes; remaining_bytes > 0;) {
      const Buffer& rows = piece_rows[piece_index];
      const std::size_t size_bytes = std::min(remaining_bytes, rows.get_size() - piece_offset);
      parts.push_back(rows.get_slice(piece_offset, size_bytes));
      is_in_place &=
          rows.get_bytes().data() == plan.pieces[piece_index].destination.get_bytes().data();
      remaining_bytes -= size_bytes;
      piece_offset += size_bytes;
      if (piece_offset == rows.get_size()) {
        ++piece_index;
        piece_offset = 0;
      }
    }
    if (parts.size() == 1) {
      buffers.push_back(std::move(parts.front()));
    } else {
      buffers.push_back(is_in_place && run_bytes > 0
                            ? plan.destination.get_slice(run_offset, run_bytes)
                            : concatenate_buffers(parts));
    }
    run_offset += run_bytes;
  }
  return buffers;
}

DeviceReads plan_device_reads(const proto::ReadUnitRequest& request) {
  DeviceReads reads;
  for (int index = 0; index < request.first_pages_size(); ++index) {
    const BlockRange run = get_requested_run(request, index);
    if (!reads.empty() && run.first >= reads.back().get_end() &&
        run.first - reads.back().get_end() <= request.max_gap_page_count()) {
      reads.back().count = run.get_end() - reads.back().first;
    } else {
      reads.push_back(run);
    }
  }
  return reads;
}

BufferList select_requested_pages(const proto::ReadUnitRequest& request, const DeviceReads& reads,
                                  const BufferList& read_pages) {
  BufferList pages;
  pages.reserve(static_cast<std::size_t>(request.first_pages_size()));
  std::size_t read_index = 0;
  for (int index = 0; index < request.first_pages_size(); ++index) {
    const BlockRange run = get_requested_run(request, index);
    const BlockRange read = reads[read_index];
    pages.push_back(read_pages[read_index].get_slice((run.first - read.first) * kBlockSize,
                                                     run.get_size_bytes()));
    read_index += run.get_end() == read.get_end() ? 1 : 0;
  }
  return pages;
}

}  // namespace twinblk::stripe
