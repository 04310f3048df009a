// Interoperability with libnbd over a Unix socket.

#include <gmock/gmock.h>
#include <libnbd.h>
#include <unistd.h>

#include <future>
#include <random>
#include <thread>

#include "host/frontend/memory_volume.h"
#include "host/frontend/nbd/nbd_server.h"
#include "io/net/unix_socket.h"

namespace twinblk {
namespace {

using testing::ElementsAre;
using Handle = std::unique_ptr<nbd_handle, decltype(&nbd_close)>;

constexpr std::uint64_t kVolumeBytes = kTiB;

class LibnbdTest : public testing::Test {
 protected:
  LibnbdTest() : thread_([this] { run_server(); }), loop_(started_loop_.get_future().get()) {}
  ~LibnbdTest() override {
    loop_->stop();
    stopped_.set_value();
    thread_.join();
  }

  void run_server() {
    const std::unique_ptr<UringEventLoop> loop = *UringEventLoop::create();
    MemoryVolume volume(kVolumeBytes);
    const std::unique_ptr<Export> server =
        create_nbd_server(*loop, *listen_on_unix_socket(*loop, socket_path_), "disk", volume);
    started_loop_.set_value(loop.get());
    loop->run();
    // The loop must exist until stop() has returned.
    stopped_.get_future().wait();
  }

  static Handle create_handle() {
    Handle handle(nbd_create(), nbd_close);
    nbd_set_strict_mode(handle.get(), 0);
    nbd_set_export_name(handle.get(), "disk");
    nbd_add_meta_context(handle.get(), LIBNBD_CONTEXT_BASE_ALLOCATION);
    return handle;
  }

  Handle connect_handle(Handle handle = create_handle()) {
    EXPECT_EQ(nbd_connect_unix(handle.get(), socket_path_.c_str()), 0) << nbd_get_error();
    return handle;
  }

  static std::string read_data(const Handle& handle, std::uint64_t offset, std::size_t size_bytes) {
    std::string data(size_bytes, '?');
    EXPECT_EQ(nbd_pread(handle.get(), data.data(), size_bytes, offset, 0), 0) << nbd_get_error();
    return data;
  }

  const std::string socket_path_ = fmt::format("{}nbd-{}.sock", testing::TempDir(), getpid());
  std::promise<UringEventLoop*> started_loop_;
  std::promise<void> stopped_;
  std::thread thread_;
  UringEventLoop* loop_;
};

TEST_F(LibnbdTest, AllFeaturesAreAdvertised) {
  const Handle handle = connect_handle();
  EXPECT_EQ(nbd_get_size(handle.get()), kVolumeBytes);
  for (const auto has_feature :
       {nbd_can_flush, nbd_can_fua, nbd_can_trim, nbd_can_zero, nbd_can_fast_zero, nbd_can_df,
        nbd_can_multi_conn, nbd_get_structured_replies_negotiated}) {
    EXPECT_EQ(has_feature(handle.get()), 1);
  }
  EXPECT_EQ(nbd_is_read_only(handle.get()), 0);
  EXPECT_EQ(nbd_get_block_size(handle.get(), LIBNBD_SIZE_MAXIMUM), kMaxRequestBytes);
  EXPECT_EQ(nbd_shutdown(handle.get(), 0), 0);
}

TEST_F(LibnbdTest, RandomRequestsOnEveryKindOfSessionMatchAModel) {
  std::array<Handle, 3> handles = {create_handle(), create_handle(), create_handle()};
  nbd_set_request_structured_replies(handles[1].get(), false);
  nbd_set_handshake_flags(handles[2].get(), 0);  // Selects NBD_OPT_EXPORT_NAME.
  for (Handle& handle : handles) {
    handle = connect_handle(std::move(handle));
  }
  std::mt19937_64 random(1);
  std::string model(kMiB, '\0');
  for (int step = 0; step < 500; ++step) {
    nbd_handle* handle = handles[random() % handles.size()].get();
    const std::size_t size_bytes = 1 + random() % 70000;
    const std::size_t offset = random() % (model.size() - size_bytes);
    const std::span<char> range = std::span(model).subspan(offset, size_bytes);
    if (random() % 3 == 0) {
      std::ranges::fill(range, '\0');
      ASSERT_EQ(nbd_zero(handle, size_bytes, offset, LIBNBD_CMD_FLAG_FAST_ZERO), 0);
    } else {
      std::ranges::generate(range, [&] { return static_cast<char>(random()); });
      ASSERT_EQ(nbd_pwrite(handle, range.data(), size_bytes, offset, LIBNBD_CMD_FLAG_FUA), 0);
    }
  }
  for (const Handle& handle : handles) {
    EXPECT_EQ(nbd_flush(handle.get(), 0), 0);
    EXPECT_TRUE(read_data(handle, 0, model.size()) == model);
  }
}

TEST_F(LibnbdTest, BlockStatusFollowsWritesAndTrims) {
  const Handle handle = connect_handle();
  const std::string data(kMaxRequestBytes, 'd');
  ASSERT_EQ(nbd_pwrite(handle.get(), data.data(), data.size(), 0, 0), 0);
  EXPECT_TRUE(read_data(handle, 0, data.size()) == data);
  ASSERT_EQ(nbd_trim(handle.get(), 2 * kGiB, kMiB, 0), 0);
  std::vector<std::uint32_t> extents;
  const nbd_extent_callback callback{.callback =
                                         [](void* output, const char*, std::uint64_t,
                                            std::uint32_t* entries, std::size_t count, int*) {
                                           static_cast<std::vector<std::uint32_t>*>(output)->assign(
                                               entries, entries + count);
                                           return 0;
                                         },
                                     .user_data = &extents};
  ASSERT_EQ(nbd_block_status(handle.get(), kGiB, 0, callback, 0), 0);
  EXPECT_THAT(extents, ElementsAre(kMiB, 0, kGiB - kMiB, LIBNBD_STATE_HOLE | LIBNBD_STATE_ZERO));
}

TEST_F(LibnbdTest, ErrorsLeaveTheConnectionUsable) {
  const Handle handle = connect_handle();
  std::string data(2 * kMaxRequestBytes, 'd');
  EXPECT_EQ(nbd_pwrite(handle.get(), data.data(), 2, kVolumeBytes - 1, 0), -1);
  EXPECT_EQ(nbd_get_errno(), ENOSPC);
  EXPECT_EQ(nbd_pread(handle.get(), data.data(), 2, kVolumeBytes - 1, 0), -1);
  EXPECT_EQ(nbd_get_errno(), EINVAL);
  EXPECT_EQ(nbd_pwrite(handle.get(), data.data(), data.size(), 0, 0), -1);
  EXPECT_EQ(nbd_get_errno(), EINVAL);
  EXPECT_EQ(read_data(handle, 0, 1), std::string(1, '\0'));
}

TEST_F(LibnbdTest, UnknownExportIsRefused) {
  const Handle handle = create_handle();
  nbd_set_export_name(handle.get(), "other");
  EXPECT_EQ(nbd_connect_unix(handle.get(), socket_path_.c_str()), -1);
  EXPECT_EQ(nbd_get_errno(), ENOENT);
}

}  // namespace
}  // namespace twinblk
