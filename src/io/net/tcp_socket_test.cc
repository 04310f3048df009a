#include "io/net/tcp_socket.h"

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>
#include <pthread.h>

#include "io/test_fixture.h"

namespace twinblk {
namespace {

// Returns the previous size.
std::size_t set_default_stack_size(std::size_t size_bytes) {
  pthread_attr_t attributes;
  std::size_t old_size_bytes = 0;
  CHECK(pthread_getattr_default_np(&attributes) == 0);
  pthread_attr_getstacksize(&attributes, &old_size_bytes);
  pthread_attr_setstacksize(&attributes, size_bytes);
  CHECK(pthread_setattr_default_np(&attributes) == 0);
  pthread_attr_destroy(&attributes);
  return old_size_bytes;
}

TEST_F(LoopTest, LookupFailsIfNoThreadCanBeCreated) {
  const std::size_t old_size_bytes = set_default_stack_size(std::size_t{1} << 60);
  const absl::Cleanup restore_size = [=] { set_default_stack_size(old_size_bytes); };
  // No other test uses this spelling, so it has no earlier result.
  const auto socket = wait_for(connect_tcp_socket(loop->get_reactor(), "LocalHost:0"));
  EXPECT_THAT(socket.get_status().get_message(), testing::HasSubstr("cannot resolve LocalHost"));
}

}  // namespace
}  // namespace twinblk
