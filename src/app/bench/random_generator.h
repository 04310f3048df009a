#pragma once

#include <cstdint>

namespace twinblk {

// A counter-based generator with one multiplication per word, fast enough to produce write data.
class RandomGenerator {
 public:
  explicit RandomGenerator(std::uint64_t seed) : counter_(seed) {}

  std::uint64_t generate() {
    counter_ += 0x9E3779B97F4A7C15;
    const __uint128_t product =
        static_cast<__uint128_t>(counter_) * (counter_ ^ 0xD6E8FEB86659FD93);
    return static_cast<std::uint64_t>(product >> 64) ^ static_cast<std::uint64_t>(product);
  }

  // Uniform in [0, limit).
  std::uint64_t generate_below(std::uint64_t limit) {
    return static_cast<std::uint64_t>((static_cast<__uint128_t>(generate()) * limit) >> 64);
  }

  // Uniform in [0, 1).
  double generate_fraction() { return static_cast<double>(generate() >> 11) * 0x1p-53; }

 private:
  std::uint64_t counter_;
};

// Derives the seed of an unrelated sequence.
inline std::uint64_t combine_seed(std::uint64_t seed, std::uint64_t value) {
  return RandomGenerator(RandomGenerator(seed).generate() ^ value).generate();
}

}  // namespace twinblk
