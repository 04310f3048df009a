#include "manager/etcd/member_startup.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <mutex>
#include <optional>
#include <set>
#include <thread>

#include "io/file_descriptor.h"
#include "manager/etcd/member_client.h"
#include "manager/etcd/start_decision.h"
#include "proto/etcd_startup.grpc.pb.h"

namespace twinblk {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = std::chrono::milliseconds(50);
constexpr Duration kElectionTimeout = std::chrono::seconds(8);
constexpr Duration kOtherJoinTimeout = std::chrono::seconds(10);
// A learner that catches up is as silent as one that hangs.
constexpr Duration kSilentJoinTimeout = 2 * kOtherJoinTimeout;
// A wrapper also answers while its disk hangs.
constexpr Duration kMaxTransferTime = std::chrono::minutes(10);
constexpr Duration kPortReleaseTimeout = std::chrono::seconds(5);
constexpr Duration kListenRetryInterval = std::chrono::milliseconds(200);
constexpr Duration kLogInterval = std::chrono::seconds(5);
// The operator creates this file in the data directory to start without the absent members.
constexpr const char* kOverrideFileName = "accept-rollback-risk";

// Measures how long a condition has held without interruption.
class ConditionTimer {
 public:
  Duration update(bool is_true) {
    start_time_ = is_true ? std::optional(start_time_.value_or(Clock::now())) : std::nullopt;
    return is_true ? Clock::now() - *start_time_ : Duration::zero();
  }

 private:
  std::optional<Clock::time_point> start_time_;
};

// The log positions of the members that wait in their wrappers, this one included. A position is
// kept when its member stops answering, because a starting etcd is silent until it has a quorum.
class PositionExchange final : public etcd::v1::Startup::Service {
 public:
  explicit PositionExchange(const EtcdMemberOptions& options) : options_(options) {}

  std::map<std::string, RaftLogPosition> get_positions() {
    const std::lock_guard lock(mutex_);
    return positions_;
  }
  void set_position(const std::string& name, RaftLogPosition position) {
    const std::lock_guard lock(mutex_);
    positions_[name] = position;
  }
  void erase_position(const std::string& name) {
    const std::lock_guard lock(mutex_);
    positions_.erase(name);
  }

 private:
  grpc::Status ExchangeLogPosition(grpc::ServerContext* context,
                                   const etcd::v1::LogPosition* request,
                                   etcd::v1::LogPosition* response) override {
    const std::string name = get_grpc_peer(*context).name;
    if (name == options_.name ||
        std::ranges::count(options_.members, name, &EtcdMemberAddress::name) == 0) {
      return {grpc::StatusCode::PERMISSION_DENIED, name + " is not another member"};
    }
    set_position(name, {request->term(), request->index()});
    const RaftLogPosition own_position = get_positions().at(options_.name);
    response->set_term(own_position.term);
    response->set_index(own_position.index);
    return grpc::Status::OK;
  }

  const EtcdMemberOptions& options_;
  std::mutex mutex_;
  std::map<std::string, RaftLogPosition> positions_;
};

// A machine that this one has replaced at another address would still count towards the quorum. One
// that answers is not displaced (I25), and gives kAlreadyExists.
Status remove_replaced_members(MemberClient& client, const MemberList& membership,
                               const EtcdMemberOptions& options,
                               const GrpcCredentials& credentials) {
  const etcdserverpb::Member* own_member =
      find_member(membership, make_member_url(find_own_address(options)->peer_address));
  for (const etcdserverpb::Member& member : membership) {
    if (member.name() != options.name || &member == own_member) {
      continue;
    }
    for (const std::string& url : member.client_urls()) {
      MemberClient other(credentials, {options.name, url.substr(url.rfind('/') + 1)});
      if (other.exchange_log_position({}).get_status().get_code() == ErrorCode::kUnsupported) {
        return make_error(ErrorCode::kAlreadyExists,
                          "it is already running at {}; stop that process first", url);
      }
    }
    RETURN_IF_ERROR(client.remove_member(member.id()));
    spdlog::warn("{} has removed its former member_id={:x}", options.name, member.id());
  }
  return {};
}

class MemberStartup {
 public:
  MemberStartup(const EtcdMemberOptions& options, const GrpcCredentials& credentials,
                PositionExchange& exchange)
      : options_(options),
        credentials_(credentials),
        exchange_(exchange),
        peer_url_(make_member_url(find_own_address(options)->peer_address)) {}

  Result<InitialCluster> wait_until_start_is_safe() {
    Clock::time_point next_log_time = Clock::now() + kLogInterval;
    for (;; std::this_thread::sleep_for(kPollInterval)) {
      Round round = probe_members();
      if (round.quorum_member) {
        census_timer_.update(false);
        Result<InitialCluster> cluster = rejoin_as_learner(round);
        if (cluster.is_ok() || !is_transient(cluster.get_status())) {
          return cluster;
        }
        round.wait_reason = cluster.get_status().get_message();
      } else if (const StartDecision decision = make_start_decision();
                 decision != StartDecision::kWait) {
        return describe_start_without_quorum(decision);
      }
      if (Clock::now() >= next_log_time) {
        next_log_time = Clock::now() + kLogInterval;
        log_wait_reason(round);
      }
    }
  }

 private:
  // The outcome of asking every other member once.
  struct Round {
    std::optional<MemberClient> quorum_member;
    MemberList membership;  // According to quorum_member.
    bool is_preceding_member_waiting = false;
    std::set<std::string> stopped_peer_urls;
    std::set<std::string> wrapper_peer_urls;  // Of the members whose wrapper has answered.
    std::string wait_reason = "the members that have started have no quorum yet";
  };

  static bool is_transient(const Status& error) {
    return error.get_code() == ErrorCode::kUnavailable || error.get_code() == ErrorCode::kTimeout ||
           error.get_code() == ErrorCode::kAlreadyExists;
  }

  Round probe_members() {
    Round round;
    for (const EtcdMemberAddress& member : options_.members) {
      if (member.name == options_.name) {
        continue;
      }
      // A member that has started is silent until this one does, so do not wait for its answer.
      const MemberCensus census = take_census();
      if (census.running_count == 0 &&
          decide_start(options_.name, census, false) != StartDecision::kWait) {
        break;
      }
      probe_member(member, round);
    }
    return round;
  }

  void probe_member(const EtcdMemberAddress& member, Round& round) {
    MemberClient client(credentials_, {member.name, member.client_address});
    const Result<RaftLogPosition> position =
        client.exchange_log_position(exchange_.get_positions().at(options_.name));
    running_members_.erase(member.name);
    if (position.is_ok()) {
      exchange_.set_position(member.name, *position);
      round.wrapper_peer_urls.insert(make_member_url(member.peer_address));
      round.is_preceding_member_waiting |= member.name < options_.name;
    } else if (position.get_status().get_code() == ErrorCode::kUnsupported) {
      exchange_.erase_position(member.name);
      running_members_.insert(member.name);
      if (Result<MemberList> membership = client.list_members(); membership.is_ok()) {
        round.membership = *std::move(membership);
        round.quorum_member = std::move(client);
      }
      return;
    } else {
      round.wait_reason = position.get_status().get_message();
    }
    if (position.get_status().get_code() != ErrorCode::kTimeout) {
      round.stopped_peer_urls.insert(make_member_url(member.peer_address));
    }
  }

  MemberCensus take_census() {
    MemberCensus census{exchange_.get_positions(), 0, options_.members.size()};
    for (const std::string& name : running_members_) {
      census.running_count += census.waiting_members.contains(name) ? 0U : 1U;
    }
    return census;
  }

  StartDecision make_start_decision() {
    const MemberCensus census = take_census();
    std::error_code error;
    if (!census.waiting_members.at(options_.name).is_empty() &&
        std::filesystem::remove(options_.data_directory / kOverrideFileName, error)) {
      spdlog::warn("{} starts from its disk at the operator's risk", options_.name);
      return StartDecision::kStartFromDisk;
    }
    return decide_start(options_.name, census,
                        census_timer_.update(census.is_complete()) > kElectionTimeout);
  }

  void log_wait_reason(const Round& round) {
    spdlog::warn("{} does not start yet: {}", options_.name, round.wait_reason);
    if (!round.quorum_member && !exchange_.get_positions().at(options_.name).is_empty()) {
      spdlog::warn(
          "Start every member. If one is lost for good and this disk was never restored "
          "from a copy, create the file {}",
          (options_.data_directory / kOverrideFileName).string());
    }
  }

  // Keeps the replaced directory until the next replacement, in case an operator needs it.
  Status discard_etcd_directory() {
    const std::filesystem::path current = get_etcd_directory(options_);
    const std::filesystem::path previous = options_.data_directory / "previous";
    std::error_code error;
    if (!std::filesystem::exists(current, error) && !error) {
      return {};
    }
    std::filesystem::remove_all(previous, error);
    std::filesystem::rename(current, previous, error);
    if (error) {
      return make_file_error("rename", current.string(), error.value());
    }
    exchange_.set_position(options_.name, {});
    const FileDescriptor parent(::open(options_.data_directory.c_str(), O_RDONLY | O_CLOEXEC));
    if (!parent.is_valid() || ::fsync(parent.get()) != 0) {
      return make_file_error("sync", options_.data_directory.string());
    }
    return {};
  }

  // The directory stays as it is: etcd must report a log that only looks empty because of damage.
  InitialCluster describe_start_without_quorum(StartDecision decision) {
    const bool is_bootstrap = decision == StartDecision::kBootstrap;
    spdlog::info("{} {}", options_.name,
                 is_bootstrap ? "starts a new cluster" : "starts from its own disk");
    std::vector<std::string> entries;
    entries.reserve(options_.members.size());
    for (const EtcdMemberAddress& member : options_.members) {
      entries.push_back(member.name + "=" + make_member_url(member.peer_address));
    }
    return InitialCluster{fmt::format("{}", fmt::join(entries, ",")),
                          is_bootstrap ? "new" : "existing"};
  }

  // A wrapper ends its own transfer if that stalls, and then returns under another id.
  bool is_in_first_transfer(const Round& round, const etcdserverpb::Member& learner) {
    const std::string& url = learner.peer_urls(0);
    const auto [id, time] =
        first_learners_.try_emplace(url, learner.id(), Clock::now()).first->second;
    return round.wrapper_peer_urls.contains(url) && id == learner.id() &&
           Clock::now() < time + kMaxTransferTime;
  }

  // etcd allows only one learner.
  Status wait_for_other_joins(Round& round) {
    const auto learner = std::ranges::find_if(round.membership, [&](const auto& member) {
      return member.is_learner() && &member != find_member(round.membership, peer_url_);
    });
    const bool has_learner = learner != round.membership.end();
    const bool is_blocked = has_learner || round.is_preceding_member_waiting;
    // Each learner gets the whole timeout.
    if (has_learner && (is_in_first_transfer(round, *learner) ||
                        std::exchange(learner_id_, learner->id()) != learner->id())) {
      other_join_timer_.update(false);
    }
    const Duration wait_duration = other_join_timer_.update(is_blocked);
    const bool is_overdue = wait_duration > kOtherJoinTimeout;
    if (!is_blocked || (is_overdue && !has_learner)) {
      return {};
    }
    if (wait_duration > kSilentJoinTimeout ||
        (is_overdue && round.stopped_peer_urls.contains(learner->peer_urls(0)))) {
      return round.quorum_member->remove_member(learner->id());
    }
    return make_error(ErrorCode::kUnavailable, "another member is joining");
  }

  // The others have a quorum without this member, so they hold every committed entry. Each step
  // leaves a state from which a later call continues.
  Result<InitialCluster> rejoin_as_learner(Round& round) {
    RETURN_IF_ERROR(wait_for_other_joins(round));
    RETURN_IF_ERROR(
        remove_replaced_members(*round.quorum_member, round.membership, options_, credentials_));
    // A removal that times out can commit later, and etcd would then exit if it ran from this disk.
    RETURN_IF_ERROR(discard_etcd_directory());
    if (const etcdserverpb::Member* own_member = find_member(round.membership, peer_url_)) {
      RETURN_IF_ERROR(round.quorum_member->remove_member(own_member->id()));
    }
    const Result<MemberList> membership = round.quorum_member->add_learner(peer_url_);
    RETURN_IF_ERROR(membership);
    spdlog::info("{} rejoins as a learner", options_.name);
    std::vector<std::string> entries;
    for (const etcdserverpb::Member& member : *membership) {
      for (const std::string& url : member.peer_urls()) {
        // Only this member's name matters; the others may have none yet.
        entries.push_back(url == peer_url_ ? options_.name + "=" + url
                                           : fmt::format("member-{:x}={}", member.id(), url));
      }
    }
    InitialCluster cluster{fmt::format("{}", fmt::join(entries, ",")), "existing"};
    RETURN_IF_ERROR(initialize_learner(options_, cluster));
    return cluster;
  }

  const EtcdMemberOptions& options_;
  const GrpcCredentials& credentials_;
  PositionExchange& exchange_;
  const std::string peer_url_;
  std::set<std::string> running_members_;
  ConditionTimer census_timer_;
  ConditionTimer other_join_timer_;
  std::uint64_t learner_id_ = 0;  // That other_join_timer_ measures.
  // By peer URL: the first learner id that was seen, and when.
  std::map<std::string, std::pair<std::uint64_t, Clock::time_point>> first_learners_;
};

// Listening also proves that no earlier process of this member is still running. The etcd of a
// killed supervisor keeps the port until it has exited, even if its directory was deleted.
Result<std::unique_ptr<grpc::Server>> start_exchange_server(const GrpcCredentials& credentials,
                                                            const std::string& address,
                                                            PositionExchange& exchange) {
  const Clock::time_point deadline = Clock::now() + kPortReleaseTimeout;
  for (int attempt = 1;; ++attempt) {
    grpc::ServerBuilder builder;
    builder.RegisterService(&exchange);
    Result<std::unique_ptr<grpc::Server>> server = start_grpc_server(credentials, address, builder);
    if (server.is_ok() || Clock::now() > deadline) {
      return server;
    }
    if (attempt == 1) {
      spdlog::warn("retrying: {}", server.get_status());
    }
    std::this_thread::sleep_for(kListenRetryInterval);
  }
}

}  // namespace

Result<InitialCluster> prepare_member_start(const EtcdMemberOptions& options) {
  const Result<GrpcCredentials> credentials = load_grpc_credentials(options.tls);
  RETURN_IF_ERROR(credentials);
  const Result<RaftLogPosition> position = read_raft_log_position(get_etcd_directory(options));
  RETURN_IF_ERROR(position);
  PositionExchange exchange(options);
  exchange.set_position(options.name, *position);
  const Result<std::unique_ptr<grpc::Server>> server =
      start_exchange_server(*credentials, options.listen_client_address, exchange);
  RETURN_IF_ERROR(server);
  Result<InitialCluster> cluster =
      MemberStartup(options, *credentials, exchange).wait_until_start_is_safe();
  (*server)->Shutdown(std::chrono::system_clock::now() + std::chrono::seconds(1));
  return cluster;
}

Status promote_own_member(const EtcdMemberOptions& options) {
  const Result<GrpcCredentials> credentials = load_grpc_credentials(options.tls);
  RETURN_IF_ERROR(credentials);
  const std::string peer_url = make_member_url(find_own_address(options)->peer_address);
  const Result<RaftLogPosition> position = read_raft_log_position(get_etcd_directory(options));
  RETURN_IF_ERROR(position);
  for (std::size_t attempt = 0;; ++attempt) {
    std::this_thread::sleep_for(kPollInterval);
    const EtcdMemberAddress& member = options.members[attempt % options.members.size()];
    if (member.name == options.name) {
      continue;
    }
    MemberClient client(*credentials, {member.name, member.client_address});
    // etcd is silent until it has had a quorum, which may need a wrapper that waits to hear from
    // it.
    if (client.exchange_log_position(*position).get_status().get_code() !=
        ErrorCode::kUnsupported) {
      continue;
    }
    const Result<MemberList> membership = client.list_members();
    const etcdserverpb::Member* own_member =
        membership.is_ok() ? find_member(*membership, peer_url) : nullptr;
    // A member has no name until its process has started and reached the leader.
    if (own_member != nullptr && !own_member->name().empty() &&
        (!own_member->is_learner() || client.promote_member(own_member->id()).is_ok())) {
      const Status status = remove_replaced_members(client, *membership, options, *credentials);
      // The name may stem from initialize_learner(), and the quorum may end before etcd answers.
      MemberClient own_client(*credentials,
                              {options.name, find_own_address(options)->client_address});
      if ((status.is_ok() || status.get_code() == ErrorCode::kAlreadyExists) &&
          own_client.exchange_log_position(*position).get_status().get_code() ==
              ErrorCode::kUnsupported) {
        return {};
      }
    }
  }
}

}  // namespace twinblk
