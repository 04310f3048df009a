#include "app/daemon/config/value_parsers.h"

#include <gmock/gmock.h>

namespace twinblk {
namespace {

using namespace std::chrono_literals;

TEST(ValueParsersTest, SizeUnitsAreBinaryUnlessTheyEndInPlainB) {
  for (const char* text : {"10GiB", "10G", "10g", "10 gib", "10Gi", "10737418240", "10240 M"}) {
    EXPECT_EQ(*parse_size(text), 10 * kGiB) << text;
  }
  EXPECT_EQ(*parse_size("10 GB"), 10'000'000'000U);
  EXPECT_EQ(*parse_size("500gb"), 500'000'000'000U);
  EXPECT_EQ(*parse_size("1.5TiB"), 1536 * kGiB);
  EXPECT_EQ(*parse_size("0.1K"), 103U);
  EXPECT_EQ(*parse_bandwidth("100MB/s"), 100'000'000U);
}

TEST(ValueParsersTest, AmbiguousOrOverflowingSizeIsRejectedWithItsText) {
  for (const char* text : {"", "G", "-1", "1,5G", "1,000", "1.5", "1.2.3G", "10X", "10GG", "1e9",
                           "0x10", "16384P", "99999999999999999999"}) {
    const Status status = parse_size(text).get_status();
    EXPECT_EQ(status.get_code(), ErrorCode::kInvalidArgument) << text;
    EXPECT_THAT(status.get_message(), testing::HasSubstr(fmt::format("'{}'", text)));
  }
}

TEST(ValueParsersTest, DurationNeedsAUnitUnlessItIsZeroOrSeconds) {
  EXPECT_EQ(*parse_duration("200ms"), 200ms);
  EXPECT_EQ(*parse_duration("1.5 m"), 90s);
  EXPECT_EQ(*parse_duration("0"), 0s);
  EXPECT_FALSE(parse_duration("200").is_ok());
  EXPECT_FALSE(parse_duration("999999999d").is_ok());
  EXPECT_EQ(*parse_seconds("0.25"), 250ms);
  EXPECT_EQ(*parse_seconds("2h"), 2h);
}

TEST(ValueParsersTest, NumbersAreDecimalAndWithinBounds) {
  EXPECT_EQ(*make_integer_parser(1, 10)("010"), 10U);
  for (const char* text : {"0", "11", "-1", "2.5", ""}) {
    EXPECT_FALSE(make_integer_parser(1, 10)(text).is_ok()) << text;
  }
  EXPECT_FALSE(make_real_parser(0, 1)("nan").is_ok());
}

TEST(ValueParsersTest, AddressNeedsAHostAndAPort) {
  EXPECT_EQ(parse_address("[::1]:7000")->format_address(2), "[::1]:7002");
  for (const char* text : {"host", "7000", ":7000", "host:", "host:0", "host:65536", "::1:7000",
                           "https://host:7000"}) {
    EXPECT_FALSE(parse_address(text).is_ok()) << text;
  }
}

}  // namespace
}  // namespace twinblk
