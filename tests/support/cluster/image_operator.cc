#include "support/cluster/image_operator.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "backend/root/root_client.h"
#include "base/probe.h"
#include "manager/store/image_table.h"
#include "manager/store/records.h"
#include "metadata/placement/group_cache.h"
#include "support/cluster/volume_ciphers.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeout = 20s;

}  // namespace

ImageOperator::ImageOperator(Scenario& scenario)
    : scenario_(scenario),
      cluster_(scenario.get_cluster()),
      loop_(cluster_.get_operator_loop()),
      network_(cluster_.get_fabric(), loop_, {"image-reader", "manager"}),
      rpc_client_(loop_, network_),
      manager_client_(loop_, rpc_client_, cluster_.get_manager_endpoints()),
      groups_(stripe::create_group_directory(loop_, rpc_client_, manager_client_)),
      stripe_client_(loop_, rpc_client_, *groups_),
      legacy_client_(conversion::create_legacy_client(loop_, rpc_client_, manager_client_)),
      opener_({loop_, rpc_client_, *groups_, stripe_client_, *legacy_client_,
               stripe::create_map_memory(64 * kMiB)}) {}

std::vector<std::string> ImageOperator::list_image_names() const {
  std::vector<std::string> names;
  names.reserve(images_.size());
  for (const auto& [name, image] : images_) {
    names.push_back(name);
  }
  return names;
}

Future<Result<Buffer>> ImageOperator::read_image(std::string image_name) {
  const Result<proto::ImageRecord> record = parse_record<proto::ImageRecord>(
      cluster_.get_metadata_server().read_key(make_image_key(image_name)));
  CO_RETURN_IF_ERROR(record);
  const Result<proto::VolumeRecord> source = parse_record<proto::VolumeRecord>(
      cluster_.get_metadata_server().read_key(make_volume_key(record->source_volume_id())));
  CO_RETURN_IF_ERROR(source);
  if (source->revision() == 0) {
    co_return make_error(ErrorCode::kNotFound, "image {} has no volume record", image_name);
  }
  const std::unique_ptr<BackendVolume> image = opener_.open_snapshot(
      {VolumeId{source->id()}, source->root_group_id(), record->image().id()});
  image->set_rate({.paid_iops = 1000, .weight = 1000});
  const BlockRange range{0, divide_rounding_up(record->image().size_bytes(), kBlockSize)};
  const Result<std::vector<Extent>> extents = co_await image->read(range);
  CO_RETURN_IF_ERROR(extents);
  std::map<std::uint32_t, BlockCipher> ciphers;
  if (const auto& key_source = cluster_.get_options().key_source) {
    const auto root_register =
        stripe::create_root_register(loop_, rpc_client_, *groups_, VolumeId{source->id()},
                                     stripe::GroupId{source->root_group_id()});
    const Result<proto::Root> root = co_await root_register->read_root();
    CO_RETURN_IF_ERROR(root);
    ciphers = create_ciphers(*key_source, *root);
  }
  BufferList buffers;
  for (const Extent& extent : *extents) {
    if (extent.is_zero()) {
      append_zeroes(buffers, extent.range.get_size_bytes());
    } else if (!ciphers.empty()) {
      // A plaintext block of an encrypted volume throws.
      buffers.push_back(
          ciphers.at(extent.data.key_id).decrypt_buffer(extent.range.first, extent.data.bytes));
    } else {
      buffers.push_back(extent.data.bytes);
    }
  }
  co_return concatenate_buffers(buffers).get_slice(0, record->image().size_bytes());
}

Future<Status> ImageOperator::read_unchecked_images() {
  for (const std::string& name : unchecked_names_) {
    COUNT_PROBE("operator.image_read_after_faults");
    const Result<Buffer> contents = co_await read_image(name);
    CO_RETURN_IF_ERROR(contents);
  }
  for (const auto& entry : images_) {
    if (!entry.second.is_deletion_requested) {
      const Result<Buffer> contents = co_await read_image(entry.first);
      CO_RETURN_IF_ERROR(contents);
      if (!std::ranges::equal(contents->get_bytes(), entry.second.contents.get_bytes())) {
        co_return make_error(ErrorCode::kInternal, "image {} has changed", entry.first);
      }
    }
  }
  co_return Status();
}

Future<std::string> ImageOperator::create_image(VolumeWorkload& volume, Duration first_timeout) {
  admin::v1::CreateImageRequest request;
  request.set_name(fmt::format("image{}", name_count_++));
  request.set_volume_name(volume.get_name());
  VolumeHistory& history = volume.get_history();
  SnapshotInterval interval;
  Result<admin::v1::Image> image = Status(ErrorCode::kTimeout, "not started");
  for (Duration timeout = first_timeout; !image.is_ok() && timeout != 0s;
       timeout = timeout == kTimeout ? 0s : kTimeout) {
    spdlog::info("operator: creating {} from {}", request.name(), volume.get_name());
    const std::uint64_t start_time = history.advance_time();
    request.set_request_id(start_time);
    auto call = cluster_.call_manager_with_retries(&Manager::create_image, request, timeout);
    image = co_await call;
    spdlog::info("operator: creation of {}: {}", request.name(), image.get_status());
    // A repeated command takes a new cut, unless the interrupted one has completed the image.
    if (interval.start_time == 0 || (image.is_ok() && !image->was_present())) {
      interval.start_time = start_time;
    }
  }
  if (!image.is_ok()) {
    co_return std::string();
  }
  interval.end_time = history.advance_time();
  Future<Result<Buffer>> read = read_image(request.name());
  const Result<Buffer> contents =
      co_await limit_duration(cluster_.get_operator_loop(), kTimeout, std::move(read));
  if (!contents.is_ok()) {
    unchecked_names_.push_back(request.name());
    co_return std::string();
  }
  COUNT_PROBE("operator.image_checked");
  history.complete_snapshot(interval, *contents);
  images_.emplace(request.name(), Image{&volume, *contents});
  co_return request.name();
}

Future<VolumeWorkload*> ImageOperator::create_clone(std::string image_name,
                                                    WorkloadOptions options) {
  Image& image = images_.at(image_name);
  options.image_name = image_name;
  options.size_bytes = std::max(options.size_bytes, image.contents.get_size());
  auto clone =
      std::make_unique<VolumeWorkload>(cluster_, fmt::format("clone{}", name_count_++), options);
  clone->get_history().inherit_contents(image.source->get_history(), image.contents);
  spdlog::info("operator: creating {} from {}", clone->get_name(), image_name);
  const Status status = co_await clone->create_volume(kTimeout);
  if (status.get_code() == ErrorCode::kNotFound && !image.is_deletion_requested) {
    cluster_.record_violation(status);
  }
  if (!status.is_ok()) {
    co_return nullptr;
  }
  COUNT_PROBE("operator.clone_created");
  co_return &scenario_.add_volume(std::move(clone));
}

Future<Status> ImageOperator::delete_image(std::string image_name) {
  Image& image = images_.at(image_name);
  image.is_deletion_requested = true;
  admin::v1::DeleteImageRequest request;
  request.set_name(image_name);
  spdlog::info("operator: deleting {}", image_name);
  auto call = cluster_.call_manager_with_retries(&Manager::delete_image, request, kTimeout);
  co_return get_status(co_await call);
}

}  // namespace twinblk
