#include "disk/modelled_device.h"

#include "common/test_support.h"
#include "fakes/forwarding_executor.h"
#include "fakes/memory_device.h"

namespace fairfs {
namespace {

// Fires every timer late, as a loaded machine does.
class LateExecutor final : public ForwardingExecutor {
 public:
  LateExecutor(Executor& parent, Duration lateness) : ForwardingExecutor(parent), lateness_(lateness) {}

  TimerId ScheduleAt(TimePoint time, Task task) override {
    return ForwardingExecutor::ScheduleAt(time + lateness_, std::move(task));
  }

 private:
  const Duration lateness_;
};

class ModelledDeviceTest : public testing::Test {
 protected:
  // Submits `count` accesses at once, and returns the milliseconds until the last one completes.
  double TimeAccesses(BlockDevice& device, DiskOperation operation, uint64_t first_offset, uint64_t length,
                      int count = 1, uint64_t stride = 0) {
    const TimePoint start_time = executor_.GetTime();
    const Buffer data = Buffer::CopyFrom(std::string(length, '\0'));
    int pending_count = count;
    const auto on_done = [&](auto result) { pending_count -= result.has_value(); };
    for (int index = 0; index < count; ++index) {
      if (operation == DiskOperation::kRead) device.Read(first_offset + index * stride, length, on_done);
      if (operation == DiskOperation::kWrite) device.Write(first_offset + index * stride, data, on_done);
      if (operation == DiskOperation::kFlush) device.Flush(on_done);
    }
    EXPECT_TRUE(executor_.RunUntil([&] { return pending_count == 0; }));
    return 1000 * ConvertToSeconds(executor_.GetTime() - start_time);
  }

  ManualExecutor executor_;
  std::shared_ptr<MemoryDevice> memory_ = std::make_shared<MemoryDevice>(executor_, kTiB);
  ModelledDevice device_{executor_, memory_};
};

TEST_F(ModelledDeviceTest, StreamsAtReferenceBandwidth) {
  EXPECT_NEAR(TimeAccesses(device_, DiskOperation::kWrite, 0, 256 * kKiB, 64, 256 * kKiB), 125, 0.01);
}

TEST_F(ModelledDeviceTest, PartitionsShareTheBandwidthAndTheFlushes) {
  const auto timeline = std::make_shared<DiskTimeline>(
      DiskModel{1000 * kMiB, /*seek_time=*/2ms, /*flush_time=*/3ms, 0ms, /*read_concurrency=*/8}, 2 * kTiB);
  ModelledDevice first(executor_, memory_, timeline, 0);
  ModelledDevice second(executor_, memory_, timeline, kTiB);
  EXPECT_NEAR(TimeAccesses(second, DiskOperation::kWrite, 0, kMiB), 2 + 1, 0.05);
  first.Write(0, Buffer::CopyFrom(std::string(10 * kMiB, '\0')), [](const Result<void>&) {});
  // Its access time passes during the other write.
  EXPECT_NEAR(TimeAccesses(second, DiskOperation::kWrite, kMiB, kMiB), 2 + 10 + 1, 0.05);
  first.Flush([](const Result<void>&) {});
  EXPECT_NEAR(TimeAccesses(second, DiskOperation::kFlush, 0, 0), 3 + 3, 0.05);
}

TEST_F(ModelledDeviceTest, FlashServesReadsConcurrentlyAndSharesItsBandwidth) {
  ModelledDevice flash(executor_, memory_,
                       {1000 * kMiB, /*seek_time=*/1ms, 1ms, 0ms, /*read_concurrency=*/8});
  EXPECT_NEAR(TimeAccesses(flash, DiskOperation::kRead, kGiB, 4 * kKiB, 8, kGiB), 1, 0.05);
  EXPECT_NEAR(TimeAccesses(flash, DiskOperation::kRead, kGiB, 4 * kKiB, 32, kGiB), 4, 0.05);
  EXPECT_NEAR(TimeAccesses(flash, DiskOperation::kRead, kGiB, kMiB, 32, kGiB), 33, 0.05);
  flash.Write(0, Buffer::CopyFrom(std::string(10 * kMiB, '\0')), [](const Result<void>&) {});
  EXPECT_NEAR(TimeAccesses(flash, DiskOperation::kRead, kGiB, kMiB), 2, 0.05);
  EXPECT_NEAR(TimeAccesses(flash, DiskOperation::kFlush, 0, 0), 10, 0.05);
}

TEST_F(ModelledDeviceTest, RotatingDiskAddsHalfARotationToASeekThatGrowsWithDistance) {
  ModelledDevice device(executor_, memory_, {.seek_time = 6ms, .rotation_time = 8ms});
  const auto get_mean_time = [&](uint64_t range) {
    constexpr int kCount = 2000;
    double total_ms = 0;
    for (int index = 0; index < kCount; ++index)
      total_ms += TimeAccesses(device, DiskOperation::kRead,
                               AlignDown(executor_.GenerateRandom() % range, 4096), 4096);
    return total_ms / kCount;
  };
  EXPECT_NEAR(get_mean_time(kTiB), 6 + 4, 0.3);
  EXPECT_NEAR(get_mean_time(kTiB / 100), 6 * (0.2 + 0.08) + 4, 0.3);
}

TEST_F(ModelledDeviceTest, SmallReadTakesFiveMilliseconds) {
  EXPECT_NEAR(TimeAccesses(device_, DiskOperation::kRead, kGiB, 64 * kKiB), 5, 0.02);
}

TEST_F(ModelledDeviceTest, ScatteredWritesRunAtOneTenthOfStreamingSpeed) {
  const double streaming = TimeAccesses(device_, DiskOperation::kWrite, 0, 64 * kKiB, 100, 64 * kKiB);
  const double scattered = TimeAccesses(device_, DiskOperation::kWrite, kGiB, 64 * kKiB, 100, kGiB);
  EXPECT_NEAR(streaming / scattered, 0.1, 0.005);
}

TEST_F(ModelledDeviceTest, ForwardGapCostsItsTransferTimeAndBackwardGapCostsSeek) {
  EXPECT_NEAR(TimeAccesses(device_, DiskOperation::kRead, 128 * kKiB, 128 * kKiB), 1000.0 / 512, 0.001);
  EXPECT_NEAR(TimeAccesses(device_, DiskOperation::kRead, 252 * kKiB, 128 * kKiB), 4.5 + 1000.0 / 1024,
              0.001);
}

TEST_F(ModelledDeviceTest, FlushTakesOneMillisecondTimesSlowFactor) {
  EXPECT_NEAR(TimeAccesses(device_, DiskOperation::kFlush, 0, 0), 1, 0.001);
  device_.SetSlowFactor(10);
  EXPECT_NEAR(TimeAccesses(device_, DiskOperation::kFlush, 0, 0), 10, 0.001);
}

TEST_F(ModelledDeviceTest, TimerLatenessDoesNotAccumulate) {
  LateExecutor late_executor(executor_, 300us);
  ModelledDevice device(late_executor, memory_);
  EXPECT_NEAR(TimeAccesses(device, DiskOperation::kWrite, 0, 256 * kKiB, 64, 256 * kKiB), 125.3, 0.01);
}

TEST_F(ModelledDeviceTest, CompletesNoEarlierThanWrappedDevice) {
  LateExecutor late_executor(executor_, 40ms);
  ModelledDevice device(executor_, std::make_shared<MemoryDevice>(late_executor, kGiB));
  EXPECT_NEAR(TimeAccesses(device, DiskOperation::kRead, 0, 4 * kKiB), 40, 0.001);
}

TEST_F(ModelledDeviceTest, WriteStaysUnflushedUntilFlushReachesHead) {
  device_.Write(kGiB, Buffer::CopyFrom(std::string(4 * kKiB, 'a')), [](Result<void>) {});
  device_.Flush([](Result<void>) {});
  executor_.RunFor(4ms);
  EXPECT_EQ(memory_->image()->CountUnflushedWrites(), 1);
  executor_.RunFor(2ms);
  EXPECT_EQ(memory_->image()->CountUnflushedWrites(), 0);
}

}  // namespace
}  // namespace fairfs
