#include "app/cli/commands.h"
#include "app/daemon/daemons.h"
#include "app/daemon/hardware_check.h"
#include "app/daemon/process_restart.h"
#include "io/tls/tls_handshake.h"

namespace twinblk {
namespace {

// Checks the files and the hardware that `config` names.
template <typename Config>
Status check_resources(const Config& config) {
  if constexpr (requires { config.node.device; }) {
    RETURN_IF_ERROR(check_hardware(config.node));
  }
  if constexpr (requires { config.node; }) {
    return create_tls_context(config.node.tls).get_status();
  } else {
    return create_tls_context(config.tls).get_status();
  }
}

template <typename Config>
void add_daemon_command(Command root, const std::string& name, const std::string& description,
                        Result<Config> (*load_config)(const std::filesystem::path&),
                        Status (*run_daemon)(const Config&)) {
  const auto is_check_only = std::make_shared<bool>();
  const auto run = [=](const Invocation& invocation) -> Status {
    if (invocation.config_path.empty()) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "--config FILE is required; docs/reference/configuration.md describes the file");
    }
    const Result<Config> config = load_config(invocation.config_path);
    RETURN_IF_ERROR(config);
    if (!*is_check_only) {
      return run_restartable_daemon([&] { return run_daemon(*config); });
    }
    if (const Status status = check_resources(*config); !status.is_ok()) {
      return make_error(ErrorCode::kInvalidArgument, "{}: {}", invocation.config_path, status);
    }
    return {};
  };
  root.add_command({name, description, fmt::format("{0} --config /etc/twinblk/{0}.toml", name), {}},
                   run)
      .add_flag("--check", "Only validate the file; print nothing if it is valid", *is_check_only);
}

}  // namespace

void add_daemon_commands(Command root) {
  add_daemon_command(root, "host", "Run a host, which exports volumes and owns a cache device",
                     load_host_config, run_host_daemon);
  add_daemon_command(root, "storage", "Run a storage node", load_storage_config,
                     run_storage_daemon);
  add_daemon_command(root, "manager", "Run a manager, which serves the operator API",
                     load_manager_config, run_manager_daemon);
  add_daemon_command(root, "etcd", "Run an etcd member that cannot vote from an old or empty disk",
                     load_etcd_config, run_etcd_daemon);
}

}  // namespace twinblk
