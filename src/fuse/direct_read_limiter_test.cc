#include "fuse/direct_read_limiter.h"

#include "common/test_support.h"

namespace fairfs {
namespace {

TEST(DirectReadLimiterTest, ReadsWaitOnlyForTheirOwnJob) {
  ManualExecutor executor;
  DirectReadLimiter limiter(executor);
  size_t started_count = 0;
  const auto start = [&] { ++started_count; };
  const auto cancellation = std::make_shared<CancellationToken>();
  for (size_t count = 0; count < DirectReadLimiter::kMaxReadsPerJob + 1; ++count)
    limiter.BeginRead(JobId{1}, {}, start);
  limiter.BeginRead(JobId{1}, {.cancellation = cancellation}, start);
  limiter.BeginRead(JobId{2}, {}, start);
  executor.RunFor(1s);
  EXPECT_EQ(started_count, DirectReadLimiter::kMaxReadsPerJob + 1);
  cancellation->Cancel();
  executor.RunFor(1s);
  EXPECT_EQ(started_count, DirectReadLimiter::kMaxReadsPerJob + 2);
  limiter.EndRead(JobId{1});
  executor.RunFor(1s);
  EXPECT_EQ(started_count, DirectReadLimiter::kMaxReadsPerJob + 2);
  limiter.EndRead(JobId{1});
  executor.RunFor(1s);
  EXPECT_EQ(started_count, DirectReadLimiter::kMaxReadsPerJob + 3);
}

}  // namespace
}  // namespace fairfs
