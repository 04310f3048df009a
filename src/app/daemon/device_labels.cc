#include "app/daemon/device_labels.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <condition_variable>
#include <vector>

#include "io/detached_thread.h"

namespace twinblk {
namespace {

// A device that takes longer is hung, and its node must keep serving from the other copies.
constexpr std::chrono::seconds kLabelTimeout(5);
// One label keeps an earlier program from starting, so the other drives get only this long.
constexpr std::chrono::milliseconds kRemainingLabelTimeout(100);

using Labels = std::vector<std::shared_ptr<OpenDeviceLabel>>;

// A device whose write has failed accepts no later write either.
void write_release(const Labels& labels, Release release) {
  struct Progress {
    std::mutex mutex;
    std::condition_variable changed;
    std::size_t ended_count = 0;
    bool has_written_label = false;
  };
  const auto progress = std::make_shared<Progress>();
  for (const std::shared_ptr<OpenDeviceLabel>& label : labels) {
    start_detached_thread([=] {
      const Status status = label->update_label(/*cluster_id=*/0, release);
      const std::scoped_lock lock(progress->mutex);
      ++progress->ended_count;
      progress->has_written_label |= status.is_ok();
      progress->changed.notify_one();
    });
  }
  const auto have_all_ended = [&] { return progress->ended_count == labels.size(); };
  std::unique_lock lock(progress->mutex);
  progress->changed.wait_for(lock, kLabelTimeout,
                             [&] { return progress->has_written_label || have_all_ended(); });
  progress->changed.wait_for(lock, kRemainingLabelTimeout, have_all_ended);
}

class LabelSet {
 public:
  void add_label(std::shared_ptr<OpenDeviceLabel> label) {
    const std::scoped_lock lock(mutex_);
    if (labels_.empty()) {
      version_.set_label_writer([this](Release release) {
        start_detached_thread([this, release] { raise_release(release); });
      });
    }
    // Without a cluster id the label is new, or its version is that of another node's cluster.
    if (label->get_initial_cluster_id() != 0) {
      version_.set_release(std::max(version_.get_release(), label->get_initial_release()));
    }
    labels_.push_back(std::move(label));
  }

 private:
  void raise_release(Release release) {
    const std::scoped_lock lock(mutex_);
    write_release(labels_, release);
    version_.set_release(release);
    spdlog::info("the cluster version is {}", get_release_name(release));
  }

  ClusterVersion& version_ = get_process_cluster_version();
  std::mutex mutex_;
  Labels labels_;
};

}  // namespace

OpenDeviceLabel::OpenDeviceLabel(std::string path, DeviceFile file, const DeviceLayout& layout)
    : path_(std::move(path)),
      file_(std::move(file)),
      initial_layout_(layout),
      cluster_id_(layout.cluster_id),
      release_(layout.release) {}

Status OpenDeviceLabel::update_label(std::uint64_t cluster_id, Release release) {
  const std::scoped_lock lock(mutex_);
  cluster_id = cluster_id != 0 ? cluster_id : cluster_id_;
  release = std::max(release, release_);
  if (cluster_id == cluster_id_ && release == release_) {
    return {};
  }
  Status status = write_changes(cluster_id, release);
  const std::string change = fmt::format("device={} with cluster_id={:x} cluster_version={}", path_,
                                         cluster_id, get_release_name(release));
  if (!status.is_ok()) {
    spdlog::error("cannot label {}: {}", change, status);
    return status;
  }
  spdlog::info("labelled {}", change);
  cluster_id_ = cluster_id;
  release_ = release;
  return {};
}

Status OpenDeviceLabel::write_changes(std::uint64_t cluster_id, Release release) {
  const auto loop = UringEventLoop::create();
  RETURN_IF_ERROR(loop);
  const std::unique_ptr<Device> device =
      file_.create_device(**loop, 0, initial_layout_.shards[0].offset);
  if (release != release_) {
    RETURN_IF_ERROR((*loop)->run_until_ready(raise_label_release(*device, release)));
  }
  return cluster_id != cluster_id_
             ? (*loop)->run_until_ready(bind_device_label(*device, cluster_id))
             : Status();
}

// The set is never destroyed, because its threads are detached.
void add_to_cluster_version(std::shared_ptr<OpenDeviceLabel> label) {
  static auto* const labels = new LabelSet();
  labels->add_label(std::move(label));
}

}  // namespace twinblk
