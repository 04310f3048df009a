#include "io/tls/aes_gcm.h"

#include <sys/mman.h>

#include <vector>

#include "io/test_fixture.h"

namespace twinblk {
namespace {

using Bytes = std::vector<std::byte>;

// Memory between two inaccessible pages. ASan does not see the accesses of assembly code.
class GuardedMemory {
 public:
  GuardedMemory() {
    CHECK(mapping_ != MAP_FAILED &&
          mprotect(get_start(), kUsableBytes, PROT_READ | PROT_WRITE) == 0);
  }
  GuardedMemory(const GuardedMemory&) = delete;
  GuardedMemory& operator=(const GuardedMemory&) = delete;
  ~GuardedMemory() { munmap(mapping_, kUsableBytes + 2 * kGuardBytes); }

  // The result adjoins one of the inaccessible pages.
  std::span<std::byte> store_bytes(AesGcm::Bytes bytes, bool is_at_end) {
    std::byte* start = get_start() + (is_at_end ? kUsableBytes - bytes.size() : 0);
    std::ranges::copy(bytes, start);
    return {start, bytes.size()};
  }

 private:
  // Multiples of every page size.
  static constexpr std::size_t kGuardBytes = 64 * kKiB;
  static constexpr std::size_t kUsableBytes = 64 * kKiB;

  std::byte* get_start() { return static_cast<std::byte*>(mapping_) + kGuardBytes; }

  void* mapping_ =
      mmap(nullptr, kUsableBytes + 2 * kGuardBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
};

// The parameter is the key size in bytes.
class AesGcmTest : public ::testing::TestWithParam<std::size_t> {
 protected:
  Bytes make_random_bytes(std::size_t size_bytes) {
    Bytes bytes(size_bytes);
    std::ranges::generate(bytes, [&] { return static_cast<std::byte>(engine() >> 8); });
    return bytes;
  }

  // Encrypts in parts of `part_bytes`.
  Bytes encrypt_text(AesGcm& cipher, const Bytes& text, std::size_t part_bytes = SIZE_MAX) {
    std::vector<AesGcm::Bytes> parts;
    for (AesGcm::Bytes rest = text; !rest.empty(); rest = rest.subspan(parts.back().size())) {
      parts.push_back(rest.first(std::min(part_bytes, rest.size())));
    }
    Bytes output(text.size() + AesGcm::kTagBytes);
    cipher.encrypt(nonce, associated_data, parts, output.data());
    return output;
  }

  std::minstd_rand engine{1};
  AesGcm::Nonce nonce{};
  Bytes associated_data;
};

INSTANTIATE_TEST_SUITE_P(KeySizes, AesGcmTest, ::testing::Values(16, 32));

// Test cases 2 and 14 of the GCM specification.
TEST_P(AesGcmTest, EncryptionGivesTheKnownAnswer) {
  for (const AesGcm::Library library : AesGcm::get_libraries()) {
    std::string text;
    for (const std::byte byte :
         encrypt_text(*AesGcm::create(Bytes(GetParam()), library), Bytes(16))) {
      text += fmt::format("{:02x}", std::to_integer<int>(byte));
    }
    EXPECT_EQ(text, GetParam() == 16
                        ? "0388dace60b6a392f328c2b971b2fe78ab6e47d42cec13bdf53a67b21257bddf"
                        : "cea7403d4d606b6e074ec5d3baf39d18d0d1c8a799996bf0265b98b5d48ab919");
  }
}

TEST_P(AesGcmTest, EverySizeAgreesWithOpenssl) {
  for (std::size_t size_bytes = 0; size_bytes < 17000; size_bytes += size_bytes < 2000 ? 1 : 137) {
    const Bytes key = make_random_bytes(GetParam());
    const Bytes text = make_random_bytes(size_bytes);
    std::ranges::copy(make_random_bytes(nonce.size()), nonce.begin());
    associated_data = make_random_bytes(size_bytes % 41);
    const Bytes expected = encrypt_text(*AesGcm::create(key, AesGcm::Library::kOpenssl), text);
    for (const AesGcm::Library library : AesGcm::get_libraries()) {
      const std::unique_ptr<AesGcm> cipher = AesGcm::create(key, library);
      ASSERT_EQ(encrypt_text(*cipher, text), expected) << size_bytes;
      ASSERT_EQ(encrypt_text(*cipher, text, 1 + engine() % 1000), expected) << size_bytes;
      Bytes output(size_bytes);
      ASSERT_TRUE(cipher->decrypt(nonce, associated_data, expected, output.data())) << size_bytes;
      ASSERT_EQ(output, text);
      output.resize(expected.size());
      const AesGcm::Bytes in_place = std::span(output).first(size_bytes);
      cipher->encrypt(nonce, associated_data, {&in_place, 1}, output.data());
      ASSERT_EQ(output, expected);
    }
  }
}

// As in TlsRecordWriter, the first and the last part are already at their output addresses.
TEST_P(AesGcmTest, PartsInPlaceAgreeWithOpensslAndStayWithinTheirBuffers) {
  GuardedMemory record_memory;
  GuardedMemory text_memory;
  associated_data = make_random_bytes(5);
  const Bytes key = make_random_bytes(GetParam());
  for (std::size_t size_bytes = 0; size_bytes < 17000; size_bytes += size_bytes < 1100 ? 1 : 137) {
    const Bytes text = make_random_bytes(size_bytes);
    const Bytes expected = encrypt_text(*AesGcm::create(key, AesGcm::Library::kOpenssl), text);
    const std::size_t begin = engine() % (size_bytes + 1);
    const std::size_t end = begin + engine() % (size_bytes - begin + 1);
    Bytes initial_record = text;
    initial_record.resize(expected.size());
    std::ranges::fill(std::span(initial_record).first(end).subspan(begin), std::byte{0});
    for (const AesGcm::Library library : AesGcm::get_libraries()) {
      const std::unique_ptr<AesGcm> cipher = AesGcm::create(key, library);
      for (const bool is_at_end : {false, true}) {
        const std::span<std::byte> record = record_memory.store_bytes(initial_record, is_at_end);
        const std::array<AesGcm::Bytes, 3> parts{
            record.first(begin),
            text_memory.store_bytes(std::span(text).first(end).subspan(begin), is_at_end),
            record.first(size_bytes).subspan(end)};
        cipher->encrypt(nonce, associated_data, parts, record.data());
        ASSERT_TRUE(std::ranges::equal(record, expected)) << size_bytes;
        const std::span<std::byte> output = text_memory.store_bytes(Bytes(size_bytes), is_at_end);
        ASSERT_TRUE(cipher->decrypt(nonce, associated_data, record, output.data())) << size_bytes;
        ASSERT_TRUE(std::ranges::equal(output, text)) << size_bytes;
      }
    }
  }
}

TEST_P(AesGcmTest, EveryModifiedByteIsRejected) {
  for (const AesGcm::Library library : AesGcm::get_libraries()) {
    Bytes key = make_random_bytes(GetParam());
    associated_data = make_random_bytes(5);
    Bytes output = make_random_bytes(1000);
    Bytes input = encrypt_text(*AesGcm::create(key, library), output);
    const auto is_authentic = [&] {
      return AesGcm::create(key, library)->decrypt(nonce, associated_data, input, output.data());
    };
    for (const std::span<std::byte> field :
         std::initializer_list<std::span<std::byte>>{key, nonce, associated_data, input}) {
      for (std::byte& byte : field) {
        const std::byte mask = std::byte{1} << (engine() % 8);
        byte ^= mask;
        ASSERT_FALSE(is_authentic());
        byte ^= mask;
      }
    }
    EXPECT_TRUE(is_authentic());
  }
}

}  // namespace
}  // namespace twinblk
