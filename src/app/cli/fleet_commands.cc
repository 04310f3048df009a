#include <thread>

#include "app/cli/admin_session.h"
#include "app/cli/commands.h"
#include "base/backoff.h"

namespace twinblk {
namespace {

using namespace admin::v1;

constexpr Duration kRebalanceTimeout = std::chrono::hours(24);
constexpr Duration kMinPollInterval = std::chrono::milliseconds(100);
constexpr Duration kMaxPollInterval = std::chrono::seconds(1);
// A poll waits up to a second for hosts that do not answer.
constexpr Duration kMinPollTimeout = std::chrono::seconds(3);

Json convert_to_json(const Node& node) {
  return {{"name", node.name()},
          {"role", node.role()},
          {"rack", node.rack()},
          {"state", node.state()},
          {"metrics_url", make_nullable(node.metrics_url())}};
}

std::string format_backend_load(const ClusterStatus& status) {
  std::string text =
      fmt::format("Backend: measured capacity of {} device IOPS", status.backend_capacity_iops());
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
    nodes.back()["version"] = make_nullable(node.version());
    nodes.back()["attached_paid_iops"] =
        node.role() == "host" ? Json(node.attached_paid_iops()) : Json();
    nodes.back()["max_paid_iops"] = node.max_paid_iops() != 0 ? Json(node.max_paid_iops()) : Json();
    for (const auto& [key, value] : {std::pair{"size_bytes", node.size_bytes()},
                                     std::pair{"allocated_bytes", node.allocated_bytes()},
                                     std::pair{"read_bytes", node.read_bytes()},
                                     std::pair{"copied_bytes", node.copied_bytes()}}) {
      nodes.back()[key] = node.size_bytes() != 0 ? Json(value) : Json();
    }
  }
  return print_result(
      invocation,
      {{"health", status->health()},
       {"problems", std::vector(status->problems().begin(), status->problems().end())},
       {"warnings", std::vector(status->warnings().begin(), status->warnings().end())},
       {"nodes", nodes},
       {"cluster_version", make_nullable(status->cluster_version())},
       {"volume_count", status->volume_count()},
       {"attached_volume_count", status->attached_volume_count()},
       {"attached_paid_iops", status->attached_paid_iops()},
       {"provisioned_bytes", status->provisioned_bytes()},
       {"used_bytes", status->used_bytes()},
       {"storage_size_bytes", status->storage_size_bytes()},
       {"storage_allocated_bytes", status->storage_allocated_bytes()},
       {"backend_capacity_iops", status->backend_capacity_iops()},
       {"backend_io_count", status->backend_io_count()},
       {"saturated_shard_count", status->saturated_shard_count()},
       {"is_oversubscribed", status->is_oversubscribed()},
       {"dirty_bytes", status->dirty_bytes()},
       {"single_copy_bytes", status->single_copy_bytes()}},
      fmt::format("{}Volumes: {}, of which {} attached with {} paid IOPS\n{}"
                  "Space: {} provisioned, {} used; {} of {} raw allocated\n"
                  "Dirty data: {}, of which {} with a single copy\n\n{}",
                  format_health(*status), status->volume_count(), status->attached_volume_count(),
                  status->attached_paid_iops(), format_backend_load(*status),
                  format_size(status->provisioned_bytes()), format_size(status->used_bytes()),
                  format_size(status->storage_allocated_bytes()),
                  format_size(status->storage_size_bytes()), format_size(status->dirty_bytes()),
                  format_size(status->single_copy_bytes()),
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

std::string format_remainder(const Node& node) {
  const DrainProgress& drain = node.drain();
  return fmt::format("{} still holds {} {} and {}", node.name(),
                     drain.volume_count() + drain.placement_group_count(),
                     node.role() == "host" ? "volumes" : "placement groups",
                     format_size(drain.remaining_bytes()));
}

// Returns when the drain is complete or blocked, or after the timeout.
Result<Node> follow_drain(const Invocation& invocation, DrainNodeRequest request) {
  using Clock = std::chrono::steady_clock;
  Result<AdminClient> client = connect_to_cluster(invocation);
  RETURN_IF_ERROR(client);
  ProgressLine progress("draining " + request.name());
  const Clock::time_point deadline = Clock::now() + invocation.timeout;
  request.set_mode(DrainNodeRequest::START);
  Backoff backoff(kMinPollInterval, kMaxPollInterval);
  while (true) {
    Result<Node> node =
        client->call<Node>(request, std::max<Duration>(deadline - Clock::now(), kMinPollTimeout));
    if (!node.is_ok() || node->drain().wait_reasons().empty() || node->drain().is_blocked() ||
        Clock::now() >= deadline) {
      return node;
    }
    progress.set_text(
        fmt::format("{}: {}", format_remainder(*node), node->drain().wait_reasons(0)));
    request.set_mode(DrainNodeRequest::POLL);
    std::this_thread::sleep_for(std::min<Duration>(backoff.take_delay(), deadline - Clock::now()));
  }
}

Status drain_node(const Invocation& invocation, const DrainNodeRequest& request) {
  const Result<Node> node = follow_drain(invocation, request);
  RETURN_IF_ERROR(node);
  const DrainProgress& drain = node->drain();
  if (!drain.wait_reasons().empty()) {
    return make_error(
        drain.is_blocked() ? ErrorCode::kFailedPrecondition : ErrorCode::kTimeout,
        "{}:\n  - {}\nThe drain continues. Repeat the command to wait for it, or end it with "
        "`twinblk node undrain {}`",
        format_remainder(*node), fmt::join(drain.wait_reasons(), "\n  - "), node->name());
  }
  return print_result(invocation, convert_to_json(*node),
                      fmt::format("{} is empty and can be switched off.\n", node->name()));
}

Status abandon_storage(const Invocation& invocation, const std::vector<std::string>& node_names,
                       bool accept_data_loss) {
  AbandonStorageRequest request;
  request.set_accept_data_loss(accept_data_loss);
  for (const std::string& text : node_names) {
    const Result<std::string> name = parse_api_name(text);
    RETURN_IF_ERROR(name);
    request.add_node_names(*name);
  }
  const auto response =
      call_cluster<AbandonStorageResponse>(invocation, request, "querying the storage nodes");
  RETURN_IF_ERROR(response);
  const std::uint32_t lost_count = response->lost_group_count();
  const std::uint32_t blocked_count = response->blocked_group_count();
  std::string text =
      lost_count == 0
          ? "No placement group is lost with these nodes alone. With "
            "--accept-data-loss, a volume whose root they have rolled back is refused.\n"
          : fmt::format(
                "{} placement groups start empty. Existing volumes fail reads "
                "of their blocks in them until they write those again.\n",
                lost_count);
  if (blocked_count > 0) {
    text += fmt::format("{} readable placement groups are rebuilt from their other devices.\n",
                        blocked_count);
  }
  return print_result(invocation, {{"lost_group_count", lost_count}}, text);
}

void add_abandon_command(Command group) {
  struct Arguments {
    std::vector<std::string> node_names;
    bool accept_data_loss = false;
  };
  const auto arguments = std::make_shared<Arguments>();
  const Command command = group.add_command(
      {"abandon", "Give up the placement groups whose replicas were all on destroyed devices",
       "node abandon storage0 storage1 storage2 --accept-data-loss"},
      [arguments](const Invocation& invocation) {
        return abandon_storage(invocation, arguments->node_names, arguments->accept_data_loss);
      });
  command
      .add_text_list({"NAME", "", "The storage nodes whose devices are destroyed"},
                     arguments->node_names)
      .set_required();
  command.add_flag("--accept-data-loss",
                   "Empty those groups for good. Without it, the command only counts them",
                   arguments->accept_data_loss);
}

}  // namespace

void add_fleet_commands(Command root) {
  root.add_command({"status", "Print the cluster's health, problems and nodes", "status --json"},
                   print_status);

  const Command group = root.add_group({"node", "Stop and retire nodes", "node drain host2"});
  add_request_command(group,
                      {"drain", "Assign nothing new to a node, and move its data away",
                       "node drain storage3", kRebalanceTimeout},
                      drain_node);
  add_request_command(group, {"undrain", "Use a drained node again", "node undrain storage3"},
                      change_node<UndrainNodeRequest>);
  const auto [remove, request] =
      add_request_command(group,
                          {"remove", "Remove a node from the cluster permanently",
                           "node remove storage3", kRebalanceTimeout},
                          change_node<RemoveNodeRequest>);
  remove.add_flag_callback(
      "--accept-rollback-risk",
      "Remove a lost node although data depends on it. If the other copy's disk was rolled back, "
      "acknowledged writes are lost",
      std::bind_front(&RemoveNodeRequest::set_accept_rollback_risk, request, true));
  remove.add_flag_callback(
      "--accept-metadata-loss",
      "Form a quorum of the metadata replicas without this lost storage node. If it returns after "
      "a rollback of etcd, confirmed commands and fences can be undone",
      std::bind_front(&RemoveNodeRequest::set_accept_metadata_loss, request, true));
  add_abandon_command(group);
  add_stop_check_command(group);
}

}  // namespace twinblk
