#include "host/mirror/append_frame.h"

#include <boost/endian/arithmetic.hpp>
#include <cstring>
#include <utility>

#include "host/mirror/record_messages.h"

namespace twinblk {
namespace {

using boost::endian::little_uint32_t;
using boost::endian::little_uint64_t;

// The checksums of the payload follow it.
struct AppendBody {
  little_uint64_t volume_id;
  little_uint64_t epoch;
  little_uint64_t sequence;
  little_uint64_t incarnation;
  little_uint64_t stage_id;
  little_uint32_t first_block;
  little_uint32_t block_count;
  std::uint8_t is_zero;
  little_uint32_t key_id;
};
static_assert(sizeof(AppendBody) == 53);

}  // namespace

rpc::EncodedFrame encode_append(const AppendRequest& request, const BlockData& data) {
  const std::size_t block_count = request.stage_id == 0 ? data.checksums.size() : 0;
  auto frame =
      rpc::EncodedFrame::allocate(sizeof(AppendBody) + block_count * sizeof(little_uint32_t));
  const AppendBody body{to_integer(request.key.volume_id),
                        to_integer(request.key.epoch),
                        to_integer(request.key.sequence),
                        request.incarnation,
                        request.stage_id,
                        static_cast<std::uint32_t>(request.header.range.first),
                        static_cast<std::uint32_t>(request.header.range.count),
                        request.header.is_zero,
                        request.header.key_id};
  std::byte* output = frame.get_body().data();
  std::memcpy(output, &body, sizeof(body));
  for (std::size_t index = 0; index < block_count; ++index) {
    const little_uint32_t checksum = data.checksums[index];
    std::memcpy(output + sizeof(body) + index * sizeof(checksum), &checksum, sizeof(checksum));
  }
  if (block_count > 0) {
    frame.payload.push_back(data.bytes);
  }
  return frame;
}

Result<AppendRequest> decode_append(rpc::Frame& frame, BlockData& data) {
  const Buffer buffer = std::move(frame.body);
  const std::span<const std::byte> bytes = buffer.get_bytes();
  AppendBody body{};
  if (bytes.size() < sizeof(body)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an append has body_bytes={}, expected at least {}", bytes.size(),
                      sizeof(body));
  }
  std::memcpy(&body, bytes.data(), sizeof(body));
  const AppendRequest request{
      {VolumeId{body.volume_id.value()}, Epoch{body.epoch.value()},
       Sequence{body.sequence.value()}},
      {{body.first_block, body.block_count}, body.is_zero != 0, body.key_id},
      body.incarnation,
      body.stage_id};
  RETURN_IF_ERROR(validate_record_header(request.header));
  const std::size_t block_count =
      request.header.is_zero || request.stage_id != 0 ? 0 : request.header.range.count;
  if (bytes.size() != sizeof(body) + block_count * sizeof(little_uint32_t) ||
      frame.payload.get_size() != block_count * kBlockSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "body_bytes={} and payload_bytes={} do not match data_block_count={}",
                      bytes.size(), frame.payload.get_size(), block_count);
  }
  data.bytes = std::move(frame.payload);
  for (std::size_t index = 0; index < block_count; ++index) {
    little_uint32_t checksum;
    std::memcpy(&checksum, &bytes[sizeof(body) + index * sizeof(checksum)], sizeof(checksum));
    data.checksums.push_back(checksum);
  }
  return request;
}

}  // namespace twinblk
