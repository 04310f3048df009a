#include "backend/root/volume_claims.h"

#include "metadata/manager_client.h"
#include "proto/volume_claims.pb.h"

namespace twinblk::stripe {
namespace {

constexpr Duration kCallTimeout = std::chrono::seconds(1);

}  // namespace

void encode_range(DeletedRange range, proto::DeletedVolumeRange& message) {
  message.set_first_volume_id(range.first_id);
  message.set_last_volume_id(range.last_id);
}

std::vector<DeletedRange> decode_ranges(const DeletedRangeMessages& messages) {
  std::vector<DeletedRange> ranges;
  for (const proto::DeletedVolumeRange& message : messages) {
    ranges.push_back({message.first_volume_id(), message.last_volume_id()});
  }
  return ranges;
}

Future<std::vector<DeletedRange>> confirm_deletions(ServerContext& context,
                                                    std::vector<DeletedRange> ranges) {
  if (ranges.empty() || context.manager_client == nullptr) {
    co_return ranges;
  }
  proto::ConfirmDeletionsRequest request;
  for (const DeletedRange range : ranges) {
    encode_range(range, *request.add_ranges());
  }
  const auto response =
      co_await context.manager_client->call<proto::ConfirmDeletionsResponse>(request, kCallTimeout);
  co_return response.is_ok() ? decode_ranges(response->ranges()) : std::vector<DeletedRange>();
}

Future<Result<GroupId>> fetch_root_group_id(ServerContext& context, VolumeId volume_id) {
  if (context.manager_client == nullptr) {
    co_return GroupId{};
  }
  proto::GetRootGroupRequest request;
  request.set_volume_id(to_integer(volume_id));
  const auto response =
      co_await context.manager_client->call<proto::GetRootGroupResponse>(request, kCallTimeout);
  CO_RETURN_IF_ERROR(response);
  co_return GroupId{response->root_group_id()};
}

}  // namespace twinblk::stripe
