#include "metadata/manager_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <chrono>

#include "base/backoff.h"
#include "base/probe.h"
#include "metadata/revocations.h"

namespace twinblk {
namespace {

constexpr Duration kRegistrationTimeout = std::chrono::seconds(1);
// Longer than a manager's probe of a silent predecessor.
constexpr Duration kMaxRegistrationTimeout = std::chrono::seconds(4);
constexpr Duration kPingDelay = std::chrono::milliseconds(300);
constexpr Duration kPingTimeout = std::chrono::milliseconds(600);
constexpr Duration kSilenceMemory = std::chrono::seconds(10);
constexpr Duration kInitialBackoff = std::chrono::milliseconds(20);
constexpr Duration kMaxBackoff = std::chrono::milliseconds(500);
constexpr std::uint64_t kFirstLoggedFailureCount = 8;

proto::RegisterShardRequest make_registration(const ShardOptions& shard, proto::NodeRole role,
                                              std::uint64_t format_id,
                                              std::uint64_t high_water_mark) {
  proto::RegisterShardRequest request;
  request.set_name(shard.node_name);
  request.set_role(role);
  request.set_rack(shard.rack);
  request.set_shard_index(shard.shard_index);
  request.set_shard_count(shard.shard_count);
  request.set_metrics_url(shard.metrics_url);
  request.set_revocation_revision(shard.revocations != nullptr ? shard.revocations->get_revision()
                                                               : 0);
  request.mutable_machine()->set_machine_id(shard.machine_id);
  request.mutable_machine()->set_boot_id(shard.boot_id);
  request.mutable_machine()->mutable_earlier_boot_ids()->Assign(shard.earlier_boot_ids.begin(),
                                                                shard.earlier_boot_ids.end());
  request.mutable_machine()->mutable_hardware_ids()->Assign(shard.hardware_ids.begin(),
                                                            shard.hardware_ids.end());
  request.mutable_shard()->set_max_paid_iops(shard.max_paid_iops);
  request.mutable_shard()->set_address(shard.advertised_address);
  request.mutable_shard()->set_incarnation(shard.incarnation);
  request.mutable_shard()->set_format_id(format_id);
  request.mutable_shard()->set_high_water_mark(high_water_mark);
  return request;
}

}  // namespace

ManagerClient::ManagerClient(EventLoop& loop, RpcClient& rpc_client, std::vector<Endpoint> managers,
                             NodeJournal* journal)
    : loop_(loop),
      rpc_client_(rpc_client),
      managers_(std::move(managers)),
      journal_(journal),
      current_index_(managers_.empty() ? 0 : loop.generate_random() % managers_.size()),
      response_times_(managers_.size()),
      silence_times_(managers_.size(), loop.get_time() - kSilenceMemory) {
  for (std::size_t index = 0; index < managers_.size(); ++index) {
    pings_.emplace_back([this, index] { return ping_manager(index); });
  }
}

Future<Status> ManagerClient::ping_manager(std::size_t index) {
  if (loop_.get_time() < response_times_[index] + kPingDelay) {
    co_return Status();
  }
  if (loop_.get_time() < silence_times_[index] + kPingDelay) {
    co_return make_silence_error(index);
  }
  const TimePoint start_time = loop_.get_time();
  const CallOptions options{.timeout = kPingTimeout, .presents_capability = false};
  const Result<Message<proto::EmptyResponse>> ping =
      co_await rpc_client_.call<proto::EmptyResponse>(managers_[index], proto::PingRequest(),
                                                      options);
  if (ping.is_ok()) {
    response_times_[index] = loop_.get_time();
  }
  if (response_times_[index] >= start_time) {
    co_return Status();
  }
  silence_times_[index] = loop_.get_time();
  co_return ping.get_status();
}

Future<> ManagerClient::wait_for_silence(std::size_t index) {
  while (true) {
    co_await loop_.sleep_for(kPingDelay);
    // If another one was silent too, they are more likely overloaded, and a repetition adds to
    // that.
    const TimePoint horizon = loop_.get_time() - kSilenceMemory;
    const auto recent_count =
        std::ranges::count_if(silence_times_, [&](TimePoint time) { return time > horizon; });
    if (managers_.size() > 1 && recent_count == (silence_times_[index] > horizon ? 1 : 0)) {
      const Status status = co_await pings_[index].request_read();
      if (!status.is_ok()) {
        COUNT_PROBE("manager_client.silent_manager_abandoned");
        co_return;
      }
    }
  }
}

Status ManagerClient::make_silence_error(std::size_t index) const {
  return make_error(ErrorCode::kUnavailable,
                    "manager={} did not answer a ping within timeout_ms={}", managers_[index].name,
                    kPingTimeout / std::chrono::milliseconds(1));
}

Status ManagerClient::record_failure(std::size_t index, bool was_sent_before, const Status& error) {
  const ErrorCode code = error.get_code();
  // Concurrent calls that fail on one manager must advance the index only once.
  if ((code == ErrorCode::kUnavailable || code == ErrorCode::kTimeout) && index == current_index_) {
    COUNT_PROBE("manager_client.failover");
    current_index_ = (index + 1) % managers_.size();
  }
  if (was_sent_before && (code == ErrorCode::kConflict || code == ErrorCode::kFenced ||
                          code == ErrorCode::kFailedPrecondition)) {
    return make_error(ErrorCode::kUnavailable,
                      "the request may have taken effect on another manager: {}", error);
  }
  return error;
}

Future<Result<proto::RegisterShardResponse>> ManagerClient::register_shard(
    ShardOptions shard, proto::NodeRole role, std::uint64_t format_id,
    std::uint64_t high_water_mark) {
  proto::RegisterShardRequest request = make_registration(shard, role, format_id, high_water_mark);
  if (journal_ != nullptr) {
    *request.mutable_stored_objects() = journal_->describe_stored_objects();
  }
  const ClusterVersion& version = loop_.get_cluster_version();
  request.set_program_release(to_integer(version.get_program_release()));
  request.mutable_stored_objects()->set_cluster_release(to_integer(version.get_release()));
  Duration timeout = kRegistrationTimeout;
  Backoff backoff(kInitialBackoff, kMaxBackoff);
  std::uint64_t failure_count = 0;
  while (true) {
    Result<proto::RegisterShardResponse> response =
        co_await call<proto::RegisterShardResponse>(request, timeout);
    if (response.is_ok()) {
      if (response->has_revocations() && shard.revocations != nullptr) {
        shard.revocations->update_record(response->revocations());
      }
      if (!response->has_replaced_incarnation()) {
        if (response->node().is_removed()) {
          spdlog::error(
              "node={0} was removed, so it is unlisted and gets no data; run `twinblk node undrain "
              "{0}`",
              shard.node_name);
        }
        co_return response;
      }
      request.set_replaced_incarnation(response->replaced_incarnation());
      continue;
    }
    if (response.get_status().get_code() == ErrorCode::kAlreadyExists) {
      co_return response;
    }
    if (response.get_status().get_code() == ErrorCode::kTimeout) {
      timeout = kMaxRegistrationTimeout;
    }
    ++failure_count;
    if (failure_count >= kFirstLoggedFailureCount && std::has_single_bit(failure_count)) {
      spdlog::warn("node={} shard={} is not registered after attempt_count={}: {}", shard.node_name,
                   shard.shard_index, failure_count, response.get_status());
    }
    const Duration delay = backoff.take_delay();
    const auto jitter_ns = loop_.generate_random() % static_cast<std::uint64_t>(delay.count());
    co_await loop_.sleep_for((delay + Duration(jitter_ns)) / 2);
  }
}

}  // namespace twinblk
