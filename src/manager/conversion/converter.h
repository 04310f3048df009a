#pragma once

// The managers' part of the conversion of released data; see docs/design/stripes.md.

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "manager/conversion/legacy_volumes.h"
#include "proto/conversion.pb.h"

namespace twinblk {

// Records the freeze, gives the old volumes and images their roots, and ends the conversion. It is
// idle in a cluster that never had chunks. Every manager runs one; they need no election.
class Converter {
 public:
  explicit Converter(AdminServices& services);
  Converter(const Converter&) = delete;
  Converter& operator=(const Converter&) = delete;
  ~Converter();

  Result<proto::FreezeRecord> get_freeze_record() const;
  Future<Result<proto::ConversionProgress>> get_progress(
      proto::GetConversionProgressRequest request);

  // As of the latest round. It has problems and warnings only while there is something to convert.
  RedundancyReport describe_conversion() const;
  // True if the storage node may hold chunks that are still read. Nothing rebuilds those.
  bool needs_node(const std::string& name) const;

 private:
  // By node name and shard index, of the shards that have answered.
  using Inventories = std::map<std::pair<std::string, std::uint32_t>, proto::FrozenInventory>;

  Future<> run_rounds();
  // Returns true if the next round should follow at once.
  Future<Result<bool>> run_round();
  Future<Status> load_records();
  Future<Status> store_records(proto::FreezeRecord record, const proto::ChunkPlacement* map);
  Future<> poll_inventories(std::vector<std::uint64_t> object_ids);
  Future<Status> record_inventories();
  Future<> update_unlisted_ancestors();
  FrozenObjects describe_objects(const std::vector<std::uint64_t>& volume_ids) const;
  // Fails if a record may still appear that needs the metadata of the frozen stores.
  Status require_final_records() const;
  Future<Status> finish_if_converted();
  // True if no record will ever need the chunks of the volume or image, which has no volume record.
  bool is_object_released(std::uint64_t object_id, const std::set<std::uint64_t>& parent_ids) const;
  std::set<std::string> list_awaited_nodes(const proto::FreezeRecord& record) const;
  void add_replica_problems(RedundancyReport& report) const;
  bool has_chunk_placement() const;

  AdminServices& services_;
  ManagerContext& context_;
  proto::ChunkPlacement map_;
  Revision map_revision_ = 0;
  proto::FreezeRecord record_;
  Inventories inventories_;
  std::set<std::uint64_t> unlisted_ancestor_ids_;  // See find_unlisted_ancestors().
  Status round_error_;
  // The generation in which a round has found nothing to adopt after the end of the conversion.
  std::optional<std::uint64_t> idle_generation_;
  Future<> task_;
};

}  // namespace twinblk
