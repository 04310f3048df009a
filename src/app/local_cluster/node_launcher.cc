#include "app/local_cluster/node_launcher.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <thread>

#include "app/local_cluster/files.h"
#include "app/local_cluster/node_process.h"
#include "app/local_cluster/port_registry.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

std::string format_last_lines(const std::string& text) {
  const std::vector<std::string> lines = absl::StrSplit(text, '\n', absl::SkipEmpty());
  return fmt::to_string(
      fmt::join(std::span(lines).last(std::min<std::size_t>(lines.size(), 8)), "\n  "));
}

}  // namespace

Status NodeLauncher::start_node(const ClusterNode& node) {
  if (find_process(state_.get_lock_path(node))) {
    return {};
  }
  RETURN_IF_ERROR(wait_until_ports_free(node));
  const std::filesystem::path log_path = state_.get_log_path(node);
  const std::uint64_t log_offset =
      std::filesystem::exists(log_path) ? std::filesystem::file_size(log_path) : 0;
  const Result<pid_t> pid = spawn_process({node.role, "--config", state_.get_config_path(node)},
                                          state_.get_lock_path(node), log_path);
  RETURN_IF_ERROR(pid);
  children_[node.name] = {.pid = *pid, .log_offset = log_offset};
  return {};
}

// The kernel closes the sockets of a killed process's io_uring some time after its exit.
Status NodeLauncher::wait_until_ports_free(const ClusterNode& node) const {
  const TimePoint deadline = std::min(deadline_, get_current_time() + 3s);
  for (const std::uint16_t port : node.list_reserved_ports()) {
    while (!is_port_free(port)) {
      if (get_current_time() > deadline) {
        return make_error(ErrorCode::kUnavailable,
                          "{} needs loopback port {}, on which another program listens; stop that "
                          "program and retry",
                          node.name, port);
      }
      std::this_thread::sleep_for(1ms);
    }
  }
  return {};
}

Status NodeLauncher::check_running(const ClusterNode& node) const {
  const std::filesystem::path log_path = state_.get_log_path(node);
  if (const auto child = children_.find(node.name); child != children_.end()) {
    if (const std::optional<std::string> outcome = poll_child_exit(child->second.pid)) {
      return make_error(ErrorCode::kUnavailable, "{} {}. The end of {}:\n  {}", node.name, *outcome,
                        log_path.string(),
                        format_last_lines(read_file(log_path, child->second.log_offset)));
    }
  } else if (!find_process(state_.get_lock_path(node))) {
    return make_error(ErrorCode::kUnavailable, "{} has stopped; see {} and repeat the command",
                      node.name, log_path.string());
  }
  return {};
}

Status NodeLauncher::wait_until_unblocked(const std::vector<ClusterNode>& nodes,
                                          const std::function<std::string()>& describe_blocker) {
  while (true) {
    const std::string blocker = describe_blocker();
    for (const ClusterNode& node : nodes) {
      RETURN_IF_ERROR(check_running(node));
    }
    if (blocker.empty()) {
      return {};
    }
    if (get_current_time() > deadline_) {
      return make_error(ErrorCode::kTimeout, "timed out: {}; see {} or raise --timeout", blocker,
                        (state_.directory / "*/node.log").string());
    }
    report_progress_(blocker);
    std::this_thread::sleep_for(kPollInterval);
  }
}

Status NodeLauncher::wait_until_listening(const std::vector<ClusterNode>& nodes) {
  return wait_until_unblocked(nodes, [&] {
    const auto node = std::ranges::find_if(nodes, [&](const ClusterNode& candidate) {
      return std::ranges::any_of(state_.list_listening_ports(candidate), is_port_free);
    });
    return node != nodes.end() ? fmt::format("{} is not listening yet", node->name) : "";
  });
}

Status NodeLauncher::stop_started_nodes() {
  std::vector<std::filesystem::path> lock_paths;
  for (const ClusterNode& node : state_.nodes) {
    if (children_.contains(node.name)) {
      lock_paths.push_back(state_.get_lock_path(node));
    }
  }
  return stop_processes(lock_paths, get_current_time() + 30s);
}

}  // namespace twinblk
