#include "app/cli/shared_options.h"

#include "app/cli/output.h"

namespace twinblk {

void add_label_option(Command command, std::string description,
                      google::protobuf::Map<std::string, std::string>& labels) {
  command.add_repeated_option(
      {"--label", "KEY=VALUE", std::move(description)},
      [&labels](const std::string& text) -> Status {
        const bool is_utf8 =
            Json::parse(Json(text).dump(-1, ' ', false, Json::error_handler_t::ignore)) == text;
        const std::size_t separator = text.find('=');
        if (separator == std::string::npos || !is_utf8) {
          return make_error(ErrorCode::kInvalidArgument,
                            "expected KEY=VALUE in UTF-8, but got '{}'", text);
        }
        labels[text.substr(0, separator)] = text.substr(separator + 1);
        return {};
      });
}

Result<std::uint64_t> parse_interval_seconds(std::string_view text) {
  const Result<Duration> interval = parse_duration(text);
  RETURN_IF_ERROR(interval);
  if (*interval % std::chrono::seconds(1) != Duration::zero()) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not a whole number of seconds", text);
  }
  return static_cast<std::uint64_t>(*interval / std::chrono::seconds(1));
}

}  // namespace twinblk
