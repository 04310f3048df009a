#include "manager/volumes/volume_labels.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <map>
#include <string_view>

namespace twinblk {
namespace {

constexpr std::size_t kMaxKeyBytes = 128;
constexpr std::size_t kMaxLabelCount = 32;
// Every lease update stores and sends the labels.
constexpr std::size_t kMaxTotalBytes = 2048;

Status validate_label(const std::string& key, const std::string& value) {
  const auto is_key_character = [](char character) {
    return absl::ascii_isalnum(static_cast<unsigned char>(character)) ||
           std::string_view("-._/").find(character) != std::string_view::npos;
  };
  if (key.empty() || key.size() > kMaxKeyBytes || !std::ranges::all_of(key, is_key_character)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "label key '{:.128}' must have 1 to {} letters, digits, '-', '.', '_' or '/'",
                      absl::CEscape(key), kMaxKeyBytes);
  }
  if (std::ranges::any_of(value, [](char character) {
        return absl::ascii_iscntrl(static_cast<unsigned char>(character));
      })) {
    return make_error(ErrorCode::kInvalidArgument, "the value of label {} has a control character",
                      key);
  }
  return {};
}

}  // namespace

Status update_labels(proto::VolumeRecord& volume, const LabelMap& labels,
                     const google::protobuf::RepeatedPtrField<std::string>& removed_keys) {
  std::map<std::string, std::string> values;
  for (const proto::Label& label : volume.labels()) {
    values[label.key()] = label.value();
  }
  for (const std::string& key : removed_keys) {
    values.erase(key);
  }
  for (const auto& [key, value] : labels) {
    RETURN_IF_ERROR(validate_label(key, value));
    values[key] = value;
  }
  volume.clear_labels();
  std::size_t total_bytes = 0;
  for (const auto& [key, value] : values) {
    proto::Label& label = *volume.add_labels();
    label.set_key(key);
    label.set_value(value);
    total_bytes += key.size() + value.size();
  }
  if (values.size() > kMaxLabelCount || total_bytes > kMaxTotalBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "label_count={} with total_bytes={} exceeds the limit of {} with {} bytes",
                      values.size(), total_bytes, kMaxLabelCount, kMaxTotalBytes);
  }
  return {};
}

bool has_labels(const proto::VolumeRecord& volume, const LabelMap& labels) {
  const auto match_count = std::ranges::count_if(volume.labels(), [&](const proto::Label& label) {
    const auto entry = labels.find(label.key());
    return entry != labels.end() && entry->second == label.value();
  });
  return std::cmp_equal(match_count, labels.size());
}

bool has_same_labels(const proto::VolumeRecord& left, const proto::VolumeRecord& right) {
  return std::ranges::equal(left.labels(), right.labels(),
                            [](const auto& first, const auto& second) {
                              return first.key() == second.key() && first.value() == second.value();
                            });
}

}  // namespace twinblk
