// Translates the [scheduler] table of a cluster file into the options of a disk.
#pragma once

#include "common/cluster_config.h"
#include "storage_server/served_disk.h"

namespace fairfs {

DiskOptions BuildDiskOptions(const SchedulerConfig& config);

}  // namespace fairfs
