#pragma once

#include "io/loop/call_channel.h"

namespace twinblk {

// A channel whose worker is the caller's own thread. Each function runs before its call returns.
class InlineChannel final : public CallChannel {
 private:
  void send_to_worker(Task task) override { task.run(); }
  void send_to_caller(Task task) override { task.run(); }
};

}  // namespace twinblk
