// Decides when data migrates without a command. Pure functions. journal/migration.md has the reasons.
#pragma once

#include "common/cluster_config.h"
#include "migration/range_planner.h"
#include "protocol/backlog_messages.h"

namespace fairfs {

enum class Pressure : uint8_t {
  kHardDisk,  // Migration frees no space that is scarce.
  kAmpleFlash,
  kFillingFlash,
  kShortFlash,
};

Pressure ClassifyPressure(bool is_flash, double used_fraction);

// What a storage server knows about one of its objects.
struct ObjectActivity {
  uint64_t data_bytes = 0;
  Duration idle_time{};               // It has not changed for at least this long.
  bool is_space_being_freed = false;  // Several other large segments on its disk are migrating.
};

struct MigrationVerdict {
  std::optional<Thoroughness> thoroughness;  // Present if the segment should migrate now.
  bool stays = false;                        // Time alone will not change that.
};

MigrationVerdict JudgeObject(const MigrationConfig& config, Pressure pressure, const ObjectActivity& activity,
                             const ObjectState& state);

}  // namespace fairfs
