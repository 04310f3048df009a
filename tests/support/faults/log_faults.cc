// The part of FaultInjector that aims at the copies of a write log.

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <tuple>

#include "base/probe.h"
#include "host/log/format/batch_header.h"
#include "metadata/lease/lease_transitions.h"
#include "support/cluster/volume_records.h"
#include "support/faults/fault_injector.h"

namespace twinblk {

using namespace std::chrono_literals;

namespace {

using log_internal::EntryType;
using log_internal::LogEntry;

// The entries of all intact batch headers, including those of freed segments.
std::vector<LogEntry> list_log_entries(const SimulatedDevice& device) {
  std::vector<LogEntry> entries;
  for (const std::uint64_t page : device.get_written_blocks()) {
    const Buffer bytes = device.get_contents(page * kBlockSize, kBlockSize);
    const auto frame = decode_frame(bytes.get_bytes(), log_internal::FrameType::kBatchHeader);
    if (!frame.is_ok()) {
      continue;
    }
    const log_internal::SegmentIdentity segment{frame->header.format_id, frame->header.generation,
                                                0, device.get_size_bytes() / kBlockSize};
    if (const auto list = decode_batch_header(bytes.get_bytes(), segment, page); list.is_ok()) {
      entries.insert(entries.end(), list->entries.begin(), list->entries.end());
    }
  }
  return entries;
}

bool has_intact_data(const SimulatedDevice& device, const log_internal::RecordSlot& slot) {
  return slot.type == EntryType::kData &&
         log_internal::verify_digest(
             device.get_contents(slot.page * kBlockSize, slot.block_count * kBlockSize), slot);
}

// Corrupts the records that a commit mark covers and whose sequence is a multiple of `stride`.
void corrupt_committed_records(SimulatedDevice& device, std::uint64_t stride) {
  const std::vector<LogEntry> entries = list_log_entries(device);
  std::map<std::pair<VolumeId, Epoch>, Sequence> marks;
  for (const LogEntry& entry : entries) {
    if (entry.slot.type == EntryType::kCommitMark) {
      Sequence& mark = marks[{entry.key.volume_id, entry.key.epoch}];
      mark = std::max(mark, entry.key.sequence);
    }
  }
  for (const auto& [key, slot] : entries) {
    if (key.sequence <= marks[{key.volume_id, key.epoch}] &&
        to_integer(key.sequence) % stride == 0 && has_intact_data(device, slot)) {
      device.corrupt_bytes(slot.page * kBlockSize);
    }
  }
}

}  // namespace

// The volume's mirror or owner, `node`, is the only copy that a forced attach fences. It is lost
// when the fragment has been sealed.
Future<> FaultInjector::lose_host_after_seal(SimulatedNode& node) {
  VolumeWorkload& volume = choose_volume();
  const auto read_open_fragment = [&] {
    for (const proto::VolumeRecord& record : read_volume_records(cluster_)) {
      if (record.name() == volume.get_name() && find_open_fragment(record) != nullptr) {
        return *find_open_fragment(record);
      }
    }
    return proto::Fragment();
  };
  const proto::Fragment fragment = read_open_fragment();
  std::set<std::string> hosts = list_copy_hosts(fragment);
  if (hosts.erase(node.name) == 0 || volume.is_changing_attachment()) {
    co_await wipe_device(node);
    co_return;
  }
  const std::string peer = *hosts.begin();
  volume.start_burst();
  co_await loop_.sleep_for(random_.generate_duration(0s, 1ms));
  spdlog::info("fault: isolating {}", peer);
  cluster_.get_fabric().set_isolated(peer, true);
  Future<Status> attach = volume.is_changing_attachment()
                              ? Future<Status>::make_ready()
                              : volume.change_attachment(choose_node(NodeType::kHost).name, 5s);
  while (!attach.is_ready() && read_open_fragment().epoch() == fragment.epoch()) {
    co_await loop_.sleep_for(2ms);
  }
  COUNT_PROBE("fault.lose_host_after_seal");
  cluster_.wipe_node(node);
  spdlog::info("fault: reconnecting {}", peer);
  cluster_.get_fabric().set_isolated(peer, false);
  co_await restart_after_delay(node);
  std::ignore = co_await attach;
}

// The latency is below the stall timeout, so only the lag limit replaces this copy.
Future<> FaultInjector::delay_copy_steadily() {
  VolumeWorkload& volume = choose_volume();
  if (volume.get_attached_host().empty()) {
    co_return;
  }
  COUNT_PROBE("fault.delay_copy_steadily");
  SimulatedNode& node = random_.generate_bool(0.5) ? cluster_.get_node(volume.get_attached_host())
                                                   : choose_node(NodeType::kHost);
  SimulatedDeviceOptions& options = random_.choose_element(node.devices)->get_options();
  constexpr std::array kResources{"device", "link", "CPU"};
  const std::string_view resource = random_.choose_element(kResources);
  spdlog::info("fault: the {} of {} is slow for 4 s", resource, node.name);
  const auto set_slow = [&](bool is_slow) {
    if (resource == "device") {
      options.sync_latency = is_slow ? 40ms : 0ms;
    } else if (resource == "link") {
      cluster_.get_fabric().set_extra_latency(node.name, is_slow ? 20ms : 0ms);
    } else {
      cluster_.set_paused(node, is_slow);
    }
  };
  for (int burst_count = 0; burst_count < 40; ++burst_count) {
    set_slow(true);
    volume.start_burst();
    co_await loop_.sleep_for(50ms);
    set_slow(resource != "CPU");
    co_await loop_.sleep_for(50ms);
  }
  set_slow(false);
}

Future<> FaultInjector::run_unbounded_corruption() {
  while (is_injecting_) {
    co_await loop_.sleep_for(random_.generate_duration(1s, 8s));
    COUNT_PROBE("fault.corrupt_all_copies");
    const std::uint64_t stride = random_.generate_between(1, 8);
    spdlog::info("fault: corrupting committed records on all hosts with stride={}", stride);
    for (SimulatedNode* host : cluster_.list_nodes(NodeType::kHost)) {
      cluster_.crash_node(*host, CrashMode::kPowerLoss);
      for (const std::unique_ptr<SimulatedDevice>& device : host->devices) {
        corrupt_committed_records(*device, stride);
      }
      tasks_.add_task(restart_after_delay(*host));
    }
  }
}

}  // namespace twinblk
