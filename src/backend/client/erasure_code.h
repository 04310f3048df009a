#pragma once

// Reed-Solomon coding of stripes. The matrix is a stored format:
// docs/reference/formats/erasure-code.md.

#include <cstdint>
#include <span>
#include <vector>

#include "backend/api/types.h"
#include "base/checksum.h"
#include "base/status.h"

namespace twinblk::stripe {

inline constexpr std::uint32_t kMaxDataCount = 8;
inline constexpr std::uint32_t kMaxParityCount = 3;

// Everything below requires a code that passes.
Status validate_code(ErasureCode code);

struct EncodedUnit {
  BufferList pages;
  BlockChecksums checksums;
};

// Divides a stripe into units, a few rows at a time. A row is the page with one index in every
// unit. Data units and replicas share the memory of the input.
class StripeEncoder {
 public:
  // `pages` has at least one page, and a checksum for each.
  StripeEncoder(ErasureCode code, std::span<const BlockData> pages);

  bool is_finished() const { return next_row_ == row_count_; }
  // Fails with kCorruption if a page does not match its checksum, since parity would preserve that.
  Status encode_rows(std::uint32_t max_row_count);
  // By unit index. Requires is_finished().
  std::vector<EncodedUnit> take_units();

 private:
  void compute_parity_row();

  ErasureCode code_;
  std::uint32_t row_count_ = 0;
  std::uint32_t next_row_ = 0;
  std::vector<const std::byte*> page_addresses_;  // Of the data units, padding included.
  std::vector<unsigned char> tables_;
  std::vector<Buffer> parity_;
  std::vector<EncodedUnit> units_;
};

// The same rows of one unit.
struct SourceUnit {
  std::uint32_t unit_index = 0;
  Buffer pages;
};

// Returns those rows of the unit `unit_index`. `sources` has data_count distinct units of one size.
// A wrong source gives a wrong result, so the caller verifies either.
Buffer decode_unit(ErasureCode code, std::span<const SourceUnit> sources, std::uint32_t unit_index);

}  // namespace twinblk::stripe
