// One simulation, in which the seed decides the cluster, the workload and the faults.
#pragma once

#include "simulation/fault_schedule.h"
#include "simulation/planted_bugs.h"

namespace fairfs {

struct RunReport {
  std::vector<std::string> violations;
  uint64_t digest = 0;
  uint64_t operation_count = 0;
  uint64_t event_count = 0;
  uint64_t base_count = 0;  // That migrations have committed.
  Duration virtual_time{};
  Duration max_healthy_latency{};  // Of the operations that began after the last fault.
  FaultCounts fault_counts{};
};

struct RunOptions {
  PlantedBug bug = PlantedBug::kNone;
  bool has_move_pressure = false;       // See ApplyMovePressure.
  std::optional<FaultKind> only_fault;  // A kind that may overlap.
  bool has_flash = false;               // On two or more hosts; see ApplyFlashPressure.
  bool has_migration = false;           // See MigrationLoad.
  bool restarts_after_disk_failure = false;
  bool has_slow_links = false;  // Large payloads queue at the storage hosts, which then demand credit.
};

RunReport RunSimulation(uint64_t seed, const RunOptions& run = {});

}  // namespace fairfs
