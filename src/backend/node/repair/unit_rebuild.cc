#include "backend/node/repair/unit_rebuild.h"

#include <deque>

#include "backend/client/unit_requests.h"
#include "base/probe.h"
#include "qos/background_pacer.h"

namespace twinblk::stripe {
namespace {

using namespace std::chrono_literals;

// For a source whose server answers while its device hangs.
constexpr Duration kSourceTimeout = 30s;

struct FetchedUnit {
  std::uint32_t unit_index = 0;
  BlockData data;
};

Future<Result<FetchedUnit>> fetch_unit(ServerContext& context, UnitDescriptor unit,
                                       UnitHolder source) {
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
    co_return make_error(ErrorCode::kCorruption, "drive_id={:x} has page_count={}, expected {}",
                         to_integer(source.drive_id), data.checksums.size(), unit.unit_page_count);
  }
  CO_RETURN_IF_ERROR(data.verify_checksums());
  co_return FetchedUnit{source.unit_index, std::move(data)};
}

// Returns `count` units with distinct indexes. It asks another source only after an error.
Future<Result<std::vector<FetchedUnit>>> fetch_units(ServerContext& context, UnitDescriptor unit,
                                                     std::vector<UnitHolder> sources,
                                                     std::size_t count) {
  std::vector<FetchedUnit> units;
  std::deque<std::pair<UnitMask, Future<Result<FetchedUnit>>>> calls;
  UnitMask requested_units = 0;
  Status error = make_error(ErrorCode::kNotFound, "it has fewer than source_count={}", count);
  while (units.size() < count) {
    while (units.size() + calls.size() < count) {
      const auto source = std::ranges::find_if(sources, [&](const UnitHolder& holder) {
        return (requested_units >> holder.unit_index & 1) == 0;
      });
      if (source == sources.end()) {
        co_return error;
      }
      requested_units |= 1U << source->unit_index;
      calls.emplace_back(1U << source->unit_index, fetch_unit(context, unit, *source));
      sources.erase(source);
    }
    Result<FetchedUnit> fetched = co_await calls.front().second;
    if (fetched.is_ok()) {
      units.push_back(*std::move(fetched));
    } else {
      COUNT_PROBE("repair.source_rejected");
      error = fetched.get_status();
      requested_units &= ~calls.front().first;
    }
    calls.pop_front();
  }
  co_return std::move(units);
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
  std::vector<UnitHolder> direct_sources;
  std::vector<UnitHolder> other_sources;
  for (const UnitHolder& source : request.sources) {
    (source.unit_index == request.unit.unit_index ? direct_sources : other_sources)
        .push_back(source);
  }
  if (!direct_sources.empty()) {
    charge_reads(1);
    auto copy = fetch_units(context, request.unit, direct_sources, 1);
    Result<std::vector<FetchedUnit>> units = co_await copy;
    if (units.is_ok()) {
      COUNT_PROBE("repair.unit_copied");
      co_return std::move(units->front().data);
    }
  }
  charge_reads(request.code.data_count);
  auto fetch = fetch_units(context, request.unit, other_sources, request.code.data_count);
  const Result<std::vector<FetchedUnit>> units = co_await fetch;
  CO_RETURN_IF_ERROR(units);
  COUNT_PROBE("repair.unit_decoded");
  std::vector<SourceUnit> inputs;
  for (const FetchedUnit& unit : *units) {
    inputs.push_back({unit.unit_index, unit.data.bytes});
  }
  co_return BlockData::from_bytes(decode_unit(request.code, inputs, request.unit.unit_index));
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
  Future<Status> write = drive.write_unit(request.unit, {data->bytes}, data->checksums,
                                          SpaceClass::kRepair, context.loop.get_time() + tag.slack);
  const Status status = co_await write;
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
