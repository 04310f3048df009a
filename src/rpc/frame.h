#pragma once

// The wire format of the node RPC protocol; see docs/reference/formats/rpc.md.

#include <google/protobuf/message_lite.h>

#include <algorithm>
#include <boost/endian/arithmetic.hpp>
#include <cstdint>
#include <functional>
#include <string_view>

#include "base/buffer.h"
#include "base/cluster_version.h"
#include "base/future.h"
#include "base/status.h"
#include "base/types.h"
#include "io/net/network.h"

namespace twinblk {

inline constexpr std::uint64_t kMaxRpcBodyBytes = 16 * kMiB;
inline constexpr std::uint64_t kMaxRpcPayloadBytes = 64 * kMiB;

namespace rpc {

inline constexpr std::uint32_t kFrameMagic = 0x50524254;  // "TBRP"
// For the errors that a peer with another version causes.
inline constexpr std::string_view kUpgradeAdvice =
    "`twinblk upgrade status` lists the versions, and docs/guide/upgrades.md has the steps";

// A frame's version is the cluster version that its sender uses, plus this.
inline constexpr std::uint16_t kFrameVersionOffset = 2;
// While the cluster version is below the client's own release, the top byte of call_id has that
// release. Servers of all releases repeat it in the response.
inline constexpr int kCallIdBits = 56;

// What a frame states about its sender.
struct FrameVersion {
  static FrameVersion describe_process(const ClusterVersion& version) {
    return {version.get_release(), version.get_program_release()};
  }

  Release cluster_release = kCurrentRelease;
  Release program_release = kCurrentRelease;  // Only of a request.
};

enum class FrameKind : std::uint8_t { kRequest = 1, kResponse = 2 };

struct FrameHeader {
  boost::endian::little_uint32_t magic;
  boost::endian::little_uint16_t version;
  FrameKind kind;
  ErrorCode error_code;  // Unless kOk, the body is the error message.
  boost::endian::little_uint64_t call_id;
  boost::endian::little_uint32_t method_id;
  boost::endian::little_uint32_t body_bytes;
  boost::endian::little_uint32_t payload_bytes;
  boost::endian::little_uint32_t body_checksum;
  boost::endian::little_uint32_t header_checksum;
};
static_assert(sizeof(FrameHeader) == 36);

// These require a header that a FrameReader has accepted.
inline Release get_cluster_release(const FrameHeader& header) {
  return static_cast<Release>(header.version - kFrameVersionOffset);
}
inline Release get_program_release(const FrameHeader& request) {
  return std::max(get_cluster_release(request),
                  static_cast<Release>(request.call_id >> kCallIdBits));
}
inline std::uint64_t get_call_id(const FrameHeader& header) {
  return header.call_id & ((std::uint64_t{1} << kCallIdBits) - 1);
}

// A received frame. `body` may share the stream's receive buffer; `payload` does not.
struct Frame {
  FrameHeader header{};
  Buffer body;
  Buffer payload;

  // Parses the body into `message`, moves the payload to `payload_output` and releases both.
  Status take_message(google::protobuf::MessageLite& message, BufferList& payload_output);
  // Returns the error that a response carries, or success.
  Status get_error() const;
};

// A frame that is ready to be sent.
struct EncodedFrame {
  // The caller fills the body and then calls finish_frame().
  static EncodedFrame allocate(std::size_t body_bytes, BufferList payload = {}) {
    return {Buffer::allocate(sizeof(FrameHeader) + body_bytes), std::move(payload)};
  }
  std::span<std::byte> get_body() {
    return header_and_body.get_mutable_bytes().subspan(sizeof(FrameHeader));
  }
  // Stores `header` with the magic, the version, the sizes and the checksums.
  void finish_frame(FrameHeader header, FrameVersion version);

  Buffer header_and_body;
  BufferList payload;
};

std::uint32_t compute_method_id(std::string_view request_type_name);

template <typename Request>
std::uint32_t get_method_id() {
  static const std::uint32_t method_id =
      compute_method_id(Request::default_instance().GetTypeName());
  return method_id;
}

std::uint32_t compute_header_checksum(const FrameHeader& header);

// These return kInvalidArgument if the body or the payload exceeds its limit. The first leaves the
// frame unfinished.
Result<EncodedFrame> serialize_message(const google::protobuf::MessageLite& body,
                                       BufferList payload);
Result<EncodedFrame> encode_frame(FrameKind kind, std::uint64_t call_id, std::uint32_t method_id,
                                  const google::protobuf::MessageLite& body, BufferList payload,
                                  FrameVersion version = {});
EncodedFrame encode_status_frame(std::uint64_t call_id, std::uint32_t method_id,
                                 const Status& status, FrameVersion version = {});

// Returns the number of bytes queued.
std::size_t send_frame(Stream& stream, EncodedFrame frame);

// Decodes the frames of a stream, which must outlive it, without a coroutine of its own:
//
//   while (true) {
//     Result<Buffer> input = co_await reader.receive_input();
//     reader.add_input(*input);
//     while (*reader.parse_frame()) { handle_frame(reader.take_frame()); }
//   }
class FrameReader {
 public:
  // Returns memory for a frame's payload. A result of another size is replaced by an allocation.
  using PayloadAllocator = std::function<Buffer(const FrameHeader& header)>;

  FrameReader(Stream& stream, FrameKind expected_kind, PayloadAllocator allocate_payload = nullptr)
      : stream_(stream),
        expected_kind_(expected_kind),
        allocate_payload_(std::move(allocate_payload)) {}

  // Requires that parse_frame() has returned false since the last add_input().
  Future<Result<Buffer>> receive_input();
  void add_input(Buffer input);
  // Returns true if a frame is complete. Fails with kCorruption for a malformed frame and with
  // kUnsupported for an unknown version; the reader is then unusable.
  Result<bool> parse_frame();
  Frame take_frame();

  std::uint64_t get_received_bytes() const { return received_bytes_; }

 private:
  enum class Part : std::uint8_t { kHeader, kBody, kPayload };

  // Continues to fill the current part. Returns true if it is complete.
  bool fill_part(std::span<std::byte> output);
  void start_body();

  Stream& stream_;
  FrameKind expected_kind_;
  PayloadAllocator allocate_payload_;
  Part part_ = Part::kHeader;
  std::size_t filled_bytes_ = 0;  // Of the current part.
  Frame frame_;
  Buffer input_;
  std::size_t input_offset_ = 0;
  std::uint64_t received_bytes_ = 0;
};

// True for the errors of a FrameReader that mean invalid data rather than a closed stream.
inline bool is_protocol_error(const Status& status) {
  return status.get_code() == ErrorCode::kCorruption ||
         status.get_code() == ErrorCode::kUnsupported;
}

}  // namespace rpc
}  // namespace twinblk
