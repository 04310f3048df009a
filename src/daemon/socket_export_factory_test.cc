#include "daemon/socket_export_factory.h"

#include <gtest/gtest.h>

#include <set>

namespace twinblk {
namespace {

TEST(SocketPathTest, ShortNameIsTheFileName) {
  EXPECT_EQ(make_socket_path("/run/nbd", "vm1"), "/run/nbd/vm1.sock");
}

TEST(SocketPathTest, EveryNameGivesADistinctPathInTheDirectoryWithinTheLimit) {
  const std::filesystem::path directory = "/" + std::string(kMaxSocketDirectoryBytes - 1, 'd');
  std::set<std::string> names{"../escape", "a/b", "."};
  for (std::size_t length = 1; length <= 200; ++length) {
    names.emplace(length, 'v');
  }
  std::set<std::string> paths;
  for (const std::string& name : names) {
    for (const SocketSuffixes& suffixes : {kNbdSuffixes, kVhostUserSuffixes}) {
      const std::string path = make_socket_path(directory, name, suffixes);
      EXPECT_LE(path.size(), 107U);
      EXPECT_EQ(std::filesystem::path(path).parent_path(), directory);
      EXPECT_TRUE(paths.insert(path).second) << name;
    }
  }
}

}  // namespace
}  // namespace twinblk
