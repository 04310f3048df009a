// The part of FaultInjector that creates images and clones.

#include <spdlog/spdlog.h>

#include <array>
#include <tuple>

#include "base/probe.h"
#include "support/faults/fault_injector.h"

namespace twinblk {

using namespace std::chrono_literals;

namespace {

constexpr std::size_t kMaxVolumeCount = 4;
constexpr int kMaxPendingImageCount = 2;
// With the volumes they must fit on a storage shard, since a full one makes writes wait for good.
constexpr std::uint64_t kMaxTotalImageBytes = 24 * kMiB;

}  // namespace

// A copy takes milliseconds, so the writes and the second fault are aimed at it.
Future<> FaultInjector::disturb_image_creation(VolumeWorkload& volume) {
  const bool has_fault = random_.generate_bool(0.5);
  const std::uint64_t fault_step = random_.generate_below(8);
  for (std::uint64_t step = 0; step < 8; ++step) {
    volume.start_burst();
    if (has_fault && step == fault_step && is_injecting_) {
      const Fault fault = random_.generate_bool(0.4) ? &FaultInjector::fail_over
                                                     : random_.choose_element(enabled_faults_);
      tasks_.add_task((this->*fault)());
    }
    co_await loop_.sleep_for(random_.generate_duration(0s, 3ms));
  }
}

Future<> FaultInjector::create_image() {
  if (pending_image_count_ == kMaxPendingImageCount || total_image_bytes_ > kMaxTotalImageBytes) {
    co_return;
  }
  COUNT_PROBE("fault.create_image");
  ++pending_image_count_;
  VolumeWorkload& source = choose_volume();
  total_image_bytes_ += source.get_options().size_bytes;
  const Duration first_timeout =
      random_.generate_bool(0.2) ? random_.generate_duration(1ms, 30ms) : 10s;
  tasks_.add_task(disturb_image_creation(source));
  const std::string name = co_await images_.create_image(source, first_timeout);
  --pending_image_count_;
  if (name.empty()) {
    co_return;
  }
  Future<VolumeWorkload*> creation = Future<VolumeWorkload*>::make_ready(nullptr);
  if (scenario_.get_volumes().size() < kMaxVolumeCount) {
    WorkloadOptions options = source.get_options();
    options.size_bytes += random_.generate_bool(0.3) ? random_.generate_below(200) * 512 : 0;
    const std::vector<std::string> names = images_.list_image_names();
    creation = images_.create_clone(random_.choose_element(names), options);
  }
  if (random_.generate_bool(0.4)) {
    co_await loop_.sleep_for(random_.generate_duration(0s, 2ms));
    Future<Status> deletion = images_.delete_image(name);
    co_await wait_for_any(deletion);
  }
  VolumeWorkload* clone = co_await creation;
  if (clone != nullptr && !clone->is_changing_attachment()) {
    std::ignore = co_await clone->change_attachment(choose_node(NodeType::kHost).name, 10s);
  }
}

}  // namespace twinblk
