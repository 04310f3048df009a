#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "app/daemon/config/value_parsers.h"
#include "base/status.h"

namespace twinblk {

// One table of a TOML file. Reads never fail: they record errors for read_config_file() to return,
// and yield a default value. It is valid only during that call.
class ConfigTable {
 public:
  // The value may be a string, or also a number if `T` is arithmetic or a Duration.
  template <typename T>
  std::optional<T> read_optional(std::string_view key, const Parser<T>& parser) const {
    constexpr bool kIsNumeric = std::is_arithmetic_v<T> || std::is_same_v<T, Duration>;
    const std::optional<std::string> text = read_text(key, kIsNumeric);
    if (!text) {
      return std::nullopt;
    }
    Result<T> value = parser(*text);
    if (!value.is_ok()) {
      add_error(key, value.get_status().get_message());
      return std::nullopt;
    }
    return *std::move(value);
  }

  template <typename T>
  T read_required(std::string_view key, const Parser<T>& parser) const {
    require_key(key);
    return read_optional(key, parser).value_or(T{});
  }

  // Resolves a relative path against the directory of the file.
  Parser<std::filesystem::path> make_path_parser() const;
  bool has_key(std::string_view key) const;
  // A missing table is treated as empty.
  ConfigTable read_table(std::string_view key) const;
  // Requires at least one element.
  std::vector<ConfigTable> read_table_array(std::string_view key) const;
  void add_error(std::string_view key, std::string_view message) const;
  bool has_errors() const;

 private:
  struct File;
  friend Status read_config_file(const std::filesystem::path& path,
                                 const std::function<void(const ConfigTable&)>& read_root);

  ConfigTable(File& file, std::string prefix) : file_(&file), prefix_(std::move(prefix)) {}

  std::optional<std::string> read_text(std::string_view key, bool is_numeric) const;
  void require_key(std::string_view key) const;

  File* file_;
  std::string prefix_;  // The TOML path of the table and a dot; empty for the root.
};

// Parses the file and calls `read_root`. Returns kInvalidArgument with one line of the form
// "FILE:LINE: KEY: CAUSE" for each key that was not read and each recorded error.
Status read_config_file(const std::filesystem::path& path,
                        const std::function<void(const ConfigTable&)>& read_root);

}  // namespace twinblk
