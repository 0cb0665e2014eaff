#include "replication/slow_disk_detector.h"

#include <gmock/gmock.h>

namespace fairfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SlowDiskDetectorTest : public testing::Test {
 protected:
  void AddDisks(size_t count, uint64_t capacity_bytes, float bytes_per_s, Duration seek_time) {
    for (; count > 0; --count) {
      map_.disks.push_back({.id = DiskId{static_cast<uint32_t>(reports_.size())},
                            .capacity_bytes = capacity_bytes,
                            .is_up = true});
      reports_.push_back({.load = {.streaming_bytes_per_s = bytes_per_s}, .seek_time = seek_time});
    }
  }

  std::vector<uint32_t> ListSlowDisksAfter(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 50ms) {
      ClusterMapUpdate update;
      detector_.PlanChanges(
          map_, [&](const DiskInfo& disk) { return &reports_[disk.id.value]; }, now_, update);
      map_.CommitChanges(std::move(update));
    }
    std::vector<uint32_t> slow_disks;
    for (const DiskInfo& disk : map_.disks) {
      if (disk.is_slow) slow_disks.push_back(disk.id.value);
    }
    return slow_disks;
  }

  ClusterMap map_;
  std::vector<DiskReport> reports_;
  SlowDiskDetector detector_;
  TimePoint now_ = TimePoint() + 1h;
};

TEST_F(SlowDiskDetectorTest, FindsSlowTransfersSlowSeeksAndStalls) {
  AddDisks(8, kGiB, 128e6, 5ms);
  reports_[1].load.streaming_bytes_per_s = 40e6;
  reports_[2].seek_time = 15ms;
  reports_[3].stall_time = 2s;
  reports_[4].load.streaming_bytes_per_s = 64e6;  // The inner tracks of a healthy disk.
  EXPECT_THAT(ListSlowDisksAfter(1s), ElementsAre(1, 2, 3));
}

TEST_F(SlowDiskDetectorTest, IgnoresBriefDipsAndRecoversWithHysteresis) {
  AddDisks(4, kGiB, 128e6, 5ms);
  reports_[0].seek_time = 30ms;
  EXPECT_THAT(ListSlowDisksAfter(300ms), IsEmpty());
  reports_[0].seek_time = 5ms;
  EXPECT_THAT(ListSlowDisksAfter(1s), IsEmpty());
  reports_[0].seek_time = 30ms;
  EXPECT_THAT(ListSlowDisksAfter(1s), ElementsAre(0));
  reports_[0].seek_time = 11ms;
  EXPECT_THAT(ListSlowDisksAfter(60s), ElementsAre(0));
  reports_[0].seek_time = 6ms;
  EXPECT_THAT(ListSlowDisksAfter(6s), IsEmpty());
}

TEST_F(SlowDiskDetectorTest, ComparesOnlyDisksOfOneKindWithKnownCosts) {
  AddDisks(6, kGiB, 3e9, 100us);
  AddDisks(3, 10 * kGiB, 128e6, 5ms);
  AddDisks(5, 10 * kGiB, 0, 0ms);
  reports_[0].load.streaming_bytes_per_s = 600e6;  // Flash behind a busy CPU.
  EXPECT_THAT(ListSlowDisksAfter(10s), IsEmpty());
}

}  // namespace
}  // namespace fairfs
