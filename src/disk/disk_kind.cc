#include "disk/disk_kind.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <fstream>

#include "common/pool_names.h"

namespace fairfs {

bool IsFlashDisk(const DiskConfig& disk) {
  if (disk.pool == kFlashPoolName) return true;
  // RAID controllers and hypervisors can present hard disks as non-rotational.
  if (disk.pool == kCapacityPoolName || disk.model) return false;
  struct stat status {};
  return stat(disk.path.c_str(), &status) == 0 && S_ISBLK(status.st_mode) && IsNonRotational(status.st_rdev);
}

bool IsNonRotational(dev_t device, const std::string& sysfs_directory) {
  for (const char* queue : {"queue", "../queue"}) {
    std::ifstream file(fmt::format("{}/dev/block/{}:{}/{}/rotational", sysfs_directory, major(device),
                                   minor(device), queue));
    if (int is_rotational = 1; file >> is_rotational) return is_rotational == 0;
  }
  return false;
}

}  // namespace fairfs
