#include "admin/job_counters.h"

#include <gtest/gtest.h>

namespace fairfs {
namespace {

constexpr JobId kJob = MakeJobId("ocean");

TEST(JobCountersTest, CountsAcrossAPauseAndARestartOfAShard) {
  JobCounterTracker counters;
  const auto add_reply = [&](Result<ShardStatistics> statistics) {
    Interval interval{.duration_s = 1};
    counters.AddShardCounters({{.statistics = std::move(statistics)}}, interval);
    return interval.jobs[kJob].bytes;
  };
  const auto make_reply = [](Duration start_time, uint64_t count) {
    return ShardStatistics{
        .totals = {
            {.job = kJob, .start_time = WallTime() + start_time, .bytes = count, .request_count = count}}};
  };
  EXPECT_EQ(add_reply(make_reply(1s, 100)), 0);
  EXPECT_EQ(add_reply(make_reply(1s, 110)), 10);
  EXPECT_EQ(add_reply(MakeError(ErrorCode::kUnavailable, "paused")), 0);
  EXPECT_EQ(add_reply(make_reply(1s, 140)), 30);
  EXPECT_EQ(add_reply(make_reply(2s, 150)), 150);
}

TEST(JobCountersTest, CountsMetadataRequestsAcrossAChangeOfLeader) {
  JobCounterTracker counters;
  const auto add_reply = [&](Duration start_time, uint64_t count) {
    Interval interval{.duration_s = 1};
    counters.AddLeaderCounters(
        {{.name = "ocean", .node_count = 3, .request_count = count, .start_time = WallTime() + start_time}},
        interval);
    return interval.jobs[kJob].metadata_request_count;
  };
  EXPECT_EQ(add_reply(1s, 100), 0);
  EXPECT_EQ(add_reply(1s, 107), 7);
  EXPECT_EQ(add_reply(2s, 5), 5);
  Interval interval{.jobs = {{kJob, {}}}};
  ASSERT_TRUE(counters.IdentifyJobs(interval));
  EXPECT_EQ(interval.jobs[kJob].user, "root");
  EXPECT_EQ(interval.jobs[kJob].node_count, 3);
}

}  // namespace
}  // namespace fairfs
