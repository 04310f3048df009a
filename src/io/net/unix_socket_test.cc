#include "io/net/unix_socket.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>

#include "io/test_fixture.h"

namespace twinblk {
namespace {

class UnixSocketTest : public LoopTest {
 protected:
  std::filesystem::path path = directory.get_path() / "socket";
};

TEST_F(UnixSocketTest, SocketFileIsPrivateAndRemovedOnDestruction) {
  std::unique_ptr<Listener> listener = *listen_on_unix_socket(*loop, path);
  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms{0600});
  listener.reset();
  EXPECT_FALSE(std::filesystem::exists(path));
  EXPECT_EQ(wait_for(connect_to_unix_socket(*loop, path)).get_status().get_code(),
            ErrorCode::kUnavailable);
}

TEST_F(UnixSocketTest, StaleSocketIsReplacedButALiveOneIsNot) {
  ASSERT_EQ(mknod(path.c_str(), S_IFSOCK | 0600, 0), 0);
  const std::unique_ptr<Listener> listener = *listen_on_unix_socket(*loop, path);
  EXPECT_EQ(listen_on_unix_socket(*loop, path).get_status().get_code(), ErrorCode::kAlreadyExists);
  EXPECT_TRUE(wait_for(connect_to_unix_socket(*loop, path)).is_ok());
}

TEST_F(UnixSocketTest, ListenerDoesNotRemoveItsSuccessorsFile) {
  std::unique_ptr<Listener> predecessor = *listen_on_unix_socket(*loop, path);
  std::filesystem::remove(path);
  const std::unique_ptr<Listener> successor = *listen_on_unix_socket(*loop, path);
  predecessor.reset();
  EXPECT_TRUE(std::filesystem::exists(path));
}

TEST_F(UnixSocketTest, RegularFileAndLongPathAreRejected) {
  std::ofstream(path) << "data";
  EXPECT_THAT(listen_on_unix_socket(*loop, path).get_status().get_message(),
              ::testing::HasSubstr("is not a socket"));
  EXPECT_THAT(listen_on_unix_socket(*loop, path / std::string(108, 'a')).get_status().get_message(),
              ::testing::HasSubstr("must have 1 to 107"));
}

}  // namespace
}  // namespace twinblk
