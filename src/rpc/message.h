#pragma once

#include "base/buffer.h"

namespace twinblk {

// A Protobuf message and bulk data that travels beside it without serialization. The full name of a
// request's type identifies the method. A received payload is one Buffer with its own allocation.
template <typename Body>
struct Message {
  Body body;
  BufferList payload;
};

}  // namespace twinblk
