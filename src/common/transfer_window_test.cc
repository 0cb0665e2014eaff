#include "common/transfer_window.h"

#include <gtest/gtest.h>

#include "fakes/link_queue.h"
#include "fakes/manual_executor.h"

namespace fairfs {
namespace {

class TransferWindowTest : public testing::Test {
 protected:
  // Keeps `count` transfers of flow 0 waiting or in flight.
  void StartTransfers(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      window_.Acquire(/*flow=*/0, kMiB, [this](Result<TransferWindow::Transfer> transfer) {
        transit_time_ = base_time_ + link_.Enqueue(kMiB, executor_.GetTime());
        executor_.ScheduleAfter(transit_time_ + server_time_, [this, transfer, transit_time = transit_time_] {
          ++completed_count_;
          window_.Release(*transfer, transit_time);
          StartTransfers(1);
        });
      });
    }
  }

  uint64_t MeasureMibPerSecond() {
    executor_.RunFor(5s);
    completed_count_ = 0;
    executor_.RunFor(5s);
    return completed_count_ / 5;
  }

  ManualExecutor executor_;
  TransferWindow window_{executor_};
  LinkQueue link_{1000 * kMiB};
  Duration base_time_{};
  Duration server_time_{};
  Duration transit_time_{};
  uint64_t completed_count_ = 0;
};

TEST_F(TransferWindowTest, FillsTheLinkWithAShortQueueAlthoughServersAreSlow) {
  server_time_ = 150ms;
  StartTransfers(1000);
  EXPECT_GT(MeasureMibPerSecond(), 950);
  EXPECT_LT(transit_time_, 80ms);
}

TEST_F(TransferWindowTest, FollowsALinkThatBecomesSlower) {
  StartTransfers(1000);
  MeasureMibPerSecond();
  link_ = LinkQueue(50 * kMiB);
  EXPECT_GE(MeasureMibPerSecond(), 48);
  EXPECT_LT(transit_time_, 150ms);
}

TEST_F(TransferWindowTest, QueueOfOtherTrafficDoesNotKeepItMinimal) {
  base_time_ = 80ms;
  StartTransfers(1000);
  EXPECT_GT(MeasureMibPerSecond(), 900);
}

TEST_F(TransferWindowTest, FlowWithoutRepliesDoesNotBlockAnother) {
  size_t started_count = 0;
  for (int index = 0; index < 2; ++index)
    window_.Acquire(/*flow=*/1, kMiB, [&](const Result<TransferWindow::Transfer>&) { ++started_count; });
  ASSERT_EQ(started_count, 2);
  StartTransfers(1000);
  EXPECT_GT(MeasureMibPerSecond(), 950);
}

}  // namespace
}  // namespace fairfs
