#include "manager/images/image_creation.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "backend/chunk/image/clone_volume.h"
#include "backend/chunk/image/image_copier.h"
#include "backend/chunk/image/image_layout.h"
#include "base/probe.h"
#include "manager/command_binding.h"
#include "manager/images/image_catalog.h"
#include "manager/store/image_table.h"
#include "manager/volumes/attachment.h"
#include "manager/volumes/volume_catalog.h"
#include "manager/volumes/volume_roots.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;
using BuildResult = Result<proto::BuildImageResponse>;

constexpr Duration kMinPollInterval = 4ms;
constexpr Duration kMaxPollInterval = 200ms;
constexpr Duration kHostCallTimeout = 2s;

// It changes whenever another host, or another session, may write to the volume's backend object.
std::uint64_t get_source_epoch(const proto::VolumeRecord& volume) {
  return volume.lease().host().empty() ? volume.epoch() : volume.lease().epoch();
}

Status make_lease_change_error(const proto::VolumeRecord& source) {
  COUNT_PROBE("image.lease_changed_during_build");
  return make_error(ErrorCode::kConflict,
                    "the lease of volume {} changed, so the copy starts again", source.name());
}

Future<Status> require_not_refused(Operation& operation, const proto::VolumeRecord& volume) {
  const VolumeHealth health = co_await check_lasting_refusal(operation, volume);
  if (health.is_refused) {
    co_return make_error(ErrorCode::kRefused, "volume {} is refused: {}", volume.name(),
                         health.problem);
  }
  co_return Status();
}

// Builds the image that `record` names, and publishes it.
class ImageCreation {
 public:
  ImageCreation(Operation& operation, const proto::VolumeView& view, proto::ImageRecord record)
      : operation_(operation),
        context_(operation.context),
        view_(view),
        source_(view.volume()),
        record_(std::move(record)) {}

  // Stores the record with a new id, which releases the chunks of its previous one.
  Future<Status> start_new_build() {
    record_.set_source_name(source_.name());
    record_.set_source_volume_id(source_.id());
    record_.set_source_epoch(get_source_epoch(source_));
    Result<Transaction> conditions = Transaction();
    if (record_.revision() == 0) {
      conditions = co_await check_tombstones(operation_, make_image_key(record_.image().name()));
      CO_RETURN_IF_ERROR(conditions);
    }
    VolumeIdAllocator::TransactionFactory make_transaction = [&](std::uint64_t id) {
      record_.mutable_image()->set_id(id);
      operation_.started_image_ids.insert(id);
      Transaction transaction = *conditions;
      operation_.add_fence_comparison(transaction);
      add_conditional_write(transaction, make_image_key(record_.image().name()), record_);
      return transaction;
    };
    const Result<Revision> revision =
        co_await operation_.services.id_allocator.commit_creation(std::move(make_transaction));
    CO_RETURN_IF_ERROR(revision);
    record_.set_revision(*revision);
    co_return Status();
  }

  // Fails with kConflict if this build can never complete.
  Future<Status> finish_build() {
    Future<BuildResult> build = run_build();
    Future<Status> obsolescence = wait_until_obsolete();
    co_await wait_for_any(build, obsolescence);
    if (!build.is_ready()) {
      co_return obsolescence.take_value();
    }
    const BuildResult result = build.take_value();
    if (!result.is_ok() && result.get_status().get_code() != ErrorCode::kConflict) {
      // The partial copy may be what has filled the storage nodes.
      auto deletion = delete_image_record(operation_, record_);
      co_await wait_for_any(deletion);
    }
    CO_RETURN_IF_ERROR(result);
    record_.mutable_image()->set_size_bytes(result->size_bytes());
    record_.mutable_image()->set_stripe_exponents(result->stripe_exponents());
    record_.set_data_bytes(result->data_bytes());
    record_.set_is_complete(true);

    // I18: only this comparison shows that no other holder wrote while the copy was reading.
    const Result<proto::VolumeRecord> current = co_await context_.records.read_volume(source_.id());
    CO_RETURN_IF_ERROR(current);
    if (get_source_epoch(*current) != record_.source_epoch()) {
      co_return make_lease_change_error(source_);
    }
    Transaction transaction;
    co_return co_await commit_record(std::move(transaction));
  }

  const proto::ImageRecord& get_record() const { return record_; }

 private:
  Future<Status> commit_record(Transaction transaction) {
    add_conditional_write(transaction, make_image_key(record_.image().name()), record_);
    const Result<Revision> revision = co_await context_.records.commit(std::move(transaction));
    CO_RETURN_IF_ERROR(revision);
    record_.set_revision(*revision);
    co_return Status();
  }

  void report_progress(std::uint64_t data_bytes) {
    operation_.pending_step =
        fmt::format("the copy of volume {} has reached data_bytes={}", source_.name(), data_bytes);
  }

  // It uses the cache, so an outage of etcd does not end a long copy.
  Future<Status> wait_until_obsolete() {
    while (true) {
      co_await context_.loop.sleep_for(kMaxPollInterval);
      const MetadataCache& cache = context_.cache;
      const proto::VolumeRecord* current = cache.find_volume(source_.id());
      if (cache.is_volume_deleted(record_.image().id()) || cache.is_volume_deleted(source_.id())) {
        co_return Status(ErrorCode::kConflict, "another command changed the image or its volume");
      }
      if (current != nullptr && current->revision() > source_.revision() &&
          (get_source_epoch(*current) != record_.source_epoch() || !current->refusal().empty())) {
        co_return make_lease_change_error(source_);
      }
    }
  }

  Future<BuildResult> run_build() {
    const Status status = co_await operation_.confirm_allocation();
    CO_RETURN_IF_ERROR(status);
    Future<BuildResult> build = source_.lease().host().empty() ? copy_here() : poll_holder();
    co_return co_await build;
  }

  Future<BuildResult> poll_holder() {
    const std::string& host = source_.lease().host();
    proto::BuildImageRequest request;
    request.set_volume_id(source_.id());
    request.set_lease_epoch(record_.source_epoch());
    request.set_image_id(record_.image().id());
    request.set_image_name(record_.image().name());
    const proto::NodeRecord* node = find_view_node(view_, host);
    const Endpoint endpoint = node == nullptr ? Endpoint() : get_volume_endpoint(*node, source_);
    for (Duration interval = kMinPollInterval;;
         interval = std::min(interval * 3 / 2, kMaxPollInterval)) {
      BuildResult response = co_await context_.call_shard<proto::BuildImageResponse>(
          endpoint, request, kHostCallTimeout);
      const ErrorCode code = response.get_status().get_code();
      if (code == ErrorCode::kUnavailable || code == ErrorCode::kTimeout) {
        operation_.pending_step = fmt::format("lease holder {} of volume {} is not copying it ({})",
                                              host, source_.name(), response.get_status());
        const Status status = co_await require_not_refused(operation_, source_);
        CO_RETURN_IF_ERROR(status);
      } else if (!response.is_ok() || response->is_complete()) {
        co_return std::move(response);
      } else {
        report_progress(response->data_bytes());
      }
      co_await context_.loop.sleep_for(interval);
    }
  }

  // Without a lease the volume has no dirty data and no writer.
  Future<BuildResult> copy_here() {
    COUNT_PROBE("image.copied_by_manager");
    operation_.pending_step = "the storage nodes are not ready";
    Backend& backend = operation_.services.backend;
    const std::uint64_t block_count = divide_rounding_up(source_.size_bytes(), kBlockSize);
    auto source_opening = open_stored_volume(backend, source_);
    const std::unique_ptr<BackendVolume> stored = co_await source_opening;
    const VolumeRate rate{source_.paid_iops(), source_.weight()};
    stored->set_rate(rate);
    auto layout = choose_stripe_exponents(
        context_.loop, std::bind_front(&BackendVolume::find_allocated_ranges, stored.get()),
        block_count);
    const Result<std::string> exponents = co_await layout;
    CO_RETURN_IF_ERROR(exponents);
    auto image_opening = open_new_image(backend, VolumeId{record_.image().id()}, *exponents);
    std::unique_ptr<BackendVolume> image = co_await image_opening;
    image->set_rate(rate);
    ImageCopier copier(context_.loop, *stored, std::move(image), block_count);
    Future<Status> copy = copier.copy_blocks(rate.paid_iops);
    while (!copy.is_ready()) {
      CO_RETURN_IF_ERROR(copier.check_progress());
      report_progress(copier.get_data_bytes());
      Future<> timer = context_.loop.sleep_for(kMaxPollInterval);
      co_await wait_for_any(copy, timer);
    }
    CO_RETURN_IF_ERROR(copy.get_value());
    proto::BuildImageResponse response;
    response.set_size_bytes(source_.size_bytes());
    response.set_stripe_exponents(*exponents);
    response.set_data_bytes(copier.get_data_bytes());
    co_return std::move(response);
  }

  Operation& operation_;
  ManagerContext& context_;
  const proto::VolumeView& view_;
  const proto::VolumeRecord& source_;
  proto::ImageRecord record_;
};

Status check_source(const NamedVolume& volume) {
  const proto::VolumeRecord& record = volume.get_record();
  if (is_salvage_in_progress(volume.name, record)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume {} is an incomplete copy; finish its salvage first", record.name());
  }
  if (!record.refusal().empty()) {
    return Status(ErrorCode::kRefused, record.refusal());
  }
  // A holder without the attachment releases the lease as soon as it has destaged the log.
  if (!record.lease().host().empty() && record.lease().host() != record.attachment().host()) {
    return make_error(ErrorCode::kTimeout, "lease holder {} has not finished destaging volume {}",
                      record.lease().host(), record.name());
  }
  return {};
}

Status check_existing_image(const Operation& operation, const proto::ImageRecord& record,
                            const admin::v1::CreateImageRequest& request,
                            std::uint64_t request_id) {
  if (record.revision() != 0 && record.source_name() != request.volume_name()) {
    return make_error(ErrorCode::kAlreadyExists,
                      "image {0} already exists from volume {1}; choose another name or run "
                      "`twinblk image delete {0}`",
                      request.name(), record.source_name());
  }
  // Only a restore of the metadata leaves clones of an incomplete image.
  if (record.revision() != 0 && !record.is_complete() &&
      count_clones(operation.context.cache, record.image().id()) > 0) {
    return make_error(ErrorCode::kAlreadyExists,
                      "image {} is incomplete but has clones; choose another name", request.name());
  }
  // Two commands must not restart each other's builds indefinitely.
  if (!record.is_complete() && operation.image_request_id &&
      record.request_id() != *operation.image_request_id) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "another command {} image {}; see `twinblk image list`",
                      record.revision() == 0 ? "deleted" : "is now creating", request.name());
  }
  if (!record.is_complete() && operation.binding && record.request_id() != request_id) {
    const bool is_present = record.revision() != 0;
    if (operation.binding->has_image_request_id() != is_present ||
        operation.binding->image_request_id() != record.request_id()) {
      return operation.make_superseded_error(fmt::format("{} image {}; see `twinblk image list`",
                                                         is_present ? "is creating" : "deleted",
                                                         request.name()));
    }
  }
  return {};
}

}  // namespace

Future<Result<admin::v1::Image>> try_create_image(Operation& operation,
                                                  const admin::v1::CreateImageRequest& request) {
  CO_RETURN_IF_ERROR(require_chunk_backend(operation.context, "images"));
  Result<proto::ImageRecord> record = co_await read_image(operation.context, request.name());
  CO_RETURN_IF_ERROR(record);
  const std::uint64_t request_id =
      request.request_id() != 0 ? request.request_id() : operation.get_command_id();
  CO_RETURN_IF_ERROR(check_existing_image(operation, *record, request, request_id));
  const Result<NamedVolume> volume = co_await read_named_volume(operation, request.volume_name());
  CO_RETURN_IF_ERROR(volume);
  const proto::VolumeRecord& source = volume->get_record();
  if (record->is_complete()) {
    if (record->source_volume_id() != source.id()) {
      co_return make_error(ErrorCode::kAlreadyExists,
                           "image {} already exists from an earlier volume named {}",
                           request.name(), source.name());
    }
    admin::v1::Image image =
        describe_image(*record, count_clones(operation.context.cache, record->image().id()));
    image.set_was_present(record->request_id() != request_id);
    co_return std::move(image);
  }
  if (const Status status = check_source(*volume); !status.is_ok()) {
    const Status refusal = co_await require_not_refused(operation, source);
    co_return refusal.is_ok() ? status : refusal;
  }

  // Only a lease holder can continue a build, and only for the command whose cut it has.
  const bool can_continue = record->request_id() == request_id && !source.lease().host().empty() &&
                            record->source_volume_id() == source.id() &&
                            record->source_epoch() == get_source_epoch(source) &&
                            record->image().id() != operation.failed_image_id;
  // Each call replaces another call's build at most once. The client repeats the call that it waits
  // for, and an abandoned one ends here.
  if (!can_continue && operation.image_request_id &&
      !operation.started_image_ids.contains(record->image().id())) {
    COUNT_PROBE("image.call_preempted");
    operation.is_preempted = true;
    co_return make_error(ErrorCode::kUnavailable,
                         "another call of this command is creating image {}; repeat the call",
                         request.name());
  }
  record->mutable_image()->set_name(request.name());
  record->set_request_id(request_id);
  ImageCreation creation(operation, volume->view, *std::move(record));
  if (!can_continue) {
    const Status status = co_await creation.start_new_build();
    CO_RETURN_IF_ERROR(status);
  }
  operation.image_request_id = request_id;
  operation.started_image_ids.insert(creation.get_record().image().id());
  const Status status = co_await creation.finish_build();
  if (status.get_code() == ErrorCode::kConflict) {
    operation.failed_image_id = creation.get_record().image().id();
  }
  CO_RETURN_IF_ERROR(status);
  co_return describe_image(creation.get_record(), 0);
}

}  // namespace twinblk
