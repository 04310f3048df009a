#include <libnbd.h>

#include "faults/history_connection.h"

namespace twinblk {
namespace {

class NbdHistoryConnection final : public HistoryConnection {
 public:
  explicit NbdHistoryConnection(std::string uri) : uri_(std::move(uri)) {}

  bool connect_to_server(const std::function<bool()>& should_continue) override {
    handle_.reset(nbd_create());
    CHECK(handle_ != nullptr, "{}", nbd_get_error());
    nbd_aio_connect_uri(handle_.get(), uri_.c_str());
    while (nbd_aio_is_connecting(handle_.get()) == 1 && should_continue()) {
      nbd_poll(handle_.get(), 50);
    }
    return nbd_aio_is_ready(handle_.get()) == 1;
  }

  bool is_connected() const override {
    return nbd_aio_is_ready(handle_.get()) == 1 || nbd_aio_is_processing(handle_.get()) == 1;
  }

  void send_request(HistoryRequest& request) override {
    const ByteRange range = request.event.range;
    const nbd_completion_callback no_callback{};
    nbd_handle* handle = handle_.get();
    if (request.event.type == EventType::kRead) {
      request.cookie = nbd_aio_pread(handle, request.data.get_mutable_bytes().data(),
                                     range.size_bytes, range.offset, no_callback, 0);
    } else if (request.event.type == EventType::kWrite) {
      request.cookie = nbd_aio_pwrite(handle, request.data.get_bytes().data(), range.size_bytes,
                                      range.offset, no_callback, 0);
    } else if (request.event.request_id % 2 == 0) {
      request.cookie = nbd_aio_zero(handle, range.size_bytes, range.offset, no_callback, 0);
    } else {
      request.cookie = nbd_aio_trim(handle, range.size_bytes, range.offset, no_callback, 0);
    }
    CHECK(request.cookie >= 0 || !is_connected(), "{}", nbd_get_error());
  }

  void process_events() override { nbd_poll(handle_.get(), 1); }

  std::optional<bool> take_result(HistoryRequest& request) override {
    const int result =
        request.cookie < 0
            ? 0
            : nbd_aio_command_completed(handle_.get(), static_cast<std::uint64_t>(request.cookie));
    // libnbd fails the unanswered requests of a closed connection with ENOTCONN.
    if (result == 0 || (result < 0 && nbd_get_errno() == ENOTCONN)) {
      return std::nullopt;
    }
    return result > 0;
  }

  void close_connection() override {
    if (nbd_aio_is_ready(handle_.get()) == 1) {
      nbd_aio_disconnect(handle_.get(), 0);
    }
    handle_.reset();
  }

 private:
  std::string uri_;
  std::unique_ptr<nbd_handle, decltype(&nbd_close)> handle_{nullptr, nbd_close};
};

}  // namespace

std::unique_ptr<HistoryConnection> create_nbd_history_connection(std::string uri) {
  return std::make_unique<NbdHistoryConnection>(std::move(uri));
}

}  // namespace twinblk
