// fcntl and flock locks. The metadata leader holds them, so they exclude across mounts.
#include <sys/file.h>

#include "common/concurrent_loop.h"
#include "fuse/kernel_request.h"

namespace fairfs {
namespace {

constexpr uint64_t kMaxEndDistance = uint64_t{1} << 40;

FileLock ConvertRangeLock(const struct flock& lock, uint64_t owner) {
  const LockMode held_mode = lock.l_type == F_RDLCK ? LockMode::kShared : LockMode::kExclusive;
  const uint64_t begin = lock.l_start;
  return {LockKind::kRange,
          lock.l_type == F_UNLCK ? LockMode::kUnlocked : held_mode,
          begin,
          lock.l_len == 0 ? UINT64_MAX : begin + lock.l_len,
          owner,
          static_cast<uint32_t>(lock.l_pid)};
}

// The kernel resolves SEEK_END with its own size. If that is unbounded, this moves the range to the real end.
void ResolveRange(const KernelRequest& request, const MountHandle& handle, FileLock lock,
                  absl::AnyInvocable<void(const FileLock&)> done) {
  if (lock.begin < kUnboundedSize - kMaxEndDistance || lock.begin > kUnboundedSize + kMaxEndDistance ||
      !request.mount().files.FindKernelFile(handle.id)->IsUnbounded()) {
    return done(lock);
  }
  handle.file->Stat(request.options(),
                    request.MakeContinuation<FileAttributes>(
                        [lock, done = std::move(done)](const KernelRequest& self,
                                                       const FileAttributes& attributes) mutable {
                          const uint64_t excess = kUnboundedSize - attributes.size;
                          if (lock.begin < excess) return self.ReplyError(EINVAL);
                          lock.begin -= excess;
                          if (lock.end != UINT64_MAX) lock.end -= excess;
                          done(lock);
                        }));
}

void SetLock(fuse_req_t raw_request, const fuse_file_info* info, const FileLock& lock, bool wait) {
  const bool is_unlock = lock.mode == LockMode::kUnlocked;
  const KernelRequest request(raw_request, /*is_interruptible=*/wait && !is_unlock);
  const MountHandle& handle = request.GetHandle(info);
  if (!is_unlock) request.mount().files.Find(handle.id)->lock_owners[{lock.kind, lock.owner}] = &handle;
  ResolveRange(request, handle, lock, [request, &handle, wait](const FileLock& resolved) {
    handle.file->SetLock(resolved, wait, request.options(), [request](Result<void> result) {
      const bool is_interrupted = !result && request.options().cancellation->IsCancelled();
      request.ReplyError(result ? 0 : is_interrupted ? EINTR : ConvertToErrno(result.error().code));
    });
  });
}

void TestRangeLock(fuse_req_t raw_request, fuse_ino_t, fuse_file_info* info, struct flock* lock) {
  const KernelRequest request(raw_request);
  const MountHandle& handle = request.GetHandle(info);
  ResolveRange(request, handle, ConvertRangeLock(*lock, info->lock_owner),
               [request, &handle](const FileLock& resolved) {
                 handle.file->TestLock(
                     resolved, request.options(),
                     request.MakeContinuation<std::optional<FileLock>>(
                         [](const KernelRequest& self, const std::optional<FileLock>& conflict) {
                           struct flock result {};
                           result.l_type = F_UNLCK;
                           if (conflict) {
                             result.l_type = conflict->mode == LockMode::kShared ? F_RDLCK : F_WRLCK;
                             result.l_start = conflict->begin;
                             result.l_len = conflict->end == UINT64_MAX ? 0 : conflict->end - conflict->begin;
                             result.l_pid = conflict->pid;
                           }
                           fuse_reply_lock(self.get(), &result);
                         }));
               });
}

}  // namespace

void ReleaseLocks(MountState& mount, const MountHandle& handle, std::optional<uint64_t> range_owner,
                  Task done) {
  std::vector<FileLock> unlocks;
  std::erase_if(mount.files.Find(handle.id)->lock_owners, [&](const auto& entry) {
    const bool is_released =
        range_owner ? entry.first == std::pair(LockKind::kRange, *range_owner) : entry.second == &handle;
    if (is_released) unlocks.push_back({.kind = entry.first.first, .owner = entry.first.second});
    return is_released;
  });
  RunConcurrentLoop(
      unlocks.size(), unlocks.size(),
      [unlocks, file = handle.file](size_t index, Callback<void> unlocked) {
        file->SetLock(unlocks[index], /*wait=*/false, {kNoTimeout}, std::move(unlocked));
      },
      [done = std::move(done)](const Result<void>&) mutable { done(); });
}

void AddLockOperations(fuse_lowlevel_ops& operations) {
  operations.getlk = TestRangeLock;
  operations.setlk = [](fuse_req_t request, fuse_ino_t, fuse_file_info* info, struct flock* lock, int wait) {
    SetLock(request, info, ConvertRangeLock(*lock, info->lock_owner), wait != 0);
  };
  operations.flock = [](fuse_req_t request, fuse_ino_t, fuse_file_info* info, int operation) {
    const LockMode held_mode = (operation & LOCK_SH) != 0 ? LockMode::kShared : LockMode::kExclusive;
    const FileLock lock{.kind = LockKind::kFlock,
                        .mode = (operation & LOCK_UN) != 0 ? LockMode::kUnlocked : held_mode,
                        .owner = info->lock_owner};
    SetLock(request, info, lock, (operation & LOCK_NB) == 0);
  };
}

}  // namespace fairfs
