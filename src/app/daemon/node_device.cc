#include "app/daemon/node_device.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <fstream>
#include <future>
#include <tuple>

#include "app/daemon/process_restart.h"
#include "base/checksum.h"
#include "io/detached_thread.h"
#include "io/device/startup_device.h"
#include "io/file_descriptor.h"
#include "io/whole_file.h"

namespace twinblk {
namespace {

class FailedDevice final : public Device {
 public:
  explicit FailedDevice(Status error) : error_(std::move(error)) {}

  std::uint64_t get_size_bytes() const override { return kMinDeviceBytesPerShard; }
  Future<Result<Buffer>> read(std::uint64_t /*offset*/, std::uint64_t /*size_bytes*/) override {
    return Future<Result<Buffer>>::make_ready(error_);
  }
  Future<Status> write(std::uint64_t /*offset*/, BufferList /*data*/, Durability) override {
    return sync();
  }
  Future<Status> sync() override { return Future<Status>::make_ready(error_); }

 private:
  Status error_;
};

class LabelBinding final : public ClusterBinding {
 public:
  LabelBinding(std::shared_ptr<OpenDeviceLabel> label, const ClusterVersion& version,
               std::atomic<std::uint32_t>& unconfirmed_shard_count)
      : label_(std::move(label)),
        version_(version),
        unconfirmed_shard_count_(unconfirmed_shard_count) {}

  std::uint64_t get_cluster_id() const override { return label_->get_initial_cluster_id(); }

  // The label lacks the node's cluster version if the drive was new or absent. After a failure the
  // managers judge the device by its contents, and the next start tries again.
  void confirm_cluster(std::uint64_t cluster_id) override {
    if (--unconfirmed_shard_count_ == 0) {
      start_detached_thread([label = label_, cluster_id, release = version_.get_release()] {
        std::ignore = label->update_label(cluster_id, release);
      });
    }
  }

 private:
  std::shared_ptr<OpenDeviceLabel> label_;
  const ClusterVersion& version_;
  std::atomic<std::uint32_t>& unconfirmed_shard_count_;
};

Result<DeviceFile> open_device_file(DeviceFileOptions options) {
  const std::filesystem::path directory = options.path.parent_path();
  std::error_code error;
  if (is_device_node_path(options.path)) {
    if (std::filesystem::status(options.path, error).type() ==
        std::filesystem::file_type::not_found) {
      return Status(ErrorCode::kNotFound, "it does not exist, and no file is created under /dev");
    }
    options.size_bytes = 0;
  }
  std::filesystem::create_directories(directory, error);
  if (error) {
    return make_file_error("create", directory.native(), error.value());
  }
  options.lock_timeout = std::chrono::seconds(4);
  return DeviceFile::open(options);
}

// A hung device or file system blocks the system calls of open_device_file(). Only the creation of
// a file may take long.
Result<DeviceFile> open_unless_hung(const DeviceFileOptions& options) {
  constexpr std::chrono::seconds kTimeout(30);
  const auto is_creating = std::make_shared<std::atomic<bool>>(false);
  const auto task = std::make_shared<std::packaged_task<Result<DeviceFile>()>>([=] {
    std::error_code error;
    *is_creating = !std::filesystem::exists(options.path, error);
    return open_device_file(options);
  });
  std::future<Result<DeviceFile>> file = task->get_future();
  start_detached_thread([task] { (*task)(); });
  if (file.wait_for(kTimeout) == std::future_status::timeout && !*is_creating) {
    return make_error(ErrorCode::kTimeout, "it did not open within timeout_s={}", kTimeout.count());
  }
  return file.get();
}

// An inode number is not reused while a process has the file open.
std::optional<std::uint64_t> compute_lock_id(const std::string& path) {
  std::string boot_id;
  struct stat attributes{};
  if (!(std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id) ||
      ::stat(path.c_str(), &attributes) != 0) {
    return std::nullopt;
  }
  const std::string text = fmt::format("{} {} {}", boot_id, attributes.st_dev, attributes.st_ino);
  return compute_crc32c(std::as_bytes(std::span(text)));
}

Result<DeviceLayout> read_layout(UringEventLoop& loop, const Result<DeviceFile>& file,
                                 const DeviceLabelRequest& request) {
  RETURN_IF_ERROR(file);
  if (file->get_size_bytes() == 0) {
    return make_error(ErrorCode::kIoError, "it has size_bytes=0");
  }
  const std::unique_ptr<Device> whole_device = file->create_device(loop, 0, file->get_size_bytes());
  StartupDevice device(loop, *whole_device);
  // Recovery treats what it reads as durable, which a killed process's last writes may not be.
  const Status status = loop.run_until_ready(device.sync());
  Result<DeviceLayout> layout = status.is_ok()
                                    ? loop.run_until_ready(open_device_layout(device, request))
                                    : Result<DeviceLayout>(status);
  if (!device.get_failure().is_ok()) {
    return make_error(ErrorCode::kTimeout, "{}", device.get_failure());
  }
  return layout;
}

// The abandoned operations keep the device's lock, so no attempt adds to them.
void restart_when_device_opens(const DeviceFileOptions& options,
                               const DeviceLabelRequest& request) {
  while (true) {
    std::this_thread::sleep_for(std::chrono::seconds(1));
    const auto loop = UringEventLoop::create();
    const Result<DeviceFile> file = DeviceFile::open({.path = options.path, .lock_timeout = {}});
    if (loop.is_ok() && read_layout(**loop, file, request).is_ok()) {
      break;
    }
  }
  restart_for_recovered_device();
}

// The other errors mean that the configuration names a device that belongs to someone else.
bool is_device_failure(ErrorCode code) {
  return code == ErrorCode::kIoError || code == ErrorCode::kCorruption ||
         code == ErrorCode::kNotFound || code == ErrorCode::kNoSpace || code == ErrorCode::kTimeout;
}

Status check_configured_size(const DeviceFileOptions& options, std::uint64_t size_bytes) {
  if (options.size_bytes <= size_bytes) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "size={} exceeds size_bytes={} of {}, and a device cannot grow; restore the "
                    "size, and add a drive or replace the device after a drain",
                    options.size_bytes, size_bytes, options.path.native());
}

// The managers accept only the label's shard count, so a start without the label needs a copy.
std::filesystem::path get_shard_count_path(const ShardedNodeConfig& config) {
  return config.state_directory / "cache-shard-count";
}

std::optional<std::uint32_t> load_shard_count(const ShardedNodeConfig& config) {
  std::uint32_t shard_count = 0;
  std::ifstream(get_shard_count_path(config)) >> shard_count;
  return shard_count > 0 && shard_count <= kMaxShardCount ? std::optional(shard_count)
                                                          : std::nullopt;
}

void save_shard_count(const ShardedNodeConfig& config, std::size_t shard_count) {
  std::error_code ignored_error;
  std::filesystem::create_directories(config.state_directory, ignored_error);
  if (load_shard_count(config) == shard_count) {
    return;
  }
  const Status status =
      replace_file(get_shard_count_path(config), fmt::format("{}\n", shard_count));
  if (!status.is_ok()) {
    spdlog::warn("{}", status);
  }
}

}  // namespace

bool is_device_node_path(const std::filesystem::path& path) {
  std::error_code error;
  const std::filesystem::path resolved = std::filesystem::weakly_canonical(path, error);
  const std::string text = (error ? path.lexically_normal() : resolved).string();
  return text.starts_with("/dev/") && !text.starts_with("/dev/shm/");
}

Status check_file_size(const DeviceFileOptions& options) {
  std::error_code error;
  const std::uint64_t size_bytes = std::filesystem::file_size(options.path, error);
  return error ? Status() : check_configured_size(options, size_bytes);
}

Result<NodeDevice> NodeDevice::open(const ShardedNodeConfig& config, DeviceRole role) {
  const std::string path = config.device.path.string();
  const auto loop = UringEventLoop::create();
  RETURN_IF_ERROR(loop);
  Result<DeviceFile> file = role == DeviceRole::kCache ? open_unless_hung(config.device)
                                                       : open_device_file(config.device);
  const DeviceLabelRequest request{role, config.name, config.shard_count};
  Result<DeviceLayout> layout = read_layout(**loop, file, request);
  if (!layout.is_ok()) {
    const ErrorCode code = layout.get_status().get_code();
    const std::string message = fmt::format("cannot use device {}: {}", path, layout.get_status());
    if (role == DeviceRole::kCache && is_device_failure(code)) {
      if (code == ErrorCode::kTimeout) {
        start_detached_thread(std::bind_front(restart_when_device_opens, config.device, request));
      }
      const std::uint32_t shard_count = load_shard_count(config).value_or(config.shard_count);
      return NodeDevice(Status(ErrorCode::kIoError, message),
                        {std::vector<ShardExtent>(shard_count)}, std::nullopt);
    }
    if (!config.drives.empty() && is_device_failure(code)) {
      return NodeDevice(Status(ErrorCode::kIoError, message), {std::vector<ShardExtent>(1)},
                        std::nullopt);
    }
    return Status(ErrorCode::kFailedPrecondition, message);
  }
  RETURN_IF_ERROR(check_configured_size(config.device, file->get_size_bytes()));
  spdlog::info("opened device={} size_bytes={} shard_count={}", path, file->get_size_bytes(),
               layout->shards.size());
  if (role == DeviceRole::kCache && layout->shards.size() != config.shard_count) {
    spdlog::warn("shards={} has no effect on a labelled device", config.shard_count);
  }
  if (role == DeviceRole::kCache) {
    save_shard_count(config, layout->shards.size());
  }
  if (file->is_memory_backed()) {
    spdlog::warn("the device is in memory and does not survive a power loss");
  }
  auto label = std::make_shared<OpenDeviceLabel>(path, *file, *layout);
  return NodeDevice(std::move(file), *std::move(layout), compute_lock_id(path), std::move(label));
}

void NodeDevice::join_cluster_version() const {
  if (label_ != nullptr) {
    add_to_cluster_version(label_);
  }
}

Status NodeDevice::store_cluster_version() const {
  RETURN_IF_ERROR(file_);
  return label_->update_label(/*cluster_id=*/0, get_process_cluster_version().get_release());
}

std::unique_ptr<Device> NodeDevice::create_shard_device(UringEventLoop& loop,
                                                        std::uint32_t shard_index) const {
  if (!file_.is_ok()) {
    return std::make_unique<FailedDevice>(file_.get_status());
  }
  const ShardExtent& extent = layout_.shards[shard_index];
  return file_->create_device(loop, extent.offset, extent.size_bytes);
}

std::unique_ptr<ClusterBinding> NodeDevice::create_cluster_binding(UringEventLoop& loop) const {
  if (!file_.is_ok()) {
    return nullptr;
  }
  return std::make_unique<LabelBinding>(label_, loop.get_cluster_version(),
                                        *unconfirmed_shard_count_);
}

}  // namespace twinblk
