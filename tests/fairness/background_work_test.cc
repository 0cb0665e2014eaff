// Shares and waits while repair, scrubbing or cleaning has a deep queue.
#include <gtest/gtest.h>

#include "fairness/scenario_builders.h"
#include "fairness/simulation.h"

namespace fairfs {
namespace {

// Keeps one read of 1 MiB in flight for `job`.
void ReadRepeatedly(DiskEngine& engine, JobId job, uint64_t address) {
  engine.ScheduleRead(job, {address, kMiB}, [&engine, job, address](const Result<Buffer>&) {
    ReadRepeatedly(engine, job, address);
  });
}

// Gives `job` a constant queue of 4 s on each disk.
void StartBackgroundReads(Simulation& simulation, JobId job) {
  for (uint32_t disk = 0; disk < simulation.scenario().disks.size(); ++disk) {
    DiskEngine& engine = *simulation.cluster().GetShard({disk}).disks().front()->engine();
    for (uint64_t index = 0; index < 128; ++index) ReadRepeatedly(engine, job, 100 * kGiB + index * kMiB);
  }
}

FairnessJob MakeInteractiveReader() {
  FairnessJob job = MakeSmallReader("analysis");
  job.requests_per_s = 20;
  job.input_size = 256 * kMiB;
  return job;
}

TEST(BackgroundWorkTest, DeepQueueGetsOnlyItsWeightedShare) {
  for (const auto& [job, weight] : {std::pair(kScrubJob, 0.1), {kRepairJob, 2.0}, {kCleanJob, 2.0}}) {
    Simulation simulation(MakeScenario(4, {MakeWriter("checkpoint", 8), MakeInteractiveReader()}));
    simulation.RunFor(3s);
    StartBackgroundReads(simulation, job);
    simulation.RunFor(12s);
    EXPECT_GT(simulation.GetRate(0, 5s, 15s), 0.8 * 8 / (8 + weight) * simulation.GetRate(0, 1s, 3s));
    EXPECT_LT(simulation.GetLatencyPercentile(0, 1), 2s);
    EXPECT_LT(simulation.GetLatencyPercentile(1, 1), 250ms);
  }
}

TEST(BackgroundWorkTest, RepairProgressesBesideAVeryHeavyJob) {
  Simulation simulation(MakeScenario(2, {MakeWriter("checkpoint", 1e6)}));
  simulation.RunFor(3s);
  StartBackgroundReads(simulation, kRepairJob);
  simulation.RunFor(12s);
  EXPECT_GT(simulation.GetEngine(0).GetJobCounters()[kRepairJob].device_time, 0.08 * 12s);
  EXPECT_GT(simulation.GetRate(0, 5s, 15s), 0.8 * kDiskRate);
}

TEST(BackgroundWorkTest, DrainDoesNotDelaySmallReads) {
  FairnessScenario scenario = MakeScenario(4, {MakeWriter("checkpoint", 8, 256), MakeInteractiveReader()});
  scenario.jobs[0].request_size = 64 * kKiB;
  scenario.jobs[1].settings.weight = 1000;
  Simulation simulation(scenario);
  simulation.RunFor(8s);
  simulation.StopJob(0);
  simulation.DrainDisk(0);
  simulation.RunFor(20s);
  Duration repair_time{};
  for (uint32_t disk = 0; disk < 4; ++disk)
    repair_time += simulation.GetEngine(disk).GetJobCounters()[kRepairJob].device_time;
  EXPECT_GT(repair_time, 5s);
  EXPECT_LT(simulation.GetLatencyPercentile(1, 1), 250ms);
}

// The log wraps several times while the scrub's reads are queued.
TEST(BackgroundWorkTest, ScrubDoesNotBlockOverwritesOnNearlyFullDisks) {
  FairnessScenario scenario = MakeScenario(2, {MakeWriter("overwriter", 100, 16)});
  scenario.disks.assign(2, {.bandwidth_bytes_per_s = 16 * kMiB});
  scenario.disk_size = 256 * kMiB;
  scenario.jobs[0].region_size = 9 * kMiB;
  std::vector<Result<ScrubReply>> replies;
  Simulation simulation(scenario);
  simulation.RunFor(20s);
  for (uint32_t disk = 0; disk < 2; ++disk) simulation.ScrubDisk(disk, replies);
  simulation.RunFor(40s);
  simulation.StopJob(0);
  simulation.RunFor(30s);
  EXPECT_LT(ConvertToSeconds(simulation.GetLatencyPercentile(0, 1)), 2);
  uint64_t verified_bytes = 0;
  for (const Result<ScrubReply>& reply : replies) {
    ASSERT_TRUE(reply) << reply.error().message;
    verified_bytes += reply->verified_bytes;
    EXPECT_EQ(reply->repaired_count + reply->unrepaired_count, 0);
  }
  EXPECT_EQ(verified_bytes, 9 * kMiB * 16 * 2);
  for (uint32_t disk = 0; disk < 2; ++disk)
    EXPECT_EQ(simulation.GetEngine(disk).GetDiskCounters().read_error_count, 0);
}

}  // namespace
}  // namespace fairfs
