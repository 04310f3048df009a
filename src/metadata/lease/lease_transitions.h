#pragma once

// The rules for changing a volume's attachment, lease and fragments. These functions perform no
// I/O: a manager applies one to the current record and commits the result with a compare-and-swap.

#include <functional>
#include <optional>
#include <set>
#include <string>

#include "base/status.h"
#include "base/types.h"
#include "proto/control.pb.h"
#include "proto/metadata.pb.h"

namespace twinblk {

// With more fragments, new writes wait until two are merged. The rest are for reads and for the
// writes that were in flight; a fragment without a record is removed by its seal.
inline constexpr int kMaxWritableFragmentCount = 128;
inline constexpr int kMaxFragmentCount = 2 * kMaxWritableFragmentCount;

// Returns a host's rack, or nothing for an unknown host.
using RackLookup = std::function<std::optional<std::string>(const std::string& host)>;

// Returns null if every fragment is sealed.
const proto::Fragment* find_open_fragment(const proto::VolumeRecord& record);

// Returns null if no fragment contains the sequence.
const proto::Fragment* find_fragment(const proto::VolumeRecord& record, Sequence sequence);

// The last sequence that precedes the open fragment, or that would precede a new one.
Sequence get_last_sealed_sequence(const proto::VolumeRecord& record);

// The end of a sealed fragment without its dropped records.
Sequence get_last_kept_sequence(const proto::Fragment& fragment);
// True if the fragment ends in records that one of its copies may never have had.
bool has_unresolved_tail(const proto::Fragment& fragment);
// True if the fragment has an unresolved tail that no second host has taken.
bool has_single_copy_tail(const proto::Fragment& fragment);
// True if, in addition, no read can have seen that tail.
bool has_pending_tail(const proto::VolumeRecord& record, const proto::Fragment& fragment);
// The two hosts that count for one record of the fragment.
const google::protobuf::RepeatedPtrField<proto::Copy>& get_record_copies(
    const proto::Fragment& fragment, Sequence sequence);

// These include the copies of a tail.
std::set<std::string> list_copy_hosts(const proto::Fragment& fragment);
bool has_copy_on_host(const proto::Fragment& fragment, const std::string& host);
bool has_copy_on_host(const proto::VolumeRecord& record, const std::string& host);

// The attached host, the lease holder, the owner of the open fragment, every copy, and both hosts
// of an open migration.
std::set<std::string> list_volume_hosts(const proto::VolumeRecord& record);

// Attaches the volume to `host`, or detaches it if `host` is empty, and ends any migration. The
// lease does not move: the hosts act on the new record themselves. See release_idle_lease().
void set_attachment(proto::VolumeRecord& record, const std::string& host);

// A detached volume without fragments needs no holder, and no other host could take the lease from
// a stopped one. Returns true if the record changed.
// On the stripe backend the holder keeps the lease to collect garbage, and then releases it.
bool release_idle_lease(proto::VolumeRecord& record);
// Ends such a collection, if `host` has the lease only for that. Returns true if the record
// changed.
bool release_collection_lease(proto::VolumeRecord& record, const std::string& host);

// For `node remove --accept-rollback-risk`: lets the other copies decide where the fragments on
// `host` end. Returns true if the record changed.
bool abandon_host(proto::VolumeRecord& record, const std::string& host);

// True if the request may be applied only when the lease holder does not answer a ping.
bool requires_silent_holder(const proto::VolumeRecord& record,
                            const proto::UpdateLeaseRequest& request);

// I9: a process that was replaced or is stopping cannot help to end a fragment. If the request
// opens a fragment on one, this removes its copies, so that it only seals. Returns true in that
// case.
bool remove_outdated_copies(proto::UpdateLeaseRequest& request, const proto::VolumeView& view);

// Fails with kConflict for an outdated expected_epoch and kFenced if the caller lost the lease.
// After a failure `record` is unspecified.
Status apply_lease_update(proto::VolumeRecord& record, const proto::UpdateLeaseRequest& request,
                          const RackLookup& find_rack);

}  // namespace twinblk
