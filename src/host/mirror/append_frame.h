#pragma once

// The request that stores a new record of the open fragment. It is binary, because each write sends
// one. docs/reference/formats/mirror-protocol.md has the layout.

#include <cstdint>

#include "base/status.h"
#include "host/log/format/record.h"
#include "rpc/frame.h"

namespace twinblk {

inline constexpr const char* kAppendMethodName = "twinblk.AppendRecord";

struct AppendRequest {
  RecordKey key;
  RecordHeader header;
  std::uint64_t incarnation = 0;  // Of the receiver, as the fragment names it.
  std::uint64_t stage_id = 0;     // Unless zero, the data is that of this StageDataRequest.
};

// Omits `data` if the request has a stage id.
rpc::EncodedFrame encode_append(const AppendRequest& request, const BlockData& data);

// Validates the header and the sizes, and moves the frame's data to `data` without verifying it.
Result<AppendRequest> decode_append(rpc::Frame& frame, BlockData& data);

}  // namespace twinblk
