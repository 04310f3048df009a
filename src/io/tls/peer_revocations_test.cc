#include "io/tls/peer_revocations.h"

#include <gtest/gtest.h>

#include <thread>

namespace twinblk {
namespace {

TEST(PeerRevocationsTest, ManagerIsRevokedOnlyWithASerialNumber) {
  set_revoked_names({"manager1", make_serial_number_entry("manager10", "1F")});
  EXPECT_TRUE(check_revocation({"manager1", "manager"}).is_ok());
  EXPECT_EQ(check_revocation({"manager10", "manager"}).get_code(), ErrorCode::kUnavailable);
  set_revoked_names({});
}

TEST(PeerRevocationsTest, RemovedAuthorityEndsOnlyItsOwnOpenAndLaterConnections) {
  int old_count = 0;
  int new_count = 0;
  const RevocationWatch old_watch({"host0", "manager"}, {"old"}, [&] { ++old_count; });
  const RevocationWatch new_watch({"host1", "host"}, {"new"}, [&] { ++new_count; });
  end_untrusted_watches({"old"});
  const RevocationWatch late_watch({"host2", "host"}, {"old"}, [&] { ++old_count; });
  end_untrusted_watches({});
  EXPECT_EQ(old_count, 2);
  EXPECT_EQ(new_count, 0);
}

TEST(PeerRevocationsTest, ExpiryEndsAnOpenConnection) {
  const auto now = [] { return std::chrono::system_clock::now(); };
  const auto expiry_time = std::chrono::ceil<std::chrono::seconds>(now());
  bool is_ended = false;
  const RevocationWatch watch({"host0", "host"}, {"any", expiry_time}, [&] { is_ended = true; });
  while (!is_ended && now() < expiry_time + std::chrono::seconds(30)) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
    end_untrusted_watches({});
  }
  EXPECT_TRUE(is_ended);
  EXPECT_GT(now(), expiry_time);
}

}  // namespace
}  // namespace twinblk
