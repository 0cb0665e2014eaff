#include "fuse/mapper_registry.h"

#include <fcntl.h>

#include "fuse/process_inspector.h"

namespace fairfs {
namespace {

using LockType = decltype(flock::l_type);

// Only another program's exclusive lock can refuse this, and that registers the process too.
void SetLock(int device, uint32_t offset, LockType type, uint32_t length = 1) {
  struct flock lock {
    .l_type = type, .l_whence = SEEK_SET, .l_start = offset, .l_len = length
  };
  fcntl(device, F_OFD_SETLK, &lock);
}

// A `length` of 0 has no end.
bool HasOtherLock(int device, uint32_t offset, uint32_t length) {
  struct flock lock {
    .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = offset, .l_len = length
  };
  return fcntl(device, F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

}  // namespace

void MapperRegistry::AddProcess(int device, FileId file, uint32_t process_id) {
  if (process_id != 0 && process_ids_[file].insert(process_id).second && file_counts_[process_id]++ == 0)
    SetLock(device, process_id, F_RDLCK);
}

void MapperRegistry::RemoveFile(int device, FileId file) {
  const auto entry = process_ids_.extract(file);
  if (!entry) return;
  for (const uint32_t process_id : entry.mapped()) {
    if (--file_counts_.at(process_id) != 0) continue;
    file_counts_.erase(process_id);
    SetLock(device, process_id, F_UNLCK);
  }
}

void UnregisterAllMappers(int device) { SetLock(device, 0, F_UNLCK, /*length=*/0); }

bool IsMapperOfOtherMount(int device, uint32_t thread_id) {
  return thread_id != 0 && HasOtherLock(device, 0, 0) && HasOtherLock(device, ReadProcessId(thread_id), 1);
}

}  // namespace fairfs
