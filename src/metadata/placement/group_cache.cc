#include "metadata/placement/group_cache.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include "base/probe.h"
#include "metadata/placement/group_table.h"
#include "metadata/placement/space_estimate.h"
#include "proto/heartbeat.pb.h"

namespace twinblk::stripe {
namespace {

using namespace std::chrono_literals;
using Update = proto::GroupTableUpdate;

constexpr Duration kFetchTimeout = 1s;
constexpr Duration kPollInterval = 1s;
constexpr Duration kMinRefreshInterval = 50ms;
constexpr Duration kMaxRefreshInterval = 500ms;
// The number of copies grows with that of the drives, so these bound the managers' load.
constexpr Duration kRefreshDelayPerDrive = 200us;
constexpr Duration kSpaceDelayPerDrive = 4ms;
constexpr Duration kSlowReportInterval = 200ms;
constexpr Duration kFailureReportDelay = 3s;
constexpr Duration kPingTimeout = 2s;
constexpr Duration kMaxPingLatency = 200ms;
// TCP doubles its retransmission timeout, so a connection can stall for as long again as an outage
// has lasted, until a probe closes it.
constexpr Duration kMinRecoveryDelay = 1s;
constexpr Duration kMaxRecoveryDelay = 6s;
// A server that answers pings counts as failed once requests have been late for this long, without
// a longer gap than the other.
constexpr Duration kMaxLateDuration = 2s;
constexpr Duration kMaxLateGap = 400ms;
constexpr int kMaxPageCount = 1024;

class PolledGroupCache final : public GroupCache {
 public:
  PolledGroupCache(EventLoop& loop, RpcClient& rpc_client, ManagerClient& manager_client)
      : loop_(loop), rpc_client_(rpc_client), manager_client_(manager_client) {}

  Future<> read_current_groups() override {
    while (true) {
      const Status status = co_await current_read_.request_read();
      if (status.is_ok()) {
        break;
      }
      co_await loop_.sleep_for(2 * kMinRefreshInterval);
    }
    start_polling();
  }

  void request_refresh() override {
    is_refresh_requested_ = true;
    refresh_requested_.notify_all();
    start_polling();
  }

  void request_refresh_from(DriveId drive_id) override {
    if (find_drive(drive_id) == nullptr) {
      request_refresh();
    } else if (!server_fetch_.is_pending()) {
      server_fetch_ = fetch_from_server(get_endpoint(drive_id));
    }
  }

  Future<Status> read_groups_from(DriveId drive_id) override {
    const auto [read, is_new] = server_reads_.try_emplace(drive_id, [this, drive_id] {
      return fetch_update(get_endpoint(drive_id), /*is_linearizable=*/false, /*has_timeout=*/false);
    });
    return read->second.request_read();
  }

  Future<> wait_for_change() override { return changed_.wait(); }

  void report_slow_drive(DriveId drive_id) override {
    const TimePoint now = loop_.get_time();
    if (now < recovery_time_ || (ping_.is_pending() && now > ping_time_ + kMaxPingLatency)) {
      COUNT_PROBE("stripe_placement.slow_report_withheld");
      return;
    }
    (is_only_late(drive_id, now) ? late_drive_ids_ : slow_drive_ids_).insert(to_integer(drive_id));
    if (!slow_reports_.is_pending()) {
      slow_reports_ = send_slow_reports();
    }
  }

  void report_failed_request(DriveId drive_id) override {
    if (!failure_report_.is_pending() && is_in_service(drive_id)) {
      failure_report_ = send_failure_report(drive_id);
    }
  }

  void check_connectivity(DriveId drive_id) override {
    if (is_in_service(drive_id) && !ping_.is_pending()) {
      ping_ = ping_server(get_endpoint(drive_id));
    }
  }

  const proto::StripeGroup* find_group(GroupId group_id) const override {
    return table_.find_group(group_id);
  }
  const proto::Drive* find_drive(DriveId drive_id) const override {
    return table_.find_drive(drive_id);
  }
  // A drive can be deleted while a caller that read its id is suspended.
  Endpoint get_endpoint(DriveId drive_id) const override {
    const proto::Drive* drive = find_drive(drive_id);
    return drive != nullptr ? Endpoint{drive->node_name(), drive->address()} : Endpoint();
  }

  std::vector<DriveId> list_drives() const override {
    std::vector<DriveId> drive_ids;
    drive_ids.reserve(table_.get_drives().size());
    for (const auto& [drive_id, drive] : table_.get_drives()) {
      drive_ids.push_back(drive_id);
    }
    return drive_ids;
  }
  std::vector<GroupId> list_groups_of_drive(DriveId drive_id) const override {
    std::vector<GroupId> group_ids = table_.list_groups_of_drive(drive_id);
    std::erase_if(group_ids, [this](GroupId group_id) {
      return find_group(group_id)->state() == proto::StripeGroup::RETIRED;
    });
    return group_ids;
  }
  std::set<GroupId> list_closed_groups() const override { return table_.list_closed_groups(); }
  ErasureCode get_usual_code() const override { return table_.get_usual_code(); }
  const std::vector<GroupId>& list_writable_groups(ErasureCode code) const override {
    return table_.list_unit_groups(code);
  }
  // An unreported drive counts as empty. If it is not, it refuses the write.
  std::uint64_t get_available_bytes(DriveId drive_id) const override {
    const proto::Drive* drive = find_drive(drive_id);
    return space_.find_reported_bytes(drive_id).value_or(drive != nullptr ? drive->size_bytes()
                                                                          : 0);
  }
  ClusterSpace get_space() const override { return space_.get_space(); }
  void record_available_bytes(DriveId drive_id, std::uint64_t available_bytes) override {
    if (space_.record_observation(drive_id, available_bytes, loop_.get_time())) {
      changed_.notify_all();
    }
  }
  const GroupTable& get_table() const override { return table_; }
  void prefer_managers() override { prefers_managers_ = true; }

 private:
  struct LateDrive {
    TimePoint first_time;
    TimePoint last_time;
    TimePoint ping_time;
    Future<Result<Message<proto::EmptyResponse>>> ping;
  };

  // The ping shares its connection with the late requests, so it also finds a blocked path.
  bool is_only_late(DriveId drive_id, TimePoint now) {
    if (!loop_.get_cluster_version().allows(Release::kVersion2)) {
      return false;
    }
    std::erase_if(late_drives_,
                  [now](const auto& entry) { return now > entry.second.last_time + kMaxLateGap; });
    LateDrive& drive =
        late_drives_.try_emplace(drive_id, LateDrive{.first_time = now}).first->second;
    drive.last_time = now;
    const bool is_silent = drive.ping.is_pending()
                               ? now > drive.ping_time + kMaxPingLatency
                               : drive.ping.is_ready() && !drive.ping.get_value().is_ok();
    if (!drive.ping.is_pending()) {
      drive.ping_time = now;
      drive.ping = rpc_client_.call<proto::EmptyResponse>(
          get_endpoint(drive_id), proto::PingRequest(), {.timeout = kPingTimeout});
    }
    return !is_silent && now < drive.first_time + kMaxLateDuration;
  }

  std::int64_t count_drives() const { return std::ssize(table_.get_drives()); }

  bool is_in_service(DriveId drive_id) const {
    const proto::Drive* drive = find_drive(drive_id);
    return drive != nullptr && !drive->is_suspended();
  }

  // The managers suspend a dead server's drives during the delay, so no host reports those.
  Future<> send_failure_report(DriveId drive_id) {
    co_await loop_.sleep_for(kFailureReportDelay);
    if (is_in_service(drive_id)) {
      proto::ReportSlowDrivesRequest request;
      request.set_failed_drive_id(to_integer(drive_id));
      static_cast<void>(
          co_await manager_client_.call<proto::EmptyResponse>(request, kFetchTimeout));
    }
  }

  void start_polling() {
    if (!polling_.is_pending()) {
      polling_ = poll_managers();
    }
  }

  Future<> poll_managers() {
    while (true) {
      if (!is_refresh_requested_) {
        const bool is_starting = table_.get_groups().empty();
        co_await wait_at_most(loop_, is_starting ? kPollInterval / 4 : kPollInterval,
                              refresh_requested_.wait());
      }
      const bool was_requested = std::exchange(is_refresh_requested_, false);
      const std::uint64_t previous_version = table_.get_version();
      const Status status = co_await fetch_update(std::nullopt, was_requested);
      if (!status.is_ok() && count_drives() > 0) {
        COUNT_PROBE("stripe_placement.refresh_without_manager");
        const auto index = static_cast<std::int64_t>(loop_.generate_random() >> 1) % count_drives();
        co_await fetch_from_server(
            get_endpoint(std::next(table_.get_drives().begin(), index)->first));
      }
      const Duration interval = table_.get_version() != previous_version
                                    ? kMinRefreshInterval
                                    : std::clamp(kRefreshDelayPerDrive * count_drives(),
                                                 kMinRefreshInterval, kMaxRefreshInterval);
      co_await loop_.sleep_for(interval);
    }
  }

  Future<> fetch_from_server(Endpoint server) {
    static_cast<void>(co_await fetch_update(std::move(server), /*is_linearizable=*/false));
  }

  Future<Result<Update>> call_server(Endpoint server, proto::GetGroupTableRequest request,
                                     bool has_timeout) {
    const CallOptions options{.timeout = has_timeout ? kFetchTimeout : kPingTimeout,
                              .waits_while_peer_answers = !has_timeout};
    Result<Message<Update>> response = co_await rpc_client_.call<Update>(server, request, options);
    CO_RETURN_IF_ERROR(response);
    co_return std::move(response->body);
  }

  // Without `server` it asks a manager.
  Future<Status> fetch_update(std::optional<Endpoint> server, bool is_linearizable,
                              bool has_timeout = true) {
    proto::GetGroupTableRequest request;
    request.set_known_version(table_.get_version());
    request.set_is_linearizable(is_linearizable);
    request.set_includes_available_bytes(loop_.get_time() >= next_space_time_);
    Update update;
    for (int page_count = 0; page_count < kMaxPageCount; ++page_count) {
      Future<Result<Update>> call = server ? call_server(*server, request, has_timeout)
                                           : manager_client_.call<Update>(request, kFetchTimeout);
      const Result<Update> page = co_await call;
      CO_RETURN_IF_ERROR(page);
      // Another manager answered, or the table was rebuilt.
      if (page_count > 0 &&
          (page->header().version() < update.header().version() ||
           page->header().rebuild_version() != update.header().rebuild_version())) {
        break;
      }
      update.clear_header();
      update.MergeFrom(*page);
      if (page->page_version() == 0) {
        // That manager may reach no storage node.
        if (!server && !update.has_space() && space_.needs_report() && count_drives() > 0) {
          manager_client_.select_next_manager();
        }
        if (server && prefers_managers_ && update.header().version() > table_.get_version()) {
          Status status = co_await current_read_.request_read();
          if (status.is_ok()) {
            co_return status;
          }
        }
        co_return install_update(update);
      }
      request.set_page_version(page->page_version());
    }
    co_return make_error(ErrorCode::kUnavailable,
                         "the group table's pages are incomplete at page_version={}",
                         request.page_version());
  }

  Status install_update(const Update& update) {
    const std::uint64_t previous_version = table_.get_version();
    if (Status status = table_.apply_update(update); !status.is_ok()) {
      spdlog::error("ignoring an update of the group table: {}", status);
      return status;
    }
    const bool has_new_space = update.has_space() && install_space(update.space());
    if (has_new_space || table_.get_version() != previous_version) {
      changed_.notify_all();
    }
    // While no manager answers, only this tells an idle host that others fill the cluster (B8).
    // The order affects the share, and that of a Protobuf map differs between processes.
    for (const auto& [drive_id, available_bytes] : std::map<std::uint64_t, std::uint64_t>(
             update.own_available_bytes().begin(), update.own_available_bytes().end())) {
      record_available_bytes(DriveId{drive_id}, available_bytes);
    }
    return {};
  }

  // Returns true if the share changed.
  bool install_space(const proto::ClusterSpace& space) {
    if (space.drive_ids_size() > 0) {
      next_space_time_ = loop_.get_time() + kSpaceDelayPerDrive * count_drives();
    }
    return space_.apply_report(space, table_, loop_.get_time());
  }

  Future<> ping_server(Endpoint server) {
    ping_time_ = loop_.get_time();
    auto call = rpc_client_.call<proto::EmptyResponse>(
        server, proto::PingRequest(), {.timeout = kPingTimeout, .waits_while_peer_answers = true});
    co_await wait_for_any(call);
    const Duration latency = loop_.get_time() - ping_time_;
    if (latency > kMaxPingLatency) {
      // The pings of one outage add up.
      const Duration delay = std::max(recovery_time_ - ping_time_, kMinRecoveryDelay) + latency;
      recovery_time_ = loop_.get_time() + std::min(delay, kMaxRecoveryDelay);
    }
  }

  template <typename Request>
  Future<> send_report(std::set<std::uint64_t>& drive_ids) {
    if (!drive_ids.empty()) {
      Request request;
      request.mutable_drive_ids()->Add(drive_ids.begin(), drive_ids.end());
      drive_ids.clear();
      static_cast<void>(
          co_await manager_client_.call<proto::EmptyResponse>(request, kFetchTimeout));
    }
  }

  Future<> send_slow_reports() {
    while (!slow_drive_ids_.empty() || !late_drive_ids_.empty()) {
      co_await send_report<proto::ReportSlowDrivesRequest>(slow_drive_ids_);
      co_await send_report<proto::ReportLateDrivesRequest>(late_drive_ids_);
      co_await loop_.sleep_for(kSlowReportInterval);
    }
  }

  EventLoop& loop_;
  RpcClient& rpc_client_;
  ManagerClient& manager_client_;
  GroupTable table_;
  SpaceEstimate space_;
  TimePoint next_space_time_ = TimePoint::min();
  std::set<std::uint64_t> slow_drive_ids_;
  std::set<std::uint64_t> late_drive_ids_;
  std::map<DriveId, LateDrive> late_drives_;
  TimePoint ping_time_;
  TimePoint recovery_time_;
  bool is_refresh_requested_ = false;
  bool prefers_managers_ = false;
  Condition refresh_requested_;
  Condition changed_;
  CoalescedRead current_read_{[this] { return fetch_update(std::nullopt, true); }};
  std::map<DriveId, CoalescedRead> server_reads_;
  Future<> server_fetch_;
  Future<> ping_;
  Future<> slow_reports_;
  Future<> failure_report_;
  Future<> polling_;
};

}  // namespace

std::unique_ptr<GroupCache> create_group_directory(EventLoop& loop, RpcClient& rpc_client,
                                                   ManagerClient& manager_client) {
  return std::make_unique<PolledGroupCache>(loop, rpc_client, manager_client);
}

}  // namespace twinblk::stripe
