#include "host/frontend/nbd/handshake.h"

#include <absl/strings/escaping.h>

#include <cstring>
#include <string_view>
#include <utility>

#include "host/frontend/block_volume.h"
#include "host/frontend/nbd/protocol.h"

namespace twinblk::nbd {
namespace {

constexpr std::uint16_t kHandshakeFlags = kHandshakeFixedNewstyle | kHandshakeNoZeroes;
constexpr std::size_t kMaxOptionBytes = 64 * kKiB;
constexpr std::size_t kMaxUnsentBytes = 64 * kKiB;

// Returns a client's text in a form that is safe in a log or an error message.
std::string escape_text(std::string_view text) {
  constexpr std::size_t kMaxQuotedBytes = 256;
  return absl::CHexEscape(std::string(text.substr(0, kMaxQuotedBytes)));
}

// Reads the fields of an option. After a read past the end, all results are empty or zero.
class OptionParser {
 public:
  explicit OptionParser(std::string_view data) : data_(data) {}

  template <typename Integer>
  Integer read_integer() {
    Integer value = 0;
    if (const std::string_view bytes = read_bytes(sizeof(value)); !bytes.empty()) {
      std::memcpy(value.data(), bytes.data(), bytes.size());
    }
    return value;
  }

  std::string_view read_string() {
    const std::uint32_t length = read_integer<Uint32>();
    has_failed_ |= length > kMaxStringBytes;
    return read_bytes(length);
  }

  bool has_failed() const { return has_failed_; }
  bool has_parsed_all() const { return !has_failed_ && data_.empty(); }

 private:
  std::string_view read_bytes(std::size_t size_bytes) {
    has_failed_ |= size_bytes > data_.size();
    if (has_failed_) {
      return {};
    }
    const std::string_view bytes = data_.substr(0, size_bytes);
    data_.remove_prefix(size_bytes);
    return bytes;
  }

  std::string_view data_;
  bool has_failed_ = false;
};

// Answers one client's options.
class OptionHandler {
 public:
  OptionHandler(Stream& stream, ExportProperties properties, std::uint32_t client_flags)
      : stream_(stream), export_(std::move(properties)), client_flags_(client_flags) {}

  // `data` is empty if the option is longer than kMaxOptionBytes. An error ends the session.
  Status handle_option(const OptionHeader& header, std::string_view data);

  bool is_export_selected() const { return is_export_selected_; }
  const SessionOptions& get_options() const { return options_; }

 private:
  Status handle_export_name(std::string_view name);
  void handle_list();
  void handle_info(OptionParser parser);
  void handle_meta_context(OptionParser parser);

  // Sends an error and returns false unless the option is well-formed and names the export.
  bool validate_option(const OptionParser& parser, std::string_view name);
  Status validate_export_name(std::string_view name) const;
  ExportDescription describe_export() const;

  template <typename... Parts>
  void send_reply(std::uint32_t type, const Parts&... parts) {
    const auto length = static_cast<std::uint32_t>((get_wire_bytes(parts).size() + ... + 0));
    stream_.send(encode_message(
        OptionReplyHeader{.option = option_, .type = type, .length = length}, parts...));
  }

  Stream& stream_;
  const ExportProperties export_;
  const std::uint32_t client_flags_;
  std::uint32_t option_ = 0;  // The option being answered.
  SessionOptions options_;
  bool is_export_selected_ = false;
};

Status OptionHandler::handle_option(const OptionHeader& header, std::string_view data) {
  option_ = header.option;
  const std::uint32_t length = header.length;
  if (option_ == kOptionSetMetaContext) {
    // The option replaces the earlier selection even if it fails.
    options_.has_allocation_context = false;
    options_.has_dirty_bitmap_context = false;
  }
  switch (option_) {
    case kOptionExportName:
      if (length > kMaxStringBytes) {
        return make_error(ErrorCode::kInvalidArgument, "export name has length={}, above {}",
                          length, kMaxStringBytes);
      }
      return handle_export_name(data);
    case kOptionAbort:
      send_reply(kOptionReplyAck);
      return make_error(ErrorCode::kUnavailable, "the client aborted the handshake");
    case kOptionList:
    case kOptionStructuredReply:
      if (length != 0) {
        send_reply(kOptionErrorInvalid,
                   fmt::format("option={} has length={}, expected 0", option_, length));
      } else if (option_ == kOptionList) {
        handle_list();
      } else {
        options_.has_structured_replies = true;
        send_reply(kOptionReplyAck);
      }
      break;
    case kOptionInfo:
    case kOptionGo:
    case kOptionListMetaContext:
    case kOptionSetMetaContext:
      if (length > kMaxOptionBytes) {
        send_reply(kOptionErrorTooBig, fmt::format("option={} has length={}, above {}", option_,
                                                   length, kMaxOptionBytes));
      } else if (option_ == kOptionInfo || option_ == kOptionGo) {
        handle_info(OptionParser(data));
      } else {
        handle_meta_context(OptionParser(data));
      }
      break;
    default:
      send_reply(kOptionErrorUnsupported, fmt::format("option={} is not supported", option_));
  }
  return {};
}

Status OptionHandler::handle_export_name(std::string_view name) {
  // This option has no error reply.
  RETURN_IF_ERROR(validate_export_name(name));
  stream_.send(encode_message(describe_export()));
  if ((client_flags_ & kHandshakeNoZeroes) == 0) {
    stream_.send(Buffer::allocate_zeroed(kExportNamePaddingBytes));
  }
  is_export_selected_ = true;
  return {};
}

void OptionHandler::handle_list() {
  send_reply(kOptionReplyServer, Uint32(static_cast<std::uint32_t>(export_.name.size())),
             export_.name);
  send_reply(kOptionReplyAck);
}

void OptionHandler::handle_info(OptionParser parser) {
  const std::string_view name = parser.read_string();
  bool is_name_requested = false;
  for (std::uint16_t count = parser.read_integer<Uint16>(); count > 0 && !parser.has_failed();
       --count) {
    is_name_requested |= parser.read_integer<Uint16>() == kInfoName;
  }
  if (!validate_option(parser, name)) {
    return;
  }
  if (is_name_requested) {
    send_reply(kOptionReplyInfo, Uint16(kInfoName), export_.name);
  }
  send_reply(kOptionReplyInfo, BlockSizeInfo{.minimum_bytes = 1,
                                             .preferred_bytes = kBlockSize,
                                             .maximum_bytes = kMaxRequestBytes});
  send_reply(kOptionReplyInfo, ExportInfo{.description = describe_export()});
  send_reply(kOptionReplyAck);
  is_export_selected_ = option_ == kOptionGo;
}

void OptionHandler::handle_meta_context(OptionParser parser) {
  const bool is_list = option_ == kOptionListMetaContext;
  if (!is_list && !options_.has_structured_replies) {
    send_reply(kOptionErrorInvalid,
               std::string_view("NBD_OPT_SET_META_CONTEXT requires NBD_OPT_STRUCTURED_REPLY"));
    return;
  }
  const std::string_view name = parser.read_string();
  std::uint32_t query_count = parser.read_integer<Uint32>();
  const std::string bitmap_context =
      fmt::format("{}{}", kDirtyBitmapContextPrefix, export_.dirty_bitmap_name);
  bool selects_allocation = is_list && query_count == 0;
  bool selects_bitmap = selects_allocation;
  for (; query_count > 0 && !parser.has_failed(); --query_count) {
    const std::string_view query = parser.read_string();
    selects_allocation |= query == kAllocationContext || (is_list && query == "base:");
    selects_bitmap |= query == bitmap_context ||
                      (is_list && (query == "qemu:" || query == kDirtyBitmapContextPrefix));
  }
  if (!validate_option(parser, name)) {
    return;
  }
  if (selects_allocation) {
    options_.has_allocation_context |= !is_list;
    send_reply(kOptionReplyMetaContext, Uint32(is_list ? 0 : kAllocationContextId),
               kAllocationContext);
  }
  if (selects_bitmap && !export_.dirty_bitmap_name.empty()) {
    options_.has_dirty_bitmap_context |= !is_list;
    send_reply(kOptionReplyMetaContext, Uint32(is_list ? 0 : kDirtyBitmapContextId),
               bitmap_context);
  }
  send_reply(kOptionReplyAck);
}

bool OptionHandler::validate_option(const OptionParser& parser, std::string_view name) {
  if (!parser.has_parsed_all()) {
    send_reply(kOptionErrorInvalid,
               fmt::format("the fields of option={} do not match its length", option_));
    return false;
  }
  const Status status = validate_export_name(name);
  if (!status.is_ok()) {
    send_reply(kOptionErrorUnknownExport, status.get_message());
  }
  return status.is_ok();
}

Status OptionHandler::validate_export_name(std::string_view name) const {
  if (!name.empty() && name != export_.name) {
    return make_error(ErrorCode::kInvalidArgument, R"(unknown export_name="{}", expected "{}")",
                      escape_text(name), escape_text(export_.name));
  }
  return {};
}

ExportDescription OptionHandler::describe_export() const {
  std::uint16_t flags = kExportHasFlags | kExportSendFlush | kExportCanMultiConn;
  if (export_.is_read_only) {
    flags |= kExportReadOnly;
  } else {
    flags |= kExportSendFua | kExportSendTrim | kExportSendWriteZeroes | kExportSendFastZero;
  }
  if (options_.has_structured_replies) {
    flags |= kExportSendDontFragment;
  }
  return {.size_bytes = export_.size_bytes, .flags = flags};
}

}  // namespace

Future<Result<SessionOptions>> negotiate_session(Stream& stream, StreamReader& reader,
                                                 ExportProperties properties) {
  stream.send(encode_message(Greeting{.flags = kHandshakeFlags}));
  Uint32 client_flags = 0;
  Status status = co_await reader.read_struct(client_flags);
  CO_RETURN_IF_ERROR(status);
  if ((client_flags & ~std::uint32_t{kHandshakeFlags}) != 0) {
    co_return make_error(ErrorCode::kInvalidArgument, "client_flags={:#x} has unknown bits",
                         client_flags.value());
  }

  OptionHandler handler(stream, std::move(properties), client_flags);
  while (!handler.is_export_selected()) {
    co_await stream.wait_until_sent(kMaxUnsentBytes);
    OptionHeader header;
    status = co_await reader.read_struct(header);
    CO_RETURN_IF_ERROR(status);
    if (header.magic != kOptionMagic) {
      co_return make_error(ErrorCode::kInvalidArgument, "option has magic={:#x}, expected {:#x}",
                           header.magic.value(), kOptionMagic);
    }
    std::string data;
    if (header.length > kMaxOptionBytes) {
      status = co_await reader.skip_bytes(header.length);
    } else {
      data.resize(header.length);
      status = co_await reader.read_into(std::as_writable_bytes(std::span(data)));
    }
    CO_RETURN_IF_ERROR(status);
    CO_RETURN_IF_ERROR(handler.handle_option(header, data));
  }
  co_return handler.get_options();
}

}  // namespace twinblk::nbd
