#include "manager/store/partner_selector.h"

#include <algorithm>
#include <set>
#include <span>
#include <string_view>

#include "base/checksum.h"
#include "base/types.h"

namespace twinblk {
namespace {

// The SplitMix64 finalizer. Unlike absl::Hash it is the same in every process.
std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

std::uint64_t hash_name(const std::string& name) {
  return mix_bits(compute_crc32c(std::as_bytes(std::span(name))));
}

// Moves the `count` lowest elements to the front, in order, and returns their end.
template <typename Elements>
auto sort_lowest(Elements& elements, std::size_t count) {
  const auto end = elements.begin() + static_cast<std::ptrdiff_t>(std::min(count, elements.size()));
  std::partial_sort(elements.begin(), end, elements.end());
  return end;
}

}  // namespace

void PartnerSelector::add_candidate(const std::string& host, const std::string& rack) {
  if (const auto entry = racks_by_host_.find(host);
      entry != racks_by_host_.end() && entry->second == rack) {
    return;
  }
  remove_candidate(host);
  std::vector<Candidate>& candidates = candidates_by_rack_[rack];
  candidates.push_back({hash_name(host), &racks_by_host_.emplace(host, rack).first->first});
  invalidate_selections(host, candidates.size() == 1);
}

void PartnerSelector::remove_candidate(const std::string& host) {
  const auto entry = racks_by_host_.find(host);
  if (entry == racks_by_host_.end()) {
    return;
  }
  std::vector<Candidate>& candidates = candidates_by_rack_.at(entry->second);
  std::erase_if(candidates, [&](const Candidate& candidate) { return *candidate.name == host; });
  const bool is_rack_empty = candidates.empty();
  if (is_rack_empty) {
    candidates_by_rack_.erase(entry->second);
  }
  invalidate_selections(host, is_rack_empty);
  racks_by_host_.erase(entry);
}

// One host's preferences take time in proportion to the fleet, and a change affects about
// kMaxPartnerCount hosts. Discarding all of them would be cubic while a fleet registers.
void PartnerSelector::invalidate_selections(const std::string& changed_host,
                                            bool has_rack_count_changed) {
  const std::uint64_t changed_hash = hash_name(changed_host);
  std::erase_if(cached_preferences_, [&](const auto& entry) {
    return has_rack_count_changed ||
           mix_bits(entry.second.host_hash + changed_hash) <= entry.second.max_relevant_score;
  });
  cached_partners_.clear();
  cached_rack_partners_.clear();
}

const std::vector<std::string>& PartnerSelector::select_partners(const std::string& host,
                                                                 const std::string& rack) {
  const auto [entry, is_new] = cached_partners_.try_emplace({host, rack});
  std::vector<std::string>& partners = entry->second;
  if (!is_new) {
    return partners;
  }
  std::set<std::string_view> partner_racks;
  for (const bool is_mutual_pass : {true, false}) {
    for (const std::string& candidate : get_preferences(host, rack)) {
      const std::string& candidate_rack = racks_by_host_.at(candidate);
      const bool is_mutual =
          std::ranges::count(get_preferences(candidate, candidate_rack), host) > 0;
      const bool is_needed = partners.size() < kMinPartnerCount ||
                             (partner_racks.size() == 1 && !partner_racks.contains(candidate_rack));
      if (is_mutual_pass ? is_mutual : !is_mutual && is_needed) {
        partners.push_back(candidate);
        partner_racks.insert(candidate_rack);
      }
    }
  }
  return partners;
}

const std::vector<std::string>& PartnerSelector::select_rack_partners(const std::string& host,
                                                                      const std::string& rack) {
  const auto [entry, is_new] = cached_rack_partners_.try_emplace({host, rack});
  const auto candidates = candidates_by_rack_.find(rack);
  if (is_new && candidates != candidates_by_rack_.end()) {
    const std::uint64_t host_hash = hash_name(host);
    std::vector<std::pair<std::uint64_t, std::string_view>> hosts;
    for (const Candidate& candidate : candidates->second) {
      if (*candidate.name != host) {
        hosts.emplace_back(mix_bits(host_hash + candidate.name_hash), *candidate.name);
      }
    }
    hosts.erase(sort_lowest(hosts, kMaxRackPartnerCount), hosts.end());
    for (const auto& [score, name] : hosts) {
      entry->second.emplace_back(name);
    }
  }
  return entry->second;
}

const std::vector<std::string>& PartnerSelector::get_preferences(const std::string& host,
                                                                 const std::string& rack) {
  const auto [entry, is_new] = cached_preferences_.try_emplace({host, rack});
  if (is_new) {
    entry->second = compute_preferences(host, rack);
  }
  return entry->second.hosts;
}

// Takes the lowest scores, but from one rack at most one host more than an even share, unless the
// other racks have too few. An exactly even share would make fewer pairs mutual.
PartnerSelector::Preferences PartnerSelector::compute_preferences(const std::string& host,
                                                                  const std::string& rack) const {
  const std::uint64_t host_hash = hash_name(host);
  const std::size_t rack_count = candidates_by_rack_.size() - candidates_by_rack_.count(rack);
  using ScoredHost = std::pair<std::uint64_t, std::string_view>;
  std::vector<ScoredHost> preferred;
  std::vector<ScoredHost> surplus;
  std::vector<ScoredHost> rack_hosts;
  for (const auto& [other_rack, candidates] : candidates_by_rack_) {
    if (other_rack == rack) {
      continue;
    }
    rack_hosts.clear();
    for (const Candidate& candidate : candidates) {
      rack_hosts.emplace_back(mix_bits(host_hash + candidate.name_hash), *candidate.name);
    }
    const auto share_end =
        sort_lowest(rack_hosts, divide_rounding_up(kMaxPartnerCount, rack_count) + 1);
    preferred.insert(preferred.end(), rack_hosts.begin(), share_end);
    if (preferred.size() < kMaxPartnerCount) {
      surplus.insert(surplus.end(), share_end, rack_hosts.end());
    }
  }
  Preferences preferences{.host_hash = host_hash};
  std::vector<std::string>& names = preferences.hosts;
  for (std::vector<ScoredHost>* hosts : {&preferred, &surplus}) {
    const auto end = sort_lowest(*hosts, kMaxPartnerCount - names.size());
    for (auto entry = hosts->begin(); entry != end; ++entry) {
      names.emplace_back(entry->second);
    }
  }
  preferences.max_relevant_score =
      preferred.size() >= kMaxPartnerCount ? preferred[kMaxPartnerCount - 1].first : UINT64_MAX;
  return preferences;
}

}  // namespace twinblk
