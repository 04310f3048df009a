#include "tenant_load.h"

#include "backend/client/store_pacer.h"
#include "support/simulator/environment.h"

namespace twinblk::stripe::testing {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStep = 10ms;
constexpr std::uint64_t kWriteBlockCount = kPaidIoBytes / kBlockSize;
constexpr std::uint64_t kStripePageCount = 1020;
constexpr std::uint64_t kReadStripeCount =
    2048;  // Of all tenants, so that the drives have equal shares.
constexpr std::uint32_t kReadStripePageCount = 12;
constexpr std::uint64_t kMaxRoundWriteCount = 4096;

BlockData make_pages(std::uint64_t page_count) {
  static const BlockData pages =
      BlockData::from_bytes(Buffer::allocate_zeroed(kStripePageCount * kBlockSize));
  return pages.get_slice(0, page_count);
}

}  // namespace

Future<> Tenant::prepare_volume(std::uint64_t stripe_count) {
  store_ = host_.stripes.open_store(volume_id_, Epoch{1});
  set_rate(options_.paid_iops, options_.weight);
  const std::vector<Extent> extents(1, {{0, kWriteBlockCount}, make_pages(kWriteBlockCount)});
  store_->get_pacer().record_destage(extents);
  while (read_stripes_.size() < stripe_count) {
    const StripePointer stripe = co_await write_stripe(kReadStripePageCount);
    read_stripes_.push_back(stripe);
  }
}

Future<StripePointer> Tenant::write_stripe(std::uint64_t page_count) {
  while (true) {
    const StripeId id{volume_id_, Epoch{1}, WriterId{1}, ++stripe_count_};
    auto write = store_->write_stripe(id, {make_pages(page_count)}, {});
    const Result<StoredStripe> stripe = co_await write;
    if (stripe.is_ok()) {
      co_return stripe->pointer;
    }
  }
}

void Tenant::set_rate(std::uint64_t paid_iops, std::uint64_t weight) {
  options_.paid_iops = paid_iops;
  store_->set_rate({paid_iops, weight == 0 ? paid_iops : weight, 0, options_.is_destage_urgent,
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
    const std::uint64_t random = random_.generate();
    const auto page = static_cast<std::uint32_t>(random / kReadStripeCount % kReadStripePageCount);
    const StorePacer::GuestRead guest_read(store_->get_pacer(), {page, 1});
    auto read = store_->read_pages(read_stripes_[random % read_stripes_.size()],
                                   {{page, make_pages(1).checksums}}, Traffic::kGuestRead);
    const Result<std::vector<Buffer>> pages = co_await read;
    CHECK(pages.is_ok(), "{}", pages.get_status());
    record_ios(1, get_time());
  }
}

Future<> Tenant::write_continuously() {
  while (!is_stopped_) {
    // Like the commits of a small dirty budget.
    const Duration start_time = get_time();
    const double iops = get_iops(start_time - 200ms, start_time);
    const bool has_small_share = options_.read_depth > 0 && !options_.is_destage_urgent;
    const std::uint64_t count = std::min(
        kMaxRoundWriteCount, std::max(options_.paid_iops, static_cast<std::uint64_t>(iops)) /
                                 (has_small_share ? 50 : 10));
    std::vector<Future<StripePointer>> writes;
    for (std::uint64_t page = 0; page < count * kWriteBlockCount; page += kStripePageCount) {
      writes.push_back(write_stripe(std::min(count * kWriteBlockCount - page, kStripePageCount)));
    }
    for (Future<StripePointer>& write : writes) {
      co_await write;
    }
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

TenantLoad::TenantLoad(const std::vector<TenantOptions>& tenants)
    : cluster_(
          {.seed = get_test_seed(), .server_count = kNodeCount, .drive_size_bytes = 16 * kGiB}) {
  for (std::size_t index = 0; index < kNodeCount; ++index) {
    get_device(index).get_options().is_zero_elided = true;
  }
  CHECK(cluster_.wait_until_healthy());
  for (const TenantOptions& options : tenants) {
    while (hosts_.size() <= options.host_index) {
      hosts_.push_back(cluster_.create_client(fmt::format("host{}", hosts_.size())));
    }
    Tenant& tenant =
        tenants_.emplace_back(*hosts_[options.host_index], VolumeId{tenants_.size() + 1}, options);
    cluster_.get_simulator().run_until_ready(
        tenant.prepare_volume(options.read_depth > 0 ? kReadStripeCount / tenants.size() : 0));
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

// A tenant that reads and writes destages a tenth of its rate. The code is 3+3.
DeviceRates TenantLoad::sum_reservations() const {
  DeviceRates rates;
  for (const Tenant& tenant : tenants_) {
    const TenantOptions& options = tenant.get_options();
    const double write_fraction = options.is_writing ? (options.read_depth > 0 ? 0.1 : 1) : 0;
    rates.read_iops += static_cast<double>(options.paid_iops) * (1 - write_fraction);
    rates.write_iops += static_cast<double>(options.paid_iops) * 2 * write_fraction;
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
          operation_seconds * static_cast<double>(std::max(counters.write_count,
                                                           counters.written_bytes / kPaidIoBytes) +
                                                  counters.sync_count);
    }
  }
  const auto& bandwidths = cluster_.get_fabric().bandwidths;
  for (const auto& [node_name, bandwidth] : bandwidths) {
    seconds[3] += qos::to_seconds(bandwidth.service_time) / static_cast<double>(bandwidths.size());
  }
  return seconds;
}

void TenantLoad::run_for(Duration duration) {
  for (; duration > Duration::zero(); duration -= kStep) {
    cluster_.get_simulator().run_for(std::min(duration, kStep));
    for (const auto& [drive_id, drive] : cluster_.get_controller().get_table().get_drives()) {
      if (drive.is_suspended()) {
        suspended_nodes_.insert(drive.node_name());
      }
    }
  }
}

void TenantLoad::measure_for(Duration duration) {
  Simulator& simulator = cluster_.get_simulator();
  const std::array<double, 4> initial_seconds = get_busy_seconds();
  start_time_ = simulator.get_elapsed_time();
  run_for(duration);
  end_time_ = simulator.get_elapsed_time();
  std::array<double, 4> seconds = get_busy_seconds();
  std::ranges::transform(seconds, initial_seconds, seconds.begin(), std::minus());
  utilization_ = std::ranges::max(seconds) / qos::to_seconds(duration);
  // The rounds in progress count once they are complete.
  run_for(300ms);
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

}  // namespace twinblk::stripe::testing
