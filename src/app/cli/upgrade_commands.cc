#include <algorithm>
#include <thread>

#include "app/cli/admin_session.h"
#include "app/cli/commands.h"

namespace twinblk {
namespace {

using namespace admin::v1;

constexpr Duration kStopCheckInterval = std::chrono::milliseconds(200);
// A check waits up to a second for each of its polls.
constexpr Duration kMinStopCheckTimeout = std::chrono::seconds(10);

Json convert_to_json(const UpgradeStatus& status) {
  Json nodes = Json::array();
  for (const NodeVersion& node : status.nodes()) {
    nodes.push_back({{"name", node.name()},
                     {"role", node.role()},
                     {"version", make_nullable(node.version())},
                     {"cluster_version", make_nullable(node.cluster_version())}});
  }
  return {{"cluster_version", status.cluster_version()},
          {"is_finalized", status.is_finalized()},
          {"nodes", nodes}};
}

Status print_upgrade_status(const Invocation& invocation) {
  const auto status =
      call_cluster<UpgradeStatus>(invocation, GetUpgradeStatusRequest(), "querying the nodes");
  RETURN_IF_ERROR(status);
  const Json value = convert_to_json(*status);
  return print_result(
      invocation, value,
      fmt::format("Cluster version: {}, {}\n\n{}", status->cluster_version(),
                  status->is_finalized()
                      ? "finalized"
                      : "not finalized; run `twinblk upgrade finalize` once every node is upgraded",
                  format_table(value["nodes"], {"name", "role", "version", "cluster_version"})));
}

Status finalize_upgrade(const Invocation& invocation) {
  const auto status =
      call_cluster<UpgradeStatus>(invocation, FinalizeUpgradeRequest(), "labelling the devices");
  RETURN_IF_ERROR(status);
  std::string text = fmt::format("The cluster version is {}. Earlier programs are refused.\n",
                                 status->cluster_version());
  const auto silent_count = std::ranges::count_if(status->nodes(), [](const NodeVersion& node) {
    return node.role() != "manager" && node.cluster_version().empty();
  });
  if (silent_count > 0) {
    text += fmt::format("{} node(s) did not answer, and label their devices when they return.\n",
                        silent_count);
  }
  return print_result(invocation, convert_to_json(*status), text);
}

struct StopCheckArguments {
  std::vector<std::string> node_names;
  std::string rack;
  bool should_wait = false;
};

Result<ListStopBlockersResponse> fetch_stop_blockers(const Invocation& invocation,
                                                     const StopCheckArguments& arguments) {
  using Clock = std::chrono::steady_clock;
  if (arguments.node_names.empty() && arguments.rack.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "name at least one node, or pass --rack");
  }
  ListStopBlockersRequest request;
  if (!arguments.rack.empty()) {
    RETURN_IF_ERROR(parse_api_name(arguments.rack));
  }
  request.set_rack(arguments.rack);
  for (const std::string& name : arguments.node_names) {
    RETURN_IF_ERROR(parse_api_name(name));
    request.add_node_names(name);
  }
  Result<AdminClient> client = connect_to_cluster(invocation);
  RETURN_IF_ERROR(client);
  ProgressLine progress("querying the nodes");
  const Clock::time_point deadline = Clock::now() + invocation.timeout;
  Duration timeout = invocation.timeout;
  while (true) {
    auto response = client->call<ListStopBlockersResponse>(request, timeout);
    if (!response.is_ok() || response->blockers().empty() || !arguments.should_wait ||
        Clock::now() >= deadline) {
      return response;
    }
    progress.set_text(response->blockers(0));
    std::this_thread::sleep_for(kStopCheckInterval);
    timeout = std::max<Duration>(deadline - Clock::now(), kMinStopCheckTimeout);
  }
}

Status check_stop(const Invocation& invocation, const StopCheckArguments& arguments) {
  const Result<ListStopBlockersResponse> response = fetch_stop_blockers(invocation, arguments);
  RETURN_IF_ERROR(response);
  const std::vector names(response->node_names().begin(), response->node_names().end());
  const std::vector blockers(response->blockers().begin(), response->blockers().end());
  std::string text;
  if (blockers.empty()) {
    text = fmt::format("{} can stop now.\n", fmt::join(names, ", "));
    if (response->attached_volume_count() > 0) {
      text += fmt::format("The guests of {} attached volume(s) wait until their host is back.\n",
                          response->attached_volume_count());
    }
  }
  RETURN_IF_ERROR(print_result(invocation,
                               {{"can_stop", blockers.empty()},
                                {"nodes", names},
                                {"blockers", blockers},
                                {"attached_volume_count", response->attached_volume_count()}},
                               text));
  if (!blockers.empty()) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "{} cannot stop now:\n  - {}\nSee `twinblk status`, and repeat the command or "
        "add --wait",
        fmt::join(names, ", "), fmt::join(blockers, "\n  - "));
  }
  return {};
}

}  // namespace

void add_upgrade_commands(Command root) {
  const Command group =
      root.add_group({"upgrade", "Track and finalize a rolling upgrade", "upgrade status"});
  group.add_command(
      {"status", "Print the version of the cluster and of each node", "upgrade status"},
      print_upgrade_status);
  group.add_command(
      {"finalize", "Use the new release's formats, and refuse earlier programs from now on",
       "upgrade finalize"},
      finalize_upgrade);
}

void add_stop_check_command(Command node_group) {
  const auto arguments = std::make_shared<StopCheckArguments>();
  const Command command = node_group.add_command(
      {"check-stop", "Exit with 0 only if these nodes can stop together now",
       "node check-stop --rack rack1 --wait"},
      [arguments](const Invocation& invocation) { return check_stop(invocation, *arguments); });
  command.add_text_list({"NAME", "", "Hosts, storage nodes, managers or etcd members"},
                        arguments->node_names);
  command.add_text({"--rack", "RACK", "Every host, storage node and manager of this rack"},
                   arguments->rack);
  command.add_flag("--wait", "Repeat the check until it passes or the timeout ends",
                   arguments->should_wait);
}

}  // namespace twinblk
