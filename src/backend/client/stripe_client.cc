#include "backend/client/stripe_client.h"

#include <deque>
#include <map>

#include "backend/api/volume_rate.h"
#include "backend/client/group_selection.h"
#include "backend/client/piece_reader.h"
#include "backend/client/pointer_recovery.h"
#include "backend/client/read_plan.h"
#include "backend/client/stripe_confirmation.h"
#include "backend/client/stripe_writer.h"
#include "backend/client/unit_requests.h"

namespace twinblk::stripe {
namespace {

using namespace std::chrono_literals;

// Of a store that is never given a rate, such as a checker's.
constexpr std::uint64_t kDefaultPaidIops = 500;
// A gap below one paid I/O costs less than another device operation.
constexpr std::uint32_t kMaxGuestGapPageCount = kPaidIoBytes / kBlockSize - 1;
constexpr ReadLimits kBackgroundReadLimits{.max_gap_page_count = 8, .max_piece_page_count = 256};
constexpr std::size_t kMaxConcurrentPieceCount = 32;
constexpr std::size_t kMaxConcurrentListingCount = 64;
constexpr std::size_t kMaxDeletionStripeCount = 1024;
constexpr Duration kGroupRetryDelay = 100ms;
constexpr Duration kGroupRefreshTimeout = 2s;
constexpr Duration kPolicyLifetime = 100ms;

// In the unit of ReadScheduler. A call takes as much CPU time as this many pages.
std::int64_t estimate_read_cost(std::span<const PageRun> runs) {
  constexpr std::size_t kPagesPerCall = 8;
  std::size_t cost = 0;
  for (const PageRun& run : runs) {
    cost += 1 + run.checksums.size() / kPagesPerCall;
  }
  return static_cast<std::int64_t>(cost);
}

class VolumeStore final : public PacedStripeStore {
 public:
  explicit VolumeStore(StoreContext store)
      : client_(store.client), store_(std::make_shared<StoreContext>(std::move(store))) {}

  Future<Result<StoredStripe>> write_stripe(StripeId id, std::vector<BlockData> pages,
                                            StripeWriteOptions options) override {
    return write_stripe_units(store_, id, std::move(pages), options);
  }

  Future<Result<std::vector<Buffer>>> read_pages(StripePointer stripe, std::vector<PageRun> runs,
                                                 Traffic traffic) override;
  Future<> wait_for_missing_unit() override { return store_->missing_unit.wait(); }
  std::uint64_t get_completed_read_count() const override { return store_->completed_read_count; }
  Future<Status> confirm_stripe(StripePointer stripe) override {
    return confirm_stripe_units(client_, stripe);
  }
  Future<> delete_stripes(std::vector<StripePointer> stripes) override;
  void set_destage_waiting(bool is_waiting) override {
    store_->pacing->set_destage_waiting(is_waiting);
  }
  StorePolicy get_policy() const override;
  std::optional<RelocationTarget> find_relocation_target(GroupId group_id,
                                                         std::uint32_t page_count) const override {
    return stripe::find_relocation_target(client_, group_id, page_count);
  }
  Future<Result<StripeHealth>> verify_stripe(StripePointer stripe) override;
  Future<Result<StripeListing>> list_stripes() override;
  Future<Result<StoredStripe>> recover_pointer(ListedStripe stripe) override {
    return recover_stripe_pointer(client_, stripe);
  }

  void set_rate(const VolumeRate& rate) override {
    store_->pacing->set_rate(rate);
    store_->loop.set_paid_iops(rate.paid_iops);
    store_->payer.paid_iops = rate.paid_iops;
  }

  Future<BackendThrottling> wait_for_throttling() override {
    co_await store_->pacing->get_guest_pacer().wait_for_delay();
    co_return store_->pacing->describe_throttling(client_.congestion);
  }

  StorePacer& get_pacer() override { return *store_->pacing; }
  EventLoop& get_loop() override { return store_->loop; }

 private:
  using StripeTable = std::map<StripeId, ListedStripe>;

  Future<Status> add_drive_units(DriveId drive_id, StripeTable& stripes);
  Future<> refresh_groups() {
    return wait_at_most(client_.loop, kGroupRefreshTimeout, client_.groups.read_current_groups());
  }
  ReadLimits get_read_limits(Traffic traffic, const UnitGroup& group) const;

  StripeClientContext& client_;
  std::shared_ptr<StoreContext> store_;
  mutable PresentCode present_code_;
  mutable TimePoint present_code_expiry_;
};

ReadLimits VolumeStore::get_read_limits(Traffic traffic, const UnitGroup& group) const {
  if (traffic != Traffic::kGuestRead) {
    return {
        kBackgroundReadLimits.max_gap_page_count,
        std::min(kBackgroundReadLimits.max_piece_page_count, client_.get_slice_page_count(group))};
  }
  const std::uint64_t page_count =
      store_->pacing->get_guest_pacer().get_max_read_cost(client_.loop.get_time()) * kPaidIoBytes /
      kBlockSize;
  return {kMaxGuestGapPageCount, static_cast<std::uint32_t>(std::min<std::uint64_t>(
                                     page_count, kBackgroundReadLimits.max_piece_page_count))};
}

Future<Result<std::vector<Buffer>>> VolumeStore::read_pages(StripePointer stripe,
                                                            std::vector<PageRun> runs,
                                                            Traffic traffic) {
  if (traffic == Traffic::kGuestRead) {
    co_await client_.read_scheduler.wait_for_turn(store_->payer, estimate_read_cost(runs));
  }
  Result<UnitGroup> group = load_unit_group(client_.groups, stripe.group_id);
  while (group.get_status().get_code() == ErrorCode::kUnavailable) {
    client_.groups.request_refresh();
    co_await wait_at_most(client_.loop, kGroupRetryDelay, client_.groups.wait_for_change());
    group = load_unit_group(client_.groups, stripe.group_id);
  }
  CO_RETURN_IF_ERROR(group);
  const Result<PiecePlan> plan =
      plan_pieces(stripe, group->code, runs, get_read_limits(traffic, *group));
  CO_RETURN_IF_ERROR(plan);
  const std::span<const ReadPiece> pieces = plan->pieces;
  absl::InlinedVector<Buffer, 1> piece_rows;
  absl::InlinedVector<Future<Result<Buffer>>, 1> reads;
  reads.reserve(pieces.size());
  while (piece_rows.size() < pieces.size()) {
    while (reads.size() < std::min(pieces.size(), piece_rows.size() + kMaxConcurrentPieceCount)) {
      reads.push_back(read_piece(*store_, stripe.id, *group, pieces[reads.size()], traffic));
    }
    Future<Result<Buffer>>& read = reads[piece_rows.size()];
    Result<Buffer> rows = co_await read;
    CO_RETURN_IF_ERROR(rows);
    piece_rows.push_back(*std::move(rows));
  }
  co_return assemble_runs(runs, *plan, piece_rows);
}

Future<> VolumeStore::delete_stripes(std::vector<StripePointer> stripes) {
  if (store_->epoch == Epoch{0}) {
    co_return;
  }
  for (std::span<const StripePointer> rest = stripes; !rest.empty();) {
    const std::size_t count = std::min(rest.size(), kMaxDeletionStripeCount);
    std::map<DriveId, std::vector<StripeId>> stripe_ids;
    for (const StripePointer& stripe : rest.first(count)) {
      if (const Result<UnitGroup> group = load_unit_group(client_.groups, stripe.group_id);
          group.is_ok()) {
        for (const UnitLocation& member : group->members) {
          stripe_ids[member.drive_id].push_back(stripe.id);
        }
      }
    }
    rest = rest.subspan(count);
    std::vector<Future<>> calls;
    for (const auto& [drive_id, ids] : stripe_ids) {
      Future<> call = request_deletion(*store_, drive_id, ids);
      if (client_.drives.is_suspect(drive_id)) {
        client_.background_tasks.add_task(std::move(call));
      } else {
        calls.push_back(std::move(call));
      }
    }
    for (Future<>& call : calls) {
      co_await call;
    }
  }
}

StorePolicy VolumeStore::get_policy() const {
  const ErasureCode usual_code = client_.groups.get_usual_code();
  if (const TimePoint now = client_.loop.get_time(); now >= present_code_expiry_) {
    present_code_ = find_present_code(client_);
    present_code_expiry_ = now + kPolicyLifetime;
  }
  const ClusterSpace space = client_.groups.get_space();
  return {.usual_code = present_code_.code,
          .min_coded_page_count = get_min_coded_page_count(usual_code),
          .garbage_allowance = space.garbage_allowance,
          .lacks_space = present_code_.lacks_space,
          .is_full = space.host_share_bytes == 0,
          .is_exhausted = space.is_exhausted};
}

Future<Result<StripeHealth>> VolumeStore::verify_stripe(StripePointer stripe) {
  if (client_.groups.find_group(stripe.group_id) == nullptr) {
    co_await refresh_groups();
  }
  const Result<UnitGroup> group = load_unit_group(client_.groups, stripe.group_id);
  CO_RETURN_IF_ERROR(group);
  std::vector<Future<UnitState>> calls;
  for (const UnitLocation& member : group->members) {
    calls.push_back(verify_unit(client_, stripe.id, member));
  }
  StripeHealth health{group->code, std::vector(group->code.get_unit_count(), UnitState::kMissing),
                      group->has_dropped_drive};
  for (std::size_t index = 0; index < calls.size(); ++index) {
    const UnitState state = co_await calls[index];
    // Of an index's two members, the one that may be more useful counts.
    UnitState& best = health.units[group->members[index].unit_index];
    if (best != UnitState::kIntact) {
      best = state == UnitState::kIntact ? state : std::max(best, state);
    }
  }
  co_return std::move(health);
}

Future<Status> VolumeStore::add_drive_units(DriveId drive_id, StripeTable& stripes) {
  proto::ListVolumeUnitsRequest request;
  request.set_volume_id(to_integer(store_->volume_id));
  request.set_drive_id(to_integer(drive_id));
  while (true) {
    const Result<proto::UnitListing> page =
        co_await list_next_units(client_.loop, client_.rpc_client, client_.groups, request);
    CO_RETURN_IF_ERROR(page);
    for (const proto::UnitEntry& unit : page->units()) {
      const StripeId id = decode_stripe_id(unit.stripe_id());
      ListedStripe& stripe =
          stripes.try_emplace(id, ListedStripe{id, GroupId{unit.group_id()}}).first->second;
      stripe.page_count = unit.stripe_page_count();
      ++stripe.unit_count;
      stripe.raw_bytes += unit.unit_page_count() * kBlockSize;
    }
    if (!page->has_more()) {
      co_return Status();
    }
  }
}

Future<Result<StripeListing>> VolumeStore::list_stripes() {
  co_await refresh_groups();
  StripeListing listing;
  StripeTable stripes;
  std::vector<DriveId> drive_ids = client_.groups.list_drives();
  std::deque<Future<Status>> calls;
  while (!drive_ids.empty() || !calls.empty()) {
    for (; !drive_ids.empty() && calls.size() < kMaxConcurrentListingCount; drive_ids.pop_back()) {
      calls.push_back(add_drive_units(drive_ids.back(), stripes));
    }
    const Status status = co_await calls.front();
    calls.pop_front();
    listing.unreachable_drive_count += status.is_ok() ? 0 : 1;
  }
  for (const auto& [id, stripe] : stripes) {
    listing.stripes.push_back(stripe);
  }
  co_return std::move(listing);
}

void register_payer(StripeClientContext& client, VolumeId volume_id,
                    const std::shared_ptr<StorePacer>& pacer) {
  std::erase_if(client.payers, [](const auto& entry) { return entry.second.expired(); });
  client.payers[volume_id] = pacer;
}

// Keeps a payer's debt between its reads.
Future<> retain_pacer(EventLoop& loop, std::shared_ptr<StorePacer> /*pacer*/) {
  co_await loop.sleep_for(10s);
}

}  // namespace

StripeClient::StripeClient(EventLoop& loop, RpcClient& rpc_client, GroupDirectory& groups)
    : context_(std::make_unique<StripeClientContext>(loop, rpc_client, groups)) {}

StripeClient::~StripeClient() = default;

void StripeClient::enable_slice_scheduler() {
  context_->slice_scheduler = std::make_unique<SliceScheduler>(context_->loop);
}

void StripeClient::set_link(qos::LinkMonitor* link) { context_->congestion.set_link(link); }

std::unique_ptr<PacedStripeStore> StripeClient::open_store(VolumeId volume_id, Epoch epoch) {
  const auto pacer = std::make_shared<StorePacer>(context_->loop);
  pacer->set_rate({.paid_iops = kDefaultPaidIops, .weight = kDefaultPaidIops});
  if (epoch != Epoch{0}) {
    register_payer(*context_, volume_id, pacer);
  }
  return std::make_unique<VolumeStore>(
      StoreContext{*context_, volume_id, epoch, pacer, {volume_id, kDefaultPaidIops}});
}

std::unique_ptr<PacedStripeStore> StripeClient::open_store_for_payer(VolumeId volume_id,
                                                                     ReadPayer payer) {
  std::shared_ptr<StorePacer> pacer = context_->payers[payer.volume_id].lock();
  if (!pacer) {
    pacer = std::make_shared<StorePacer>(context_->loop);
    pacer->set_rate({.paid_iops = payer.paid_iops, .weight = payer.weight});
    if (payer.volume_id == kExportPayerId) {
      pacer->exempt_reads_from_divisor();
    }
    register_payer(*context_, payer.volume_id, pacer);
    context_->background_tasks.add_task(retain_pacer(context_->loop, pacer));
  }
  return std::make_unique<VolumeStore>(StoreContext{*context_, volume_id, Epoch{0}, pacer, payer});
}

}  // namespace twinblk::stripe
