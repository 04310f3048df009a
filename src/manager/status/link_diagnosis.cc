#include "manager/status/link_diagnosis.h"

#include <algorithm>
#include <map>

#include "proto/node_events.pb.h"

namespace twinblk {
namespace {

constexpr Duration kProbeTimeout = std::chrono::seconds(1);
constexpr std::size_t kMaxSuspectCount = 10;
constexpr std::size_t kProbingHostCount = 3;

bool has_answered(const FleetSurvey& survey, const ShardId& shard) {
  const auto report = survey.find(shard);
  return report != survey.end() && report->second.is_ok();
}

// The reporter, and hosts of other racks, which show at which end the fault is.
std::vector<Endpoint> choose_probing_hosts(const MetadataCache& cache, const FleetSurvey& survey,
                                           const std::string& reporter) {
  std::vector<Endpoint> hosts;
  std::set<std::string> racks;
  const auto add_host = [&](const proto::NodeRecord& node) {
    if (hosts.size() < kProbingHostCount && node.role() == proto::NODE_ROLE_HOST &&
        has_answered(survey, {node.name(), 0}) && racks.insert(node.rack()).second) {
      hosts.push_back({node.name(), node.shards(0).address()});
    }
  };
  if (const proto::NodeRecord* node = cache.find_node(reporter)) {
    add_host(*node);
  }
  for (const auto& [name, node] : cache.get_nodes()) {
    add_host(node);
  }
  return hosts;
}

// Returns an empty string if no host observes a fault.
Future<std::string> diagnose_server(ManagerContext& context, Endpoint server,
                                    std::vector<Endpoint> hosts) {
  proto::ProbeLinkRequest request;
  request.set_node_name(server.name);
  request.set_address(server.address);
  std::vector<Future<Result<proto::ProbeLinkResponse>>> probes;
  probes.reserve(hosts.size());
  for (const Endpoint& host : hosts) {
    probes.push_back(context.call_shard<proto::ProbeLinkResponse>(host, request, kProbeTimeout));
  }
  std::vector<std::string> failing_hosts;
  std::vector<std::string> working_hosts;
  proto::ProbeLinkResponse failure;
  for (std::size_t index = 0; index < probes.size(); ++index) {
    const Result<proto::ProbeLinkResponse> probe = co_await probes[index];
    if (probe.is_ok() && probe->error().empty()) {
      working_hosts.push_back(hosts[index].name);
    } else if (probe.is_ok()) {
      failing_hosts.push_back(hosts[index].name);
      failure = *probe;
    }
  }
  if (failing_hosts.empty()) {
    co_return std::string();
  }
  const std::string fault =
      failure.is_small_ping_answered()
          ? "passes small messages but not large ones in time; compare the MTU of its ports, and "
            "check their speed and congestion"
          : fmt::format("fails ({:.200})", failure.error());
  working_hosts.push_back(context.node_name);
  co_return fmt::format("the link from {} to storage node {} {}. The node answers {}",
                        fmt::join(failing_hosts, ", "), server.name, fault,
                        fmt::join(working_hosts, ", "));
}

}  // namespace

Future<std::vector<std::string>> diagnose_storage_links(ManagerContext& context,
                                                        const FleetSurvey& survey,
                                                        const stripe::GroupTable& table) {
  std::map<std::string, Future<std::string>> diagnoses;
  for (const auto& [drive_id, drive] : table.get_drives()) {
    if (drive.fault_reporter().empty()) {
      continue;
    }
    // A lost drive keeps an earlier address of its node.
    const proto::NodeRecord* node = context.cache.find_node(drive.node_name());
    const auto shard_index = static_cast<int>(drive.shard_index());
    if (node != nullptr && shard_index < node->shards_size() &&
        diagnoses.size() < kMaxSuspectCount && !diagnoses.contains(drive.node_name()) &&
        has_answered(survey, {drive.node_name(), drive.shard_index()})) {
      diagnoses[drive.node_name()] =
          diagnose_server(context, {drive.node_name(), node->shards(shard_index).address()},
                          choose_probing_hosts(context.cache, survey, drive.fault_reporter()));
    }
  }
  std::vector<std::string> problems;
  for (auto& entry : diagnoses) {
    Future<std::string>& diagnosis = entry.second;
    std::string problem = co_await diagnosis;
    if (!problem.empty()) {
      problems.push_back(std::move(problem));
    }
  }
  co_return problems;
}

}  // namespace twinblk
