#include "fuzz_targets.h"
#include "host/mirror/record_messages.h"
#include "host/mirror/test_link.h"
#include "message_script.h"
#include "support/simulator/simulated_device.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kDeviceSizeBytes = 4 * kMiB;

class MirrorRun {
 public:
  explicit MirrorRun(std::string_view input) : script_(input) { restart_service(); }

  // Returns true if every request succeeded.
  bool run_steps() {
    bool is_accepted = true;
    while (script_.has_steps()) {
      is_accepted &= run_step(script_.read_byte()).is_ok();
    }
    restart_service();
    return is_accepted;
  }

 private:
  // No request may fail the device, or store something that prevents the next start.
  void restart_service() {
    CHECK(!service_ || service_->get_device_status().is_ok());
    link_.reset();
    service_.reset();
    log_.reset();
    device_.crash(CrashMode::kPowerLoss);
    log_ = *simulator_.run_until_ready(
        open_write_log(loop_, device_, {.initial_limit_bytes = kDeviceSizeBytes}));
    service_.emplace(
        loop_, log_.get(),
        CopyServiceOptions{.incarnation = 1,
                           .pool_bytes = kMiB,
                           .total_limit_bytes = kMiB,
                           .reserve_space = [](std::uint64_t) { return Future<>::make_ready(); },
                           .release_lease = [](VolumeId, Epoch) {}});
    link_.emplace(simulator_, loop_, *service_);
  }

  template <typename Request>
  Status send_request(const std::string& text, BufferList payload = {}) {
    Message<Request> request{script_.read_message<Request>("volume_id: 1 " + text),
                             std::move(payload)};
    return simulator_.run_until_ready(service_->handle_request(std::move(request))).get_status();
  }

  Status repair_record() {
    const BlockData data = BlockData::from_bytes(Buffer::allocate_zeroed(2 * kBlockSize));
    return send_request<proto::RepairRecordRequest>(
        fmt::format("epoch: 2 block_count: 2 checksums: [{0}, {0}] sequence: 2 lease_epoch: 2",
                    data.checksums[0]),
        {data.bytes});
  }

  // The script supplies the binary request's fields in the similar message of a repair.
  Status append_record(const std::string& text, std::uint64_t data_block_count,
                       std::uint64_t stage_id = 0) {
    const auto fields = script_.read_message<proto::RepairRecordRequest>(
        "volume_id: 1 epoch: 2 lease_epoch: 1 " + text);
    const AppendRequest request{get_record_key(fields),
                                {{fields.first_block(), fields.block_count()}, fields.is_zero()},
                                fields.lease_epoch(),
                                stage_id};
    return link_->send_append(encode_append(
        request, BlockData::from_bytes(Buffer::allocate_zeroed(data_block_count * kBlockSize))));
  }

  // Changes what append_record() cannot: the body's size, its checksums and the payload's size.
  Status append_modified_frame() {
    const rpc::EncodedFrame valid =
        encode_append({{VolumeId{1}, Epoch{2}, Sequence{5}}, {{0, 2}}, 1},
                      BlockData::from_bytes(Buffer::allocate_zeroed(2 * kBlockSize)));
    const auto bytes = valid.header_and_body.get_bytes().subspan(sizeof(rpc::FrameHeader));
    std::vector<std::byte> body(bytes.begin(), bytes.end());
    std::size_t payload_bytes = 2 * kBlockSize;
    for (int edit_count = script_.read_byte() % 4; edit_count > 0; --edit_count) {
      const std::size_t index = script_.read_byte() % (body.size() + 2);
      const std::uint8_t value = script_.read_byte();
      if (index < body.size()) {
        body[index] = std::byte{value};
      } else if (index == body.size()) {
        body.resize(value);
      } else {
        payload_bytes = (value + 1U) * kSectorSize;
      }
    }
    auto frame = rpc::EncodedFrame::allocate(body.size(), {Buffer::allocate_zeroed(payload_bytes)});
    std::ranges::copy(body, frame.get_body().begin());
    return link_->send_append(std::move(frame));
  }

  Status stage_data() {
    const BlockData data = BlockData::from_bytes(Buffer::allocate_zeroed(5 * kBlockSize));
    return link_->send_stage(
        script_.read_message<proto::StageDataRequest>(fmt::format(
            "volume_id: 1 epoch: 2 stage_id: 1 checksums: [{}]", fmt::join(data.checksums, ", "))),
        data.bytes);
  }

  Status run_step(std::uint8_t step) {
    switch (step % 13) {
      case 0:
        return append_record("sequence: 1 block_count: 2", 2);
      case 1:
        return repair_record();
      case 2:
        return append_record("sequence: 3 block_count: 9 is_zero: true", 0);
      case 9:
        return stage_data();
      case 10:
        return append_record("sequence: 4 block_count: 5", 0, 1);
      case 11:
        return append_modified_frame();
      case 12:
        return link_->send_request<proto::HeartbeatResponse>(
            proto::HeartbeatRequest(),
            Buffer::allocate_zeroed((script_.read_byte() + 1U) * kSectorSize));
      case 3:
        return send_request<proto::RenewLeaseRequest>("epoch: 2 incarnation: 1 paid_iops: 100");
      case 4:
        return send_request<proto::InspectCopyRequest>("lease_epoch: 2");
      case 5:
        return send_request<proto::ListRecordsRequest>(
            "epoch: 2 first_sequence: 2 record_count: 9");
      case 6:
        return send_request<proto::ReadRecordRequest>("epoch: 2 sequence: 2 block_count: 1");
      case 7:
        return send_request<proto::TrimLogRequest>("lease_epoch: 2 sequence: 1");
      default:
        script_.read_byte();
        restart_service();
        return {};
    }
  }

  MessageScript script_;
  Simulator simulator_;
  SimulatedEventLoop loop_{simulator_};
  SimulatedDevice device_{loop_, kDeviceSizeBytes};
  std::unique_ptr<WriteLog> log_;
  std::optional<CopyService> service_;
  std::optional<TestLink> link_;
};

}  // namespace

FuzzTarget create_mirror_target() {
  return {.name = "mirror",
          .run_input = [](std::string_view input) { return MirrorRun(input).run_steps(); },
          .seed_inputs = {MessageScript::encode_steps(
              {0, 1, 2, 9, 10, 11, 12, 3, 4, 5, 6, 7, 8, 4, 5, 6})},
          .mutation_count = 500};
}

}  // namespace twinblk
