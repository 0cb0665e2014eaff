#include "storage_server/disk_supervisor.h"

#include <gmock/gmock.h>

#include "fakes/manual_executor.h"

namespace fairfs {
namespace {

using testing::ElementsAre;

class DiskSupervisorTest : public testing::Test {
 protected:
  void Fail(uint32_t index, ErrorCode code = ErrorCode::kIoError) {
    supervisor_.HandleState(index, MakeError(code, "injected"));
  }

  // Returns the seconds until the next attempt, or -1 if there is none within two hours.
  int WaitForAttempt() {
    const int initial_count = reopen_count_;
    for (int seconds = 1; seconds <= 7200; ++seconds) {
      executor_.RunFor(1s);
      if (reopen_count_ != initial_count) return seconds;
    }
    return -1;
  }

  ManualExecutor executor_;
  int reopen_count_ = 0;
  std::vector<uint64_t> expected_uuids_;
  std::vector<uint32_t> closed_indexes_;
  bool is_closing_blocked_ = false;
  Task blocked_closing_;
  DiskSupervisor supervisor_{executor_,
                             {"disk", [this] { ++reopen_count_; },
                              [this](uint32_t, uint64_t uuid) { expected_uuids_.push_back(uuid); },
                              [this](uint32_t index, Task done) {
                                closed_indexes_.push_back(index);
                                if (!is_closing_blocked_) return executor_.Post(std::move(done));
                                blocked_closing_ = std::move(done);
                              }}};
};

TEST_F(DiskSupervisorTest, DelayGrowsWithEachFailureInServiceUntilAnHourOfService) {
  std::vector<int> delays;
  for (int round = 0; round < 9; ++round) {
    supervisor_.HandleOpenedDisk(1);
    supervisor_.HandleState(0, 7);
    executor_.RunFor(round == 8 ? 60min : 59min);
    Fail(0);
    delays.push_back(WaitForAttempt());
  }
  EXPECT_THAT(delays, ElementsAre(1, 4, 16, 64, 256, 1024, 3600, 3600, 1));
}

TEST_F(DiskSupervisorTest, AttemptsContinueWhileAnotherDiskHasThePath) {
  supervisor_.HandleOpenedDisk(1);
  supervisor_.HandleState(0, 7);
  Fail(0);
  std::vector<int> delays = {WaitForAttempt()};
  for (int round = 0; round < 5; ++round) {
    supervisor_.HandleOpenedDisk(1);
    Fail(0, ErrorCode::kInvalidArgument);
    delays.push_back(WaitForAttempt());
  }
  EXPECT_THAT(delays, ElementsAre(1, 1, 2, 4, 8, 8));
  EXPECT_THAT(expected_uuids_, ElementsAre(0, 7, 7, 7, 7, 7));
}

TEST_F(DiskSupervisorTest, HealthyPartitionServesUntilTheAttempt) {
  supervisor_.HandleOpenedDisk(2);
  supervisor_.HandleState(0, 7);
  supervisor_.HandleState(1, 9);
  Fail(1);
  EXPECT_THAT(closed_indexes_, ElementsAre(1));
  EXPECT_EQ(WaitForAttempt(), 1);
  EXPECT_THAT(closed_indexes_, ElementsAre(1, 0));
  supervisor_.HandleOpenedDisk(2);
  Fail(1, ErrorCode::kCorrupt);
  supervisor_.HandleState(0, 7);
  EXPECT_EQ(WaitForAttempt(), -1);
  EXPECT_EQ(reopen_count_, 1);
}

TEST_F(DiskSupervisorTest, AttemptWaitsForTheOldDevice) {
  is_closing_blocked_ = true;
  supervisor_.HandleOpenedDisk(1);
  Fail(0);
  EXPECT_EQ(WaitForAttempt(), -1);
  blocked_closing_();
  EXPECT_EQ(reopen_count_, 1);
}

TEST_F(DiskSupervisorTest, DiskWhoseCopyRunsElsewhereStaysOffline) {
  supervisor_.HandleOpenedDisk(1);
  supervisor_.HandleState(0, 7);
  Fail(0, ErrorCode::kAlreadyExists);
  EXPECT_EQ(WaitForAttempt(), -1);
}

}  // namespace
}  // namespace fairfs
