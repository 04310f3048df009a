#include "backend/volume/map/map_memory.h"

#include "backend/volume/stripe_volume.h"
#include "base/work_counters.h"

namespace twinblk::stripe {
namespace {

constexpr std::uint64_t kBytesPerLeaf = kBlockSize + 160;
// The cache keeps this part of the budget even if the rest is exceeded.
constexpr std::uint64_t kMinCacheDivisor = 16;

}  // namespace

std::shared_ptr<MapMemory> create_map_memory(std::uint64_t budget_bytes) {
  return std::make_shared<MapMemory>(budget_bytes);
}

std::uint64_t MapMemory::get_used_bytes() const {
  return overlay_bytes_ + other_bytes_ + buffer_bytes_ + leaves_.size() * kBytesPerLeaf;
}

void MapMemory::evict_leaves() {
  while (leaves_.size() * kBytesPerLeaf > max_leaf_bytes_ ||
         (get_used_bytes() > budget_bytes_ &&
          leaves_.size() * kBytesPerLeaf > budget_bytes_ / kMinCacheDivisor)) {
    leaf_index_.erase(leaves_.front().first);
    leaves_.pop_front();
  }
}

MapMemory::Account::Account(std::shared_ptr<MapMemory> memory, Condition& pressure)
    : memory_(std::move(memory)), pressure_(pressure), id_(memory_->next_account_id_++) {
  memory_->accounts_.push_back(this);
}

MapMemory::Account::~Account() {
  std::erase(memory_->accounts_, this);
  set_index_usage(0, 0);
}

void MapMemory::Account::set_index_usage(std::uint64_t overlay_bytes, std::uint64_t other_bytes) {
  const std::uint64_t previous_overlay_bytes = std::exchange(overlay_bytes_, overlay_bytes);
  memory_->overlay_bytes_ += overlay_bytes - previous_overlay_bytes;
  memory_->other_bytes_ += other_bytes - std::exchange(other_bytes_, other_bytes);
  memory_->evict_leaves();
  if (overlay_bytes != previous_overlay_bytes) {
    for (Account* account : memory_->accounts_) {
      if (account->is_checkpoint_needed()) {
        account->pressure_.notify_all();
      }
    }
  }
}

bool MapMemory::Account::is_checkpoint_needed() const {
  return memory_->overlay_bytes_ > memory_->budget_bytes_ / 4 &&
         overlay_bytes_ * memory_->accounts_.size() >= memory_->overlay_bytes_;
}

Buffer MapMemory::Account::find_leaf(Location location, bool is_use) {
  const auto found = memory_->leaf_index_.find(LeafKey(id_, location));
  if (found == memory_->leaf_index_.end()) {
    add_work_count(is_use ? WorkKind::kReadLeafMisses : WorkKind::kMergeLeafMisses);
    return {};
  }
  add_work_count(is_use ? WorkKind::kReadLeafHits : WorkKind::kMergeLeafHits);
  if (is_use) {
    memory_->leaves_.splice(memory_->leaves_.end(), memory_->leaves_, found->second);
  }
  return found->second->second;
}

void MapMemory::Account::insert_leaf(Location location, const Buffer& page) {
  const auto [slot, is_new] = memory_->leaf_index_.try_emplace(LeafKey(id_, location));
  if (is_new) {
    // A slice would keep a larger allocation alive.
    slot->second = memory_->leaves_.emplace(
        memory_->leaves_.end(), slot->first,
        page.get_retained_size() == page.get_size() ? page : Buffer::copy_from(page.get_bytes()));
    memory_->evict_leaves();
  }
}

void MapMemory::Account::erase_leaf(Location location) {
  if (const auto entry = memory_->leaf_index_.extract(LeafKey(id_, location))) {
    memory_->leaves_.erase(entry.mapped());
  }
}

}  // namespace twinblk::stripe
