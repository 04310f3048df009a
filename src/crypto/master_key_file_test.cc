#include "crypto/master_key_file.h"

#include <gmock/gmock.h>

namespace twinblk {
namespace {

TEST(MasterKeyFileTest, LastKeyIsActiveDespiteCommentsCrlfAndAByteOrderMark) {
  MasterSecret secret;
  secret.bytes[3] = std::byte{7};
  std::string line = format_master_key(secret);
  line.insert(line.size() - 1, "  # new\r");
  const auto set = parse_master_keys("\xEF\xBB\xBF" + format_master_key({}) +
                                     "\r\nlost 00000000000000Ff\r\n" + line);
  ASSERT_TRUE(set.is_ok());
  EXPECT_EQ(set->keys.size(), 2);
  EXPECT_EQ(set->keys.at(set->active_id).bytes, secret.bytes);
  EXPECT_THAT(set->lost_ids, testing::ElementsAre(255));
}

TEST(MasterKeyFileTest, DamagedLineIsNamedButNotQuoted) {
  const std::string line = format_master_key({});
  for (std::size_t index = 0; index < line.size(); ++index) {
    std::string damaged = line;
    damaged[index] = damaged[index] == '1' ? '2' : '1';
    const std::string message(parse_master_keys("\n" + damaged).get_status().get_message());
    EXPECT_THAT(message, testing::StartsWith("line 2: "));
    EXPECT_THAT(message, testing::Not(testing::HasSubstr("0000")));
  }
  EXPECT_FALSE(parse_master_keys("# no key\n").is_ok());
}

}  // namespace
}  // namespace twinblk
