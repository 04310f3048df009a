#include "backend/volume/rootless_volume.h"

#include <utility>
#include <vector>

#include "backend/api/read_only_volume.h"
#include "backend/volume/block_reader.h"
#include "backend/volume/map/damaged_map.h"

namespace twinblk::stripe {
namespace {

class RootlessVolume final : public ReadOnlyVolume {
 public:
  RootlessVolume(EventLoop& loop, std::unique_ptr<StripeStore> store,
                 std::unique_ptr<RootRegister> root_register, VolumeOptions options)
      : store_(std::move(store)),
        root_register_(std::move(root_register)),
        context_(loop, *store_, *root_register_, std::move(options), proto::Root()) {}

  Future<Result<bool>> load_map() { return load_state_without_root(context_); }

  Future<Result<std::vector<Extent>>> read(BlockRange range) override {
    return reader_.read_blocks(range, {*store_, context_.volume_generations});
  }

  Future<Result<WrittenRanges>> find_written_ranges(BlockRange range) override {
    return reader_.find_written_ranges_by_leaf(range, {*store_, context_.volume_generations});
  }

  Future<Result<std::vector<BlockRange>>> find_allocated_ranges(BlockRange range) override {
    Result<WrittenRanges> written = co_await find_written_ranges(range);
    CO_RETURN_IF_ERROR(written);
    co_return std::move(written->allocated);
  }

  void set_rate(const VolumeRate& /*rate*/) override {}

 private:
  std::unique_ptr<StripeStore> store_;
  std::unique_ptr<RootRegister> root_register_;
  VolumeContext context_;
  BlockReader reader_{context_};
};

}  // namespace

Future<Result<std::unique_ptr<BackendVolume>>> open_rootless_volume(
    EventLoop& loop, std::unique_ptr<StripeStore> store,
    std::unique_ptr<RootRegister> root_register, VolumeOptions options) {
  auto volume = std::make_unique<RootlessVolume>(loop, std::move(store), std::move(root_register),
                                                 std::move(options));
  const Result<bool> has_stripes = co_await volume->load_map();
  CO_RETURN_IF_ERROR(has_stripes);
  co_return std::unique_ptr<BackendVolume>(*has_stripes ? std::move(volume) : nullptr);
}

}  // namespace twinblk::stripe
