#include "rpc/frame.h"

#include <algorithm>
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
  constexpr int kMinVersion = to_integer(kPreviousRelease) + kFrameVersionOffset;
  constexpr int kMaxVersion = to_integer(kCurrentRelease) + kFrameVersionOffset;
  if (header.version < kMinVersion || header.version > kMaxVersion) {
    return make_error(
        ErrorCode::kUnsupported,
        "RPC frame has version={}, expected {} to {}: the peer runs another release; {}",
        header.version.value(), kMinVersion, kMaxVersion, kUpgradeAdvice);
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

}  // namespace

void EncodedFrame::finish_frame(FrameHeader header, FrameVersion version) {
  header.magic = kFrameMagic;
  header.version = to_integer(version.cluster_release) + kFrameVersionOffset;
  if (header.kind == FrameKind::kRequest && version.cluster_release < version.program_release) {
    header.call_id |= std::uint64_t{to_integer(version.program_release)} << kCallIdBits;
  }
  header.body_bytes = static_cast<std::uint32_t>(get_body().size());
  header.payload_bytes = static_cast<std::uint32_t>(get_total_size(payload));
  header.body_checksum = compute_crc32c(get_body());
  header.header_checksum = compute_header_checksum(header);
  std::memcpy(header_and_body.get_mutable_bytes().data(), &header, sizeof(header));
}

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

Result<EncodedFrame> serialize_message(const google::protobuf::MessageLite& body,
                                       BufferList payload) {
  const std::size_t body_bytes = body.ByteSizeLong();
  RETURN_IF_ERROR(validate_sizes(ErrorCode::kInvalidArgument, body_bytes, get_total_size(payload)));
  EncodedFrame frame = EncodedFrame::allocate(body_bytes, std::move(payload));
  body.SerializeWithCachedSizesToArray(reinterpret_cast<std::uint8_t*>(frame.get_body().data()));
  return frame;
}

Result<EncodedFrame> encode_frame(FrameKind kind, std::uint64_t call_id, std::uint32_t method_id,
                                  const google::protobuf::MessageLite& body, BufferList payload,
                                  FrameVersion version) {
  Result<EncodedFrame> frame = serialize_message(body, std::move(payload));
  if (frame.is_ok()) {
    frame->finish_frame({.kind = kind, .call_id = call_id, .method_id = method_id}, version);
  }
  return frame;
}

EncodedFrame encode_status_frame(std::uint64_t call_id, std::uint32_t method_id,
                                 const Status& status, FrameVersion version) {
  const std::string_view text =
      status.is_ok() ? "" : status.get_message().substr(0, kMaxErrorMessageBytes);
  EncodedFrame frame = EncodedFrame::allocate(text.size());
  std::ranges::copy(std::as_bytes(std::span(text)), frame.get_body().begin());
  frame.finish_frame({.kind = FrameKind::kResponse,
                      .error_code = status.get_code(),
                      .call_id = call_id,
                      .method_id = method_id},
                     version);
  return frame;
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

Future<Result<Buffer>> FrameReader::receive_input() {
  // The stream can reuse an allocation that has no other reference.
  input_ = {};
  input_offset_ = 0;
  if (part_ == Part::kHeader) {
    return stream_.receive();
  }
  const Buffer& output = part_ == Part::kBody ? frame_.body : frame_.payload;
  return stream_.receive_into(output.get_slice(filled_bytes_, output.get_size() - filled_bytes_));
}

void FrameReader::add_input(Buffer input) {
  received_bytes_ += input.get_size();
  input_ = std::move(input);
}

bool FrameReader::fill_part(std::span<std::byte> output) {
  const std::span<const std::byte> input = input_.get_bytes().subspan(input_offset_);
  output = output.subspan(filled_bytes_);
  const std::size_t size_bytes = std::min(input.size(), output.size());
  if (input.data() != output.data()) {
    std::copy_n(input.data(), size_bytes, output.data());
  }
  input_offset_ += size_bytes;
  filled_bytes_ += size_bytes;
  return size_bytes == output.size();
}

void FrameReader::start_body() {
  const std::size_t body_bytes = frame_.header.body_bytes;
  part_ = Part::kBody;
  filled_bytes_ = 0;
  if (body_bytes == 0 || body_bytes > input_.get_size() - input_offset_) {
    frame_.body = Buffer::allocate(body_bytes);
  } else {
    frame_.body = input_.get_slice(input_offset_, body_bytes);
  }
}

Result<bool> FrameReader::parse_frame() {
  if (part_ == Part::kHeader) {
    if (!fill_part(std::as_writable_bytes(std::span(&frame_.header, 1)))) {
      return false;
    }
    RETURN_IF_ERROR(validate_header(frame_.header, expected_kind_));
    start_body();
  }
  if (part_ == Part::kBody) {
    if (!fill_part(frame_.body.get_mutable_bytes())) {
      return false;
    }
    if (frame_.header.body_checksum != compute_crc32c(frame_.body.get_bytes())) {
      return make_error(ErrorCode::kCorruption, "RPC frame body does not match body_checksum={:#x}",
                        frame_.header.body_checksum.value());
    }
    part_ = Part::kPayload;
    filled_bytes_ = 0;
    const std::size_t payload_bytes = frame_.header.payload_bytes;
    frame_.payload =
        payload_bytes > 0 && allocate_payload_ ? allocate_payload_(frame_.header) : Buffer();
    if (frame_.payload.get_size() != payload_bytes) {
      frame_.payload = Buffer::allocate(payload_bytes);
    }
  }
  return fill_part(frame_.payload.get_mutable_bytes());
}

Frame FrameReader::take_frame() {
  part_ = Part::kHeader;
  filled_bytes_ = 0;
  return std::move(frame_);
}

}  // namespace twinblk::rpc
