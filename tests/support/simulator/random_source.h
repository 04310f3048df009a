#pragma once

#include <cstdint>
#include <iterator>
#include <random>

#include "base/check.h"
#include "base/types.h"

namespace twinblk {

// A seeded generator. It avoids the standard distributions, whose results differ between libraries.
class RandomSource {
 public:
  explicit RandomSource(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t generate() { return engine_(); }

  // Uniform in [0, limit).
  std::uint64_t generate_below(std::uint64_t limit) {
    CHECK(limit > 0);
    return static_cast<std::uint64_t>((static_cast<__uint128_t>(generate()) * limit) >> 64);
  }

  // Uniform in [minimum, maximum].
  std::uint64_t generate_between(std::uint64_t minimum, std::uint64_t maximum) {
    return minimum + generate_below(maximum - minimum + 1);
  }

  // Uniform in [minimum, maximum].
  Duration generate_duration(Duration minimum, Duration maximum) {
    return minimum +
           Duration(generate_below(static_cast<std::uint64_t>((maximum - minimum).count()) + 1));
  }

  bool generate_bool(double true_probability) {
    return true_probability > 0 &&
           static_cast<double>(generate() >> 11) * 0x1p-53 < true_probability;
  }

  // Requires a non-empty container.
  template <typename Container>
  auto& choose_element(Container& container) {
    const auto index = static_cast<std::ptrdiff_t>(generate_below(std::size(container)));
    return *std::next(std::begin(container), index);
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace twinblk
