// Prints one core's rates of encoding stripes and of decoding units, checksums included.

#include <ctime>

#include "backend/client/erasure_code.h"

namespace twinblk::stripe {
namespace {

constexpr std::uint32_t kPageCount = 1024;
// Together they exceed the processor's caches.
constexpr std::size_t kStripeCount = 64;

double get_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

void measure_code(ErasureCode code, const std::vector<BlockData>& stripes) {
  double start_seconds = get_cpu_seconds();
  for (const BlockData& stripe : stripes) {
    CHECK(StripeEncoder(code, {&stripe, 1}).encode_rows(kPageCount).is_ok());
  }
  const double encoding_seconds = (get_cpu_seconds() - start_seconds) / kStripeCount;
  const std::uint64_t unit_bytes = kPageCount / code.data_count * kBlockSize;
  start_seconds = get_cpu_seconds();
  for (const BlockData& stripe : stripes) {
    std::vector<SourceUnit> sources;
    for (std::uint32_t index = 0; index < code.data_count; ++index) {
      const BlockData source =
          stripe.get_slice(index * unit_bytes / kBlockSize, unit_bytes / kBlockSize);
      CHECK(source.verify_checksums().is_ok());
      sources.push_back({index + 1, source.bytes});
    }
    CHECK(!BlockData::from_bytes(decode_unit(code, sources, 0)).checksums.empty());
  }
  const double decoding_seconds = (get_cpu_seconds() - start_seconds) / kStripeCount;
  fmt::print("{}+{}: encodes {:.1f} GB/s of data, rebuilds {:.2f} GB/s of units\n", code.data_count,
             code.parity_count, kPageCount * kBlockSize / encoding_seconds / 1e9,
             static_cast<double>(unit_bytes) / decoding_seconds / 1e9);
}

}  // namespace
}  // namespace twinblk::stripe

int main() {
  using namespace twinblk;
  std::vector<BlockData> stripes(stripe::kStripeCount);
  std::uint64_t state = 1;
  for (BlockData& data : stripes) {
    Buffer bytes = Buffer::allocate(stripe::kPageCount * kBlockSize);
    for (std::byte& byte : bytes.get_mutable_bytes()) {
      state = state * 6364136223846793005 + 1;
      byte = static_cast<std::byte>(state >> 56);
    }
    data = BlockData::from_bytes(std::move(bytes));
  }
  for (const stripe::ErasureCode code : {stripe::ErasureCode{1, 2}, {3, 3}, {8, 3}}) {
    stripe::measure_code(code, stripes);
  }
}
