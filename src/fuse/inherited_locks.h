// Makes a user's changes depend on the locks of the caller's ancestors, as under `flock FILE sudo COMMAND`.
//
// The client covers the locks of the caller's own user. See client/user_locks.h.
#pragma once

#include <map>
#include <string_view>

#include "fuse/mount_handle.h"

namespace fairfs {

class InheritedLocks {
 public:
  // Call once `handle` may have got a lock.
  void RecordHolder(const MountHandle& handle);
  // Covers the writable `open_handles` that descendants have opened before `holder` got its lock.
  static void AddEarlierOpeners(const MountHandle& holder,
                                const std::vector<std::shared_ptr<MountHandle>>& open_handles);
  // For each request of the kernel, before its handler runs.
  void RecordRequest(std::string_view request);

 private:
  void ErasePastHolders();

  std::map<uint64_t, std::weak_ptr<const MountHandle>> holders_;  // By number.
  size_t erasure_threshold_ = 0;
};

}  // namespace fairfs
