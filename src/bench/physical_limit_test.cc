#include "bench/physical_limit.h"

#include <numeric>

#include "bench/disk_files.h"
#include "common/test_support.h"

namespace fairfs {
namespace {

Workload LoadExample(const std::string& name) {
  return LoadWorkload(fmt::format("{}/{}.toml", FAIRFS_WORKLOAD_DIRECTORY, name), {}, nullptr).value();
}

double ComputeLimitMib(const std::string& name, size_t job_index) {
  const Workload workload = LoadExample(name);
  ClusterConfig cluster;
  cluster.storage_servers.resize(
      workload.server_count,
      {.disks = std::vector<DiskConfig>(workload.disks_per_server, {.model = workload.disk_model})});
  return ComputePhysicalLimits(workload, cluster).at(job_index) / kMiB;
}

// The expected values are derived by hand in the comments of the workload files.
TEST(PhysicalLimitTest, AgreesWithTheWorkloadFiles) {
  EXPECT_NEAR(ComputeLimitMib("checkpoint-alone", 0), 4096, 1);
  EXPECT_NEAR(ComputeLimitMib("checkpoint-many-disks", 0), 5200, 60);
  EXPECT_NEAR(ComputeLimitMib("main-job", 0), 3500, 5);
  EXPECT_NEAR(ComputeLimitMib("main-job-small", 0), 466, 1);
  EXPECT_NEAR(ComputeLimitMib("narrow-stream", 1), 192, 1);
  EXPECT_NEAR(ComputeLimitMib("random-read-flood", 0), 818, 2);
  EXPECT_NEAR(ComputeLimitMib("restart-read", 0), 2048, 1);
}

TEST(DiskSizeTest, PinnedServersGetLargerDisks) {
  const Result<std::vector<uint64_t>> sizes = ChooseDiskSizes(LoadExample("narrow-stream"), kTiB);
  ASSERT_OK(sizes);
  EXPECT_GT(sizes->front(), sizes->back() + 3 * 2 * 256 * kMiB / 3);
}

TEST(DiskSizeTest, LogsOutlastTheFilesOfTheSlowestWriter) {
  // A writer with 1 of 35 weights keeps two copies of two files of 256 MiB. Three readers have 512 MiB each.
  const Result<std::vector<uint64_t>> sizes = ChooseDiskSizes(LoadExample("weights"), kTiB);
  ASSERT_OK(sizes);
  const uint64_t total_size = std::reduce(sizes->begin(), sizes->end());
  EXPECT_GT(total_size, 35 * 5 * (256 * kMiB) + 3 * kGiB);
  EXPECT_LT(total_size, 3 * (17 * kGiB + 3 * kGiB));
}

TEST(DiskSizeTest, DisksAreAtMostTwiceTheStoredData) {
  constexpr double kStoredBytes = 2.0 * (2 * 1000 + 128) * kMiB;
  const Result<std::vector<uint64_t>> sizes = ChooseDiskSizes(LoadExample("main-job-small"), kTiB);
  ASSERT_OK(sizes);
  EXPECT_LE(std::reduce(sizes->begin(), sizes->end()), 2 * kStoredBytes);
  // These 130 jobs store about 17 GiB.
  const Result<std::vector<uint64_t>> ensemble_sizes = ChooseDiskSizes(LoadExample("ensemble-day"), kTiB);
  ASSERT_OK(ensemble_sizes);
  EXPECT_LE(std::reduce(ensemble_sizes->begin(), ensemble_sizes->end()), 2 * 17 * kGiB);
}

TEST(DiskSizeTest, ManyJobsNeedNoMoreThanTheDisksCanWrite) {
  Workload workload = LoadExample("main-job-small");
  workload.jobs.assign(200, JobSpec(workload.jobs.front()));
  // 8 disks write 20 GiB in 20 s.
  EXPECT_OK(ChooseDiskSizes(workload, 23 * kGiB));
  EXPECT_ERROR(ChooseDiskSizes(workload, 20 * kGiB), ErrorCode::kNoSpace);
}

TEST(DiskSizeTest, SlackShrinksBeforeTheWorkloadIsRefused) {
  const Workload workload = LoadExample("main-job-small");
  const Result<std::vector<uint64_t>> sizes = ChooseDiskSizes(workload, 8 * kGiB);
  ASSERT_OK(sizes);
  EXPECT_LE(sizes->front(), kGiB);
  EXPECT_ERROR(ChooseDiskSizes(workload, 6 * kGiB), ErrorCode::kNoSpace);
}

}  // namespace
}  // namespace fairfs
