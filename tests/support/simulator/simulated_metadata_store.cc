#include "support/simulator/simulated_metadata_store.h"

#include <algorithm>
#include <set>

namespace twinblk {
namespace {

constexpr std::size_t kMaxOperationCount = 128;  // As in etcd.

Status validate_transaction(const Transaction& transaction) {
  if (std::max(transaction.comparisons.size(), transaction.mutations.size()) > kMaxOperationCount) {
    return make_error(
        ErrorCode::kInvalidArgument, "comparison_count={} or mutation_count={} exceeds limit={}",
        transaction.comparisons.size(), transaction.mutations.size(), kMaxOperationCount);
  }
  std::set<std::string_view> keys;
  for (const Transaction::Mutation& mutation : transaction.mutations) {
    if (!keys.insert(mutation.key).second) {
      return make_error(ErrorCode::kInvalidArgument, "key={} has two mutations", mutation.key);
    }
  }
  return {};
}

}  // namespace

KeyValue SimulatedMetadataServer::read_key(const std::string& key) const {
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? KeyValue{.key = key} : entry->second;
}

KeyValueList SimulatedMetadataServer::read_prefix(const std::string& prefix) const {
  KeyValueList list{.revision = revision_};
  for (auto entry = entries_.lower_bound(prefix);
       entry != entries_.end() && entry->first.starts_with(prefix); ++entry) {
    list.entries.push_back(entry->second);
  }
  return list;
}

Revision SimulatedMetadataServer::choose_read_revision() {
  if (options_.stale_read_probability == 0 ||
      !random_.generate_bool(options_.stale_read_probability)) {
    return revision_;
  }
  const auto lag = static_cast<Revision>(
      random_.generate_between(1, static_cast<std::uint64_t>(options_.max_stale_revision_count)));
  return std::max({revision_ - lag, compacted_revision_, Revision{1}});
}

KeyValueList SimulatedMetadataServer::read_prefix_at(const std::string& prefix,
                                                     Revision revision) const {
  KeyValueList list = read_prefix(prefix);
  list.revision = revision;
  for (std::size_t count = history_.size(); count > 0 && history_[count - 1].revision > revision;
       --count) {
    const KeyValue& replaced = replaced_entries_[count - 1];
    std::erase_if(list.entries, [&](const KeyValue& entry) { return entry.key == replaced.key; });
    if (replaced.value && replaced.key.starts_with(prefix)) {
      list.entries.insert(std::ranges::lower_bound(list.entries, replaced.key, {}, &KeyValue::key),
                          replaced);
    }
  }
  return list;
}

Result<Revision> SimulatedMetadataServer::commit(const Transaction& transaction) {
  RETURN_IF_ERROR(validate_transaction(transaction));
  for (const auto& [key, expected_revision] : transaction.comparisons) {
    const auto entry = entries_.find(key);
    const Revision revision = entry == entries_.end() ? 0 : entry->second.revision;
    if (revision != expected_revision) {
      return make_error(ErrorCode::kConflict, "key={} has revision={}, not expected_revision={}",
                        key, revision, expected_revision);
    }
  }
  // As in etcd, a transaction that changes nothing does not create a revision.
  const Revision new_revision = revision_ + 1;
  for (const auto& [key, value] : transaction.mutations) {
    KeyValue replaced_entry = read_key(key);
    if (value) {
      entries_[key] = {key, value, new_revision};
    } else if (entries_.erase(key) == 0) {
      continue;
    }
    history_.push_back({key, value, new_revision});
    replaced_entries_.push_back(std::move(replaced_entry));
    revision_ = new_revision;
  }
  committed_.notify_all();
  return revision_;
}

void SimulatedMetadataServer::replace_contents(const KeyValueList& snapshot) {
  entries_.clear();
  for (const KeyValue& entry : snapshot.entries) {
    entries_[entry.key] = entry;
  }
  revision_ = snapshot.revision;
  compact_history();
}

void SimulatedMetadataServer::compact_history() {
  history_.clear();
  replaced_entries_.clear();
  compacted_revision_ = revision_;
}

Result<KeyValueList> SimulatedMetadataServer::list_changes(const std::string& prefix,
                                                           Revision revision) const {
  if (revision < compacted_revision_ || revision > revision_) {
    return make_error(ErrorCode::kNotFound, "revision={} is not from {} to {}", revision,
                      compacted_revision_, revision_);
  }
  KeyValueList list{.revision = std::max(revision, revision_)};
  std::copy_if(std::ranges::upper_bound(history_, revision, {}, &KeyValue::revision),
               history_.end(), std::back_inserter(list.entries),
               [&prefix](const KeyValue& change) { return change.key.starts_with(prefix); });
  return list;
}

void SimulatedMetadataServer::charge_request(Duration request_time, std::size_t key_count,
                                             std::size_t value_bytes) {
  const Duration service_time = request_time + options_.key_service_time * key_count +
                                options_.kibibyte_service_time * (value_bytes / kKiB);
  counters_.service_time += service_time;
  busy_end_time_ = std::max(busy_end_time_, simulator_.get_elapsed_time()) + service_time;
}

void SimulatedMetadataServer::charge_read(std::span<const KeyValue> entries) {
  std::size_t value_bytes = 0;
  for (const KeyValue& entry : entries) {
    value_bytes += entry.value ? entry.value->size() : 0;
  }
  ++counters_.read_count;
  // A long list is read in pages, each with its own timeout, so only one page's keys count here.
  constexpr std::size_t kPageKeyCount = 2000;
  charge_request(options_.read_service_time, std::min(entries.size(), kPageKeyCount), value_bytes);
}

void SimulatedMetadataServer::charge_commit(const Transaction& transaction) {
  std::size_t value_bytes = 0;
  for (const Transaction::Mutation& mutation : transaction.mutations) {
    value_bytes += mutation.value ? mutation.value->size() : 0;
  }
  ++counters_.commit_count;
  counters_.written_key_count += transaction.mutations.size();
  counters_.written_bytes += value_bytes;
  charge_request(options_.commit_service_time,
                 transaction.comparisons.size() + transaction.mutations.size(), value_bytes);
}

template <typename T, typename Operation>
Future<Result<T>> SimulatedMetadataStore::call_server(Operation operation, Duration extra_latency,
                                                      bool is_late) {
  loop_.get_process().charge_cpu_time(server_.options_.client_cpu_time);
  const SimulatedMetadataOptions& options = server_.options_;
  Promise<Result<T>> promise;
  Future<Result<T>> reply = promise.get_future();
  const Duration request_delay =
      is_late ? options.request_timeout +
                    random_.generate_duration(Duration{0}, options.max_commit_delay)
              : random_.generate_duration(options.min_latency, options.max_latency);
  const Duration reply_delay =
      extra_latency + random_.generate_duration(options.min_latency, options.max_latency);
  const bool is_reply_lost = is_late || random_.generate_bool(options.lost_reply_probability);
  auto handle_request = [&server = server_, token = std::weak_ptr(server_.lifetime_token_),
                         &process = loop_.get_process(), operation = std::move(operation),
                         promise = std::move(promise), reply_delay, is_reply_lost]() mutable {
    if (token.expired() || !server.is_available_) {
      return;
    }
    Result<T> result = operation(server);
    if (!is_reply_lost) {
      const Duration queue_delay =
          std::max(Duration(), server.busy_end_time_ - server.simulator_.get_elapsed_time());
      server.simulator_.schedule_event(
          process, queue_delay + reply_delay,
          [promise = std::move(promise), result = std::move(result)]() mutable {
            promise.set_value(std::move(result));
          });
    }
  };
  if (is_available_) {
    server_.simulator_.schedule_event(request_delay, std::move(handle_request));
  }
  return limit_duration(loop_, options.request_timeout, std::move(reply));
}

Future<Result<KeyValue>> SimulatedMetadataStore::read_key(std::string key) {
  return call_server<KeyValue>([key = std::move(key)](SimulatedMetadataServer& server) {
    KeyValue entry = server.read_key(key);
    const Revision revision = server.choose_read_revision();
    if (revision != server.revision_) {
      const std::vector<KeyValue> entries = server.read_prefix_at(key, revision).entries;
      entry = !entries.empty() && entries[0].key == key ? entries[0] : KeyValue{.key = key};
    }
    entry.read_revision = revision;
    server.charge_read({&entry, 1});
    return entry;
  });
}

Future<Result<KeyValueList>> SimulatedMetadataStore::read_prefix(std::string prefix) {
  dropped_revision_ = prefix.empty() ? 0 : dropped_revision_;
  return call_server<KeyValueList>([prefix = std::move(prefix)](SimulatedMetadataServer& server) {
    KeyValueList list = server.read_prefix_at(prefix, server.choose_read_revision());
    server.charge_read(list.entries);
    return list;
  });
}

Future<Result<Revision>> SimulatedMetadataStore::commit(Transaction transaction) {
  return call_server<Revision>(
      [transaction = std::move(transaction)](SimulatedMetadataServer& server) {
        server.charge_commit(transaction);
        return server.commit(transaction);
      },
      server_.options_.commit_latency,
      random_.generate_bool(server_.options_.late_commit_probability));
}

Future<Result<Revision>> SimulatedMetadataStore::commit_barrier() {
  return call_server<Revision>(
      [](SimulatedMetadataServer& server) {
        ++server.counters_.barrier_count;
        server.charge_request(server.options_.commit_service_time, 1, 0);
        return server.revision_;
      },
      server_.options_.commit_latency);
}

// Like etcd's, a reply that omits its last revisions ends at the last event that it has.
Result<KeyValueList> SimulatedMetadataStore::list_delivered_changes(const std::string& prefix,
                                                                    Revision revision) {
  Result<KeyValueList> changes = server_.list_changes(prefix, revision);
  if (!changes.is_ok() || changes->entries.empty()) {
    return changes;
  }
  const double probability = server_.options_.dropped_revision_probability;
  if (probability > 0 && dropped_revision_ <= revision && random_.generate_bool(probability)) {
    dropped_revision_ = random_.choose_element(changes->entries).revision;
  }
  const auto is_dropped = [this](const KeyValue& entry) {
    return entry.revision == dropped_revision_;
  };
  if (std::erase_if(changes->entries, is_dropped) > 0) {
    changes->revision = changes->entries.empty() ? revision : changes->entries.back().revision;
  }
  return changes;
}

Future<Result<KeyValueList>> SimulatedMetadataStore::wait_for_changes(std::string prefix,
                                                                      Revision revision) {
  Future<> timer = loop_.sleep_for(server_.options_.watch_timeout);
  Result<KeyValueList> changes = list_delivered_changes(prefix, revision);
  while (changes.is_ok() && changes->entries.empty() && !timer.is_ready()) {
    Future<> committed = server_.committed_.wait();
    co_await wait_for_any(committed, timer);
    changes = list_delivered_changes(prefix, changes->revision);
  }
  // This also holds the result while the process is paused.
  co_await loop_.sleep_for(random_.generate_duration(Duration{0}, server_.options_.max_watch_lag));
  Future<Result<KeyValueList>> reply = call_server<KeyValueList>(
      [changes = std::move(changes)](SimulatedMetadataServer& /*server*/) { return changes; });
  co_return co_await reply;
}

}  // namespace twinblk
