#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <bit>
#include <cstdint>
#include <memory>
#include <optional>

#include "base/memory_pool.h"
#include "host/log/format/log_format.h"

namespace twinblk::log_internal {

// The slots of one fragment by sequence. Consecutive sequences share a chunk, so adding the next
// one needs no search. Sequences are above zero.
class SlotMap {
 public:
  static constexpr std::uint64_t kChunkSlotCount = 32;

  bool is_empty() const { return chunks_.empty(); }

  const RecordSlot* find_slot(Sequence sequence) const {
    const std::uint64_t number = get_chunk_number(sequence);
    const Chunk* chunk = recent_chunk_;
    if (chunk == nullptr || number != recent_number_) {
      const auto entry = chunks_.find(number);
      chunk = entry == chunks_.end() ? nullptr : entry->second.get();
    }
    const std::uint64_t offset = to_integer(sequence) % kChunkSlotCount;
    return chunk != nullptr && (chunk->used_mask >> offset & 1) != 0 ? &chunk->slots[offset]
                                                                     : nullptr;
  }

  // Adds or overwrites.
  void set_slot(Sequence sequence, const RecordSlot& slot) {
    const std::uint64_t number = get_chunk_number(sequence);
    if (recent_chunk_ == nullptr || number != recent_number_) {
      std::unique_ptr<Chunk>& chunk = chunks_.try_emplace(chunks_.end(), number)->second;
      if (!chunk) {
        chunk = std::make_unique<Chunk>();
      }
      recent_chunk_ = chunk.get();
      recent_number_ = number;
    }
    const std::uint64_t offset = to_integer(sequence) % kChunkSlotCount;
    recent_chunk_->used_mask |= 1U << offset;
    recent_chunk_->slots[offset] = slot;
  }

  // Calls `visit(sequence, slot)` in ascending order.
  template <typename Visitor>
  void visit_slots(Visitor visit) const {
    for (const auto& [number, chunk] : chunks_) {
      for (std::uint32_t mask = chunk->used_mask; mask != 0; mask &= mask - 1) {
        const auto offset = static_cast<std::uint64_t>(std::countr_zero(mask));
        visit(Sequence{number * kChunkSlotCount + offset}, chunk->slots[offset]);
      }
    }
  }

  // Calls `visit(slot)` for each slot that it erases.
  template <typename Visitor>
  void erase_slots(SequenceRange range, Visitor visit) {
    const std::uint64_t first_number = get_chunk_number(range.first);
    const std::uint64_t last_number = get_chunk_number(range.last);
    for (auto entry = chunks_.lower_bound(first_number);
         entry != chunks_.end() && entry->first <= last_number;) {
      Chunk& chunk = *entry->second;
      std::uint32_t mask = chunk.used_mask;
      if (entry->first == first_number) {
        mask &= UINT32_MAX << to_integer(range.first) % kChunkSlotCount;
      }
      if (entry->first == last_number) {
        mask &= UINT32_MAX >> (kChunkSlotCount - 1 - to_integer(range.last) % kChunkSlotCount);
      }
      chunk.used_mask &= ~mask;
      for (; mask != 0; mask &= mask - 1) {
        visit(chunk.slots[static_cast<std::size_t>(std::countr_zero(mask))]);
      }
      if (chunk.used_mask != 0) {
        ++entry;
        continue;
      }
      recent_chunk_ = recent_chunk_ == &chunk ? nullptr : recent_chunk_;
      entry = chunks_.erase(entry);
    }
  }

  // Returns the sequence before the chunk at `position`, or nothing if there are fewer chunks.
  std::optional<Sequence> find_chunk_boundary(std::size_t position) const {
    if (position >= chunks_.size()) {
      return std::nullopt;
    }
    const auto entry = std::next(chunks_.begin(), static_cast<std::ptrdiff_t>(position));
    return Sequence{entry->first * kChunkSlotCount - 1};
  }

 private:
  struct Chunk : Pooled {
    std::uint32_t used_mask = 0;
    std::array<RecordSlot, kChunkSlotCount> slots;
  };

  static std::uint64_t get_chunk_number(Sequence sequence) {
    return to_integer(sequence) / kChunkSlotCount;
  }

  Chunk* recent_chunk_ = nullptr;  // Of the last set_slot().
  std::uint64_t recent_number_ = 0;
  absl::btree_map<std::uint64_t, std::unique_ptr<Chunk>> chunks_;
};

}  // namespace twinblk::log_internal
