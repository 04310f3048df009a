#include "backend/node/store/drive_state.h"

#include <algorithm>

#include "backend/node/store/drive_format.h"

namespace twinblk::stripe {
namespace {

using storage::LittleUint16;
using storage::LittleUint32;
using storage::LittleUint64;
using storage::read_object;

// The numeric values are part of the disk format.
enum class OperationType : std::uint8_t {
  kCheckpointedUnit = 1,
  kNewUnit = 2,
  kDeleteUnit = 3,
  kSetDamage = 4,
  kSetRecord = 5,
  kDeleteRecord = 6,
  kExcludePages = 7,
  kReleasePages = 8,
  kCheckpointCursor = 9,
};

struct EncodedStripeId {
  LittleUint64 volume_id;
  LittleUint64 epoch;
  LittleUint64 writer_id;
  LittleUint64 counter;

  static EncodedStripeId encode(const StripeId& id) {
    return {LittleUint64(to_integer(id.volume_id)), LittleUint64(to_integer(id.epoch)),
            LittleUint64(to_integer(id.writer_id)), LittleUint64(id.counter)};
  }
  StripeId decode() const {
    return {VolumeId{volume_id.value()}, Epoch{epoch.value()}, WriterId{writer_id.value()},
            counter.value()};
  }
};

// Its extents follow, until they have unit_page_count pages.
struct EncodedUnit {
  EncodedStripeId stripe_id;
  LittleUint64 group_id;
  LittleUint32 digest;
  LittleUint16 stripe_page_count;
  LittleUint16 unit_page_count;
  std::uint8_t unit_index;
  std::uint8_t is_damaged;
};

struct EncodedUnitExtent {
  boost::endian::little_uint40_buf_t first_page;
  LittleUint16 page_count;
};

struct EncodedDamage {
  EncodedStripeId stripe_id;
  LittleUint64 first_page;  // It has no effect on a unit that replaced the verified one.
  std::uint8_t is_damaged;
};

// The key follows.
struct EncodedCursor {
  std::uint8_t section;
  LittleUint64 page;
  EncodedStripeId stripe_id;
};

template <typename T>
void append_operation(std::string& output, OperationType type, const T& object) {
  append_object(output, type);
  append_object(output, object);
}

void append_string(std::string& output, std::string_view text) {
  append_object(output, LittleUint32(static_cast<std::uint32_t>(text.size())));
  output.append(text);
}

bool read_string(std::span<const std::byte>& input, std::string& text) {
  LittleUint32 size_bytes{};
  if (!read_object(input, size_bytes) || size_bytes.value() > input.size()) {
    return false;
  }
  text.assign(reinterpret_cast<const char*>(input.data()), size_bytes.value());
  input = input.subspan(text.size());
  return true;
}

void encode_unit(OperationType type, const StoredUnit& unit, std::string& output) {
  const UnitDescriptor& descriptor = unit.descriptor;
  append_operation(
      output, type,
      EncodedUnit{EncodedStripeId::encode(descriptor.stripe_id),
                  LittleUint64(to_integer(descriptor.group_id)), LittleUint32(unit.digest),
                  LittleUint16(static_cast<std::uint16_t>(descriptor.stripe_page_count)),
                  LittleUint16(static_cast<std::uint16_t>(descriptor.unit_page_count)),
                  static_cast<std::uint8_t>(descriptor.unit_index),
                  static_cast<std::uint8_t>(descriptor.is_damaged)});
  for (const BlockRange& extent : unit.extents) {
    append_object(output,
                  EncodedUnitExtent{boost::endian::little_uint40_buf_t(extent.first),
                                    LittleUint16(static_cast<std::uint16_t>(extent.count))});
  }
}

template <typename Interval>
BlockRange get_pages(const Interval& interval) {
  return {boost::icl::first(interval), boost::icl::length(interval)};
}

}  // namespace

void encode_new_unit(const StoredUnit& unit, std::string& output) {
  encode_unit(OperationType::kNewUnit, unit, output);
}

void encode_unit_deletion(const StripeId& stripe_id, std::string& output) {
  append_operation(output, OperationType::kDeleteUnit, EncodedStripeId::encode(stripe_id));
}

void encode_unit_damage(const StoredUnit& unit, bool is_damaged, std::string& output) {
  append_operation(output, OperationType::kSetDamage,
                   EncodedDamage{EncodedStripeId::encode(unit.descriptor.stripe_id),
                                 LittleUint64(unit.extents.front().first),
                                 static_cast<std::uint8_t>(is_damaged)});
}

void encode_record_update(std::string_view key, const std::optional<std::string>& value,
                          std::string& output) {
  append_object(output, value ? OperationType::kSetRecord : OperationType::kDeleteRecord);
  append_string(output, key);
  if (value) {
    append_string(output, *value);
  }
}

void encode_page_exclusion(BlockRange pages, std::string& output) {
  append_operation(output, OperationType::kExcludePages, EncodedExtent::encode(pages));
}

void encode_page_release(BlockRange pages, std::string& output) {
  append_operation(output, OperationType::kReleasePages, EncodedExtent::encode(pages));
}

std::uint64_t count_unit_bytes(std::uint64_t unit_count, std::uint64_t extent_count) {
  return unit_count * (1 + sizeof(EncodedUnit)) + extent_count * sizeof(EncodedUnitExtent);
}

std::uint64_t count_record_bytes(std::string_view key, std::string_view value) {
  return 1 + 2 * sizeof(LittleUint32) + key.size() + value.size();
}

std::uint64_t DriveState::get_index_bytes() const {
  return count_unit_bytes(units_.get_unit_count(), units_.get_extent_count()) +
         excluded_pages_.iterative_size() * (1 + sizeof(EncodedExtent));
}

bool DriveState::apply_unit(std::span<const std::byte>& input, bool is_new,
                            OperationEffects& effects) {
  EncodedUnit encoded{};
  if (!read_object(input, encoded)) {
    return false;
  }
  StoredUnit unit{
      {encoded.stripe_id.decode(), GroupId{encoded.group_id.value()}, encoded.unit_index,
       encoded.stripe_page_count.value(), encoded.unit_page_count.value(), encoded.is_damaged != 0},
      encoded.digest.value()};
  for (std::uint64_t remaining_count = unit.descriptor.unit_page_count; remaining_count > 0;) {
    EncodedUnitExtent encoded_extent{};
    read_object(input, encoded_extent);
    const BlockRange extent{encoded_extent.first_page.value(), encoded_extent.page_count.value()};
    if (!is_valid_extent(extent, page_count_) || extent.count > remaining_count) {
      return false;
    }
    unit.extents.push_back(extent);
    remaining_count -= extent.count;
  }
  if (!validate_descriptor(unit.descriptor).is_ok()) {
    return false;
  }
  const std::optional<StoredUnit> replaced = units_.insert_unit(unit);
  if (is_new) {
    effects.new_units.push_back(unit.descriptor.stripe_id);
    if (replaced) {
      effects.removed_units.push_back(unit.descriptor.stripe_id);
      std::ranges::copy(replaced->extents, std::back_inserter(effects.freed_extents));
    }
  }
  return true;
}

bool DriveState::apply_deletion(std::span<const std::byte>& input, OperationEffects& effects) {
  EncodedStripeId encoded{};
  if (!read_object(input, encoded)) {
    return false;
  }
  if (const std::optional<StoredUnit> unit = units_.erase_unit(encoded.decode())) {
    effects.removed_units.push_back(unit->descriptor.stripe_id);
    std::ranges::copy(unit->extents, std::back_inserter(effects.freed_extents));
  }
  return true;
}

bool DriveState::apply_damage(std::span<const std::byte>& input) {
  EncodedDamage encoded{};
  if (!read_object(input, encoded)) {
    return false;
  }
  std::optional<StoredUnit> unit = units_.find_unit(encoded.stripe_id.decode());
  if (unit && unit->extents.front().first == encoded.first_page.value()) {
    unit->descriptor.is_damaged = encoded.is_damaged != 0;
    units_.insert_unit(*unit);
  }
  return true;
}

bool DriveState::apply_record(std::span<const std::byte>& input, bool has_value) {
  std::string key;
  std::string value;
  if (!read_string(input, key) || key.empty() || (has_value && !read_string(input, value))) {
    return false;
  }
  if (const auto record = records_.find(key); record != records_.end()) {
    record_bytes_ -= count_record_bytes(key, record->second);
  }
  if (has_value) {
    record_bytes_ += count_record_bytes(key, value);
    records_.insert_or_assign(std::move(key), std::move(value));
  } else {
    records_.erase(key);
  }
  return true;
}

bool DriveState::apply_pages(std::span<const std::byte>& input, bool is_release,
                             OperationEffects& effects) {
  EncodedExtent encoded{};
  if (!read_object(input, encoded) || !is_valid_extent(encoded.decode(), page_count_)) {
    return false;
  }
  const auto interval =
      PageSet::interval_type::right_open(encoded.decode().first, encoded.decode().get_end());
  if (is_release) {
    for (const auto& released : excluded_pages_& interval) {
      effects.freed_extents.push_back(get_pages(released));
    }
    excluded_pages_.subtract(interval);
  } else {
    excluded_pages_.add(interval);
  }
  return true;
}

bool DriveState::apply_cursor(std::span<const std::byte>& input) {
  EncodedCursor encoded{};
  if (!read_object(input, encoded) || encoded.section > to_integer(Section::kEnd)) {
    return false;
  }
  cursor_ = {Section{encoded.section}, encoded.page.value(), {}, encoded.stripe_id.decode()};
  return cursor_.page <= page_count_ && read_string(input, cursor_.key);
}

bool DriveState::apply_operation(std::span<const std::byte>& input, OperationEffects& effects) {
  OperationType type{};
  read_object(input, type);
  switch (type) {
    case OperationType::kCheckpointedUnit:
    case OperationType::kNewUnit:
      return apply_unit(input, type == OperationType::kNewUnit, effects);
    case OperationType::kDeleteUnit:
      return apply_deletion(input, effects);
    case OperationType::kSetDamage:
      return apply_damage(input);
    case OperationType::kSetRecord:
    case OperationType::kDeleteRecord:
      return apply_record(input, type == OperationType::kSetRecord);
    case OperationType::kExcludePages:
    case OperationType::kReleasePages:
      return apply_pages(input, type == OperationType::kReleasePages, effects);
    case OperationType::kCheckpointCursor:
      return apply_cursor(input);
  }
  return false;
}

Status DriveState::apply_operations(std::string_view operations, OperationEffects& effects) {
  for (auto input = std::as_bytes(std::span(operations)); !input.empty();) {
    const std::size_t offset = operations.size() - input.size();
    if (!apply_operation(input, effects)) {
      return make_error(ErrorCode::kCorruption,
                        "the drive's log has a malformed operation with type={} at offset={}",
                        static_cast<std::uint8_t>(operations[offset]), offset);
    }
  }
  return {};
}

Result<PageAllocator> DriveState::find_free_pages(std::vector<BlockRange> metadata_extents) const {
  std::vector<BlockRange> used = std::move(metadata_extents);
  used.reserve(used.size() + units_.get_extent_count() + excluded_pages_.iterative_size() + 1);
  for (const auto& interval : excluded_pages_) {
    used.push_back(get_pages(interval));
  }
  units_.visit_units({}, [&used](const StoredUnit& unit) {
    std::ranges::copy(unit.extents, std::back_inserter(used));
    return true;
  });
  std::ranges::sort(used, {}, &BlockRange::first);
  used.push_back({page_count_, 0});
  PageAllocator allocator;
  std::uint64_t end_page = 0;
  for (const BlockRange& extent : used) {
    if (extent.first < end_page) {
      return make_error(ErrorCode::kCorruption, "the drive's page={} has two uses", extent.first);
    }
    if (extent.first > end_page) {
      allocator.free_pages({end_page, extent.first - end_page});
    }
    end_page = extent.get_end();
  }
  return allocator;
}

bool DriveState::append_section(std::uint64_t min_bytes, std::string& output) {
  if (cursor_.section == Section::kExcludedPages) {
    auto interval = excluded_pages_.lower_bound(
        PageSet::interval_type::right_open(cursor_.page + 1, cursor_.page + 2));
    for (; interval != excluded_pages_.end() && output.size() < min_bytes; ++interval) {
      encode_page_exclusion(get_pages(*interval), output);
      cursor_.page = boost::icl::last(*interval);
    }
  } else if (cursor_.section == Section::kRecords) {
    auto record = records_.upper_bound(cursor_.key);
    for (; record != records_.end() && output.size() < min_bytes; ++record) {
      encode_record_update(record->first, record->second, output);
      cursor_.key = record->first;
    }
  } else {
    units_.visit_units(StripeId(cursor_.stripe_id), [&](const StoredUnit& unit) {
      encode_unit(OperationType::kCheckpointedUnit, unit, output);
      cursor_.stripe_id = unit.descriptor.stripe_id;
      return output.size() < min_bytes;
    });
  }
  return output.size() < min_bytes;
}

std::string DriveState::take_checkpoint_slice(std::uint64_t min_bytes) {
  std::string output;
  while (!is_checkpoint_complete() && append_section(min_bytes, output)) {
    cursor_ = {.section = static_cast<Section>(to_integer(cursor_.section) + 1)};
  }
  append_operation(output, OperationType::kCheckpointCursor,
                   EncodedCursor{to_integer(cursor_.section), LittleUint64(cursor_.page),
                                 EncodedStripeId::encode(cursor_.stripe_id)});
  append_string(output, cursor_.key);
  return output;
}

}  // namespace twinblk::stripe
