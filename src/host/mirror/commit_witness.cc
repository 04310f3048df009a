#include "host/mirror/commit_witness.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "metadata/lease/witness_host.h"

namespace twinblk {
namespace {

constexpr Duration kSendInterval = std::chrono::milliseconds(10);
constexpr int kBurstMessageCount = 4;
constexpr CallOptions kSendOptions{.timeout = std::chrono::seconds(1)};
constexpr Duration kResendDelay = std::chrono::seconds(1);
constexpr Duration kQueryRetryInterval = std::chrono::milliseconds(200);

}  // namespace

WitnessSender::WitnessSender(const CopyClient& client, const proto::Fragment& fragment,
                             std::function<void(Sequence)> on_unwitnessed_commit)
    : client_(client),
      epoch_(Epoch{fragment.epoch()}),
      on_unwitnessed_commit_(std::move(on_unwitnessed_commit)) {
  set_witness(fragment);
}

void WitnessSender::set_witness(const proto::Fragment& fragment) {
  CHECK(host_.empty(), "the fragment already has witness={}", host_);
  host_ = get_witness_host(fragment);
  device_generation_ = get_witness_generation(fragment);
  if (!host_.empty()) {
    tasks_.add_task(send_commits());
  }
}

Future<> WitnessSender::send_commits() {
  EventLoop& loop = client_.get_loop();
  TimePoint allowed_time = TimePoint::min();
  while (true) {
    const TimePoint now = loop.get_time();
    if (sent_sequence_ == committed_sequence_) {
      co_await changed_.wait();
    } else if (now < allowed_time) {
      // All volumes send at the same instants, so their messages share a packet.
      co_await loop.sleep_for(kSendInterval - now.time_since_epoch() % kSendInterval);
    } else {
      allowed_time =
          std::max(allowed_time, now - (kBurstMessageCount - 1) * kSendInterval) + kSendInterval;
      sent_sequence_ = committed_sequence_;
      tasks_.add_task(send_commit(sent_sequence_));
    }
  }
}

Future<> WitnessSender::send_commit(Sequence sequence) {
  Message<proto::WitnessCommitRequest> request;
  request.body.set_volume_id(to_integer(client_.get_volume_id()));
  request.body.set_epoch(to_integer(epoch_));
  request.body.set_sequence(to_integer(sequence));
  request.body.set_device_generation(device_generation_);
  const auto response = co_await client_.call<proto::EmptyResponse>(host_, request, kSendOptions);
  if (response.is_ok()) {
    failure_count_ = 0;
    co_return;
  }
  on_unwitnessed_commit_(committed_sequence_);
  if (const TimePoint now = client_.get_loop().get_time();
      now >= failure_time_ + kFailureInterval) {
    failure_time_ = now;
    failure_count_ = std::min(failure_count_ + 1, kMaxFailureCount);
  }
  co_await client_.get_loop().sleep_for(kResendDelay);
  if (sent_sequence_ == sequence) {
    sent_sequence_ = {};
    changed_.notify_all();
  }
}

Future<Sequence> query_witness(const CopyClient& client, const proto::Fragment& open) {
  const std::string host = get_witness_host(open);
  if (host.empty() || open.is_rollback_risk_accepted()) {
    co_return Sequence{0};
  }
  const Epoch epoch{open.epoch()};
  CopyReports reports;
  while (true) {
    Future<> retry_timer = client.get_loop().sleep_for(kQueryRetryInterval);
    Future<CopyReports> probe =
        client.probe_hosts({host}, [](const CopyReports&) { return false; }, {});
    reports = co_await probe;
    if (!reports.empty() && is_witness_device(open, reports.at(host).body.device_generation())) {
      break;
    }
    COUNT_PROBE("mirror.witness_silent");
    if (const proto::NodeRecord* node = client.get_directory().find_host(host);
        node != nullptr && node->is_removed()) {
      co_return Sequence{0};
    }
    co_await retry_timer;
  }
  const Sequence sequence = reports.at(host).get_committed_sequence(epoch);
  // A refusal then outlasts the witness.
  if (WriteLog* log = client.get_local_service().find_log()) {
    log->raise_commit_mark({client.get_volume_id(), epoch, sequence});
  }
  co_return sequence;
}

}  // namespace twinblk
