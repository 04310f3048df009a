#include "app/daemon/socket_export_factory.h"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

#include <fstream>
#include <set>

#include "io/file_descriptor.h"
#include "io/net/unix_socket.h"
#include "metadata/lease/migration_transitions.h"

namespace twinblk {
namespace {

std::filesystem::path make_longest_directory() {
  return "/" + std::string(kMaxSocketDirectoryBytes - 1, 'd');
}

FileDescriptor bind_listener(const std::filesystem::path& path) {
  const Result<SocketAddress> address = make_unix_address(path);
  FileDescriptor descriptor(::socket(AF_UNIX, SOCK_STREAM, 0));
  EXPECT_EQ(::bind(descriptor.get(), address->get_pointer(), address->size_bytes), 0);
  EXPECT_EQ(::listen(descriptor.get(), 1), 0);
  return descriptor;
}

// Running guests reconnect to these paths after an upgrade, so they must never change.
TEST(SocketPathTest, PathNamesTheVolumeAndTheExport) {
  const ExportName name{"vm1", format_export_instance(0xab01, make_export_id(26))};
  EXPECT_EQ(make_socket_path("/run/nbd", name), "/run/nbd/vm1.ab01-1a.nbd");
  EXPECT_EQ(make_socket_path("/run/nbd", name, kVhostUserSuffix), "/run/nbd/vm1.ab01-1a.vhu");
  EXPECT_EQ(make_socket_path(make_longest_directory(), {std::string(63, 'v'), name.instance}),
            make_longest_directory() / "4e458c1e0d351fb245efedea.nbd");
}

// That release gave "vm1.sock" to every guest of the volume, including fenced ones.
TEST(SocketPathTest, ExportOfFirstReleaseGetsPathsThatNoGuestHas) {
  EXPECT_EQ(make_socket_path("/run/nbd", {"vm1", format_export_instance(0xab01, 26)}),
            "/run/nbd/vm1.ab01-1a.nbd");
}

TEST(SocketPathTest, EveryExportOfReplacedMachineHasItsGenerationInThePath) {
  for (const std::uint64_t export_id : {std::uint64_t{26}, make_export_id(26)}) {
    EXPECT_EQ(make_socket_path("/run/nbd", {"vm1", format_export_instance(0xab01, export_id, 2)}),
              "/run/nbd/vm1.ab01-1a-2.nbd");
  }
}

TEST(SocketPathTest, EveryNameGivesADistinctPathInTheDirectoryWithinTheLimit) {
  std::set<std::string> volume_names{"../escape", "a/b", ".", "v.1-1", "v.1-1.nbd", "v.1"};
  for (std::size_t length = 1; length <= 200; ++length) {
    volume_names.emplace(length, 'v');
  }
  std::set<std::string> paths;
  for (const std::string& volume_name : volume_names) {
    for (const char* instance : {"1-1", "1-11", "11-1", "7fffffffffffffff-3ffffffffffff"}) {
      for (const std::string_view suffix : {kNbdSuffix, kVhostUserSuffix}) {
        const std::string path =
            make_socket_path(make_longest_directory(), {volume_name, instance}, suffix);
        EXPECT_LE(path.size(), 107U);
        EXPECT_EQ(std::filesystem::path(path).parent_path(), make_longest_directory());
        EXPECT_TRUE(paths.insert(path).second) << volume_name << " " << instance;
      }
    }
  }
}

TEST(StaleSocketTest, OnlyExportSocketsWithoutAListenerAreRemoved) {
  const std::filesystem::path directory = fmt::format("{}stale-{}", testing::TempDir(), getpid());
  std::filesystem::create_directory(directory);
  for (const char* name : {"a.1-1.nbd", "a.1-1.vhu", "other.socket"}) {
    bind_listener(directory / name);
  }
  const FileDescriptor listener = bind_listener(directory / "c.1-1.nbd");
  std::ofstream(directory / "file.nbd").close();

  remove_stale_export_sockets(directory);

  std::set<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    names.insert(entry.path().filename());
  }
  EXPECT_EQ(names, (std::set<std::string>{"c.1-1.nbd", "file.nbd", "other.socket"}));
  std::filesystem::remove_all(directory);
}

TEST(StaleSocketTest, LatestEndMarkersAreKept) {
  const std::filesystem::path directory = fmt::format("{}markers-{}", testing::TempDir(), getpid());
  std::filesystem::create_directory(directory);
  const auto get_path = [&](int index) {
    return directory / fmt::format("a.1-{}.nbd.ended", index);
  };
  for (int index = 0; index < 260; ++index) {
    std::ofstream(get_path(index)).close();
    std::filesystem::last_write_time(
        get_path(index), std::filesystem::file_time_type::clock::now() - std::chrono::hours(index));
  }

  remove_stale_export_sockets(directory);

  for (int index = 0; index < 260; ++index) {
    EXPECT_EQ(std::filesystem::exists(get_path(index)), index < 256) << "index=" << index;
  }
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace twinblk
