#include "scheduler/move_planner.h"

#include "common/test_support.h"

namespace fairfs {
namespace {

constexpr JobId kJob = MakeJobId("ocean");

// Starts with one evenly placed segment of a job that is backlogged on every disk.
class MovePlannerTest : public testing::Test {
 protected:
  void BuildCluster(uint32_t server_count, uint32_t slot_count) {
    for (uint32_t index = 0; index < server_count * slot_count; ++index) {
      map_.disks.push_back({.id = {index},
                            .server = {index / slot_count},
                            .slot = index % slot_count,
                            .failure_domain = fmt::format("host-{}", index / slot_count),
                            .is_up = true});
    }
    statuses_.assign(map_.disks.size(),
                     {.free_bytes = kTiB, .load = {.jobs = {{.job = kJob, .backlog_fraction = 1}}}});
    preferences_.assign(map_.disks.size(), 1);
    layout_.targets = AddGroups(PlacePairs(/*segment_index=*/7));
  }

  // Like a move, the default uses another matching than the segment.
  std::vector<WeightedPair> PlacePairs(uint64_t segment_index = 1) const {
    return PairAllowedDisks(map_, statuses_,
                            {.segment_index = segment_index, .disk_preferences = preferences_})
        .value();
  }

  std::vector<StripeTarget> AddGroups(const std::vector<WeightedPair>& pairs) {
    std::vector<StripeTarget> targets;
    for (const WeightedPair& pair : pairs) {
      targets.push_back({GroupId{static_cast<uint32_t>(map_.groups.size())}, pair.weight});
      map_.groups.push_back(map_.BuildGroup(targets.back().group, pair.primary, pair.secondary));
    }
    return targets;
  }

  // Plans a move, and applies it to `layout_`.
  std::optional<MovePlan> Move(bool is_narrow = false) {
    const DesiredPlacement desired(PlacePairs());
    std::optional<MovePlan> plan =
        PlanMove({map_, statuses_, desired, ComputeGroupShares(layout_), kJob, is_narrow});
    if (plan)
      layout_.moves.push_back({.sealed_groups = plan->sealed_groups, .targets = AddGroups(plan->pairs)});
    return plan;
  }

  void ExpectDesiredShares(double max_ratio = 1.06) const {
    const DesiredPlacement desired(PlacePairs());
    std::vector<double> shares(map_.disks.size());
    for (const auto& [group, share] : ComputeGroupShares(layout_)) {
      for (const GroupMember& member : map_.groups[group.value].members) shares[member.disk.value] += share;
    }
    for (const DiskInfo& disk : map_.disks)
      EXPECT_LE(shares[disk.id.value], max_ratio * desired.GetShare(disk.id)) << disk.id.value;
  }

  ClusterMap map_;
  std::vector<PlacementDisk> statuses_;
  std::vector<double> preferences_;
  SegmentLayout layout_;
};

TEST_F(MovePlannerTest, SlowDiskOfALargeClusterCostsFewSeals) {
  BuildCluster(64, 24);
  EXPECT_FALSE(Move());
  map_.disks[100].is_slow = true;
  const std::optional<MovePlan> plan = Move();
  ASSERT_TRUE(plan);
  EXPECT_LE(plan->sealed_groups.size(), 16);
  ExpectDesiredShares();
  EXPECT_FALSE(Move());
}

TEST_F(MovePlannerTest, ThreeServersOfALargeClusterCostOneSealForEachDisk) {
  constexpr size_t kDiskCount = 72;
  BuildCluster(64, 24);
  std::fill_n(preferences_.begin(), kDiskCount, 0.01);
  EXPECT_LE(Move().value().sealed_groups.size(), kDiskCount);
  ExpectDesiredShares();
  EXPECT_FALSE(Move());
}

TEST_F(MovePlannerTest, OnlyTheGroupsOfACongestedServerAreSealedAndTheyKeepPartOfTheirShare) {
  BuildCluster(12, 2);
  for (PlacementDisk& status : statuses_) status.load = {};
  statuses_[0].link = statuses_[1].link = {.factor = 0.25};
  EXPECT_FALSE(Move());
  statuses_[0].link.congested_wait_s = statuses_[1].link.congested_wait_s = 1;
  const std::optional<MovePlan> plan = Move();
  ASSERT_TRUE(plan);
  EXPECT_TRUE(plan->is_for_severe_link);
  ASSERT_EQ(plan->sealed_groups.size(), 2);
  const std::vector<GroupMember>& members = map_.groups[plan->sealed_groups.front().value].members;
  EXPECT_EQ(plan->pairs.front().primary, members[0].disk);
  EXPECT_EQ(plan->pairs.front().secondary, members[1].disk);
  ExpectDesiredShares(/*max_ratio=*/1.2);
  EXPECT_FALSE(Move());
}

TEST_F(MovePlannerTest, TwoCongestedPartnersAreSeparated) {
  BuildCluster(12, 1);
  const DiskId first = map_.groups.front().members[0].disk;
  const DiskId second = map_.groups.front().members[1].disk;
  statuses_[first.value].link = statuses_[second.value].link = {.factor = 0.1F, .congested_wait_s = 1};
  for (const std::vector<WeightedPair>& pairs : {PlacePairs(), Move().value().pairs}) {
    for (const WeightedPair& pair : pairs)
      EXPECT_NE(std::minmax(pair.primary, pair.secondary), std::minmax(first, second));
  }
}

TEST_F(MovePlannerTest, SlowDiskIsLeftAlthoughEachPairHasADiskAboveItsShare) {
  BuildCluster(16, 24);
  map_.disks[0].is_slow = true;
  std::vector<WeightedPair> pairs = PlacePairs();
  for (size_t index = 0, count = pairs.size(); index < count; ++index) {
    pairs[index].weight *= 2;
    pairs.push_back({pairs[index].primary, pairs[(index + 1) % count].primary,
                     static_cast<uint16_t>(pairs[index].weight / 16)});
  }
  pairs.push_back({DiskId{0}, pairs.front().secondary, 256});
  layout_.targets = AddGroups(pairs);
  ASSERT_TRUE(Move());
  ExpectDesiredShares(/*max_ratio=*/1.2);
}

TEST_F(MovePlannerTest, SegmentLeavesContendedServersAndReturns) {
  BuildCluster(12, 2);
  std::fill_n(preferences_.begin(), 8, 0.2);
  ASSERT_TRUE(Move());
  ExpectDesiredShares();
  std::fill_n(preferences_.begin(), 8, 1);
  ASSERT_TRUE(Move());
  ExpectDesiredShares();
  EXPECT_FALSE(Move());
}

TEST_F(MovePlannerTest, OnlyFullAndDrainingDisksMoveAJobThatDoesNotWait) {
  BuildCluster(8, 1);
  for (PlacementDisk& status : statuses_) status.load.jobs.clear();
  preferences_[0] = 0.2;
  EXPECT_FALSE(Move());
  map_.disks[1].mode = DiskMode::kDraining;
  EXPECT_FALSE(Move().value().has_full_disk);
  statuses_[2].free_bytes = 0;
  EXPECT_TRUE(Move().value().has_full_disk);
  ExpectDesiredShares();
}

TEST_F(MovePlannerTest, OnlyALargeExcessWithALongQueueMovesAtOnce) {
  BuildCluster(8, 1);
  for (PlacementDisk& status : statuses_) status.load.jobs[0].write_backlog_s = 0.02;
  const auto get_min_age = [&](double preference, float write_backlog_s) {
    preferences_[0] = preference;
    statuses_[0].load.jobs = {
        {.job = kJob, .write_fraction = 0.5, .backlog_fraction = 1, .write_backlog_s = write_backlog_s}};
    return FindOverloads({map_, statuses_, DesiredPlacement(PlacePairs()), ComputeGroupShares(layout_), kJob})
        .at(0)
        .min_age;
  };
  EXPECT_EQ(get_min_age(0.2, 0.5), 0s);
  EXPECT_EQ(get_min_age(0.2, 0.1), 0s);
  EXPECT_GT(get_min_age(0.6, 0.5), 0s);
  EXPECT_GT(get_min_age(0.2, 0.05), get_min_age(0.6, 0.5));
}

TEST_F(MovePlannerTest, GroupWithASilentMemberIsNotSealed) {
  BuildCluster(8, 1);
  statuses_[3].is_report_overdue = true;
  EXPECT_FALSE(Move());
}

TEST_F(MovePlannerTest, NarrowSegmentKeepsItsWidth) {
  BuildCluster(16, 1);
  layout_.targets.resize(2);
  EXPECT_FALSE(Move(/*is_narrow=*/true));
  preferences_[map_.groups[0].members[1].disk.value] = 0.2;
  EXPECT_EQ(Move(/*is_narrow=*/true).value().sealed_groups, std::vector{GroupId{0}});
  EXPECT_EQ(ComputeGroupShares(layout_).size(), 2);
  EXPECT_FALSE(Move(/*is_narrow=*/true));
}

}  // namespace
}  // namespace fairfs
