#include "fuse/lost_lock_stores.h"

#include "common/concurrent_loop.h"

namespace fairfs {
namespace {

// The kernel does not say who has made a store.
bool MayHaveStoresOfUser(const KernelFile& kernel, uint32_t uid) {
  bool has_own_handle = false;
  bool has_other_user = false;
  for (const std::shared_ptr<MountHandle>& handle : kernel.handles()) {
    if (!handle->is_readable || !handle->is_writable || handle->is_released) continue;
    const bool is_own = handle->opener.second == uid;
    if (is_own && MayHaveWritableMapping(*handle)) return true;
    (is_own ? has_own_handle : has_other_user) = true;
  }
  return has_own_handle && !has_other_user;
}

}  // namespace

bool MayHaveWritableMapping(const MountHandle& handle) {
  return handle.is_writable && (handle.has_read_pages || handle.may_share_pages) && !handle.is_released;
}

void LostLockStores::Reject(const LockFilter& is_released) {
  const LockFilter is_lost = [&](const FileLock& lock) {
    return lock.mode == LockMode::kUnlocked && is_released(lock);
  };
  std::set<uint32_t> uids;
  for (const std::shared_ptr<MountHandle>& holder : files_.FindKernelFile(file_)->handles()) {
    if (!holder->file->AreLocksCurrent() && holder->file->HasLock(is_lost)) {
      uids.insert(holder->opener.second);
      uids.insert(holder->file->GetDependentUids().begin(), holder->file->GetDependentUids().end());
    }
  }
  for (const uint32_t uid : uids) RejectStoresOfUser(uid);
}

void LostLockStores::RejectStoresOfUser(uint32_t uid) {
  std::set<FileId> opened_files;
  for (const std::shared_ptr<MountHandle>& handle : files_.ListHandles()) {
    if (handle->opener.second == uid) opened_files.insert(handle->id);
  }
  for (const FileId file : opened_files) {
    const std::shared_ptr<KernelFile> kernel = files_.FindKernelFile(file);
    if (!MayHaveStoresOfUser(*kernel, uid)) continue;
    ++running_drop_count_;
    kernel->RejectStores([self = shared_from_this()] {
      if (--self->running_drop_count_ == 0 && self->waiter_) std::exchange(self->waiter_, nullptr)();
    });
  }
}

void LostLockStores::VerifyAndReject(LockFilter is_released, const CallOptions& options, Task done) {
  std::vector<std::shared_ptr<FileHandle>> holders;
  for (const std::shared_ptr<MountHandle>& holder : files_.FindKernelFile(file_)->handles()) {
    if (!holder->file->AreLocksCurrent() && holder->file->HasLock(is_released))
      holders.push_back(holder->file);
  }
  if (holders.empty()) return done();
  RunConcurrentLoop(
      holders.size(), holders.size(),
      [holders, options](size_t index, Callback<void> verified) {
        holders[index]->VerifyLocks(
            options, [verified = std::move(verified)](const Result<void>&) mutable { verified({}); });
      },
      [self = shared_from_this(), is_released = std::move(is_released),
       done = std::move(done)](const Result<void>&) mutable {
        self->Reject(is_released);
        done();
      });
}

void LostLockStores::WaitForDrops(Task done) {
  if (running_drop_count_ == 0) return done();
  waiter_ = std::move(done);
}

}  // namespace fairfs
