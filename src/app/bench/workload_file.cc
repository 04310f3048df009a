#include <nlohmann/json.hpp>

#include "app/bench/benchmark.h"

namespace twinblk {
namespace {

using Json = nlohmann::json;

// Removes the field from `object`, so that unknown fields remain.
template <typename T>
void take_field(Json& object, const char* name, T& value) {
  value = object.value(name, value);
  object.erase(name);
}

Result<BenchmarkVolume> parse_volume(Json object, std::size_t index) {
  BenchmarkVolume volume{.name = fmt::format("export-{:02}", index)};
  SimpleWorkload& workload = volume.workload.emplace();
  take_field(object, "name", volume.name);
  take_field(object, "nbd_uri", volume.nbd_uri);
  take_field(object, "paid_iops", volume.paid_iops);
  take_field(object, "working_set_bytes", volume.working_set_bytes);
  take_field(object, "request_size_bytes", workload.request_size_bytes);
  take_field(object, "write_fraction", workload.write_fraction);
  take_field(object, "requests_per_second", workload.requests_per_second);
  take_field(object, "queue_depth", workload.queue_depth);
  take_field(object, "zipf_exponent", workload.zipf_exponent);
  take_field(object, "is_sequential", workload.is_sequential);
  if (!object.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "workload index={} has the unknown field {}",
                      index, object.begin().key());
  }
  if (volume.nbd_uri.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "workload index={} has no nbd_uri", index);
  }
  return volume;
}

}  // namespace

Result<std::vector<BenchmarkVolume>> parse_volume_workloads(std::istream& input) {
  std::vector<BenchmarkVolume> volumes;
  try {
    for (Json& object : Json::parse(input).get<std::vector<Json>>()) {
      Result<BenchmarkVolume> volume = parse_volume(std::move(object), volumes.size());
      RETURN_IF_ERROR(volume);
      volumes.push_back(*std::move(volume));
    }
  } catch (const Json::exception& error) {
    return make_error(ErrorCode::kInvalidArgument, "invalid workloads: {}", error.what());
  }
  if (volumes.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the array of workloads is empty");
  }
  return volumes;
}

}  // namespace twinblk
