// Random requests, closes and backpressure, checked against ConnectionGroup's ordering rule.

#include <cstring>
#include <deque>
#include <random>

#include "host/frontend/connection_group_fixture.h"

namespace twinblk::vhost_user {
namespace {

constexpr int kNever = INT_MAX;
constexpr std::uint64_t kSectorCount = 48;

// Times are step numbers.
struct ModelConnection {
  FileDescriptor socket;  // Of an NBD client that can still receive.
  std::string input;
  int close_time = kNever;
  int outstanding_count = 0;
};

struct ModelRequest {
  ModelConnection* connection = nullptr;
  ByteRange range;
  bool is_write = false;
  int send_time = 0;
  int reply_time = kNever;
  bool has_taken_effect = false;
};

class ConnectionGroupModelTest : public ConnectionGroupTest {
 protected:
  void run_step() {
    ++time_;
    ModelConnection* connection = clients_.at(random_() % clients_.size());
    const std::uint64_t choice = random_() % 100;
    if (choice < 35) {
      send_nbd_request(*connection);
    } else if (choice < 45) {
      submit_guest_request();
    } else if (choice < 52) {
      close_nbd_connection(*connection);
    } else if (choice < 53 && guest_->close_time == kNever) {
      guest_->close_time = time_;
      client.close_connection();
    } else if (choice < 63) {
      server.volume.admit_waiting_write();
    } else if (choice < 70) {
      commit_write();
    } else {
      server.run_iterations(1);
    }
    collect_replies();
  }

  // Lets every request finish, and replaces the closed connections.
  void finish_requests() {
    ++time_;
    do {
      server.run_iterations(10);
      collect_replies();
      server.volume.admit_waiting_write();
    } while (commit_write());
    for (ModelConnection*& connection : clients_) {
      if (connection->socket.is_valid()) {
        EXPECT_EQ(connection->outstanding_count, 0);
      }
      if (connection->close_time != kNever) {
        connection->socket = {};
        connection = add_client();
      }
    }
    if (guest_->close_time != kNever) {
      replace_client({.queue_count = 1, .data_bytes = kMiB});
      guest_ = &connections_.emplace_back();
    }
    EXPECT_EQ(guest_->outstanding_count, 0);
    requests_.clear();
  }

  int dropped_write_count = 0;
  int write_after_close_count = 0;

 private:
  std::size_t add_request(ModelConnection& connection, std::uint64_t sector_count) {
    ++connection.outstanding_count;
    requests_.push_back(
        {.connection = &connection,
         .range = {random_() % kSectorCount * kSectorBytes, sector_count * kSectorBytes},
         .is_write = random_() % 3 != 0,
         .send_time = time_});
    return requests_.size() - 1;
  }

  void send_nbd_request(ModelConnection& connection) {
    if (connection.close_time != kNever || connection.outstanding_count == 4) {
      return;
    }
    // A payload above kMaxSmallBytes is received after the other connections' requests.
    const std::size_t index = add_request(connection, random_() % 8 == 0 ? 64 : 1 + random_() % 8);
    const ModelRequest& request = requests_[index];
    std::string payload(request.range.size_bytes, '\0');
    std::memcpy(payload.data(), &index, sizeof(index));
    const nbd::RequestHeader header{
        .type = request.is_write ? nbd::kCommandWrite : nbd::kCommandRead,
        .cookie = index,
        .offset = request.range.offset,
        .length = static_cast<std::uint32_t>(payload.size())};
    send_bytes(connection.socket, nbd::encode_string(header) + (request.is_write ? payload : ""));
  }

  void submit_guest_request() {
    if (guest_->close_time != kNever || guest_->outstanding_count > 0) {
      return;
    }
    guest_request_index_ = add_request(*guest_, kBlockSize / kSectorBytes);
    const ModelRequest& request = requests_.back();
    store_in_guest(0, std::as_bytes(std::span(&guest_request_index_, 1)));
    submit_request(0, request.is_write ? VIRTIO_BLK_T_OUT : VIRTIO_BLK_T_IN,
                   request.range.offset / kSectorBytes);
  }

  void close_nbd_connection(ModelConnection& connection) {
    connection.close_time = std::min(connection.close_time, time_);
    shutdown(connection.socket.get(), SHUT_WR);
    if (random_() % 4 == 0) {
      connection.socket = {};
    }
  }

  // True if `predicate` holds for a request of another connection that overlaps `write`.
  template <typename Predicate>
  bool has_conflict(const ModelRequest& write, Predicate predicate) const {
    return std::any_of(requests_.rbegin(), requests_.rend(), [&](const ModelRequest& other) {
      return predicate(other) && other.connection != write.connection &&
             other.range.overlaps(write.range);
    });
  }

  bool commit_write() {
    if (!server.volume.commit_admitted_write()) {
      return false;
    }
    std::size_t index = 0;
    std::memcpy(&index, server.volume.get_last_written_buffer().get_bytes().data(), sizeof(index));
    ModelRequest& write = requests_.at(index);
    EXPECT_EQ(write.reply_time, kNever) << "a failed write took effect";
    EXPECT_FALSE(has_conflict(write, [&](const ModelRequest& other) {
      return other.send_time > write.connection->close_time && other.has_taken_effect;
    })) << "a closed connection's write took effect after a later request";
    write.has_taken_effect = true;
    write_after_close_count += write.connection->close_time != kNever ? 1 : 0;
    return true;
  }

  void record_reply(ModelRequest& request, bool is_success) {
    --request.connection->outstanding_count;
    request.reply_time = time_;
    if (is_success) {
      EXPECT_EQ(request.has_taken_effect, request.is_write);
      request.has_taken_effect = true;
      return;
    }
    ++dropped_write_count;
    EXPECT_TRUE(request.is_write && has_conflict(request,
                                                 [&](const ModelRequest& other) {
                                                   return request.connection->close_time <
                                                          std::min(other.reply_time, time_ + 1);
                                                 }))
        << "a request failed without a conflict after its connection closed";
  }

  void collect_replies() {
    if (guest_->close_time == kNever && get_ring().take_completion()) {
      record_reply(requests_[guest_request_index_], get_ring().get_status(0) == VIRTIO_BLK_S_OK);
    }
    for (ModelConnection* connection : clients_) {
      std::string& input = connection->input;
      input += receive_available_bytes(connection->socket);
      for (nbd::SimpleReply reply; input.size() >= sizeof(reply);) {
        input.copy(reinterpret_cast<char*>(&reply), sizeof(reply));
        ModelRequest& request = requests_.at(reply.cookie);
        const bool has_data = !request.is_write && reply.error == 0;
        const std::size_t size_bytes = sizeof(reply) + (has_data ? request.range.size_bytes : 0);
        if (input.size() < size_bytes) {
          break;
        }
        input.erase(0, size_bytes);
        record_reply(request, reply.error == 0);
      }
    }
  }

  ModelConnection* add_client() {
    return &connections_.emplace_back(ModelConnection{connect_nbd_client()});
  }

  // --gtest_random_seed selects another sequence.
  std::mt19937_64 random_{static_cast<std::uint64_t>(GTEST_FLAG_GET(random_seed))};
  int time_ = 0;
  std::deque<ModelConnection> connections_;
  std::array<ModelConnection*, 3> clients_{add_client(), add_client(), add_client()};
  ModelConnection* guest_ = &connections_.emplace_back();
  std::vector<ModelRequest> requests_;
  std::size_t guest_request_index_ = 0;
};

TEST_F(ConnectionGroupModelTest, OnlyWritesThatALaterRequestOverlapsAreDropped) {
  server.volume.set_full(true);
  for (int round = 0; round < 500 && !HasFailure(); ++round) {
    for (int step = 0; step < 40; ++step) {
      run_step();
    }
    finish_requests();
  }
  EXPECT_GT(dropped_write_count, 20);
  EXPECT_GT(write_after_close_count, 20);
}

}  // namespace
}  // namespace twinblk::vhost_user
