#pragma once

// Runs random operations and faults against a write log, and checks it against a model.

#include <list>
#include <map>
#include <tuple>

#include "host/log/testing/log_harness.h"

namespace twinblk::log_internal {

class LogModel {
 public:
  explicit LogModel(std::uint64_t seed)
      : random_(seed),
        harness_((4 * kMiB) << random_.generate_below(3), seed),
        limit_bytes_(choose_limit()),
        has_corruption_(random_.generate_bool(0.3)),
        bulk_probability_(random_.generate_bool(0.5) ? 0.03 : 0.3) {
    harness_.options.segment_size_bytes = random_.generate_bool(0.7) ? 0 : 600 * kKiB;
    harness_.options.initial_limit_bytes = limit_bytes_;
    harness_.device.get_options().max_latency =
        std::chrono::microseconds(random_.generate_bool(0.5) ? 200 : 3000);
  }

  LogHarness& get_harness() { return harness_; }

  // Returns the first violation.
  Status run(std::uint64_t step_count) {
    RETURN_IF_ERROR(recover());
    for (std::uint64_t step = 0; step < step_count; ++step) {
      RETURN_IF_ERROR(run_step());
      RETURN_IF_ERROR(collect_completions());
    }
    RETURN_IF_ERROR(recover());
    return check_progress();
  }

 private:
  using Key = std::tuple<VolumeId, Epoch, Sequence>;

  struct ModelRecord {
    std::uint64_t block_count = 0;
    bool is_acknowledged = false;
    bool is_discarded = false;
    bool is_corrupted = false;
  };
  struct ModelVolume {
    VolumeId id{};
    Epoch epoch{1};
    Sequence last_sequence{};
    Sequence requested_trim{};
    Sequence acknowledged_trim{};
    bool is_stuck = false;
  };
  struct Operation {
    RecordKey key;
    bool is_trim = false;
    Future<Status> future;
    bool may_lack_space = false;
  };

  static Key to_tuple(const RecordKey& key) { return {key.volume_id, key.epoch, key.sequence}; }
  static RecordKey to_key(const Key& key) { return std::make_from_tuple<RecordKey>(key); }
  static Status make_violation(const RecordKey& key, std::string_view message) {
    return make_error(ErrorCode::kInternal, "volume_id={} epoch={} sequence={}: {}", key.volume_id,
                      key.epoch, key.sequence, message);
  }

  WriteLog& get_log() { return *harness_.log; }
  ModelVolume* find_volume(VolumeId volume_id) {
    const auto volume = std::ranges::find(volumes_, volume_id, &ModelVolume::id);
    return volume == volumes_.end() ? nullptr : &*volume;
  }
  std::uint64_t choose_limit() {
    return harness_.device.get_size_bytes() / 100 * random_.generate_between(27, 75);
  }

  Status run_step() {
    ModelVolume& volume = random_.choose_element(volumes_);
    const std::uint64_t choice = random_.generate_below(1000);
    if (choice < 500) {
      append_next_records(volume);
    } else if (choice < 540) {
      append_duplicate();
    } else if (choice < 660) {
      trim_volume(volume);
    } else if (choice < 670) {
      volume.is_stuck = random_.generate_bool(0.4);
    } else if (choice < 678) {
      discard_tail(volume);
    } else if (choice < 681) {
      replace_volume(volume);
    } else if (choice < 691) {
      limit_bytes_ = choose_limit();
      get_log().set_space_limit(limit_bytes_);
    } else if (choice < 701) {
      overwrite_lent_space();
    } else if (choice < 711) {
      corrupt_page();
    } else if (choice < 726) {
      return recover();
    } else if (choice < 728) {
      harness_.device.get_options().write_error_probability = 0.3;
    } else if (choice < 732) {
      return check_contents();
    } else if (choice < 742) {
      harness_.simulator.run_for(random_.generate_duration({}, std::chrono::seconds(5)));
    } else {
      harness_.simulator.run_for(random_.generate_duration({}, std::chrono::microseconds(600)));
    }
    return {};
  }

  void submit_append(const RecordKey& key) {
    const std::uint64_t block_count = records_.at(to_tuple(key)).block_count;
    operations_.push_back({key, false, get_log().append(make_record(key, block_count))});
  }

  // Appends in descending order, so that gaps exist while the appends are in flight.
  void append_next_records(ModelVolume& volume) {
    const std::uint64_t count = random_.generate_bool(0.01) ? 120 : random_.generate_between(1, 3);
    volume.last_sequence = volume.last_sequence + count;
    for (std::uint64_t offset = 0; offset < count; ++offset) {
      const RecordKey key{volume.id, volume.epoch, volume.last_sequence - offset};
      const bool is_bulk = count <= 3 && random_.generate_bool(bulk_probability_);
      records_[to_tuple(key)].block_count =
          random_.generate_between(0, is_bulk ? kMaxRecordDataBlocks : 2);
      submit_append(key);
    }
  }

  void append_duplicate() {
    const ModelVolume& volume = random_.choose_element(volumes_);
    RecordKey key{volume.id, volume.epoch, volume.last_sequence - random_.generate_below(8)};
    for (const FragmentContents& fragment : get_log().list_fragments(volume.id)) {
      key = fragment.damaged.empty() ? key
                                     : RecordKey{volume.id, fragment.epoch, fragment.damaged[0]};
    }
    const auto record = records_.find(to_tuple(key));
    if (record != records_.end() && !record->second.is_discarded) {
      submit_append(key);
    }
  }

  void trim_volume(ModelVolume& volume) {
    if (volume.is_stuck) {
      return;
    }
    const std::uint64_t last = to_integer(volume.last_sequence);
    const Sequence sequence{last - random_.generate_below(std::min<std::uint64_t>(last, 6) + 1)};
    volume.requested_trim = std::max(volume.requested_trim, sequence);
    operations_.push_back({{volume.id, {}, sequence}, true, get_log().trim(volume.id, sequence)});
  }

  void discard_tail(ModelVolume& volume) {
    const Sequence last_kept =
        volume.last_sequence -
        random_.generate_below(
            std::min<std::uint64_t>(volume.last_sequence - volume.requested_trim, 9) + 1);
    get_log().discard_records(volume.id, volume.epoch, last_kept);
    for (auto record = records_.upper_bound({volume.id, volume.epoch, last_kept});
         record != records_.end() && std::get<VolumeId>(record->first) == volume.id; ++record) {
      record->second.is_discarded = true;
    }
    discards_.push_back({volume.id, volume.epoch, last_kept});
    volume.epoch = Epoch{to_integer(volume.epoch) + 1};
    volume.last_sequence = last_kept;
  }

  void replace_volume(ModelVolume& volume) {
    get_log().remove_volume(volume.id);
    for (auto& [key, record] : records_) {
      record.is_discarded |= std::get<VolumeId>(key) == volume.id;
    }
    volume = {.id = VolumeId{++last_volume_id_}};
  }

  // Acts as the read cache, and stores copies of the log's own pages.
  void overwrite_lent_space() {
    const std::uint64_t first_page =
        divide_rounding_up(std::max(limit_bytes_, get_log().get_used_end()), kBlockSize);
    const std::uint64_t page_count = harness_.device.get_size_bytes() / kBlockSize - first_page;
    const Buffer bytes =
        harness_.device.get_contents(0, std::min<std::uint64_t>(page_count, 200) * kBlockSize);
    if (!bytes.is_empty()) {
      static_cast<void>(harness_.simulator.run_until_ready(
          harness_.device.write(first_page * kBlockSize, {bytes}, Durability::kSynced)));
    }
  }

  // Only the records and trim points that the page holds may be affected.
  void corrupt_page() {
    const std::vector<std::uint64_t> pages = harness_.device.get_written_blocks();
    const std::uint64_t page = random_.choose_element(pages);
    if (!has_corruption_ || page < harness_.get_geometry().get_first_page(0)) {
      return;
    }
    const Buffer bytes = harness_.get_page(page);
    if (const std::optional<RecordKey> key = find_tagged_key(bytes)) {
      records_.at(to_tuple(*key)).is_corrupted = true;
    }
    if (const Result<Frame> frame = decode_frame(bytes.get_bytes(), FrameType::kBatchHeader);
        frame.is_ok()) {
      const SegmentIdentity identity{frame->header.format_id, frame->header.generation, 0,
                                     1U << 30};
      const Result<BatchHeader> header =
          decode_batch_header(bytes.get_bytes(), identity, frame->header.page);
      for (const LogEntry& entry : header->entries) {
        if (entry.slot.is_record()) {
          records_.at(to_tuple(entry.key)).is_corrupted = true;
        }
      }
      has_corrupted_header_ = true;
    }
    harness_.corrupt_page(page);
  }

  Status collect_completions() {
    const std::uint64_t guaranteed_bytes = get_log().get_guaranteed_cost_bytes(limit_bytes_);
    const bool is_over_capacity =
        guaranteed_bytes == 0 || get_log().get_total_cost_bytes() > guaranteed_bytes;
    for (auto operation = operations_.begin(); operation != operations_.end();) {
      operation->may_lack_space |= is_over_capacity;
      if (operation->future.is_ready()) {
        RETURN_IF_ERROR(complete_operation(*operation));
        operation = operations_.erase(operation);
      } else {
        ++operation;
      }
    }
    if (get_log().get_high_water_mark() < high_water_mark_) {
      return make_error(ErrorCode::kInternal, "the high-water mark fell below {}",
                        high_water_mark_);
    }
    high_water_mark_ = get_log().get_high_water_mark();
    return {};
  }

  Status complete_operation(Operation& operation) {
    const Status status = operation.future.take_value();
    const RecordKey& key = operation.key;
    if (!status.is_ok()) {
      const bool is_expected = status.get_code() == ErrorCode::kNoSpace
                                   ? operation.may_lack_space && !operation.is_trim
                                   : harness_.device.has_failed();
      return is_expected ? Status() : make_violation(key, status.get_message());
    }
    if (!operation.is_trim) {
      records_.at(to_tuple(key)).is_acknowledged |=
          key.sequence > get_log().get_trim_sequence(key.volume_id);
    } else if (ModelVolume* volume = find_volume(key.volume_id)) {
      volume->acknowledged_trim = std::max(volume->acknowledged_trim, key.sequence);
    }
    return {};
  }

  // Crashes, possibly again during replay, and reconciles as a host does.
  Status recover() {
    static constexpr std::array kModes = {CrashMode::kProcessKill, CrashMode::kPowerLoss,
                                          CrashMode::kDiscardUnsyncedWrites};
    operations_.clear();
    harness_.crash(random_.choose_element(kModes));
    harness_.device.get_options().write_error_probability = 0;
    harness_.options.initial_limit_bytes = limit_bytes_ = choose_limit();
    while (random_.generate_bool(0.4)) {
      {
        const auto opening = open_write_log(harness_.loop, harness_.interceptor, harness_.options);
        harness_.simulator.run_for(
            random_.generate_duration({}, harness_.device.get_options().max_latency * 12));
      }
      harness_.crash(random_.choose_element(kModes));
    }
    RETURN_IF_ERROR(harness_.open_log());
    if (!has_corruption_ && !get_log().list_incomplete_writers().empty()) {
      return make_error(ErrorCode::kInternal, "replay took a crash for a corrupt batch header");
    }
    limit_bytes_ = std::max(limit_bytes_, get_log().get_used_end());
    get_log().set_space_limit(limit_bytes_);
    if (format_id_ != 0 && get_log().get_format_id() != format_id_) {
      return make_error(ErrorCode::kInternal, "the device was reformatted");
    }
    format_id_ = get_log().get_format_id();
    for (const RecordKey& key : discards_) {
      get_log().discard_records(key.volume_id, key.epoch, key.sequence);
    }
    for (const VolumeId volume_id : get_log().list_volumes()) {
      if (find_volume(volume_id) == nullptr) {
        get_log().remove_volume(volume_id);
      }
    }
    // A corrupt header may lose a trim point, but then the records that it freed must be present.
    if (has_corrupted_header_) {
      high_water_mark_ = 0;
      for (ModelVolume& volume : volumes_) {
        volume.acknowledged_trim = {};
      }
    }
    return check_contents();
  }

  Status wait_for_operations() {
    for (Operation& operation : operations_) {
      if (!harness_.simulator.run_until([&] { return operation.future.is_ready(); })) {
        return make_violation(operation.key, "the operation does not complete");
      }
    }
    return collect_completions();
  }

  Status check_contents() {
    RETURN_IF_ERROR(wait_for_operations());
    for (ModelVolume& volume : volumes_) {
      const Sequence trim_sequence = get_log().get_trim_sequence(volume.id);
      if (trim_sequence < volume.acknowledged_trim || trim_sequence > volume.requested_trim) {
        return make_violation({volume.id, {}, trim_sequence}, "wrong trim point");
      }
      volume.acknowledged_trim = trim_sequence;
    }
    std::uint64_t cost_bytes = 0;
    std::vector<Key> present_keys;
    for (auto& [key, record] : records_) {
      RETURN_IF_ERROR(check_record(to_key(key), record));
      if (const std::optional<RecordHeader> header = get_log().find_header(to_key(key))) {
        present_keys.push_back(key);
        cost_bytes += header->get_cost_bytes();
      }
    }
    if (present_keys != list_keys() || cost_bytes != get_log().get_total_cost_bytes()) {
      return make_error(ErrorCode::kInternal, "the listing or the cost differs from the records");
    }
    return {};
  }

  // Returns nothing if the ranges are not maximal.
  std::vector<Key> list_keys() {
    std::vector<Key> keys;
    for (const VolumeId volume_id : get_log().list_volumes()) {
      for (const FragmentContents& fragment : get_log().list_fragments(volume_id)) {
        for (const SequenceRange& range : fragment.ranges) {
          if (!keys.empty() && keys.back() == Key(volume_id, fragment.epoch, range.first - 1)) {
            return {};
          }
          for (Sequence sequence = range.first; sequence <= range.last; ++sequence) {
            keys.emplace_back(volume_id, fragment.epoch, sequence);
          }
        }
      }
    }
    return keys;
  }

  Status check_record(const RecordKey& key, ModelRecord& record) {
    const bool is_freed =
        record.is_discarded || key.sequence <= get_log().get_trim_sequence(key.volume_id);
    if (!get_log().find_header(key)) {
      const bool is_required = record.is_acknowledged && !record.is_corrupted && !is_freed;
      return is_required ? make_violation(key, "an acknowledged record is absent") : Status();
    }
    if (is_freed) {
      return make_violation(key, "a freed record is present");
    }
    // A record that replay returned is as durable as an acknowledged one.
    record.is_acknowledged = true;
    const Status status = harness_.verify_record(key, record.block_count);
    if (status.is_ok() || (record.is_corrupted && status.get_code() == ErrorCode::kCorruption)) {
      return {};
    }
    return make_violation(key, status.get_message());
  }

  // With one old record left in each volume, the log must shrink to a lowered limit and wrap.
  Status check_progress() {
    for (ModelVolume& volume : volumes_) {
      volume.requested_trim = volume.last_sequence;
      RETURN_IF_ERROR(
          harness_.trim_volume(to_integer(volume.id), to_integer(volume.last_sequence)));
    }
    for (ModelVolume& volume : volumes_) {
      const RecordKey key{volume.id, volume.epoch, ++volume.last_sequence};
      records_[to_tuple(key)].block_count = 1;
      submit_append(key);
    }
    RETURN_IF_ERROR(wait_for_operations());
    limit_bytes_ = harness_.get_geometry().get_first_page(4) * kBlockSize;
    get_log().set_space_limit(limit_bytes_);
    harness_.simulator.run_for(std::chrono::seconds(10));
    if (get_log().get_used_end() > limit_bytes_) {
      return make_error(ErrorCode::kInternal, "used_end={} stays above limit_bytes={}",
                        get_log().get_used_end(), limit_bytes_);
    }
    const std::uint64_t volume = ++last_volume_id_;
    for (std::uint64_t sequence = 1; sequence <= 40; ++sequence) {
      RETURN_IF_ERROR(harness_.append_record(make_key(volume, sequence), 16));
      RETURN_IF_ERROR(harness_.trim_volume(volume, sequence));
    }
    return check_contents();
  }

  RandomSource random_;
  LogHarness harness_;
  std::uint64_t limit_bytes_;
  const bool has_corruption_;
  const double bulk_probability_;
  std::vector<ModelVolume> volumes_ = {{VolumeId{1}}, {VolumeId{2}}, {VolumeId{3}}, {VolumeId{4}}};
  std::uint64_t last_volume_id_ = 4;
  std::map<Key, ModelRecord> records_;
  std::vector<RecordKey> discards_;
  std::list<Operation> operations_;
  std::uint64_t format_id_ = 0;
  std::uint64_t high_water_mark_ = 0;
  bool has_corrupted_header_ = false;
};

}  // namespace twinblk::log_internal
