#include "app/bench/read_verifier.h"

#include <algorithm>
#include <array>
#include <bitset>
#include <cstring>

#include "app/bench/random_generator.h"

namespace twinblk {
namespace {

constexpr std::size_t kWordSize = sizeof(std::uint64_t);
constexpr std::size_t kBlockWordCount = kBlockSize / kWordSize;

// The first bytes of a block, which determine the rest. Write number zero stands for zeroes.
struct BlockHeader {
  std::uint64_t volume_key;
  std::uint64_t block;
  std::uint64_t write_number;
};

void generate_block(const BlockHeader& header, std::span<std::byte> data) {
  if (header.write_number == 0) {
    std::ranges::fill(data, std::byte{0});
    return;
  }
  std::memcpy(data.data(), &header, sizeof(header));
  RandomGenerator random(
      combine_seed(combine_seed(header.volume_key, header.block), header.write_number));
  for (std::size_t offset = sizeof(header); offset < kBlockSize; offset += kWordSize) {
    const std::uint64_t word = random.generate();
    std::memcpy(data.data() + offset, &word, kWordSize);
  }
}

bool is_intact(const BlockHeader& header, std::span<const std::byte> data) {
  std::array<std::byte, kBlockSize> expected;
  generate_block(header, expected);
  return std::memcmp(expected.data(), data.data(), kBlockSize) == 0;
}

// True if each word of `data` comes from one of the writes.
bool is_mix_of_writes(BlockHeader header, const ReadVerifier::WriteNumbers& write_numbers,
                      std::span<const std::byte> data) {
  std::bitset<kBlockWordCount> matched_words;
  std::array<std::byte, kBlockSize> expected;
  for (const std::uint64_t write_number : write_numbers) {
    header.write_number = write_number;
    generate_block(header, expected);
    for (std::size_t word = 0; word < kBlockWordCount; ++word) {
      if (std::memcmp(&expected[word * kWordSize], &data[word * kWordSize], kWordSize) == 0) {
        matched_words.set(word);
      }
    }
  }
  return matched_words.all();
}

}  // namespace

void ReadVerifier::prepare_write(Operation& write, BlockRange range) {
  write.range = range;
  write.write_number = ++last_write_number_;
  __builtin_prefetch(&write_numbers_[range.first]);
}

void ReadVerifier::prepare_read(Operation& read, BlockRange range) const {
  read.range = range;
  read.initial_states.reserve(range.count);
  __builtin_prefetch(&write_numbers_[range.first]);
}

void ReadVerifier::generate_data(const Operation& write, std::uint64_t offset,
                                 std::span<std::byte> data) const {
  generate_block({volume_key_, write.range.first + offset, write.write_number}, data);
}

void ReadVerifier::start_operation(Operation& operation) {
  for (const Operation* write : active_writes_) {
    if (write->range.overlaps(operation.range)) {
      operation.concurrent_writes.push_back(write->write_number);
    }
  }
}

void ReadVerifier::start_write(Operation& write) {
  start_operation(write);
  active_writes_.push_back(&write);
  for (Operation* read : active_reads_) {
    if (read->range.overlaps(write.range)) {
      read->concurrent_writes.push_back(write.write_number);
    }
  }
}

void ReadVerifier::finish_write(Operation& write, bool is_acknowledged) {
  std::erase(active_writes_, &write);
  if (!is_acknowledged) {
    return;
  }
  std::shared_ptr<const WriteNumbers> concurrent_writes;
  if (!write.concurrent_writes.empty()) {
    concurrent_writes = std::make_shared<const WriteNumbers>(std::move(write.concurrent_writes));
  }
  for (std::uint64_t block = write.range.first; block < write.range.get_end(); ++block) {
    // A later write that completed first lists this one among its concurrent writes.
    if (write_numbers_[block] < write.write_number) {
      write_numbers_[block] = write.write_number;
      if (concurrent_writes) {
        concurrent_writes_[block] = concurrent_writes;
      } else {
        concurrent_writes_.erase(block);
      }
    }
  }
}

void ReadVerifier::start_read(Operation& read) {
  start_operation(read);
  active_reads_.push_back(&read);
  for (std::uint64_t block = read.range.first; block < read.range.get_end(); ++block) {
    const auto entry = concurrent_writes_.find(block);
    read.initial_states.push_back(
        {write_numbers_[block], entry == concurrent_writes_.end() ? nullptr : entry->second});
  }
}

void ReadVerifier::finish_read(Operation& read) { std::erase(active_reads_, &read); }

ReadVerdict ReadVerifier::verify_block(const Operation& read, std::uint64_t offset,
                                       std::span<const std::byte> data) const {
  const Operation::BlockState& state = read.initial_states[offset];
  const BlockHeader expected{volume_key_, read.range.first + offset, state.write_number};
  BlockHeader actual;
  std::memcpy(&actual, data.data(), sizeof(actual));
  const bool is_actual_intact = is_intact(actual, data);
  const bool is_from_this_block =
      is_actual_intact && (actual.block == expected.block || actual.write_number == 0);
  const bool is_from_this_run = is_from_this_block && actual.volume_key == volume_key_;
  // A higher number is a write that overlapped the read, or one that failed and may take effect.
  if (is_from_this_run ? actual.write_number >= expected.write_number
                       : is_from_this_block && expected.write_number == 0) {
    return {};
  }
  WriteNumbers allowed = read.concurrent_writes;
  if (state.concurrent_writes) {
    allowed.insert(allowed.end(), state.concurrent_writes->begin(), state.concurrent_writes->end());
  }
  if (is_from_this_run && std::ranges::find(allowed, actual.write_number) != allowed.end()) {
    return {};
  }
  // The initial contents are unknown, so a mix with them cannot be checked.
  const bool may_mix_initial_contents = expected.write_number == 0 && !allowed.empty();
  allowed.push_back(expected.write_number);
  ReadVerdict verdict{.outcome = ReadOutcome::kWrong};
  std::string cause = "corrupt data";
  if (is_from_this_run) {
    cause = fmt::format("stale data of write_number={}", actual.write_number);
  } else if (is_actual_intact && actual.write_number == 0) {
    cause = "zeroes";
  } else if (is_from_this_block) {
    cause = "stale data of another run or volume";
  } else if (is_actual_intact) {
    cause = fmt::format("the data of offset={}", actual.block * kBlockSize);
  } else if (may_mix_initial_contents || is_mix_of_writes(expected, allowed, data)) {
    verdict.outcome = ReadOutcome::kTorn;
    cause = "a mix of concurrent writes";
  }
  verdict.description = fmt::format("offset={} returned {}, expected write_number={}",
                                    expected.block * kBlockSize, cause, expected.write_number);
  return verdict;
}

bool ReadVerifier::is_any_block_written(BlockRange range) const {
  return std::ranges::any_of(std::span(write_numbers_).subspan(range.first, range.count),
                             [](std::uint64_t write_number) { return write_number != 0; });
}

}  // namespace twinblk
