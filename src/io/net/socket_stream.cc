#include "io/net/socket_stream.h"

#include <poll.h>
#include <sys/epoll.h>

#include <algorithm>
#include <array>

#include "io/net/input_buffer.h"

namespace twinblk {
namespace {

// For a smaller destination, reading ahead to the next message saves more than the copy costs.
constexpr std::size_t kMinDirectReceiveBytes = 16 * kKiB;
// Small buffers beyond this backlog are parts of a bulk transfer.
constexpr std::size_t kMaxSmallBacklogBytes = 64 * kKiB;

// Above the size of a mirrored record, whose decryption should overlap its transfer.
constexpr std::size_t kMinBatchedReceiveBytes = 256 * kKiB + 1;
constexpr std::size_t kMaxBatchedReceiveBytes = 512 * kKiB;

// Fills `first`, which may be empty, and then `second`.
ssize_t receive_bytes(int descriptor, std::span<std::byte> first, std::span<std::byte> second) {
  if (first.empty()) {
    return recv(descriptor, second.data(), second.size(), 0);
  }
  std::array<iovec, 2> vectors{{{first.data(), first.size()}, {second.data(), second.size()}}};
  msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  return recvmsg(descriptor, &message, 0);
}

}  // namespace

SocketStream::SocketStream(std::unique_ptr<Socket> socket, std::string description)
    : socket_(std::move(socket)), description_(std::move(description)) {
  socket_->set_event_callback([this](std::uint32_t epoll_events) { handle_events(epoll_events); });
  // The socket may have reported its hangup before it had this callback.
  has_hangup_event_ = is_peer_closed();
}

SocketStream::~SocketStream() {
  // Delivers a final reply or TLS alert, if the socket has room.
  send_slice();
}

void SocketStream::start_tls(std::unique_ptr<TlsSession> tls,
                             std::span<const std::byte> ciphertext) {
  CHECK(!tls_ && queued_bytes_ == 0 && input_.is_empty() && !receive_promise_.has_future(),
        "TLS starts on a stream that is in use");
  tls_ = std::move(tls);
  revocation_watch_.emplace(tls_->get_peer(), tls_->get_peer_trust(),
                            [descriptor = get_descriptor()] { ::shutdown(descriptor, SHUT_RDWR); });
  accept_ciphertext(ciphertext);
}

const PeerIdentity& SocketStream::get_peer() const {
  static const PeerIdentity anonymous;
  return tls_ ? tls_->get_peer() : anonymous;
}

Reactor::Priority SocketStream::get_transfer_priority(bool is_large) const {
  if (!is_large) {
    return Reactor::Priority::kSmall;
  }
  return has_mixed_traffic_ ? Reactor::Priority::kBlocking : Reactor::Priority::kBackground;
}

void SocketStream::handle_events(std::uint32_t epoll_events) {
  has_hangup_event_ |= (epoll_events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
  is_readable_ |= has_hangup_event_ || (epoll_events & EPOLLIN) != 0;
  is_writable_ |= (epoll_events & (EPOLLOUT | EPOLLHUP | EPOLLERR)) != 0;
  if (receive_task_.get_priority() == Reactor::Priority::kSmall) {
    receive_slice();
  }
  if (is_input_needed()) {
    socket_->get_reactor().schedule_task(receive_task_);
  }
  schedule_sending();
}

void SocketStream::schedule_sending() {
  if (can_send()) {
    socket_->get_reactor().schedule_task(send_task_);
  }
}

bool SocketStream::ReceiveTask::run_slice() {
  stream.receive_slice();
  return stream.is_input_needed();
}

bool SocketStream::SendTask::run_slice() {
  has_just_encrypted = stream.tls_ && stream.tls_->get_output().empty() &&
                       stream.bulk_output_bytes_ > kMaxSmallBytes;
  if (has_just_encrypted) {
    // Bulk data is encrypted in one slice and sent in the next.
    stream.encrypt_slice();
  } else {
    stream.send_slice();
  }
  return stream.can_send();
}

Future<Result<Buffer>> SocketStream::receive() { return receive_into({}); }

Future<Result<Buffer>> SocketStream::receive_into(const Buffer& destination) {
  CHECK(!receive_promise_.has_future(), "a stream has two outstanding receive() calls");
  if (!input_.is_empty() || !receive_status_.is_ok()) {
    return Future<Result<Buffer>>::make_ready(take_input());
  }
  destination_ = destination.get_size() >= kMinDirectReceiveBytes ? destination : Buffer();
  // Reading from the event loop keeps a fast sender from monopolizing the thread.
  if (is_readable_) {
    socket_->get_reactor().schedule_task(receive_task_);
  } else {
    update_low_water_mark();
  }
  return receive_promise_.get_future();
}

// The thread wakes once for a large payload, and not for each of the sender's slices.
void SocketStream::update_low_water_mark() {
  int size_bytes = 1;
  if (has_bulk_input_ && destination_.get_size() >= kMinBatchedReceiveBytes) {
    // The start of a record may already have left the socket.
    size_bytes = static_cast<int>(std::min(destination_.get_size(), kMaxBatchedReceiveBytes) -
                                  kTlsMaxContentBytes - kTlsOverheadBytes);
  }
  // The kernel raises an event if the socket already has that much.
  if (std::exchange(low_water_mark_bytes_, size_bytes) != size_bytes) {
    CHECK(setsockopt(get_descriptor(), SOL_SOCKET, SO_RCVLOWAT, &size_bytes, sizeof(int)) == 0,
          "setting SO_RCVLOWAT failed with errno={}", errno);
  }
}

bool SocketStream::is_input_needed() const { return is_readable_ && receive_promise_.has_future(); }

void SocketStream::receive_slice() {
  if (!is_input_needed()) {
    return;
  }
  std::span<std::byte> bytes = socket_->get_reactor().get_receive_buffer().get_mutable_bytes();
  if (!tls_ && !destination_.is_empty()) {
    bytes = destination_.get_mutable_bytes().first(std::min(bytes.size(), destination_.get_size()));
  } else {
    // The caller has to copy what exceeds the destination.
    bytes = bytes.first(
        std::clamp(destination_.get_size() + kKiB, Reactor::kReceiveBufferSize, bytes.size()));
  }
  if (const auto priority = receive_task_.get_priority(); priority != Reactor::Priority::kSmall) {
    // The addition leaves room for the overhead of full TLS records.
    bytes = bytes.first(
        std::min(bytes.size(),
                 socket_->get_reactor().get_slice_bytes(priority, destination_.get_size()) + kKiB));
  }
  // The rest of an incomplete TLS record is received next to its start.
  std::span<std::byte> record_space = tls_ ? tls_->get_record_space() : std::span<std::byte>();
  record_space = record_space.first(std::min(record_space.size(), bytes.size()));
  bytes = bytes.first(bytes.size() - record_space.size());
  const ssize_t result = receive_bytes(socket_->get_descriptor(), record_space, bytes);
  if (result > 0) {
    const auto size_bytes = static_cast<std::size_t>(result);
    // A short read empties the socket, and later data raises an event. A hangup has only one.
    is_readable_ = has_hangup_event_ || size_bytes == record_space.size() + bytes.size();
    if (tls_) {
      const std::size_t record_bytes = std::min(size_bytes, record_space.size());
      tls_->commit_record_bytes(record_bytes);
      accept_ciphertext(bytes.first(size_bytes - record_bytes));
    } else {
      accept_plaintext(size_bytes);
    }
  } else if (result == 0) {
    receive_status_ = make_error(ErrorCode::kUnavailable, "{} closed the connection", description_);
  } else if (errno == EAGAIN) {
    is_readable_ = false;
  } else if (errno != EINTR) {
    receive_status_ = make_system_error(ErrorCode::kUnavailable, "receive from", description_);
    fail_sending();
  }
  deliver_input();
  if (!is_readable_ && receive_promise_.has_future()) {
    update_low_water_mark();
  }
}

void SocketStream::accept_plaintext(std::size_t size_bytes) {
  Buffer& shared_buffer = socket_->get_reactor().get_receive_buffer();
  if (!destination_.is_empty()) {
    deliver_destination(size_bytes);
  } else if (size_bytes < shared_buffer.get_size() / 4) {
    input_ = allocate_input_buffer(size_bytes);
    std::copy_n(shared_buffer.get_bytes().data(), size_bytes, input_.get_mutable_bytes().data());
    if (input_.get_size() > size_bytes) {
      input_ = input_.get_slice(0, size_bytes);
    }
  } else {
    input_ = shared_buffer.get_slice(0, size_bytes);
    shared_buffer = Buffer::allocate(Reactor::kReceiveBufferSize);
  }
}

void SocketStream::accept_ciphertext(std::span<const std::byte> ciphertext) {
  TlsPlaintext plaintext{.destination = destination_.get_mutable_bytes()};
  const Status status = tls_->decrypt(ciphertext, plaintext);
  deliver_destination(plaintext.destination_bytes);
  input_ = std::move(plaintext.overflow);
  if (!status.is_ok()) {
    receive_status_ = make_error(ErrorCode::kUnavailable, "{}: {}", description_, status);
    // Sends the alert.
    consume_queue(queued_bytes_);
    send_slice();
    fail_sending();
  }
}

void SocketStream::deliver_destination(std::size_t size_bytes) {
  if (size_bytes > 0) {
    receive_promise_.set_value(std::exchange(destination_, {}).get_slice(0, size_bytes));
  }
}

void SocketStream::deliver_input() {
  if (receive_promise_.has_future() && (!input_.is_empty() || !receive_status_.is_ok())) {
    destination_ = {};
    receive_promise_.set_value(take_input());
  }
}

Result<Buffer> SocketStream::take_input() {
  if (input_.is_empty()) {
    return receive_status_;
  }
  return std::exchange(input_, Buffer());
}

bool SocketStream::is_peer_closed() const { return socket_->has_poll_event(POLLRDHUP); }

bool SocketStream::is_peer_disconnected() const { return socket_->has_poll_event(POLLHUP); }

void SocketStream::send(Buffer data) {
  if (has_send_failed_ || data.is_empty()) {
    return;
  }
  queued_bytes_ += data.get_size();
  if (data.get_size() > kMaxSmallBytes || queued_bytes_ > kMaxSmallBacklogBytes) {
    bulk_output_bytes_ = queued_bytes_;
  }
  queue_.push_back(std::move(data));
  schedule_sending();
}

std::size_t SocketStream::get_unsent_bytes() const {
  return has_send_failed_ ? 0 : queued_bytes_ + (tls_ ? tls_->get_output().size() : 0);
}

Future<> SocketStream::wait_until_sent(std::size_t limit_bytes) {
  if (get_unsent_bytes() <= limit_bytes) {
    return Future<>::make_ready();
  }
  if (send_waiters_.size() == send_waiters_.capacity()) {
    notify_send_waiters();
  }
  send_waiters_.push_back({limit_bytes, {}});
  return send_waiters_.back().promise.get_future();
}

// Also removes cancelled waiters.
void SocketStream::notify_send_waiters() {
  const std::size_t unsent_bytes = get_unsent_bytes();
  for (SendWaiter& waiter : send_waiters_) {
    if (unsent_bytes <= waiter.limit_bytes) {
      waiter.promise.set_value();
    }
  }
  std::erase_if(send_waiters_,
                [](const SendWaiter& waiter) { return !waiter.promise.has_future(); });
}

std::size_t SocketStream::get_send_slice_bytes() const {
  const std::size_t slice_bytes =
      socket_->get_reactor().get_slice_bytes(send_task_.get_priority(), queued_bytes_);
  // A short remainder is not worth another system call and another wake-up of the receiver.
  return queued_bytes_ <= slice_bytes + slice_bytes / 4 ? queued_bytes_ : slice_bytes;
}

void SocketStream::send_slice() {
  if (!can_send()) {
    return;
  }
  if (tls_) {
    send_ciphertext();
  } else {
    send_plaintext();
  }
  if (!send_waiters_.empty()) {
    notify_send_waiters();
  }
}

void SocketStream::send_plaintext() {
  std::array<iovec, 256> vectors;
  std::size_t vector_count = 0;
  std::size_t remaining_bytes = get_send_slice_bytes();
  std::size_t offset = front_offset_;
  for (Buffer& buffer : std::span(queue_).subspan(front_index_)) {
    const std::span<std::byte> bytes = buffer.get_mutable_bytes().subspan(std::exchange(offset, 0));
    const std::size_t part_bytes = std::min(bytes.size(), remaining_bytes);
    vectors[vector_count++] = {bytes.data(), part_bytes};
    remaining_bytes -= part_bytes;
    if (remaining_bytes == 0 || vector_count == vectors.size()) {
      break;
    }
  }
  consume_queue(send_vectors(std::span(vectors).first(vector_count)));
}

void SocketStream::send_ciphertext() {
  if (tls_->get_output().empty()) {
    encrypt_slice();
  }
  const std::span<const std::byte> output = tls_->get_output();
  iovec vector{const_cast<std::byte*>(output.data()), output.size()};
  tls_->consume_output(send_vectors({&vector, 1}));
}

void SocketStream::encrypt_slice() {
  const std::size_t size_bytes = std::min(queued_bytes_, get_send_slice_bytes());
  tls_->encrypt(std::span(queue_).subspan(front_index_), front_offset_, size_bytes);
  consume_queue(size_bytes);
}

// Returns the number of bytes that the socket accepted.
std::size_t SocketStream::send_vectors(std::span<iovec> vectors) {
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  // Unlike sendmsg(), send() copies no message header into the kernel.
  const ssize_t result =
      vectors.size() == 1
          ? ::send(socket_->get_descriptor(), vectors[0].iov_base, vectors[0].iov_len, MSG_NOSIGNAL)
          : sendmsg(socket_->get_descriptor(), &message, MSG_NOSIGNAL);
  if (result >= 0) {
    ++socket_->get_reactor().get_statistics().send_count;
    return static_cast<std::size_t>(result);
  }
  if (errno == EAGAIN) {
    is_writable_ = false;
    socket_->request_output_event();
  } else if (errno != EINTR) {
    fail_sending();
  }
  return 0;
}

void SocketStream::consume_queue(std::size_t size_bytes) {
  queued_bytes_ -= size_bytes;
  bulk_output_bytes_ -= std::min(bulk_output_bytes_, size_bytes);
  if (queued_bytes_ == 0) {
    queue_.clear();
    front_index_ = front_offset_ = 0;
    return;
  }
  front_offset_ += size_bytes;
  while (queue_[front_index_].get_size() <= front_offset_) {
    front_offset_ -= std::exchange(queue_[front_index_++], {}).get_size();
  }
  if (front_index_ > queue_.size() / 2) {
    queue_.erase(queue_.begin(), queue_.begin() + static_cast<std::ptrdiff_t>(front_index_));
    front_index_ = 0;
  }
}

void SocketStream::fail_sending() {
  has_send_failed_ = true;
  // receive() returns the remaining input, then the end of the stream.
  shutdown(socket_->get_descriptor(), SHUT_RDWR);
  consume_queue(queued_bytes_);
  notify_send_waiters();
}

}  // namespace twinblk
