#include "migration/migration_budget.h"

#include <gtest/gtest.h>

#include "fakes/manual_executor.h"

namespace fairfs {
namespace {

TEST(JobAllocatorTest, JobsConvergeToEqualPartsAndANewJobNeverWaits) {
  JobAllocator slots(/*total_count=*/100, /*reserved_count=*/20);
  const auto fill = [&](JobId job) {
    while (slots.CanAcquire(job, 1)) slots.Acquire(job, 1);
  };
  fill(JobId{1});
  EXPECT_EQ(slots.GetHeldCount(JobId{1}), 64);
  for (JobId job{2}; job.value <= 8; ++job.value) {
    fill(job);
    EXPECT_GE(slots.GetHeldCount(job), 1);
  }
  for (int round = 0; round < 100; ++round) {
    for (JobId job{1}; job.value <= 8; ++job.value) {
      slots.Release(job, 1);
      fill(job);
    }
  }
  for (JobId job{1}; job.value <= 8; ++job.value) EXPECT_NEAR(slots.GetHeldCount(job), 9.5, 2.5);
}

TEST(MigrationBudgetTest, JobsThatNeverReleaseMemoryLeaveABatchToTheNext) {
  constexpr uint64_t kRowBytes = 10 * kMiB;
  ManualExecutor executor;
  MigrationBudget budget(executor, 768 * kMiB);
  uint64_t total_bytes = 0;
  for (JobId job{1}; job.value <= 12; ++job.value) {
    const uint64_t old_bytes = total_bytes;
    for (int count = 0; count < 8; ++count) {
      budget.AcquireMemory({job, kRowBytes, /*max_row_count=*/16},
                           [&](Result<uint64_t> row_count) { total_bytes += *row_count * kRowBytes; });
    }
    executor.RunFor(1ms);
    EXPECT_GT(total_bytes, old_bytes);
    if (job.value == 1) {
      EXPECT_EQ(total_bytes, kRowBytes * 16 * 3);
    }
  }
  EXPECT_LE(total_bytes, 768 * kMiB);
}

}  // namespace
}  // namespace fairfs
