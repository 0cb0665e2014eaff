// Keeps the stores that were made under a lost lock from being written back after its unlock.
#pragma once

#include "fuse/open_file_table.h"

namespace fairfs {

// One for each unlock or close of a descriptor of `file`.
class LostLockStores : public std::enable_shared_from_this<LostLockStores> {
 public:
  LostLockStores(OpenFileTable& files, FileId file) : files_(files), file_(file) {}

  // If `is_released` selects a lock that is known to be lost, fails the present stores of its user in all
  // files.
  void Reject(const LockFilter& is_released);
  // The same, once it is known whether those locks are lost. Then runs `done`, which may unlock them.
  void VerifyAndReject(LockFilter is_released, const CallOptions& options, Task done);
  // Runs `done` once the rejected pages are gone, so that later stores succeed.
  void WaitForDrops(Task done);

 private:
  void RejectStoresOfUser(uint32_t uid);

  OpenFileTable& files_;
  const FileId file_;
  size_t running_drop_count_ = 0;
  Task waiter_;
};

// Whether a page of the file can have been stored to through `handle`.
bool MayHaveWritableMapping(const MountHandle& handle);

}  // namespace fairfs
