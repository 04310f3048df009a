#include "volatile_file.h"

#include <algorithm>

namespace twinblk {

std::string VolatileFile::read_bytes(std::uint64_t offset, std::uint64_t size_bytes) const {
  const std::uint64_t end = std::clamp(size_bytes_, offset, offset + size_bytes);
  std::string data(end - offset, '\0');
  for (auto page = pages_.lower_bound(offset / kPageBytes);
       page != pages_.end() && page->first * kPageBytes < end; ++page) {
    const std::uint64_t begin = std::max(offset, page->first * kPageBytes);
    std::copy_n(page->second->data() + begin % kPageBytes,
                std::min(end, (page->first + 1) * kPageBytes) - begin, &data[begin - offset]);
  }
  return data;
}

void VolatileFile::write_bytes(std::uint64_t offset, std::string_view data, bool is_synced) {
  size_bytes_ = std::max(size_bytes_, offset + data.size());
  add_update({offset, data.size(), std::string(data), is_synced});
}

void VolatileFile::punch_hole(std::uint64_t offset, std::uint64_t size_bytes) {
  add_update({offset, size_bytes});
}

void VolatileFile::resize_file(std::uint64_t size_bytes) {
  const std::uint64_t old_size_bytes = size_bytes_;
  size_bytes_ = size_bytes;
  if (size_bytes < old_size_bytes) {
    punch_hole(size_bytes, old_size_bytes - size_bytes);
    sync_file();
  }
}

void VolatileFile::sync_file() {
  for (const Update& update : updates_) {
    persist_update(update, 0, update.size_bytes);
  }
  updates_.clear();
  durable_size_bytes_ = size_bytes_;
}

void VolatileFile::lose_power(double survival_probability, std::mt19937_64& generator) {
  std::bernoulli_distribution survival(survival_probability);
  for (const Update& update : updates_) {
    for (std::uint64_t begin = 0, end = 0; begin < update.size_bytes; begin = end) {
      end = std::min(update.size_bytes,
                     begin + kSectorBytes - (update.offset + begin) % kSectorBytes);
      if (update.is_synced || survival(generator)) {
        persist_update(update, begin, end);
      }
    }
  }
  updates_.clear();
  pages_ = durable_pages_;
  size_bytes_ = durable_size_bytes_;
}

// `begin` and `end` are relative to the update's offset.
void VolatileFile::apply_update(PageMap& pages, const Update& update, std::uint64_t begin,
                                std::uint64_t end) {
  static const auto zero_page = std::make_shared<Page>();
  for (std::uint64_t part_bytes = 0; begin < end; begin += part_bytes) {
    const std::uint64_t index = (update.offset + begin) / kPageBytes;
    const std::uint64_t page_offset = (update.offset + begin) % kPageBytes;
    part_bytes = std::min(end - begin, kPageBytes - page_offset);
    if (update.data.empty() && (part_bytes == kPageBytes || !pages.contains(index))) {
      pages.erase(index);
      continue;
    }
    std::shared_ptr<Page>& page = pages[index];
    Page contents = page ? *page : *zero_page;
    std::copy_n(update.data.empty() ? zero_page->data() : &update.data[begin], part_bytes,
                contents.data() + page_offset);
    page = contents == *zero_page ? zero_page : std::make_shared<Page>(contents);
  }
}

void VolatileFile::add_update(Update update) {
  apply_update(pages_, update, 0, update.size_bytes);
  if (update.is_synced && updates_.empty()) {
    persist_update(update, 0, update.size_bytes);
  } else {
    updates_.push_back(std::move(update));
  }
}

void VolatileFile::persist_update(const Update& update, std::uint64_t begin, std::uint64_t end) {
  apply_update(durable_pages_, update, begin, end);
  if (!update.data.empty()) {
    durable_size_bytes_ = std::max(durable_size_bytes_, update.offset + end);
  }
}

}  // namespace twinblk
