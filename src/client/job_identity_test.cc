#include "client/job_identity.h"

#include <gtest/gtest.h>

namespace fairfs {
namespace {

using namespace std::string_view_literals;

TEST(JobIdentityTest, PbsJobComesFromItsCgroupOrItsVariable) {
  constexpr std::string_view kEnvironment = "FAIRFS_JOB=ocean\0PBS_JOBID=12[3].head\0"sv;
  EXPECT_EQ(IdentifyJob("0::/\n", kEnvironment), "pbs.12");
  EXPECT_EQ(IdentifyJob("4:cpuset:/pbs_jobs.service/jobid/77.head\n", kEnvironment), "pbs.77");
  EXPECT_EQ(IdentifyJob("", "PBS_JOBID=5\0SLURM_JOB_ID=5\0"sv), "slurm.5");
}

TEST(JobIdentityTest, CgroupOverridesEnvironment) {
  constexpr auto kEnvironment = "SLURM_JOB_ID=9\0FAIRFS_JOB=ocean\0"sv;
  EXPECT_EQ(IdentifyJob("0::/system.slice/slurmstepd.scope/job_41/step_0/user\n", kEnvironment), "slurm.41");
  EXPECT_EQ(IdentifyJob("5:cpuset:/slurm/uid_1000/job_42/step_batch\n", kEnvironment), "slurm.42");
  EXPECT_EQ(IdentifyJob("0::/user.slice/job_43\n", kEnvironment), "slurm.9");
}

TEST(JobIdentityTest, FallsBackToVariableAndThenToUser) {
  EXPECT_EQ(IdentifyJob("0::/\n", "FAIRFS_JOBS=x\0FAIRFS_JOB=ocean"sv), "ocean");
  EXPECT_EQ(IdentifyJob("", "MY_FAIRFS_JOB=x\0"sv), "");
}

TEST(JobIdentityTest, ComponentsOfAHeterogeneousJobAreChargedToTheFirst) {
  constexpr auto kEnvironment = "SLURM_JOB_ID_HET_GROUP_0=7\0SLURM_JOB_ID_HET_GROUP_1=8\0"sv;
  EXPECT_EQ(IdentifyJob("0::/system.slice/slurmstepd.scope/job_8/step_0", kEnvironment), "slurm.7");
  EXPECT_EQ(IdentifyJob("0::/system.slice/slurmstepd.scope/job_9/step_0", kEnvironment), "slurm.9");
}

}  // namespace
}  // namespace fairfs
