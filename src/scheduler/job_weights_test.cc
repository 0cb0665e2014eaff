#include "scheduler/job_weights.h"

#include <gtest/gtest.h>

#include "scheduler/successor_job.h"

namespace fairfs {
namespace {

TEST(JobWeightsTest, SuccessorSharesTheWeightOfItsAccount) {
  const JobId job = MakeJobId("slurm.1");
  const JobId successor = MakeJobId(MakeSuccessorName("ocean"));
  JobWeights weights;
  weights.SetTable({.jobs = {{.name = "slurm.1", .weight = 100, .account = "ocean"}},
                    .accounts = {{.name = "ocean", .weight = 8}}});
  weights.UpdateUsage({{.job = job, .cost_per_s = 1000, .backlogged_disk_count = 1},
                       {.job = successor, .cost_per_s = 1000, .backlogged_disk_count = 1}});
  EXPECT_DOUBLE_EQ(weights.GetShare(job).weight, 4);
  EXPECT_DOUBLE_EQ(weights.GetShare(successor).weight, 4);

  weights.SetTable({.accounts = {{.name = "ocean", .weight = 8}}});
  EXPECT_DOUBLE_EQ(weights.GetShare(successor).weight, 8);
}

}  // namespace
}  // namespace fairfs
