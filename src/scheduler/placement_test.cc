#include "scheduler/placement.h"

#include <map>
#include <random>
#include <set>

#include "common/test_support.h"
#include "scheduler/load_planner.h"

namespace fairfs {
namespace {

class PlacementTest : public testing::Test {
 protected:
  void BuildCluster(uint32_t server_count, uint32_t slot_count = 1, uint32_t servers_per_rack = 1) {
    map_ = {};
    for (uint32_t index = 0; index < server_count * slot_count; ++index) {
      // Disks register in any order.
      const uint32_t server = server_count - 1 - index / slot_count;
      map_.disks.push_back({.id = {index},
                            .server = {server},
                            .slot = index % slot_count,
                            .failure_domain = fmt::format("rack-{}", server / servers_per_rack),
                            .is_up = true});
    }
    statuses_.assign(map_.disks.size(), {.free_bytes = kTiB});
  }

  // Returns the fraction of the segment that each disk stores, and checks the pairs.
  std::vector<double> PlaceAndSum(const PlacementRequest& request) {
    const Result<std::vector<WeightedPair>> pairs = PlaceSegment(map_, statuses_, request);
    EXPECT_OK(pairs);
    std::vector<double> fractions(map_.disks.size());
    std::set<std::pair<DiskId, DiskId>> distinct_pairs;
    double total_weight = 0;
    for (const WeightedPair& pair : pairs.value_or(std::vector<WeightedPair>())) {
      EXPECT_NE(map_.disks[pair.primary.value].failure_domain,
                map_.disks[pair.secondary.value].failure_domain);
      EXPECT_TRUE(distinct_pairs.insert(std::minmax(pair.primary, pair.secondary)).second);
      EXPECT_GT(pair.weight, 0);
      groups_.emplace(pair.primary, pair.secondary);
      fractions[pair.primary.value] += pair.weight;
      fractions[pair.secondary.value] += pair.weight;
      total_weight += pair.weight;
    }
    for (double& fraction : fractions) fraction /= total_weight;
    pair_count_ = distinct_pairs.size();
    return fractions;
  }

  // Places a segment of a backlogged wide writer that fills the time which `statuses_` leaves.
  std::vector<double> PlaceUnderLoad() {
    const JobId job = MakeJobId("wide");
    for (PlacementDisk& status : statuses_) {
      float fraction = 1;
      for (const JobLoad& load : status.load.jobs) fraction -= load.read_fraction + load.write_fraction;
      status.load.jobs.push_back({.job = job,
                                  .weight = 8,
                                  .cost_per_s = 64e6F * fraction,
                                  .write_fraction = fraction,
                                  .backlog_fraction = 1});
    }
    LoadPlanner planner;
    planner.RecordAllocation(job, {}, TimePoint());
    return PlaceAndSum(
        {.segment_index = 1, .disk_preferences = planner.GetPreferences(map_, statuses_, TimePoint())});
  }

  ClusterMap map_;
  std::vector<PlacementDisk> statuses_;
  std::set<std::pair<DiskId, DiskId>> groups_;
  size_t pair_count_ = 0;
};

TEST_F(PlacementTest, EachFlashDriveIsThePrimaryOfHalfOfItsWrites) {
  for (const uint32_t server_count : {3, 4}) {
    BuildCluster(server_count);
    for (DiskInfo& disk : map_.disks) disk.is_flash = true;
    std::map<DiskId, uint32_t> primary_weights;
    std::map<DiskId, uint32_t> secondary_weights;
    const std::vector<WeightedPair> pairs = PlaceSegment(map_, statuses_, {.segment_index = 1}).value();
    for (const WeightedPair& pair : pairs) {
      primary_weights[pair.primary] += pair.weight;
      secondary_weights[pair.secondary] += pair.weight;
    }
    EXPECT_EQ(primary_weights.size(), server_count);
    EXPECT_EQ(primary_weights, secondary_weights);
    EXPECT_EQ(PlaceSegment(map_, statuses_, {.segment_index = 0})->size(), 1);
  }
}

TEST_F(PlacementTest, EqualDisksFormPerfectMatchingsFromBoundedGroups) {
  for (const auto [server_count, slot_count, servers_per_rack] :
       {std::array{64U, 1U, 1U}, {4U, 24U, 1U}, {64U, 6U, 16U}, {2U, 1U, 1U}}) {
    BuildCluster(server_count, slot_count, servers_per_rack);
    groups_.clear();
    for (uint64_t seed = 0; seed < 100; ++seed) {
      for (const double fraction : PlaceAndSum({.segment_index = 1, .file_seed = seed})) {
        ASSERT_DOUBLE_EQ(fraction, 2.0 / map_.disks.size());
      }
      ASSERT_EQ(pair_count_, map_.disks.size() / 2);
    }
    EXPECT_LE(groups_.size(), map_.disks.size() * 31 / 2);
  }
}

TEST_F(PlacementTest, SegmentsOfOneFileGiveEachDiskEachPartnerInTurn) {
  BuildCluster(64);
  for (uint64_t index = 1; index < 16; ++index) PlaceAndSum({.segment_index = index, .file_seed = 5});
  EXPECT_EQ(groups_.size(), 64 / 2);
  for (uint64_t index = 16; index < uint64_t{31} * 16; ++index)
    PlaceAndSum({.segment_index = index, .file_seed = 5});
  EXPECT_EQ(groups_.size(), 64 * 31 / 2);
}

TEST_F(PlacementTest, MatchingsOfEqualDisksFormOneBipartiteGraph) {
  for (const uint32_t server_count : {8, 14, 64}) {
    BuildCluster(server_count);
    groups_.clear();
    for (uint64_t seed = 0; seed < 100; ++seed) PlaceAndSum({.segment_index = 1, .file_seed = seed});
    for (const auto& [primary, secondary] : groups_) EXPECT_NE(primary.value % 2, secondary.value % 2);
  }
}

TEST_F(PlacementTest, AvoidsDisksWithAnOverdueReportOrAnExcessBacklogOfTheSameJob) {
  BuildCluster(16);
  const JobId job = MakeJobId("wide");
  const std::vector<double> preferences(16, 1);
  for (PlacementDisk& status : statuses_) status.load.jobs = {{.job = job, .write_backlog_s = 1}};
  const PlacementRequest request{.segment_index = 1, .disk_preferences = preferences, .job = job};
  EXPECT_EQ(PlaceAndSum(request), std::vector(16, 2.0 / 16));

  statuses_[3].load.jobs[0].write_backlog_s = 6;
  statuses_[4].is_report_overdue = true;
  std::vector expected(16, 2.0 / 14);
  expected[3] = expected[4] = 0;
  EXPECT_EQ(PlaceAndSum(request), expected);
  EXPECT_GT(PlaceAndSum({.segment_index = 1, .disk_preferences = preferences})[3], 0);

  for (PlacementDisk& status : statuses_) status.is_report_overdue = true;
  EXPECT_EQ(PlaceAndSum(request), std::vector(16, 2.0 / 16));
}

TEST_F(PlacementTest, SegmentsGrowFasterThanTheClusterAbove512Disks) {
  BuildCluster(64);
  EXPECT_EQ(ChooseSegmentSize(map_, {}).GetFullLength(), 512 * kMiB);
  BuildCluster(64, 24);
  EXPECT_EQ(ChooseSegmentSize(map_, {}).GetFullLength(), 64 * kGiB);
  EXPECT_EQ(ChooseSegmentSize(map_, {.stripe_count = 4}).GetFullLength(), 64 * kMiB);
}

TEST_F(PlacementTest, SmallFlashPoolOfALargeClusterShortensSegments) {
  constexpr PoolId kFlashPool{1};
  const auto build_flash_cluster = [&](uint32_t server_count, uint32_t slot_count, uint64_t flash_bytes) {
    BuildCluster(server_count, slot_count);
    map_.pools = {{.id = PoolId{0}}, {.id = kFlashPool, .is_flash = true}};
    for (DiskInfo& disk : map_.disks) {
      disk.is_flash = disk.slot < 4;
      disk.pool = disk.is_flash ? kFlashPool : PoolId{0};
      disk.capacity_bytes = disk.is_flash ? flash_bytes : kGiB;
    }
  };
  for (const auto& [flash_bytes, expected_length] :
       std::map<uint64_t, uint64_t>{{kGiB, 2 * kGiB}, {40 * kGiB, 8 * kGiB}, {900 * kGiB, 64 * kGiB}}) {
    build_flash_cluster(64, 28, flash_bytes);
    EXPECT_EQ(ChooseSegmentSize(map_, {}).GetFullLength(), expected_length);
    EXPECT_EQ(ChooseSegmentSize(map_, {}, {.write_pool = PoolId{0}}).GetFullLength(), 64 * kGiB);
    EXPECT_EQ(ChooseSegmentSize(map_, {.stripe_count = 4}).GetFullLength(), 64 * kMiB);
  }
  build_flash_cluster(16, 8, 64 * kMiB);
  EXPECT_EQ(ChooseSegmentSize(map_, {}).bits, kGiB);
}

TEST_F(PlacementTest, ThreeServersFormACycle) {
  BuildCluster(16);
  const std::vector<double> fractions =
      PlaceAndSum({.policy = {.servers = {{0}, {1}, {9}}}, .segment_index = 1});
  EXPECT_EQ(pair_count_, 3);
  for (const size_t disk : {15, 14, 6}) EXPECT_DOUBLE_EQ(fractions[disk], 2.0 / 3);
}

TEST_F(PlacementTest, SkipsDeadDrainingAndFullDisksWithFewestNewGroups) {
  BuildCluster(32);
  for (uint64_t seed = 0; seed < 200; ++seed) PlaceAndSum({.segment_index = 1, .file_seed = seed});
  const size_t group_count = groups_.size();
  map_.disks[1].is_up = false;
  map_.disks[9].mode = DiskMode::kDraining;
  statuses_[10].free_bytes = 0;
  const std::vector<double> fractions = PlaceAndSum({.segment_index = 1});
  for (size_t disk = 0; disk < fractions.size(); ++disk) {
    EXPECT_NEAR(fractions[disk], disk == 1 || disk == 9 || disk == 10 ? 0 : 2.0 / 29, 1e-9) << disk;
  }
  // The halves of the block now differ in size, so equal loads need one pair inside the larger half.
  EXPECT_EQ(groups_.size(), group_count + 1);
}

TEST_F(PlacementTest, ErrorsNameTheCause) {
  BuildCluster(4, 1, 2);
  EXPECT_ERROR(PlaceSegment(map_, statuses_, {.policy = {.servers = {{0}, {1}}}}),
               ErrorCode::kInvalidArgument);
  EXPECT_ERROR(PlaceSegment(map_, statuses_, {.policy = {.servers = {{0}, {99}}}}),
               ErrorCode::kInvalidArgument);
  statuses_[0].free_bytes = statuses_[1].free_bytes = 0;
  EXPECT_ERROR(PlaceSegment(map_, statuses_, {}), ErrorCode::kNoSpace);
  map_.disks[0].is_up = map_.disks[1].is_up = false;
  EXPECT_ERROR(PlaceSegment(map_, statuses_, {}), ErrorCode::kUnavailable);
  EXPECT_ERROR(PlaceSegment(ClusterMap(), {}, {}), ErrorCode::kUnavailable);
}

TEST_F(PlacementTest, FirstSegmentsSpreadEvenly) {
  BuildCluster(16);
  std::vector<double> counts(16);
  for (uint64_t seed = 0; seed < 256; ++seed) {
    const std::vector<double> fractions = PlaceAndSum({.file_seed = seed});
    ASSERT_EQ(pair_count_, 1);
    for (size_t disk = 0; disk < counts.size(); ++disk) counts[disk] += fractions[disk];
  }
  for (const double count : counts) EXPECT_NEAR(count, 32, 4);
}

TEST_F(PlacementTest, UnevenDisksFillUpTogether) {
  BuildCluster(12);
  for (size_t disk = 0; disk < 12; ++disk) statuses_[disk].free_bytes = (disk < 4 ? 50 : 100) * kGiB;
  uint64_t written_bytes = 0;
  for (uint64_t seed = 0; std::ranges::none_of(statuses_, &PlacementDisk::IsFull); ++seed) {
    const std::vector<double> fractions = PlaceAndSum({.segment_index = 1, .file_seed = seed});
    for (size_t disk = 0; disk < 12; ++disk) {
      const uint64_t free_bytes = statuses_[disk].free_bytes.value_or(0);
      statuses_[disk].free_bytes = free_bytes - std::min<uint64_t>(free_bytes, fractions[disk] * 256 * kMiB);
    }
    written_bytes += 256 * kMiB;
  }
  EXPECT_GT(2 * written_bytes, 0.98 * 1000 * kGiB);
}

TEST_F(PlacementTest, WeightsFollowTheTimeThatReadersLeave) {
  BuildCluster(32);
  for (const size_t disk : {5, 6, 7}) {
    statuses_[disk].load.jobs = {
        {.job = {1}, .cost_per_s = 8e6, .read_fraction = 0.45F, .backlog_fraction = 0.2F}};
  }
  const std::vector<double> fractions = PlaceUnderLoad();
  for (const size_t disk : {5, 6, 7}) EXPECT_NEAR(fractions[disk] / fractions[20], 0.55, 0.05);
}

TEST_F(PlacementTest, BackloggedNarrowJobKeepsItsDisks) {
  BuildCluster(32);
  for (const size_t disk : {0, 1, 2}) {
    statuses_[disk].load.jobs = {
        {.job = {1}, .cost_per_s = 20e6, .write_fraction = 0.3F, .backlog_fraction = 1}};
  }
  const std::vector<double> fractions = PlaceUnderLoad();
  for (const size_t disk : {0, 1, 2}) EXPECT_EQ(fractions[disk], 0);
}

TEST_F(PlacementTest, SlowDiskGetsLessAndNoiseChangesNothing) {
  BuildCluster(32);
  std::mt19937_64 random(1);
  for (PlacementDisk& status : statuses_) {
    status.load.streaming_bytes_per_s = std::uniform_real_distribution<float>(120e6, 140e6)(random);
    status.load.jobs = {{.job = {1},
                         .cost_per_s = 1e5,
                         .read_fraction = std::uniform_real_distribution<float>(0.05, 0.08)(random)}};
  }
  statuses_[3].load.streaming_bytes_per_s = 32e6;
  const std::vector<double> fractions = PlaceUnderLoad();
  EXPECT_NEAR(fractions[3] / fractions[20], 0.25, 0.04);
  for (size_t disk = 8; disk < fractions.size(); ++disk) EXPECT_EQ(fractions[disk], fractions[20]);
}

TEST_F(PlacementTest, IgnoresInvalidLoadReports) {
  BuildCluster(8);
  const float nan = std::numeric_limits<float>::quiet_NaN();
  statuses_[0].load = {.streaming_bytes_per_s = nan,
                       .jobs = {{.job = {1}, .cost_per_s = nan, .read_fraction = 0.5F},
                                {.job = {2}, .weight = 0, .cost_per_s = 1, .read_fraction = 0.5F}},
                       .other_fraction = nan};
  LoadPlanner planner;
  const auto preferences = planner.GetPreferences(map_, statuses_, TimePoint());
  for (const double fraction : PlaceAndSum({.segment_index = 1, .disk_preferences = preferences})) {
    EXPECT_DOUBLE_EQ(fraction, 0.25);
  }
}

TEST_F(PlacementTest, WaitsWhileTheDisksWithSpaceAreDown) {
  BuildCluster(3, 1, 1);
  for (PlacementDisk& status : statuses_) status.free_bytes = kGiB;
  statuses_[0].free_bytes = 0;
  map_.disks[1].is_up = false;
  EXPECT_ERROR(PlaceSegment(map_, statuses_, {}), ErrorCode::kUnavailable);
}

TEST_F(PlacementTest, LayoutWhoseServersAreDrainedUsesOthers) {
  BuildCluster(4, 1, 1);
  for (const DiskMode mode : {DiskMode::kDraining, DiskMode::kRemoved}) {
    map_.disks[3].mode = mode;  // Of server 0.
    EXPECT_OK(PlaceSegment(map_, statuses_, {.policy = {.servers = {{0}, {1}}}}));
  }
}

}  // namespace
}  // namespace fairfs
