#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <random>
#include <string>
#include <string_view>

namespace twinblk {

// A sparse file in memory, behind a volatile write cache.
class VolatileFile {
 public:
  static constexpr std::uint64_t kPageBytes = 4096;
  static constexpr std::uint64_t kSectorBytes = 512;

  std::uint64_t get_size_bytes() const { return size_bytes_; }
  std::uint64_t get_allocated_bytes() const { return pages_.size() * kPageBytes; }

  std::string read_bytes(std::uint64_t offset, std::uint64_t size_bytes) const;
  // `is_synced` makes only this write durable, like FUA.
  void write_bytes(std::uint64_t offset, std::string_view data, bool is_synced);
  void punch_hole(std::uint64_t offset, std::uint64_t size_bytes);
  // Shrinking also syncs the file.
  void resize_file(std::uint64_t size_bytes);
  void sync_file();
  // Keeps each sector of each unsynced update with `survival_probability`.
  void lose_power(double survival_probability, std::mt19937_64& generator);

 private:
  using Page = std::array<char, kPageBytes>;
  // By page index. A page is shared between the two maps until one changes it.
  using PageMap = std::map<std::uint64_t, std::shared_ptr<Page>>;
  struct Update {
    std::uint64_t offset = 0;
    std::uint64_t size_bytes = 0;
    std::string data;  // Empty for a hole.
    bool is_synced = false;
  };

  static void apply_update(PageMap& pages, const Update& update, std::uint64_t begin,
                           std::uint64_t end);
  void add_update(Update update);
  void persist_update(const Update& update, std::uint64_t begin, std::uint64_t end);

  std::uint64_t size_bytes_ = 0;
  std::uint64_t durable_size_bytes_ = 0;
  PageMap pages_;
  PageMap durable_pages_;
  std::deque<Update> updates_;  // In order, from the first one that durable_pages_ lacks.
};

}  // namespace twinblk
