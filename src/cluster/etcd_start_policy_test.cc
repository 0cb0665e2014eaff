#include "cluster/etcd_start_policy.h"

#include <gtest/gtest.h>

namespace fairfs {
namespace {

using enum EtcdStartAction;
using Member = EtcdMemberObservation;

constexpr uint64_t kLogId = 7;

Member MakeOriginal(uint64_t index, uint64_t log_id = kLogId) {
  return {.report = EtcdMemberReport{.has_log = true, .is_original = true, .position = {log_id, index}}};
}
Member MakeCopy(uint64_t index) {
  return {.report = EtcdMemberReport{.has_log = true, .position = {kLogId, index}}};
}
Member MakeEmpty() { return {.report = EtcdMemberReport()}; }
Member MakeRunning(uint64_t index) { return {.is_running = true, .applied = LogMark{kLogId, index}}; }
Member MakeStarted() { return {.is_running = true}; }

// Returns the action of member 0.
EtcdStartAction Decide(std::vector<Member> members, const std::vector<uint64_t>& witnessed_indexes,
                       bool is_loss_accepted = false) {
  EtcdObservation observation{
      .members = std::move(members), .metadata_server_count = 3, .is_loss_accepted = is_loss_accepted};
  for (const uint64_t index : witnessed_indexes) observation.witnessed_marks.push_back({kLogId, index});
  return DecideEtcdStart(observation, 0).action;
}

TEST(EtcdStartPolicyTest, PowerLossWithOneDeadServerNeedsNoOperator) {
  EXPECT_EQ(Decide({MakeOriginal(50), MakeOriginal(20), {}}, {50, 49}), kWaitForLate);
  EXPECT_EQ(Decide({MakeOriginal(20), MakeOriginal(50), {}}, {50, 49}), kWait);
  EXPECT_EQ(Decide({MakeOriginal(20), MakeStarted(), {}}, {50, 49}), kStartAsVoter);
  EXPECT_EQ(Decide({MakeOriginal(50), MakeStarted(), {}}, {50, 49}), kStart);
}

TEST(EtcdStartPolicyTest, AbsentMemberMayHoldTheOnlyCopy) {
  EXPECT_EQ(Decide({MakeOriginal(30), MakeOriginal(20), {}}, {30, 50}), kWaitInDoubt);
  EXPECT_EQ(Decide({MakeCopy(30), MakeOriginal(20), {}}, {30, 20}), kWaitInDoubt);
  EXPECT_EQ(Decide({MakeOriginal(30), MakeCopy(20), {}}, {30, 20}), kWaitInDoubt);
  EXPECT_EQ(Decide({MakeOriginal(30), MakeOriginal(30), {}}, {30, 0}), kWaitInDoubt);
  EXPECT_EQ(Decide({MakeOriginal(30), MakeEmpty(), {}}, {30, 30}), kWaitInDoubt);
  EXPECT_EQ(Decide({MakeOriginal(30), MakeRunning(20), {}}, {50, 50}), kWaitInDoubt);
}

TEST(EtcdStartPolicyTest, RunningMemberMayNotHaveAppliedItsLastEntry) {
  EXPECT_EQ(Decide({MakeOriginal(30), MakeRunning(49), {}}, {50, 50}), kStartAsVoter);
}

TEST(EtcdStartPolicyTest, OnlyTheLatestOfAllMembersRunsForElection) {
  EXPECT_EQ(Decide({MakeCopy(50), MakeCopy(30), MakeEmpty()}, {0}), kStart);
  EXPECT_EQ(Decide({MakeOriginal(30), MakeOriginal(30), MakeCopy(50)}, {30}), kWait);
  EXPECT_EQ(Decide({MakeOriginal(900, kLogId + 1), MakeOriginal(5), MakeOriginal(5)}, {5}), kWait);
  EXPECT_EQ(Decide({MakeCopy(30), MakeCopy(30), MakeCopy(30)}, {50}), kWaitInDoubt);
}

TEST(EtcdStartPolicyTest, LogFromBeforeARestoreNeitherStartsNorVotes) {
  const Member old_member = MakeOriginal(900, kLogId - 1);
  EXPECT_EQ(Decide({old_member, MakeStarted(), MakeStarted()}, {5, 5}), kWait);
  EXPECT_EQ(Decide({old_member, MakeRunning(5), {}}, {5, 5}), kWait);
  EXPECT_EQ(Decide({MakeOriginal(5), old_member, {}}, {5, 5}), kWaitInDoubt);
  EXPECT_EQ(Decide({old_member, MakeStarted(), MakeStarted()}, {5}), kWaitInDoubt);
}

TEST(EtcdStartPolicyTest, WitnessedLogPrevailsOverAnEqualNumberOfMembers) {
  for (const uint64_t old_log_id : {kLogId - 1, kLogId + 1}) {
    EXPECT_EQ(Decide({MakeOriginal(90, old_log_id), MakeStarted(), {}}, {5, 0}, /*is_loss_accepted=*/true),
              kWait);
  }
}

TEST(EtcdStartPolicyTest, AcceptedLossStartsTheBestLogThatIsPresent) {
  EXPECT_EQ(Decide({MakeCopy(30), MakeOriginal(20), {}}, {50}, true), kStart);
  EXPECT_EQ(Decide({MakeOriginal(20), MakeCopy(30), {}}, {50}, true), kWait);
  EXPECT_EQ(Decide({MakeOriginal(20), MakeEmpty(), {}}, {50}, true), kStartAlone);
  EXPECT_EQ(Decide({MakeEmpty(), MakeOriginal(20), {}}, {50}, true), kWaitInDoubt);
  EXPECT_EQ(Decide({MakeEmpty(), MakeEmpty(), MakeEmpty()}, {50}, true), kStartAlone);
}

Member AssignIds(Member member, uint64_t id, std::vector<uint64_t> cluster_ids) {
  member.report->member_id = id;
  member.report->cluster_member_ids = std::move(cluster_ids);
  return member;
}

TEST(EtcdStartPolicyTest, RemovedMemberDoesNotCountTowardsAQuorum) {
  constexpr uint64_t kLastIndex = (uint64_t{1} << kRestartIndexShift) + 5;
  const Member survivor = AssignIds(MakeOriginal(kLastIndex), 1, {1, 4});
  const Member removed = AssignIds(MakeOriginal(50), 3, {1, 2, 3});
  EXPECT_EQ(Decide({survivor, {}, removed}, {kLastIndex, 50}), kWaitInDoubt);
  EXPECT_EQ(Decide({survivor, {}, removed}, {kLastIndex, 0}, /*is_loss_accepted=*/true), kStartAlone);
  EXPECT_EQ(Decide({survivor, AssignIds(MakeCopy(50), 2, {1, 2, 3}), removed}, {kLastIndex, 0, 0}),
            kWaitInDoubt);

  Member joining = MakeEmpty();
  joining.report->has_pending_addition = true;
  EXPECT_EQ(Decide({survivor, joining, removed}, {kLastIndex}), kStart);
  EXPECT_EQ(Decide({survivor, AssignIds(MakeOriginal(kLastIndex), 4, {1, 4}), removed}, {kLastIndex}),
            kStart);
  EXPECT_EQ(Decide({AssignIds(survivor, 1, {1}), MakeEmpty(), removed}, {kLastIndex}), kStart);
}

TEST(EtcdStartPolicyTest, EmptyMembersFormNoClusterWithoutAnyMetadata) {
  EXPECT_EQ(Decide({MakeEmpty(), MakeEmpty(), {}}, {0, 0}, /*is_loss_accepted=*/true), kWaitInDoubt);
}

TEST(EtcdStartPolicyTest, EmptyMemberFormsAClusterForSupersededMetadata) {
  const EtcdObservation observation{.members = {MakeEmpty(), MakeEmpty(), MakeEmpty()},
                                    .metadata_server_count = 3,
                                    .witnessed_marks = std::vector<LogMark>(3),
                                    .is_loss_accepted = true,
                                    .has_metadata = true};
  EXPECT_EQ(DecideEtcdStart(observation, 0).action, kStartAlone);
}

TEST(EtcdStartPolicyTest, LogFromBeforeAnAcceptedLossOnlyVotesBesideAStartingMember) {
  constexpr uint64_t kRestartIndex = uint64_t{1} << kRestartIndexShift;
  const Member survivor{.is_running = true, .reported_position = {kLogId, kRestartIndex + 5}};
  EXPECT_EQ(Decide({MakeOriginal(50), MakeOriginal(50), survivor}, {50, 50}), kStartAsVoter);
  EXPECT_EQ(Decide({MakeOriginal(kRestartIndex), MakeOriginal(50), survivor}, {50, 50}), kStart);
}

}  // namespace
}  // namespace fairfs
