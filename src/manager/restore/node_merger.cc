#include "manager/restore/node_merger.h"

#include <algorithm>
#include <utility>

#include "manager/nodes/device_history.h"
#include "metadata/lease/witness_host.h"

namespace twinblk {
namespace {

proto::HighWaterMarkRecord read_mark(const PlanValues& values, const std::string& key) {
  return find_record<proto::HighWaterMarkRecord>(values, key)
      .value_or(proto::HighWaterMarkRecord());
}

proto::FormerDevice describe_current_device(const PlanValues& values, const proto::NodeRecord& node,
                                            std::uint32_t shard_index) {
  const proto::ShardRecord& shard = node.shards(static_cast<int>(shard_index));
  proto::FormerDevice device;
  device.set_format_id(shard.format_id());
  device.set_device_generation(shard.device_generation());
  device.set_high_water_mark(
      read_mark(values, make_mark_key(node.name(), shard_index)).high_water_mark());
  return device;
}

bool is_same_device(const proto::FormerDevice& first, const proto::FormerDevice& second) {
  return first.format_id() == second.format_id() &&
         first.high_water_mark() >> kMarkCounterBits ==
             second.high_water_mark() >> kMarkCounterBits;
}

}  // namespace

void NodeMerger::copy_node(const proto::NodeRecord& node) {
  store_record(values_, make_node_key(node.name()), node);
  for (std::uint32_t index = 0; std::cmp_less(index, node.shards_size()); ++index) {
    const std::string key = make_mark_key(node.name(), index);
    store_record(values_, key, read_mark(former_, key));
  }
}

void NodeMerger::merge_nodes() {
  const auto former_generation = find_record<proto::GenerationRecord>(former_, kGenerationKey);
  for (const auto& former_node : list_records<proto::NodeRecord>(former_, kNodeKeyPrefix)) {
    const std::string key = make_node_key(former_node.name());
    auto node = find_record<proto::NodeRecord>(values_, key);
    // The refusal cleared command_id.
    if (node && node->command_id() != 0) {
      continue;
    }
    // A change of the layout needs a command, so the former record is the later one.
    if (!node || node->rack() != former_node.rack() ||
        node->shards_size() != former_node.shards_size()) {
      copy_node(former_node);
      continue;
    }
    // The lift of an earlier refusal must keep this command too.
    if (former_generation && former_generation->is_unverified()) {
      node->set_command_id(former_node.command_id());
    }
    node->set_is_draining(former_node.is_draining());
    // A node that runs may have received data since.
    node->set_is_removed(former_node.is_removed() &&
                         (node->is_removed() || !reports_.contains({node->name(), 0})));
    store_record(values_, key, *std::move(node));
  }
}

std::uint64_t NodeMerger::add_device(proto::NodeRecord& node, std::uint32_t shard_index,
                                     proto::FormerDevice device, std::uint64_t former_incarnation) {
  proto::ShardRecord& shard = *node.mutable_shards(static_cast<int>(shard_index));
  const proto::FormerDevice current = describe_current_device(values_, node, shard_index);
  if (current.format_id() != 0 && is_same_device(current, device)) {
    if (current.high_water_mark() < device.high_water_mark()) {
      const std::string key = make_mark_key(node.name(), shard_index);
      proto::HighWaterMarkRecord mark = read_mark(values_, key);
      mark.set_high_water_mark(device.high_water_mark());
      store_record(values_, key, std::move(mark));
      // I9: a process that started since must register against this mark.
      if (shard.incarnation() != former_incarnation &&
          reports_.contains({node.name(), shard_index})) {
        shard.clear_incarnation();
      }
    }
    return current.device_generation();
  }
  for (proto::FormerDevice& known : *shard.mutable_former_devices()) {
    if (is_same_device(known, device)) {
      known.set_high_water_mark(std::max(known.high_water_mark(), device.high_water_mark()));
      return known.device_generation();
    }
  }
  shard.set_max_device_generation(get_max_generation(shard) + 1);
  device.set_device_generation(shard.max_device_generation());
  *shard.add_former_devices() = std::move(device);
  return shard.max_device_generation();
}

std::uint64_t NodeMerger::translate_generation(const proto::VolumeRecord& volume,
                                               const proto::Copy& copy) {
  const std::string key = make_node_key(copy.host());
  const auto former_node = find_record<proto::NodeRecord>(former_, key);
  auto node = find_record<proto::NodeRecord>(values_, key);
  if (!former_node || !node || copy.device_generation() == 0) {
    return copy.device_generation();
  }
  proto::FormerDevice device =
      describe_current_device(former_, *former_node, get_shard_index(*former_node, volume));
  if (device.device_generation() != copy.device_generation()) {
    const auto& devices = get_volume_shard(*former_node, volume).former_devices();
    const auto known = std::ranges::find(devices, copy.device_generation(),
                                         &proto::FormerDevice::device_generation);
    // No device has format_id zero.
    device = known == devices.end() ? proto::FormerDevice() : *known;
  }
  const std::uint64_t generation = add_device(*node, get_shard_index(*node, volume), device,
                                              get_volume_shard(*former_node, volume).incarnation());
  store_record(values_, key, *std::move(node));
  return generation;
}

// The drain has shown that the witness's device has no commit mark of the volume.
void NodeMerger::release_drained_witness(proto::VolumeRecord& volume) const {
  const proto::Fragment* open = find_open_fragment(volume);
  const std::string witness = open != nullptr ? get_witness_host(*open) : "";
  const auto node = find_record<proto::NodeRecord>(values_, make_node_key(witness));
  const auto drain = values_.find(make_drained_host_key(witness));
  if (open != nullptr && node && node->is_draining() && drain != values_.end() &&
      drain->second == std::to_string(node->command_id()) &&
      is_witness_device(*open, get_volume_shard(*node, volume).device_generation())) {
    volume.mutable_fragments()->rbegin()->mutable_copies()->rbegin()->clear_witness_host();
  }
}

void NodeMerger::translate_copies(proto::VolumeRecord& volume) {
  const auto translate_copy = [&](proto::Copy& copy) {
    copy.set_device_generation(translate_generation(volume, copy));
    proto::Copy witness;
    witness.set_host(copy.witness_host());
    witness.set_device_generation(copy.witness_device_generation());
    copy.set_witness_device_generation(translate_generation(volume, witness));
  };
  for (proto::Fragment& fragment : *volume.mutable_fragments()) {
    std::ranges::for_each(*fragment.mutable_copies(), translate_copy);
    if (fragment.has_owner()) {
      translate_copy(*fragment.mutable_owner());
    }
    if (fragment.has_tail()) {
      std::ranges::for_each(*fragment.mutable_tail()->mutable_copies(), translate_copy);
    }
  }
}

}  // namespace twinblk
