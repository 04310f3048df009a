#include "host/mirror/host_directory.h"

namespace twinblk {

void HostDirectory::update_host(const proto::NodeRecord& record) {
  proto::NodeRecord& known = hosts_[record.name()];
  if (record.revision() >= known.revision()) {
    known = record;
  }
}

const proto::NodeRecord* HostDirectory::find_host(const std::string& name) const {
  const auto entry = hosts_.find(name);
  return entry == hosts_.end() ? nullptr : &entry->second;
}

const proto::ShardRecord* HostDirectory::find_shard(const std::string& name,
                                                    std::uint32_t shard_key) const {
  const proto::NodeRecord* host = find_host(name);
  if (host == nullptr || host->shards().empty()) {
    return nullptr;
  }
  const auto shard_index = shard_key % static_cast<std::uint32_t>(host->shards_size());
  return &host->shards(static_cast<int>(shard_index));
}

std::optional<Endpoint> HostDirectory::find_endpoint(const std::string& name,
                                                     std::uint32_t shard_key) const {
  const proto::ShardRecord* shard = find_shard(name, shard_key);
  if (shard == nullptr || shard->address().empty()) {
    return std::nullopt;
  }
  return Endpoint{name, shard->address()};
}

bool HostDirectory::is_draining(const std::string& name) const {
  const proto::NodeRecord* host = find_host(name);
  return host != nullptr && host->is_draining();
}

bool HostDirectory::are_in_different_racks(const std::string& first,
                                           const std::string& second) const {
  const proto::NodeRecord* first_host = find_host(first);
  const proto::NodeRecord* second_host = find_host(second);
  return first_host != nullptr && second_host != nullptr &&
         first_host->rack() != second_host->rack();
}

}  // namespace twinblk
