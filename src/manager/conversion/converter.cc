#include "manager/conversion/converter.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "backend/conversion/freeze_record.h"
#include "backend/conversion/frozen_store.h"
#include "base/block_ranges.h"
#include "manager/images/parent_chain.h"
#include "manager/restore/metadata_completeness.h"
#include "metadata/generation.h"
#include "metadata/lease/lost_ranges.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;
using conversion::kChunkPlacementKey;
using conversion::kFreezeRecordKey;
using Record = proto::FreezeRecord;

constexpr Duration kRoundInterval = 200ms;
constexpr Duration kRoundTimeout = 30s;
constexpr Duration kPollTimeout = 2s;
constexpr std::size_t kMaxVolumesPerRound = 1024;
constexpr int kReplicaCount = 3;

std::map<std::pair<std::string, std::uint32_t>, int> index_sources(const Record& record) {
  std::map<std::pair<std::string, std::uint32_t>, int> indexes;
  for (int index = 0; index < record.sources_size(); ++index) {
    indexes[{record.sources(index).node_name(), record.sources(index).shard_index()}] = index;
  }
  return indexes;
}

std::vector<std::string_view> list_unconverted_names(const MetadataCache& cache) {
  std::vector<std::string_view> names;
  for (const auto& [volume_id, volume] : cache.get_volumes()) {
    if (volume.root_group_id() == 0 || volume.has_legacy_layer()) {
      names.push_back(volume.name());
    }
  }
  return names;
}

// The images and ancestors that a volume names, and that have no volume record.
std::set<std::uint64_t> list_unrecorded_parent_ids(const MetadataCache& cache) {
  std::set<std::uint64_t> ids;
  for (const auto& [volume_id, volume] : cache.get_volumes()) {
    if (volume.has_image()) {
      ids.insert(volume.image().id());
    }
    std::ranges::copy(list_ancestor_ids(cache, volume), std::inserter(ids, ids.end()));
  }
  std::erase_if(ids, [&cache](std::uint64_t id) { return cache.find_volume(id) != nullptr; });
  return ids;
}

// B7. Holders report their progress, and the removal of the layer, only once its root is anchored.
std::uint64_t count_converted_blocks(const proto::VolumeRecord& volume) {
  if (volume.root_commit_number() == 0) {
    return 0;
  }
  if (!volume.has_legacy_layer()) {
    return conversion::kAllBlocks;
  }
  const std::uint64_t alignment =
      volume.legacy_layer().stripe_exponents().empty() ? 1 : conversion::kImageRegionBlockCount;
  return std::max(volume.converted_block_count() / alignment * alignment,
                  volume.converted_object_block_count());
}

void add_converted_ranges(const proto::VolumeRecord& volume, proto::ConversionProgress& progress) {
  const proto::ConversionPass& pass = volume.conversion_pass();
  if (pass.end_block() == 0) {
    return;
  }
  for (const BlockRange& range :
       subtract_ranges({{0, pass.end_block()}}, decode_lost_ranges(pass.unreadable_ranges()))) {
    proto::ConversionProgress::ConvertedRange& converted = *progress.add_converted_ranges();
    converted.set_object_id(volume.id());
    converted.set_first_block(range.first);
    converted.set_block_count(range.count);
  }
}

void add_problem(RedundancyReport& report, RedundancyLevel level, std::string description) {
  report.level = std::max(report.level, level);
  report.problems.push_back(std::move(description));
}

}  // namespace

Converter::Converter(AdminServices& services)
    : services_(services), context_(services.context), task_(run_rounds()) {
  context_.converter = this;
}

Converter::~Converter() { context_.converter = nullptr; }

bool Converter::has_chunk_placement() const {
  return context_.volume_roots != nullptr &&
         context_.cache.get_entry_revision(kChunkPlacementKey) != 0;
}

Future<> Converter::run_rounds() {
  while (true) {
    co_await context_.loop.sleep_for(kRoundInterval);
    for (bool should_run = has_chunk_placement(); should_run;) {
      const Result<bool> result =
          co_await limit_duration(context_.loop, kRoundTimeout, run_round());
      round_error_ = result.get_status();
      should_run = result.is_ok() && *result;
    }
  }
}

Future<Result<bool>> Converter::run_round() {
  const auto has_chunks = [](const auto& entry) { return entry.second.remaining_bytes() > 0; };
  const std::uint64_t generation = context_.store.get_history().generation.generation();
  if (idle_generation_ == generation && std::ranges::none_of(inventories_, has_chunks) &&
      context_.cache.get_entry_revision(kFreezeRecordKey) == record_.revision()) {
    co_return false;
  }
  Status status = co_await load_records();
  CO_RETURN_IF_ERROR(status);
  std::vector<std::uint64_t> volume_ids;
  for (const auto& [volume_id, volume] : context_.cache.get_volumes()) {
    if (lacks_converted_root(volume) && volume_ids.size() < kMaxVolumesPerRound &&
        !awaits_image(context_.cache, volume)) {
      volume_ids.push_back(volume_id);
    }
  }
  co_await poll_inventories(volume_ids);
  if (!record_.is_finished()) {
    status = co_await record_inventories();
    CO_RETURN_IF_ERROR(status);
  }
  if (!record_.is_frozen()) {
    co_return false;
  }
  // A lift can return unconverted records after the end.
  const Result<bool> has_adopted =
      co_await adopt_legacy_objects(services_, record_, describe_objects(volume_ids));
  CO_RETURN_IF_ERROR(has_adopted);
  if (*has_adopted || !volume_ids.empty()) {
    co_return *has_adopted && !volume_ids.empty();
  }
  // A storage node can return with chunks after the end.
  co_await update_unlisted_ancestors();
  if (record_.is_finished()) {
    idle_generation_ = generation;
    co_return false;
  }
  status = co_await finish_if_converted();
  CO_RETURN_IF_ERROR(status);
  co_return false;
}

Future<> Converter::update_unlisted_ancestors() {
  if (context_.cache.get_entry_revision(kAbandonedObjectsKey) == 0 ||
      list_unrecorded_parent_ids(context_.cache) == unlisted_ancestor_ids_) {
    co_return;
  }
  Result<std::set<std::uint64_t>> ids = co_await find_unlisted_ancestors(context_);
  if (ids.is_ok()) {
    unlisted_ancestor_ids_ = *std::move(ids);
  }
}

FrozenObjects Converter::describe_objects(const std::vector<std::uint64_t>& volume_ids) const {
  FrozenObjects objects;
  for (int index = 0; std::cmp_less(index, volume_ids.size()); ++index) {
    FrozenObject& object = objects[volume_ids[static_cast<std::size_t>(index)]];
    for (const auto& [shard, inventory] : inventories_) {
      if (index < inventory.latest_versions_size()) {
        const proto::ChunkVersion& latest = inventory.latest_versions(index);
        object.latest_version =
            std::max(object.latest_version, {latest.epoch(), latest.batch_number()});
      }
      if (index < inventory.data_end_blocks_size()) {
        object.data_end_block = std::max(object.data_end_block, inventory.data_end_blocks(index));
      }
    }
  }
  return objects;
}

Future<Status> Converter::load_records() {
  CO_RETURN_IF_ERROR(context_.store.check_state());
  const Status status = co_await context_.cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  const MetadataCache& cache = context_.cache;
  if (cache.get_entry_revision(kFreezeRecordKey) != record_.revision()) {
    Result<Record> record = parse_record<Record>(cache.get_entry(kFreezeRecordKey));
    CO_RETURN_IF_ERROR(record);
    record_ = *std::move(record);
  }
  if (!record_.is_finished() && cache.get_entry_revision(kChunkPlacementKey) != map_revision_) {
    const KeyValue entry = cache.get_entry(kChunkPlacementKey);
    Result<proto::ChunkPlacement> map = conversion::parse_chunk_placement(entry.value.value_or(""));
    CO_RETURN_IF_ERROR(map);
    map_ = *std::move(map);
    map_revision_ = entry.revision;
  }
  if (record_.revision() != 0) {
    co_return Status();
  }
  // No group exists before this transaction, so no image of this version has a lower id.
  const auto cluster =
      parse_record<proto::ClusterRecord>(cache.get_entry(std::string(kClusterKey)));
  CO_RETURN_IF_ERROR(cluster);
  const bool is_restored =
      get_map_generation(map_.version()) != context_.store.get_history().generation.generation();
  Record record = conversion::create_freeze_record(map_, is_restored);
  record.set_end_object_id(cluster->next_volume_id());
  proto::ChunkPlacement map = map_;
  map.set_format_version(conversion::kFrozenPlacementVersion);
  co_return co_await store_records(std::move(record), &map);
}

Future<Status> Converter::store_records(Record record, const proto::ChunkPlacement* map) {
  Transaction transaction;
  add_conditional_write(transaction, kFreezeRecordKey, record);
  transaction.comparisons.push_back({kChunkPlacementKey, map_revision_});
  if (map != nullptr) {
    transaction.mutations.push_back({kChunkPlacementKey, map->SerializeAsString()});
  }
  const Result<Revision> revision = co_await context_.store.commit(std::move(transaction));
  CO_RETURN_IF_ERROR(revision);
  record_ = std::move(record);
  record_.set_revision(*revision);
  if (map != nullptr) {
    map_ = *map;
    map_revision_ = *revision;
  }
  co_return Status();
}

Future<> Converter::poll_inventories(std::vector<std::uint64_t> object_ids) {
  const auto source_indexes = index_sources(record_);
  std::map<Inventories::key_type, Future<Result<proto::FrozenInventory>>> calls;
  for (const proto::NodeRecord& node : context_.cache.list_storage_nodes()) {
    for (int index = 0; index < node.shards_size() && !node.is_removed(); ++index) {
      const Inventories::key_type shard{node.name(), index};
      proto::GetFrozenInventoryRequest request;
      request.mutable_object_ids()->Add(object_ids.begin(), object_ids.end());
      if (source_indexes.contains(shard)) {
        request.set_known_digest(record_.sources(source_indexes.at(shard)).inventory_digest());
      }
      calls[shard] = context_.call_shard<proto::FrozenInventory>(
          {node.name(), node.shards(index).address()}, std::move(request), kPollTimeout);
    }
  }
  Inventories inventories;
  for (auto& [shard, call] : calls) {
    Result<proto::FrozenInventory> inventory = co_await call;
    if (inventory.is_ok()) {
      inventories[shard] = *std::move(inventory);
    }
  }
  inventories_ = std::move(inventories);
}

Future<Status> Converter::record_inventories() {
  Record record = record_;
  auto source_indexes = index_sources(record);
  bool has_changed = false;
  for (const auto& [shard, inventory] : inventories_) {
    const auto [entry, is_new] = source_indexes.try_emplace(shard, record.sources_size());
    if (is_new) {
      Record::Source& source = *record.add_sources();
      source.set_node_name(shard.first);
      source.set_shard_index(shard.second);
    }
    if (is_new || record.sources(entry->second).inventory_digest() != inventory.digest()) {
      conversion::add_inventory(map_, entry->second, inventory, record);
      has_changed = true;
    }
  }
  std::set<std::string> removed_nodes;
  for (const proto::NodeRecord& node : context_.cache.list_storage_nodes()) {
    if (node.is_removed()) {
      removed_nodes.insert(node.name());
    }
  }
  has_changed |= conversion::give_up_listed_devices(map_, removed_nodes, record);
  if (!record.is_frozen() && list_awaited_nodes(record).empty()) {
    record.set_is_frozen(true);
    has_changed = true;
  }
  if (!has_changed) {
    co_return Status();
  }
  co_return co_await store_records(std::move(record), nullptr);
}

std::set<std::string> Converter::list_awaited_nodes(const Record& record) const {
  std::set<std::string> names = conversion::list_in_sync_nodes(map_);
  const bool needs_all_nodes = std::ranges::any_of(record.groups(), &Record::Group::is_unverified);
  const auto source_indexes = index_sources(record);
  for (const proto::NodeRecord& node : context_.cache.list_storage_nodes()) {
    bool has_reported = true;
    for (int index = 0; index < node.shards_size(); ++index) {
      has_reported &= source_indexes.contains({node.name(), index});
    }
    if (has_reported || node.is_removed()) {
      names.erase(node.name());
    } else if (needs_all_nodes) {
      names.insert(node.name());
    }
  }
  return names;
}

// If a released version made the latest restore, a lift returns only records without roots. Those
// need nothing of the stores once all of them show that no object has a chunk, and none was lost.
Status Converter::require_final_records() const {
  const auto has_lost_chunks = [](const Record::Group& group) {
    return group.first_intact_volume_id() != 0;
  };
  const auto is_empty = [this](const Record::Source& source) {
    const proto::NodeRecord* node = context_.cache.find_node(source.node_name());
    const auto inventory = inventories_.find({source.node_name(), source.shard_index()});
    return inventory != inventories_.end() ? inventory->second.remaining_object_count() == 0
                                           : node != nullptr && node->is_removed();
  };
  if (context_.cache.get_unreadable_keys().empty() &&
      get_map_generation(map_.version()) == context_.store.get_history().generation.generation() &&
      std::ranges::none_of(record_.groups(), has_lost_chunks) &&
      std::ranges::all_of(record_.sources(), is_empty)) {
    return {};
  }
  return require_complete_metadata(context_);
}

// The end lets the servers free their metadata.
Future<Status> Converter::finish_if_converted() {
  const auto has_objects = [](const auto& entry) {
    return entry.second.remaining_object_count() > 0;
  };
  if (!list_unconverted_names(context_.cache).empty() ||
      std::ranges::any_of(inventories_, has_objects) || !require_final_records().is_ok()) {
    co_return Status();
  }
  Record record = record_;
  record.clear_sources();
  record.clear_groups();
  record.set_is_finished(true);
  proto::ChunkPlacement map = map_;
  map.clear_shards();
  map.clear_groups();
  const Status status = co_await store_records(std::move(record), &map);
  CO_RETURN_IF_ERROR(status);
  spdlog::info("every volume and image is converted to stripes");
  co_return Status();
}

Result<Record> Converter::get_freeze_record() const {
  if (!record_.is_frozen()) {
    return make_error(ErrorCode::kUnavailable, "this manager knows of no frozen chunks");
  }
  Record record = conversion::make_reader_record(record_);
  for (Record::Source& source : *record.mutable_sources()) {
    const proto::NodeRecord* node = context_.cache.find_node(source.node_name());
    const bool is_known =
        node != nullptr && std::cmp_less(source.shard_index(), node->shards_size());
    source.set_is_removed(!is_known || node->is_removed());
    if (is_known) {
      source.set_address(node->shards(static_cast<int>(source.shard_index())).address());
    }
  }
  return record;
}

// An unreadable record may be that of a clone.
bool Converter::is_object_released(std::uint64_t object_id,
                                   const std::set<std::uint64_t>& parent_ids) const {
  const MetadataCache& cache = context_.cache;
  if (parent_ids.contains(object_id) || !cache.get_unreadable_keys().empty()) {
    return false;
  }
  // Any unlisted object may be the ancestor of a parent whose root was not read.
  return cache.is_volume_deleted(object_id) ||
         (std::ranges::includes(unlisted_ancestor_ids_, parent_ids) &&
          !unlisted_ancestor_ids_.contains(object_id) &&
          cache.get_entry_revision(kAbandonedObjectsKey) != 0 &&
          require_complete_metadata(context_).is_ok() &&
          !cache.get_image_table().may_contain_id(object_id));
}

Future<Result<proto::ConversionProgress>> Converter::get_progress(
    proto::GetConversionProgressRequest request) {
  const MetadataCache& cache = context_.cache;
  CO_RETURN_IF_ERROR(cache.check_freshness());
  if (!record_.is_frozen() || record_.map_id() != request.map_id() ||
      cache.get_entry_revision(kFreezeRecordKey) != record_.revision()) {
    co_return make_error(ErrorCode::kUnavailable, "this manager knows of no freeze of map_id={:x}",
                         request.map_id());
  }
  proto::ConversionProgress progress;
  progress.set_is_finished(record_.is_finished());
  bool has_deletion = false;
  std::optional<std::set<std::uint64_t>> parent_ids;
  for (const std::uint64_t object_id : request.object_ids()) {
    const proto::VolumeRecord* volume = cache.find_volume(object_id);
    if (volume == nullptr && !parent_ids) {
      parent_ids = list_unrecorded_parent_ids(cache);
    }
    const bool is_deleted = volume == nullptr && is_object_released(object_id, *parent_ids);
    has_deletion |= is_deleted;
    const std::uint64_t absent_count = is_deleted ? conversion::kAllBlocks : 0;
    progress.add_converted_block_counts(volume != nullptr ? count_converted_blocks(*volume)
                                                          : absent_count);
    if (volume != nullptr) {
      add_converted_ranges(*volume, progress);
    }
  }
  // As for a tombstone, a deletion must be one that no rollback of etcd has invented.
  if (has_deletion && context_.has_metadata_replicas) {
    const Status status = co_await context_.replicas.confirm_history();
    CO_RETURN_IF_ERROR(status);
  }
  co_return std::move(progress);
}

bool Converter::needs_node(const std::string& name) const {
  return has_chunk_placement() &&
         (!record_.is_frozen() ||
          std::ranges::any_of(record_.sources(), [&name](const Record::Source& source) {
            return source.node_name() == name && source.inventory_digest() != 0;
          }));
}

void Converter::add_replica_problems(RedundancyReport& report) const {
  std::set<std::uint32_t> serving_indexes;
  for (const auto& [shard, index] : index_sources(record_)) {
    if (inventories_.contains(shard) && inventories_.at(shard).digest() != 0) {
      serving_indexes.insert(static_cast<std::uint32_t>(index));
    }
  }
  std::ptrdiff_t min_count = kReplicaCount;
  const Record record = conversion::make_reader_record(record_);
  for (const Record::Group& group : record.groups()) {
    std::ptrdiff_t count = 0;
    for (const Record::Variant& variant : group.variants()) {
      count += std::ranges::count_if(variant.source_indexes(), [&](std::uint32_t index) {
        return variant.is_complete() && serving_indexes.contains(index);
      });
    }
    min_count = std::min(min_count, count);
  }
  if (min_count < kReplicaCount) {
    add_problem(
        report, min_count == 0 ? RedundancyLevel::kCritical : RedundancyLevel::kDegraded,
        fmt::format("some unconverted chunks have replica_count={} on the running storage "
                    "nodes; start the others with their original devices. Blocks that "
                    "release 0.1.0 wrote wait for that, or, if a node is lost, for `twinblk "
                    "node remove NAME --accept-rollback-risk`",
                    min_count));
  }
}

RedundancyReport Converter::describe_conversion() const {
  RedundancyReport report{.level = RedundancyLevel::kOk};
  if (!has_chunk_placement()) {
    return report;
  }
  const std::vector<std::string_view> names = list_unconverted_names(context_.cache);
  const std::string cause = round_error_.is_ok() ? "" : fmt::format(" ({})", round_error_);
  const auto lacks_root = [](const auto& entry) { return lacks_converted_root(entry.second); };
  if (record_.revision() == 0) {
    add_problem(report, RedundancyLevel::kCritical,
                "the state of the conversion to stripes is not loaded yet" + cause);
  } else if (!record_.is_frozen()) {
    add_problem(report, RedundancyLevel::kCritical,
                fmt::format("the conversion to stripes waits for storage nodes {}; start each with "
                            "this version or, if it is destroyed, run "
                            "`twinblk node remove NAME "
                            "--accept-rollback-risk`{}",
                            fmt::join(list_awaited_nodes(record_), ", "), cause));
  } else if (const auto count = std::ranges::count_if(context_.cache.get_volumes(), lacks_root)) {
    add_problem(report, RedundancyLevel::kCritical,
                fmt::format("the conversion to stripes has not given volume_count={} their roots "
                            "yet{}",
                            count, cause));
  } else if (!names.empty()) {
    add_replica_problems(report);
  }
  std::uint64_t remaining_bytes = 0;
  for (const auto& [shard, inventory] : inventories_) {
    remaining_bytes += inventory.remaining_bytes();
  }
  if (!record_.is_finished() || remaining_bytes > 0) {
    const Status status = record_.is_finished() ? Status() : require_final_records();
    const std::string detail =
        !names.empty()
            ? fmt::format(", such as {}", names[0])
            : (status.is_ok() ? "" : fmt::format("; it waits because {}", status.get_message()));
    report.warnings.push_back(fmt::format(
        "the conversion to stripes has chunk_bytes={} left to free and volume_count={} to copy{}",
        remaining_bytes, names.size(), detail));
  }
  return report;
}

}  // namespace twinblk
