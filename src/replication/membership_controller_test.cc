#include "replication/membership_controller.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <set>

#include "replication/attachment.h"
#include "replication/rebalancer.h"

namespace fairfs {
namespace {

// Four servers with one disk each, and group 0 on disks 0 and 1.
class MembershipControllerTest : public testing::Test {
 protected:
  MembershipControllerTest() {
    for (uint64_t index = 0; index < 4; ++index) {
      reports_.push_back(
          {.uuid = 100 + index, .incarnation = 1, .capacity_bytes = kGiB, .free_bytes = kGiB - index});
    }
    RunFor(1s);
    map_.CommitChanges({.groups = {map_.BuildGroup(GroupId{0}, DiskId{0}, DiskId{1})}});
  }

  void RunFor(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 50ms) {
      for (uint32_t index = 0; index < reports_.size(); ++index) {
        if (silent_servers_.contains(index)) continue;
        ++reports_[index].number;
        controller_.HandleHeartbeat(
            map_,
            {.server = ServerId{index}, .failure_domain = std::to_string(index), .disks = {reports_[index]}},
            now_);
      }
      if (ClusterMapUpdate changes = controller_.PlanChanges(map_, now_); !changes.empty())
        map_.CommitChanges(changes);
    }
  }

  void Restart(uint32_t index, uint64_t opened_sequence = 0) {
    DiskReport& report = reports_[index];
    report.replaced_incarnation = report.incarnation++;
    report.opened_sequence = report.log_sequence = opened_sequence;
    silent_servers_.erase(index);
  }

  // Makes `servers` report `byte_count` bytes for each group.
  void StoreGroups(std::initializer_list<uint32_t> servers, uint64_t byte_count) {
    for (const uint32_t index : servers) {
      for (const GroupInfo& group : map_.groups)
        reports_[index].stored_groups.push_back({group.id, group.epoch, byte_count});
    }
    RunFor(200ms);
  }

  void FinishBackfill(uint32_t index) {
    reports_[index].backfilled_groups = {{GroupId{0}, map_.groups[0].epoch}};
    RunFor(200ms);
  }

  // Returns the members' disk ids, with "?" after one that is not synced.
  std::string DescribeMembers() const {
    std::string text;
    for (const GroupMember& member : map_.groups[0].members) {
      text += fmt::format("{}{}{}", text.empty() ? "" : " ", member.disk, member.is_synced ? "" : "?");
    }
    return text;
  }

  bool IsGroupWaiting() const { return IsWaiting(map_.disks, map_.groups[0]); }

  void ExpectWaitThenMergeInto1() {
    RunFor(10s);
    EXPECT_TRUE(IsGroupWaiting());
    Restart(1);
    RunFor(300ms);
    EXPECT_EQ(DescribeMembers(), "1 0?");
  }

  TimePoint now_;
  ClusterMap map_;
  MembershipController controller_{now_};
  std::vector<DiskReport> reports_;
  std::set<uint32_t> silent_servers_;
};

TEST_F(MembershipControllerTest, FailureIsKeptAcrossARestartUntilTheGroupHasTwoCopies) {
  StoreGroups({0, 1}, kMiB);
  reports_[1].failure = "I/O error";
  RunFor(20s);
  reports_[1].failure.clear();
  Restart(1);
  RunFor(2s);
  ASSERT_EQ(DescribeMembers(), "0 2? 1?");
  EXPECT_TRUE(map_.disks[1].has_failed);
  FinishBackfill(1);
  EXPECT_FALSE(map_.disks[1].has_failed);
  silent_servers_.insert(1);
  RunFor(20s);
  EXPECT_FALSE(map_.disks[1].has_failed);
}

TEST_F(MembershipControllerTest, FlashDriveThatIsAddedDuringAnUpgradeJoinsTheOldFlashDrives) {
  map_.pools.clear();
  silent_servers_ = {0, 1, 2, 3};
  reports_.push_back({.uuid = 200, .incarnation = 1, .capacity_bytes = kGiB, .free_bytes = kGiB});
  for (DiskReport& report : reports_) report.is_flash = true;
  RunFor(5s);
  Restart(0);
  RunFor(1s);
  ASSERT_EQ(map_.disks.size(), 5);
  EXPECT_EQ(map_.disks[4].pool, map_.disks[0].pool);

  reports_[1].is_flash = false;
  Restart(1);
  RunFor(1s);
  EXPECT_FALSE(map_.pools.at(0).is_flash);
}

TEST_F(MembershipControllerTest, ReplacesSilentPrimaryWithinTwoSeconds) {
  silent_servers_ = {0};
  RunFor(1s);
  EXPECT_EQ(DescribeMembers(), "0 1");
  RunFor(1s);
  EXPECT_EQ(DescribeMembers(), "1 2?");
  FinishBackfill(2);
  EXPECT_EQ(DescribeMembers(), "1 2");
  EXPECT_EQ(map_.groups[0].epoch, Epoch{2});
}

TEST_F(MembershipControllerTest, PauseOfLeaderCausesNoFailover) {
  now_ += 1min;
  EXPECT_TRUE(controller_.PlanChanges(map_, now_).empty());
}

TEST_F(MembershipControllerTest, RestartedMemberMustCatchUp) {
  Restart(0);
  RunFor(300ms);
  EXPECT_EQ(DescribeMembers(), "1 0?");
}

TEST_F(MembershipControllerTest, MembersThatRestartTogetherStaySynced) {
  silent_servers_ = {0, 1};
  RunFor(5s);
  Restart(0);
  RunFor(1s);
  Restart(1);
  RunFor(300ms);
  EXPECT_EQ(DescribeMembers(), "0 1");
  EXPECT_EQ(map_.groups[0].epoch, Epoch{2});
}

TEST_F(MembershipControllerTest, OldImageIsNeverTheSurvivingCopy) {
  reports_[0].log_sequence = 50;
  RunFor(300ms);
  silent_servers_ = {0, 1};
  RunFor(5s);
  Restart(0, /*opened_sequence=*/49);
  ExpectWaitThenMergeInto1();
}

TEST_F(MembershipControllerTest, NextLeaderRecognizesOldImage) {
  reports_[0].log_sequence = 50;
  RunFor(6s);
  controller_ = MembershipController(now_);
  silent_servers_ = {1};
  Restart(0, /*opened_sequence=*/49);
  ExpectWaitThenMergeInto1();
}

TEST_F(MembershipControllerTest, MemberThatFailsDuringMergeIsAwaited) {
  Restart(0);
  Restart(1);
  RunFor(300ms);
  ASSERT_TRUE(map_.groups[0].is_merging);
  silent_servers_ = {1};
  RunFor(1min);
  EXPECT_TRUE(IsGroupWaiting());
  EXPECT_EQ(DescribeMembers(), "0 1");
}

TEST_F(MembershipControllerTest, DamagedMemberIsNotDemotedForOneThatHasJustFailed) {
  silent_servers_ = {1};
  reports_[0].damaged_groups = {{GroupId{0}, Epoch{1}}};
  RunFor(2s);
  EXPECT_EQ(DescribeMembers(), "0 2?");
}

TEST_F(MembershipControllerTest, IncompleteDiskIsForgottenOnceTwoMembersAreSynced) {
  reports_[1].log_sequence = 50;
  RunFor(300ms);
  silent_servers_ = {1};
  RunFor(20s);
  Restart(1, /*opened_sequence=*/49);
  RunFor(300ms);
  EXPECT_THAT(map_.groups[0].incomplete_disks, testing::ElementsAre(DiskId{1}));
  FinishBackfill(2);
  EXPECT_EQ(DescribeMembers(), "0 2");
  EXPECT_THAT(map_.groups[0].incomplete_disks, testing::IsEmpty());
}

TEST_F(MembershipControllerTest, RepeatedRestartsDoNotGrowTheGroupRecord) {
  for (int restart = 0; restart < 20; ++restart) {
    Restart(1);
    RunFor(300ms);
  }
  EXPECT_EQ(map_.groups[0].past_memberships.size(), 1);
  FinishBackfill(1);
  EXPECT_THAT(map_.groups[0].past_memberships, testing::IsEmpty());
}

TEST_F(MembershipControllerTest, DelayedReportOfDeadIncarnationIsIgnored) {
  const DiskReport dead = reports_[0];
  Restart(0);
  RunFor(300ms);
  controller_.HandleHeartbeat(map_, {.failure_domain = "0", .disks = {dead}}, now_);
  EXPECT_TRUE(controller_.PlanChanges(map_, now_).empty());
}

TEST_F(MembershipControllerTest, ShortRestartCopiesNothingToTheReplacement) {
  silent_servers_ = {1};
  RunFor(10s);
  EXPECT_EQ(DescribeMembers(), "0 2?");
  EXPECT_THAT(map_.groups[0].deferred_disks, testing::ElementsAre(DiskId{2}));
  Restart(1);
  RunFor(300ms);
  EXPECT_EQ(DescribeMembers(), "0 1?");
  EXPECT_THAT(map_.groups[0].deferred_disks, testing::IsEmpty());
}

TEST_F(MembershipControllerTest, GroupMovesBackToAMemberThatReturnsLate) {
  StoreGroups({0, 1}, 100 * kMiB);
  silent_servers_ = {1};
  RunFor(20s);
  FinishBackfill(2);
  Restart(1);
  RunFor(300ms);
  FinishBackfill(1);
  EXPECT_EQ(DescribeMembers(), "0 1");
}

TEST_F(MembershipControllerTest, BlankSuccessorReplacesTheDeferredReplacement) {
  silent_servers_ = {1};
  RunFor(3s);
  reports_[1] = {.uuid = 200, .incarnation = 1, .capacity_bytes = kGiB, .free_bytes = kGiB};
  silent_servers_.clear();
  RunFor(300ms);
  EXPECT_EQ(DescribeMembers(), "0 4?");
  EXPECT_THAT(map_.groups[0].deferred_disks, testing::IsEmpty());
}

TEST_F(MembershipControllerTest, TargetsCountTheSizesOfTheGroups) {
  for (uint32_t id = 1; id < 4; ++id)
    map_.CommitChanges({.groups = {map_.BuildGroup(GroupId{id}, DiskId{0}, DiskId{1})}});
  StoreGroups({0, 1}, 100 * kMiB);
  reports_[2].free_bytes = 200 * kMiB;
  RunFor(300ms);
  reports_[1].failure = "flush failed";
  RunFor(300ms);
  const auto is_on_disk2 = [](const GroupInfo& group) { return group.FindMember(DiskId{2}) != nullptr; };
  EXPECT_EQ(std::ranges::count_if(map_.groups, is_on_disk2), 1);
}

TEST_F(MembershipControllerTest, TargetThatFillsUpIsReplaced) {
  StoreGroups({0, 1}, 100 * kMiB);
  reports_[1].failure = "flush failed";
  RunFor(2s);
  EXPECT_EQ(DescribeMembers(), "0 2?");
  reports_[2].free_bytes = 90 * kMiB;
  RunFor(300ms);
  EXPECT_EQ(DescribeMembers(), "0 3?");
  const Epoch epoch = map_.groups[0].epoch;
  reports_[3].free_bytes = 80 * kMiB;
  RunFor(5s);
  EXPECT_EQ(map_.groups[0].epoch, epoch);
}

TEST_F(MembershipControllerTest, UnevenDisksStartMovesAfterAMinuteUnlessBusyOrPinned) {
  map_.CommitChanges({.groups = {map_.BuildGroup(GroupId{1}, DiskId{0}, DiskId{1})}});
  map_.groups[1].is_pinned = true;
  StoreGroups({0, 1}, 100 * kMiB);
  RunFor(50s);
  reports_[0].load.utilization = 1;
  RunFor(1min);
  EXPECT_EQ(DescribeMembers(), "0 1");
  reports_[0].load.utilization = 0;
  RunFor(3s);
  EXPECT_EQ(DescribeMembers(), "0 1 2?");
  EXPECT_EQ(map_.groups[1].members.size(), 2);
}

TEST_F(MembershipControllerTest, ReturningMemberRejoinsBesideItsReplacement) {
  silent_servers_ = {1};
  RunFor(20s);
  EXPECT_THAT(map_.groups[0].deferred_disks, testing::IsEmpty());
  reports_[1].retained_groups = {GroupId{0}};
  silent_servers_.clear();
  RunFor(300ms);
  EXPECT_EQ(DescribeMembers(), "0 2? 1?");
  FinishBackfill(1);
  EXPECT_EQ(DescribeMembers(), "0 1");
}

TEST_F(MembershipControllerTest, DrainKeepsTwoSyncedCopiesThroughout) {
  map_.disks[0].mode = DiskMode::kDraining;
  RunFor(300ms);
  EXPECT_EQ(DescribeMembers(), "0 1 2?");
  FinishBackfill(2);
  EXPECT_EQ(DescribeMembers(), "1 2");
  EXPECT_EQ(map_.disks[0].mode, DiskMode::kRemoved);
}

TEST_F(MembershipControllerTest, BrokenLinkSuspendsTheDiskWithMoreSilentPeers) {
  reports_[0].silent_peers = {{DiskId{1}, 2s}, {DiskId{3}, 2s}};
  reports_[1].silent_peers = reports_[3].silent_peers = {{DiskId{0}, 2s}};
  RunFor(300ms);
  EXPECT_EQ(DescribeMembers(), "1 2?");
  EXPECT_TRUE(map_.disks[3].is_up);
}

TEST_F(MembershipControllerTest, DiskThatAcceptsNoConnectionIsSuspendedInsteadOfItsPartner) {
  reports_[1].silent_peers = {{DiskId{0}, 4s}};
  RunFor(300ms);
  EXPECT_FALSE(map_.disks[0].is_up);
  EXPECT_TRUE(map_.disks[1].is_up);
}

TEST_F(MembershipControllerTest, SilenceFromBeforeAReturnSuspendsNobody) {
  for (const bool restarts : {true, false}) {
    silent_servers_ = {0};
    RunFor(5s);
    reports_[3].silent_peers = {{DiskId{0}, 5s}};
    if (restarts) Restart(0);
    silent_servers_.clear();
    RunFor(600ms);
    EXPECT_TRUE(std::ranges::all_of(map_.disks, &DiskInfo::is_up));
    reports_[3].silent_peers.clear();
    RunFor(20s);
  }
}

TEST_F(MembershipControllerTest, NewDiskInSameSlotReplacesOldOneAtOnce) {
  reports_[1] = {.uuid = 200, .incarnation = 1, .capacity_bytes = kGiB, .free_bytes = kGiB};
  RunFor(50ms);
  EXPECT_EQ(DescribeMembers(), "0 4?");
}

TEST_F(MembershipControllerTest, DiskWhoseSlotWasTakenIsActiveWhenItReturns) {
  const DiskReport late_disk =
      std::exchange(reports_[3], {.uuid = 200, .incarnation = 1, .capacity_bytes = kGiB});
  RunFor(1s);
  EXPECT_EQ(map_.disks[3].mode, DiskMode::kRemoved);
  reports_[3] = late_disk;
  reports_[3].slot = 1;
  Restart(3);
  RunFor(300ms);
  EXPECT_EQ(map_.disks[3].mode, DiskMode::kActive);
}

TEST_F(MembershipControllerTest, DiskWhoseSlotAnOlderDiskHasTakenIsRemoved) {
  reports_[3] = reports_[2];
  silent_servers_ = {2};
  Restart(3);
  RunFor(3s);
  EXPECT_TRUE(map_.disks[2].is_up);
  EXPECT_EQ(map_.disks[3].mode, DiskMode::kRemoved);
}

TEST_F(MembershipControllerTest, RestoredMapRemovesNoDiskBeforeTheAttachment) {
  DetachGroup(map_.groups[0]);
  map_.disks[3].mode = DiskMode::kDraining;
  RunFor(1s);
  EXPECT_EQ(map_.disks[3].mode, DiskMode::kDraining);
}

TEST_F(MembershipControllerTest, AdoptedDiskWithDataJoinsOnlyARestoredMap) {
  controller_.AdoptDisk(200);
  reports_.push_back({.uuid = 200, .incarnation = 1, .stored_groups = {{GroupId{0}}}});
  RunFor(1s);
  EXPECT_EQ(map_.disks.size(), 4);
  DetachGroup(map_.groups[0]);
  RunFor(1s);
  EXPECT_EQ(map_.disks.size(), 5);
}

TEST_F(MembershipControllerTest, AttachmentNeedsAHolderOrEveryMember) {
  DetachGroup(map_.groups[0]);
  silent_servers_ = {1};
  RunFor(2s);
  EXPECT_FALSE(PlanAttachment(map_, controller_, Epoch{9}, {DiskId{0}}));
  StoreGroups({2}, kMiB);
  EXPECT_FALSE(PlanAttachment(map_, controller_, Epoch{9}, {DiskId{1}}));
  EXPECT_EQ(PlanAttachment(map_, controller_, Epoch{9}, {DiskId{0}}).value().at(0).members.at(0).disk,
            DiskId{2});
}

TEST_F(MembershipControllerTest, FailedDiskIsReplacedAtOnce) {
  reports_[1].failure = "flush failed";
  RunFor(100ms);
  EXPECT_EQ(DescribeMembers(), "0 2?");
}

TEST_F(MembershipControllerTest, DrainFinishesAlthoughItsReplacementsAreDrainedToo) {
  for (const uint64_t index : {4, 5})
    reports_.push_back(
        {.uuid = 100 + index, .incarnation = 1, .capacity_bytes = kGiB, .free_bytes = kGiB - index});
  for (const uint32_t index : {0, 2, 3}) {
    RunFor(200ms);
    DiskInfo disk = map_.disks[index];
    disk.mode = DiskMode::kDraining;
    map_.CommitChanges({.disks = {disk}});
  }
  RunFor(200ms);
  FinishBackfill(4);
  EXPECT_EQ(DescribeMembers(), "1 4");
}

TEST_F(MembershipControllerTest, DrainWaitsForADiskWithSpace) {
  reports_[2].free_bytes = reports_[3].free_bytes = kMiB;
  StoreGroups({0, 1}, 100 * kMiB);
  DiskInfo disk = map_.disks[0];
  disk.mode = DiskMode::kDraining;
  map_.CommitChanges({.disks = {disk}});
  RunFor(1s);
  EXPECT_EQ(DescribeMembers(), "0 1");
  reports_[3].free_bytes = kGiB;
  RunFor(1s);
  EXPECT_EQ(DescribeMembers(), "0 1 3?");
}

TEST_F(MembershipControllerTest, ReplacementIsOnAnAllowedServerIfOneIsUp) {
  map_.groups[0].allowed_servers = {ServerId{0}, ServerId{1}, ServerId{3}};
  silent_servers_ = {0};
  RunFor(2s);
  EXPECT_EQ(DescribeMembers(), "1 3?");
  silent_servers_ = {0, 3};
  RunFor(2s);
  EXPECT_EQ(DescribeMembers(), "1 2?");
}

TEST_F(MembershipControllerTest, GroupReturnsToAnAllowedServer) {
  map_.groups[0].allowed_servers = {ServerId{0}, ServerId{1}, ServerId{3}};
  silent_servers_ = {0, 3};
  RunFor(2s);
  FinishBackfill(2);
  EXPECT_EQ(DescribeMembers(), "1 2");
  silent_servers_ = {0};
  RunFor(1s);
  FinishBackfill(3);
  EXPECT_EQ(DescribeMembers(), "1 3");
}

TEST_F(MembershipControllerTest, GroupDoesNotReturnToTheRemainderOfDrainedServers) {
  map_.groups[0].allowed_servers = {ServerId{2}, ServerId{3}};
  DiskInfo drained = map_.disks[3];
  drained.mode = DiskMode::kDraining;
  map_.CommitChanges({.disks = {drained}});
  RunFor(2s);
  EXPECT_EQ(DescribeMembers(), "0 1");
}

TEST_F(MembershipControllerTest, ReplacementDoesNotPreferTheRemainderOfDrainedServers) {
  map_.groups[0].allowed_servers = {ServerId{0}, ServerId{3}};
  DiskInfo drained = map_.disks[0];
  drained.mode = DiskMode::kDraining;
  map_.CommitChanges({.disks = {drained}});
  RunFor(2s);
  EXPECT_EQ(DescribeMembers(), "0 1 2?");  // Disk 2 has more free space than disk 3.
}

TEST_F(MembershipControllerTest, MoveOffAFullDiskIsCancelledIfNoDiskHasSpace) {
  StoreGroups({0, 1}, 100 * kMiB);
  reports_[0].full_members = {{GroupId{0}, DiskId{1}}};
  RunFor(2s);
  EXPECT_EQ(DescribeMembers(), "0 1 2?");
  reports_[2].free_bytes = reports_[3].free_bytes = kMiB;
  RunFor(2s);
  EXPECT_EQ(DescribeMembers(), "0 1");
  EXPECT_TRUE(IsMovable(map_, map_.groups[0]));
}

TEST_F(MembershipControllerTest, FullSurvivorEndsTheDeferralAndIsReplaced) {
  StoreGroups({0, 1}, 100 * kMiB);
  silent_servers_ = {1};
  RunFor(3s);
  EXPECT_THAT(map_.groups[0].deferred_disks, testing::ElementsAre(DiskId{2}));
  reports_[0].full_members = {{GroupId{0}, DiskId{0}}};
  RunFor(300ms);
  EXPECT_THAT(map_.groups[0].deferred_disks, testing::IsEmpty());
  FinishBackfill(2);
  EXPECT_EQ(DescribeMembers(), "0 2 3?");
}

// OTHER6, expected to fail.
TEST_F(MembershipControllerTest, KnownIssueReplacementLeavesTheAllowedServers) {
  map_.groups[0].allowed_servers = {ServerId{0}, ServerId{1}};
  silent_servers_ = {0};
  RunFor(2s);
  const bool has_other_server =
      map_.groups[0].FindMember(DiskId{2}) != nullptr || map_.groups[0].FindMember(DiskId{3}) != nullptr;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_other_server), "has_other_server");
}

// A disk that only an earlier release has served names no file system.
TEST_F(MembershipControllerTest, ForeignDiskOfAnEarlierReleaseStaysOutOfARestoredMap) {
  DetachGroup(map_.groups[0]);
  reports_.push_back({.uuid = 200, .incarnation = 1, .stored_groups = {{GroupId{0}}}});
  RunFor(1s);
  EXPECT_EQ(map_.disks.size(), 4);
}

TEST_F(MembershipControllerTest, DrainOfTheTargetCancelsAMove) {
  GroupInfo group = map_.groups[0];
  StartMove(group, DiskId{0}, map_.disks[2]);
  DiskInfo target = map_.disks[2];
  target.mode = DiskMode::kDraining;
  map_.CommitChanges({.disks = {target}, .groups = {group}});
  RunFor(1s);
  EXPECT_EQ(DescribeMembers(), "0 1");
  EXPECT_TRUE(IsMovable(map_, map_.groups[0]));
}

TEST_F(MembershipControllerTest, TwoCopiesInOneDomainDoNotReplaceAnOfflineCopy) {
  DiskInfo target = map_.disks[2];
  target.failure_domain = map_.disks[0].failure_domain;
  GroupInfo group = map_.groups[0];
  StartMove(group, DiskId{0}, target);
  map_.CommitChanges({.disks = {target}, .groups = {group}});
  silent_servers_ = {1};
  RunFor(2s);
  FinishBackfill(2);
  ASSERT_EQ(DescribeMembers(), "0 2 3?");
  EXPECT_THAT(ListHolders(map_.groups[0]), testing::Contains(DiskId{1}));
  Restart(1);
  RunFor(300ms);
  EXPECT_EQ(DescribeMembers(), "0 2 1?");
}

TEST_F(MembershipControllerTest, LargeClusterSpreadsARepairAndFindsItsFewDisksWithSpace) {
  for (uint64_t index = 4; index < 400; ++index)
    reports_.push_back({.uuid = 100 + index, .incarnation = 1, .capacity_bytes = kGiB, .free_bytes = kGiB});
  RunFor(200ms);
  const auto fail_disk = [&](uint32_t disk) {
    ClusterMapUpdate changes;
    const auto first_group = static_cast<uint32_t>(map_.groups.size());
    for (uint32_t index = 0; index < 100; ++index)
      changes.groups.push_back(
          map_.BuildGroup(GroupId{first_group + index}, DiskId{10 + index}, DiskId{disk}));
    map_.CommitChanges(changes);
    silent_servers_.insert(disk);
    RunFor(1600ms);
    std::set<DiskId> targets;
    for (const GroupInfo& group : std::span(map_.groups).subspan(first_group))
      targets.insert(group.members.at(1).disk);
    return targets;
  };
  EXPECT_EQ(fail_disk(2).size(), 100);
  for (uint32_t index = 0; index < 398; ++index) reports_[index].free_bytes = kMiB;
  EXPECT_EQ(fail_disk(3), (std::set{DiskId{398}, DiskId{399}}));
}

TEST_F(MembershipControllerTest, FailoverOfManyGroupsTakesBoundedSteps) {
  constexpr uint32_t kGroupCount = 10'000;
  ClusterMapUpdate additions;
  for (uint32_t id = 1; id < kGroupCount; ++id)
    additions.groups.push_back(map_.BuildGroup(GroupId{id}, DiskId{0}, DiskId{1}));
  map_.CommitChanges(additions);
  const auto count_groups_of = [&](uint32_t disk) {
    return std::ranges::count_if(
        map_.groups, [&](const GroupInfo& group) { return group.FindMember(DiskId{disk}) != nullptr; });
  };
  silent_servers_.insert(0);
  while (map_.disks[0].is_up) RunFor(50ms);
  EXPECT_EQ(count_groups_of(0), kGroupCount - 1024);
  RunFor(450ms);
  EXPECT_EQ(count_groups_of(0), 0);

  // An old image is known only in the step of its registration.
  reports_[1].has_lost_records = true;
  Restart(1);
  RunFor(50ms);
  EXPECT_TRUE(std::ranges::all_of(map_.groups, [](const GroupInfo& group) {
    return std::ranges::count(group.incomplete_disks, DiskId{1}) == 1;
  }));
}

}  // namespace
}  // namespace fairfs
