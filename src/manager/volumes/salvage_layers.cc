#include "manager/volumes/salvage_layers.h"

#include <array>
#include <utility>
#include <vector>

#include "backend/layers/lower_layer.h"
#include "backend/root/root_client.h"
#include "backend/volume/remaining_volume.h"
#include "backend/volume/snapshot_reader.h"
#include "base/probe.h"
#include "manager/images/snapshot_access.h"
#include "manager/volumes/volume_roots.h"

namespace twinblk {
namespace {

using Extents = std::vector<Extent>;
using Ranges = std::vector<BlockRange>;

// Only damaged roots form a longer chain.
constexpr std::size_t kMaxLayerCount = 4 * kMaxParentCount;

bool is_lost_layer(const Status& status) {
  return status.get_code() == ErrorCode::kCorruption || status.get_code() == ErrorCode::kRefused;
}

class SalvageLayer : public ReadOnlyVolume {
 public:
  Future<Result<Ranges>> find_allocated_ranges(BlockRange range) final {
    Result<WrittenRanges> written = co_await find_written_ranges(range);
    CO_RETURN_IF_ERROR(written);
    co_return std::move(written->allocated);
  }
  void set_rate(const VolumeRate& /*rate*/) final {}
};

// The own layer of a snapshot whose map is intact.
struct IntactLayer final : SalvageLayer {
  Future<Result<Extents>> read(BlockRange range) override { return reader->read(range); }
  Future<Result<WrittenRanges>> find_written_ranges(BlockRange range) override {
    return reader->find_written_ranges(range);
  }

  std::unique_ptr<stripe::StripeStore> store;
  std::unique_ptr<stripe::RootRegister> root_register;
  std::unique_ptr<stripe::SnapshotReader> reader;
};

// A parent that was freed after a commit that is lost or rolled back.
struct FreedLayer final : SalvageLayer {
  Future<Result<Extents>> read(BlockRange range) override {
    return Future<Result<Extents>>::make_ready(Extents{{.range = range, .is_unwritten = true}});
  }
  Future<Result<WrittenRanges>> find_written_ranges(BlockRange range) override {
    return Future<Result<WrittenRanges>>::make_ready(WrittenRanges{.lost = {range}});
  }
};

struct LayerStack final : SalvageLayer {
  Future<Result<Extents>> read(BlockRange range) override {
    Result<Extents> extents = co_await own_layer->read(range);
    for (const LowerLayer& layer : lower_layers) {
      if (extents.is_ok()) {
        Future<Result<Extents>> query = add_lower_layer(*std::move(extents), range, layer, payer);
        extents = co_await query;
        CO_RETURN_IF_ERROR(translate_error(extents.get_status()));
      }
    }
    co_return std::move(extents);
  }

  Future<Result<WrittenRanges>> find_written_ranges(BlockRange range) override {
    Result<WrittenRanges> written = co_await own_layer->find_written_ranges(range);
    CO_RETURN_IF_ERROR(written);
    for (const LowerLayer& layer : lower_layers) {
      Future<Result<WrittenRanges>> query = add_lower_layer(*written, range, layer, payer);
      Result<WrittenRanges> combined = co_await query;
      const Status status = translate_error(combined.get_status());
      if (status.get_code() == ErrorCode::kCorruption) {
        written = add_unreadable_layer(*std::move(written), range, layer);
      } else {
        CO_RETURN_IF_ERROR(status);
        written = std::move(combined);
      }
    }
    co_return std::move(written);
  }

  // A lower layer is freed after the commit that has copied it, which may be a lost one.
  Status translate_error(const Status& status) const {
    if (status.get_code() == ErrorCode::kNotFound && !is_own_layer_damaged) {
      return make_error(ErrorCode::kConflict, "{}", status);
    }
    return status.get_code() == ErrorCode::kNotFound || is_lost_layer(status)
               ? make_error(ErrorCode::kCorruption, "{}", status)
               : status;
  }

  std::unique_ptr<BackendVolume> own_layer;
  bool is_own_layer_damaged = false;
  std::array<LowerLayer, 2> lower_layers;  // The legacy layer and the parent.
  ReadPayer payer;
};

class LayerOpener {
 public:
  LayerOpener(ManagerContext& context, const proto::VolumeRecord& payer,
              bool replaces_lost_leaves = false)
      : context_(context),
        access_(context.volume_roots->get_snapshot_access()),
        payer_{VolumeId{kRemainingStateId}, payer.paid_iops(), payer.weight()},
        replaces_lost_leaves_(replaces_lost_leaves) {}

  Future<Result<SalvageLayers>> open_parent(std::uint64_t clone_id, SnapshotAddress address) {
    if (++layer_count_ > kMaxLayerCount) {
      co_return make_error(ErrorCode::kCorruption, "volume_id={} is its own ancestor", clone_id);
    }
    if (replaces_lost_leaves_) {
      co_return co_await open_remaining_parent(clone_id, address);
    }
    const std::shared_ptr<LayeredVolume> chain = open_snapshot(context_, address);
    chain->set_rate({payer_.paid_iops, payer_.weight});
    const Status status = co_await chain->renew_access();
    if (!is_lost_layer(status)) {
      CO_RETURN_IF_ERROR(status);
      SalvageLayers layers{.volume = chain, .has_stripes = true};
      co_return std::move(layers);
    }
    auto layer = std::make_unique<IntactLayer>();
    layer->store = open_store(address);
    layer->root_register = open_root_register(address);
    const stripe::SnapshotReaderOptions options{address.volume_id, address.snapshot_id,
                                                access_.memory};
    auto reader = co_await stripe::open_snapshot_reader(context_.loop, *layer->store,
                                                        *layer->root_register, options);
    if (!is_lost_layer(reader.get_status())) {
      CO_RETURN_IF_ERROR(reader);
      layer->reader = *std::move(reader);
      const proto::Root root = layer->reader->get_root();
      stripe::RemainingVolume own{std::move(layer), /*has_stripes=*/true};
      co_return co_await add_lower_layers(std::move(own), root, /*is_damaged=*/false);
    }
    COUNT_PROBE("manager.damaged_ancestor_salvaged");
    co_return co_await open_remaining_parent(clone_id, address);
  }

  Future<Result<SalvageLayers>> open_remaining_parent(std::uint64_t clone_id,
                                                      SnapshotAddress address) {
    const auto root_register = open_root_register(address);
    const Result<proto::Root> root = co_await root_register->read_root();
    stripe::RemainingVolumeOptions remaining{.snapshot_id = address.snapshot_id,
                                             .generations = list_parent_generations(clone_id)};
    if (root.get_status().get_code() != ErrorCode::kRefused) {
      CO_RETURN_IF_ERROR(root);
      remaining.root = *root;
    }
    co_return co_await open_damaged_layers(address, std::move(remaining));
  }

  Future<Result<SalvageLayers>> open_damaged_layers(SnapshotAddress address,
                                                    stripe::RemainingVolumeOptions options) {
    options.volume_id = address.volume_id;
    options.memory = access_.memory;
    const proto::Root root = options.root ? *options.root : derive_root(address.volume_id);
    auto opening = stripe::open_remaining_volume(context_.loop, open_store(address),
                                                 open_root_register(address), std::move(options));
    Result<stripe::RemainingVolume> own = co_await opening;
    CO_RETURN_IF_ERROR(own);
    co_return co_await add_lower_layers(*std::move(own), root, /*is_damaged=*/true);
  }

 private:
  std::unique_ptr<stripe::StripeStore> open_store(const SnapshotAddress& address) {
    return access_.stripe_client.open_store_for_payer(address.volume_id, payer_);
  }

  std::unique_ptr<stripe::RootRegister> open_root_register(const SnapshotAddress& address) {
    return stripe::create_root_register(context_.loop, context_.rpc_client,
                                        context_.volume_roots->get_groups(), address.volume_id,
                                        stripe::GroupId{address.root_group_id});
  }

  stripe::GenerationSet list_parent_generations(std::uint64_t clone_id) const {
    stripe::GenerationSet generations;
    if (const proto::VolumeRecord* clone = context_.cache.find_volume(clone_id)) {
      for (const proto::GenerationRange& range : clone->parent_generations()) {
        generations.push_back({range.first_generation(), range.generation_count()});
      }
    }
    return generations;
  }

  // Returns the lower layers of a lost root, by the volume's record.
  proto::Root derive_root(VolumeId volume_id) const {
    proto::Root root;
    root.set_volume_id(to_integer(volume_id));
    const proto::VolumeRecord* record = context_.cache.find_volume(root.volume_id());
    if (record != nullptr && record->has_legacy_layer()) {
      *root.mutable_legacy_layer() = record->legacy_layer();
    }
    if (record != nullptr && record->has_parent() && !record->parent().is_incomplete()) {
      *root.mutable_parent() = record->parent();
    }
    return root;
  }

  Future<Result<SalvageLayers>> add_lower_layers(stripe::RemainingVolume own, proto::Root root,
                                                 bool is_damaged) {
    const auto stack = std::make_shared<LayerStack>();
    stack->own_layer = std::move(own.volume);
    stack->is_own_layer_damaged = is_damaged;
    stack->payer = payer_;
    SalvageLayers layers{stack, is_damaged, own.has_stripes || root.has_legacy_layer()};
    if (root.has_legacy_layer()) {
      stack->lower_layers.front() = {access_.legacy_client->open_legacy_layer(root.legacy_layer()),
                                     root.legacy_layer().block_count()};
    }
    if (root.has_parent()) {
      Result<SalvageLayers> parent =
          co_await open_parent(root.volume_id(), decode_snapshot_address(root.parent()));
      if (is_damaged && parent.get_status().get_code() == ErrorCode::kNotFound) {
        parent = SalvageLayers{std::make_shared<FreedLayer>()};
      }
      CO_RETURN_IF_ERROR(parent);
      stack->lower_layers.back() = {parent->volume, root.parent().block_count()};
      layers.is_damaged |= parent->is_damaged;
      layers.has_stripes |= parent->has_stripes;
    }
    co_return std::move(layers);
  }

  ManagerContext& context_;
  SnapshotAccess& access_;
  const ReadPayer payer_;
  const bool replaces_lost_leaves_;
  std::size_t layer_count_ = 0;
};

}  // namespace

Future<Result<SalvageLayers>> open_source_layers(ManagerContext& context,
                                                 proto::VolumeRecord source,
                                                 std::optional<proto::Root> root,
                                                 Sequence trim_sequence) {
  const Status status = co_await context.cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  LayerOpener opener(context, source);
  const SnapshotAddress address{VolumeId{source.id()}, source.root_group_id()};
  stripe::RemainingVolumeOptions options{.root = std::move(root), .trim_sequence = trim_sequence};
  co_return co_await opener.open_damaged_layers(address, std::move(options));
}

Future<Result<SalvageLayers>> open_parent_layers(ManagerContext& context,
                                                 proto::VolumeRecord target) {
  LayerOpener opener(context, target);
  co_return co_await opener.open_parent(target.id(), decode_snapshot_address(target.parent()));
}

Future<Result<SalvageLayers>> open_remaining_parent_layers(ManagerContext& context,
                                                           proto::VolumeRecord target) {
  LayerOpener opener(context, target, /*replaces_lost_leaves=*/true);
  co_return co_await opener.open_parent(target.id(), decode_snapshot_address(target.parent()));
}

}  // namespace twinblk
