#pragma once

#include <cstdint>
#include <string>

#include "base/future.h"
#include "base/status.h"
#include "io/net/network.h"
#include "io/net/stream_reader.h"

namespace twinblk::nbd {

inline constexpr std::uint32_t kAllocationContextId = 1;
inline constexpr std::uint32_t kDirtyBitmapContextId = 2;

struct ExportProperties {
  std::string name;
  std::uint64_t size_bytes = 0;
  bool is_read_only = false;
  std::string dirty_bitmap_name;  // Empty if there is none.
};

// What a client selected during the handshake.
struct SessionOptions {
  bool has_structured_replies = false;
  bool has_allocation_context = false;
  bool has_dirty_bitmap_context = false;
};

// Runs the server's side of the fixed newstyle handshake, up to the transmission phase. Returns
// kInvalidArgument if the client violates the protocol, and kUnavailable if it aborts or
// disconnects. `stream` and `reader` must outlive the Future.
Future<Result<SessionOptions>> negotiate_session(Stream& stream, StreamReader& reader,
                                                 ExportProperties properties);

}  // namespace twinblk::nbd
