#include "manager/etcd/etcd_store.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <utility>

#include "base/probe.h"
#include "base/synchronization.h"
#include "manager/etcd/etcd_maintenance.h"
#include "manager/etcd/key_listing.h"
#include "manager/etcd/unary_call.h"

namespace twinblk {
namespace {

namespace api = etcdserverpb;

// A read tries every member with this timeout, and then again with twice as much.
constexpr Duration kReadTimeout = std::chrono::milliseconds(600);
constexpr Duration kCommitTimeout = std::chrono::milliseconds(1500);
// An idle watch tests its member this often, which also steers other calls away from a bad one.
constexpr Duration kWatchProbeInterval = std::chrono::milliseconds(500);
// Replaces kReadTimeout after a listing's first page, since a failure discards all pages.
constexpr Duration kPageTimeout = std::chrono::seconds(5);

api::TxnRequest convert_transaction(Transaction transaction) {
  api::TxnRequest request;
  for (Transaction::Comparison& comparison : transaction.comparisons) {
    api::Compare& compare = *request.add_compare();
    compare.set_target(api::Compare::MOD);
    compare.set_key(std::move(comparison.key));
    compare.set_mod_revision(comparison.expected_revision);
  }
  for (Transaction::Mutation& mutation : transaction.mutations) {
    api::RequestOp& operation = *request.add_success();
    if (mutation.value) {
      operation.mutable_request_put()->set_key(std::move(mutation.key));
      operation.mutable_request_put()->set_value(std::move(*mutation.value));
    } else {
      operation.mutable_request_delete_range()->set_key(std::move(mutation.key));
    }
  }
  return request;
}

struct Connection {
  std::size_t member_index = 0;
  std::shared_ptr<grpc::Channel> channel;
};

struct WatchCall {
  grpc::ClientContext context;
  std::unique_ptr<grpc::ClientAsyncReaderWriter<api::WatchRequest, api::WatchResponse>> stream;
  api::WatchResponse response;
};

// A watch stays open between calls, since etcd serves a new one from history with a delay.
struct Watch {
  Connection connection;
  Revision revision = 0;  // The changes through this revision were returned.
  std::shared_ptr<WatchCall> call;
  CallGuard guard;
  Future<bool> read;
  bool has_delivered_events = false;
};

class EtcdStore final : public MetadataStore {
 public:
  EtcdStore(UringEventLoop& loop, const EtcdStoreOptions& options, GrpcCredentials credentials)
      : loop_(loop),
        members_(options.members),
        credentials_(std::move(credentials)),
        channels_(members_.size()),
        current_index_(loop.generate_random() % members_.size()),
        dispatcher_(loop),
        maintenance_(loop, dispatcher_, members_, credentials_, options.compaction) {}

  Future<Result<KeyValue>> read_key(std::string key) override {
    api::RangeRequest request;
    request.set_key(key);
    Result<api::RangeResponse> response = co_await read_range(request);
    CO_RETURN_IF_ERROR(response);
    KeyValue entry = response->kvs().empty() ? KeyValue{.key = std::move(key)}
                                             : convert_entry(*response->mutable_kvs(0));
    entry.read_revision = response->header().revision();
    co_return std::move(entry);
  }

  Future<Result<KeyValueList>> read_prefix(std::string prefix) override {
    const auto read_page = [this](api::RangeRequest request) {
      const Duration timeout = request.revision() == 0 ? kReadTimeout : kPageTimeout;
      return call_any_member(&api::KV::Stub::AsyncRange, std::move(request), timeout);
    };
    return list_keys(read_page, std::move(prefix));
  }

  // It is sent once: a repetition could report kConflict for a transaction that committed.
  Future<Result<Revision>> commit(Transaction transaction) override {
    const api::TxnRequest request = convert_transaction(std::move(transaction));
    if (!is_current_member_verified_) {
      const Result<api::RangeResponse> probe = co_await read_range(make_quorum_probe());
      CO_RETURN_IF_ERROR(probe);
    }
    const Result<api::TxnResponse> response = co_await call_member(
        get_connection(current_index_), &api::KV::Stub::AsyncTxn, request, kCommitTimeout);
    CO_RETURN_IF_ERROR(response);
    if (!response->succeeded()) {
      co_return make_error(ErrorCode::kConflict, "a key does not have the expected revision");
    }
    co_return response->header().revision();
  }

  Future<Result<Revision>> commit_barrier() override {
    api::TxnRequest request;
    request.add_success()->mutable_request_delete_range()->set_key(kBarrierKey);
    const Result<api::TxnResponse> response =
        co_await call_any_member(&api::KV::Stub::AsyncTxn, std::move(request));
    CO_RETURN_IF_ERROR(response);
    co_return response->header().revision();
  }

  Future<Result<KeyValueList>> wait_for_changes(std::string prefix, Revision revision) override {
    std::unique_ptr<Watch> watch = std::move(idle_watches_[prefix]);
    if (watch == nullptr || watch->revision != revision) {
      watch = std::make_unique<Watch>();
      watch->revision = revision;
      const Status status = co_await open_watch(*watch, prefix);
      CO_RETURN_IF_ERROR(status);
    }
    Result<KeyValueList> changes = co_await receive_changes(*watch);
    if (changes.is_ok()) {
      idle_watches_[prefix] = std::move(watch);
    }
    co_return std::move(changes);
  }

  Future<std::vector<Status>> list_member_errors() override { return maintenance_.list_errors(); }

  bool has_member(std::string_view name) const override {
    return std::ranges::find(members_, name, &Endpoint::name) != members_.end();
  }

  // An existing connection would show the certificate from before a rotation.
  Future<MemberCertificates> list_member_certificates() override {
    MemberCertificates certificates;
    std::vector<Future<>> probes;
    probes.reserve(members_.size());
    for (const Endpoint& member : members_) {
      probes.push_back(read_certificate(member, certificates[member.name]));
    }
    for (Future<>& probe : probes) {
      co_await probe;
    }
    co_return std::move(certificates);
  }

 private:
  Future<> read_certificate(const Endpoint& member, std::optional<MemberCertificate>& certificate) {
    const auto call = std::make_shared<UnaryCall<api::RangeResponse>>();
    set_grpc_timeout(call->context, 2 * kReadTimeout);
    api::KV::Stub stub(create_grpc_channel(credentials_, member));
    call->reader = stub.AsyncRange(&call->context, make_quorum_probe(), dispatcher_.get_queue());
    Future<bool> completion;
    call->reader->Finish(&call->response, &call->status, dispatcher_.create_tag(call, completion));
    const CallGuard guard(&call->context);
    co_await completion;
    if (const auto lifetime = get_server_certificate_lifetime(credentials_, call->context)) {
      certificate = MemberCertificate{get_server_serial_number(call->context), *lifetime};
    }
  }

  template <typename Request, typename Response>
  using KvMethod = UnaryMethod<api::KV::Stub, Request, Response>;

  Connection get_connection(std::size_t member_index) {
    std::shared_ptr<grpc::Channel>& channel = channels_[member_index];
    if (channel == nullptr) {
      channel = create_grpc_channel(credentials_, members_[member_index]);
    }
    return {member_index, channel};
  }

  void record_failure(const Connection& connection, const Status& error) {
    // After a partition, a new connection is faster than TCP's retransmission back-off.
    if (error.get_code() == ErrorCode::kTimeout &&
        channels_[connection.member_index] == connection.channel) {
      channels_[connection.member_index].reset();
      failed_index_ = connection.member_index;
      member_failed_.notify_all();
    }
    if (connection.member_index == current_index_) {
      COUNT_PROBE("etcd.failover");
      current_index_ = (current_index_ + 1) % members_.size();
      is_current_member_verified_ = false;
    }
  }

  template <typename Request, typename Response>
  Future<Result<Response>> call_member(Connection connection, KvMethod<Request, Response> method,
                                       const Request& request, Duration timeout) {
    Result<Response> response =
        co_await call_unary_method(dispatcher_, members_[connection.member_index],
                                   connection.channel, method, request, timeout);
    if (!response.is_ok()) {
      record_failure(connection, response.get_status());
      co_return response.get_status();
    }
    if (!is_current_member_verified_) {
      current_index_ = connection.member_index;
      is_current_member_verified_ = true;
    }
    co_return std::move(response);
  }

  Future<Result<api::RangeResponse>> read_range(api::RangeRequest request) {
    return call_any_member(&api::KV::Stub::AsyncRange, std::move(request));
  }

  // `request` is idempotent.
  template <typename Request, typename Response>
  Future<Result<Response>> call_any_member(KvMethod<Request, Response> method, Request request,
                                           Duration first_timeout = kReadTimeout) {
    const std::size_t first_index = current_index_;
    for (std::size_t attempt = 0;; ++attempt) {
      const Duration timeout = attempt < members_.size() ? first_timeout : 2 * first_timeout;
      Result<Response> response = co_await call_member(
          get_connection((first_index + attempt) % members_.size()), method, request, timeout);
      if (response.is_ok() || attempt + 1 == 2 * members_.size()) {
        co_return std::move(response);
      }
    }
  }

  // A watch from a revision that etcd has not reached would stay silent.
  static Status check_watch_position(const Watch& watch, const Result<api::RangeResponse>& probe) {
    RETURN_IF_ERROR(probe);
    if (probe->header().revision() < watch.revision) {
      return make_error(ErrorCode::kNotFound, "etcd went back from revision={} to {}",
                        watch.revision, probe->header().revision());
    }
    return {};
  }

  Future<Status> open_watch(Watch& watch, std::string prefix) {
    const Result<api::RangeResponse> probe = co_await read_range(make_quorum_probe());
    CO_RETURN_IF_ERROR(check_watch_position(watch, probe));
    watch.connection = get_connection(current_index_);
    watch.call = std::make_shared<WatchCall>();
    require_leader(watch.call->context);
    Future<bool> completion;
    watch.call->stream = api::Watch::Stub(watch.connection.channel)
                             .AsyncWatch(&watch.call->context, dispatcher_.get_queue(),
                                         dispatcher_.create_tag(watch.call, completion));
    watch.guard.reset(&watch.call->context);
    Status status = co_await wait_for_stream(watch, std::move(completion));
    CO_RETURN_IF_ERROR(status);
    api::WatchRequest request;
    set_key_range(*request.mutable_create_request(), prefix, make_prefix_end(prefix));
    request.mutable_create_request()->set_start_revision(watch.revision + 1);
    Future<bool> write;
    watch.call->stream->Write(request, dispatcher_.create_tag(watch.call, write));
    co_return co_await wait_for_stream(watch, std::move(write));
  }

  Future<Status> wait_for_stream(Watch& watch, Future<bool> completion) {
    Future<> timer = loop_.sleep_for(kReadTimeout);
    co_await wait_for_any(completion, timer);
    if (completion.is_ready() && completion.get_value()) {
      co_return Status();
    }
    const Status error = make_error(ErrorCode::kUnavailable, "the watch on {} ended",
                                    members_[watch.connection.member_index].name);
    record_failure(watch.connection, error);
    co_return error;
  }

  // A compaction drops the deletions of its own revision, yet etcd 3.4 serves a watch from that
  // revision. A read of the preceding one fails in exactly that case.
  Future<Status> check_history_retained(const Watch& watch) {
    api::RangeRequest request = make_quorum_probe();
    request.set_revision(watch.revision);
    const Result<api::RangeResponse> response = co_await call_unary_method(
        dispatcher_, members_[watch.connection.member_index], watch.connection.channel,
        &api::KV::Stub::AsyncRange, request, kReadTimeout);
    if (is_compacted(response.get_status())) {
      co_return make_error(ErrorCode::kNotFound, "etcd has compacted revision={}", watch.revision);
    }
    co_return response.get_status();
  }

  // Another call's timeout ends the wait, since failovers depend on the watch (I1).
  Future<> wait_for_member_failure(std::size_t member_index) {
    do {
      co_await member_failed_.wait();
    } while (failed_index_ != member_index);
  }

  Future<Result<KeyValueList>> receive_changes(Watch& watch) {
    if (!watch.read.is_pending() && !watch.read.is_ready()) {
      watch.call->stream->Read(&watch.call->response,
                               dispatcher_.create_tag(watch.call, watch.read));
    }
    KeyValueList changes{.revision = watch.revision};
    Future<> timer = loop_.sleep_for(kWatchProbeInterval);
    Future<> failure = wait_for_member_failure(watch.connection.member_index);
    co_await wait_for_any(watch.read, timer, failure);
    if (!watch.read.is_ready()) {
      const api::RangeRequest request = make_quorum_probe();
      Future<Result<api::RangeResponse>> probe =
          call_member(watch.connection, &api::KV::Stub::AsyncRange, request, kReadTimeout);
      co_await wait_for_any(watch.read, probe, failure);
      if (!watch.read.is_ready() && !probe.is_ready()) {
        co_return make_error(ErrorCode::kUnavailable, "the watch ended, since {} does not answer",
                             members_[watch.connection.member_index].name);
      }
      if (!watch.read.is_ready()) {
        CO_RETURN_IF_ERROR(check_watch_position(watch, probe.get_value()));
        co_return std::move(changes);
      }
    }
    const Status status = co_await wait_for_stream(watch, std::move(watch.read));
    CO_RETURN_IF_ERROR(status);
    api::WatchResponse& response = watch.call->response;
    if (response.canceled() || response.compact_revision() != 0) {
      co_return make_error(
          response.compact_revision() != 0 ? ErrorCode::kNotFound : ErrorCode::kUnavailable,
          "etcd ended the watch at revision={}: compact_revision={} {}", watch.revision,
          response.compact_revision(), response.cancel_reason());
    }
    // A watch reads from the history until it has caught up.
    if (!response.events().empty() &&
        (!std::exchange(watch.has_delivered_events, true) ||
         response.header().revision() > response.events(0).kv().mod_revision())) {
      const Status history_status = co_await check_history_retained(watch);
      CO_RETURN_IF_ERROR(history_status);
    }
    // etcd never divides the events of one revision between responses.
    for (api::WatchResponse::Event& event : *response.mutable_events()) {
      KeyValue& entry = changes.entries.emplace_back(convert_entry(*event.mutable_kv()));
      if (event.type() == api::WatchResponse::Event::DELETE) {
        entry.value.reset();
      }
      watch.revision = changes.revision = entry.revision;
    }
    co_return std::move(changes);
  }

  UringEventLoop& loop_;
  std::vector<Endpoint> members_;
  GrpcCredentials credentials_;
  std::vector<std::shared_ptr<grpc::Channel>> channels_;  // Null until needed.
  std::size_t current_index_;
  bool is_current_member_verified_ = false;  // It has answered since it became the current one.
  std::size_t failed_index_ = 0;             // Of the member whose call timed out last.
  Condition member_failed_;
  CompletionDispatcher dispatcher_;
  EtcdMaintenance maintenance_;
  std::map<std::string, std::unique_ptr<Watch>> idle_watches_;  // By prefix.
};

}  // namespace

Result<std::unique_ptr<MetadataStore>> create_etcd_store(UringEventLoop& loop,
                                                         const EtcdStoreOptions& options) {
  if (options.members.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the configuration lists no etcd member");
  }
  Result<GrpcCredentials> credentials = load_grpc_credentials(options.tls);
  RETURN_IF_ERROR(credentials);
  return std::make_unique<EtcdStore>(loop, options, *std::move(credentials));
}

}  // namespace twinblk
