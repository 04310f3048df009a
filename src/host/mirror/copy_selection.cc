#include "host/mirror/copy_selection.h"

#include <algorithm>
#include <tuple>

#include "base/synchronization.h"
#include "base/task_set.h"

namespace twinblk {
namespace {

constexpr Duration kProbeGracePeriod = std::chrono::milliseconds(20);
// Volumes that choose at the same moment see the same loads; this spreads them.
constexpr std::uint64_t kLoadJitterIops = 1000;
// Above this many candidates, a volume compares the loads of only a random sample. Otherwise the
// volumes of a lost host all copy to the same few (journal/bugs/remirror-targets-collide.md).
constexpr std::size_t kMaxFullComparisonCount = 8;
constexpr std::size_t kSampleSize = 3;

struct Candidate {
  std::tuple<bool, bool, bool, bool, bool, bool, bool>
      penalties;  // The most important one is first.
  std::uint64_t random_key = 0;
  std::size_t sample_index = 0;  // Loads are compared only within a sample.
  std::uint64_t load_iops = 0;
  std::string host;
};

void assign_samples(std::vector<Candidate>& candidates) {
  std::ranges::sort(candidates, {}, [](const Candidate& candidate) {
    return std::tie(candidate.penalties, candidate.random_key);
  });
  std::size_t rank = 0;  // Among the candidates with equal penalties.
  for (std::size_t index = 1; index < candidates.size(); ++index) {
    rank = candidates[index].penalties == candidates[index - 1].penalties ? rank + 1 : 0;
    candidates[index].sample_index = rank / kSampleSize;
  }
}

std::vector<std::string> rank_hosts(const CopyClient& client, const CopySelection& selection,
                                    const CopyReports& reports) {
  std::vector<Candidate> candidates;
  for (const auto& [host, report] : reports) {
    const bool is_stopping_mirror = report.body.is_stopping() && host != client.get_local_host();
    if (!report.body.is_device_failed() && !is_stopping_mirror &&
        Sequence{report.body.trim_sequence()} <= selection.destaged_sequence) {
      const std::uint64_t random_key = client.get_loop().generate_random();
      candidates.push_back(
          {.penalties = {selection.suspect_hosts.contains(host),
                         selection.avoided_hosts.contains(host), report.body.is_full(),
                         is_draining_mirror(client, host),
                         client.get_peer_monitor().is_avoided(client.get_peer(host)),
                         host != client.get_local_host(),
                         !selection.preferred_hosts.contains(host)},
           .random_key = random_key,
           .load_iops = report.body.mirrored_iops() + random_key % kLoadJitterIops,
           .host = host});
    }
  }
  if (candidates.size() > kMaxFullComparisonCount) {
    assign_samples(candidates);
  }
  std::ranges::sort(candidates, {}, [](const Candidate& candidate) {
    return std::tie(candidate.penalties, candidate.sample_index, candidate.load_iops,
                    candidate.host);
  });
  std::vector<std::string> hosts;
  hosts.reserve(candidates.size());
  for (Candidate& candidate : candidates) {
    hosts.push_back(std::move(candidate.host));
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

// Prefers a third rack. The host must have answered with a working device, since the registered
// one of a silent host may never return.
void choose_witness(const CopyClient& client, std::vector<proto::Copy>& copies,
                    const CopyReports& reports) {
  const HostDirectory& directory = client.get_directory();
  std::vector<std::string> hosts =
      list_witness_candidates(directory, copies[0].host(), copies[1].host());
  std::erase_if(hosts, [&](const std::string& host) {
    return !reports.contains(host) || reports.at(host).body.is_device_failed();
  });
  const auto best = std::ranges::max_element(hosts, {}, [&](const std::string& host) {
    return directory.are_in_different_racks(host, copies[0].host()) &&
           directory.are_in_different_racks(host, copies[1].host());
  });
  if (best != hosts.end()) {
    copies.back().set_witness_host(*best);
    copies.back().set_witness_device_generation(reports.at(*best).body.device_generation());
  }
}

bool has_working_device(const CopyReports& reports) {
  return std::ranges::any_of(
      reports, [](const auto& entry) { return !entry.second.body.is_device_failed(); });
}

// Probes hosts in the background, and shows each answer as it arrives.
class BackgroundProbe {
 public:
  explicit BackgroundProbe(const CopyClient& client) : client_(client) {}

  void start_probe(std::string host) {
    ++pending_count_;
    probes_.add_task(probe_host(std::move(host)));
  }

  // Adds answers to `reports` until they give two copies. Each host has kProbeGracePeriod to
  // answer.
  Future<> complete_reports(const CopySelection& selection, CopyReports& reports) {
    reports.merge(answers_);
    while (pending_count_ > 0 && choose_hosts(client_, selection, reports).size() < 2) {
      co_await changed_.wait();
      reports.merge(answers_);
    }
    co_await wait_for_answers();
    reports.merge(answers_);
  }

  Future<> wait_for_answers() {
    const TimePoint deadline = start_time_ + kProbeGracePeriod;
    while (pending_count_ > 0 && client_.get_loop().get_time() < deadline) {
      co_await wait_at_most(client_.get_loop(), deadline - client_.get_loop().get_time(),
                            changed_.wait());
    }
  }

  const CopyReports& get_answers() const { return answers_; }

 private:
  Future<> probe_host(std::string host) {
    Future<CopyReports> probe =
        client_.probe_hosts({std::move(host)}, [](const CopyReports&) { return false; }, {});
    answers_.merge(co_await probe);
    --pending_count_;
    changed_.notify_all();
  }

  const CopyClient& client_;
  const TimePoint start_time_ = client_.get_loop().get_time();
  CopyReports answers_;
  std::size_t pending_count_ = 0;
  Condition changed_;
  TaskSet probes_;
};

// The hosts of this rack are normally not probed.
Future<> choose_rack_witness(const CopyClient& client, std::vector<proto::Copy>& copies) {
  BackgroundProbe probe(client);
  for (std::string& host :
       list_witness_candidates(client.get_directory(), copies[0].host(), copies[1].host())) {
    if (std::ranges::count(client.get_directory().get_rack_partners(), host) > 0) {
      probe.start_probe(std::move(host));
    }
  }
  co_await probe.wait_for_answers();
  choose_witness(client, copies, probe.get_answers());
}

}  // namespace

bool is_draining_mirror(const CopyClient& client, const std::string& host) {
  return host != client.get_local_host() && client.get_directory().is_draining(host);
}

std::vector<std::string> list_witness_candidates(const HostDirectory& directory,
                                                 const std::string& first_host,
                                                 const std::string& second_host) {
  std::vector<std::string> hosts;
  for (const auto* candidates : {&directory.get_partners(), &directory.get_rack_partners()}) {
    if (hosts.empty()) {
      std::ranges::copy_if(*candidates, std::back_inserter(hosts), [&](const std::string& host) {
        return host != first_host && host != second_host && !directory.is_draining(host);
      });
    }
  }
  return hosts;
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
    choose_witness(client, copies, reports);
  }
  return copies;
}

Future<> select_witness(const CopyClient& client, std::vector<proto::Copy>& copies) {
  const std::vector<std::string> candidates =
      list_witness_candidates(client.get_directory(), copies[0].host(), copies[1].host());
  std::set<std::string> hosts(candidates.begin(), candidates.end());
  const CopyReports reports =
      co_await client.probe_hosts(std::move(hosts), has_working_device, kProbeGracePeriod);
  choose_witness(client, copies, reports);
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
  BackgroundProbe avoided_probe(client);
  for (const std::string& host : selection.avoided_hosts) {
    if (hosts.erase(host) > 0) {
      avoided_probe.start_probe(host);
    }
  }
  CopyReports early_reports;
  CopyClient::Predicate record_reports = [&](const CopyReports& reports) {
    early_reports = reports;
    return is_sufficient(reports);
  };
  Future<CopyReports> probe =
      client.probe_hosts(std::move(hosts), std::move(record_reports), kProbeGracePeriod);
  // Writes are stalled, so a host that has failed earlier is better than the wait for a silent one.
  while (!probe.is_ready() && !selection.suspect_hosts.empty() &&
         selection.avoided_hosts != selection.suspect_hosts) {
    Future<> timer = client.get_loop().sleep_for(kProbeGracePeriod);
    co_await wait_for_any(probe, timer);
    CopyReports answers = early_reports;
    answers.insert(avoided_probe.get_answers().begin(), avoided_probe.get_answers().end());
    const std::vector<std::string> chosen = choose_hosts(client, selection, answers);
    const auto is_unsuitable = [&](const std::string& host) {
      return selection.suspect_hosts.contains(host) || is_draining_mirror(client, host);
    };
    if (!probe.is_ready() && !is_sufficient(early_reports) && chosen.size() == 2 &&
        std::ranges::none_of(chosen, is_unsuitable)) {
      co_return choose_copies(client, selection, answers);
    }
  }
  CopyReports reports = co_await probe;
  if (!selection.avoided_hosts.empty() && !is_sufficient(reports)) {
    co_await avoided_probe.complete_reports(selection, reports);
  }
  // A host of this rack stands in for the local device.
  const auto local = reports.find(client.get_local_host());
  if (const std::vector<std::string> chosen = choose_hosts(client, selection, reports);
      chosen.size() == 1 && chosen.front() != client.get_local_host() &&
      (local == reports.end() || local->second.body.is_device_failed())) {
    const std::vector<std::string>& rack_partners = client.get_directory().get_rack_partners();
    std::set<std::string> rack_hosts(rack_partners.begin(), rack_partners.end());
    std::erase_if(rack_hosts,
                  [&](const auto& host) { return selection.excluded_hosts.contains(host); });
    reports.merge(
        co_await client.probe_hosts(std::move(rack_hosts), has_working_device, kProbeGracePeriod));
  }
  std::vector<proto::Copy> copies = choose_copies(client, selection, reports);
  if (!copies.empty() && selection.retained_hosts.empty() && copies.back().witness_host().empty()) {
    co_await choose_rack_witness(client, copies);
  }
  co_return std::move(copies);
}

}  // namespace twinblk
