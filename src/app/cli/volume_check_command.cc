#include "app/cli/admin_session.h"
#include "app/cli/commands.h"

namespace twinblk {
namespace {

using admin::v1::CheckVolumeRequest;
using admin::v1::VolumeCheck;

Json convert_to_json(const VolumeCheck& check) {
  return {{"name", check.name()},
          {"is_consistent", check.is_consistent()},
          {"is_fully_redundant", check.is_fully_redundant()},
          {"commit_number", check.commit_number()},
          {"destaged_sequence", check.destaged_sequence()},
          {"commit_record_count", check.commit_record_count()},
          {"live_bytes", check.live_bytes()},
          {"stored_bytes", check.stored_bytes()},
          {"raw_bytes", check.raw_bytes()},
          {"stripe_count", check.stripe_count()},
          {"snapshot_count", check.snapshot_count()},
          {"reference_count", check.reference_count()},
          {"missing_unit_count", check.missing_unit_count()},
          {"damaged_unit_count", check.damaged_unit_count()},
          {"unreachable_unit_count", check.unreachable_unit_count()},
          {"lost_stripe_count", check.lost_stripe_count()},
          {"unavailable_stripe_count", check.unavailable_stripe_count()},
          {"lost_block_count", check.lost_block_count()},
          {"lost_map_page_count", check.lost_map_page_count()},
          {"inconsistency_count", check.inconsistency_count()},
          {"deletable_bytes", check.deletable_bytes()},
          {"pending_bytes", check.pending_bytes()},
          {"leaked_bytes", check.leaked_bytes()}};
}

Status check_volume(const Invocation& invocation, const CheckVolumeRequest& request) {
  const auto check = call_cluster<VolumeCheck>(invocation, request, "checking " + request.name());
  RETURN_IF_ERROR(check);
  Json value = convert_to_json(*check);
  std::string text = format_fields(value);
  value["problems"] = Json::array();
  for (const std::string& problem : check->problems()) {
    value["problems"].push_back(problem);
    text += fmt::format("- {}\n", problem);
  }
  RETURN_IF_ERROR(print_result(invocation, value, text));
  if (!check->is_consistent()) {
    return make_error(ErrorCode::kCorruption,
                      "volume {} is not consistent. If `twinblk status` lists missing drives, "
                      "return them and check again. Otherwise overwrite or discard the lost "
                      "blocks, or copy the others with `twinblk volume salvage`",
                      request.name());
  }
  return {};
}

}  // namespace

void add_volume_check_command(Command volume_group) {
  const auto [command, request] = add_request_command(
      volume_group,
      {"check", "Verify a volume's map, blocks and redundancy on the stripe backend",
       "volume check vm1", kCopyTimeout},
      check_volume);
  command.add_flag_callback("--skip-data", "Verify the map and the units, but not each block",
                            std::bind_front(&CheckVolumeRequest::set_skips_data, request, true));
}

}  // namespace twinblk
