#pragma once

// Interprets arbitrary bytes as frame bodies and as mutations of a valid log image. Any input may
// give an error, but none may crash, hang or return data that fails its checksums.

#include "host/log/testing/log_harness.h"

namespace twinblk::log_internal {

class ReplayFuzzer {
 public:
  // The image has sealed and unsealed segments, every entry type that appends create, and frames
  // of earlier generations.
  ReplayFuzzer() {
    LogHarness harness(kDeviceSize);
    CHECK(harness.open_log().is_ok());
    for (std::uint64_t sequence = 1; sequence <= 60; ++sequence) {
      std::vector<Future<Status>> operations;
      operations.reserve(4);
      for (std::uint64_t volume = 1; volume <= 3; ++volume) {
        const std::uint64_t block_count = (sequence * volume) % 11 == 0 ? 20 : sequence % 3;
        operations.push_back(harness.log->append(
            make_record(make_key(volume, sequence, 1 + sequence / 50), block_count)));
      }
      operations.push_back(
          harness.log->trim(VolumeId{1 + sequence % 2}, Sequence{sequence * 3 / 4}));
      for (Future<Status>& operation : operations) {
        CHECK(harness.simulator.run_until_ready(operation).is_ok());
      }
    }
    harness.simulator.run_for(std::chrono::milliseconds(10));
    image_ = harness.device.take_snapshot();
    for (std::size_t index = 0; index < kFrameTypes.size(); ++index) {
      frame_pages_[index] = harness.find_frame_pages(kFrameTypes[index]);
    }
  }

  // Returns the result of opening the mutated image.
  Status run_input(std::span<const std::byte> input) const {
    decode_as_frame_bodies(input);
    LogHarness harness(kDeviceSize);
    SimulatedDevice::Snapshot image = image_;
    for (ByteReader reader(input.first(std::min<std::size_t>(input.size(), 64 * kMutationSize)));
         !reader.is_at_end();) {
      apply_mutation(reader, image);
    }
    harness.device.restore_snapshot(std::move(image));
    RETURN_IF_ERROR(harness.open_log());
    exercise_log(harness);
    const Status status = harness.restart();
    CHECK(status.is_ok(), "a log that opened once fails to open again: {}", status);
    return status;
  }

  static constexpr std::size_t kMutationSize = 16;

 private:
  static constexpr std::uint64_t kDeviceSize = 4 * kMiB;
  static constexpr std::array kFrameTypes = {FrameType::kCheckpoint, FrameType::kBatchHeader,
                                             FrameType::kSummary};

  static void decode_as_frame_bodies(std::span<const std::byte> input) {
    const SegmentIdentity segment{.first_page = 4, .end_page = 72};
    static_cast<void>(decode_checkpoint(input));
    static_cast<void>(decode_checkpoint(encode_frame({FrameType::kCheckpoint}, input).get_bytes()));
    static_cast<void>(decode_batch_header(
        encode_frame({.type = FrameType::kBatchHeader, .page = 4}, input).get_bytes(), segment, 4));
    static_cast<void>(decode_summary(
        encode_frame({.type = FrameType::kSummary, .page = 71}, input).get_bytes(), segment));
  }

  // Overwrites or offsets one field of a frame, and usually makes the checksum valid again.
  void apply_mutation(ByteReader& reader, SimulatedDevice::Snapshot& image) const {
    const std::uint32_t selector = reader.read_uint32();
    const std::uint32_t position = reader.read_uint32();
    const std::uint64_t operand = reader.read_uint64();
    const std::vector<std::uint64_t>& pages = frame_pages_[(selector & 0xff) % frame_pages_.size()];
    Buffer& page = image.at(pages[(selector >> 16) % pages.size()]);
    page = Buffer::copy_from(page.get_bytes());
    const std::span<std::byte> bytes = page.get_mutable_bytes();
    const auto get_frame_size = [bytes] {
      return std::min(kFrameHeaderSize + ByteReader(bytes.subspan(12)).read_uint32(), kBlockSize);
    };
    const std::size_t offset = position % (get_frame_size() - 7) / 4 * 4;
    std::uint64_t value = ByteReader(bytes.subspan(offset)).read_uint64();
    const std::array<std::uint64_t, 4> candidates = {operand, value + operand % 65 - 32,
                                                     value ^ (std::uint64_t{1} << operand % 64),
                                                     0 - operand % 2};
    value = candidates[(selector >> 8) % 4];
    std::memcpy(bytes.data() + offset, &value, sizeof(value));
    if ((selector >> 10) % 8 != 0) {
      const std::uint32_t checksum = compute_crc32c(bytes.first(get_frame_size()).subspan(4));
      std::memcpy(bytes.data(), &checksum, sizeof(checksum));
    }
  }

  static void read_fragment(LogHarness& harness, VolumeId volume_id,
                            const FragmentContents& fragment) {
    for (const SequenceRange& range : fragment.ranges) {
      for (Sequence sequence = range.first; sequence <= range.last; ++sequence) {
        const RecordKey key{volume_id, fragment.epoch, sequence};
        const BlockRange last_block{harness.log->find_header(key).value().range.get_end() - 1, 1};
        const Result<BlockData> data =
            harness.simulator.run_until_ready(harness.log->read(key, last_block));
        CHECK(!data.is_ok() || data->verify_checksums().is_ok());
      }
    }
  }

  static void exercise_log(LogHarness& harness) {
    for (const VolumeId volume_id : harness.log->list_volumes()) {
      for (const FragmentContents& fragment : harness.log->list_fragments(volume_id)) {
        read_fragment(harness, volume_id, fragment);
      }
    }
    CHECK(harness.trim_volume(1, 55).is_ok());
    harness.log->set_space_limit(kDeviceSize / 2);
    harness.simulator.run_for(std::chrono::seconds(5));
    static_cast<void>(harness.append_records(9, 1, 4, kMaxRecordDataBlocks));
  }

  SimulatedDevice::Snapshot image_;
  std::array<std::vector<std::uint64_t>, kFrameTypes.size()> frame_pages_;
};

}  // namespace twinblk::log_internal
