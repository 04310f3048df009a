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
  const auto get_page = [&candidate](const ReadPiece::ExpectedPage& page) {
    return candidate.get_bytes().subspan(page.index * kBlockSize, kBlockSize);
  };
  const auto is_right = [&get_page](const ReadPiece::ExpectedPage& page) {
    return compute_block_checksum(get_page(page)) == page.checksum;
  };
  if (std::ranges::all_of(piece_.pages, is_right)) {
    output_ = candidate;
    verified_count_ = piece_.pages.size();
    return true;
  }
  COUNT_PROBE("stripe.wrong_page_rejected");
  if (is_verified_.empty()) {
    is_verified_.resize(piece_.pages.size());
    output_ = Buffer::allocate_zeroed(candidate.get_size());
  }
  for (std::size_t index = 0; index < piece_.pages.size(); ++index) {
    const ReadPiece::ExpectedPage& page = piece_.pages[index];
    if (!is_verified_[index] && is_right(page)) {
      std::ranges::copy(get_page(page), &output_.get_mutable_bytes()[page.index * kBlockSize]);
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
