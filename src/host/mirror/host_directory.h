#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/types.h"
#include "io/net/network.h"
#include "proto/metadata.pb.h"

namespace twinblk {

// What one shard knows about hosts, from the managers' replies.
class HostDirectory {
 public:
  // Keeps the record with the higher revision.
  void update_host(const proto::NodeRecord& record);
  void set_partners(std::vector<std::string> partners) { partners_ = std::move(partners); }
  void set_rack_partners(std::vector<std::string> hosts) { rack_partners_ = std::move(hosts); }

  const std::vector<std::string>& get_partners() const { return partners_; }
  // In this host's rack. They take a copy or the witness's role only if no partner can.
  const std::vector<std::string>& get_rack_partners() const { return rack_partners_; }
  const proto::NodeRecord* find_host(const std::string& name) const;
  // The shard of host `name` that the key selects.
  const proto::ShardRecord* find_shard(const std::string& name, std::uint32_t shard_key) const;
  // Of that shard, if it has registered.
  std::optional<Endpoint> find_endpoint(const std::string& name, std::uint32_t shard_key) const;
  bool is_draining(const std::string& name) const;
  // False if either host is unknown.
  bool are_in_different_racks(const std::string& first, const std::string& second) const;

 private:
  std::map<std::string, proto::NodeRecord> hosts_;
  std::vector<std::string> partners_;
  std::vector<std::string> rack_partners_;
};

}  // namespace twinblk
