#include "app/cli/admin_session.h"

#include <algorithm>
#include <cstdlib>
#include <filesystem>

#include "app/daemon/config/config.h"

namespace twinblk {

std::string get_client_config_path(const Invocation& invocation) {
  const char* variable = std::getenv("TWINBLK_CONFIG");
  return invocation.config_path.empty() && variable != nullptr ? variable : invocation.config_path;
}

Result<ClientConfig> load_selected_config(const Invocation& invocation) {
  const std::filesystem::path path = get_client_config_path(invocation);
  if (path.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "no cluster is selected; pass --config FILE or set TWINBLK_CONFIG to the "
                      "client.toml that `twinblk cluster up DIR` writes");
  }
  return load_client_config(std::filesystem::is_directory(path) ? path / "client.toml" : path);
}

Result<AdminClient> connect_to_cluster(const Invocation& invocation) {
  const Result<ClientConfig> config = load_selected_config(invocation);
  RETURN_IF_ERROR(config);
  return AdminClient::create(config->managers, config->tls);
}

std::string format_health(const admin::v1::ClusterStatus& status) {
  std::string text = fmt::format("Health: {}\n", status.health());
  for (const std::string& problem : status.problems()) {
    text += fmt::format("  - {}\n", problem);
  }
  for (const std::string& warning : status.warnings()) {
    text += fmt::format("  - warning: {}\n", warning);
  }
  return text;
}

Result<std::string> parse_api_name(std::string_view text) {
  const auto is_printable = [](char character) { return character >= ' ' && character <= '~'; };
  if (text.empty() || !std::ranges::all_of(text, is_printable)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a name must not be empty, and may have only ASCII letters, digits, '.', '_' "
                      "and '-'");
  }
  return std::string(text);
}

}  // namespace twinblk
