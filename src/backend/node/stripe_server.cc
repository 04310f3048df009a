#include "backend/node/stripe_server.h"

#include <spdlog/spdlog.h>

#include "backend/node/common/cluster_member.h"
#include "backend/node/conversion/device_freeze.h"
#include "backend/node/conversion/frozen_chunk_service.h"
#include "backend/node/drive_positions.h"
#include "backend/node/repair/repair_service.h"
#include "backend/node/scrub.h"
#include "backend/node/space_service.h"
#include "backend/node/stored_generation.h"
#include "backend/node/sweep/map_audit.h"
#include "backend/node/sweep/sweep_service.h"
#include "backend/node/unit_service.h"
#include "backend/root/root_service.h"
#include "metadata/placement/directory_service.h"
#include "proto/node_events.pb.h"

namespace twinblk::stripe {
namespace {

// A drive's last unit of a group may be erased without a change of the groups.
constexpr Duration kGroupCheckInterval = std::chrono::seconds(5);
constexpr Duration kStopAnnouncementTimeout = std::chrono::seconds(1);

class RunningServer final : public StripeServer {
 public:
  RunningServer(EventLoop& loop, Network& network, StripeServerOptions options)
      : options_(std::move(options)),
        positions_(loop, drives_),
        member_(loop, network, options_.shard, options_.requires_capabilities, positions_,
                [this] { return describe_drives(); }),
        groups_(
            create_group_directory(loop, member_.get_rpc_client(), member_.get_manager_client())),
        context_{loop, member_.get_rpc_client(),     member_.get_rpc_server(), *groups_,
                 {},   &member_.get_manager_client()},
        units_(context_, drives_) {}
  ~RunningServer() override { stop_serving(); }

  Future<Status> open_drives(std::vector<Device*> devices);
  void start_serving(std::unique_ptr<Listener> listener);

  proto::StripeServerStatus create_status() override;
  DriveStore* find_drive(DriveId drive_id) override {
    return context_.drives.contains(drive_id) ? context_.drives.at(drive_id) : nullptr;
  }
  Future<Status> wait_for_rejection() override { return member_.wait_for_rejection(); }
  Future<> announce_stop() override;
  Future<Status> add_drive(Device& device, DriveLocation location) override;
  void set_configured_paths(std::set<std::string> paths) override {
    configured_paths_ = std::move(paths);
  }

 private:
  proto::DeviceOrigin describe_drives() const;
  bool is_configured(const std::string& path) const {
    return !configured_paths_ || configured_paths_->contains(path);
  }
  Result<Message<proto::StripeServerStatus>> report_status(
      const proto::GetStripeServerStatusRequest& request);
  Future<> join_cluster();
  void start_services();
  void start_drive_tasks(ServedDrive& drive);
  Future<> follow_groups(ServedDrive& drive);
  Future<> stop_after_rejection();
  void stop_serving();

  StripeServerOptions options_;
  ServedDrives drives_;
  std::map<DriveId, DriveLocation> locations_;
  std::map<std::string, DriveId> drives_by_path_;            // The latest added one.
  std::optional<std::set<std::string>> configured_paths_;    // After a reload.
  std::vector<std::pair<std::string, Status>> load_errors_;  // With the path.
  DrivePositions positions_;
  storage::ClusterMember member_;
  std::unique_ptr<GroupCache> groups_;
  ServerContext context_;
  UnitService units_;
  conversion::FrozenChunkService frozen_chunks_{context_};
  std::unique_ptr<ExclusionChecker> sweep_;
  std::vector<std::unique_ptr<ServerService>> services_;
  TaskSet tasks_;
  Future<> rejection_;
};

Future<Status> RunningServer::open_drives(std::vector<Device*> devices) {
  std::vector<Future<Result<std::unique_ptr<DeviceStore>>>> openings;
  openings.reserve(devices.size());
  for (Device* device : devices) {
    openings.push_back(conversion::open_or_freeze_store(context_.loop, *device));
  }
  options_.locations.resize(devices.size());
  for (std::size_t index = 0; index < openings.size(); ++index) {
    Result<std::unique_ptr<DeviceStore>> store = co_await openings[index];
    if (!store.is_ok()) {
      spdlog::error("a drive cannot serve: {}", store.get_status());
      load_errors_.emplace_back(options_.locations[index].path, store.get_status());
      continue;
    }
    const DriveId drive_id = (*store)->get_drive_id();
    if (!context_.drives.try_emplace(drive_id, store->get()).second) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "two devices have drive_id={:016x}; remove the copy",
                           to_integer(drive_id));
    }
    spdlog::info("loaded drive_id={:016x} with unit_count={} from path={}", to_integer(drive_id),
                 (*store)->get_index().get_unit_count(), options_.locations[index].path);
    drives_.try_emplace(drive_id, *std::move(store));
    locations_[drive_id] = options_.locations[index];
    co_await frozen_chunks_.add_drive(drives_.at(drive_id).get_store());
  }
  co_return Status();
}

proto::DeviceOrigin RunningServer::describe_drives() const {
  proto::DeviceOrigin origin;
  origin.set_format_id(drives_.empty() ? 0 : to_integer(drives_.begin()->first));
  origin.set_map_id(frozen_chunks_.get_map_id());
  for (const auto& [drive_id, drive] : drives_) {
    add_stored_maximums(drive.get_store(), origin);
  }
  return origin;
}

void RunningServer::start_serving(std::unique_ptr<Listener> listener) {
  using Reply = Result<Message<proto::StripeServerStatus>>;
  context_.rpc_server
      .register_method<proto::GetStripeServerStatusRequest, proto::StripeServerStatus>(
          {"manager"}, [this](const PeerIdentity&, const auto& request) {
            return Future<Reply>::make_ready(report_status(request.body));
          });
  register_space_method(context_, drives_);
  member_.start_serving(std::move(listener));
  tasks_.add_task(join_cluster());
  rejection_ = stop_after_rejection();
}

Result<Message<proto::StripeServerStatus>> RunningServer::report_status(
    const proto::GetStripeServerStatusRequest& request) {
  // A manager takes kUnavailable for a fault of its own link while the server answers pings.
  if (const Status status = member_.accept_poll(); !status.is_ok()) {
    return make_error(ErrorCode::kFailedPrecondition, "{}", status);
  }
  if (services_.empty()) {
    return make_error(ErrorCode::kFailedPrecondition, "storage node={} has not read the groups yet",
                      options_.shard.node_name);
  }
  Message<proto::StripeServerStatus> response{create_status()};
  omit_known_groups(request, response.body);
  return response;
}

proto::StripeServerStatus RunningServer::create_status() {
  proto::StripeServerStatus status;
  for (const auto& [drive_id, drive] : drives_) {
    proto::DriveStatus& drive_status = *status.add_drives();
    drive_status.set_id(to_integer(drive_id));
    const DriveLocation& location = locations_[drive_id];
    drive_status.set_mount_point(location.mount_point);
    drive_status.set_path(location.path);
    drive_status.set_serial_number(location.serial_number);
    for (const std::unique_ptr<ServerService>& service : services_) {
      service->describe_drive(drive_status);
    }
    drive.fill_status(drive_status);
    const auto successor = drives_by_path_.find(location.path);
    const bool is_replaced = successor != drives_by_path_.end() && successor->second != drive_id;
    // The managers then see what they would see after a restart.
    if ((is_replaced || !is_configured(location.path)) &&
        (!drive_status.error().empty() || drive_status.groups().empty())) {
      status.mutable_drives()->RemoveLast();
    }
  }
  for (const auto& [path, error] : load_errors_) {
    if (is_configured(path)) {
      status.add_drives()->set_error(std::string(error.get_message()));
    }
  }
  return status;
}

// The linearizable read replaces the stored versions, which a rolled-back drive has forgotten. The
// managers learn the drives from their polls, so the registration names no device.
Future<> RunningServer::join_cluster() {
  const Status status = co_await member_.join_cluster(/*format_id=*/0);
  if (!status.is_ok()) {
    co_return;
  }
  co_await groups_->read_current_groups();
  start_services();
  tasks_.add_task(frozen_chunks_.free_converted_chunks());
  for (auto& [drive_id, drive] : drives_) {
    start_drive_tasks(drive);
  }
}

void RunningServer::start_drive_tasks(ServedDrive& drive) {
  tasks_.add_task(follow_groups(drive));
  tasks_.add_task(scrub_drive(context_.loop, drive.get_store(), options_.scrub_interval));
}

Future<Status> RunningServer::add_drive(Device& device, DriveLocation location) {
  auto store = co_await conversion::open_or_freeze_store(context_.loop, device);
  CO_RETURN_IF_ERROR(store);
  // As at the start: the drive may be an old image of one that the groups list.
  co_await groups_->read_current_groups();
  const DriveId drive_id = (*store)->get_drive_id();
  if (services_.empty() || drives_.contains(drive_id) || !(*store)->get_records().empty() ||
      (*store)->get_index().get_unit_count() > 0) {
    co_return make_error(
        ErrorCode::kFailedPrecondition,
        "drive_id={:016x} is not empty, or the node does not serve; restart the node",
        to_integer(drive_id));
  }
  context_.drives[drive_id] = store->get();
  locations_[drive_id] = location;
  drives_by_path_[location.path] = drive_id;
  ServedDrive& drive = drives_.try_emplace(drive_id, *std::move(store)).first->second;
  for (const std::unique_ptr<ServerService>& service : services_) {
    service->add_empty_drive(drive.get_store());
  }
  start_drive_tasks(drive);
  std::erase_if(load_errors_, [&](const auto& entry) { return entry.first == location.path; });
  spdlog::info("added drive_id={:016x} at path={}", to_integer(drive_id), location.path);
  co_return Status();
}

// The shards share one record, so all but the first may get kConflict.
Future<> RunningServer::announce_stop() {
  if (services_.empty()) {
    co_return;
  }
  proto::AnnounceStopRequest request;
  request.set_incarnation(options_.shard.incarnation);
  const auto response = co_await member_.get_manager_client().call<proto::EmptyResponse>(
      request, kStopAnnouncementTimeout);
  if (!response.is_ok() && response.get_status().get_code() != ErrorCode::kConflict) {
    spdlog::info("the managers may take this stop for a failure: {}", response.get_status());
  }
}

void RunningServer::start_services() {
  units_.start_serving();
  services_.push_back(start_directory_service(context_, *groups_));
  services_.push_back(start_root_service(context_));
  services_.push_back(start_map_audit(context_));
  sweep_ = start_sweep_service(context_);
  services_.push_back(start_repair_service(context_, *sweep_));
}

Future<> RunningServer::follow_groups(ServedDrive& drive) {
  while (true) {
    Future<> change = wait_at_most(context_.loop, kGroupCheckInterval, groups_->wait_for_change());
    co_await drive.persist_changed_groups(*groups_);
    co_await change;
  }
}

Future<> RunningServer::stop_after_rejection() {
  std::ignore = co_await member_.wait_for_rejection();
  stop_serving();
}

void RunningServer::stop_serving() {
  tasks_.cancel_all();
  member_.stop_serving();
  while (!services_.empty()) {
    services_.pop_back();
  }
  sweep_.reset();
}

}  // namespace

Future<Result<std::unique_ptr<StripeServer>>> start_stripe_server(EventLoop& loop, Network& network,
                                                                  std::vector<Device*> devices,
                                                                  StripeServerOptions options) {
  const std::string listen_address = options.shard.listen_address;
  auto server = std::make_unique<RunningServer>(loop, network, std::move(options));
  const Status status = co_await server->open_drives(std::move(devices));
  CO_RETURN_IF_ERROR(status);
  Result<std::unique_ptr<Listener>> listener = network.listen(listen_address);
  CO_RETURN_IF_ERROR(listener);
  server->start_serving(*std::move(listener));
  co_return std::move(server);
}

}  // namespace twinblk::stripe
