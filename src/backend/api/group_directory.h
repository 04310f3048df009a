#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "backend/api/types.h"
#include "base/future.h"
#include "io/net/network.h"
#include "proto/stripe_placement.pb.h"

namespace twinblk::stripe {

inline ErasureCode get_code(const proto::StripeGroup& group) {
  return {group.data_count(), group.parity_count()};
}

// A member stores each of its groups, as a serialized proto::StripeGroup, in the DriveStore record
// with this key. The managers rebuild the table from those records.
inline constexpr std::string_view kGroupRecordPrefix = "group/";

inline std::string make_group_record_key(GroupId group_id) {
  return fmt::format("{}{:016x}", kGroupRecordPrefix, to_integer(group_id));
}

// The cluster's free space, as a manager last reported it (B8).
struct ClusterSpace {
  // The guest bytes that one host may have admitted and not yet destaged.
  std::uint64_t host_share_bytes = 0;
  double garbage_allowance = 0.5;  // See StorePolicy.
  bool is_exhausted = false;       // See StorePolicy.
};

// One thread's copy of the drives and groups. It keeps what it knows while no manager answers.
// Pointers into it are valid until the next suspension.
class GroupDirectory {
 public:
  virtual ~GroupDirectory() = default;

  // Completes when the copy is at least as new as every change that was committed before the
  // call. From the first call on, the copy also follows later changes.
  virtual Future<> read_current_groups() = 0;
  // Starts a rate-limited update from a manager or, if none answers, from a storage server.
  virtual void request_refresh() = 0;
  // Starts an update from the server of a drive that is known to have a newer group.
  virtual void request_refresh_from(DriveId drive_id) = 0;
  // The same, with a result. It waits for as long as that server answers pings.
  virtual Future<Status> read_groups_from(DriveId /*drive_id*/) {
    return Future<Status>::make_ready();
  }
  virtual Future<> wait_for_change() = 0;
  // States that an operation cannot proceed because the drive does not answer. Repeat it about
  // every 250 ms while that lasts; the managers then suspend the drive.
  virtual void report_slow_drive(DriveId /*drive_id*/) {}
  // States that a request to the drive has failed, so that `status` tests the link.
  virtual void report_failed_request(DriveId /*drive_id*/) {}
  // Pings the server of a drive that is expected to answer. If it does not, this process may be cut
  // off, so its reports are withheld until its connections have recovered.
  virtual void check_connectivity(DriveId /*drive_id*/) {}

  // These return null for an unknown id.
  virtual const proto::StripeGroup* find_group(GroupId group_id) const = 0;
  virtual const proto::Drive* find_drive(DriveId drive_id) const = 0;
  // Requires a known drive.
  virtual Endpoint get_endpoint(DriveId drive_id) const = 0;

  virtual std::vector<DriveId> list_drives() const = 0;
  virtual std::vector<GroupId> list_groups_of_drive(DriveId drive_id) const = 0;
  // The code that the managers chose for full stripes.
  virtual ErasureCode get_usual_code() const = 0;
  // The unit groups of `code` that accept new stripes.
  virtual const std::vector<GroupId>& list_writable_groups(ErasureCode code) const = 0;
  // The unit groups whose stripes must be rewritten elsewhere.
  virtual std::set<GroupId> list_closed_groups() const { return {}; }
  // DriveStatus.available_bytes, as a manager last reported it.
  virtual std::uint64_t get_available_bytes(DriveId drive_id) const = 0;
  virtual ClusterSpace get_space() const = 0;
  // Takes what a drive has just stated, so that the share falls without waiting for a manager (B8).
  virtual void record_available_bytes(DriveId /*drive_id*/, std::uint64_t /*available_bytes*/) {}
};

}  // namespace twinblk::stripe
