#include "backend/node/repair/unit_rebuild.h"

#include "backend/client/unit_requests.h"
#include "backend/node/repair/row_repair.h"
#include "base/probe.h"
#include "base/task_set.h"
#include "qos/background_pacer.h"

namespace twinblk::stripe {
namespace {

using namespace std::chrono_literals;

// For a source whose server answers while its device hangs.
constexpr Duration kSourceTimeout = 30s;
constexpr Duration kHedgeDelay = 1s;

struct FetchedUnit {
  std::uint32_t unit_index = 0;
  BlockData data;
};

Future<Result<FetchedUnit>> fetch_unit(ServerContext& context, UnitDescriptor unit,
                                       UnitLocation source) {
  auto request = make_unit_request<proto::VerifyUnitRequest>(unit.stripe_id, source);
  request.set_returns_pages(true);
  auto call = limit_duration(
      context.loop, kSourceTimeout,
      call_drive<proto::VerifyUnitResponse>(context.rpc_client, context.groups, request,
                                            make_queued_call_options(Channel::kStreaming)));
  const Result<Message<proto::VerifyUnitResponse>> response = co_await call;
  CO_RETURN_IF_ERROR(response);
  const auto& checksums = response->body.checksums();
  BlockData data{concatenate_buffers(response->payload), {checksums.begin(), checksums.end()}};
  if (data.checksums.size() != unit.unit_page_count) {
    co_return make_error(ErrorCode::kCorruption, "drive_id={:016x} has page_count={}, expected {}",
                         to_integer(source.drive_id), data.checksums.size(), unit.unit_page_count);
  }
  CO_RETURN_IF_ERROR(data.verify_checksums());
  co_return FetchedUnit{source.unit_index, std::move(data)};
}

struct FetchProgress {
  std::vector<FetchedUnit> units;
  UnitMask requested_units = 0;  // Fetched or pending.
  Status error;
  Condition changed;
};

Future<> record_fetch(Future<Result<FetchedUnit>> fetch, UnitMask unit, FetchProgress& progress) {
  progress.requested_units |= unit;
  Result<FetchedUnit> fetched = co_await fetch;
  if (fetched.is_ok()) {
    progress.units.push_back(*std::move(fetched));
  } else {
    COUNT_PROBE("repair.source_rejected");
    progress.error = fetched.get_status();
    progress.requested_units &= ~unit;
  }
  progress.changed.notify_all();
}

// Returns `count` units with distinct indexes. It asks another source after each error, and after
// each kHedgeDelay without an answer.
Future<Result<std::vector<FetchedUnit>>> fetch_units(ServerContext& context, UnitDescriptor unit,
                                                     std::vector<UnitLocation> sources,
                                                     std::size_t count) {
  FetchProgress progress;
  progress.error = make_error(ErrorCode::kNotFound, "it has fewer than source_count={}", count);
  const std::vector<UnitLocation> all_sources = sources;
  TaskSet fetches;
  for (std::size_t hedge_count = 0; progress.units.size() < count;) {
    const auto requested_count = static_cast<std::size_t>(std::popcount(progress.requested_units));
    const auto source = std::ranges::find_if(sources, [&](const UnitLocation& location) {
      return (progress.requested_units >> location.unit_index & 1) == 0;
    });
    if (requested_count < count + hedge_count && source != sources.end()) {
      fetches.add_task(
          record_fetch(fetch_unit(context, unit, *source), 1U << source->unit_index, progress));
      sources.erase(source);
    } else if (requested_count < count) {
      co_return progress.error;
    } else {
      Future<> change = progress.changed.wait();
      Future<> timer = context.loop.sleep_for(kHedgeDelay);
      co_await wait_for_any(change, timer);
      if (!change.is_ready()) {
        ++hedge_count;
        // Retries must end, so that the caller can try its other sources. Those of a pending index
        // would take turns forever.
        for (const UnitLocation& location : all_sources) {
          if ((progress.requested_units >> location.unit_index & 1) == 0 &&
              std::cmp_less(hedge_count, kSourceTimeout / kHedgeDelay) &&
              std::ranges::count(sources, location.drive_id, &UnitLocation::drive_id) == 0) {
            sources.push_back(location);
          }
        }
      }
    }
  }
  progress.units.resize(count);
  co_return std::move(progress.units);
}

Future<Result<BlockData>> obtain_unit(ServerContext& context, DriveStore& drive,
                                      const RebuildRequest& request) {
  const auto charge_reads = [&](std::size_t read_count) {
    // The pacer's share allows for one read at the sources for each write.
    qos::BackgroundPacer& pacer = drive.get_background_pacer();
    pacer.charge_transfer(
        count_paid_ios(request.unit.unit_page_count * kBlockSize) * (read_count + 1) / 2,
        pacer.get_local_congestion());
  };
  if (request.decodes_by_rows) {
    charge_reads(request.sources.size());
    co_return co_await decode_unit_by_rows(context, request);
  }
  const auto is_trusted = [&context](const UnitLocation& source) {
    const proto::Drive* record = context.groups.find_drive(source.drive_id);
    return record != nullptr && !record->is_suspended();
  };
  // The sources of a copy, and those for decoding.
  std::array<std::vector<UnitLocation>, 2> source_lists;
  for (const UnitLocation& source : request.sources) {
    source_lists[source.unit_index == request.unit.unit_index ? 0 : 1].push_back(source);
  }
  if (std::ranges::none_of(source_lists[0], is_trusted)) {
    std::ranges::reverse(source_lists);
  }
  Result<std::vector<FetchedUnit>> units = Status(ErrorCode::kNotFound, "it has no source");
  for (std::vector<UnitLocation>& sources : source_lists) {
    if (!units.is_ok() && !sources.empty()) {
      std::vector<UnitLocation> untrusted;
      std::ranges::remove_copy_if(sources, std::back_inserter(untrusted), is_trusted);
      std::erase_if(sources, std::not_fn(is_trusted));
      sources.insert(sources.end(), untrusted.begin(), untrusted.end());
      const std::size_t count =
          sources[0].unit_index == request.unit.unit_index ? 1 : request.code.data_count;
      charge_reads(count);
      auto fetch = fetch_units(context, request.unit, sources, count);
      units = co_await fetch;
    }
  }
  CO_RETURN_IF_ERROR(units);
  if (units->front().unit_index == request.unit.unit_index) {
    COUNT_PROBE("repair.unit_copied");
    co_return std::move(units->front().data);
  }
  COUNT_PROBE("repair.unit_decoded");
  std::vector<SourceUnit> inputs;
  for (const FetchedUnit& unit : *units) {
    inputs.push_back({unit.unit_index, unit.data.bytes});
  }
  co_return BlockData::from_bytes(decode_unit(request.code, inputs, request.unit.unit_index));
}

// False if the group has changed during the rebuild, or this server's copy of it is old (B7).
bool is_own_unit(const ServerContext& context, const DriveStore& drive,
                 const UnitDescriptor& unit) {
  const Result<UnitGroup> group = load_unit_group(context.groups, unit.group_id);
  const UnitLocation* member = group.is_ok() ? group->find_member(drive.get_drive_id()) : nullptr;
  return member != nullptr && member->unit_index == unit.unit_index &&
         group->version >= drive.get_group_version(unit.group_id);
}

// A drive stores one unit of a stripe. One of another index is erased only for a verified unit.
Future<Status> erase_unit_of_other_index(DriveStore& drive, const RebuildRequest& request) {
  const std::optional<UnitDescriptor> stored = drive.find_unit(request.unit.stripe_id);
  if (!stored || stored->unit_index == request.unit.unit_index || request.decodes_by_rows) {
    return Future<Status>::make_ready();
  }
  COUNT_PROBE("repair.unit_of_other_index_replaced");
  return drive.delete_units({request.unit.stripe_id});
}

}  // namespace

Future<Status> rebuild_unit(ServerContext& context, DriveStore& drive, RebuildRequest request) {
  const StripeId id = request.unit.stripe_id;
  const qos::RequestTag tag = co_await drive.get_background_pacer().admit_transfer();
  Result<BlockData> data = co_await obtain_unit(context, drive, request);
  if (drive.was_recently_deleted(id)) {
    co_return Status();
  }
  CO_RETURN_IF_ERROR(data);
  if (!is_own_unit(context, drive, request.unit)) {
    co_return make_error(ErrorCode::kNotFound, "group_id={:x} no longer gives it unit_index={}",
                         request.unit.group_id, request.unit.unit_index);
  }
  const Status erasure = co_await erase_unit_of_other_index(drive, request);
  CO_RETURN_IF_ERROR(erasure);
  request.unit.is_damaged = request.decodes_by_rows;
  Future<Status> write = drive.write_unit(request.unit, {data->bytes}, data->checksums,
                                          SpaceClass::kRepair, context.loop.get_time() + tag.slack);
  Status status = co_await write;
  if (request.decodes_by_rows && status.get_code() == ErrorCode::kAlreadyExists) {
    status = co_await search_unit_pages(context, drive, request);
  }
  if (drive.was_recently_deleted(id)) {
    COUNT_PROBE("repair.deleted_during_rebuild");
    Future<Status> deletion = drive.delete_units({id});
    co_return co_await deletion;
  }
  if (!status.is_ok() || !request.verifies_result) {
    co_return status;
  }
  const Result<BlockData> stored =
      co_await drive.read_unit(id, context.loop.get_time() + tag.slack);
  co_return stored.get_status();
}

}  // namespace twinblk::stripe
