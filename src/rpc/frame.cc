#include "rpc/frame.h"

#include <cstddef>
#include <cstring>
#include <span>
#include <string>
#include <utility>

#include "base/checksum.h"

namespace twinblk::rpc {
namespace {

constexpr std::size_t kMaxErrorMessageBytes = 64 * kKiB;

Status validate_sizes(ErrorCode error_code, std::size_t body_bytes, std::size_t payload_bytes) {
  if (body_bytes > kMaxRpcBodyBytes || payload_bytes > kMaxRpcPayloadBytes) {
    return make_error(error_code,
                      "RPC frame with body_bytes={} and payload_bytes={} exceeds the limits {} "
                      "and {}",
                      body_bytes, payload_bytes, kMaxRpcBodyBytes, kMaxRpcPayloadBytes);
  }
  return {};
}

Status validate_header(const FrameHeader& header, FrameKind expected_kind) {
  if (header.magic != kFrameMagic) {
    return make_error(ErrorCode::kCorruption, "RPC frame has magic={:#x}, expected {:#x}",
                      header.magic.value(), kFrameMagic);
  }
  if (header.version != kFrameVersion) {
    return make_error(ErrorCode::kUnsupported, "RPC frame has version={}, expected {}",
                      header.version.value(), kFrameVersion);
  }
  if (header.header_checksum != compute_header_checksum(header)) {
    return make_error(ErrorCode::kCorruption,
                      "RPC frame header does not match header_checksum={:#x}",
                      header.header_checksum.value());
  }
  if (header.kind != expected_kind) {
    return make_error(ErrorCode::kCorruption, "RPC frame has kind={}, expected {}",
                      to_integer(header.kind), to_integer(expected_kind));
  }
  if (header.kind == FrameKind::kRequest && header.error_code != ErrorCode::kOk) {
    return make_error(ErrorCode::kCorruption, "RPC request has error_code={}, expected 0",
                      to_integer(header.error_code));
  }
  return validate_sizes(ErrorCode::kCorruption, header.body_bytes, header.payload_bytes);
}

// Completes `header` for the body that `header_and_body` already holds, and stores it.
void store_header(FrameHeader header, Buffer& header_and_body) {
  const std::span<const std::byte> body = header_and_body.get_bytes().subspan(sizeof(header));
  header.magic = kFrameMagic;
  header.version = kFrameVersion;
  header.body_bytes = static_cast<std::uint32_t>(body.size());
  header.body_checksum = compute_crc32c(body);
  header.header_checksum = compute_header_checksum(header);
  std::memcpy(header_and_body.get_mutable_bytes().data(), &header, sizeof(header));
}

}  // namespace

Status Frame::take_message(google::protobuf::MessageLite& message, BufferList& payload_output) {
  const Buffer bytes = std::exchange(body, {});
  if (!message.ParseFromArray(bytes.get_bytes().data(), static_cast<int>(bytes.get_size()))) {
    return make_error(ErrorCode::kInvalidArgument, "RPC body with body_bytes={} is not a valid {}",
                      bytes.get_size(), message.GetTypeName());
  }
  if (!payload.is_empty()) {
    payload_output.push_back(std::exchange(payload, {}));
  }
  return {};
}

Status Frame::get_error() const {
  if (header.error_code == ErrorCode::kOk) {
    return {};
  }
  const auto* text = reinterpret_cast<const char*>(body.get_bytes().data());
  // A newer peer may know more error codes.
  return {std::min(header.error_code, ErrorCode::kInternal),
          std::string(text, text + body.get_size())};
}

std::uint32_t compute_method_id(std::string_view request_type_name) {
  return compute_crc32c(std::as_bytes(std::span(request_type_name)));
}

std::uint32_t compute_header_checksum(const FrameHeader& header) {
  return compute_crc32c(
      std::as_bytes(std::span(&header, 1)).first(offsetof(FrameHeader, header_checksum)));
}

Result<EncodedFrame> encode_frame(FrameKind kind, std::uint64_t call_id, std::uint32_t method_id,
                                  const google::protobuf::MessageLite& body, BufferList payload) {
  const std::size_t body_bytes = body.ByteSizeLong();
  const std::size_t payload_bytes = get_total_size(payload);
  RETURN_IF_ERROR(validate_sizes(ErrorCode::kInvalidArgument, body_bytes, payload_bytes));
  Buffer bytes = Buffer::allocate(sizeof(FrameHeader) + body_bytes);
  body.SerializeWithCachedSizesToArray(
      reinterpret_cast<std::uint8_t*>(bytes.get_mutable_bytes().data() + sizeof(FrameHeader)));
  store_header({.kind = kind,
                .call_id = call_id,
                .method_id = method_id,
                .payload_bytes = static_cast<std::uint32_t>(payload_bytes)},
               bytes);
  return EncodedFrame{std::move(bytes), std::move(payload)};
}

EncodedFrame encode_error_frame(std::uint64_t call_id, std::uint32_t method_id,
                                const Status& error) {
  const std::string_view text = error.get_message().substr(0, kMaxErrorMessageBytes);
  Buffer bytes = Buffer::allocate(sizeof(FrameHeader) + text.size());
  std::memcpy(bytes.get_mutable_bytes().data() + sizeof(FrameHeader), text.data(), text.size());
  store_header({.kind = FrameKind::kResponse,
                .error_code = error.get_code(),
                .call_id = call_id,
                .method_id = method_id},
               bytes);
  return {std::move(bytes), {}};
}

std::size_t send_frame(Stream& stream, EncodedFrame frame) {
  std::size_t size_bytes = frame.header_and_body.get_size();
  stream.send(std::move(frame.header_and_body));
  for (Buffer& buffer : frame.payload) {
    if (!buffer.is_empty()) {
      size_bytes += buffer.get_size();
      stream.send(std::move(buffer));
    }
  }
  return size_bytes;
}

Future<Result<Frame>> read_frame(StreamReader& reader, FrameKind expected_kind) {
  Frame frame;
  const Status status = co_await reader.read_struct(frame.header);
  CO_RETURN_IF_ERROR(status);
  CO_RETURN_IF_ERROR(validate_header(frame.header, expected_kind));
  if (frame.header.body_bytes > 0) {
    Result<Buffer> body = co_await reader.read_shared(frame.header.body_bytes);
    CO_RETURN_IF_ERROR(body);
    frame.body = *std::move(body);
  }
  if (frame.header.body_checksum != compute_crc32c(frame.body.get_bytes())) {
    co_return make_error(ErrorCode::kCorruption,
                         "RPC frame body does not match body_checksum={:#x}",
                         frame.header.body_checksum.value());
  }
  if (frame.header.payload_bytes > 0) {
    Result<Buffer> payload = co_await reader.read_copy(frame.header.payload_bytes);
    CO_RETURN_IF_ERROR(payload);
    frame.payload = *std::move(payload);
  }
  co_return std::move(frame);
}

}  // namespace twinblk::rpc
