// Makes the leader move segments all the time, so that moves race with every other operation and fault.
#pragma once

#include "history/operation_generator.h"
#include "simulation/simulated_cluster.h"

namespace fairfs {

// Spreads the operations of `mix` over many stripe units, so that some are first written after a move.
void SpreadOperations(Random& random, OperationMix& mix);

// Alters messages, so production code needs no hook: one server after another reports slow disks, each disk
// reports every object that clients have tried to write as growing, and some writes are refused with
// kNoSpace.
void ApplyMovePressure(SimulatedCluster& cluster);

// Alters heartbeats: jobs spill from flash and return in turn, and at first the drives are sometimes so full
// that their groups are demoted.
void ApplyFlashPressure(SimulatedCluster& cluster);

}  // namespace fairfs
