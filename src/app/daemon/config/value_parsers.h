#pragma once

// Parses the values that the command line and the configuration files share. An error has the code
// kInvalidArgument, quotes the text and states what is expected.

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "base/types.h"

namespace twinblk {

template <typename T>
using Parser = std::function<Result<T>(std::string_view)>;

// Bytes, or a decimal number and a unit in any letter case: K, Ki and KiB are 1,024 and KB is
// 1,000, and likewise for M, G, T and P. A fraction of a byte is rounded up.
Result<std::uint64_t> parse_size(std::string_view text);
// As parse_size, with an optional "/s".
Result<std::uint64_t> parse_bandwidth(std::string_view text);
// A decimal number and one of us, ms, s, m, min, h and d. Only zero needs no unit.
Result<Duration> parse_duration(std::string_view text);
// As parse_duration, but a number without a unit is seconds.
Result<Duration> parse_seconds(std::string_view text);
// Any text that is not empty.
Result<std::string> parse_text(std::string_view text);
// A node or rack name.
Result<std::string> parse_name(std::string_view text);

// The bounds are inclusive.
Parser<std::uint64_t> make_integer_parser(std::uint64_t minimum, std::uint64_t maximum);
Parser<std::uint64_t> make_size_parser(std::uint64_t minimum_bytes, std::uint64_t maximum_bytes);
Parser<double> make_real_parser(double minimum, double maximum);

// Returns a parser that accepts exactly these words.
Parser<std::string> make_choice_parser(std::vector<std::string> choices);

struct NetworkAddress {
  std::string host;  // An IPv6 literal keeps its brackets.
  std::uint16_t port = 0;

  std::string format_address(std::uint32_t port_offset = 0) const;
};

Result<NetworkAddress> parse_address(std::string_view text);

// Rounded, as in "1.5 GiB".
std::string format_size(std::uint64_t size_bytes);

}  // namespace twinblk
