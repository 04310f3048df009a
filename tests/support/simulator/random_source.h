#pragma once

#include <cstdint>
#include <iterator>
#include <random>

#include "base/check.h"
#include "base/types.h"

namespace twinblk {

// A seeded generator. It avoids the standard distributions, whose results differ between libraries.
template <typename Engine>
class BasicRandomSource {
 public:
  explicit BasicRandomSource(std::uint64_t seed) : engine_(seed) {}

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
  Engine engine_;
};

class SplitMix64 {
 public:
  explicit SplitMix64(std::uint64_t seed) : state_(seed) {}

  std::uint64_t operator()() {
    std::uint64_t value = state_ += 0x9e3779b97f4a7c15;
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    return value ^ (value >> 31);
  }

 private:
  std::uint64_t state_;
};

using RandomSource = BasicRandomSource<std::mt19937_64>;
// Has 8 bytes of state instead of 2,504, because a simulated fleet has millions of streams.
using RandomStream = BasicRandomSource<SplitMix64>;

}  // namespace twinblk
