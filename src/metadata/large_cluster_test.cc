// Placement on clusters whose files begin with short segments.
#include "metadata/test_cluster.h"

namespace fairfs {
namespace {

constexpr uint32_t kServerCount = 64;

class LargeClusterTest : public testing::Test {
 protected:
  void StartCluster(uint32_t disks_per_server, uint32_t flash_per_server = 0, uint64_t flash_bytes = kTiB) {
    cluster.emplace(/*server_count=*/1, /*seed=*/1,
                    FakeStorage::Shape{kServerCount, disks_per_server, flash_per_server, flash_bytes});
    client.emplace(*cluster);
    cluster->executor.RunFor(2s);
  }

  // Returns the layouts of a new file, and adds its bytes to those of their groups.
  std::vector<SegmentLayout> AllocateFile(uint64_t size, uint32_t writer_count = 1) {
    const std::string path = std::to_string(++file_count);
    OpenReply open;
    for (uint32_t writer = 0; writer < writer_count; ++writer) open = client->OpenForWriting(path).value();
    const SegmentSize segment_size = open.file.segment_size;
    const FileView view = client->Allocate(open, 0, GetSegmentIndex(size - 1, segment_size) + 1).value();
    for (const SegmentLayout& layout : view.segments) {
      const ByteRange range = GetSegmentRange(layout.index, segment_size);
      for (const auto& [group, share] : ComputeGroupShares(layout))
        group_bytes[group] += share * static_cast<double>(std::min(range.end, size) - range.begin);
    }
    return view.segments;
  }

  // Returns each disk's bytes, by partner.
  std::map<DiskId, std::map<DiskId, double>> SumDiskBytes() {
    cluster->executor.RunFor(1s);
    std::map<DiskId, std::map<DiskId, double>> disk_bytes;
    for (const auto& [group, byte_count] : group_bytes) {
      const std::vector<GroupMember>& members = cluster->storage->map.groups.at(group.value).members;
      disk_bytes[members[0].disk][members[1].disk] += byte_count;
      disk_bytes[members[1].disk][members[0].disk] += byte_count;
    }
    return disk_bytes;
  }

  void ExpectEvenDisks(size_t disk_count, double max_ratio, size_t min_partner_count) {
    std::vector<double> totals;
    for (const auto& [disk, partner_bytes] : SumDiskBytes()) {
      double& total = totals.emplace_back();
      double max_bytes = 0;
      for (const auto& [partner, byte_count] : partner_bytes) {
        total += byte_count;
        max_bytes = std::max(max_bytes, byte_count);
      }
      ASSERT_GE(partner_bytes.size(), min_partner_count) << disk.value;
      // The largest part bounds the time of a repair.
      ASSERT_LE(max_bytes, 2.5 * total / static_cast<double>(min_partner_count)) << disk.value;
    }
    EXPECT_EQ(totals.size(), disk_count);
    EXPECT_LE(std::ranges::max(totals), max_ratio * std::ranges::min(totals));
  }

  std::optional<TestCluster> cluster;
  std::optional<TestClient> client;
  uint32_t file_count = 0;
  std::map<GroupId, double> group_bytes;
};

TEST_F(LargeClusterTest, FileWidensWithItsSize) {
  StartCluster(/*disks_per_server=*/24);
  std::vector<size_t> widths;
  for (const SegmentLayout& layout : AllocateFile(100 * kGiB)) widths.push_back(layout.targets.size());
  EXPECT_EQ(widths, (std::vector<size_t>{1, 8, 64, 256, 768, 768}));
}

TEST_F(LargeClusterTest, SharedFileUsesAllPairsAfterItsFirstSegment) {
  StartCluster(/*disks_per_server=*/3);
  for (const SegmentLayout& layout : AllocateFile(4 * kGiB, /*writer_count=*/12))
    EXPECT_EQ(layout.targets.size(), layout.index == 0 ? 1 : 96);
}

TEST_F(LargeClusterTest, FilesOfMixedSizesFillDisksEvenlyWithManyPartners) {
  StartCluster(/*disks_per_server=*/3);
  for (uint64_t index = 0; index < 8000; ++index) {
    AllocateFile(static_cast<uint64_t>(kMiB * std::exp2(static_cast<double>(MixBits(index) % 1000) / 100)));
    cluster->executor.RunFor(2ms);
  }
  ExpectEvenDisks(/*disk_count=*/192, /*max_ratio=*/1.15, /*min_partner_count=*/31);
}

TEST_F(LargeClusterTest, FewFilesFillDisksEvenlyAcrossMatchings) {
  StartCluster(/*disks_per_server=*/3);
  for (int index = 0; index < 300; ++index) AllocateFile(kGiB);
  ExpectEvenDisks(/*disk_count=*/192, /*max_ratio=*/1.04, /*min_partner_count=*/3);
}

TEST_F(LargeClusterTest, BurstOfFilesCreatesFewGroups) {
  StartCluster(/*disks_per_server=*/3);
  for (int index = 0; index < 960; ++index) AllocateFile(64 * kMiB);
  ExpectEvenDisks(/*disk_count=*/192, /*max_ratio=*/1.03, /*min_partner_count=*/1);
  EXPECT_EQ(cluster->storage->map.groups.size(), 96);
}

TEST_F(LargeClusterTest, NewFilesFillFlashDrivesEvenly) {
  StartCluster(/*disks_per_server=*/3, /*flash_per_server=*/2);
  for (int index = 0; index < 200; ++index) AllocateFile(kGiB);
  ExpectEvenDisks(/*disk_count=*/128, /*max_ratio=*/1.1, /*min_partner_count=*/1);
  for (const auto& [disk, partner_bytes] : SumDiskBytes())
    EXPECT_TRUE(cluster->storage->map.disks[disk.value].is_flash);
}

TEST_F(LargeClusterTest, CheckpointOnSmallFlashHasSegmentsForManyWorkers) {
  StartCluster(/*disks_per_server=*/24, /*flash_per_server=*/4, /*flash_bytes=*/kGiB);
  EXPECT_EQ(AllocateFile(32000 * kMiB, /*writer_count=*/63).size(), 19);
  ExpectEvenDisks(/*disk_count=*/256, /*max_ratio=*/1.1, /*min_partner_count=*/1);
}

TEST_F(LargeClusterTest, SilentServerGetsNoNewSegments) {
  StartCluster(/*disks_per_server=*/3);
  AllocateFile(kGiB);
  cluster->storage->silent_server_count = 1;
  cluster->executor.RunFor(3s);
  group_bytes.clear();
  for (int index = 0; index < 20; ++index) AllocateFile(kGiB);
  const auto disk_bytes = SumDiskBytes();
  EXPECT_GE(disk_bytes.size(), 186);
  for (const auto& [disk, partner_bytes] : disk_bytes)
    EXPECT_NE(cluster->storage->map.disks[disk.value].server, ServerId{0});
}

}  // namespace
}  // namespace fairfs
