#include "crypto/master_key_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <vector>

namespace twinblk {
namespace {

bool is_hexadecimal(absl::string_view word, std::size_t size_bytes) {
  return word.size() == 2 * size_bytes && std::ranges::all_of(word, absl::ascii_isxdigit);
}

Status add_line(const std::vector<absl::string_view>& words, MasterKeySet& set) {
  std::uint64_t id = 0;
  const bool has_id = words.size() > 1 && is_hexadecimal(words[1], sizeof(id)) &&
                      absl::SimpleHexAtoi(words[1], &id);
  if (has_id && words[0] == "lost" && words.size() == 2) {
    set.lost_ids.insert(id);
    return {};
  }
  MasterSecret secret;
  if (!has_id || words[0] != "key" || words.size() != 3 ||
      !is_hexadecimal(words[2], secret.bytes.size())) {
    return {ErrorCode::kInvalidArgument,
            "expected `key ID SECRET`, as `twinblk key generate` writes it, or `lost ID`"};
  }
  std::memcpy(secret.bytes.data(), absl::HexStringToBytes(words[2]).data(), secret.bytes.size());
  if (compute_master_key_id(secret) != id) {
    return {ErrorCode::kInvalidArgument, "the secret does not match its id, so it is damaged"};
  }
  set.keys[id] = secret;
  set.active_id = id;
  return {};
}

}  // namespace

Result<MasterKeySet> parse_master_keys(std::string_view text) {
  absl::string_view contents(text.data(), text.size());
  absl::ConsumePrefix(&contents, "\xEF\xBB\xBF");
  MasterKeySet set;
  std::size_t line_number = 0;
  for (const absl::string_view line : absl::StrSplit(contents, '\n')) {
    ++line_number;
    const std::vector<absl::string_view> words =
        absl::StrSplit(line.substr(0, line.find('#')), absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
    if (const Status status = words.empty() ? Status() : add_line(words, set); !status.is_ok()) {
      return make_error(status.get_code(), "line {}: {}", line_number, status.get_message());
    }
  }
  if (set.keys.empty()) {
    return Status(ErrorCode::kInvalidArgument, "it contains no key");
  }
  return set;
}

std::string format_master_key(const MasterSecret& secret) {
  return fmt::format("key {} {}\n", format_master_key_id(compute_master_key_id(secret)),
                     absl::BytesToHexString({reinterpret_cast<const char*>(secret.bytes.data()),
                                             secret.bytes.size()}));
}

std::string format_master_key_id(std::uint64_t id) { return fmt::format("{:016x}", id); }

}  // namespace twinblk
