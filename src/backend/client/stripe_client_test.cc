#include "backend/client/client_context.h"
#include "backend/client/test_cluster.h"
#include "base/probe.h"

namespace twinblk::stripe::testing {
namespace {

constexpr ErasureCode kReplicas{1, 2};
constexpr ErasureCode kWideCode{8, 3};

class StripeClientTest : public MemoryClusterTest {
 protected:
  // Racks 0 to 4 have two members each: nodes i and i + 6.
  void start_six_racks() {
    start_nodes(11, 6);
    add_group(kWideCode);
  }
  Duration measure_write(std::uint32_t page_count) {
    const Duration start_time = simulator_.get_elapsed_time();
    write_stripe(page_count);
    return simulator_.get_elapsed_time() - start_time;
  }
};

class CodeTest : public StripeClientTest, public ::testing::WithParamInterface<ErasureCode> {
 protected:
  void SetUp() override {
    start_nodes(GetParam().get_unit_count(), GetParam().data_count == 8 ? 6 : 3);
    add_group(GetParam());
  }
};

INSTANTIATE_TEST_SUITE_P(Codes, CodeTest,
                         ::testing::Values(kReplicas, ErasureCode{3, 3}, kWideCode),
                         [](const auto& code) { return std::to_string(code.param.data_count); });

TEST_P(CodeTest, StripesOfEverySizeAreStoredWholeAndReadBack) {
  for (const std::uint32_t page_count : {1U, 2U, 33U, 100U, kMaxStripePageCount}) {
    const WrittenStripe stripe = write_stripe(page_count);
    EXPECT_EQ(stripe.pointer.last_page_checksum, stripe.data.checksums.back());
    EXPECT_EQ(count_units(stripe.pointer.id), GetParam().get_unit_count());
    EXPECT_EQ(read_stripe(stripe), ErrorCode::kOk);
  }
}

TEST_P(CodeTest, RandomRunsReturnTheirOwnPages) {
  const WrittenStripe stripe = write_stripe(300);
  for (int round = 0; round < 40; ++round) {
    if (round == 20) {
      stop_node(0);
    }
    const auto draw = [this] { return static_cast<std::uint32_t>(loop_.generate_random() % 20); };
    std::vector<PageRun> runs;
    for (std::uint32_t page = draw(), count = draw(); page + count <= 300;
         page += count + draw() / 2, count = draw()) {
      runs.push_back({page, stripe.data.get_slice(page, count).checksums});
    }
    const auto pages = simulator_.run_until_ready(store_->read_pages(
        stripe.pointer, runs, round % 2 == 0 ? Traffic::kGuestRead : Traffic::kBackground));
    ASSERT_EQ(pages->size(), runs.size());
    for (std::size_t index = 0; index < runs.size(); ++index) {
      ASSERT_EQ(BlockData::from_bytes((*pages)[index]).checksums, runs[index].checksums);
    }
  }
}

TEST_P(CodeTest, NearbyRunsCostOneDeviceOperation) {
  const WrittenStripe stripe = write_stripe(256);
  const std::vector<PageRun> runs{{1, {stripe.data.checksums[1]}}, {4, {stripe.data.checksums[4]}}};
  const auto pages =
      simulator_.run_until_ready(store_->read_pages(stripe.pointer, runs, Traffic::kGuestRead));
  ASSERT_TRUE(pages.is_ok());
  EXPECT_EQ(count_reads(), 1U);
  EXPECT_EQ(pages->at(0).get_retained_size(), 2 * kBlockSize) << "the gap was received";
}

// A copy of the first run would not retain the second.
TEST_P(CodeTest, RunThatSpansPiecesIsCopiedOnlyIfOneWasReadTwice) {
  const WrittenStripe stripe = write_stripe(512);
  const std::vector<PageRun> runs{{0, stripe.data.get_slice(0, 500).checksums},
                                  {511, {stripe.data.checksums[511]}}};
  for (const std::size_t expected_page_count : {501U, 500U}) {
    const auto pages =
        simulator_.run_until_ready(store_->read_pages(stripe.pointer, runs, Traffic::kGuestRead));
    ASSERT_TRUE(pages.is_ok());
    simulator_.run_for(10s);
    EXPECT_EQ(BlockData::from_bytes(pages->at(0)).checksums, runs[0].checksums);
    EXPECT_EQ(pages->at(0).get_retained_size(), expected_page_count * kBlockSize);
    // Its wrong pages arrive after the read has completed without them.
    nodes_[0].drive.latency = 1s;
    for (std::uint32_t page = 0; page < 64; ++page) {
      nodes_[0].drive.corrupt_page(stripe.pointer.id, page);
    }
  }
}

// B1: each unit passes the drive's own verification, but belongs to another stripe.
TEST_P(CodeTest, UnitOfAnotherStripeIsNeverReturned) {
  const WrittenStripe stripe = write_stripe(64);
  const WrittenStripe other = write_stripe(64);
  for (std::uint32_t index = 0; index <= GetParam().parity_count; ++index) {
    ASSERT_EQ(read_stripe(stripe), ErrorCode::kOk) << "wrong_unit_count=" << index;
    auto& units = nodes_[index].drive.units;
    units.at(stripe.pointer.id).data = units.at(other.pointer.id).data;
  }
  EXPECT_EQ(read_stripe(stripe), ErrorCode::kCorruption);
}

TEST_P(CodeTest, DamageInAnotherRowOfEveryUnitLosesNoPage) {
  const WrittenStripe stripe = write_stripe(128);
  for (std::uint32_t index = 0; index < nodes_.size(); ++index) {
    nodes_[index].drive.corrupt_page(stripe.pointer.id, index);
  }
  EXPECT_EQ(read_stripe(stripe), ErrorCode::kOk);
}

TEST_P(CodeTest, DriveThatDiesOrSlowsDelaysNoReadBeyond50Milliseconds) {
  const WrittenStripe stripe = write_stripe(64);
  const std::vector<std::function<void()>> faults{
      [&] { nodes_[0].drive.latency = 40ms; }, [&] { nodes_[0].drive.latency = 1h; },
      [&] { isolate_node(0); }, [&] { nodes_[1].drive.latency = 1h; }, [&] { stop_node(0); }};
  for (const auto& inject_fault : faults) {
    inject_fault();
    for (std::uint32_t index = 0; index < 200; ++index) {
      Future<Status> read = start_read(stripe, index % 64, 1);
      ASSERT_TRUE(completes_within(read, 50ms));
      ASSERT_TRUE(read.get_value().is_ok());
      simulator_.run_for(20ms);
    }
  }
}

TEST_P(CodeTest, DriveThatHangsStallsNoWriteAndHoldsBoundedMemory) {
  write_stripe(64);
  nodes_[1].drive.latency = 1h;
  const std::uint64_t unit_bytes = GetParam().get_unit_page_count(1024) * kBlockSize;
  for (std::uint64_t bytes = 0; bytes < kMaxDriveStragglerBytes + 4 * unit_bytes;
       bytes += unit_bytes) {
    ASSERT_LT(measure_write(1024), bytes == 0 ? 50ms : 10ms);
  }
  EXPECT_LT(fabric_.get_link(nodes_[1].name).incoming.total_bytes,
            kMaxDriveStragglerBytes + 2 * unit_bytes);
}

TEST_P(CodeTest, ConfirmationAsksOnlyAsManyWorkingDrivesAsDecodingNeeds) {
  const WrittenStripe stripe = write_stripe(64);
  ASSERT_TRUE(simulator_.run_until_ready(store_->confirm_stripe(stripe.pointer)).is_ok());
  simulator_.run_for(1s);
  std::uint64_t count = 0;
  for (const Node& node : nodes_) {
    count += node.server->confirmation_count;
  }
  EXPECT_EQ(count, GetParam().data_count);
}

TEST_P(CodeTest, SilentDriveDelaysConfirmationByLessThan10Milliseconds) {
  const WrittenStripe stripe = write_stripe(64);
  ASSERT_TRUE(simulator_.run_until_ready(store_->confirm_stripe(stripe.pointer)).is_ok());
  isolate_node(0);
  Future<Status> confirmation = store_->confirm_stripe(stripe.pointer);
  ASSERT_TRUE(completes_within(confirmation, 10ms));
  EXPECT_TRUE(confirmation.get_value().is_ok());
}

TEST_P(CodeTest, ConfirmationFailsExactlyIfStripeCannotBeDecoded) {
  const WrittenStripe stripe = write_stripe(64);
  for (std::uint32_t index = 0; index <= GetParam().parity_count; ++index) {
    nodes_[index].drive.erase_unit(stripe.pointer.id);
    EXPECT_EQ(simulator_.run_until_ready(store_->confirm_stripe(stripe.pointer)).get_code(),
              index < GetParam().parity_count ? ErrorCode::kOk : ErrorCode::kNotFound);
  }
}

TEST_P(CodeTest, ReadFromSilentServersClosesTheirConnectionsAndCompletesLater) {
  const WrittenStripe stripe = write_stripe(64);
  // Opens the connections of small reads.
  for (std::uint32_t page = 0; page < 64; ++page) {
    ASSERT_TRUE(simulator_.run_until_ready(start_read(stripe, page, 1)).is_ok());
  }
  const std::uint64_t closed_count = get_probe_counts()["rpc.silent_connection_closed"];
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    isolate_node(index);
  }
  Future<Status> read = start_read(stripe, 0, 1);
  EXPECT_FALSE(completes_within(read, 6s));
  EXPECT_GE(get_probe_counts()["rpc.silent_connection_closed"],
            closed_count + GetParam().data_count);
  for (const Node& node : nodes_) {
    fabric_.set_isolated(node.name, false);
  }
  ASSERT_TRUE(completes_within(read, 10s));
  EXPECT_TRUE(read.get_value().is_ok());
}

TEST_P(CodeTest, ReadWaitsWhileUnreachableDrivesMayHoldThePage) {
  const WrittenStripe stripe = write_stripe(64);
  for (std::size_t index = 0; index < GetParam().parity_count; ++index) {
    nodes_[index].drive.erase_unit(stripe.pointer.id);
  }
  stop_node(nodes_.size() - 1);
  Future<Status> read = start_read(stripe, 0, 1);
  EXPECT_FALSE(completes_within(read, 20s));
  start_node(nodes_.size() - 1);
  ASSERT_TRUE(completes_within(read, 1s));
  EXPECT_TRUE(read.get_value().is_ok());
}

TEST_P(CodeTest, WaitingReadUsesAUnitThatRepairHasSupplied) {
  const WrittenStripe stripe = write_stripe(64);
  const auto units = nodes_[0].drive.units;
  for (std::size_t index = 0; index < GetParam().parity_count; ++index) {
    nodes_[index].drive.erase_unit(stripe.pointer.id);
  }
  stop_node(nodes_.size() - 1);
  Future<Status> read = start_read(stripe, 0, 1);
  EXPECT_FALSE(completes_within(read, 5s));
  nodes_[0].drive.units = units;
  ASSERT_TRUE(completes_within(read, 2s));
  EXPECT_TRUE(read.get_value().is_ok());
}

TEST_P(CodeTest, DeletedStripeIsNeitherFoundNorListed) {
  std::vector<WrittenStripe> stripes;
  stripes.reserve(12);
  for (int index = 0; index < 12; ++index) {
    stripes.push_back(write_stripe(40));
  }
  simulator_.run_until_ready(store_->delete_stripes({stripes[0].pointer}));
  EXPECT_EQ(read_stripe(stripes[0]), ErrorCode::kNotFound);
  const auto listing = simulator_.run_until_ready(store_->list_stripes());
  ASSERT_EQ(listing->stripes.size(), 11U);
  EXPECT_EQ(listing->stripes[0].id, stripes[1].pointer.id);
  EXPECT_EQ(listing->stripes[0].raw_bytes, GetParam().get_raw_bytes(40));
}

// Each unit takes from 8 to 64 s, and a connection gets far less than 1 Mbit/s.
TEST_P(CodeTest, WritesOnASlowLinkFinishWithoutLosingConnections) {
  add_group(kReplicas);
  fabric_.get_options().link_bytes_per_second = 64 * kKiB;
  const std::uint64_t closed_count = get_probe_counter("rpc.silent_connection_closed");
  Future<WrittenStripe> first = start_write(512);
  Future<WrittenStripe> second = start_write(512);
  const Duration transfer_time = 2s * static_cast<int>(GetParam().get_raw_bytes(512) / (64 * kKiB));
  EXPECT_TRUE(simulator_.run_until([&] { return first.is_ready() && second.is_ready(); },
                                   transfer_time * 11 / 10));
  EXPECT_EQ(attempt_count_, 2U);
  EXPECT_EQ(get_probe_counter("rpc.silent_connection_closed"), closed_count);
}

TEST_F(StripeClientTest, SmallStripeIsReplicated) {
  start_six_racks();
  add_group(kReplicas);
  const std::uint32_t page_count = store_->get_policy().min_coded_page_count;
  EXPECT_EQ(write_stripe(page_count - 1).code, kReplicas);
  EXPECT_EQ(write_stripe(page_count).code, kWideCode);
}

// B2, counterexample 10: nine units would not survive the loss of a rack with two of them.
TEST_F(StripeClientTest, NineOfElevenUnitsInSixRacksDoNotCompleteAWrite) {
  start_six_racks();
  nodes_[0].drive.latency = 5s;
  nodes_[1].drive.latency = 10s;
  Future<WrittenStripe> write = start_write(64);
  EXPECT_FALSE(completes_within(write, 4900ms));
  EXPECT_TRUE(completes_within(write, 300ms));
}

TEST_F(StripeClientTest, NineOfElevenUnitsInElevenRacksCompleteAWrite) {
  start_nodes(11, 11);
  add_group(kWideCode);
  isolate_node(0);
  isolate_node(1);
  EXPECT_LT(measure_write(64), 50ms);
}

TEST_F(StripeClientTest, OneReplicaDoesNotCompleteAWriteEvenInOneRack) {
  start_nodes(3, 1);
  add_group(kReplicas);
  stop_node(0);
  stop_node(1);
  Future<WrittenStripe> write = start_write(4);
  EXPECT_FALSE(completes_within(write, 10s));
  start_node(1);
  EXPECT_TRUE(completes_within(write, 1s));
}

TEST_F(StripeClientTest, LostRackMovesWritesToReplicasUntilItReturns) {
  start_six_racks();
  add_group(kReplicas, 1);
  const WrittenStripe earlier = write_stripe(64);
  isolate_node(0);
  isolate_node(6);
  EXPECT_LT(measure_write(64), 400ms);
  EXPECT_EQ(count_units({kVolumeId, Epoch{1}, WriterId{9}, 2}), 0U) << "the failed attempt";
  for (int index = 0; index < 100; ++index) {
    ASSERT_LT(measure_write(64), 10ms);
    simulator_.run_for(200ms);
  }
  EXPECT_EQ(store_->get_policy().usual_code, kReplicas);
  EXPECT_EQ(read_stripe(earlier), ErrorCode::kOk);
  fabric_.heal_partitions();
  simulator_.run_for(3s);
  write_stripe(64);
  simulator_.run_for(1s);
  EXPECT_EQ(write_stripe(64).code, kWideCode);
}

TEST_F(StripeClientTest, SlowFullOrDeadDriveIsAvoidedAfterOneWrite) {
  start_nodes(12, 3);
  for (std::size_t index = 0; index < 12; index += 3) {
    add_group(kReplicas, index);
  }
  nodes_[0].drive.latency = 1h;
  nodes_[3].drive.is_full = true;
  stop_node(6);
  int other_count = 0;
  for (int index = 0; index < 100; ++index) {
    other_count += write_stripe(4).pointer.group_id != GroupId{4} ? 1 : 0;
  }
  EXPECT_LE(other_count, 2);
  EXPECT_LE(attempt_count_, 101U);
}

TEST_F(StripeClientTest, GroupWithMoreFreeSpaceGetsMostStripes) {
  start_nodes(6, 3);
  add_group(kReplicas, 0);
  add_group(kReplicas, 3);
  nodes_[1].drive.available_bytes = kGiB / 4;
  nodes_[5].drive.available_bytes = kGiB / 2;
  int count = 0;
  for (int index = 0; index < 50; ++index) {
    count += write_stripe(4).pointer.group_id == GroupId{2} ? 1 : 0;
  }
  EXPECT_GE(count, 45);
}

// B8.
TEST_F(StripeClientTest, FullDriveStopsOnlyWritesThatAreNeitherAdmittedNorReserved) {
  start_nodes(3, 3);
  add_group(kReplicas);
  nodes_[0].drive.is_full = true;
  Future<WrittenStripe> copy = start_write(4, {.traffic = Traffic::kBackground});
  EXPECT_FALSE(completes_within(copy, 3s));
  Future<WrittenStripe> commit = start_write(1, {.space_class = SpaceClass::kReserved});
  EXPECT_TRUE(completes_within(commit, 10ms));
  Future<WrittenStripe> destage = start_write(4);
  EXPECT_TRUE(completes_within(destage, 1s));
  // B2 needs two of the three.
  nodes_[1].drive.is_full = true;
  destage = start_write(4);
  EXPECT_FALSE(completes_within(destage, 3s));
  nodes_[0].drive.is_full = nodes_[1].drive.is_full = false;
  EXPECT_TRUE(completes_within(destage, 2s));
  EXPECT_TRUE(completes_within(copy, 2s));
}

TEST_F(StripeClientTest, ReadFindsUnitsOnOutgoingAndOnUnknownNewMembers) {
  start_nodes(6, 3);
  const GroupId group_id = add_group(kReplicas);
  const WrittenStripe stripe = write_stripe(4);
  for (std::size_t index = 0; index < 3; ++index) {
    replace_member(group_id, index, index + 3);
  }
  const auto old_groups = std::exchange(host_groups_.groups, groups_.groups);
  EXPECT_EQ(read_stripe(stripe), ErrorCode::kOk);
  host_groups_.groups = old_groups;
  for (std::size_t index = 0; index < 3; ++index) {
    nodes_[index + 3].drive.units = std::exchange(nodes_[index].drive.units, {});
  }
  EXPECT_EQ(read_stripe(stripe), ErrorCode::kOk);
}

TEST_F(StripeClientTest, ReadHasOnlyTheWrongUnitsMarkedAsDamaged) {
  start_six_racks();
  const WrittenStripe stripe = write_stripe(64);
  nodes_[0].drive.corrupt_page(stripe.pointer.id, 0);
  EXPECT_EQ(read_stripe(stripe), ErrorCode::kOk);
  simulator_.run_for(10ms);
  EXPECT_TRUE(nodes_[0].drive.find_unit(stripe.pointer.id)->is_damaged);
  nodes_[1].drive.erase_unit(stripe.pointer.id);
  stop_node(2);
  std::vector expected(11, UnitState::kIntact);
  expected[0] = UnitState::kDamaged;
  expected[1] = UnitState::kMissing;
  expected[2] = UnitState::kUnreachable;
  EXPECT_EQ(simulator_.run_until_ready(store_->verify_stripe(stripe.pointer))->units, expected);
}

TEST_F(StripeClientTest, InvalidRequestsAndReadOnlyWritesAreRefused) {
  start_six_racks();
  const WrittenStripe stripe = write_stripe(64);
  const auto get_read_error = [&](std::vector<PageRun> runs) {
    return simulator_.run_until_ready(store_->read_pages(stripe.pointer, runs, Traffic::kGuestRead))
        .get_status()
        .get_code();
  };
  EXPECT_EQ(get_read_error({{63, {0, 0}}}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_read_error({{5, {0}}, {5, {0}}}), ErrorCode::kInvalidArgument);
  store_ = client_.open_store(kVolumeId, Epoch{0});
  EXPECT_EQ(
      simulator_.run_until_ready(store_->write_stripe(allocate_stripe_id(), {stripe.data}, {}))
          .get_status()
          .get_code(),
      ErrorCode::kInvalidArgument);
  simulator_.run_until_ready(store_->delete_stripes({stripe.pointer}));
  EXPECT_EQ(read_stripe(stripe), ErrorCode::kOk);
}

// B12. At this price a volume gets only its reservation.
TEST_F(StripeClientTest, CongestedDrivesLimitEveryKindOfTrafficToThePaidRate) {
  start_six_racks();
  store_->set_rate({.paid_iops = 1000, .weight = 1});
  for (Node& node : nodes_) {
    node.drive.congestion.price = 1000;
  }
  const WrittenStripe stripe = write_stripe(256);
  const auto measure_rate = [&](const std::function<void()>& run_request) {
    int count = 0;
    for (const TimePoint end_time = loop_.get_time() + 4s; loop_.get_time() < end_time; ++count) {
      run_request();
    }
    return count / 4.0;
  };
  Future<BackendThrottling> throttling = store_->wait_for_throttling();
  EXPECT_NEAR(64 * measure_rate([&] { write_stripe(256); }), 1000, 100);
  EXPECT_TRUE(throttling.is_ready());
  const auto read_pages = [&](std::uint32_t page_count, Traffic traffic) {
    EXPECT_TRUE(simulator_.run_until_ready(start_read(stripe, 0, page_count, traffic)).is_ok());
  };
  const auto read_in_background = [&] { read_pages(256, Traffic::kBackground); };
  // Maintenance has a reservation of its own, but only while all reservations fit.
  for (const auto& [divisor, expected_iops] : {std::pair(1.25, 800), std::pair(1.0, 4000)}) {
    for (Node& node : nodes_) {
      node.drive.congestion.reservation_divisor = divisor;
    }
    measure_rate(read_in_background);
    EXPECT_NEAR(64 * measure_rate(read_in_background), expected_iops, 0.1 * expected_iops);
  }
  EXPECT_NEAR(measure_rate([&] { read_pages(1, Traffic::kGuestRead); }), 1000, 100);
  stop_node(0);
  EXPECT_NEAR(8 * measure_rate([&] { read_pages(1, Traffic::kGuestRead); }), 1000, 100);
}

TEST_F(StripeClientTest, GuestReadDoesNotWaitForTheDebtOfAWholeStripe) {
  start_six_racks();
  store_->set_rate({.paid_iops = 500, .weight = 1});
  for (Node& node : nodes_) {
    node.drive.congestion.price = 1000;
  }
  const WrittenStripe stripe = write_stripe(64);
  Future<WrittenStripe> write = start_write(1024);
  for (int index = 0; index < 50; ++index) {
    Future<Status> read = start_read(stripe, 0, 1);
    ASSERT_TRUE(completes_within(read, 30ms));
    simulator_.run_for(20ms);
  }
  EXPECT_TRUE(write.is_ready());
}

}  // namespace
}  // namespace twinblk::stripe::testing
