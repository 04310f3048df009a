#include "app/transfer/transfer_client.h"

#include <condition_variable>
#include <cstring>
#include <future>
#include <thread>

#include "base/backoff.h"
#include "base/task_set.h"
#include "metadata/transfer.h"
#include "proto/transfer.pb.h"
#include "rpc/rpc_client.h"

namespace twinblk {
namespace {

constexpr std::size_t kNetworkThreadCount = 2;
constexpr Duration kRenewalInterval = std::chrono::seconds(10);
constexpr Duration kStallCheckInterval = std::chrono::seconds(1);
constexpr Duration kMaxStallTimeout = std::chrono::hours(1);
// A restart or an ended export fails fewer requests in a row.
constexpr int kMaxHostFailureCount = 6;
constexpr int kMaxAvoidedHostCount = 64;
constexpr CallOptions kCallOptions{.timeout = std::chrono::seconds(5),
                                   .channel = Channel::kBulk,
                                   .waits_while_peer_answers = true};

void add_range(proto::TransferRanges& selection, std::uint64_t offset_bytes,
               std::uint64_t size_bytes) {
  proto::TransferRanges::Range& range = *selection.add_ranges();
  range.set_offset_bytes(offset_bytes);
  range.set_size_bytes(size_bytes);
}

}  // namespace

class TransferClient::NetworkThread {
 public:
  ~NetworkThread() {
    if (loop_ != nullptr) {
      loop_->stop();
    }
    stop_completion_.set_value();
  }

  Status start_thread(const TlsOptions& tls) {
    thread_ = std::jthread([this, tls] {
      if (const Status status = run_loop(tls); !status.is_ok()) {
        start_result_.set_value(status);
      }
    });
    return start_result_.get_future().get();
  }

  template <typename Request>
  Result<Buffer> call_host(const Endpoint& endpoint, const Request& request, const Buffer& payload,
                           Duration timeout, const std::function<bool()>& is_stalled) {
    const auto result = std::make_shared<std::promise<Result<Buffer>>>();
    loop_->post([&, result] {
      auto call = client_->call<proto::TransferResponse>(
          endpoint, request, kCallOptions, payload.is_empty() ? BufferList() : BufferList{payload});
      tasks_->add_task(
          forward_result(limit_duration(*loop_, timeout, std::move(call)), is_stalled, result));
    });
    return result->get_future().get();
  }

 private:
  // A host that has lost the storage nodes still answers pings.
  Future<> forward_result(Future<Result<Message<proto::TransferResponse>>> call,
                          std::function<bool()> is_stalled,
                          std::shared_ptr<std::promise<Result<Buffer>>> result) {
    while (!call.is_ready()) {
      if (is_stalled()) {
        call = {};
        result->set_value(Status(ErrorCode::kTimeout, "it completes no request"));
        co_return;
      }
      Future<> timer = loop_->sleep_for(kStallCheckInterval);
      co_await wait_for_any(call, timer);
    }
    const auto response = call.take_value();
    result->set_value(response.is_ok() ? Result<Buffer>(concatenate_buffers(response->payload))
                                       : response.get_status());
  }

  Status run_loop(const TlsOptions& tls) {
    const auto loop = UringEventLoop::create({.max_poll_duration = Duration::zero()});
    RETURN_IF_ERROR(loop);
    const auto network = create_tls_network(**loop, tls);
    RETURN_IF_ERROR(network);
    RpcClient client(**loop, **network);
    TaskSet tasks;
    loop_ = loop->get();
    client_ = &client;
    tasks_ = &tasks;
    start_result_.set_value(Status());
    loop_->run();
    // stop() may still be using the loop.
    stop_completion_.get_future().wait();
    client_ = nullptr;
    tasks_ = nullptr;
    return {};
  }

  UringEventLoop* loop_ = nullptr;
  RpcClient* client_ = nullptr;
  TaskSet* tasks_ = nullptr;
  std::promise<Status> start_result_;
  std::promise<void> stop_completion_;
  std::jthread thread_;
};

TransferClient::TransferClient(TransferSession& session, admin::v1::OpenTransferRequest request,
                               TrackedVolume* snapshot_volume)
    : session_(session), snapshot_volume_(snapshot_volume), request_(std::move(request)) {}

TransferClient::~TransferClient() = default;

Result<admin::v1::OpenTransferResponse> TransferClient::call_open(
    admin::v1::OpenTransferRequest request, Duration timeout) {
  auto response = session_.call_manager<admin::v1::OpenTransferResponse>(request, timeout);
  if (snapshot_volume_ != nullptr && response.get_status().get_code() == ErrorCode::kNotFound) {
    std::ignore = snapshot_volume_->run_request([&](const std::string& name) {
      request.set_name(replace_volume_name(request.name(), name));
      response = session_.call_manager<admin::v1::OpenTransferResponse>(request, timeout);
      return response.get_status();
    });
  }
  return response;
}

Status TransferClient::update_route() {
  while (threads_.size() < kNetworkThreadCount) {
    auto thread = std::make_unique<NetworkThread>();
    RETURN_IF_ERROR(thread->start_thread(session_.get_tls()));
    threads_.push_back(std::move(thread));
  }
  const auto response = call_open(request_, Duration::max());
  RETURN_IF_ERROR(response);
  route_ = std::make_shared<admin::v1::OpenTransferResponse>(*response);
  if (!renewal_thread_.joinable() && !is_staging_name(request_.name())) {
    renewal_thread_ = std::jthread(std::bind_front(&TransferClient::renew_periodically, this));
  }
  return {};
}

void TransferClient::renew_periodically(const std::stop_token& stop_token) {
  std::condition_variable_any never_notified;
  std::unique_lock lock(mutex_);
  while (!never_notified.wait_for(lock, stop_token, kRenewalInterval,
                                  [&] { return stop_token.stop_requested(); })) {
    admin::v1::OpenTransferRequest request = request_;
    request.set_host(route_->host());
    lock.unlock();
    // If the transfer expires after all, the next request opens another.
    std::ignore = call_open(request, kRenewalInterval);
    lock.lock();
  }
}

bool TransferClient::is_stalled(TimePoint start_time) const {
  return std::chrono::steady_clock::now() >
         std::max(start_time, progress_time_.load()) + stall_timeout_.load();
}

Result<std::uint64_t> TransferClient::open_transfer(std::uint64_t cursor) {
  const std::lock_guard lock(mutex_);
  request_.set_cursor(cursor);
  RETURN_IF_ERROR(update_route());
  return route_->cursor();
}

void TransferClient::avoid_host(const std::string& host) {
  auto& hosts = *request_.mutable_avoided_hosts();
  if (hosts.size() == kMaxAvoidedHostCount) {
    hosts.erase(hosts.begin());
  }
  request_.add_avoided_hosts(host);
  if (is_stalled(TimePoint())) {
    stall_timeout_ = std::min(2 * stall_timeout_.load(), kMaxStallTimeout);
  }
}

Result<TransferClient::Route> TransferClient::get_route(const Route& failed_route,
                                                        bool is_host_suspect) {
  const std::lock_guard lock(mutex_);
  if (session_.get_remaining_time() <= Duration::zero()) {
    return make_error(ErrorCode::kTimeout,
                      "the transfer of {} exceeds --timeout; repeat the command", request_.name());
  }
  if (route_ == failed_route) {
    if (failed_route != nullptr && is_host_suspect) {
      avoid_host(failed_route->host());
    }
    RETURN_IF_ERROR(update_route());
  }
  return route_;
}

// A repeated write has the same data, so it may take effect in any order with the first.
template <typename Request>
Result<Buffer> TransferClient::call_host(Request request, const Buffer& payload) {
  Backoff backoff(std::chrono::milliseconds(20), std::chrono::seconds(1));
  Result<Route> route = get_route(nullptr, /*is_host_suspect=*/false);
  RETURN_IF_ERROR(route);
  const auto exceeds_max_wait = [this, first_time = std::chrono::steady_clock::now()] {
    return std::chrono::steady_clock::now() - std::max(first_time, progress_time_.load()) >
           session_.get_max_wait();
  };
  for (int failure_count = 1;; ++failure_count) {
    const TimePoint start_time = std::chrono::steady_clock::now();
    const Endpoint endpoint{(*route)->host(), (*route)->address()};
    request.mutable_selection()->set_export_instance((*route)->export_instance());
    Result<Buffer> result = threads_[call_count_++ % threads_.size()]->call_host(
        endpoint, request, payload, std::max(session_.get_remaining_time(), Duration::zero()),
        [&] { return is_stalled(start_time) || exceeds_max_wait(); });
    const ErrorCode code = result.get_status().get_code();
    if (code != ErrorCode::kUnavailable && code != ErrorCode::kTimeout &&
        code != ErrorCode::kFenced) {
      progress_time_ = std::chrono::steady_clock::now();
      return result;
    }
    if (exceeds_max_wait()) {
      return make_error(ErrorCode::kTimeout, "the transfer exceeds --max-wait (host {}: {})",
                        endpoint.name, result.get_status());
    }
    std::this_thread::sleep_for(backoff.take_delay());
    route = get_route(*route, code == ErrorCode::kTimeout || failure_count >= kMaxHostFailureCount);
    if (!route.is_ok()) {
      return make_error(route.get_status().get_code(), "{} (host {}: {})", route.get_status(),
                        endpoint.name, result.get_status());
    }
  }
}

Result<Buffer> TransferClient::read_extents(const std::vector<backup::VolumeExtent>& extents) {
  proto::ReadTransferRequest request;
  std::uint64_t total_bytes = 0;
  for (const backup::VolumeExtent& extent : extents) {
    add_range(*request.mutable_selection(), extent.offset_bytes, extent.size_bytes);
    total_bytes += extent.size_bytes;
  }
  Result<Buffer> data = call_host(std::move(request), Buffer());
  if (data.is_ok() && data->get_size() != total_bytes) {
    return make_error(ErrorCode::kCorruption, "the host returned {} bytes, expected {}",
                      data->get_size(), total_bytes);
  }
  return data;
}

Status TransferClient::write_extents(const std::vector<backup::DataExtent>& extents) {
  std::vector<backup::DataExtent> parts;
  for (const backup::DataExtent& extent : extents) {
    std::ranges::copy(find_nonzero_extents(extent), std::back_inserter(parts));
  }
  for (std::span remaining(parts); !remaining.empty();) {
    const auto batch =
        remaining.first(std::min<std::size_t>(remaining.size(), kMaxTransferRangeCount));
    remaining = remaining.subspan(batch.size());
    proto::WriteTransferRequest request;
    std::uint64_t total_bytes = 0;
    for (const backup::DataExtent& part : batch) {
      add_range(*request.mutable_selection(), part.offset_bytes, part.data.size());
      total_bytes += part.data.size();
    }
    Buffer payload = Buffer::allocate(total_bytes);
    std::byte* output = payload.get_mutable_bytes().data();
    for (const backup::DataExtent& part : batch) {
      output = std::copy_n(std::as_bytes(std::span(part.data)).data(), part.data.size(), output);
    }
    RETURN_IF_ERROR(call_host(std::move(request), payload));
  }
  session_.record_progress();
  return {};
}

std::vector<backup::DataExtent> find_nonzero_extents(backup::DataExtent extent) {
  static constexpr std::array<char, kBlockSize> kZeroes{};
  std::vector<backup::DataExtent> parts;
  bool follows_data = false;
  while (!extent.data.empty()) {
    const std::string_view block =
        extent.data.substr(0, kBlockSize - extent.offset_bytes % kBlockSize);
    const bool is_data = std::memcmp(block.data(), kZeroes.data(), block.size()) != 0;
    if (is_data && follows_data) {
      parts.back().data = {parts.back().data.begin(), block.end()};
    } else if (is_data) {
      parts.push_back({extent.offset_bytes, block});
    }
    follows_data = is_data;
    extent = {extent.offset_bytes + block.size(), extent.data.substr(block.size())};
  }
  return parts;
}

}  // namespace twinblk
