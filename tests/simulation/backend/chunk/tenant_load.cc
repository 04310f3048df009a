#include "tenant_load.h"

#include <gtest/gtest.h>

#include <numeric>

#include "qos/signals.h"
#include "support/stamped_blocks.h"

namespace twinblk::testing {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStep = 10ms;
constexpr std::uint64_t kChunkBlockCount = 16;
constexpr std::uint64_t kChunkCount = 512;
constexpr std::uint64_t kMaxRoundBlockCount = kChunkCount * kChunkBlockCount / 2;

}  // namespace

Future<> Tenant::prepare_volume() {
  volume_ = co_await host_.backend->open_volume(volume_id_, Epoch{1});
  set_rate(options_.paid_iops, options_.weight);
  std::vector<Extent> extents;
  extents.reserve(kChunkCount);
  for (std::uint64_t index = 0; index < kChunkCount; ++index) {
    extents.push_back(make_extent({index * kChunkBlockCount + 1, 1}, 1));
  }
  Future<Status> write = volume_->write(std::move(extents));
  const Status status = co_await write;
  CHECK(status.is_ok(), "{}", status);
}

void Tenant::set_rate(std::uint64_t paid_iops, std::uint64_t weight) {
  options_.paid_iops = paid_iops;
  volume_->set_rate({paid_iops, weight == 0 ? paid_iops : weight, 0, options_.is_destage_urgent,
                     options_.is_destage_urgent ? 1.0 : 0.0});
}

void Tenant::start_load() {
  for (std::size_t index = 0; index < options_.read_depth; ++index) {
    tasks_.add_task(read_continuously());
  }
  if (options_.is_writing) {
    tasks_.add_task(write_continuously());
  }
}

// Spreads the I/Os over their duration, as the dirty budget does for a guest.
void Tenant::record_ios(std::uint64_t count, Duration start_time) {
  const auto first_step = static_cast<std::size_t>(start_time / kStep);
  const auto end_step = static_cast<std::size_t>(get_time() / kStep) + 1;
  io_counts_.resize(end_step);
  for (std::size_t step = first_step; step < end_step; ++step) {
    io_counts_[step] += static_cast<double>(count) / static_cast<double>(end_step - first_step);
  }
}

Future<> Tenant::read_continuously() {
  while (!is_stopped_) {
    const BlockRange range{host_.loop.generate_random() % kChunkCount * kChunkBlockCount + 1, 1};
    const auto extents = co_await volume_->read(range);
    CHECK(extents.is_ok() && !extents->front().is_zero());
    record_ios(1, get_time());
  }
}

Future<> Tenant::write_continuously() {
  const BlockData data = make_extent({0, 1}, 2).data;
  std::vector<std::uint64_t> indexes(kMaxRoundBlockCount);
  std::iota(indexes.begin(), indexes.end(), 0);
  while (!is_stopped_) {
    // Like the destager's rounds under throttling.
    const Duration start_time = get_time();
    const double iops = get_iops(start_time - 200ms, start_time);
    const bool has_small_share = options_.read_depth > 0 && !options_.is_destage_urgent;
    const std::uint64_t count = std::min(
        kMaxRoundBlockCount, std::max(options_.paid_iops, static_cast<std::uint64_t>(iops)) /
                                 (has_small_share ? 50 : 10));
    for (std::uint64_t index = 0; index < count; ++index) {
      std::swap(indexes[index],
                indexes[index + host_.loop.generate_random() % (indexes.size() - index)]);
    }
    std::ranges::sort(std::span(indexes).first(count));
    std::vector<Extent> extents;
    for (const std::uint64_t index : std::span(indexes).first(count)) {
      extents.push_back({{2 * index, 1}, data});
    }
    Future<Status> write = volume_->write(std::move(extents));
    const Status status = co_await write;
    CHECK(status.is_ok(), "{}", status);
    write_count_ += count;
    record_ios(count, start_time);
  }
}

double Tenant::get_iops(Duration start_time, Duration end_time) const {
  double count = 0;
  for (auto step = std::max(start_time, Duration::zero()) / kStep;
       step < std::min(end_time / kStep, std::ssize(io_counts_)); ++step) {
    count += io_counts_[static_cast<std::size_t>(step)];
  }
  return count / qos::to_seconds(end_time - start_time);
}

double Tenant::get_worst_window(Duration start_time, Duration end_time) const {
  double iops = get_iops(start_time, start_time + 1s);
  for (; start_time + 1s <= end_time; start_time += kStep) {
    iops = std::min(iops, get_iops(start_time, start_time + 1s));
  }
  return iops / static_cast<double>(options_.paid_iops);
}

TenantLoad::TenantLoad(const std::vector<TenantOptions>& tenants, std::uint64_t seed)
    : cluster_(
          {.seed = seed + static_cast<std::uint64_t>(GTEST_FLAG_GET(random_seed)),
           .node_count = kNodeCount,
           .device_size_bytes = 4 * kGiB,
           .placement = {.chunk_size_bytes = kChunkBlockCount * kBlockSize, .group_count = 64}}) {
  CHECK(cluster_.wait_until_healthy());
  for (const TenantOptions& options : tenants) {
    while (hosts_.size() <= options.host_index) {
      hosts_.push_back(cluster_.create_host(fmt::format("host{}", hosts_.size())));
    }
    Tenant& tenant =
        tenants_.emplace_back(*hosts_[options.host_index], VolumeId{tenants_.size() + 1}, options);
    cluster_.get_simulator().run_until_ready(tenant.prepare_volume());
  }
  cluster_.get_simulator().run_for(1s);
  for (std::size_t index = 0; index < kNodeCount; ++index) {
    get_device(index).get_options().max_latency = 60us;
  }
  for (Tenant& tenant : tenants_) {
    tenant.start_load();
  }
}

void TenantLoad::set_node_iops(std::size_t index, double iops) {
  get_device(index).get_options().service_time = qos::to_duration(1 / iops);
}

void TenantLoad::set_total_iops(double iops) {
  for (std::size_t index = 0; index < kNodeCount; ++index) {
    set_node_iops(index, iops / kNodeCount);
  }
}

void TenantLoad::set_total_quota(double iops) {
  for (std::size_t index = 0; index < kNodeCount; ++index) {
    SimulatedDeviceOptions& options = get_device(index).get_options();
    options.quota_count =
        static_cast<std::uint64_t>(iops / kNodeCount * qos::to_seconds(options.quota_period));
  }
}

void TenantLoad::set_link_iops(const std::string& node_name, double iops) {
  constexpr double kHeaderBytes = 128;
  cluster_.get_fabric().bandwidths[node_name].bytes_per_second = iops * (kBlockSize + kHeaderBytes);
}

// A tenant that reads and writes destages a tenth of its rate.
DeviceRates TenantLoad::sum_floors() const {
  DeviceRates rates;
  for (const Tenant& tenant : tenants_) {
    const TenantOptions& options = tenant.get_options();
    const double write_fraction = options.is_writing ? (options.read_depth > 0 ? 0.1 : 1) : 0;
    rates.read_iops += static_cast<double>(options.paid_iops) * (1 - write_fraction);
    rates.write_iops += static_cast<double>(options.paid_iops) * 3 * write_fraction;
  }
  return rates;
}

std::array<double, 4> TenantLoad::get_busy_seconds() {
  std::array<double, 4> seconds{};
  for (std::size_t index = 0; index < kNodeCount; ++index) {
    const DeviceCounters& counters = get_device(index).get_counters();
    seconds[0] += qos::to_seconds(counters.service_time) / kNodeCount;
    const SimulatedDeviceOptions& options = get_device(index).get_options();
    if (options.quota_count > 0) {
      const double operation_seconds = qos::to_seconds(options.quota_period) /
                                       static_cast<double>(options.quota_count * kNodeCount);
      seconds[1] += operation_seconds * static_cast<double>(counters.read_count);
      seconds[2] +=
          operation_seconds * static_cast<double>(counters.write_count + counters.sync_count);
    }
  }
  const auto& bandwidths = cluster_.get_fabric().bandwidths;
  for (const auto& [node_name, bandwidth] : bandwidths) {
    seconds[3] += qos::to_seconds(bandwidth.service_time) / static_cast<double>(bandwidths.size());
  }
  return seconds;
}

void TenantLoad::measure_for(Duration duration) {
  Simulator& simulator = cluster_.get_simulator();
  const std::array<double, 4> initial_seconds = get_busy_seconds();
  start_time_ = simulator.get_elapsed_time();
  simulator.run_for(duration);
  end_time_ = simulator.get_elapsed_time();
  std::array<double, 4> seconds = get_busy_seconds();
  std::ranges::transform(seconds, initial_seconds, seconds.begin(), std::minus());
  utilization_ = std::ranges::max(seconds) / qos::to_seconds(duration);
  // The rounds in progress count once they are complete.
  simulator.run_for(300ms);
}

double TenantLoad::get_iops(std::size_t index) const {
  return tenants_[index].get_iops(start_time_, end_time_);
}

double TenantLoad::get_worst_window() const {
  double worst_window = INFINITY;
  for (const Tenant& tenant : tenants_) {
    worst_window = std::min(worst_window, tenant.get_worst_window(start_time_, end_time_));
  }
  return worst_window;
}

}  // namespace twinblk::testing
