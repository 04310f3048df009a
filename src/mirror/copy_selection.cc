#include "mirror/copy_selection.h"

#include <algorithm>
#include <tuple>

namespace twinblk {
namespace {

constexpr Duration kProbeGracePeriod = std::chrono::milliseconds(20);
// Volumes that choose at the same moment see the same loads; this spreads them.
constexpr std::uint64_t kLoadJitterIops = 1000;

std::vector<std::string> rank_hosts(const CopyClient& client, const CopySelection& selection,
                                    const CopyReports& reports) {
  std::vector<std::tuple<bool, bool, bool, bool, bool, std::uint64_t, std::string>> candidates;
  for (const auto& [host, report] : reports) {
    const bool is_stopping_mirror = report.body.is_stopping() && host != client.get_local_host();
    if (!report.body.is_device_failed() && !is_stopping_mirror &&
        Sequence{report.body.trim_sequence()} <= selection.destaged_sequence) {
      const std::uint64_t jitter = client.get_loop().generate_random() % kLoadJitterIops;
      candidates.emplace_back(selection.avoided_hosts.contains(host), report.body.is_full(),
                              is_draining_mirror(client, host), host != client.get_local_host(),
                              !selection.preferred_hosts.contains(host),
                              report.body.mirrored_iops() + jitter, host);
    }
  }
  std::ranges::sort(candidates);
  std::vector<std::string> hosts;
  hosts.reserve(candidates.size());
  for (auto& candidate : candidates) {
    hosts.push_back(std::move(std::get<std::string>(candidate)));
  }
  return hosts;
}

std::vector<std::string> choose_hosts(const CopyClient& client, const CopySelection& selection,
                                      const CopyReports& reports) {
  std::vector<std::string> chosen = selection.retained_hosts;
  for (std::string& host : rank_hosts(client, selection, reports)) {
    if (chosen.empty() ||
        (chosen.size() == 1 && client.get_directory().are_in_different_racks(chosen[0], host))) {
      chosen.push_back(std::move(host));
    }
  }
  return chosen;
}

// Prefers a partner that answered with a working device, and then one in a third rack.
std::string choose_witness(const CopyClient& client, const std::vector<proto::Copy>& copies,
                           const CopyReports& reports) {
  const HostDirectory& directory = client.get_directory();
  std::vector<std::string> hosts = directory.get_partners();
  std::erase_if(hosts, [&](const std::string& host) {
    return std::ranges::count(copies, host, &proto::Copy::host) > 0;
  });
  const auto best = std::ranges::max_element(hosts, {}, [&](const std::string& host) {
    const auto report = reports.find(host);
    return std::pair(report != reports.end() && !report->second.body.is_device_failed(),
                     directory.are_in_different_racks(host, copies[0].host()) &&
                         directory.are_in_different_racks(host, copies[1].host()));
  });
  return best == hosts.end() ? std::string() : *best;
}

}  // namespace

bool is_draining_mirror(const CopyClient& client, const std::string& host) {
  return host != client.get_local_host() && client.get_directory().is_draining(host);
}

std::vector<proto::Copy> choose_copies(const CopyClient& client, const CopySelection& selection,
                                       const CopyReports& reports) {
  std::vector<proto::Copy> copies;
  for (const std::string& host : choose_hosts(client, selection, reports)) {
    proto::Copy& copy = copies.emplace_back();
    copy.set_host(host);
    if (const auto report = reports.find(host); report != reports.end()) {
      copy.set_incarnation(report->second.body.incarnation());
      copy.set_device_generation(report->second.body.device_generation());
    }
  }
  if (copies.size() != 2) {
    copies.clear();
  } else if (selection.retained_hosts.empty()) {
    copies.back().set_witness_host(choose_witness(client, copies, reports));
  }
  return copies;
}

Future<std::vector<proto::Copy>> select_copies(const CopyClient& client, CopySelection selection) {
  const std::vector<std::string>& partners = client.get_directory().get_partners();
  std::set<std::string> hosts(partners.begin(), partners.end());
  hosts.insert(client.get_local_host());
  hosts.insert(selection.fallback_hosts.begin(), selection.fallback_hosts.end());
  std::erase_if(hosts, [&](const auto& host) { return selection.excluded_hosts.contains(host); });
  CopyClient::Predicate is_sufficient = [&](const CopyReports& reports) {
    const std::vector<std::string> chosen = choose_hosts(client, selection, reports);
    return chosen.size() == 2 && !selection.avoided_hosts.contains(chosen.back()) &&
           !is_draining_mirror(client, chosen.back());
  };
  // An avoided host is probably silent, so its answer is awaited only if it is needed.
  std::set<std::string> avoided_hosts;
  for (const std::string& host : selection.avoided_hosts) {
    avoided_hosts.insert(hosts.extract(host));
  }
  CopyClient::Predicate is_never_sufficient = [](const CopyReports&) { return false; };
  Future<CopyReports> avoided_reports =
      client.probe_hosts(std::move(avoided_hosts), std::move(is_never_sufficient), {});
  CopyReports reports =
      co_await client.probe_hosts(std::move(hosts), is_sufficient, kProbeGracePeriod);
  if (!selection.avoided_hosts.empty() && !is_sufficient(reports)) {
    reports.merge(co_await avoided_reports);
  }
  co_return choose_copies(client, selection, reports);
}

}  // namespace twinblk
