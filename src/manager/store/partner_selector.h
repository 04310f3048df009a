#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace twinblk {

inline constexpr std::size_t kMaxPartnerCount = 16;
// A host with fewer mutual partners, or with all in one rack, also gets one-sided ones.
inline constexpr std::size_t kMinPartnerCount = 8;
inline constexpr std::size_t kMaxRackPartnerCount = 3;

// Chooses the hosts that may mirror a host's volumes. Each host prefers kMaxPartnerCount others, by
// rendezvous hashing with a score that is symmetric in the two hosts. Hosts that prefer each other
// are partners, which also bounds the number of hosts that mirror to one. The result depends only
// on the set of candidates, so all managers agree, and few pairs change when a host is added.
class PartnerSelector {
 public:
  // Adds a candidate or changes its rack.
  void add_candidate(const std::string& host, const std::string& rack);
  void remove_candidate(const std::string& host);

  // Returns up to kMaxPartnerCount candidates outside `rack`, spread over the other racks.
  // `host` need not be a candidate. The result is valid until the next call.
  const std::vector<std::string>& select_partners(const std::string& host, const std::string& rack);
  // The same for up to kMaxRackPartnerCount other candidates in `rack`.
  const std::vector<std::string>& select_rack_partners(const std::string& host,
                                                       const std::string& rack);

 private:
  using HostAndRack = std::pair<std::string, std::string>;

  struct Preferences {
    std::vector<std::string> hosts;
    std::uint64_t host_hash = 0;
    // Adding or removing a candidate with a higher score leaves `hosts` as they are.
    std::uint64_t max_relevant_score = 0;
  };
  struct Candidate {
    std::uint64_t name_hash = 0;
    const std::string* name = nullptr;  // A key of racks_by_host_.
  };

  void invalidate_selections(const std::string& changed_host, bool has_rack_count_changed);
  const std::vector<std::string>& get_preferences(const std::string& host, const std::string& rack);
  Preferences compute_preferences(const std::string& host, const std::string& rack) const;

  std::map<std::string, std::string> racks_by_host_;
  std::map<std::string, std::vector<Candidate>> candidates_by_rack_;
  std::map<HostAndRack, Preferences> cached_preferences_;
  std::map<HostAndRack, std::vector<std::string>> cached_partners_;
  std::map<HostAndRack, std::vector<std::string>> cached_rack_partners_;
};

}  // namespace twinblk
