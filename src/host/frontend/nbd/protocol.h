#pragma once

// Constants and message layouts of the NBD protocol, for servers and clients. The memory layout of
// each struct is its wire format. Specification: doc/proto.md in NetworkBlockDevice/nbd on GitHub.

#include <algorithm>
#include <boost/endian/arithmetic.hpp>
#include <cstddef>
#include <cstdint>
#include <ranges>
#include <span>
#include <string_view>
#include <type_traits>

#include "base/buffer.h"

namespace twinblk::nbd {

using Uint16 = boost::endian::big_uint16_t;
using Uint32 = boost::endian::big_uint32_t;
using Uint64 = boost::endian::big_uint64_t;

inline constexpr std::size_t kMaxStringBytes = 4096;

// ---- Handshake.

inline constexpr std::uint64_t kGreetingMagic = 0x4e42444d41474943;  // "NBDMAGIC"
inline constexpr std::uint64_t kOptionMagic = 0x49484156454f5054;    // "IHAVEOPT"
inline constexpr std::uint64_t kOptionReplyMagic = 0x3e889045565a9;

// The server's handshake flags and the client's flags use the same bits.
inline constexpr std::uint16_t kHandshakeFixedNewstyle = 1U << 0;
inline constexpr std::uint16_t kHandshakeNoZeroes = 1U << 1;

inline constexpr std::uint32_t kOptionExportName = 1;
inline constexpr std::uint32_t kOptionAbort = 2;
inline constexpr std::uint32_t kOptionList = 3;
inline constexpr std::uint32_t kOptionInfo = 6;
inline constexpr std::uint32_t kOptionGo = 7;
inline constexpr std::uint32_t kOptionStructuredReply = 8;
inline constexpr std::uint32_t kOptionListMetaContext = 9;
inline constexpr std::uint32_t kOptionSetMetaContext = 10;

inline constexpr std::uint32_t kOptionReplyAck = 1;
inline constexpr std::uint32_t kOptionReplyServer = 2;
inline constexpr std::uint32_t kOptionReplyInfo = 3;
inline constexpr std::uint32_t kOptionReplyMetaContext = 4;
inline constexpr std::uint32_t kOptionErrorBit = 1U << 31;
inline constexpr std::uint32_t kOptionErrorUnsupported = kOptionErrorBit | 1;
inline constexpr std::uint32_t kOptionErrorInvalid = kOptionErrorBit | 3;
inline constexpr std::uint32_t kOptionErrorUnknownExport = kOptionErrorBit | 6;
inline constexpr std::uint32_t kOptionErrorTooBig = kOptionErrorBit | 9;

inline constexpr std::uint16_t kInfoExport = 0;
inline constexpr std::uint16_t kInfoName = 1;
inline constexpr std::uint16_t kInfoBlockSize = 3;

// Transmission flags.
inline constexpr std::uint16_t kExportHasFlags = 1U << 0;
inline constexpr std::uint16_t kExportReadOnly = 1U << 1;
inline constexpr std::uint16_t kExportSendFlush = 1U << 2;
inline constexpr std::uint16_t kExportSendFua = 1U << 3;
inline constexpr std::uint16_t kExportSendTrim = 1U << 5;
inline constexpr std::uint16_t kExportSendWriteZeroes = 1U << 6;
inline constexpr std::uint16_t kExportSendDontFragment = 1U << 7;
inline constexpr std::uint16_t kExportCanMultiConn = 1U << 8;
inline constexpr std::uint16_t kExportSendFastZero = 1U << 11;

inline constexpr std::string_view kAllocationContext = "base:allocation";
inline constexpr std::string_view kDirtyBitmapContextPrefix = "qemu:dirty-bitmap:";

// The client answers with its flags as a Uint32.
struct Greeting {
  Uint64 magic = kGreetingMagic;
  Uint64 option_magic = kOptionMagic;
  Uint16 flags = 0;
};

struct OptionHeader {
  Uint64 magic = kOptionMagic;
  Uint32 option = 0;
  Uint32 length = 0;
};

struct OptionReplyHeader {
  Uint64 magic = kOptionReplyMagic;
  Uint32 option = 0;
  Uint32 type = 0;
  Uint32 length = 0;
};

// The reply to kOptionExportName; kExportNamePaddingBytes follow unless kHandshakeNoZeroes is set.
struct ExportDescription {
  Uint64 size_bytes = 0;
  Uint16 flags = 0;
};
inline constexpr std::size_t kExportNamePaddingBytes = 124;

struct ExportInfo {
  Uint16 type = kInfoExport;
  ExportDescription description;
};

struct BlockSizeInfo {
  Uint16 type = kInfoBlockSize;
  Uint32 minimum_bytes = 0;
  Uint32 preferred_bytes = 0;
  Uint32 maximum_bytes = 0;
};

// ---- Transmission.

inline constexpr std::uint32_t kRequestMagic = 0x25609513;
inline constexpr std::uint32_t kSimpleReplyMagic = 0x67446698;
inline constexpr std::uint32_t kStructuredReplyMagic = 0x668e33ef;

inline constexpr std::uint16_t kCommandRead = 0;
inline constexpr std::uint16_t kCommandWrite = 1;
inline constexpr std::uint16_t kCommandDisconnect = 2;
inline constexpr std::uint16_t kCommandFlush = 3;
inline constexpr std::uint16_t kCommandTrim = 4;
inline constexpr std::uint16_t kCommandWriteZeroes = 6;
inline constexpr std::uint16_t kCommandBlockStatus = 7;

inline constexpr std::uint16_t kFlagFua = 1U << 0;
inline constexpr std::uint16_t kFlagNoHole = 1U << 1;
inline constexpr std::uint16_t kFlagDontFragment = 1U << 2;
inline constexpr std::uint16_t kFlagRequestOne = 1U << 3;
inline constexpr std::uint16_t kFlagFastZero = 1U << 4;

inline constexpr std::uint16_t kChunkFlagDone = 1U << 0;

inline constexpr std::uint16_t kChunkNone = 0;
inline constexpr std::uint16_t kChunkOffsetData = 1;
inline constexpr std::uint16_t kChunkBlockStatus = 5;
inline constexpr std::uint16_t kChunkError = (1U << 15) | 1;

// Flags of an extent in kAllocationContext.
inline constexpr std::uint32_t kStateHole = 1U << 0;
inline constexpr std::uint32_t kStateZero = 1U << 1;
// The flag of an extent in a dirty bitmap.
inline constexpr std::uint32_t kStateDirty = 1U << 0;

inline constexpr std::uint32_t kErrorPermission = 1;
inline constexpr std::uint32_t kErrorIo = 5;
inline constexpr std::uint32_t kErrorInvalid = 22;
inline constexpr std::uint32_t kErrorNoSpace = 28;

// `length` bytes follow if `type` is kCommandWrite.
struct RequestHeader {
  Uint32 magic = kRequestMagic;
  Uint16 flags = 0;
  Uint16 type = 0;
  Uint64 cookie = 0;
  Uint64 offset = 0;
  Uint32 length = 0;
};

// The data of a successful read follows.
struct SimpleReply {
  Uint32 magic = kSimpleReplyMagic;
  Uint32 error = 0;
  Uint64 cookie = 0;
};

// `length` bytes follow.
struct ChunkHeader {
  Uint32 magic = kStructuredReplyMagic;
  Uint16 flags = 0;
  Uint16 type = 0;
  Uint64 cookie = 0;
  Uint32 length = 0;
};

// The start of a kChunkError chunk's payload; the message follows.
struct ErrorPayload {
  Uint32 error = 0;
  Uint16 message_length = 0;
};

// A kChunkBlockStatus chunk holds a Uint32 context identifier and one or more of these.
struct ExtentDescriptor {
  Uint32 length = 0;
  Uint32 flags = 0;
};

static_assert(sizeof(Greeting) == 18 && sizeof(OptionHeader) == 16 &&
              sizeof(OptionReplyHeader) == 20 && sizeof(ExportInfo) == 12 &&
              sizeof(BlockSizeInfo) == 14 && sizeof(RequestHeader) == 28 &&
              sizeof(SimpleReply) == 16 && sizeof(ChunkHeader) == 20);

// Returns the wire bytes of one of the types above, or of a contiguous range of them or of
// characters.
template <typename Part>
std::span<const std::byte> get_wire_bytes(const Part& part) {
  if constexpr (std::ranges::contiguous_range<Part>) {
    static_assert(!std::is_array_v<Part>, "a string literal would include its terminator");
    return std::as_bytes(std::span(part));
  } else {
    static_assert(alignof(Part) == 1, "a native integer has no defined byte order");
    return std::as_bytes(std::span(&part, 1));
  }
}

// Concatenates the wire bytes of `parts`.
template <typename... Parts>
Buffer encode_message(const Parts&... parts) {
  Buffer message = Buffer::allocate((get_wire_bytes(parts).size() + ...));
  std::byte* output = message.get_mutable_bytes().data();
  ((output = std::copy_n(get_wire_bytes(parts).data(), get_wire_bytes(parts).size(), output)), ...);
  return message;
}

}  // namespace twinblk::nbd
