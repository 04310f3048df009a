#include "host/mirror/copy_service.h"

#include <gtest/gtest.h>

#include "host/mirror/record_messages.h"
#include "host/mirror/test_link.h"
#include "support/simulator/simulated_device.h"
#include "support/simulator/simulator.h"

namespace twinblk {
namespace {

constexpr VolumeId kVolumeId{7};
constexpr std::uint64_t kIncarnation = 100;

class CopyServiceTest : public testing::Test {
 protected:
  template <typename Request>
  auto send_request(Message<Request> request) {
    return simulator_.run_until_ready(service_.handle_request(std::move(request)));
  }

  static BlockData create_data(std::uint64_t block_count, int value = 0) {
    Buffer bytes = Buffer::allocate(block_count * kBlockSize);
    std::ranges::fill(bytes.get_mutable_bytes(), static_cast<std::byte>(value));
    return BlockData::from_bytes(std::move(bytes));
  }

  static AppendRequest create_append(std::uint64_t epoch, std::uint64_t sequence,
                                     std::uint64_t block_count = 1, std::uint64_t stage_id = 0) {
    return {{kVolumeId, Epoch{epoch}, Sequence{sequence}},
            {.range = {sequence, block_count}},
            kIncarnation,
            stage_id};
  }

  ErrorCode send_append(const AppendRequest& request, const BlockData& data = create_data(1)) {
    return link_.send_append(encode_append(request, data)).get_code();
  }

  ErrorCode append_record(std::uint64_t epoch, std::uint64_t sequence) {
    return send_append(create_append(epoch, sequence));
  }

  ErrorCode stage_data(std::uint64_t epoch, std::uint64_t stage_id, const BlockData& data) {
    proto::StageDataRequest request;
    request.set_volume_id(to_integer(kVolumeId));
    request.set_epoch(epoch);
    request.set_stage_id(stage_id);
    request.mutable_checksums()->Add(data.checksums.begin(), data.checksums.end());
    return link_.send_stage(request, data.bytes).get_code();
  }

  ErrorCode renew_lease(std::uint64_t epoch, std::uint64_t incarnation = kIncarnation) {
    Message<proto::RenewLeaseRequest> request;
    request.body.set_volume_id(to_integer(kVolumeId));
    request.body.set_epoch(epoch);
    request.body.set_incarnation(incarnation);
    return send_request(request).get_status().get_code();
  }

  proto::CopyReport fence_copy(std::uint64_t lease_epoch) {
    Message<proto::InspectCopyRequest> request;
    request.body.set_volume_id(to_integer(kVolumeId));
    request.body.set_lease_epoch(lease_epoch);
    return send_request(request)->body;
  }

  Future<Result<Message<proto::CopyReport>>> fence_during_device_write(std::uint64_t lease_epoch) {
    co_await loop_.sleep_for(device_.get_options().min_latency / 2);
    Message<proto::InspectCopyRequest> request;
    request.body.set_volume_id(to_integer(kVolumeId));
    request.body.set_lease_epoch(lease_epoch);
    auto report = service_.handle_request(std::move(request));
    co_return co_await report;
  }

  Simulator simulator_;
  SimulatedEventLoop loop_{simulator_};
  SimulatedDevice device_{loop_, 16 * kMiB};
  std::unique_ptr<WriteLog> log_ = *simulator_.run_until_ready(
      open_write_log(loop_, device_, {.initial_limit_bytes = 16 * kMiB}));
  Epoch released_epoch_{};
  CopyService service_{
      loop_,
      log_.get(),
      {.incarnation = kIncarnation,
       .pool_bytes = 2 * kMiB,
       .total_limit_bytes = 4 * kMiB,
       .reserve_space = [](std::uint64_t /*cost_bytes*/) { return Future<>::make_ready(); },
       .release_lease = [this](VolumeId /*volume_id*/, Epoch epoch) { released_epoch_ = epoch; }}};
  TestLink link_{simulator_, loop_, service_};
};

TEST_F(CopyServiceTest, FenceRefusesAppendsAndRenewalsOfLowerEpochs) {
  ASSERT_EQ(append_record(2, 1), ErrorCode::kOk);
  fence_copy(3);
  EXPECT_EQ(released_epoch_, Epoch{3});
  EXPECT_EQ(append_record(2, 2), ErrorCode::kFenced);
  EXPECT_EQ(renew_lease(2), ErrorCode::kFenced);
  EXPECT_EQ(append_record(4, 2), ErrorCode::kOk);
}

TEST_F(CopyServiceTest, LogThatCannotGrowIsFullAndQueuesNoFurtherRecord) {
  Condition space_released;
  CopyService service(loop_, log_.get(),
                      {.incarnation = kIncarnation,
                       .total_limit_bytes = 4 * kMiB,
                       .reserve_space = [&](std::uint64_t) { return space_released.wait(); }});
  const auto start_append = [&] {
    const AppendRequest append = create_append(2, 1);
    return service.start_append({append.key, append.header, create_data(1)}, {kIncarnation});
  };
  EXPECT_TRUE(start_append().is_pending());
  simulator_.run_for(std::chrono::seconds(5));
  ASSERT_FALSE(service.can_store_records());
  EXPECT_EQ(start_append().get_value().get_code(), ErrorCode::kNoSpace);
  space_released.notify_all();
  EXPECT_TRUE(service.can_store_records());
}

TEST_F(CopyServiceTest, RewrittenRecordIsReportedAsDamagedUntilItIsReadBack) {
  const AppendRequest append = create_append(2, 1);
  ASSERT_EQ(send_append(append), ErrorCode::kOk);
  device_.get_options().read_error_probability = 1;
  ASSERT_FALSE(simulator_.run_until_ready(log_->read(append.key, append.header.range)).is_ok());
  device_.get_options().read_error_probability = 0;
  simulator_.run_for(std::chrono::seconds(1));

  const auto request = encode_record({append.key, append.header, create_data(1)}, Epoch{2});
  auto repair = service_.handle_request(request);
  const std::uint64_t read_count = device_.get_counters().read_count;
  ASSERT_TRUE(simulator_.run_until([&] { return device_.get_counters().read_count > read_count; }));
  EXPECT_EQ(fence_copy(2).fragments(0).damaged_size(), 1);
  EXPECT_EQ(send_request(request).get_status().get_code(), ErrorCode::kUnavailable);

  EXPECT_TRUE(simulator_.run_until_ready(repair).is_ok());
  EXPECT_EQ(fence_copy(2).fragments(0).damaged_size(), 0);
}

TEST_F(CopyServiceTest, AppendThatFenceDidNotReportIsNotAcknowledged) {
  const AppendRequest request = create_append(2, 1);
  auto append =
      service_.start_append({request.key, request.header, create_data(1)}, {kIncarnation});
  EXPECT_TRUE(fence_copy(3).fragments().empty());
  EXPECT_EQ(service_.finish_append(request.key, {kIncarnation}, simulator_.run_until_ready(append))
                .get_code(),
            ErrorCode::kFenced);
}

TEST_F(CopyServiceTest, RemoteAppendThatFenceDidNotReportIsNotAcknowledged) {
  device_.get_options().min_latency = device_.get_options().max_latency =
      std::chrono::milliseconds(100);
  Future<Result<Message<proto::CopyReport>>> fence = fence_during_device_write(3);
  EXPECT_EQ(append_record(2, 1), ErrorCode::kFenced);
  EXPECT_TRUE(simulator_.run_until_ready(fence)->body.fragments().empty());
  // The append was stored, so only the check after its write can have refused it.
  EXPECT_FALSE(log_->list_fragments(kVolumeId).empty());
}

TEST_F(CopyServiceTest, FragmentOfEarlierProcessIsRefused) {
  auto request = create_append(2, 1);
  request.incarnation = kIncarnation - 1;
  EXPECT_EQ(send_append(request), ErrorCode::kFenced);
  EXPECT_EQ(renew_lease(2, kIncarnation - 1), ErrorCode::kFenced);
}

TEST_F(CopyServiceTest, ReportsOutstandingLeaseAfterStartAndAfterGrant) {
  EXPECT_EQ(Duration(fence_copy(1).lease_remaining_ns()), kLeasePeriod);
  simulator_.run_for(2 * kLeasePeriod);
  EXPECT_EQ(fence_copy(1).lease_remaining_ns(), 0U);
  ASSERT_EQ(renew_lease(2), ErrorCode::kOk);
  EXPECT_EQ(Duration(fence_copy(3).lease_remaining_ns()), kLeasePeriod);
}

TEST_F(CopyServiceTest, MalformedRecordIsRejected) {
  for (const std::uint64_t block_count : {1U, 64U}) {
    BlockData wrong_checksum = create_data(block_count);
    wrong_checksum.checksums.back() = 1;
    const AppendRequest request = create_append(2, 1, block_count);
    EXPECT_EQ(send_append(request, wrong_checksum), ErrorCode::kCorruption);
    EXPECT_EQ(send_request(encode_record({request.key, request.header, wrong_checksum}, Epoch{2}))
                  .get_status()
                  .get_code(),
              ErrorCode::kCorruption);
  }
  auto wrong_volume = create_append(2, 1);
  wrong_volume.key.volume_id = VolumeId{0};
  EXPECT_EQ(send_append(wrong_volume), ErrorCode::kInvalidArgument);
  auto wrong_range = create_append(2, 1);
  wrong_range.header.range.first = ~0ULL;
  EXPECT_EQ(send_append(wrong_range), ErrorCode::kInvalidArgument);
  EXPECT_EQ(send_append(create_append(2, 1, 2)), ErrorCode::kInvalidArgument);
  EXPECT_EQ(link_.send_append(rpc::EncodedFrame::allocate(0)).get_code(),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(log_->get_total_cost_bytes(), 0U);
}

TEST_F(CopyServiceTest, StagedDataBecomesOneRecordOfItsEpoch) {
  ASSERT_EQ(stage_data(2, 1, create_data(8, 1)), ErrorCode::kOk);
  ASSERT_EQ(stage_data(2, 2, create_data(8, 2)), ErrorCode::kOk);
  EXPECT_EQ(log_->get_total_cost_bytes(), 0U);
  EXPECT_EQ(send_append(create_append(4, 1, 8, 2)), ErrorCode::kNotFound);
  const AppendRequest request = create_append(2, 1, 8, 2);
  ASSERT_EQ(send_append(request), ErrorCode::kOk);
  EXPECT_EQ(simulator_.run_until_ready(log_->read(request.key, request.header.range))->checksums,
            create_data(8, 2).checksums);
  EXPECT_EQ(send_append(create_append(2, 2, 8, 2)), ErrorCode::kNotFound);
  EXPECT_EQ(send_append(create_append(2, 2, 9, 1)), ErrorCode::kInvalidArgument);
}

TEST_F(CopyServiceTest, StagedDataIsFencedAndVerified) {
  BlockData wrong_checksum = create_data(8);
  wrong_checksum.checksums.back() = 1;
  EXPECT_EQ(stage_data(2, 1, wrong_checksum), ErrorCode::kCorruption);
  EXPECT_EQ(send_append(create_append(2, 1, 8, 1)), ErrorCode::kCorruption);
  ASSERT_EQ(stage_data(2, 2, create_data(8)), ErrorCode::kOk);
  fence_copy(3);
  EXPECT_EQ(send_append(create_append(2, 1, 8, 2)), ErrorCode::kFenced);
  EXPECT_EQ(log_->get_total_cost_bytes(), 0U);
}

TEST_F(CopyServiceTest, StagedDataIsBoundedAndExpires) {
  const BlockData data = create_data(kMaxRecordDataBlocks);
  for (std::uint64_t stage_id = 1; stage_id <= 32; ++stage_id) {
    ASSERT_EQ(stage_data(2, stage_id, data), ErrorCode::kOk);
  }
  EXPECT_EQ(stage_data(2, 33, data), ErrorCode::kNoSpace);
  EXPECT_EQ(stage_data(4, 1, data), ErrorCode::kOk);
  simulator_.run_for(std::chrono::seconds(6));
  service_.remove_expired_claims();
  EXPECT_EQ(send_append(create_append(4, 1, kMaxRecordDataBlocks, 1)), ErrorCode::kNotFound);
}

TEST_F(CopyServiceTest, RecordFreesTailBeyondSealAndKeepsNewerEpoch) {
  ASSERT_EQ(append_record(2, 1), ErrorCode::kOk);
  ASSERT_EQ(append_record(2, 2), ErrorCode::kOk);
  ASSERT_EQ(append_record(4, 2), ErrorCode::kOk);
  proto::VolumeRecord record;
  record.set_id(to_integer(kVolumeId));
  record.set_epoch(3);
  proto::Fragment& fragment = *record.add_fragments();
  fragment.set_epoch(2);
  fragment.set_last_sequence(1);
  fragment.set_is_sealed(true);
  service_.free_obsolete_records(record);
  EXPECT_TRUE(log_->find_header({kVolumeId, Epoch{2}, Sequence{1}}));
  EXPECT_FALSE(log_->find_header({kVolumeId, Epoch{2}, Sequence{2}}));
  EXPECT_TRUE(log_->find_header({kVolumeId, Epoch{4}, Sequence{2}}));
}

TEST_F(CopyServiceTest, OutdatedRecordDoesNotEraseTrimPoint) {
  ASSERT_TRUE(simulator_.run_until_ready(log_->trim(kVolumeId, Sequence{9})).is_ok());
  proto::VolumeRecord record;
  record.set_id(to_integer(kVolumeId));
  service_.free_obsolete_records(record);
  EXPECT_EQ(fence_copy(1).trim_sequence(), 9U);
  EXPECT_EQ(append_record(2, 9), ErrorCode::kFailedPrecondition);
}

TEST_F(CopyServiceTest, AnchorIsReportedUntilTheRecordHasIt) {
  const RootVersion anchor{Epoch{3}, 8};
  Message<proto::TrimLogRequest> request;
  request.body.set_volume_id(to_integer(kVolumeId));
  encode_root_anchor(anchor, request.body);
  ASSERT_TRUE(simulator_.run_until_ready(service_.handle_request(request)).is_ok());
  proto::VolumeRecord record;
  record.set_id(to_integer(kVolumeId));
  service_.free_obsolete_records(record);
  EXPECT_EQ(decode_root_anchor(fence_copy(1)), anchor);
  encode_root_anchor(anchor, record);
  service_.free_obsolete_records(record);
  EXPECT_TRUE(log_->list_volumes().empty());
}

TEST_F(CopyServiceTest, TrimThatOutdatedRecordCancelsIsNotAcknowledged) {
  Message<proto::TrimLogRequest> request;
  request.body.set_volume_id(to_integer(kVolumeId));
  request.body.set_sequence(9);
  auto trim = service_.handle_request(request);
  proto::VolumeRecord record;
  record.set_id(to_integer(kVolumeId));
  service_.free_obsolete_records(record);
  const bool is_acknowledged = simulator_.run_until_ready(trim).is_ok();
  EXPECT_EQ(is_acknowledged, fence_copy(1).trim_sequence() == 9);
}

TEST_F(CopyServiceTest, TrimForEarlierIncarnationIsRefused) {
  Message<proto::TrimLogRequest> request;
  request.body.set_volume_id(to_integer(kVolumeId));
  request.body.set_sequence(9);
  request.body.set_incarnation(kIncarnation + 1);
  EXPECT_EQ(simulator_.run_until_ready(service_.handle_request(request)).get_status().get_code(),
            ErrorCode::kFenced);
  request.body.set_sequence(5);
  request.body.set_incarnation(kIncarnation);
  EXPECT_TRUE(simulator_.run_until_ready(service_.handle_request(request)).is_ok());
  EXPECT_EQ(fence_copy(1).trim_sequence(), 5U);
}

TEST(BudgetAllocatorTest, SharesFollowPaidRatesAndShrinkWhenLogFills) {
  BudgetAllocator allocator(1000, 4000);
  const TimePoint expiry(std::chrono::seconds(1));
  EXPECT_EQ(allocator.grant_budget(VolumeId{1}, {100, true, expiry}, 0, 0).budget_bytes, 1000U);
  EXPECT_EQ(allocator.grant_budget(VolumeId{2}, {300, true, expiry}, 0, 0).budget_bytes, 750U);
  EXPECT_EQ(allocator.grant_budget(VolumeId{3}, {400, false, expiry}, 0, 0).budget_bytes, 1000U);
  EXPECT_EQ(allocator.grant_budget(VolumeId{3}, {400, false, expiry}, 50, 3900).budget_bytes, 100U);
  allocator.remove_expired_claims(expiry);
  EXPECT_EQ(allocator.get_mirrored_iops(), 0U);
}

TEST_F(CopyServiceTest, ShardAtAddressOfAnotherShardReportsNoCopy) {
  CopyService service(loop_, service_.find_log(), {.shard_index = 1, .shard_count = 2});
  Message<proto::InspectCopyRequest> request;
  for (const std::uint32_t shard_key : {0U, 1U, 2U, 3U}) {
    request.body.set_shard_key(shard_key);
    EXPECT_EQ(service.handle_request(request).get_value().is_ok(), shard_key % 2 == 1);
  }
}

}  // namespace
}  // namespace twinblk
