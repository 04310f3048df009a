#include "backend/client/erasure_code.h"

#include <isa-l/erasure_code.h>

#include <array>

#include "base/prefetch.h"

namespace twinblk::stripe {
namespace {

constexpr std::size_t kTableBytesPerCoefficient = 32;

// The identity above a Cauchy matrix, so any data_count rows are independent. Each parity row is
// scaled to start with 1, which makes the parity of a single data unit a replica.
unsigned char get_coefficient(ErasureCode code, std::uint32_t unit_index, std::uint32_t column) {
  if (unit_index < code.data_count) {
    return unit_index == column ? 1 : 0;
  }
  return gf_mul(static_cast<unsigned char>(unit_index),
                gf_inv(static_cast<unsigned char>(unit_index ^ column)));
}

// ISA-L does not modify its non-const sources.
unsigned char* to_isal_pointer(const std::byte* address) {
  return reinterpret_cast<unsigned char*>(const_cast<std::byte*>(address));
}

std::uint32_t get_zero_page_checksum() {
  static const std::uint32_t checksum = compute_block_checksum(std::array<std::byte, kBlockSize>());
  return checksum;
}

}  // namespace

Status validate_code(ErasureCode code) {
  if (code.data_count == 0 || code.data_count > kMaxDataCount || code.parity_count == 0 ||
      code.parity_count > kMaxParityCount) {
    return make_error(ErrorCode::kUnsupported,
                      "data_count={} parity_count={} is outside the codes from 1+1 to {}+{}",
                      code.data_count, code.parity_count, kMaxDataCount, kMaxParityCount);
  }
  return {};
}

StripeEncoder::StripeEncoder(ErasureCode code, std::span<const BlockData> pages)
    : code_(code), units_(code.get_unit_count()) {
  std::uint32_t page_count = 0;
  for (const BlockData& part : pages) {
    page_count += static_cast<std::uint32_t>(part.checksums.size());
  }
  row_count_ = code.get_unit_page_count(page_count);
  page_addresses_.reserve(std::size_t{row_count_} * code.data_count);
  const auto append_part = [this](const BlockData& part) {
    for (std::size_t first = 0; first < part.checksums.size();) {
      EncodedUnit& unit = units_[page_addresses_.size() / row_count_];
      const std::size_t count =
          std::min(part.checksums.size() - first, row_count_ - unit.checksums.size());
      unit.pages.push_back(part.bytes.get_slice(first * kBlockSize, count * kBlockSize));
      for (const std::size_t end = first + count; first < end; ++first) {
        unit.checksums.push_back(part.checksums[first]);
        page_addresses_.push_back(part.bytes.get_bytes().data() + first * kBlockSize);
      }
    }
  };
  std::ranges::for_each(pages, append_part);
  if (const std::uint32_t count = row_count_ * code.data_count - page_count; count > 0) {
    append_part({Buffer::allocate_zeroed(count * kBlockSize),
                 BlockChecksums(count, get_zero_page_checksum())});
  }
  if (code.data_count == 1) {
    return;
  }
  std::vector<unsigned char> matrix;
  for (std::uint32_t index = code.data_count; index < code.get_unit_count(); ++index) {
    parity_.push_back(Buffer::allocate(row_count_ * kBlockSize));
    for (std::uint32_t column = 0; column < code.data_count; ++column) {
      matrix.push_back(get_coefficient(code, index, column));
    }
  }
  tables_.resize(matrix.size() * kTableBytesPerCoefficient);
  ec_init_tables(static_cast<int>(code.data_count), static_cast<int>(code.parity_count),
                 matrix.data(), tables_.data());
}

void StripeEncoder::compute_parity_row() {
  std::array<unsigned char*, kMaxDataCount> inputs{};
  for (std::uint32_t index = 0; index < code_.data_count; ++index) {
    inputs[index] = to_isal_pointer(page_addresses_[index * row_count_ + next_row_]);
  }
  std::array<unsigned char*, kMaxParityCount> outputs{};
  for (std::size_t index = 0; index < parity_.size(); ++index) {
    outputs[index] = to_isal_pointer(parity_[index].get_bytes().data() + next_row_ * kBlockSize);
  }
  ec_encode_data(kBlockSize, static_cast<int>(code_.data_count),
                 static_cast<int>(code_.parity_count), tables_.data(), inputs.data(),
                 outputs.data());
  for (std::size_t index = 0; index < parity_.size(); ++index) {
    units_[code_.data_count + index].checksums.push_back(compute_block_checksum(
        parity_[index].get_bytes().subspan(next_row_ * kBlockSize, kBlockSize)));
  }
}

Status StripeEncoder::encode_rows(std::uint32_t max_row_count) {
  const std::uint32_t end_row = next_row_ + std::min(max_row_count, row_count_ - next_row_);
  for (; next_row_ < end_row; ++next_row_) {
    // The parity comes first, because it loads all pages of the row from memory in parallel.
    if (!parity_.empty()) {
      compute_parity_row();
    }
    for (std::uint32_t index = 0; index < code_.data_count; ++index) {
      const std::uint32_t page = index * row_count_ + next_row_;
      if (next_row_ + 1 < row_count_) {
        prefetch_start({page_addresses_[page + 1], kBlockSize});
      }
      const std::uint32_t checksum = compute_block_checksum({page_addresses_[page], kBlockSize});
      if (checksum != units_[index].checksums[next_row_]) {
        return make_error(ErrorCode::kCorruption,
                          "page={} of a new stripe has checksum={:#010x}, expected {:#010x}", page,
                          checksum, units_[index].checksums[next_row_]);
      }
    }
  }
  return {};
}

std::vector<EncodedUnit> StripeEncoder::take_units() {
  CHECK(is_finished(), "next_row={} is below row_count={}", next_row_, row_count_);
  for (std::uint32_t index = 0; index < code_.parity_count; ++index) {
    EncodedUnit& unit = units_[code_.data_count + index];
    if (parity_.empty()) {
      unit = units_.front();
    } else {
      unit.pages.push_back(std::move(parity_[index]));
    }
  }
  return std::move(units_);
}

Buffer decode_unit(ErasureCode code, std::span<const SourceUnit> sources,
                   std::uint32_t unit_index) {
  const std::uint32_t count = code.data_count;
  CHECK(sources.size() == count, "source_count={} differs from data_count={}", sources.size(),
        count);
  if (count == 1) {
    return sources.front().pages;
  }
  const std::size_t size_bytes = sources.front().pages.get_size();
  using Matrix = std::array<unsigned char, std::size_t{kMaxDataCount} * kMaxDataCount>;
  Matrix matrix{};
  std::array<unsigned char*, kMaxDataCount> inputs{};
  for (std::uint32_t row = 0; row < count; ++row) {
    CHECK(sources[row].pages.get_size() == size_bytes, "the sources differ in size");
    inputs[row] = to_isal_pointer(sources[row].pages.get_bytes().data());
    for (std::uint32_t column = 0; column < count; ++column) {
      matrix[row * count + column] = get_coefficient(code, sources[row].unit_index, column);
    }
  }
  Matrix inverse{};
  CHECK(gf_invert_matrix(matrix.data(), inverse.data(), static_cast<int>(count)) == 0,
        "two sources have the same unit index");
  // The unit's row of the matrix times the inverse gives the unit directly from the sources.
  std::array<unsigned char, kMaxDataCount> coefficients{};
  for (std::uint32_t column = 0; column < count; ++column) {
    const unsigned char factor = get_coefficient(code, unit_index, column);
    for (std::uint32_t source = 0; source < count; ++source) {
      coefficients[source] ^= gf_mul(factor, inverse[column * count + source]);
    }
  }
  std::array<unsigned char, kMaxDataCount * kTableBytesPerCoefficient> tables{};
  ec_init_tables(static_cast<int>(count), 1, coefficients.data(), tables.data());
  Buffer result = Buffer::allocate(size_bytes);
  unsigned char* output = to_isal_pointer(result.get_bytes().data());
  ec_encode_data(static_cast<int>(size_bytes), static_cast<int>(count), 1, tables.data(),
                 inputs.data(), &output);
  return result;
}

}  // namespace twinblk::stripe
