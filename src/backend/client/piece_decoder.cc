#include "backend/client/piece_decoder.h"

#include "base/probe.h"

namespace twinblk::stripe {

void PieceDecoder::add_source(const UnitLocation& location, Buffer rows) {
  bool has_failed = false;
  if (location.unit_index == piece_.unit_index || code_.data_count == 1) {
    if (accept_pages(rows)) {
      return;
    }
    has_failed = true;
  }
  sources_.push_back({location, std::move(rows), has_failed});
  if (!has_failed) {
    Combination combination{&sources_.back()};
    try_combinations(combination, 1U << location.unit_index | 1U << piece_.unit_index,
                     sources_.size() - 1);
  }
}

void PieceDecoder::try_combinations(Combination& combination, UnitMask units,
                                    std::size_t end_index) {
  if (combination.size() == code_.data_count) {
    COUNT_PROBE("stripe.piece_decoded");
    absl::InlinedVector<SourceUnit, kMaxDataCount> inputs;
    for (const Source* source : combination) {
      inputs.push_back({source->location.unit_index, source->rows});
    }
    const bool is_right = accept_pages(decode_unit(code_, inputs, piece_.unit_index));
    for (Source* source : combination) {
      (is_right ? source->has_succeeded : source->has_failed) = true;
    }
    return;
  }
  for (std::size_t index = end_index; index-- > 0 && !is_complete();) {
    const UnitMask bit = 1U << sources_[index].location.unit_index;
    if ((units & bit) == 0) {
      combination.push_back(&sources_[index]);
      try_combinations(combination, units | bit, index);
      combination.pop_back();
    }
  }
}

bool PieceDecoder::accept_pages(const Buffer& candidate) {
  const std::size_t row_count = piece_.checksums.size();
  const auto get_page = [&candidate](std::size_t index) {
    return candidate.get_bytes().subspan(index * kBlockSize, kBlockSize);
  };
  const auto is_right = [&](std::size_t index) {
    return compute_block_checksum(get_page(index)) == piece_.checksums[index];
  };
  std::size_t right_count = 0;
  while (right_count < row_count && is_right(right_count)) {
    ++right_count;
  }
  if (right_count == row_count) {
    output_ = candidate;
    verified_count_ = row_count;
    return true;
  }
  COUNT_PROBE("stripe.wrong_page_rejected");
  if (is_verified_.empty()) {
    is_verified_.resize(row_count);
    output_ = Buffer::allocate_zeroed(candidate.get_size());
  }
  for (std::size_t index = 0; index < row_count; ++index) {
    if (!is_verified_[index] && is_right(index)) {
      std::copy_n(get_page(index).data(), kBlockSize,
                  &output_.get_mutable_bytes()[index * kBlockSize]);
      is_verified_[index] = true;
      ++verified_count_;
    }
  }
  return false;
}

std::vector<UnitLocation> PieceDecoder::list_suspects() const {
  std::vector<UnitLocation> suspects;
  for (const Source& source : sources_) {
    if (source.has_failed && !source.has_succeeded) {
      suspects.push_back(source.location);
    }
  }
  return suspects;
}

}  // namespace twinblk::stripe
