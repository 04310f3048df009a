#include "io/tls/tls_worker_pool.h"

#include <latch>

#include "io/test_fixture.h"

namespace twinblk {
namespace {

using Priority = TlsWorkerPool::Priority;

class TlsWorkerPoolTest : public LoopTest {
 protected:
  // Returns once the only worker is inside a call, which lasts until `released` counts down.
  Future<Status> block_worker() {
    Future<Status> call = pool.run_function(loop->get_reactor(), Priority::kFirstStep, [this] {
      started.count_down();
      released.wait();
      return Status(ErrorCode::kTimeout, "released");
    });
    started.wait();
    return call;
  }

  Future<Status> append_to_order(Priority priority, char name) {
    return pool.run_function(loop->get_reactor(), priority, [this, name] {
      order += name;
      return Status();
    });
  }

  std::latch started{1};
  std::latch released{1};
  std::string order;
  TlsWorkerPool pool{1};
};

TEST_F(TlsWorkerPoolTest, LoopRunsDuringACallAndReceivesItsResult) {
  Future<Status> call = block_worker();
  wait_for(loop->yield());
  EXPECT_FALSE(call.is_ready());
  released.count_down();
  EXPECT_EQ(wait_for(std::move(call)).get_code(), ErrorCode::kTimeout);
}

TEST_F(TlsWorkerPoolTest, LaterStepsGoFirstAndCancelledCallsAreDropped) {
  static_cast<void>(block_worker());
  Future<Status> first = append_to_order(Priority::kFirstStep, 'a');
  static_cast<void>(append_to_order(Priority::kLaterStep, 'b'));
  const Future<Status> later = append_to_order(Priority::kLaterStep, 'c');
  released.count_down();
  EXPECT_TRUE(wait_for(std::move(first)).is_ok());
  EXPECT_EQ(order, "ca");
}

}  // namespace
}  // namespace twinblk
