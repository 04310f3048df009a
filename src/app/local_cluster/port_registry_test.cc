#include "app/local_cluster/port_registry.h"

#include <gtest/gtest.h>

#include <set>

#include "io/test_fixture.h"

namespace twinblk {
namespace {

class PortRegistryTest : public testing::Test {
 protected:
  Result<PortRegistry> open_registry() const {
    return PortRegistry::open(directory_.get_path() / "ports", get_current_time());
  }

  const TemporaryDirectory directory_;
};

TEST_F(PortRegistryTest, PortsStayReservedUntilTheOwnerIsDeleted) {
  const std::filesystem::path owner = directory_.get_path() / "owner";
  ASSERT_TRUE(replace_file(owner, "").is_ok());
  std::set<int> ports;
  for (int round = 0; round < 10; ++round) {
    Result<PortRegistry> registry = open_registry();
    for (int allocation = 0; allocation < 20; ++allocation) {
      const int first_port = *registry->allocate_ports(4, owner);
      for (int port = first_port; port < first_port + 4; ++port) {
        ASSERT_TRUE(ports.insert(port).second) << port;
      }
    }
  }
  std::filesystem::remove(owner);
  ASSERT_TRUE(open_registry().is_ok());
  EXPECT_TRUE(std::filesystem::is_empty(directory_.get_path() / "ports"));
}

TEST_F(PortRegistryTest, OpenRegistryExcludesAnother) {
  const Result<PortRegistry> registry = open_registry();
  ASSERT_TRUE(registry.is_ok());
  EXPECT_EQ(open_registry().get_status().get_code(), ErrorCode::kTimeout);
}

}  // namespace
}  // namespace twinblk
