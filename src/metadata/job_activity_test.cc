#include "metadata/job_activity.h"

#include <gtest/gtest.h>

#include "fakes/manual_executor.h"
#include "protocol/file_messages.h"

namespace fairfs {
namespace {

TEST(JobActivityTableTest, CountsTheNodesOfAJobsLastRequests) {
  ManualExecutor executor;
  JobActivityTable table(executor);
  for (const uint64_t node_id : {1, 2, 2, 3})
    table.RecordRequest(OpenRequest::kType, {.job = "ocean", .node_id = node_id});
  table.RecordRequest(KeepAliveRequest::kType, {.job = "idle"});
  executor.RunFor(1h);
  EXPECT_TRUE(table.ListActivity(1min).jobs.empty());
  ASSERT_EQ(table.ListActivity(2h).jobs.size(), 1);
  EXPECT_EQ(table.ListActivity(2h).jobs[0].node_count, 3);
  EXPECT_EQ(table.ListActivity(2h).jobs[0].request_count, 4);

  table.RecordRequest(OpenRequest::kType, {.job = "ocean", .node_id = 1});
  executor.RunFor(2min);
  EXPECT_EQ(table.ListActivity(2h).jobs[0].node_count, 1);
  executor.RunFor(25h);
  EXPECT_TRUE(table.ListActivity(Duration::max()).jobs.empty());
}

}  // namespace
}  // namespace fairfs
