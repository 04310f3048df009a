#include "manager/status/volume_health.h"

#include <fmt/format.h>

#include <functional>
#include <vector>

#include "manager/status/manager_visibility.h"
#include "metadata/lease/migration_transitions.h"
#include "metadata/lease/root_lease_transitions.h"
#include "metadata/lease/witness_host.h"

namespace twinblk {
namespace {

// The symptom of any cause that has no report of its own.
bool has_stalled_request(const proto::VolumeReport& report) {
  constexpr std::uint64_t kStalledRequestAgeMs = 10'000;
  return report.activity().oldest_request_age_ms() >= kStalledRequestAgeMs &&
         !report.activity().slow_stage().empty() && report.throttle_reasons().empty();
}

class VolumeAssessor {
 public:
  VolumeAssessor(const MetadataCache& cache, const FleetSurvey& survey,
                 const proto::VolumeRecord& volume, Status visibility)
      : cache_(cache), survey_(survey), volume_(volume), visibility_(std::move(visibility)) {}

  std::set<ShardId> take_decisive_shards() { return std::move(decisive_shards_); }

  VolumeHealth assess_health() {
    find_holder_report();
    add_destination_guest_problem();
    if (!volume_.refusal().empty()) {
      health_.is_refused = true;
      add_problem(RedundancyLevel::kCritical, volume_.refusal());
    }
    for (const proto::Fragment& fragment : volume_.fragments()) {
      check_fragment(fragment);
    }
    check_lost_blocks();
    check_holder();
    check_witness();
    describe_open_migration();
    return std::move(health_);
  }

 private:
  void add_problem(RedundancyLevel level, std::string problem) {
    if (level > health_.level) {
      health_.level = level;
      health_.problem = std::move(problem);
    }
  }

  void check_lost_blocks() {
    const auto add_loss =
        std::bind_front(&VolumeAssessor::add_problem, this, RedundancyLevel::kCritical);
    if (!volume_.lost_ranges().empty() && !is_hidden(volume_)) {
      add_loss(
          fmt::format("range_count={} from offset_bytes={} on was unreadable on every copy "
                      "of the write log, and fails its reads until it is overwritten; "
                      "`twinblk volume salvage {}` lists the ranges",
                      volume_.lost_ranges_size(), volume_.lost_ranges(0).first_block() * kBlockSize,
                      volume_.name()));
    }
    if (const int count = volume_.conversion_pass().unreadable_ranges_size();
        count > 0 && volume_.has_legacy_layer()) {
      add_loss(fmt::format(
          "range_count={} of its unconverted blocks is unreadable; start the storage nodes "
          "with their original devices, or overwrite the blocks that `twinblk volume salvage` "
          "lists {}",
          count,
          is_hidden(volume_)
              ? "in each of its clones, flatten the clones and delete any image of it"
              : "and delete the earlier snapshots"));
    }
    constexpr std::string_view kAdvice = "; `twinblk volume salvage` of a clone lists them";
    if (!volume_.damaged_snapshot_names().empty()) {
      const std::string prefix = volume_.name() + "@";
      add_loss(fmt::format("snapshot {}{} has lost blocks until it is deleted{}", prefix,
                           fmt::join(volume_.damaged_snapshot_names(), ", " + prefix), kAdvice));
    }
    if (!volume_.damaged_image_names().empty()) {
      add_loss(fmt::format("its image {} has lost blocks until it is deleted{}",
                           fmt::join(volume_.damaged_image_names(), ", "), kAdvice));
    }
  }

  // Returns null if the host did not answer.
  const proto::HostReport* find_report(const std::string& host) const {
    const proto::NodeRecord* node = cache_.find_node(host);
    if (node == nullptr) {
      return nullptr;
    }
    const auto entry = survey_.find({host, get_shard_index(*node, volume_)});
    return entry != survey_.end() && entry->second.is_ok() ? &*entry->second : nullptr;
  }

  void find_holder_report() {
    const proto::HostReport* report = find_report(volume_.lease().host());
    if (report == nullptr || report->incarnation() != volume_.lease().incarnation()) {
      return;
    }
    for (const proto::VolumeReport& volume_report : report->volumes()) {
      if (volume_report.volume_id() == volume_.id()) {
        health_.has_holder_report = true;
        health_.holder_report = volume_report;
      }
    }
  }

  // A refused guest does not move the volume, so its host is not the lease holder.
  void add_destination_guest_problem() {
    if (const proto::HostReport* report = find_report(volume_.migration().destination())) {
      for (const proto::VolumeReport& volume_report : report->volumes()) {
        if (volume_report.volume_id() == volume_.id() && !volume_report.guest_problem().empty()) {
          health_.holder_report.set_guest_problem(volume_report.guest_problem());
        }
      }
    }
  }

  void describe_open_migration() {
    const proto::Migration& migration = volume_.migration();
    if (!is_migration_open(migration)) {
      return;
    }
    const bool is_on_source = volume_.attachment().host() == migration.source();
    const std::string& other_host = is_on_source ? migration.destination() : migration.source();
    const proto::HostReport* report = find_report(other_host);
    if (report == nullptr) {
      return;
    }
    for (const proto::VolumeReport& volume_report : report->volumes()) {
      if (volume_report.volume_id() == volume_.id()) {
        health_.migration_nbd_socket_path = volume_report.nbd_socket_path();
      }
    }
    // Reads never move a volume, and a forced attach would end that guest's export.
    if (!health_.problem.empty() && find_report(volume_.attachment().host()) == nullptr) {
      health_.problem +=
          fmt::format("; if the guest runs on {}, run `twinblk volume migrate {} --{}`", other_host,
                      volume_.name(), is_on_source ? "commit" : "abort");
    }
  }

  // Returns false if the copy cannot supply the fragment's records.
  bool check_copy(const proto::Fragment& fragment, const proto::Copy& copy) {
    const auto report_defect = [&](std::string_view defect) {
      add_problem(RedundancyLevel::kDegraded,
                  fmt::format("the copy on {} {}", copy.host(), defect));
    };
    const proto::HostReport* report = find_report(copy.host());
    if (report == nullptr || !report->device_error().empty()) {
      report_defect(report == nullptr ? "is unreachable" : "is on a failed cache device");
      return false;
    }
    const proto::ShardRecord& shard = get_volume_shard(*cache_.find_node(copy.host()), volume_);
    if (copy.device_generation() != 0 && copy.device_generation() != shard.device_generation()) {
      report_defect("is on a cache device that was replaced or rolled back");
      // The lease holder verifies a sealed fragment by its contents, so it may still be complete.
      return fragment.is_sealed();
    }
    // The holder's last inspection of a sealed fragment may precede the restart, so that fragment
    // counts as unverified until it is destaged or the holder has listed its copies again.
    if (report->incarnation() != shard.incarnation() ||
        report->incarnation() != copy.incarnation()) {
      const std::string& cause = health_.holder_report.problem();
      report_defect("is not verified since its host restarted" +
                    (cause.empty() ? "" : "; " + cause));
    }
    return true;
  }

  void check_fragment(const proto::Fragment& fragment) {
    std::vector<std::string> hosts;
    bool has_usable_copy = false;
    for (const proto::Copy& copy : fragment.copies()) {
      hosts.push_back(copy.host());
      has_usable_copy = check_copy(fragment, copy) || has_usable_copy;
    }
    // A holder without dirty data needs no copy: its fragments are trimmed, or about to be.
    const bool is_clean = health_.has_holder_report && health_.holder_report.is_serving() &&
                          health_.holder_report.dirty_bytes() == 0;
    if (has_usable_copy || is_clean) {
      return;
    }
    bool has_silent_host = false;
    for (const std::string& host : hosts) {
      const proto::NodeRecord* node = cache_.find_node(host);
      if (node != nullptr && find_report(host) == nullptr) {
        has_silent_host = true;
        decisive_shards_.insert({host, get_shard_index(*node, volume_)});
      }
    }
    if (has_silent_host && !visibility_.is_ok()) {
      health_.has_partial_view = true;
      if (health_.level != RedundancyLevel::kCritical) {
        health_.problem = fmt::format("the state of its copies on {} is unknown, because {}",
                                      fmt::join(hosts, " and "), visibility_);
      }
      return;
    }
    health_.is_refused = health_.is_refused || !health_.holder_report.is_serving();
    add_problem(RedundancyLevel::kCritical,
                fmt::format("acknowledged writes have no reachable copy on {}; restart one of "
                            "these hosts with its cache device, or use `twinblk volume salvage`",
                            fmt::join(hosts, " or ")));
  }

  void check_holder() {
    const std::string& holder = volume_.lease().host();
    const std::string& attached_host = volume_.attachment().host();
    const proto::VolumeReport& report = health_.holder_report;
    std::string problem;
    if (attached_host.empty() && volume_.fragments().empty()) {
      return;
    }
    if (!holder.empty() && find_report(holder) == nullptr) {
      problem = fmt::format("lease holder {} is unreachable", holder);
    } else if (!holder.empty() && !health_.has_holder_report) {
      problem = fmt::format("lease holder {} has not recovered the volume yet", holder);
    } else if (!report.problem().empty()) {
      problem = report.problem();
    } else if (report.single_copy_bytes() > 0) {
      problem = fmt::format("{} dirty bytes have one copy", report.single_copy_bytes());
    } else if (!attached_host.empty() && (attached_host != holder || !report.is_serving())) {
      problem = fmt::format("attached host {} does not serve I/O", attached_host);
    } else if (has_stalled_request(report)) {
      problem = fmt::format("a request has waited at stage={} for duration_s={}",
                            report.activity().slow_stage(),
                            report.activity().oldest_request_age_ms() / 1000);
    } else {
      return;
    }
    add_problem(RedundancyLevel::kDegraded, std::move(problem));
  }

  void check_witness() {
    const proto::Fragment* open = find_open_fragment(volume_);
    const proto::NodeRecord* node =
        open != nullptr ? cache_.find_node(get_witness_host(*open)) : nullptr;
    if (node != nullptr &&
        !is_witness_device(*open, get_volume_shard(*node, volume_).device_generation())) {
      add_problem(RedundancyLevel::kDegraded,
                  fmt::format("its witness {} has a cache device that was replaced or rolled back",
                              node->name()));
    }
  }

  const MetadataCache& cache_;
  const FleetSurvey& survey_;
  const proto::VolumeRecord& volume_;
  Status visibility_;
  VolumeHealth health_;
  std::set<ShardId> decisive_shards_;
};

}  // namespace

std::set<ShardId> list_decisive_shards(const MetadataCache& cache, const FleetSurvey& survey,
                                       const proto::VolumeRecord& volume) {
  VolumeAssessor assessor(cache, survey, volume, Status());
  assessor.assess_health();
  return assessor.take_decisive_shards();
}

VolumeHealth assess_volume(const MetadataCache& cache, const FleetSurvey& survey,
                           const proto::VolumeRecord& volume, const Status& visibility) {
  return VolumeAssessor(cache, survey, volume, visibility).assess_health();
}

Future<VolumeHealth> check_volume_health(ManagerContext& context, proto::VolumeRecord volume,
                                         bool probes_all_silent_hosts) {
  const FleetSurvey survey =
      co_await survey_shards(context, list_volume_shards(context.cache, volume), volume.id());
  std::set<ShardId> other_shards =
      probes_all_silent_hosts ? list_silent_shards(survey) : std::set<ShardId>();
  const Status visibility = co_await verify_visibility(
      context, list_decisive_shards(context.cache, survey, volume), std::move(other_shards));
  VolumeHealth health = assess_volume(context.cache, survey, volume, visibility);
  health.has_partial_view |= !visibility.is_ok();
  co_return std::move(health);
}

}  // namespace twinblk
