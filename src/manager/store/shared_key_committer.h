#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/task_set.h"
#include "manager/store/record_store.h"

namespace twinblk {

// Commits transactions that each change one shared key, such as a counter, and so would conflict
// with each other. Those that wait for the same key share a commit. If another manager changes the
// key first, they are built again, without a retry of their commands.
class SharedKeyCommitter {
 public:
  struct Batch {
    KeyValue entry;                     // Its value is written if its key still has its revision.
    std::uint64_t reserved_amount = 0;  // For the use of the builders.
  };
  // Updates the batch and returns the rest of the transaction. It may be called repeatedly, but not
  // after the Future is destroyed. Its error counts only if it is the first of its batch.
  using Builder = std::function<Result<Transaction>(Batch&)>;

  SharedKeyCommitter(MetadataCache& cache, RecordStore& records)
      : cache_(cache), records_(records) {}

  // kConflict may be caused by another transaction of the batch; repeat the command.
  Future<Result<Revision>> commit(const std::string& key, Builder build);

 private:
  struct Request {
    Builder build;
    Promise<Result<Revision>> result;
  };
  using Queue = std::deque<Request>;

  Future<> serve_queue(std::string key);
  static std::vector<Request> take_requests(Queue& queue, Batch& batch, TransactionMerger& merger);
  Future<Result<KeyValue>> read_after_conflict(KeyValue entry);

  MetadataCache& cache_;
  RecordStore& records_;
  std::map<std::string, Queue> queues_;  // By key. Each has a task.
  TaskSet tasks_;
};

}  // namespace twinblk
