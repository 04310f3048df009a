#include "manager/partner_selector.h"

#include <algorithm>
#include <span>
#include <string_view>

#include "base/checksum.h"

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

struct RankedHost {
  std::size_t rank_in_rack = 0;
  std::uint64_t score = 0;
  std::string_view name;

  auto operator<=>(const RankedHost&) const = default;
};

}  // namespace

void PartnerSelector::add_candidate(const std::string& host, const std::string& rack) {
  const auto [entry, is_new] = candidates_.try_emplace(host);
  if (is_new || entry->second.rack != rack) {
    entry->second = {rack, hash_name(host)};
    cached_partners_.clear();
  }
}

void PartnerSelector::remove_candidate(const std::string& host) {
  if (candidates_.erase(host) > 0) {
    cached_partners_.clear();
  }
}

const std::vector<std::string>& PartnerSelector::select_partners(const std::string& host,
                                                                 const std::string& rack) {
  const auto [entry, is_new] = cached_partners_.try_emplace({host, rack});
  if (is_new) {
    entry->second = compute_partners(host, rack);
  }
  return entry->second;
}

// Takes the best host of every rack before the second best of any rack, and so on.
std::vector<std::string> PartnerSelector::compute_partners(const std::string& host,
                                                           const std::string& rack) const {
  const std::uint64_t host_hash = hash_name(host);
  std::map<std::string_view, std::vector<RankedHost>> hosts_by_rack;
  for (const auto& [name, candidate] : candidates_) {
    if (candidate.rack != rack && name != host) {
      hosts_by_rack[candidate.rack].push_back({0, mix_bits(host_hash + candidate.name_hash), name});
    }
  }
  std::vector<RankedHost> ranked_hosts;
  for (auto& [rack_name, hosts] : hosts_by_rack) {
    std::ranges::sort(hosts);
    for (std::size_t rank = 0; rank < std::min(hosts.size(), kMaxPartnerCount); ++rank) {
      ranked_hosts.push_back({rank, hosts[rank].score, hosts[rank].name});
    }
  }
  const std::size_t partner_count = std::min(ranked_hosts.size(), kMaxPartnerCount);
  std::ranges::partial_sort(ranked_hosts,
                            ranked_hosts.begin() + static_cast<std::ptrdiff_t>(partner_count));
  std::vector<std::string> partners;
  partners.reserve(partner_count);
  for (const RankedHost& partner : std::span(ranked_hosts).first(partner_count)) {
    partners.emplace_back(partner.name);
  }
  return partners;
}

}  // namespace twinblk
