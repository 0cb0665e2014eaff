// Tells flash drives from hard disks.
#pragma once

#include <sys/types.h>

#include <string>

#include "common/cluster_config.h"

namespace fairfs {

// True if `disk` names the pool "flash", or is an unmodelled block device that the kernel calls
// non-rotational and does not name the pool "capacity". A file's medium is unknown. Does not open the disk.
bool IsFlashDisk(const DiskConfig& disk);

// Reads the rotational flag of a device, or of a partition's device, below `sysfs_directory`.
bool IsNonRotational(dev_t device, const std::string& sysfs_directory = "/sys");

}  // namespace fairfs
