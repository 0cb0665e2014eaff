// The workload file. See docs/benchmark.md.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/cluster_config.h"
#include "fairfs/client.h"
#include "protocol/erasure_code.h"

namespace fairfs {

enum class OperationMix : uint8_t { kWrite, kRead, kMixed };
enum class Pattern : uint8_t { kInterleaved, kSegmented, kRandom, kZipf };

struct PrepareSpec {
  Pattern pattern = Pattern::kInterleaved;
  uint32_t process_count = 1;
  uint32_t queue_depth = 1;
  uint64_t request_size = kMiB;
  double think_ms = 0;
};

// Times count from the start of the run.
struct ActivitySchedule {
  Duration start{};
  Duration stop = Duration::max();
  Duration on{};  // Zero: always active between `start` and `stop`.
  Duration off{};

  // Returns the first active time at or after `time`, or Duration::max().
  Duration GetNextActiveTime(Duration time) const;
  Duration GetActiveDuration() const;
};

struct JobSpec {
  std::string name;
  double weight = 1;
  uint32_t process_count = 1;
  uint32_t processes_per_client = 64;
  uint32_t queue_depth = 1;
  OperationMix operation = OperationMix::kWrite;
  Pattern pattern = Pattern::kInterleaved;
  uint64_t request_size = 0;
  uint64_t file_size = 0;
  bool has_file_per_process = false;
  Layout layout;
  double rate_per_s = 0;  // Zero: closed loop.
  double think_ms = 0;
  uint32_t barrier_every = 0;
  ActivitySchedule schedule;
  double read_fraction = 0.5;
  double zipf_exponent = 0.99;
  PrepareSpec prepare;
  bool is_preparation = false;  // Writes each request of one file once, and ends.

  bool IsSequential() const { return pattern == Pattern::kInterleaved || pattern == Pattern::kSegmented; }
  bool CreatesFiles() const {
    return is_preparation || (operation == OperationMix::kWrite && IsSequential());
  }
  bool OverwritesFiles() const { return operation != OperationMix::kRead && !CreatesFiles(); }
  uint32_t CountFiles() const { return has_file_per_process ? process_count : 1; }
  double GetWriteFraction() const;
  // The number of files that each writer may be ahead of the oldest file that it has not completed.
  uint32_t GetRotationWindow() const;
  // Returns the job that writes this job's input files.
  JobSpec BuildPreparation() const;
};

enum class FaultAction : uint8_t { kKill, kPowerLoss, kWipe, kPause, kResume, kRestart, kSlowDisk };

struct FaultSpec {
  Duration time{};
  FaultAction action = FaultAction::kKill;
  std::optional<uint32_t> server;  // Absent: all, or the metadata leader.
  bool targets_leader = false;
  double factor = 1;
};

struct FlashSpec {
  uint32_t disks_per_server = 0;
  uint64_t size = 0;
  DiskModelConfig model;
};

struct Workload {
  std::string name = "workload";
  Duration duration{};
  uint64_t seed = 1;
  Duration request_timeout = 60s;

  uint32_t server_count = 0;  // Zero if the file leaves it to an existing cluster.
  uint32_t disks_per_server = 1;
  std::optional<uint32_t> shard_count;
  uint64_t disk_size = 0;  // Zero: derived from the jobs.
  std::optional<DiskModelConfig> disk_model;
  FlashSpec flash;  // The write pool. The fields above describe the capacity pool.
  SchedulerConfig scheduler;
  std::optional<ErasureCode> erasure_code;  // Of the capacity pool. Absent: the cluster's default.

  std::vector<JobSpec> jobs;      // Copies are expanded.
  std::vector<FaultSpec> faults;  // In order of time.

  bool MigratesInputs() const { return flash.disks_per_server != 0 || erasure_code; }
};

// `overrides` are as for TomlTable::Parse. If `cluster` is not null, it replaces the [cluster] table.
Result<Workload> LoadWorkload(const std::string& path, std::span<const std::string> overrides,
                              const ClusterConfig* cluster);

std::string_view GetActionName(FaultAction action);

}  // namespace fairfs
