#pragma once

#include <grpcpp/completion_queue.h>

#include <memory>
#include <thread>

#include "base/future.h"
#include "io/loop/uring_event_loop.h"

namespace twinblk {

// Turns the events of a gRPC completion queue into Futures of an event loop. Destruction waits for
// the outstanding operations, so cancel them first.
class CompletionDispatcher {
 public:
  explicit CompletionDispatcher(UringEventLoop& loop) : loop_(loop) {
    thread_ = std::thread([this] { forward_events(); });
  }
  CompletionDispatcher(const CompletionDispatcher&) = delete;
  CompletionDispatcher& operator=(const CompletionDispatcher&) = delete;
  ~CompletionDispatcher() {
    queue_.Shutdown();
    thread_.join();
  }

  grpc::CompletionQueue* get_queue() { return &queue_; }

  // Returns the tag for one operation, and makes `completion` its outcome. `call_state` is retained
  // until the operation ends, even if the Future is destroyed.
  void* create_tag(std::shared_ptr<void> call_state, Future<bool>& completion) {
    auto* tag = new Tag{std::move(call_state)};
    completion = tag->promise.get_future();
    return tag;
  }

 private:
  struct Tag {
    std::shared_ptr<void> call_state;
    Promise<bool> promise;
  };

  void forward_events() {
    void* tag = nullptr;
    bool is_successful = false;
    while (queue_.Next(&tag, &is_successful)) {
      // The function is the only owner, so the Promise is destroyed on the loop's thread.
      loop_.post([owner = std::shared_ptr<Tag>(static_cast<Tag*>(tag)), is_successful] {
        owner->promise.set_value(is_successful);
      });
    }
  }

  UringEventLoop& loop_;
  grpc::CompletionQueue queue_;
  std::thread thread_;
};

}  // namespace twinblk
