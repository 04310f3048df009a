#include "metadata/lease/lease_transitions.h"

#include <gtest/gtest.h>

#include <initializer_list>

#include "base/root_version.h"
#include "metadata/lease/migration_transitions.h"

namespace twinblk {
namespace {

// A host's rack is the first letter of its name.
std::optional<std::string> find_rack(const std::string& host) { return host.substr(0, 1); }

class LeaseTransitionsTest : public testing::Test {
 protected:
  void SetUp() override {
    set_attachment(record_, "a1");
    ASSERT_EQ(acquire_lease("a1"), ErrorCode::kOk);
    ASSERT_EQ(reconfigure_log(0, {"a1", "b1"}), ErrorCode::kOk);
  }

  proto::UpdateLeaseRequest create_request() const {
    proto::UpdateLeaseRequest request;
    request.mutable_caller()->set_host(record_.lease().host());
    request.set_lease_epoch(record_.lease().epoch());
    return request;
  }

  ErrorCode apply_request(const proto::UpdateLeaseRequest& request) {
    proto::VolumeRecord updated = record_;
    const Status status = apply_lease_update(updated, request, find_rack);
    if (status.is_ok()) {
      record_ = updated;
    }
    return status.get_code();
  }

  ErrorCode acquire_lease(const std::string& host) {
    proto::UpdateLeaseRequest request;
    request.mutable_caller()->set_host(host);
    request.mutable_acquire()->set_expected_epoch(record_.epoch());
    return apply_request(request);
  }

  proto::UpdateLeaseRequest create_reconfigure(std::uint64_t last_sequence,
                                               std::initializer_list<const char*> hosts) const {
    proto::UpdateLeaseRequest request = create_request();
    request.mutable_reconfigure()->set_expected_epoch(record_.epoch());
    request.mutable_reconfigure()->set_last_sequence(last_sequence);
    for (const char* host : hosts) {
      request.mutable_reconfigure()->add_copies()->set_host(host);
    }
    return request;
  }

  ErrorCode reconfigure_log(std::uint64_t last_sequence, std::initializer_list<const char*> hosts) {
    return apply_request(create_reconfigure(last_sequence, hosts));
  }

  proto::VolumeRecord record_;
};

TEST_F(LeaseTransitionsTest, NextFragmentStartsAfterSeal) {
  ASSERT_EQ(reconfigure_log(7, {"a1", "c1"}), ErrorCode::kOk);
  ASSERT_EQ(record_.fragments_size(), 2);
  EXPECT_EQ(find_fragment(record_, Sequence{7}), &record_.fragments(0));
  EXPECT_EQ(find_fragment(record_, Sequence{8}), find_open_fragment(record_));
}

TEST_F(LeaseTransitionsTest, PendingSnapshotsBelowTheTrimPointOrAfterTheSealAreRemoved) {
  for (const std::uint64_t sequence : {4U, 5U, 7U, 8U}) {
    record_.add_pending_snapshots()->set_sequence(sequence);
  }
  proto::UpdateLeaseRequest request = create_reconfigure(7, {"a1", "c1"});
  request.set_trim_sequence(5);
  ASSERT_EQ(apply_request(request), ErrorCode::kOk);
  ASSERT_EQ(record_.pending_snapshots_size(), 2);
  EXPECT_EQ(record_.pending_snapshots(0).sequence(), 5U);
  EXPECT_EQ(record_.pending_snapshots(1).sequence(), 7U);
}

TEST_F(LeaseTransitionsTest, CopiesInOneRackOrOneCopyAreRejected) {
  EXPECT_EQ(reconfigure_log(7, {"a1", "a2"}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(reconfigure_log(7, {"a1"}), ErrorCode::kInvalidArgument);
  ASSERT_EQ(reconfigure_log(7, {}), ErrorCode::kOk);
  proto::UpdateLeaseRequest request = create_request();
  request.mutable_replace_copies()->set_fragment_epoch(record_.fragments(0).epoch());
  request.mutable_replace_copies()->add_copies()->set_host("b1");
  request.mutable_replace_copies()->add_copies()->set_host("b2");
  EXPECT_EQ(apply_request(request), ErrorCode::kInvalidArgument);
}

TEST_F(LeaseTransitionsTest, SealIsDecidedOnce) {
  ASSERT_EQ(reconfigure_log(7, {}), ErrorCode::kOk);
  EXPECT_EQ(reconfigure_log(6, {"a1", "b1"}), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(reconfigure_log(8, {"a1", "b1"}), ErrorCode::kFailedPrecondition);
}

TEST_F(LeaseTransitionsTest, DelayedDuplicateDoesNotSealNextFragment) {
  const proto::UpdateLeaseRequest request = create_reconfigure(7, {"a1", "c1"});
  ASSERT_EQ(apply_request(request), ErrorCode::kOk);
  EXPECT_EQ(apply_request(request), ErrorCode::kConflict);
}

TEST_F(LeaseTransitionsTest, ReplacementOfCopiesAppliesOnlyToExpectedRevision) {
  ASSERT_EQ(reconfigure_log(7, {}), ErrorCode::kOk);
  proto::UpdateLeaseRequest request = create_request();
  request.mutable_replace_copies()->set_fragment_epoch(record_.fragments(0).epoch());
  request.mutable_replace_copies()->set_expected_revision(5);
  request.mutable_replace_copies()->add_copies()->set_host("a1");
  request.mutable_replace_copies()->add_copies()->set_host("c1");
  record_.set_revision(5);
  EXPECT_EQ(apply_request(request), ErrorCode::kOk);
  record_.set_revision(6);
  EXPECT_EQ(apply_request(request), ErrorCode::kConflict);
}

TEST_F(LeaseTransitionsTest, OpenFragmentOnlyGainsAMissingWitness) {
  const std::uint64_t epoch = record_.epoch();
  const auto replace_copies = [&](const char* mirror, const char* witness) {
    proto::UpdateLeaseRequest request = create_request();
    auto& replacement = *request.mutable_replace_copies();
    replacement.set_fragment_epoch(epoch);
    replacement.add_copies()->set_host("a1");
    replacement.add_copies()->set_host(mirror);
    replacement.mutable_copies(1)->set_witness_host(witness);
    return apply_request(request);
  };
  EXPECT_EQ(replace_copies("d1", "c1"), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(replace_copies("b1", ""), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(replace_copies("b1", "a1"), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(replace_copies("b1", "c1"), ErrorCode::kOk);
  EXPECT_EQ(replace_copies("b1", "d1"), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(record_.epoch(), epoch);
  EXPECT_EQ(find_open_fragment(record_)->copies(1).witness_host(), "c1");
}

TEST_F(LeaseTransitionsTest, PreviousHolderIsFenced) {
  const proto::UpdateLeaseRequest request = create_reconfigure(7, {"a1", "c1"});
  ASSERT_EQ(acquire_lease("b1"), ErrorCode::kOk);
  EXPECT_EQ(apply_request(request), ErrorCode::kFenced);
}

TEST_F(LeaseTransitionsTest, HostWithoutRoleCannotAcquire) {
  EXPECT_EQ(acquire_lease("c1"), ErrorCode::kPermissionDenied);
}

TEST_F(LeaseTransitionsTest, HolderThatIsNotAttachedCannotOpenFragment) {
  ASSERT_EQ(acquire_lease("b1"), ErrorCode::kOk);
  EXPECT_EQ(reconfigure_log(7, {"b1", "c1"}), ErrorCode::kFenced);
}

TEST_F(LeaseTransitionsTest, ReleaseRequiresFullyTrimmedLog) {
  ASSERT_EQ(reconfigure_log(7, {}), ErrorCode::kOk);
  proto::UpdateLeaseRequest request = create_request();
  request.mutable_release();
  request.set_trim_sequence(6);
  EXPECT_EQ(apply_request(request), ErrorCode::kFailedPrecondition);
  request.set_trim_sequence(7);
  EXPECT_EQ(apply_request(request), ErrorCode::kOk);
  EXPECT_TRUE(record_.fragments().empty());
}

class MigrationTransitionsTest : public LeaseTransitionsTest {
 protected:
  using Migration = proto::Migration;

  proto::UpdateLeaseRequest create_step(const std::string& host, Migration::Phase phase,
                                        proto::UpdateLeaseRequest request = {}) const {
    request.mutable_caller()->set_host(host);
    request.mutable_migration_step()->set_migration_id(record_.migration().id());
    request.mutable_migration_step()->set_phase(phase);
    return request;
  }

  // The source has released the lease after sequence 5.
  proto::UpdateLeaseRequest prepare_handover() {
    prepare_migration(record_, "c1");
    return create_step("c1", Migration::MOVED, create_reconfigure(5, {"c1", "b1"}));
  }
};

TEST_F(MigrationTransitionsTest, HandoverIsRefusedOnceAnyHostHasTakenTheLeaseAgain) {
  const proto::UpdateLeaseRequest handover = prepare_handover();
  ASSERT_EQ(acquire_lease("a1"), ErrorCode::kOk);
  EXPECT_EQ(apply_request(handover), ErrorCode::kConflict);
}

TEST_F(MigrationTransitionsTest, StepOfAnotherHostOrOfAnEarlierMigrationIsRefused) {
  prepare_migration(record_, "c1");
  EXPECT_EQ(apply_request(create_step("b1", Migration::MOVED)), ErrorCode::kFenced);
  const proto::UpdateLeaseRequest move = create_step("c1", Migration::MOVED);
  cancel_migration(record_);
  EXPECT_EQ(apply_request(move), ErrorCode::kFenced);
  prepare_migration(record_, "c1");
  EXPECT_EQ(apply_request(move), ErrorCode::kFenced);
}

TEST_F(MigrationTransitionsTest, EmptySealReturnsTheVolumeToItsFormerExportAndOpensNothing) {
  const std::uint64_t export_id = get_export_id(record_, "a1");
  ASSERT_EQ(apply_request(prepare_handover()), ErrorCode::kOk);
  ASSERT_EQ(apply_request(create_step("a1", Migration::RETURNING)), ErrorCode::kOk);
  EXPECT_EQ(record_.attachment().host(), "c1");
  ASSERT_EQ(reconfigure_log(5, {"c1", "b1"}), ErrorCode::kOk);
  EXPECT_EQ(record_.attachment().host(), "a1");
  EXPECT_EQ(get_export_id(record_, "a1"), export_id);
  EXPECT_EQ(get_export_id(record_, "c1"), 0);
  EXPECT_EQ(find_open_fragment(record_), nullptr);
}

TEST_F(MigrationTransitionsTest, SealWithARecordOfTheDestinationEndsTheExportOfTheSource) {
  ASSERT_EQ(apply_request(prepare_handover()), ErrorCode::kOk);
  ASSERT_EQ(reconfigure_log(6, {"c1", "b1"}), ErrorCode::kOk);
  EXPECT_EQ(apply_request(create_step("a1", Migration::RETURNING)), ErrorCode::kFenced);
  EXPECT_EQ(get_export_id(record_, "a1"), 0);
}

TEST(FragmentTailTest, TailIsNotPendingAfterOwnerOfEarlierReleaseCouldReadIt) {
  proto::VolumeRecord record;
  proto::Fragment& sealed = *record.add_fragments();
  sealed.set_last_sequence(9);
  sealed.set_is_sealed(true);
  sealed.mutable_tail()->set_first_sequence(8);
  sealed.mutable_tail()->set_is_copy_pending(true);
  const auto open_fragment = [&] {
    proto::UpdateLeaseRequest request;
    proto::UpdateLeaseRequest::Reconfigure& transition = *request.mutable_reconfigure();
    transition.set_expected_epoch(record.epoch());
    transition.set_last_sequence(9);
    transition.add_copies()->set_host("host0");
    transition.add_copies()->set_host("host1");
    EXPECT_TRUE(
        apply_lease_update(record, request, [](const std::string& host) { return host; }).is_ok());
    return has_pending_tail(record, record.fragments(0));
  };
  EXPECT_TRUE(open_fragment());
  // Commit 200f777 opened a fragment without raising hidden_through_epoch.
  sealed.mutable_tail()->clear_hidden_through_epoch();
  EXPECT_FALSE(has_pending_tail(record, sealed));
  EXPECT_FALSE(open_fragment());
}

TEST(FragmentTailTest, RepeatedSealOfEmptyFragmentKeepsTailOfPredecessor) {
  proto::VolumeRecord record;
  proto::Fragment& sealed = *record.add_fragments();
  sealed.set_first_sequence(1);
  sealed.set_last_sequence(9);
  sealed.set_is_sealed(true);
  sealed.mutable_tail()->set_first_sequence(8);
  proto::Fragment& open = *record.add_fragments();
  open.set_epoch(5);
  open.set_first_sequence(10);
  record.set_last_fragment_epoch(5);
  proto::UpdateLeaseRequest request;
  request.mutable_reconfigure()->set_last_sequence(9);
  request.mutable_reconfigure()->mutable_tail()->set_first_sequence(10);
  for (int attempt = 0; attempt < 2; ++attempt) {
    request.mutable_reconfigure()->set_expected_epoch(record.epoch());
    ASSERT_TRUE(apply_lease_update(record, request, {}).is_ok());
    ASSERT_EQ(record.fragments_size(), 1);
    EXPECT_EQ(record.fragments(0).tail().first_sequence(), 8U);
  }
}

TEST_F(LeaseTransitionsTest, AnchorNeverDecreases) {
  proto::UpdateLeaseRequest request = create_request();
  encode_root_anchor({Epoch{2}, 7}, request);
  ASSERT_EQ(apply_request(request), ErrorCode::kOk);
  encode_root_anchor({Epoch{3}, 5}, request);
  ASSERT_EQ(apply_request(request), ErrorCode::kOk);
  EXPECT_EQ(decode_root_anchor(record_), (RootVersion{Epoch{3}, 7}));
}

TEST_F(LeaseTransitionsTest, HolderOfDetachedStripeVolumeKeepsItsLeaseToCollect) {
  record_.set_root_group_id(1);
  EXPECT_FALSE(release_collection_lease(record_, "a1"));
  set_attachment(record_, "");
  EXPECT_FALSE(release_collection_lease(record_, "a1"));
  ASSERT_EQ(reconfigure_log(0, {}), ErrorCode::kOk);
  EXPECT_FALSE(release_idle_lease(record_));
  EXPECT_FALSE(release_collection_lease(record_, "b1"));
  EXPECT_TRUE(release_collection_lease(record_, "a1"));
  EXPECT_EQ(record_.lease().host(), "");
}

}  // namespace
}  // namespace twinblk
