#pragma once

#include <set>
#include <string>
#include <vector>

#include "host/mirror/copy_client.h"
#include "proto/metadata.pb.h"

namespace twinblk {

struct CopySelection {
  // A host with a higher trim point is not chosen. It may have that from a part of the log that an
  // operator gave up, and would then claim that new records are destaged.
  Sequence destaged_sequence{};
  std::vector<std::string> retained_hosts;  // Copies that the fragment already has.
  std::set<std::string> preferred_hosts;    // Chosen before any other partner.
  std::set<std::string> avoided_hosts;      // Chosen only if no other host answers.
  // The avoided hosts that fail now. If there are some, the others are preferred to a silent host.
  std::set<std::string> suspect_hosts;
  // Draining hosts that already have a copy. They are no partners, but a last resort.
  std::set<std::string> fallback_hosts;
  std::set<std::string> excluded_hosts;  // select_copies() does not probe them.
};

// True if `host` is draining and not the lease holder, whose own copy stays as long as its lease.
bool is_draining_mirror(const CopyClient& client, const std::string& host);

// The hosts that could be the witness of a fragment with these copies.
std::vector<std::string> list_witness_candidates(const HostDirectory& directory,
                                                 const std::string& first_host,
                                                 const std::string& second_host);

// Returns two copies in different racks: the retained ones, then this host, then its partners with
// free space and the least load (of a random sample, if there are many). If that gives no two
// racks, it tries the hosts of its own rack too. Returns an empty list if not enough hosts answer.
Future<std::vector<proto::Copy>> select_copies(const CopyClient& client, CopySelection selection);
// Names a witness in `copies`, unless no candidate answers with a working device.
Future<> select_witness(const CopyClient& client, std::vector<proto::Copy>& copies);
// The same choice as select_copies() among the hosts of earlier reports.
std::vector<proto::Copy> choose_copies(const CopyClient& client, const CopySelection& selection,
                                       const CopyReports& reports);

}  // namespace twinblk
