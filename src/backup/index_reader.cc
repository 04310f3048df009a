#include "backup/index_reader.h"

namespace twinblk::backup {

// The index of a fragmented region takes about 15 MB of memory.
constexpr std::size_t kMaxBatchIndexCount = 16;

Result<proto::BackupIndex> IndexReader::read_next_index() {
  if (indexes_.empty()) {
    while (indexes_.size() < kMaxBatchIndexCount && read_count_ < manifest_.regions_size()) {
      Result<proto::BackupIndex>& index = indexes_.emplace_back(proto::BackupIndex());
      const std::string key = entry_.make_data_key(manifest_.regions(read_count_++).object_id());
      const auto read_index = [this, key, &index] {
        index = repository_.read_message<proto::BackupIndex>(key, &ObjectStore::read_data_object);
        return Status();
      };
      // This thread already has a connection to the server.
      RETURN_IF_ERROR(read_count_ == manifest_.regions_size() ? read_index()
                                                              : pool_.submit_task(read_index));
    }
    RETURN_IF_ERROR(pool_.wait_for_tasks());
  }
  CHECK(!indexes_.empty());
  Result<proto::BackupIndex> index = std::move(indexes_.front());
  indexes_.pop_front();
  return index;
}

}  // namespace twinblk::backup
