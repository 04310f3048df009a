#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>

#include "base/status.h"
#include "metadata/metadata_store.h"
#include "proto/image.pb.h"

namespace twinblk {

inline constexpr std::string_view kImageKeyPrefix = "images/";
// The records of deleted images whose references are not yet removed, by id.
inline constexpr std::string_view kReleasedImageKeyPrefix = "released_images/";

std::string make_image_key(std::string_view image_name);

// The image records in a MetadataCache.
class ImageTable {
 public:
  // Fails if the record is unreadable.
  Status apply_entry(const KeyValue& entry);

  const std::map<std::string, proto::ImageRecord>& get_images() const { return images_; }
  // An unreadable record may have any id.
  bool may_contain_id(std::uint64_t image_id) const {
    return ids_.contains(image_id) || !unreadable_names_.empty();
  }

 private:
  std::map<std::string, proto::ImageRecord> images_;  // By name.
  std::set<std::uint64_t> ids_;
  std::set<std::string> unreadable_names_;
};

}  // namespace twinblk
