#include "admin/health.h"

#include <gmock/gmock.h>

#include "admin/drives.h"
#include "common/shard_assignment.h"

namespace fairfs {
namespace {

using testing::HasSubstr;

// Three servers with one empty disk each, and group 0 on disks 0 and 1.
class HealthTest : public testing::Test {
 protected:
  HealthTest() {
    for (uint32_t index = 0; index < 3; ++index) {
      config_.storage_servers.emplace_back().disks.push_back({.path = "/dev/first"});
      status_.map.disks.push_back({.id = DiskId{index},
                                   .server = ServerId{index},
                                   .failure_domain = fmt::format("rack{}", index),
                                   .capacity_bytes = kGiB,
                                   .incarnation = index + 1,
                                   .is_up = true});
      status_.disks.push_back({.disk = DiskId{index}, .free_bytes = kGiB, .heartbeat_age = 0s});
      shards_.push_back({ServerId{index}, "", ShardStatistics{.slots = {{.incarnation = index + 1}}}});
    }
    status_.map.groups.push_back(status_.map.BuildGroup(GroupId{0}, DiskId{0}, DiskId{1}));
  }

  std::string DescribeField(const char* field) const {
    return FormatJson(DescribeHealth(config_, status_, shards_)[field]);
  }

  ClusterConfig config_;
  ClusterStatus status_;
  std::vector<ShardObservation> shards_;
};

TEST_F(HealthTest, ConfiguredDiskThatIsNotOpenIsAProblem) {
  EXPECT_EQ(DescribeField("health"), R"("healthy")");
  config_.storage_servers[2].disks.push_back({.path = "/dev/second"});
  EXPECT_EQ(DescribeField("health"), R"("degraded")");
  EXPECT_THAT(DescribeField("problems"), HasSubstr("/dev/second on storage server 2 is offline"));
}

TEST_F(HealthTest, PartitionsAreListedAsTheirDriveAndNotAsItsReplacement) {
  const auto add_partition = [&](uint32_t partition_index, bool is_up) {
    DiskInfo disk = status_.map.disks[2];
    disk.id = DiskId{static_cast<uint32_t>(status_.disks.size())};
    disk.slot = MakeSlot(0, partition_index);
    disk.is_up = is_up;
    disk.incarnation = 100 + disk.id.value;
    status_.map.disks.push_back(disk);
    status_.disks.push_back({.disk = disk.id, .free_bytes = kMiB, .heartbeat_age = 0s});
  };
  status_.map.disks[2].is_up = false;
  add_partition(1, /*is_up=*/false);
  add_partition(1, /*is_up=*/true);
  add_partition(0, /*is_up=*/true);
  Json health = DescribeHealth(config_, status_, shards_);
  ASSERT_EQ(health["disks"].size(), 4);
  EXPECT_EQ(FormatJson(health["disks"][2]["partition_ids"]), "[2,3]");
  EXPECT_EQ(FormatJson(health["disks"][3]["partition_ids"]), "[5,4]");
  EXPECT_EQ(health["disks"][3]["capacity_bytes"], 2 * kGiB);
  EXPECT_EQ(health["disks"][3]["free_bytes"], 2 * kMiB);
  EXPECT_EQ(health["pools"][0]["disk_count"], 4);
  EXPECT_EQ(health["pools"][0]["up_disk_count"], 3);

  status_.map.disks[4].is_up = false;
  EXPECT_EQ(DescribeHealth(config_, status_, shards_)["disks"][3]["is_up"], false);

  // Only the first partition has been formatted again, and the drive is down.
  status_.map.disks[5].mode = DiskMode::kRemoved;
  status_.map.disks[5].is_up = false;
  add_partition(0, /*is_up=*/false);
  EXPECT_EQ(FormatJson(DescribeHealth(config_, status_, shards_)["disks"].back()["partition_ids"]), "[6,4]");
}

TEST_F(HealthTest, PartitionsOfOneOpeningStayTogetherInEveryState) {
  // Disks 2 and 3 are the failed drive, and 4 and 5 its replacement.
  for (uint32_t id = 3; id < 6; ++id) {
    DiskInfo disk = status_.map.disks[2];
    disk.id = DiskId{id};
    disk.slot = MakeSlot(0, id % 2);
    disk.incarnation += id / 4;
    status_.map.disks.push_back(disk);
  }
  for (uint32_t states = 0; states < 256; ++states) {
    for (uint32_t index = 0; index < 4; ++index) {
      DiskInfo& disk = status_.map.disks[2 + index];
      disk.is_up = (states >> 2 * index & 1) != 0;
      disk.mode = (states >> 2 * index & 2) != 0 ? DiskMode::kRemoved : DiskMode::kActive;
    }
    const std::vector<std::vector<DiskId>> expected{
        {DiskId{0}}, {DiskId{1}}, {DiskId{2}, DiskId{3}}, {DiskId{4}, DiskId{5}}};
    ASSERT_EQ(ListDrives(status_.map), expected) << "states " << states;
  }
}

TEST_F(HealthTest, CopiesInOneFailureDomainAreOneCopy) {
  status_.map.disks[1].failure_domain = "rack0";
  EXPECT_EQ(DescribeField("health"), R"("degraded")");
}

TEST_F(HealthTest, WaitingGroupNamesTheDiskAndTheCommand) {
  status_.map.disks[0].incarnation = 10;
  status_.map.disks[1].is_up = false;
  EXPECT_EQ(DescribeField("health"), R"("unavailable")");
  EXPECT_THAT(DescribeField("problems"), testing::AllOf(HasSubstr("groups (0)"), HasSubstr("disk 1;"),
                                                        HasSubstr("`fairfs disk accept-loss`")));
  status_.map.disks[0].is_up = false;
  EXPECT_THAT(DescribeField("problems"), HasSubstr("`fairfs disk accept-loss 0`"));
}

TEST_F(HealthTest, WarnsOfASlowDisk) {
  status_.map.disks[1].is_slow = true;
  EXPECT_THAT(DescribeField("warnings"), AllOf(HasSubstr("disk 1 "), HasSubstr("much slower")));
  EXPECT_EQ(DescribeField("problems"), "[]");
}

TEST_F(HealthTest, WarnsIfOneMoreFailureWouldStopWritesOrRepair) {
  EXPECT_EQ(DescribeField("warnings"), "[]");
  for (DiskHealth& disk : status_.disks) disk.free_bytes = kGiB / 4;
  EXPECT_THAT(DescribeField("warnings"), HasSubstr("lack the space"));
  status_.map.disks[2].mode = DiskMode::kRemoved;
  EXPECT_THAT(DescribeField("warnings"), HasSubstr("two failure domains"));
}

}  // namespace
}  // namespace fairfs
