#pragma once

#include <cstdint>
#include <vector>

#include "backend/client/unit_group.h"

namespace twinblk::stripe {

// Rows of one data unit that one request reads. The drive reads nearby ranges with one operation,
// and sends only their rows.
struct ReadPiece {
  struct RowRange {
    std::uint32_t first_row = 0;
    std::uint32_t row_count = 0;
  };

  std::size_t get_size_bytes() const { return checksums.size() * kBlockSize; }

  std::uint32_t unit_index = 0;
  std::uint32_t max_gap_row_count = 0;
  std::uint32_t operation_count = 0;
  std::uint32_t device_row_count = 0;  // Includes the gaps within an operation.
  absl::InlinedVector<RowRange, 1> ranges;
  BlockChecksums checksums;  // Of each row of `ranges`.
  Buffer destination;        // For the rows of the first call to the piece's unit. May be empty.
};

// Assembles a piece from the same rows of any units. Each page is accepted by its own checksum
// (B1), so a page survives damage in other rows of every unit. It performs no I/O.
class PieceDecoder {
 public:
  // `piece` outlives it.
  PieceDecoder(ErasureCode code, const ReadPiece& piece) : code_(code), piece_(piece) {}

  // `rows` has the piece's size. Tries it by itself, or in each new combination.
  void add_source(const UnitLocation& location, Buffer rows);

  bool is_complete() const { return verified_count_ == piece_.checksums.size(); }
  // Requires is_complete().
  Buffer take_rows() { return std::move(output_); }
  // The sources that took part in a wrong page, and are not known to be right.
  std::vector<UnitLocation> list_suspects() const;

 private:
  struct Source {
    UnitLocation location;
    Buffer rows;
    bool has_failed = false;
    bool has_succeeded = false;
  };
  using Combination = absl::InlinedVector<Source*, kMaxDataCount>;

  // Tries every completion of `combination` with the sources below `end_index`.
  void try_combinations(Combination& combination, UnitMask units, std::size_t end_index);
  // Returns true if all pages of `candidate` are right.
  bool accept_pages(const Buffer& candidate);

  ErasureCode code_;
  const ReadPiece& piece_;
  std::vector<Source> sources_;
  Buffer output_;
  std::vector<bool> is_verified_;  // By row. Empty until a candidate is partly wrong.
  std::size_t verified_count_ = 0;
};

}  // namespace twinblk::stripe
