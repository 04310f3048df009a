#include "host/log/pending_appends.h"

#include <boost/intrusive/set.hpp>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "host/log/record_reader.h"

namespace twinblk::log_internal {
namespace {

using Position = std::pair<Epoch, Sequence>;
using SetHook =
    boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

RecordSlot make_slot(const Record& record) {
  RecordSlot slot{.first_block = static_cast<std::uint32_t>(record.header.range.first),
                  .key_id = record.header.key_id};
  slot.block_count = record.header.range.count & (2 * kMaxRecordZeroBlocks - 1);
  slot.type = record.header.is_zero ? EntryType::kZero : EntryType::kData;
  slot.digest = record.header.is_zero ? 0 : compute_digest(record.data.checksums);
  return slot;
}

Status check_duplicate(const LogEntry& duplicate, const Buffer& bytes, const RecordSlot& original) {
  if (duplicate.slot.get_header().range != original.get_header().range ||
      duplicate.slot.get_header().is_zero != original.get_header().is_zero ||
      duplicate.slot.key_id != original.key_id ||
      (duplicate.slot.digest != original.digest && !verify_digest(bytes, original))) {
    return make_record_error(ErrorCode::kAlreadyExists, duplicate.key,
                             "the key exists with other contents");
  }
  return {};
}

}  // namespace

class PendingAppends::Append final : public StreamEntry, public SetHook {
 public:
  struct GetPosition {
    using type = Position;
    Position operator()(const Append& append) const {
      return {append.entry.key.epoch, append.entry.key.sequence};
    }
  };

  Append(Volume& volume, const LogEntry& log_entry, BlockData&& block_data)
      : StreamEntry(log_entry, std::move(block_data)), volume_(volume) {}

  // The index already counts the cost of a damaged record, which is not `is_new`.
  Future<Status> add_waiter(bool is_new) {
    is_discarded_ = false;
    set_counted(is_new);
    return (waiter_.has_future() ? later_waiters_.emplace_back() : waiter_).get_future();
  }

  void discard_record() {
    is_discarded_ = true;
    set_counted(false);
  }

  void complete_entry(const Status& status) override;

 private:
  void set_counted(bool is_counted);

  Volume& volume_;
  bool is_counted_ = false;
  bool is_discarded_ = false;
  Promise<Status> waiter_;
  std::vector<Promise<Status>> later_waiters_;
};

struct PendingAppends::Volume {
  PendingAppends& owner;
  RecordIndex::Volume& indexed;
  std::uint64_t cost_bytes = 0;
  bool may_be_unused = false;  // It is erased when its last append completes.
  boost::intrusive::set<Append, boost::intrusive::key_of_value<Append::GetPosition>,
                        boost::intrusive::constant_time_size<false>>
      appends;
};

void PendingAppends::Append::set_counted(bool is_counted) {
  if (std::exchange(is_counted_, is_counted) != is_counted) {
    const std::uint64_t cost_bytes = entry.slot.get_header().get_cost_bytes();
    const std::uint64_t change_bytes = is_counted ? cost_bytes : -cost_bytes;
    volume_.cost_bytes += change_bytes;
    volume_.owner.total_cost_bytes_ += change_bytes;
  }
}

void PendingAppends::Append::complete_entry(const Status& status) {
  RecordIndex& index = volume_.owner.state_.index;
  if (status.is_ok() && !is_discarded_ && !index.insert_record(volume_.indexed, entry)) {
    COUNT_PROBE("log.damaged_record_replaced");
    index.replace_record(entry);
  }
  set_counted(false);
  waiter_.set_value(status);
  for (Promise<Status>& waiter : later_waiters_) {
    waiter.set_value(status);
  }
  SetHook::unlink();
  if (volume_.may_be_unused || !status.is_ok()) {
    volume_.owner.release_volume(entry.key.volume_id);
  }
}

PendingAppends::PendingAppends(LogState& state) : state_(state) {}

PendingAppends::~PendingAppends() = default;

PendingAppends::Volume& PendingAppends::find_or_add_volume(VolumeId volume_id) {
  std::unique_ptr<Volume>& volume = volumes_[volume_id];
  if (!volume) {
    volume.reset(new Volume{*this, state_.index.pin_volume(volume_id)});
  }
  return *volume;
}

Future<Status> PendingAppends::append_record(Record& record, CommitStream& stream) {
  const RecordKey& key = record.key;
  Volume& volume = find_or_add_volume(key.volume_id);
  if (key.sequence <= volume.indexed.get_trim_sequence()) {
    return Future<Status>::make_ready();
  }
  const LogEntry entry{key, make_slot(record)};
  const RecordSlot* durable_slot = volume.indexed.find_slot(key);
  if (durable_slot != nullptr) [[unlikely]] {
    const Status status = check_duplicate(entry, record.data.bytes, *durable_slot);
    if (!status.is_ok() || !state_.index.is_damaged(key)) {
      return Future<Status>::make_ready(status);
    }
  }
  if (total_cost_bytes_ > state_.geometry.device_size_bytes) [[unlikely]] {
    return Future<Status>::make_ready(
        make_record_error(ErrorCode::kNoSpace, key, "pending appends exceed the device size"));
  }
  volume.may_be_unused = false;
  decltype(volume.appends)::insert_commit_data insertion;
  const auto [original, is_first] = volume.appends.insert_check(
      volume.appends.end(), Position{key.epoch, key.sequence}, insertion);
  if (!is_first) [[unlikely]] {
    const Status status = check_duplicate(entry, record.data.bytes, original->entry.slot);
    return status.is_ok() ? original->add_waiter(durable_slot == nullptr)
                          : Future<Status>::make_ready(status);
  }
  auto append = std::make_unique<Append>(volume, entry, std::move(record.data));
  Append& pending = *volume.appends.insert_commit(*append, insertion);
  stream.enqueue_entry(std::move(append));
  return pending.add_waiter(durable_slot == nullptr);
}

void PendingAppends::discard_records(VolumeId volume_id, Epoch epoch, Sequence last_kept) {
  if (const auto volume = volumes_.find(volume_id); volume != volumes_.end()) {
    auto& appends = volume->second->appends;
    for (auto append = appends.upper_bound(Position{epoch, last_kept});
         append != appends.end() && append->entry.key.epoch == epoch; ++append) {
      append->discard_record();
    }
    release_volume(volume_id);
  }
}

void PendingAppends::remove_volume(VolumeId volume_id) {
  if (const auto volume = volumes_.find(volume_id); volume != volumes_.end()) {
    for (Append& append : volume->second->appends) {
      append.discard_record();
    }
    release_volume(volume_id);
  }
}

void PendingAppends::release_volume(VolumeId volume_id) {
  const auto volume = volumes_.find(volume_id);
  volume->second->may_be_unused = true;
  if (volume->second->appends.empty()) {
    volumes_.erase(volume);
    state_.index.unpin_volume(volume_id);
  }
}

bool PendingAppends::has_record(const RecordKey& key) const {
  const auto volume = volumes_.find(key.volume_id);
  return volume != volumes_.end() &&
         volume->second->appends.count(Position{key.epoch, key.sequence}) > 0;
}

std::uint64_t PendingAppends::get_cost_bytes(VolumeId volume_id) const {
  const auto volume = volumes_.find(volume_id);
  return volume == volumes_.end() ? 0 : volume->second->cost_bytes;
}

}  // namespace twinblk::log_internal
