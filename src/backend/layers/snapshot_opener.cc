#include "backend/layers/snapshot_opener.h"

#include <algorithm>
#include <chrono>
#include <functional>
#include <utility>

#include "backend/client/store_pacer.h"
#include "backend/layers/lower_layer.h"
#include "backend/layers/written_regions.h"
#include "backend/root/root_client.h"
#include "backend/volume/snapshot_reader.h"
#include "base/backoff.h"
#include "base/paid_io.h"
#include "base/probe.h"
#include "metadata/coalesced_read.h"

namespace twinblk::stripe {
namespace {

using namespace std::chrono_literals;
using Extents = std::vector<Extent>;
using Ranges = std::vector<BlockRange>;

// A query waits while the storage nodes refuse the host's capability, or for a lower layer that a
// newer root has dropped. So the root is read again at these intervals.
constexpr Backoff kStallBackoff{2s, 10min};

bool is_denial(const Status& status) {
  return status.get_code() == ErrorCode::kFenced ||
         status.get_code() == ErrorCode::kPermissionDenied;
}

// A parent without its root or its map has lost all its blocks, but the layers above may hide them.
Future<Result<Extents>> add_damaged_lower_layer(Extents upper, BlockRange range, LowerLayer layer,
                                                ReadPayer payer) {
  Future<Result<Extents>> query = add_lower_layer(std::move(upper), range, layer, payer);
  Result<Extents> extents = co_await query;
  if (extents.get_status().get_code() == ErrorCode::kRefused) {
    co_return make_error(ErrorCode::kCorruption, "{}", extents.get_status());
  }
  co_return std::move(extents);
}

Future<Result<WrittenRanges>> add_damaged_lower_layer(WrittenRanges upper, BlockRange range,
                                                      LowerLayer layer, ReadPayer payer) {
  Future<Result<WrittenRanges>> query = add_lower_layer(upper, range, layer, payer);
  Result<WrittenRanges> written = co_await query;
  if (const ErrorCode code = written.get_status().get_code();
      code != ErrorCode::kRefused && code != ErrorCode::kCorruption) {
    co_return std::move(written);
  }
  co_return add_unreadable_layer(std::move(upper), range, layer);
}

// A LayeredVolume whose operations without a payer are charged to its own rate.
class PayerVolume : public LayeredVolume {
 public:
  explicit PayerVolume(VolumeId payer_id) : payer_{payer_id, kDefaultPaidIops, kDefaultPaidIops} {}

  Future<Result<Extents>> read(BlockRange range) final { return read_for_payer(range, payer_); }

  Future<Result<WrittenRanges>> find_written_ranges(BlockRange range) final {
    return find_written_ranges_for_payer(range, payer_);
  }

  Future<Result<std::vector<BlockRange>>> find_allocated_ranges(BlockRange range) final {
    return find_allocated_ranges_for_payer(range, payer_);
  }

  Future<Result<std::vector<BlockRange>>> find_allocated_ranges_for_payer(BlockRange range,
                                                                          ReadPayer payer) final {
    Result<WrittenRanges> written = co_await find_written_ranges_for_payer(range, payer);
    CO_RETURN_IF_ERROR(written);
    co_return std::move(written->allocated);
  }

  void set_rate(const VolumeRate& rate) final {
    payer_ = {payer_.volume_id, rate.paid_iops, rate.weight};
  }

 private:
  static constexpr std::uint64_t kDefaultPaidIops = 500;

  ReadPayer payer_;
};

// One caller's rate for shared layers. The snapshot's id names the payer, so that these reads never
// use the rate of the snapshot's volume.
class SnapshotView final : public PayerVolume {
 public:
  SnapshotView(StripeClient& client, std::shared_ptr<LayeredVolume> layers, SnapshotAddress address)
      : PayerVolume(VolumeId{address.snapshot_id}),
        client_(client),
        volume_id_(address.volume_id),
        layers_(std::move(layers)) {}

  Future<Status> renew_access() override { return layers_->renew_access(); }
  Future<Result<bool>> check_for_lost_blocks() override { return layers_->check_for_lost_blocks(); }

  Future<Result<Ranges>> find_changed_ranges(std::uint64_t other_snapshot_id,
                                             BlockRange range) override {
    return layers_->find_changed_ranges(other_snapshot_id, range);
  }

  Future<Result<Extents>> read_for_payer(BlockRange range, ReadPayer payer) override {
    // The requests that the layers need beyond the paid I/Os count as overhead (B12).
    const auto store = client_.open_store_for_payer(volume_id_, payer);
    const StorePacer::GuestRead guest_read(store->get_pacer(), range);
    co_return co_await layers_->read_for_payer(range, payer);
  }

  Future<Result<WrittenRanges>> find_written_ranges_for_payer(BlockRange range,
                                                              ReadPayer payer) override {
    return layers_->find_written_ranges_for_payer(range, payer);
  }

 private:
  StripeClient& client_;
  VolumeId volume_id_;
  std::shared_ptr<LayeredVolume> layers_;
};

}  // namespace

// One snapshot's own layer, its volume's legacy layer, and the SnapshotLayers of its parent.
//
// A lower layer is released only after the root above it has dropped it. So an operation that fails
// below repeats itself if this root has changed, and otherwise passes the error to its child (B10).
class SnapshotLayers final : public PayerVolume {
 public:
  SnapshotLayers(SnapshotOpener& opener, SnapshotAddress address)
      : PayerVolume(VolumeId{address.snapshot_id}),
        opener_(opener),
        clients_(opener.clients_),
        address_(address),
        store_(clients_.stripe_client.open_store(address.volume_id, Epoch{0})),
        root_register_(create_root_register(clients_.loop, clients_.rpc_client, clients_.groups,
                                            address.volume_id, GroupId{address.root_group_id})) {}
  SnapshotLayers(const SnapshotLayers&) = delete;
  SnapshotLayers& operator=(const SnapshotLayers&) = delete;
  ~SnapshotLayers() override { opener_.layers_.erase(address_); }

  Future<Status> renew_access() override { return renewal_.request_read(); }

  Future<Result<Extents>> read_for_payer(BlockRange range, ReadPayer payer) override {
    const std::shared_ptr<SnapshotLayers>* ancestor = nullptr;
    for (SnapshotLayers* layers = this; layers->check_range_is_inherited(range, payer);
         layers = ancestor->get()) {
      ancestor = &layers->parent_;
    }
    return ancestor != nullptr ? read_from_ancestor(*ancestor, range, payer)
                               : read_through_layers(range, payer);
  }

  Future<Result<WrittenRanges>> find_written_ranges_for_payer(BlockRange range,
                                                              ReadPayer payer) override {
    return run_query<WrittenRanges>(
        [=, this] { return query_layers<WrittenRanges>(range, payer); });
  }

  Future<Result<Ranges>> find_changed_ranges(std::uint64_t other_snapshot_id,
                                             BlockRange range) override {
    return run_query<Ranges>(
        [=, this] { return reader_->find_changed_ranges(other_snapshot_id, range); });
  }

  Future<Result<bool>> check_for_lost_blocks() override {
    return run_query<bool>([this] { return check_layers_for_lost_blocks(); });
  }

 private:
  // Flattening adds blocks to the snapshot's layer, but only copies of the parent's. So the answer
  // stays right while the root has that parent.
  bool check_range_is_inherited(BlockRange range, ReadPayer payer) {
    if (!parent_ || address_.snapshot_id == kRemainingStateId) {
      return false;
    }
    const proto::Root& root = reader_->get_root();
    return root.has_parent() && !root.has_legacy_layer() &&
           range.get_end() <= root.parent().block_count() &&
           written_regions_.check_range_is_unwritten(range, payer);
  }

  Future<Result<WrittenRanges>> find_own_written_ranges(BlockRange range, ReadPayer payer) {
    const auto store = clients_.stripe_client.open_store_for_payer(address_.volume_id, payer);
    co_return co_await reader_->find_written_ranges(range, store.get());
  }

  Future<Result<Extents>> read_through_layers(BlockRange range, ReadPayer payer) {
    return run_query<Extents>([=, this] { return query_layers<Extents>(range, payer); });
  }

  // Skips the layers above `ancestor`. Only they can find out that the chain has dropped it, so
  // they repeat a read that fails, and reload their roots while one stalls (B10).
  Future<Result<Extents>> read_from_ancestor(std::shared_ptr<SnapshotLayers> ancestor,
                                             BlockRange range, ReadPayer payer) {
    COUNT_PROBE("layers.read_from_ancestor");
    Future<Result<Extents>> query = ancestor->read_through_layers(range, payer);
    for (Backoff backoff = kStallBackoff; !query.is_ready();) {
      Future<> timer = clients_.loop.sleep_for(backoff.take_delay());
      co_await wait_for_any(query, timer);
      if (!query.is_ready()) {
        Future<bool> has_ancestor = reload_chain_above(ancestor.get());
        co_await wait_for_any(query, has_ancestor);
        if (has_ancestor.is_ready() && !has_ancestor.get_value()) {
          break;
        }
      }
    }
    if (query.is_ready() && query.get_value().is_ok() && has_keys(*query.get_value())) {
      co_return query.take_value();
    }
    COUNT_PROBE("layers.ancestor_read_repeated");
    query = {};
    co_return co_await read_through_layers(range, payer);
  }

  // Returns false unless newer roots still lead to `ancestor`.
  Future<bool> reload_chain_above(const SnapshotLayers* ancestor) {
    const Status status = co_await update_.request_read();
    const std::shared_ptr<SnapshotLayers> parent = parent_;
    if (!status.is_ok() || !parent || !reader_->get_root().has_parent()) {
      co_return false;
    }
    if (parent.get() == ancestor) {
      co_return true;
    }
    co_return co_await parent->reload_chain_above(ancestor);
  }

  Future<Result<bool>> check_layers_for_lost_blocks() {
    CO_RETURN_IF_ERROR(update_lower_layers());
    const std::shared_ptr<SnapshotLayers> parent = parent_;
    if (reader_->get_root().has_lost_blocks() || !parent) {
      co_return reader_->get_root().has_lost_blocks();
    }
    co_return co_await parent->check_for_lost_blocks();
  }

  RootVersion get_version() const { return get_root_version(reader_->get_root()); }

  bool has_keys(const Extents& extents) const {
    return std::ranges::all_of(extents, [this](const Extent& extent) {
      return extent.data.key_id == 0 ||
             std::ranges::count(reader_->get_root().keys(), extent.data.key_id,
                                &proto::WrappedKey::id) > 0;
    });
  }

  Future<Status> fetch_capability() {
    return clients_.capability_fetcher == nullptr
               ? Future<Status>::make_ready()
               : clients_.capability_fetcher->fetch_reader_capability(
                     to_integer(address_.volume_id));
  }

  std::pair<bool, bool> list_lower_layers() const {
    return {reader_->get_root().has_legacy_layer(), reader_->get_root().has_parent()};
  }

  Future<Status> load_root(bool needs_current_root) {
    if (reader_) {
      Future<Status> load =
          needs_current_root ? reader_->reload_root() : reader_->load_newer_root();
      co_return co_await load;
    }
    const SnapshotReaderOptions options{address_.volume_id, address_.snapshot_id, clients_.memory};
    auto reader = co_await open_snapshot_reader(clients_.loop, *store_, *root_register_, options);
    CO_RETURN_IF_ERROR(reader);
    reader_ = *std::move(reader);
    co_return Status();
  }

  Future<Status> load_root_with_access(bool needs_current_root) {
    Status status = co_await load_root(needs_current_root);
    if (is_denial(status)) {
      status = co_await fetch_capability();
      CO_RETURN_IF_ERROR(status);
      status = co_await load_root(needs_current_root);
    }
    // kFenced would end the lease of the clone that reads.
    co_return is_denial(status) ? make_error(ErrorCode::kPermissionDenied, "{}", status) : status;
  }

  // Makes the lower layers those of the reader's present root.
  Status update_lower_layers() {
    const proto::Root& root = reader_->get_root();
    if (!root.has_legacy_layer()) {
      legacy_layer_.reset();
    } else if (!legacy_layer_) {
      legacy_layer_ = clients_.legacy_client.open_legacy_layer(root.legacy_layer());
    }
    if (!root.has_parent()) {
      parent_.reset();
    } else if (!parent_) {
      auto parent = opener_.find_or_open_layers(decode_snapshot_address(root.parent()));
      for (const SnapshotLayers* layers = parent.get(); layers != nullptr;
           layers = layers->parent_.get()) {
        if (layers == this) {
          return make_error(ErrorCode::kCorruption, "volume_id={} is its own ancestor",
                            address_.volume_id);
        }
      }
      parent_ = std::move(parent);
    }
    return {};
  }

  Future<Status> renew_chain() {
    Future<Status> capability = fetch_capability();
    if (!reader_) {
      co_await clients_.groups.read_current_groups();
    }
    Status status = co_await capability;
    CO_RETURN_IF_ERROR(status);
    if (!reader_) {
      status = co_await reload_.request_read();
      CO_RETURN_IF_ERROR(status);
    }
    CO_RETURN_IF_ERROR(update_lower_layers());
    if (const std::shared_ptr<SnapshotLayers> parent = parent_) {
      status = co_await parent->renew_access();
    }
    if (status.is_ok()) {
      co_return status;
    }
    const Status reload_status = co_await reload_.request_read();
    co_return reader_->get_root().has_parent() ? status : reload_status;
  }

  template <typename Value>
  Future<Result<Value>> query_layers(BlockRange range, ReadPayer payer) {
    CO_RETURN_IF_ERROR(update_lower_layers());
    const proto::Root& root = reader_->get_root();
    const std::array lower_layers{LowerLayer{legacy_layer_, root.legacy_layer().block_count()},
                                  LowerLayer{parent_, root.parent().block_count()}};
    const auto store = clients_.stripe_client.open_store_for_payer(address_.volume_id, payer);
    Result<Value> value = Value();
    if constexpr (std::is_same_v<Value, Extents>) {
      value = co_await reader_->read(range, store.get());
    } else {
      value = co_await reader_->find_written_ranges(range, store.get());
    }
    for (const LowerLayer& layer : lower_layers) {
      if (value.is_ok() && layer.volume) {
        Future<Result<Value>> query =
            &layer == &lower_layers.front()
                ? add_lower_layer(*std::move(value), range, layer, payer)
                : add_damaged_lower_layer(*std::move(value), range, layer, payer);
        value = co_await query;
      }
    }
    // The replicas of a layer that was converted since may be gone without saying so.
    if (value.get_status().get_code() == ErrorCode::kCorruption && lower_layers.front().volume) {
      const Status status = co_await reload_.request_read();
      if (status.is_ok() && !reader_->get_root().has_legacy_layer()) {
        co_return make_error(ErrorCode::kNotFound, "volume_id={} was converted",
                             address_.volume_id);
      }
    }
    if constexpr (std::is_same_v<Value, Extents>) {
      // A former ancestor was encrypted after this volume was flattened, so the root is outdated.
      if (value.is_ok() && !has_keys(*value)) {
        co_return make_error(ErrorCode::kNotFound,
                             "the root of volume_id={} lacks a key of block={} count={}",
                             address_.volume_id, range.first, range.count);
      }
    }
    co_return std::move(value);
  }

  template <typename Value, typename StartQuery>
  Future<Result<Value>> run_query(StartQuery start_query) {
    if (!reader_) {
      const Status status = co_await renew_access();
      CO_RETURN_IF_ERROR(reader_ ? Status() : status);
    }
    RootVersion version = get_version();
    std::pair<bool, bool> lower_layers = list_lower_layers();
    Future<Result<Value>> query = start_query();
    for (Backoff backoff = kStallBackoff;;) {
      Future<> timer = clients_.loop.sleep_for(backoff.take_delay());
      co_await wait_for_any(query, timer);
      const bool is_complete = query.is_ready();
      const Status error = is_complete ? query.get_value().get_status() : Status();
      if (is_complete && error.get_code() != ErrorCode::kNotFound &&
          error.get_code() != ErrorCode::kUnavailable && !is_denial(error)) {
        co_return query.take_value();
      }
      Future<Status> reload = update_.request_read();
      if (!is_complete) {
        co_await wait_for_any(query, reload);
        if (query.is_ready()) {
          continue;
        }
      }
      const Status status = co_await reload;
      CO_RETURN_IF_ERROR(status);
      // The reader's own reload reports kFenced for a capability that has been replaced since.
      // The reader itself repeats a query that waits for the stripes of an outdated root.
      if ((is_complete && version != get_version()) || lower_layers != list_lower_layers() ||
          error.get_code() == ErrorCode::kFenced) {
        COUNT_PROBE("layers.query_repeated_after_reload");
        version = get_version();
        lower_layers = list_lower_layers();
        query = start_query();
      } else if (is_complete && error.get_code() == ErrorCode::kNotFound &&
                 address_.snapshot_id == kRemainingStateId) {
        // A lost commit had copied the block, after which its lower layer was freed.
        co_return make_error(ErrorCode::kCorruption, "{}", error);
      } else if (is_complete) {
        co_return error;
      }
    }
  }

  SnapshotOpener& opener_;
  const SnapshotClients& clients_;
  const SnapshotAddress address_;
  std::unique_ptr<PacedStripeStore> store_;  // For loading the map.
  std::unique_ptr<RootRegister> root_register_;
  std::unique_ptr<SnapshotReader> reader_;  // Null until the first load has succeeded.
  std::shared_ptr<BackendVolume> legacy_layer_;
  std::shared_ptr<SnapshotLayers> parent_;
  CoalescedRead reload_{[this] { return load_root_with_access(/*needs_current_root=*/true); }};
  // It is used only once `reader_` exists.
  CoalescedRead update_{[this] { return load_root_with_access(/*needs_current_root=*/false); }};
  CoalescedRead renewal_{[this] { return renew_chain(); }};
  WrittenRegions written_regions_{std::bind_front(&SnapshotLayers::find_own_written_ranges, this)};
};

std::shared_ptr<SnapshotLayers> SnapshotOpener::find_or_open_layers(SnapshotAddress address) {
  // Unlike a snapshot, that state changes, and each caller needs the current one.
  if (address.snapshot_id == kRemainingStateId) {
    return std::make_shared<SnapshotLayers>(*this, address);
  }
  std::shared_ptr<SnapshotLayers> layers = layers_[address].lock();
  if (!layers) {
    layers = std::make_shared<SnapshotLayers>(*this, address);
    layers_[address] = layers;
  }
  return layers;
}

std::unique_ptr<LayeredVolume> SnapshotOpener::open_snapshot(SnapshotAddress address) {
  return std::make_unique<SnapshotView>(clients_.stripe_client, find_or_open_layers(address),
                                        address);
}

}  // namespace twinblk::stripe
