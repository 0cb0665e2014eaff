// The disks and jobs that the tests share.
#pragma once

#include "fairness/simulation.h"

namespace fairfs {

// The run time of a simulation is proportional to its bytes, so most tests use a quarter of the reference
// disk's bandwidth.
inline constexpr DiskModel kDisk{.bandwidth_bytes_per_s = 32 * kMiB};
// A backlogged log is flushed after 20 flush times of transfer.
inline constexpr double kDiskRate = kDisk.bandwidth_bytes_per_s * 20.0 / 21;

inline FairnessJob MakeWriter(std::string name, double weight, uint32_t process_count = 64) {
  return {.settings = {.name = std::move(name), .weight = weight}, .process_count = process_count};
}

inline FairnessJob MakeSmallReader(std::string name) {
  return {.settings = {.name = std::move(name)},
          .pattern = FairnessPattern::kRandomRead,
          .request_size = 4 * kKiB};
}

// Each of 32 processes reads its part of one file, 1 MiB at a time.
inline FairnessJob MakeSegmentedReader(std::string name, uint64_t input_size) {
  return {.settings = {.name = std::move(name)},
          .pattern = FairnessPattern::kStreamRead,
          .process_count = 32,
          .request_size = kMiB,
          .region_size = input_size / 32,
          .input_size = input_size,
          .stripe_unit = kMiB};
}

inline FairnessScenario MakeScenario(size_t disk_count, std::vector<FairnessJob> jobs) {
  return {.disks = std::vector<DiskModel>(disk_count, kDisk), .jobs = std::move(jobs)};
}

// Job 0 writes 64 KiB at a time into stripe units of 1 MiB. Job 1 takes two of its eight disks.
inline FairnessScenario MakeSegmentedCheckpointScenario() {
  FairnessScenario scenario =
      MakeScenario(8, {MakeWriter("checkpoint", 1, 256), MakeWriter("narrow", 8, 32)});
  scenario.jobs[0].request_size = 64 * kKiB;
  scenario.jobs[0].region_size = 4 * kMiB;
  scenario.jobs[0].stripe_unit = kMiB;
  scenario.jobs[1].disk_count = 2;
  return scenario;
}

// Starts job 1 after `delay`, stops both jobs `duration` later, and lets their stalled requests complete.
inline void RunWithArrival(Simulation& simulation, Duration delay, Duration duration) {
  simulation.StopJob(1);
  simulation.RunFor(delay);
  simulation.StartJob(1);
  simulation.RunFor(duration);
  simulation.StopJob(0);
  simulation.StopJob(1);
  simulation.RunFor(5s);
}

inline MixResult MeasureRandomMix(uint64_t seed) {
  Simulation simulation(
      GenerateMix(seed, {.max_disk_count = 8, .max_job_count = 40, .disk_bytes_per_s = 32 * kMiB}));
  return MeasureMix(simulation, 9s, 12s);
}

}  // namespace fairfs
