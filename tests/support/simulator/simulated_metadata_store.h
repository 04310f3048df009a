#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <span>
#include <string>

#include "base/synchronization.h"
#include "metadata/metadata_store.h"
#include "support/simulator/simulator.h"

namespace twinblk {

// May be changed at any time.
struct SimulatedMetadataOptions {
  Duration min_latency = std::chrono::microseconds(200);  // Of a request, and again of its reply.
  Duration max_latency = std::chrono::milliseconds(1);
  // A call whose request or reply is lost returns kTimeout after this time.
  Duration request_timeout = std::chrono::seconds(1);
  // wait_for_changes() returns an empty list after this time.
  Duration watch_timeout = std::chrono::seconds(5);
  Duration max_watch_lag = std::chrono::milliseconds(1);
  double lost_reply_probability = 0;
  // The probability that a commit returns kTimeout and is evaluated up to max_commit_delay later.
  double late_commit_probability = 0;
  Duration max_commit_delay = std::chrono::seconds(2);
  // The probability that a read reflects a revision up to max_stale_revision_count in the past.
  double stale_read_probability = 0;
  Revision max_stale_revision_count = 20;
  // The probability that a watch omits one of the revisions of a reply.
  double dropped_revision_probability = 0;
  // Requests queue for one server, which takes these times for each request, each key that it
  // compares, writes or returns, and each KiB of values.
  Duration read_service_time{};
  Duration commit_service_time{};
  Duration key_service_time{};
  Duration kibibyte_service_time{};
  Duration commit_latency{};   // Replication and sync, which concurrent commits share.
  Duration client_cpu_time{};  // Of each call, for a process with a CpuModel.
};

struct MetadataCounters {
  std::uint64_t read_count = 0;
  std::uint64_t commit_count = 0;
  std::uint64_t barrier_count = 0;
  std::uint64_t written_key_count = 0;
  std::uint64_t written_bytes = 0;
  Duration service_time{};
};

// The contents that all SimulatedMetadataStore clients share. Its methods are
// immediate and ignore outages, so tests can use them to prepare and inspect state.
class SimulatedMetadataServer {
 public:
  explicit SimulatedMetadataServer(Simulator& simulator, SimulatedMetadataOptions options = {})
      : simulator_(simulator), options_(options) {}
  SimulatedMetadataServer(const SimulatedMetadataServer&) = delete;
  SimulatedMetadataServer& operator=(const SimulatedMetadataServer&) = delete;

  KeyValue read_key(const std::string& key) const;
  KeyValueList read_prefix(const std::string& prefix) const;
  Result<Revision> commit(const Transaction& transaction);
  Revision get_revision() const { return revision_; }

  SimulatedMetadataOptions& get_options() { return options_; }
  // Of the clients' requests.
  const MetadataCounters& get_counters() const { return counters_; }
  // An outage for all clients: their calls return kTimeout.
  void set_available(bool is_available) { is_available_ = is_available; }
  // Discards all history, so that wait_for_changes() from an older revision returns kNotFound.
  void compact_history();
  // Like `etcdctl snapshot restore` of a result of read_prefix(""). Call it during an outage.
  void replace_contents(const KeyValueList& snapshot);

 private:
  friend class SimulatedMetadataStore;

  // Returns the current revision, or an earlier one for a stale read.
  Revision choose_read_revision();
  KeyValueList read_prefix_at(const std::string& prefix, Revision revision) const;
  Result<KeyValueList> list_changes(const std::string& prefix, Revision revision) const;
  void charge_request(Duration request_time, std::size_t key_count, std::size_t value_bytes);
  void charge_read(std::span<const KeyValue> entries);
  void charge_commit(const Transaction& transaction);

  Simulator& simulator_;
  RandomStream random_ = simulator_.create_random_stream({"metadata_server"});
  SimulatedMetadataOptions options_;
  MetadataCounters counters_;
  Duration busy_end_time_{};
  bool is_available_ = true;
  Revision revision_ = 1;
  Revision compacted_revision_ = 0;
  std::map<std::string, KeyValue> entries_;
  std::deque<KeyValue> history_;
  std::deque<KeyValue> replaced_entries_;  // What each change in history_ replaced.
  Condition committed_;
  std::shared_ptr<bool> lifetime_token_ = std::make_shared<bool>();
};

// One process's client. A commit that was sent takes effect even if its Future or the client is
// destroyed.
class SimulatedMetadataStore final : public MetadataStore {
 public:
  SimulatedMetadataStore(SimulatedMetadataServer& server, SimulatedEventLoop& loop)
      : server_(server), loop_(loop) {}

  Future<Result<KeyValue>> read_key(std::string key) override;
  Future<Result<KeyValueList>> read_prefix(std::string prefix) override;
  Future<Result<Revision>> commit(Transaction transaction) override;
  Future<Result<Revision>> commit_barrier() override;
  Future<Result<KeyValueList>> wait_for_changes(std::string prefix, Revision revision) override;

  // An outage for this client only: its calls return kTimeout.
  void set_available(bool is_available) { is_available_ = is_available; }

 private:
  template <typename T, typename Operation>
  Future<Result<T>> call_server(Operation operation, Duration extra_latency = {},
                                bool is_late = false);
  Result<KeyValueList> list_delivered_changes(const std::string& prefix, Revision revision);

  SimulatedMetadataServer& server_;
  SimulatedEventLoop& loop_;
  RandomStream random_ = loop_.get_simulator().create_random_stream(
      {"metadata_client", loop_.get_process().get_name()});
  bool is_available_ = true;
  Revision dropped_revision_ = 0;  // The watch omits it until the client reads all keys.
};

}  // namespace twinblk
