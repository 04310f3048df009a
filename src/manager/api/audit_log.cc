#include "manager/api/audit_log.h"

#include <absl/strings/escaping.h>
#include <google/protobuf/text_format.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <memory>

#include "manager/api/operator_roles.h"

namespace twinblk {
namespace {

constexpr int kMaxFieldLength = 128;

// The result is one line: every string is quoted and escaped.
std::string format_request(const google::protobuf::Message& request) {
  google::protobuf::TextFormat::Printer printer;
  printer.SetSingleLineMode(true);
  printer.SetHideUnknownFields(true);
  printer.SetTruncateStringFieldLongerThan(kMaxFieldLength);
  std::string text;
  const std::unique_ptr<google::protobuf::Message> arguments(request.New());
  arguments->CopyFrom(request);
  if (const auto* field = request.GetDescriptor()->FindFieldByName("binding")) {
    request.GetReflection()->ClearField(arguments.get(), field);
  }
  printer.PrintToString(*arguments, &text);
  return text;
}

}  // namespace

AuditRecord::AuditRecord(const PeerIdentity& caller, const std::string& address,
                         const google::protobuf::Message& request) {
  static std::atomic<std::uint64_t> last_call_number;
  const std::string_view method = get_method_name(request);
  is_query_ = is_query_method(method);
  description_ =
      fmt::format(R"(call={} caller="{}" role="{}" address={} method={} request={{ {}}})",
                  ++last_call_number, absl::CEscape(caller.name), absl::CEscape(caller.role),
                  address, method, format_request(request));
}

void AuditRecord::log_start() const { write_line("started"); }

void AuditRecord::log_result(const Status& status) const {
  if (has_result_line(status)) {
    write_line(status.get_message());
  }
}

void AuditRecord::write_line(std::string_view result) const {
  const auto logger = spdlog::default_logger()->clone(spdlog::default_logger()->name());
  logger->set_level(spdlog::level::info);
  logger->info(R"({}{} result="{}")", kAuditLinePrefix, description_,
               absl::CEscape(std::string(result)));
}

}  // namespace twinblk
