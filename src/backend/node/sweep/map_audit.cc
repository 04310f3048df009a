#include "backend/node/sweep/map_audit.h"

#include "backend/client/stripe_client.h"
#include "backend/node/sweep/tail_store.h"
#include "backend/root/replica_calls.h"
#include "backend/root/root_client.h"
#include "backend/root/root_slot.h"
#include "backend/volume/checker/catalog.h"
#include "base/synchronization.h"

namespace twinblk::stripe {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPassDelay = 10min;
constexpr Duration kUrgentPassDelay = 30s;  // After a start, and while a problem lasts.
constexpr Duration kVolumeDelay = 1s;
constexpr Duration kLiveStripeDelay = 100us;
constexpr Duration kStepTimeout = 60s;
constexpr std::size_t kMaxProblemCount = 10;

class MapAudit final : public ServerService {
 public:
  explicit MapAudit(ServerContext& context) : context_(context), task_(run_passes()) {}

  void describe_drive(proto::DriveStatus& status) const override {
    for (const auto& [volume_id, problem] : problems_) {
      status.add_volume_problems(problem.text);
    }
  }

 private:
  struct Problem {
    std::string text;
    TimePoint time;
  };

  Future<> run_passes() {
    for (Duration delay = kUrgentPassDelay;;) {
      co_await context_.loop.sleep_for(delay);
      const TimePoint start_time = context_.loop.get_time();
      for (const auto& [drive_id, drive] : context_.drives) {
        const std::vector<GroupId> group_ids = context_.groups.list_groups_of_drive(drive_id);
        for (const GroupId group_id : group_ids) {
          co_await audit_group(group_id, drive_id);
        }
      }
      std::erase_if(problems_, [&](const auto& entry) { return entry.second.time < start_time; });
      delay = problems_.empty() ? kPassDelay : kUrgentPassDelay;
    }
  }

  Future<> audit_group(GroupId group_id, DriveId drive_id) {
    const proto::StripeGroup* group = context_.groups.find_group(group_id);
    if (group == nullptr || group->kind() != proto::StripeGroup::ROOTS) {
      co_return;
    }
    const auto replicas = list_replicas(*group, {proto::GroupMember::IN_SYNC});
    const ReplicaCaller caller{context_.loop, context_.rpc_client, context_.groups};
    std::uint64_t after_volume_id = 0;
    for (bool has_more = !replicas.empty() && DriveId{replicas[0].drive_id()} == drive_id;
         has_more;) {
      const Result<proto::ListRootsResponse> page =
          co_await caller.list_slots(replicas[0], after_volume_id);
      if (!page.is_ok()) {
        co_return;
      }
      has_more = page->has_more();
      for (const proto::RootSlot& slot : page->slots()) {
        after_volume_id = slot.volume_id();
        if (const Result<proto::Root> root = decode_root(slot);
            root.is_ok() && !root->is_tombstone()) {
          co_await wait_at_most(context_.loop, kStepTimeout, audit_root(group_id, *root));
        }
      }
    }
  }

  Future<> audit_root(GroupId group_id, proto::Root root) {
    const VolumeId volume_id{root.volume_id()};
    TailStore store(context_, client_, volume_id);
    const Result<Catalog> catalog = co_await load_catalog(store, root);
    const ErrorCode code = catalog.get_status().get_code();
    Duration delay = kVolumeDelay;
    if (catalog.is_ok()) {
      delay += kLiveStripeDelay * std::ssize(catalog->needed_ids);
    } else if (code == ErrorCode::kNotFound || code == ErrorCode::kCorruption) {
      // A later commit may have allowed the deletion of what is missing.
      const std::unique_ptr<RootRegister> root_register = create_root_register(
          context_.loop, context_.rpc_client, context_.groups, volume_id, group_id);
      const Result<proto::Root> current = co_await root_register->read_root();
      if (current.is_ok() && get_root_version(*current) == get_root_version(root) &&
          (problems_.size() < kMaxProblemCount || problems_.contains(volume_id))) {
        problems_[volume_id] = {fmt::format("the map of volume_id={} cannot be loaded: {}",
                                            volume_id, catalog.get_status()),
                                context_.loop.get_time()};
      }
    }
    co_await context_.loop.sleep_for(delay);
  }

  ServerContext& context_;
  StripeClient client_{context_.loop, context_.rpc_client, context_.groups};
  std::map<VolumeId, Problem> problems_;
  Future<> task_;
};

}  // namespace

std::unique_ptr<ServerService> start_map_audit(ServerContext& context) {
  return std::make_unique<MapAudit>(context);
}

}  // namespace twinblk::stripe
