#include "app/daemon/config/config_file.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <cerrno>
#include <cstring>
#include <fstream>
#include <map>
#include <set>

namespace twinblk {
namespace {

constexpr std::size_t kMaxFileBytes = kMiB;

Result<toml::table> parse_toml_file(const std::filesystem::path& path) {
  std::ifstream stream(path, std::ios::binary);
  std::string text(kMaxFileBytes + 1, '\0');
  stream.read(text.data(), std::ssize(text));
  if (!stream.eof()) {
    return make_error(ErrorCode::kInvalidArgument, "cannot read configuration file {}: {}",
                      path.string(), stream ? "it is larger than 1 MiB" : std::strerror(errno));
  }
  text.resize(static_cast<std::size_t>(stream.gcount()));
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: invalid UTF-8 TOML: {}", path.string(),
                      error.source().begin.line, error.description());
  }
}

}  // namespace

struct ConfigTable::File {
  std::filesystem::path path;
  toml::table root;
  // The keys that were looked up, by table prefix.
  std::map<std::string, std::set<std::string>> known_keys;
  std::vector<std::string> errors;

  // Returns null if the table does not exist.
  const toml::table* find_table(std::string_view prefix) const {
    return prefix.empty() ? &root : root.at_path(prefix.substr(0, prefix.size() - 1)).as_table();
  }

  const toml::node* find_node(const std::string& prefix, std::string_view key) {
    known_keys[prefix].emplace(key);
    const toml::table* table = find_table(prefix);
    return table != nullptr ? table->get(key) : nullptr;
  }

  // A missing key is reported at the start of its table.
  std::string format_error(const std::string& prefix, std::string_view key,
                           std::string_view message) const {
    const toml::table* table = find_table(prefix);
    const toml::node* node = table != nullptr && table->contains(key) ? table->get(key) : table;
    return fmt::format("{}:{}: {}{}: {}", path.string(),
                       node != nullptr ? node->source().begin.line : 1, prefix, key, message);
  }

  std::vector<std::string> list_unknown_keys() const {
    std::vector<std::string> lines;
    for (const auto& [prefix, keys] : known_keys) {
      const toml::table* table = find_table(prefix);
      if (table == nullptr) {
        continue;
      }
      for (const auto& [key, node] : *table) {
        if (!keys.contains(std::string(key.str()))) {
          lines.push_back(
              format_error(prefix, key.str(),
                           fmt::format("unknown key; expected one of {}", fmt::join(keys, ", "))));
        }
      }
    }
    return lines;
  }
};

std::optional<std::string> ConfigTable::read_text(std::string_view key, bool is_numeric) const {
  const toml::node* node = file_->find_node(prefix_, key);
  if (node == nullptr) {
    return std::nullopt;
  }
  if (node->is_string()) {
    return node->as_string()->get();
  }
  if (is_numeric && node->is_integer()) {
    return fmt::to_string(node->as_integer()->get());
  }
  if (is_numeric && node->is_floating_point()) {
    return fmt::to_string(node->as_floating_point()->get());
  }
  add_error(key, is_numeric ? "expected a number or a quoted string" : "expected a quoted string");
  return std::nullopt;
}

bool ConfigTable::has_key(std::string_view key) const {
  return file_->find_node(prefix_, key) != nullptr;
}

void ConfigTable::require_key(std::string_view key) const {
  if (!has_key(key)) {
    add_error(key, "this key is required");
  }
}

Parser<std::filesystem::path> ConfigTable::make_path_parser() const {
  return [file = file_](std::string_view text) -> Result<std::filesystem::path> {
    if (text.empty() || text.find('\0') != std::string_view::npos) {
      return make_error(ErrorCode::kInvalidArgument, "expected a non-empty path without NUL");
    }
    // The canonical directory gives the same socket paths however the file is named.
    return std::filesystem::canonical(std::filesystem::absolute(file->path).parent_path()) / text;
  };
}

ConfigTable ConfigTable::read_table(std::string_view key) const {
  const toml::node* node = file_->find_node(prefix_, key);
  if (node != nullptr && !node->is_table()) {
    add_error(key, fmt::format("expected a [{}] table", key));
  }
  return {*file_, fmt::format("{}{}.", prefix_, key)};
}

std::vector<ConfigTable> ConfigTable::read_table_array(std::string_view key) const {
  const toml::node* node = file_->find_node(prefix_, key);
  std::vector<ConfigTable> tables;
  if (node == nullptr || !node->is_array_of_tables()) {
    add_error(key, fmt::format("expected at least one [[{}]] table", key));
    return tables;
  }
  for (std::size_t index = 0; index < node->as_array()->size(); ++index) {
    tables.push_back({*file_, fmt::format("{}{}[{}].", prefix_, key, index)});
  }
  return tables;
}

void ConfigTable::add_error(std::string_view key, std::string_view message) const {
  file_->errors.push_back(file_->format_error(prefix_, key, message));
}

bool ConfigTable::has_errors() const { return !file_->errors.empty(); }

Status read_config_file(const std::filesystem::path& path,
                        const std::function<void(const ConfigTable&)>& read_root) {
  Result<toml::table> root = parse_toml_file(path);
  RETURN_IF_ERROR(root);
  ConfigTable::File file{.path = path, .root = *std::move(root)};
  read_root(ConfigTable(file, ""));
  // Unknown keys come first, because a misspelled key also causes a missing one.
  std::vector<std::string> lines = file.list_unknown_keys();
  lines.insert(lines.end(), file.errors.begin(), file.errors.end());
  if (!lines.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{}", fmt::join(lines, "\n"));
  }
  return {};
}

}  // namespace twinblk
