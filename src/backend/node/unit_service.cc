#include "backend/node/unit_service.h"

#include <algorithm>

#include "backend/client/read_plan.h"
#include "base/probe.h"

namespace twinblk::stripe {
namespace {

constexpr Duration kGroupTimeout = std::chrono::seconds(2);
constexpr std::size_t kMaxListingCount = 1024;

bool is_storage_peer(const PeerIdentity& peer) { return peer.role == "storage"; }

// The capability covers only the request's volume.
Result<StripeId> decode_own_stripe_id(std::uint64_t volume_id, const proto::StripeId& message) {
  if (message.volume_id() != volume_id) {
    return make_error(ErrorCode::kPermissionDenied, "stripe_id={} is not of volume_id={}",
                      decode_stripe_id(message), volume_id);
  }
  return decode_stripe_id(message);
}

template <typename Request>
Result<UnitDescriptor> find_requested_unit(const DriveStore& store, const Request& request) {
  const Result<StripeId> stripe_id = decode_own_stripe_id(request.volume_id(), request.stripe_id());
  RETURN_IF_ERROR(stripe_id);
  const std::optional<UnitDescriptor> unit = store.find_unit(*stripe_id);
  if (!unit || unit->unit_index != request.unit_index()) {
    RETURN_IF_ERROR(store.get_failure());
    return make_error(ErrorCode::kNotFound, "drive_id={:016x} has no unit_index={} of stripe_id={}",
                      request.drive_id(), request.unit_index(), *stripe_id);
  }
  return *unit;
}

Status validate_writer(const PeerIdentity& peer, const proto::WriteUnitRequest& request) {
  RETURN_IF_ERROR(decode_own_stripe_id(request.volume_id(), request.stripe_id()));
  constexpr std::uint32_t kRepairClass = to_integer(SpaceClass::kRepair);
  if (is_storage_peer(peer) ? request.space_class() != kRepairClass
                            : request.space_class() >= kRepairClass ||
                                  request.stripe_id().epoch() != request.lease_epoch()) {
    return make_error(ErrorCode::kPermissionDenied,
                      "role={} may not write stripe_id={} with lease_epoch={} and space_class={}",
                      peer.role, decode_stripe_id(request.stripe_id()), request.lease_epoch(),
                      request.space_class());
  }
  return {};
}

Result<DeviceReads> plan_valid_reads(const proto::ReadUnitRequest& request,
                                     const UnitDescriptor& unit) {
  bool is_valid = request.first_pages_size() == request.page_counts_size();
  for (int index = 0; is_valid && index < request.first_pages_size(); ++index) {
    const BlockRange run{request.first_pages(index), request.page_counts(index)};
    is_valid = run.count > 0 && run.get_end() <= unit.unit_page_count;
  }
  DeviceReads reads = is_valid ? plan_device_reads(request) : DeviceReads();
  std::uint64_t page_count = 0;
  for (const BlockRange& read : reads) {
    page_count += read.count;
  }
  if (!is_valid || page_count > 2 * std::uint64_t{kMaxStripePageCount}) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the read's run_count={} with page_count={} does not fit unit_page_count={}",
                      request.first_pages_size(), page_count, unit.unit_page_count);
  }
  return reads;
}

template <typename Response>
void encode_load(qos::DeviceScheduler& scheduler, TimePoint arrival_time, Response& response) {
  scheduler.make_congestion(arrival_time).encode(response);
  response.set_slice_cost(static_cast<std::uint32_t>(scheduler.get_slice_cost()));
}

void add_entry(const UnitDescriptor& unit, proto::UnitListing& listing) {
  proto::UnitEntry& entry = *listing.add_units();
  encode_stripe_id(unit.stripe_id, *entry.mutable_stripe_id());
  entry.set_group_id(to_integer(unit.group_id));
  entry.set_unit_index(unit.unit_index);
  entry.set_stripe_page_count(unit.stripe_page_count);
  entry.set_unit_page_count(unit.unit_page_count);
  entry.set_is_damaged(unit.is_damaged);
}

Message<proto::UnitListing> make_listing(const std::vector<UnitDescriptor>& units) {
  Message<proto::UnitListing> response;
  for (const UnitDescriptor& unit : units) {
    add_entry(unit, response.body);
  }
  response.body.set_has_more(units.size() == kMaxListingCount);
  return response;
}

}  // namespace

template <typename Request, typename Response>
void UnitService::register_method(Reply<Response> (UnitService::*handler)(ServedDrive&,
                                                                          const PeerIdentity&,
                                                                          Message<Request>)) {
  context_.rpc_server.register_method<Request, Response>(
      {"host", "storage", "manager"},
      [this, handler](const PeerIdentity& peer, Message<Request> request) {
        const auto drive = drives_.find(DriveId{request.body.drive_id()});
        if (!is_serving_ || drive == drives_.end()) {
          return Reply<Response>::make_ready(make_error(
              ErrorCode::kUnavailable, "the server {} drive_id={:016x}",
              is_serving_ ? "does not have" : "does not yet serve", request.body.drive_id()));
        }
        return (this->*handler)(drive->second, peer, std::move(request));
      });
}

UnitService::UnitService(ServerContext& context, ServedDrives& drives)
    : context_(context), drives_(drives) {
  register_method(&UnitService::write_unit);
  register_method(&UnitService::read_unit);
  register_method(&UnitService::verify_unit);
  register_method(&UnitService::delete_units);
  register_method(&UnitService::list_volume_units);
  register_method(&UnitService::list_group_units);
}

// The caller may have newer groups, and then repeats the request.
Status UnitService::check_group_peer(const PeerIdentity& peer, GroupId group_id) {
  if (!is_storage_peer(peer)) {
    return {};
  }
  if (const proto::StripeGroup* group = context_.groups.find_group(group_id)) {
    for (const proto::GroupMember& member : group->members()) {
      const proto::Drive* drive = context_.groups.find_drive(DriveId{member.drive_id()});
      if (drive != nullptr && drive->node_name() == peer.name) {
        return {};
      }
    }
  }
  context_.groups.request_refresh();
  return make_error(ErrorCode::kPermissionDenied, "peer={} has no drive in group_id={:x}",
                    peer.name, to_integer(group_id));
}

Future<Status> UnitService::wait_for_group(GroupId group_id, std::uint64_t version) {
  const TimePoint deadline = context_.loop.get_time() + kGroupTimeout;
  do {
    const proto::StripeGroup* group = context_.groups.find_group(group_id);
    if (group != nullptr && group->kind() == proto::StripeGroup::UNITS &&
        group->version() >= version) {
      co_return Status();
    }
    context_.groups.request_refresh();
    co_await wait_at_most(context_.loop, kGroupTimeout / 8, context_.groups.wait_for_change());
  } while (context_.loop.get_time() < deadline);
  co_return make_error(ErrorCode::kUnavailable,
                       "the server does not know version={} of the unit group with group_id={:x}",
                       version, to_integer(group_id));
}

Status UnitService::check_write(const ServedDrive& drive,
                                const proto::WriteUnitRequest& request) const {
  const GroupId group_id{request.group_id()};
  const proto::StripeGroup* group = context_.groups.find_group(group_id);
  if (group == nullptr || group->kind() != proto::StripeGroup::UNITS || group->data_count() == 0) {
    return make_error(ErrorCode::kUnavailable, "group_id={:x} is unknown", request.group_id());
  }
  const std::uint64_t version = std::max(group->version(), drive.get_accepted_version(group_id));
  if (request.group_version() < version) {
    COUNT_PROBE("drive.write_refused_for_group_version");
    return make_error(ErrorCode::kConflict, "group_id={:x} has version={}, above group_version={}",
                      request.group_id(), version, request.group_version());
  }
  const auto is_target = [&request](const proto::GroupMember& member) {
    return member.drive_id() == request.drive_id() && member.unit_index() == request.unit_index() &&
           (member.state() == proto::GroupMember::IN_SYNC ||
            member.state() == proto::GroupMember::JOINING);
  };
  const std::uint64_t page_count =
      get_code(*group).get_unit_page_count(request.stripe_page_count());
  const std::uint64_t end_page =
      request.first_page() + static_cast<std::uint64_t>(request.checksums_size());
  if (std::ranges::none_of(group->members(), is_target) ||
      (request.has_more() ? end_page >= page_count : end_page != page_count)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "group_id={:x} at version={} gives drive_id={:016x} no unit_index={} with "
                      "end_page={} of stripe_page_count={}",
                      request.group_id(), version, request.drive_id(), request.unit_index(),
                      end_page, request.stripe_page_count());
  }
  return {};
}

UnitService::Reply<proto::WriteUnitResponse> UnitService::write_unit(
    ServedDrive& drive, const PeerIdentity& peer, Message<proto::WriteUnitRequest> request) {
  const TimePoint arrival_time = context_.loop.get_time();
  const proto::WriteUnitRequest& body = request.body;
  const GroupId group_id{body.group_id()};
  CO_RETURN_IF_ERROR(validate_writer(peer, body));
  // A member need not know the writer's newer version, so destage does not wait for the managers.
  if (!check_write(drive, body).is_ok()) {
    const Status status = co_await wait_for_group(group_id, body.group_version());
    CO_RETURN_IF_ERROR(status);
    CO_RETURN_IF_ERROR(check_write(drive, body));
  }
  CO_RETURN_IF_ERROR(check_group_peer(peer, group_id));
  const proto::StripeGroup& group = *context_.groups.find_group(group_id);
  const UnitDescriptor unit{decode_stripe_id(body.stripe_id()), group_id, body.unit_index(),
                            body.stripe_page_count(),
                            get_code(group).get_unit_page_count(body.stripe_page_count())};
  qos::DeviceScheduler& scheduler = drive.get_store().get_scheduler();
  qos::RequestTag tag = qos::RequestTag::decode(body);
  tag.slack = std::max(tag.slack, Duration::zero()) + qos::DeviceScheduler::kWriteDelay;
  const TimePoint deadline =
      scheduler.admit_request(count_paid_ios(get_total_size(request.payload)), tag);
  const bool is_part = body.has_more() || body.first_page() > 0;
  Future<Status> write =
      drive.write_unit(group, body.group_version(), unit, std::move(request.payload),
                       BlockChecksums(body.checksums().begin(), body.checksums().end()),
                       static_cast<SpaceClass>(body.space_class()), deadline,
                       is_part ? std::optional(body.first_page()) : std::nullopt);
  const Status status = co_await write;
  CO_RETURN_IF_ERROR(status);
  Message<proto::WriteUnitResponse> response;
  response.body.set_available_bytes(drive.get_store().get_available_bytes());
  encode_load(scheduler, arrival_time, response.body);
  co_return std::move(response);
}

UnitService::Reply<proto::ReadUnitResponse> UnitService::read_unit(
    ServedDrive& drive, const PeerIdentity& peer, Message<proto::ReadUnitRequest> request) {
  const TimePoint arrival_time = context_.loop.get_time();
  const proto::ReadUnitRequest& body = request.body;
  DeviceStore& store = drive.get_store();
  const Result<UnitDescriptor> unit = find_requested_unit(store, body);
  CO_RETURN_IF_ERROR(unit);
  CO_RETURN_IF_ERROR(check_group_peer(peer, unit->group_id));
  const Result<DeviceReads> ranges = plan_valid_reads(body, *unit);
  CO_RETURN_IF_ERROR(ranges);
  absl::InlinedVector<Future<Result<Buffer>>, 1> reads;
  for (const BlockRange& range : *ranges) {
    drive.record_host_read(peer.role == "host" ? range.get_size_bytes() : 0);
    const TimePoint deadline = store.get_scheduler().admit_request(
        count_paid_ios(range.get_size_bytes()), qos::RequestTag::decode(body));
    reads.push_back(store.read_pages(unit->stripe_id, static_cast<std::uint32_t>(range.first),
                                     static_cast<std::uint32_t>(range.count), deadline));
  }
  BufferList read_pages;
  for (std::size_t index = 0; index < reads.size(); ++index) {
    Result<Buffer> pages = co_await reads[index];
    if (pages.get_status().get_code() == ErrorCode::kIoError) {
      // This tells a bad sector (kCorruption) from a failed drive, and marks the unit for repair.
      const Result<BlockData> data = co_await store.read_unit(unit->stripe_id, arrival_time);
      CO_RETURN_IF_ERROR(data);
      pages = data->get_slice((*ranges)[index].first, (*ranges)[index].count).bytes;
    }
    CO_RETURN_IF_ERROR(pages);
    read_pages.push_back(*std::move(pages));
  }
  Message<proto::ReadUnitResponse> response{.payload =
                                                select_requested_pages(body, *ranges, read_pages)};
  encode_load(store.get_scheduler(), arrival_time, response.body);
  co_return std::move(response);
}

UnitService::Reply<proto::VerifyUnitResponse> UnitService::verify_unit(
    ServedDrive& drive, const PeerIdentity& peer, Message<proto::VerifyUnitRequest> request) {
  DeviceStore& store = drive.get_store();
  const Result<UnitDescriptor> unit = find_requested_unit(store, request.body);
  CO_RETURN_IF_ERROR(unit);
  CO_RETURN_IF_ERROR(check_group_peer(peer, unit->group_id));
  const TimePoint deadline = store.get_scheduler().admit_request(0, qos::RequestTag());
  Result<BlockData> data = co_await store.read_unit(unit->stripe_id, deadline);
  CO_RETURN_IF_ERROR(data);
  Message<proto::VerifyUnitResponse> response;
  if (request.body.returns_pages()) {
    response.body.mutable_checksums()->Add(data->checksums.begin(), data->checksums.end());
    response.payload.push_back(std::move(data->bytes));
  }
  co_return std::move(response);
}

UnitService::Reply<proto::EmptyResponse> UnitService::delete_units(
    ServedDrive& drive, const PeerIdentity& peer, Message<proto::DeleteUnitsRequest> request) {
  const proto::DeleteUnitsRequest& body = request.body;
  if (is_storage_peer(peer)) {
    co_return Status(ErrorCode::kPermissionDenied, "a storage server deletes only its own units");
  }
  std::vector<StripeId> stripe_ids;
  for (const proto::StripeId& message : body.stripe_ids()) {
    const Result<StripeId> stripe_id = decode_own_stripe_id(body.volume_id(), message);
    CO_RETURN_IF_ERROR(stripe_id);
    if (message.epoch() > body.lease_epoch()) {
      co_return make_error(ErrorCode::kFenced, "stripe_id={} is newer than lease_epoch={}",
                           *stripe_id, body.lease_epoch());
    }
    stripe_ids.push_back(*stripe_id);
  }
  for (const StripeId& stripe_id : stripe_ids) {
    drive.get_store().record_recent_deletion(stripe_id);
  }
  const Status status = co_await drive.get_store().delete_units(std::move(stripe_ids));
  CO_RETURN_IF_ERROR(status);
  co_return Message<proto::EmptyResponse>();
}

UnitService::Reply<proto::UnitListing> UnitService::list_volume_units(
    ServedDrive& drive, const PeerIdentity& peer, Message<proto::ListVolumeUnitsRequest> request) {
  if (is_storage_peer(peer)) {
    co_return Status(ErrorCode::kPermissionDenied, "a storage server lists only its own groups");
  }
  const StripeId volume_start{VolumeId{request.body.volume_id()}};
  std::vector<UnitDescriptor> units = drive.get_store().list_units(
      std::max(volume_start, decode_stripe_id(request.body.after())), kMaxListingCount);
  std::erase_if(units, [&volume_start](const UnitDescriptor& unit) {
    return unit.stripe_id.volume_id != volume_start.volume_id;
  });
  co_return make_listing(units);
}

UnitService::Reply<proto::UnitListing> UnitService::list_group_units(
    ServedDrive& drive, const PeerIdentity& peer, Message<proto::ListGroupUnitsRequest> request) {
  const GroupId group_id{request.body.group_id()};
  if (peer.role == "host") {
    co_return Status(ErrorCode::kPermissionDenied, "a host lists only its own volumes");
  }
  Status status = co_await wait_for_group(group_id, request.body.group_version());
  CO_RETURN_IF_ERROR(status);
  CO_RETURN_IF_ERROR(check_group_peer(peer, group_id));
  const proto::StripeGroup* group = context_.groups.find_group(group_id);
  if (group == nullptr) {
    co_return Status(ErrorCode::kUnavailable, "the group is no longer known");
  }
  status = co_await drive.persist_group(*group);
  CO_RETURN_IF_ERROR(status);
  co_await drive.wait_for_older_writes(group_id, request.body.group_version());
  co_return make_listing(drive.get_store().list_group_units(
      group_id, decode_stripe_id(request.body.after()), kMaxListingCount));
}

}  // namespace twinblk::stripe
