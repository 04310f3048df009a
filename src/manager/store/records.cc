#include "manager/store/records.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>

namespace twinblk {
namespace {

constexpr std::size_t kMaxNameLength = 64;

bool is_name_character(char character) {
  return absl::ascii_isalnum(static_cast<unsigned char>(character)) || character == '.' ||
         character == '_' || character == '-';
}

}  // namespace

std::string make_name_key(std::string_view volume_name) {
  return fmt::format("{}{}", kNameKeyPrefix, volume_name);
}

std::string make_mark_key(std::string_view node_name, std::uint32_t shard_index) {
  return fmt::format("{}{}/{}", kMarkKeyPrefix, node_name, shard_index);
}

Status validate_name(std::string_view kind, std::string_view name) {
  if (name.empty() || name.size() > kMaxNameLength ||
      !absl::ascii_isalnum(static_cast<unsigned char>(name.front())) ||
      !std::ranges::all_of(name, is_name_character)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} name \"{}\" is invalid: use 1 to {} ASCII letters, digits, '.', '_' or "
                      "'-', starting with a letter or digit",
                      kind, absl::CHexEscape(std::string(name.substr(0, 2 * kMaxNameLength))),
                      kMaxNameLength);
  }
  return {};
}

std::string_view get_role_name(proto::NodeRole role) {
  switch (role) {
    case proto::NODE_ROLE_HOST:
      return "host";
    case proto::NODE_ROLE_STORAGE:
      return "storage";
    case proto::NODE_ROLE_MANAGER:
      return "manager";
    default:
      return "unknown";
  }
}

bool is_volume_id_allocated(const proto::ClusterRecord& cluster, std::uint64_t volume_id) {
  return volume_id >= cluster.first_volume_id() && volume_id < cluster.next_volume_id() &&
         std::ranges::none_of(
             cluster.skipped_ranges(),
             [volume_id](const auto& range) {
               return volume_id >= range.first_id() && volume_id < range.end_id();
             });
}

bool is_volume_id_ahead(const proto::ClusterRecord& cluster, std::uint64_t volume_id) {
  return cluster.next_volume_id() != 0 && volume_id >= cluster.next_volume_id() &&
         volume_id >> kVolumeCounterBits == cluster.next_volume_id() >> kVolumeCounterBits;
}

std::uint32_t get_shard_index(const proto::NodeRecord& host, const proto::VolumeRecord& volume) {
  return volume.shard_key() % static_cast<std::uint32_t>(host.shards_size());
}

const proto::ShardRecord& get_volume_shard(const proto::NodeRecord& host,
                                           const proto::VolumeRecord& volume) {
  return host.shards(static_cast<int>(get_shard_index(host, volume)));
}

Endpoint get_volume_endpoint(const proto::NodeRecord& host, const proto::VolumeRecord& volume) {
  return {host.name(), get_volume_shard(host, volume).address()};
}

bool is_fully_registered(const proto::NodeRecord& node) {
  return std::ranges::none_of(
      node.shards(), [](const proto::ShardRecord& shard) { return shard.address().empty(); });
}

}  // namespace twinblk
