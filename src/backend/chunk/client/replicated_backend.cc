#include "backend/chunk/client/replicated_backend.h"

#include <map>
#include <optional>

#include "backend/api/extents.h"
#include "backend/api/volume_rate.h"
#include "backend/chunk/client/batch_sequencer.h"
#include "backend/chunk/client/batch_writer.h"
#include "backend/chunk/client/replica_reader.h"
#include "backend/chunk/client/write_message.h"
#include "metadata/lease/capability_fetcher.h"

namespace twinblk {
namespace {

// A batch of this size, or one that follows the previous one this closely, is part of a backlog.
constexpr std::uint64_t kMinBacklogIoCount = 512;
constexpr Duration kMaxBacklogGap = std::chrono::milliseconds(5);
// The floor of allocation queries, as a fraction of the paid rate.
constexpr std::uint64_t kQueryRateDivisor = 8;

// The pacers of the open volumes that have a rate. A volume's oldest comes first.
using PacerTable = std::multimap<VolumeId, std::shared_ptr<qos::VolumePacer>>;

class ReplicatedVolume final : public BackendVolume {
 public:
  ReplicatedVolume(backend::ClientContext context, backend::ReplicaReader& reader,
                   PacerTable& pacers, VolumeId volume_id, Epoch epoch)
      : context_(context),
        reader_(reader),
        pacers_(pacers),
        last_batch_id_{volume_id, epoch, 0, context.placement.get_version()},
        replica_salt_(epoch == kImmutableEpoch ? context.loop.generate_random() : 0),
        shared_pacer_(std::make_shared<qos::VolumePacer>(context.loop)) {}

  ~ReplicatedVolume() override {
    if (pacer_entry_) {
      pacers_.erase(*pacer_entry_);
    }
  }

  Future<Result<std::vector<Extent>>> read(BlockRange range) override {
    auto result = reader_.read({last_batch_id_.volume_id, pacer_, replica_salt_}, range);
    return range.first < last_batch_id_.image_block_count.value_or(0)
               ? record_unwritten_blocks(std::move(result))
               : std::move(result);
  }

  Future<Result<std::vector<Extent>>> read_for_payer(BlockRange range, ReadPayer payer) override {
    const std::shared_ptr<qos::VolumePacer> pacer = find_or_create_pacer(payer);
    pacer->record_image_read(static_cast<double>(count_paid_ios(range.get_size_bytes())),
                             context_.loop.get_time());
    auto result = reader_.read({last_batch_id_.volume_id, *pacer, replica_salt_}, range);
    co_return co_await result;
  }

  void charge_image_reads(std::uint64_t paid_io_count) override {
    pacer_.charge_image_reads(static_cast<double>(paid_io_count), context_.loop.get_time());
  }

  void record_split_reads(std::uint64_t paid_io_count) override {
    pacer_.record_split_reads(static_cast<double>(paid_io_count), context_.loop.get_time());
  }

  Future<Status> write(std::vector<Extent> extents) override {
    CO_RETURN_IF_ERROR(backend::validate_extents(extents));
    CO_RETURN_IF_ERROR(sequencer_.validate_counter());
    const bool is_backlog = has_backlog(extents);
    const backend::BatchSequencer::Part part = co_await sequencer_.start_part(list_ranges(extents));
    last_batch_id_.batch_number = part.get_batch_number();
    ++last_batch_id_.write_number;
    last_batch_id_.has_backlog = is_backlog;
    Future<Status> batch =
        backend::write_batch(context_, pacing_, last_batch_id_, std::move(extents));
    const Status status = co_await batch;
    backlog_deadline_ = context_.loop.get_time() + kMaxBacklogGap;
    co_return status;
  }

  Future<Result<std::vector<BlockRange>>> find_allocated_ranges(BlockRange range) override {
    Result<WrittenRanges> ranges = co_await find_ranges(range, /*includes_zeroed=*/false);
    CO_RETURN_IF_ERROR(ranges);
    co_return std::move(ranges->allocated);
  }

  Future<Result<std::vector<BlockRange>>> find_allocated_ranges_for_payer(
      BlockRange range, ReadPayer payer) override {
    const std::shared_ptr<backend::QueryPacing> pacing = find_or_create_query_pacing(payer);
    auto query =
        reader_.find_ranges({last_batch_id_.volume_id, pacer_, replica_salt_, pacing.get()}, range,
                            /*includes_zeroed=*/false);
    Result<WrittenRanges> ranges = co_await query;
    CO_RETURN_IF_ERROR(ranges);
    co_return std::move(ranges->allocated);
  }

  Future<Result<WrittenRanges>> find_written_ranges(BlockRange range) override {
    return find_ranges(range, /*includes_zeroed=*/true);
  }

  Future<CommitEvidence> find_latest_commit(std::vector<BlockRange> ranges) override {
    return reader_.find_latest_commit({last_batch_id_.volume_id, pacer_, replica_salt_},
                                      std::move(ranges));
  }

  void set_image_size(std::uint64_t block_count) override {
    last_batch_id_.image_block_count = block_count;
  }

  void set_rate(const VolumeRate& rate) override {
    last_batch_id_.reports_no_space = rate.reports_no_space;
    sequencer_.set_committed_sequence(rate.committed_sequence);
    is_urgent_ = rate.is_destage_urgent;
    last_batch_id_.is_periodic = rate.is_destage_periodic;
    apply_volume_rate(rate, guest_write_count_, pacer_, context_.loop.get_time());
    query_pacing_.pacer.set_options(
        make_pacer_options(rate.paid_iops / kQueryRateDivisor, rate.weight));
    if (!pacer_entry_) {
      pacer_entry_ = pacers_.emplace(last_batch_id_.volume_id, shared_pacer_);
    }
  }

  Future<BackendThrottling> wait_for_throttling() override {
    co_await pacer_.wait_for_delay();
    co_return describe_throttling(pacer_, context_.congestion, context_.loop.get_time());
  }

 private:
  Future<Result<std::vector<Extent>>> record_unwritten_blocks(
      Future<Result<std::vector<Extent>>> read) {
    Result<std::vector<Extent>> extents = co_await read;
    CO_RETURN_IF_ERROR(extents);
    std::uint64_t size_bytes = 0;
    for (const Extent& extent : *extents) {
      size_bytes += extent.is_unwritten ? extent.range.get_size_bytes() : 0;
    }
    if (size_bytes > 0) {
      pacer_.record_unwritten_read(static_cast<double>(count_paid_ios(size_bytes)),
                                   context_.loop.get_time());
    }
    co_return std::move(extents);
  }

  std::shared_ptr<qos::VolumePacer> find_or_create_pacer(const ReadPayer& payer) {
    if (const auto [first, end] = pacers_.equal_range(payer.volume_id); first != end) {
      return first->second;
    }
    if (!payer_pacers_.contains(payer.volume_id)) {
      std::erase_if(payer_pacers_, [now = context_.loop.get_time()](const auto& entry) {
        return entry.second.use_count() == 1 && entry.second->get_iops(now) < 1;
      });
      payer_pacers_[payer.volume_id] = std::make_shared<qos::VolumePacer>(context_.loop);
    }
    const std::shared_ptr<qos::VolumePacer>& pacer = payer_pacers_[payer.volume_id];
    pacer->set_options(make_pacer_options(payer.paid_iops, payer.weight));
    return pacer;
  }

  std::shared_ptr<backend::QueryPacing> find_or_create_query_pacing(const ReadPayer& payer) {
    if (!payer_query_pacings_.contains(payer.volume_id)) {
      std::erase_if(payer_query_pacings_, [now = context_.loop.get_time()](const auto& entry) {
        return entry.second.use_count() == 1 && entry.second->pacer.get_iops(now) < 1;
      });
      payer_query_pacings_[payer.volume_id] = std::make_shared<backend::QueryPacing>(context_.loop);
    }
    const std::shared_ptr<backend::QueryPacing>& pacing = payer_query_pacings_[payer.volume_id];
    pacing->pacer.set_options(
        make_pacer_options(payer.paid_iops / kQueryRateDivisor, payer.weight));
    return pacing;
  }

  // If so, the volume's throughput depends on the batch's latency.
  bool has_backlog(const std::vector<Extent>& extents) const {
    std::uint64_t io_count = 0;
    for (const Extent& extent : extents) {
      io_count += count_paid_ios(extent.range.get_size_bytes());
    }
    return is_urgent_ || io_count >= kMinBacklogIoCount || sequencer_.has_part_in_flight() ||
           (!last_batch_id_.is_periodic && context_.loop.get_time() < backlog_deadline_);
  }

  Future<Result<WrittenRanges>> find_ranges(BlockRange range, bool includes_zeroed) {
    backend::QueryPacing* const pacing = pacer_entry_ ? &query_pacing_ : nullptr;
    return reader_.find_ranges({last_batch_id_.volume_id, pacer_, replica_salt_, pacing}, range,
                               includes_zeroed);
  }

  backend::ClientContext context_;
  backend::ReplicaReader& reader_;
  PacerTable& pacers_;
  std::optional<PacerTable::iterator> pacer_entry_;
  backend::BatchId last_batch_id_;
  std::uint64_t replica_salt_;
  // An image's reads for this volume may outlive it.
  std::shared_ptr<qos::VolumePacer> shared_pacer_;
  qos::VolumePacer& pacer_ = *shared_pacer_;
  std::map<VolumeId, std::shared_ptr<qos::VolumePacer>>
      payer_pacers_;  // Of those that are not open.
  backend::BatchSequencer sequencer_;
  backend::WritePacing pacing_{pacer_};
  backend::QueryPacing query_pacing_{context_.loop};
  std::map<VolumeId, std::shared_ptr<backend::QueryPacing>> payer_query_pacings_;
  bool is_urgent_ = false;
  std::uint64_t guest_write_count_ = 0;
  TimePoint backlog_deadline_;
};

class ReplicatedBackend final : public Backend {
 public:
  ReplicatedBackend(EventLoop& loop, RpcClient& rpc_client, ManagerClient& manager_client,
                    BackendOptions options, CapabilityFetcher* capability_fetcher)
      : capability_fetcher_(capability_fetcher),
        placement_(loop, rpc_client, manager_client),
        router_(loop, placement_, options),
        context_{loop,        rpc_client, manager_client,   placement_,
                 congestion_, router_,    completed_writes_},
        reader_(context_) {}

  Future<std::unique_ptr<BackendVolume>> open_volume(VolumeId volume_id, Epoch epoch) override {
    Future<> capability = capability_fetcher_ != nullptr
                              ? capability_fetcher_->fetch_capability(to_integer(volume_id))
                              : Future<>::make_ready();
    // I16: an older map may name a replica that missed the previous holder's writes.
    co_await placement_.read_current_map();
    co_await capability;
    co_return std::make_unique<ReplicatedVolume>(context_, reader_, pacers_, volume_id, epoch);
  }

 private:
  CapabilityFetcher* capability_fetcher_;  // Null on a manager, which needs none.
  placement::PlacementCache placement_;
  backend::CongestionTable congestion_;
  backend::WriteRouter router_;
  backend::CompletedWrites completed_writes_;
  backend::ClientContext context_;
  backend::ReplicaReader reader_;
  PacerTable pacers_;
};

}  // namespace

std::unique_ptr<Backend> create_replicated_backend(EventLoop& loop, RpcClient& rpc_client,
                                                   ManagerClient& manager_client,
                                                   BackendOptions options,
                                                   CapabilityFetcher* capability_fetcher) {
  return std::make_unique<ReplicatedBackend>(loop, rpc_client, manager_client, options,
                                             capability_fetcher);
}

}  // namespace twinblk
