#include "host/destage/image_builder.h"

#include <spdlog/spdlog.h>

#include <optional>
#include <utility>

#include "backend/chunk/image/clone_volume.h"
#include "backend/chunk/image/image_copier.h"
#include "backend/chunk/image/image_layout.h"
#include "base/paid_io.h"
#include "base/probe.h"
#include "host/destage/cut_view.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

// Longer than the command takes to move to another manager.
constexpr Duration kPollTimeout = 10s;
constexpr Duration kSupervisionInterval = 500ms;
constexpr std::size_t kMaxResultCount = 16;
// Preserving a guest's writes can take the whole paid rate. This part is for the other blocks.
constexpr double kCopyOverheadRatio = 0.5;
// Dirty blocks are preserved in batches of half a second of the paid rate, within these limits.
constexpr std::uint64_t kMinPreservedIoCount = 256;
constexpr std::uint64_t kMaxPreservedIoCount = 1024;
constexpr Duration kDirtyPollInterval = 50ms;

}  // namespace

class ImageBuilder::Build {
 public:
  Build(ImageBuilder& builder, VolumeId image_id) : builder_(builder) {
    result_ = build_image(image_id);
  }
  Build(const Build&) = delete;
  Build& operator=(const Build&) = delete;
  ~Build() { builder_.backend_.set_gate(nullptr); }

  Future<Status>& get_result() { return result_; }
  Status check_progress() const { return copier_ ? copier_->check_progress() : Status(); }

  proto::BuildImageResponse create_response() const {
    proto::BuildImageResponse response = response_;
    response.set_data_bytes(copier_ ? copier_->get_data_bytes() : 0);
    return response;
  }

 private:
  Future<Status> build_image(VolumeId image_id) {
    ShardContext& context = builder_.scope_.context;
    const VolumeMetadata& metadata = builder_.scope_.metadata;
    const auto count_blocks = [&metadata] {
      return divide_rounding_up(metadata.get_record().size_bytes(), kBlockSize);
    };
    // A view of its own keeps the copy out of the read cache and the guest's share of the backend.
    auto source_opening = open_stored_volume(context.backend, metadata.get_record());
    auto layout = choose_stripe_exponents(
        context.loop, std::bind_front(&VolumeContents::find_allocated_ranges, &builder_.contents_),
        count_blocks());
    stored_ = co_await source_opening;
    const Result<std::string> exponents = co_await layout;
    CO_RETURN_IF_ERROR(exponents);
    auto image_opening = open_new_image(context.backend, image_id, *exponents);
    std::unique_ptr<BackendVolume> image = co_await image_opening;
    VolumeRate rate = metadata.get_rate();
    rate.overhead_ratio = kCopyOverheadRatio;
    stored_->set_rate(rate);
    image->set_rate(rate);
    const BlockRange all_blocks{0, kMaxVolumeSizeBytes / kBlockSize};
    co_await builder_.contents_.get_hidden_blocks().wait_until_visible(all_blocks);

    // I18: these steps take the cut, without a suspension between them.
    view_.emplace(context.loop, builder_.contents_, *stored_);
    copier_.emplace(context.loop, *view_, std::move(image), count_blocks());
    builder_.backend_.set_gate(std::bind_front(&ImageCopier::preserve_ranges, &*copier_));
    builder_.destager_.request_cut(view_->get_cut());
    response_.set_size_bytes(metadata.get_record().size_bytes());
    response_.set_stripe_exponents(*exponents);
    spdlog::info("volume={}: copying cut_sequence={} to image_id={}", metadata.get_record().name(),
                 view_->get_cut(), image_id);

    co_await view_->load_index();
    // A clone's `stored_` remembers unwritten blocks, and does not see these writes.
    co_await builder_.backend_.wait_for_started_writes();
    const Future<> preservation = preserve_dirty_blocks(rate.paid_iops);
    const Status status = co_await copier_->copy_blocks(rate.paid_iops);
    response_.set_is_complete(status.is_ok());
    co_return status;
  }

  // Runs ahead of destage. Otherwise each round's reads and writes would alternate, at half the
  // rate.
  Future<> preserve_dirty_blocks(std::uint64_t paid_iops) {
    EventLoop& loop = builder_.scope_.context.loop;
    const DirtyIndex& index = builder_.contents_.get_index();
    const std::uint64_t max_io_count =
        std::clamp(paid_iops / 2, kMinPreservedIoCount, kMaxPreservedIoCount);
    for (Sequence sequence{};;) {
      sequence = std::max(sequence, index.get_destaged_sequence());
      std::vector<BlockRange> ranges;
      std::uint64_t io_count = 0;
      while (sequence < index.get_committed_sequence() && io_count < max_io_count) {
        const RecordHeader header = index.get_header(++sequence);
        io_count += header.is_zero ? 1 : count_paid_ios(header.range.get_size_bytes());
        if (!header.is_zero) {
          ranges.push_back(header.range);
        }
      }
      Future<> step = copier_->preserve_ranges(std::move(ranges));
      co_await step;
      step = io_count == 0 ? loop.sleep_for(kDirtyPollInterval) : loop.yield_to_requests();
      co_await step;
    }
  }

  ImageBuilder& builder_;
  proto::BuildImageResponse response_;
  std::unique_ptr<BackendVolume> stored_;
  std::optional<CutView> view_;
  std::optional<ImageCopier> copier_;
  Future<Status> result_;
};

ImageBuilder::ImageBuilder(LeaseScope& scope, VolumeContents& contents, GatedVolume& backend,
                           Destager& destager)
    : scope_(scope), contents_(contents), backend_(backend), destager_(destager) {}

ImageBuilder::~ImageBuilder() = default;

Result<proto::BuildImageResponse> ImageBuilder::poll_build(
    const proto::BuildImageRequest& request) {
  if (const auto result = results_.find(request.image_id()); result != results_.end()) {
    return result->second;
  }
  if (request.image_id() != image_id_ || !build_) {
    if (build_ && request.image_name() != image_name_) {
      return make_error(ErrorCode::kUnavailable, "image {} of the same volume is being created",
                        image_name_);
    }
    if (request.image_id() <= image_id_) {
      return make_error(ErrorCode::kConflict, "the build of image_id={} was superseded",
                        request.image_id());
    }
    supervisor_ = {};
    build_.reset();
    image_id_ = request.image_id();
    image_name_ = request.image_name();
    build_ = std::make_unique<Build>(*this, VolumeId{image_id_});
    supervisor_ = supervise_build();
  }
  poll_time_ = scope_.context.loop.get_time();
  return build_->create_response();
}

Future<> ImageBuilder::supervise_build() {
  EventLoop& loop = scope_.context.loop;
  co_await loop.yield();
  std::optional<Status> outcome;
  while (!outcome) {
    Future<> timer = loop.sleep_for(kSupervisionInterval);
    co_await wait_for_any(build_->get_result(), timer);
    if (build_->get_result().is_ready()) {
      outcome = build_->get_result().get_value();
    } else if (loop.get_time() - poll_time_ > kPollTimeout) {
      COUNT_PROBE("image.build_abandoned");
      outcome = make_error(ErrorCode::kConflict, "no manager asked for the image for timeout_s={}",
                           kPollTimeout / 1s);
    } else if (Status progress = build_->check_progress(); !progress.is_ok()) {
      outcome = std::move(progress);
    }
  }
  if (results_.size() == kMaxResultCount) {
    results_.erase(results_.begin());
  }
  if (outcome->is_ok()) {
    results_.emplace(image_id_, build_->create_response());
  } else {
    spdlog::warn("the build of image={} ended: {}", image_name_, *outcome);
    results_.emplace(image_id_, *outcome);
  }
  build_.reset();
}

}  // namespace twinblk
