#include "app/daemon/config/value_parsers.h"

#include <absl/numeric/int128.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <limits>
#include <optional>
#include <utility>

namespace twinblk {
namespace {

constexpr std::string_view kDigits = "0123456789";

template <typename T>
std::optional<T> parse_number(std::string_view text) {
  T value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return error == std::errc{} && end == text.end() ? std::optional(value) : std::nullopt;
}

// The exact value numerator / denominator, and a lowercase unit.
struct Quantity {
  std::uint64_t numerator = 0;
  std::uint64_t denominator = 1;
  std::string unit;
};

std::optional<Quantity> split_quantity(std::string_view text) {
  const std::size_t unit_index = std::min(text.find_first_not_of("0123456789."), text.size());
  std::string digits(text.substr(0, unit_index));
  Quantity quantity{.unit = std::string(text.substr(unit_index))};
  absl::StripAsciiWhitespace(&quantity.unit);
  absl::AsciiStrToLower(&quantity.unit);
  if (const std::size_t point_index = digits.find('.'); point_index != std::string::npos) {
    digits.erase(point_index, 1);
    if (digits.size() - point_index > std::numeric_limits<std::uint64_t>::digits10) {
      return std::nullopt;
    }
    for (std::size_t index = point_index; index < digits.size(); ++index) {
      quantity.denominator *= 10;
    }
  }
  const std::optional<std::uint64_t> numerator = parse_number<std::uint64_t>(digits);
  if (!numerator) {
    return std::nullopt;
  }
  quantity.numerator = *numerator;
  return quantity;
}

// The limit keeps sums of sizes, and deadlines, far from overflow.
Result<std::uint64_t> scale_quantity(std::string_view text, const Quantity& quantity,
                                     std::uint64_t multiplier) {
  const absl::uint128 value =
      (absl::uint128(quantity.numerator) * multiplier + quantity.denominator - 1) /
      quantity.denominator;
  if (value > std::uint64_t{1} << 60) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is too large", text);
  }
  return static_cast<std::uint64_t>(value);
}

std::optional<std::uint64_t> get_size_multiplier(std::string_view unit) {
  if (unit.empty() || unit == "b" || unit == "bytes") {
    return 1;
  }
  const std::size_t prefix_index = std::string_view("kmgtp").find(unit.front());
  const std::string_view suffix = unit.substr(1);
  if (prefix_index == std::string_view::npos ||
      !(suffix.empty() || suffix == "i" || suffix == "ib" || suffix == "b")) {
    return std::nullopt;
  }
  std::uint64_t multiplier = 1;
  for (std::size_t index = 0; index <= prefix_index; ++index) {
    multiplier *= suffix == "b" ? 1000 : kKiB;
  }
  return multiplier;
}

}  // namespace

Result<std::uint64_t> parse_size(std::string_view text) {
  const std::optional<Quantity> quantity = split_quantity(text);
  const auto multiplier = quantity ? get_size_multiplier(quantity->unit) : std::nullopt;
  if (!multiplier || (*multiplier == 1 && quantity->denominator != 1)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' is not a size; expected whole bytes or a number with a unit, such as "
                      "10GiB, 1.5T or 500GB",
                      text);
  }
  return scale_quantity(text, *quantity, *multiplier);
}

Result<std::uint64_t> parse_bandwidth(std::string_view text) {
  return parse_size(text.ends_with("/s") ? text.substr(0, text.size() - 2) : text);
}

Result<Duration> parse_duration(std::string_view text) {
  using namespace std::chrono_literals;
  constexpr std::array<std::pair<std::string_view, Duration>, 7> kUnits{
      {{"us", 1us}, {"ms", 1ms}, {"s", 1s}, {"m", 60s}, {"min", 60s}, {"h", 1h}, {"d", 24h}}};
  const std::optional<Quantity> quantity = split_quantity(text);
  if (quantity && quantity->numerator == 0 && quantity->unit.empty()) {
    return Duration::zero();
  }
  for (const auto& [unit, length] : kUnits) {
    if (quantity && quantity->unit == unit) {
      const auto count =
          scale_quantity(text, *quantity, static_cast<std::uint64_t>(length.count()));
      RETURN_IF_ERROR(count);
      return Duration(*count);
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "'{}' is not a duration; expected a number with one of the units us, ms, s, m, "
                    "h and d, such as 200ms",
                    text);
}

Result<Duration> parse_seconds(std::string_view text) {
  const std::optional<Quantity> quantity = split_quantity(text);
  return quantity && quantity->unit.empty() ? parse_duration(fmt::format("{}s", text))
                                            : parse_duration(text);
}

Result<std::string> parse_text(std::string_view text) {
  if (text.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the value is empty");
  }
  return std::string(text);
}

Result<std::string> parse_name(std::string_view text) {
  const auto is_allowed = [](unsigned char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_' ||
           character == '.';
  };
  if (text.empty() || text.size() > 63 || !std::ranges::all_of(text, is_allowed) ||
      !absl::ascii_isalnum(static_cast<unsigned char>(text.front()))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' is not a name; expected 1 to 63 letters, digits, '.', '_' and '-', "
                      "starting with a letter or digit",
                      text);
  }
  return std::string(text);
}

Parser<std::uint64_t> make_integer_parser(std::uint64_t minimum, std::uint64_t maximum) {
  return [=](std::string_view text) -> Result<std::uint64_t> {
    const std::optional<std::uint64_t> value = parse_number<std::uint64_t>(text);
    if (!value || *value < minimum || *value > maximum) {
      return make_error(ErrorCode::kInvalidArgument, "'{}' is not an integer from {} to {}", text,
                        minimum, maximum);
    }
    return *value;
  };
}

Parser<std::uint64_t> make_size_parser(std::uint64_t minimum_bytes, std::uint64_t maximum_bytes) {
  return [=](std::string_view text) -> Result<std::uint64_t> {
    Result<std::uint64_t> size_bytes = parse_size(text);
    if (size_bytes.is_ok() && (*size_bytes < minimum_bytes || *size_bytes > maximum_bytes)) {
      return make_error(ErrorCode::kInvalidArgument, "'{}' is not a size from {} to {}", text,
                        format_size(minimum_bytes), format_size(maximum_bytes));
    }
    return size_bytes;
  };
}

Parser<double> make_real_parser(double minimum, double maximum) {
  return [=](std::string_view text) -> Result<double> {
    const std::optional<double> value = parse_number<double>(text);
    // The negated form also rejects NaN.
    if (!value || !(*value >= minimum && *value <= maximum)) {
      return make_error(ErrorCode::kInvalidArgument, "'{}' is not a number from {} to {}", text,
                        minimum, maximum);
    }
    return *value;
  };
}

Parser<std::string> make_choice_parser(std::vector<std::string> choices) {
  return [choices = std::move(choices)](std::string_view text) -> Result<std::string> {
    if (std::ranges::find(choices, text) == choices.end()) {
      return make_error(ErrorCode::kInvalidArgument, "'{}' is not one of {}", text,
                        fmt::join(choices, ", "));
    }
    return std::string(text);
  };
}

std::string NetworkAddress::format_address(std::uint32_t port_offset) const {
  return fmt::format("{}:{}", host, port + port_offset);
}

Result<NetworkAddress> parse_address(std::string_view text) {
  const std::size_t colon_index = text.find_last_not_of(kDigits);
  if (colon_index != std::string_view::npos && text[colon_index] == ':') {
    const std::string_view host = text.substr(0, colon_index);
    const auto port = parse_number<std::uint16_t>(text.substr(colon_index + 1));
    const bool is_host_valid = (host.starts_with('[') && host.ends_with(']')) ||
                               (!host.empty() && host.find_first_of(":/ \t") == host.npos);
    if (is_host_valid && port.value_or(0) != 0) {
      return NetworkAddress{std::string(host), *port};
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "'{}' is not an address; expected HOST:PORT or [IPV6]:PORT with a port from 1 "
                    "to 65535",
                    text);
}

std::string format_size(std::uint64_t size_bytes) {
  constexpr std::array kUnits{"B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
  auto value = static_cast<double>(size_bytes);
  std::size_t unit_index = 0;
  for (; value >= 1024; ++unit_index) {
    value /= 1024;
  }
  return fmt::format("{:.4g} {}", value, kUnits.at(unit_index));
}

}  // namespace twinblk
