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
  Duration virtual_time{};
  Duration max_healthy_latency{};  // Of the operations that began after the last fault.
  FaultCounts fault_counts{};
};

// See ApplyMovePressure for `has_move_pressure`. `only_fault` must be a kind that may overlap. With
// `has_flash`, two or more hosts have a flash drive; see ApplyFlashPressure.
RunReport RunSimulation(uint64_t seed, PlantedBug bug = PlantedBug::kNone, bool has_move_pressure = false,
                        std::optional<FaultKind> only_fault = {}, bool has_flash = false);

}  // namespace fairfs
