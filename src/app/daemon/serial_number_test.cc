#include "app/daemon/serial_number.h"

#include "io/test_fixture.h"
#include "io/whole_file.h"

namespace twinblk {
namespace {

using namespace std::string_literals;

TEST(SerialNumberTest, IsReadForEachKindOfDiskAndItsPartitions) {
  for (const auto& [name, contents] :
       {std::pair("device/serial", "S6A1  \n"s), std::pair("serial", "S6A1"s),
        std::pair("device/vpd_pg80", "\0\x80\0$  S6A1\xff\0"s)}) {
    const TemporaryDirectory directory;
    const std::filesystem::path& disk = directory.get_path();
    std::filesystem::create_directory(disk / "device");
    std::filesystem::create_directory(disk / "part1");
    ASSERT_TRUE(replace_file(disk / "part1/partition", "1\n").is_ok());
    EXPECT_EQ(read_serial_number(disk), "");
    ASSERT_TRUE(replace_file(disk / name, contents).is_ok());
    EXPECT_EQ(read_serial_number(disk), "S6A1") << name;
    EXPECT_EQ(read_serial_number(disk / "part1"), "S6A1") << name;
  }
}

}  // namespace
}  // namespace twinblk
