#include "cli/admin_session.h"
#include "cli/commands.h"

namespace twinblk {
namespace {

using namespace admin::v1;

constexpr Duration kRebalanceTimeout = std::chrono::hours(24);

Json convert_to_json(const Node& node) {
  return {{"name", node.name()},
          {"role", node.role()},
          {"rack", node.rack()},
          {"state", node.state()},
          {"metrics_url", make_nullable(node.metrics_url())}};
}

std::string format_backend_load(const ClusterStatus& status) {
  std::string text = fmt::format("Backend: measured capacity of {} device IOPS (a write takes 3)",
                                 status.backend_capacity_iops());
  if (status.is_oversubscribed()) {
    return text + "; OVERSUBSCRIBED, so busy volumes get less than their paid rates\n";
  }
  return text + (status.saturated_shard_count() > 0 ? "; saturated\n" : "\n");
}

Status print_status(const Invocation& invocation) {
  const auto status =
      call_cluster<ClusterStatus>(invocation, GetStatusRequest{}, "querying the nodes");
  RETURN_IF_ERROR(status);
  Json nodes = Json::array();
  for (const Node& node : status->nodes()) {
    nodes.push_back(convert_to_json(node));
    nodes.back()["attached_paid_iops"] =
        node.role() == "host" ? Json(node.attached_paid_iops()) : Json();
    nodes.back()["max_paid_iops"] = node.max_paid_iops() != 0 ? Json(node.max_paid_iops()) : Json();
    for (const auto& [key, value] : {std::pair{"size_bytes", node.size_bytes()},
                                     std::pair{"allocated_bytes", node.allocated_bytes()},
                                     std::pair{"read_bytes", node.read_bytes()}}) {
      nodes.back()[key] = node.size_bytes() != 0 ? Json(value) : Json();
    }
  }
  return print_result(
      invocation,
      {{"health", status->health()},
       {"problems", std::vector(status->problems().begin(), status->problems().end())},
       {"nodes", nodes},
       {"volume_count", status->volume_count()},
       {"attached_volume_count", status->attached_volume_count()},
       {"attached_paid_iops", status->attached_paid_iops()},
       {"backend_capacity_iops", status->backend_capacity_iops()},
       {"backend_io_count", status->backend_io_count()},
       {"saturated_shard_count", status->saturated_shard_count()},
       {"is_oversubscribed", status->is_oversubscribed()},
       {"dirty_bytes", status->dirty_bytes()},
       {"single_copy_bytes", status->single_copy_bytes()}},
      fmt::format("{}Volumes: {}, of which {} attached with {} paid IOPS\n{}"
                  "Dirty data: {}, of which {} with a single copy\n\n{}",
                  format_health(*status), status->volume_count(), status->attached_volume_count(),
                  status->attached_paid_iops(), format_backend_load(*status),
                  format_size(status->dirty_bytes()), format_size(status->single_copy_bytes()),
                  format_table(nodes, {"name", "role", "rack", "state", "attached_paid_iops",
                                       "max_paid_iops", "allocated_bytes", "size_bytes"})));
}

template <typename Request>
Status change_node(const Invocation& invocation, const Request& request) {
  const Result<Node> node =
      call_cluster<Node>(invocation, request, "waiting for " + request.name());
  RETURN_IF_ERROR(node);
  return print_result(invocation, convert_to_json(*node),
                      fmt::format("{} is {}.\n", node->name(), node->state()));
}

}  // namespace

void add_fleet_commands(Command root) {
  root.add_command({"status", "Print the cluster's health, problems and nodes", "status --json"},
                   print_status);

  const Command group =
      root.add_group({"node", "Retire hosts and storage nodes", "node drain host2"});
  add_request_command(group,
                      {"drain", "Assign nothing new to a node, and move a storage node's data away",
                       "node drain storage3", kRebalanceTimeout},
                      change_node<DrainNodeRequest>);
  add_request_command(group, {"undrain", "Use a drained node again", "node undrain storage3"},
                      change_node<UndrainNodeRequest>);
  const auto [remove, request] =
      add_request_command(group,
                          {"remove", "Remove a node from the cluster permanently",
                           "node remove storage3", kRebalanceTimeout},
                          change_node<RemoveNodeRequest>);
  remove.add_flag_callback(
      "--accept-rollback-risk",
      "Remove a lost host although volumes depend on it. If the other copy's disk was rolled back, "
      "acknowledged writes are lost",
      std::bind_front(&RemoveNodeRequest::set_accept_rollback_risk, request, true));
}

}  // namespace twinblk
