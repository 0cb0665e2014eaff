// fcntl and flock locks. The metadata leader holds them, so they exclude across mounts.
#include <sys/file.h>

#include <atomic>
#include <iterator>

#include "common/concurrent_loop.h"
#include "fuse/kernel_request.h"
#include "fuse/lost_lock_stores.h"

namespace fairfs {
namespace {

constexpr uint64_t kMaxEndDistance = uint64_t{1} << 40;
// An mmap holds the memory map of its process while it waits for a page read.
constexpr Duration kMappingInspectionTimeout = 1s;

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

using RangeCallback = absl::AnyInvocable<void(const FileLock&)>;

// Moves the range of `lock` so that it begins `offset` bytes after the real end of the file.
void MoveRangeToEnd(const KernelRequest& request, const MountHandle& handle, FileLock lock, int64_t offset,
                    RangeCallback done) {
  handle.file->Stat(request.options(),
                    request.MakeContinuation<FileAttributes>(
                        [lock, offset, done = std::move(done)](const KernelRequest& self,
                                                               const FileAttributes& attributes) mutable {
                          int64_t begin = 0;
                          if (__builtin_add_overflow(attributes.size, offset, &begin))
                            return self.ReplyError(EOVERFLOW);
                          if (begin < 0) return self.ReplyError(EINVAL);
                          if (lock.end != UINT64_MAX) lock.end = begin + (lock.end - lock.begin);
                          lock.begin = begin;
                          done(lock);
                        }));
}

// For a caller that the mount may not trace. A range from offset 0 without an end includes any other.
bool IsKernelRangeUsable(const KernelRequest& request, const MountHandle& handle, const FileLock& lock) {
  const auto keeps_size = [](const auto& other) {
    return other->is_readable || !other->is_appending || other->may_lock_untraced;
  };
  return (lock.begin == 0 && lock.end == UINT64_MAX) ||
         std::ranges::any_of(request.mount().files.FindKernelFile(handle.id)->handles(), keeps_size);
}

// The kernel passes no l_whence, so this reads it from the caller.
void ResolveRangeFromCaller(const KernelRequest& request, const MountHandle& handle, const FileLock& lock,
                            RangeCallback done) {
  const auto is_cancelled = [token = request.options().cancellation] { return token->IsCancelled(); };
  const auto offset = std::make_shared<Result<std::optional<int64_t>>>();
  request.mount().inspector.Inspect(
      request.GetThreadId(), is_cancelled,
      [=, &handle, done = std::move(done)](const ProcessSettings&) mutable {
        if (is_cancelled()) return request.ReplyError(EINTR);
        if (!*offset && offset->error().code == ErrorCode::kWouldBlock)
          return ResolveRangeFromCaller(request, handle, lock, std::move(done));
        if (!*offset && !IsKernelRangeUsable(request, handle, lock)) return request.ReplyError(ENOLCK);
        if (!*offset || !**offset) return done(lock);
        MoveRangeToEnd(request, handle, lock, ***offset, std::move(done));
      },
      [offset, thread_id = request.GetThreadId()] { *offset = ReadLockOffsetFromEnd(thread_id); });
}

// The kernel resolves SEEK_END with its own size, which may be unbounded or, for an appender, outdated.
void ResolveRange(const KernelRequest& request, const MountHandle& handle, const FileLock& lock,
                  RangeCallback done) {
  const std::shared_ptr<KernelFile> kernel = request.mount().files.FindKernelFile(handle.id);
  if (lock.kind != LockKind::kRange) return done(lock);
  if (!kernel->IsExact() && !kernel->IsUnbounded())
    return ResolveRangeFromCaller(request, handle, lock, std::move(done));
  for (const uint64_t size : {kUnboundedSize, kUnboundedSizeAfterTruncation}) {
    if (kernel->MayBeKernelSize(size) && lock.begin >= size - kMaxEndDistance &&
        lock.begin <= size + kMaxEndDistance)
      return MoveRangeToEnd(request, handle, lock, static_cast<int64_t>(lock.begin - size), std::move(done));
  }
  done(lock);
}

// Runs `done` once the locks that were closed through this mount are free, unless the request is interrupted.
void WaitForClosedLocks(const KernelRequest& request, const MountHandle& handle, Task done) {
  MountState& mount = request.mount();
  if (mount.files.Find(handle.id)->lock_releases.empty()) return done();
  Callback<void> resume = mount.deadlines.Guard<void>(
      {.cancellation = request.options().cancellation}, false, "waiting for earlier unlocks",
      [request, done = std::move(done)](const Result<void>& waited) mutable {
        waited ? done() : request.ReplyError(EINTR);
      });
  WaitForLockReleases(mount, handle.id, [resume = std::move(resume)]() mutable { resume({}); });
}

// As FileHandle::SetLock. Only a caller that is being killed gets kOutcomeUnknown.
void ChangeLock(const KernelRequest& request, const MountHandle& handle, const FileLock& lock, bool wait,
                Callback<void> done) {
  handle.file->SetLock(lock, wait, request.options(),
                       [request, &handle, lock, done = std::move(done)](Result<void> result) mutable {
                         if (result || result.error().code != ErrorCode::kOutcomeUnknown)
                           return done(std::move(result));
                         // This follows the interrupted request, and succeeds if that has taken effect.
                         const KernelRequest uninterruptible(request.get());
                         handle.file->SetLock(
                             lock, /*wait=*/false, uninterruptible.options(),
                             [uninterruptible, done = std::move(done)](Result<void> repeated) mutable {
                               // The registration must not outlive `uninterruptible`, and `request` is
                               // cancelled already.
                               fuse_req_interrupt_func(uninterruptible.get(), nullptr, nullptr);
                               done(std::move(repeated));
                             });
                       });
}

// As on a local file system, a conversion that conflicts gives up the old lock, so two do not deadlock.
void ConvertFlock(const KernelRequest& request, const MountHandle& handle, const FileLock& lock, bool wait,
                  Callback<void> done) {
  ChangeLock(request, handle, lock, /*wait=*/false,
             [request, &handle, lock, wait, done = std::move(done)](Result<void> converted) mutable {
               if (converted || converted.error().code != ErrorCode::kWouldBlock)
                 return done(std::move(converted));
               ChangeLock(request, handle, {.kind = lock.kind, .owner = lock.owner}, /*wait=*/false,
                          [request, &handle, lock, wait, converted,
                           done = std::move(done)](Result<void> unlocked) mutable {
                            if (!unlocked || !wait) return done(unlocked ? converted : unlocked);
                            ChangeLock(request, handle, lock, wait, std::move(done));
                          });
             });
}

bool HasOwnerOf(const std::vector<FileLock>& unlocks, const FileLock& lock) {
  return std::ranges::any_of(unlocks, [&](const FileLock& unlock) {
    return unlock.kind == lock.kind && unlock.owner == lock.owner;
  });
}

LockFilter SelectLocksOfOwners(std::vector<FileLock> unlocks) {
  return [unlocks = std::move(unlocks)](const FileLock& lock) { return HasOwnerOf(unlocks, lock); };
}

void Unlock(const KernelRequest& request, const MountHandle& handle, const FileLock& unlock,
            Callback<void> done) {
  const auto stores = std::make_shared<LostLockStores>(request.mount().files, handle.id);
  stores->VerifyAndReject(SelectLocksOfOwners({unlock}), request.options(),
                          [=, &handle, done = std::move(done)]() mutable {
                            stores->WaitForDrops([=, &handle, done = std::move(done)]() mutable {
                              ChangeLock(request, handle, unlock, /*wait=*/false, std::move(done));
                            });
                          });
}

void SetResolvedLock(const KernelRequest& request, const MountHandle& handle, const FileLock& lock,
                     bool wait) {
  // Returns whether the owner may have had a lock before.
  const auto record_owner = [&mount = request.mount(), &handle, lock] {
    if (lock.mode == LockMode::kUnlocked) return false;
    return !mount.files.Find(handle.id)
                ->lock_owners.insert_or_assign({lock.kind, lock.owner}, &handle)
                .second;
  };
  Callback<void> reply = [request, &handle, record_owner, wait, mode = lock.mode](Result<void> result) {
    request.mount().inherited_locks.RecordHolder(handle);
    if (result && mode != LockMode::kUnlocked)
      InheritedLocks::AddEarlierOpeners(handle, request.mount().files.ListHandles());
    record_owner();  // Another thread's close may have removed it during the wait.
    const bool is_interrupted = !result && request.options().cancellation->IsCancelled() &&
                                (wait || result.error().code != ErrorCode::kWouldBlock);
    request.ReplyError(result ? 0 : is_interrupted ? EINTR : ConvertToErrno(result.error().code));
  };
  if (lock.mode == LockMode::kUnlocked) {
    return Unlock(request, handle, lock,
                  [request, &handle, lock, reply = std::move(reply)](Result<void> result) mutable {
                    // The owner's close then needs no request.
                    if (result && lock.begin == 0 && lock.end == UINT64_MAX)
                      request.mount().files.Find(handle.id)->lock_owners.erase({lock.kind, lock.owner});
                    reply(std::move(result));
                  });
  }
  if (record_owner() && lock.kind == LockKind::kFlock)
    return ConvertFlock(request, handle, lock, wait, std::move(reply));
  ChangeLock(request, handle, lock, wait, std::move(reply));
}

void SetLock(fuse_req_t raw_request, const fuse_file_info* info, const FileLock& lock, bool wait) {
  const KernelRequest request(raw_request, /*is_interruptible=*/wait && lock.mode != LockMode::kUnlocked);
  MountHandle& handle = request.GetHandle(info);
  handle.has_lock_request = true;
  ResolveRange(request, handle, lock, [request, &handle, wait](const FileLock& resolved) {
    WaitForClosedLocks(request, handle, [=, &handle] { SetResolvedLock(request, handle, resolved, wait); });
  });
}

void TestResolvedLock(const KernelRequest& request, const MountHandle& handle, const FileLock& lock) {
  handle.file->TestLock(lock, request.options(),
                        request.MakeContinuation<std::optional<FileLock>>(
                            [](const KernelRequest& self, const std::optional<FileLock>& conflict) {
                              struct flock result {};
                              result.l_type = F_UNLCK;
                              if (conflict) {
                                result.l_type = conflict->mode == LockMode::kShared ? F_RDLCK : F_WRLCK;
                                result.l_start = conflict->begin;
                                result.l_len =
                                    conflict->end == UINT64_MAX ? 0 : conflict->end - conflict->begin;
                                result.l_pid = conflict->pid;
                              }
                              fuse_reply_lock(self.get(), &result);
                            }));
}

void TestRangeLock(fuse_req_t raw_request, fuse_ino_t, fuse_file_info* info, struct flock* lock) {
  const KernelRequest request(raw_request);
  const MountHandle& handle = request.GetHandle(info);
  ResolveRange(request, handle, ConvertRangeLock(*lock, info->lock_owner),
               [request, &handle](const FileLock& resolved) {
                 WaitForClosedLocks(request, handle,
                                    [=, &handle] { TestResolvedLock(request, handle, resolved); });
               });
}

void EndLockRelease(MountState& mount, FileId file, LockRelease& release) {
  release.is_complete = true;
  std::deque<std::shared_ptr<LockRelease>>& releases = mount.files.Find(file)->lock_releases;
  std::vector<Task> waiters = std::exchange(release.owner_waiters, {});
  while (!releases.empty() && releases.front()->is_complete) {
    std::ranges::move(releases.front()->waiters, std::back_inserter(waiters));
    releases.pop_front();
  }
  for (Task& waiter : waiters) waiter();
}

LockRelease* FindReleaseOfUnconfirmedLock(const MountFile& state, const LockFilter& is_owned) {
  for (const std::shared_ptr<LockRelease>& release : state.lock_releases) {
    if (release->is_complete) continue;
    const LockFilter is_closed = [&](const FileLock& lock) {
      return HasOwnerOf(release->unlocks, lock) && is_owned(lock);
    };
    for (const std::shared_ptr<MountHandle>& holder : state.kernel->handles()) {
      if (!holder->file->AreLocksCurrent() && holder->file->HasLock(is_closed)) return release.get();
    }
  }
  return nullptr;
}

// The process id is 0 for any process in another pid namespace.
bool IsLockOfProcess(const FileLock& lock, uint32_t process_id) {
  return lock.pid == process_id && (lock.kind == LockKind::kRange || process_id != 0);
}

// A read-only `reader` has no opener_process_id, so it counts as that of another process.
bool IsMappableByOtherProcess(const MountHandle& handle, const MountHandle& reader) {
  return handle.is_readable && handle.is_writable &&
         (handle.opener_process_id != reader.opener_process_id || handle.opener_process_id == 0);
}

// Omits the processes whose handles already count as mapped.
std::vector<uint32_t> ListOpenersWithUnconfirmedLocks(MountState& mount, const MountHandle& reader) {
  const MountFile& state = *mount.files.Find(reader.id);
  if (state.lock_owners.empty()) return {};
  std::set<uint32_t> process_ids;
  for (const std::shared_ptr<MountHandle>& holder : state.kernel->handles()) {
    if (holder->file->AreLocksCurrent()) continue;
    for (const std::shared_ptr<MountHandle>& handle : state.kernel->handles()) {
      if (IsMappableByOtherProcess(*handle, reader) && !MayHaveWritableMapping(*handle) &&
          (handle == holder || holder->file->HasLock(SelectLocksOfProcess(handle->opener_process_id)))) {
        process_ids.insert(handle->opener_process_id);
      }
    }
  }
  return {process_ids.begin(), process_ids.end()};
}

}  // namespace

absl::AnyInvocable<void(Task)> BeginLockRelease(MountState& mount, const MountHandle& handle,
                                                std::optional<uint64_t> range_owner) {
  MountFile& state = *mount.files.Find(handle.id);
  std::vector<FileLock> unlocks;
  std::erase_if(state.lock_owners, [&](const auto& entry) {
    const bool is_released =
        range_owner ? entry.first == std::pair(LockKind::kRange, *range_owner) : entry.second == &handle;
    if (is_released) unlocks.push_back({.kind = entry.first.first, .owner = entry.first.second});
    return is_released;
  });
  const auto stores = std::make_shared<LostLockStores>(mount.files, handle.id);
  // The kernel does not wait for a release, so the flush that precedes it drops the pages for its locks too.
  stores->Reject([&](const FileLock& lock) {
    const auto setter = state.lock_owners.find({lock.kind, lock.owner});
    return HasOwnerOf(unlocks, lock) || (setter != state.lock_owners.end() && setter->second == &handle);
  });
  if (unlocks.empty()) return [stores](Task done) { stores->WaitForDrops(std::move(done)); };
  // A lost lock fails all changes of its user, and the kernel does not wait for a release.
  for (const FileLock& unlock : unlocks) {
    const auto is_lost = [&](const FileLock& lock) {
      return lock.mode == LockMode::kUnlocked && lock.kind == unlock.kind && lock.owner == unlock.owner;
    };
    if (handle.file->HasLock(is_lost))
      handle.file->SetLock(unlock, /*wait=*/false, {kNoTimeout}, [](const Result<void>&) {});
  }
  auto release_locks = [&mount, unlocks, stores, id = handle.id, file = handle.file,
                        release = state.lock_releases.emplace_back(
                            std::make_shared<LockRelease>(LockRelease{.unlocks = unlocks}))](Task done) {
    RunConcurrentLoop(
        unlocks.size(), unlocks.size(),
        [unlocks, file](size_t index, Callback<void> unlocked) {
          file->SetLock(unlocks[index], /*wait=*/false, {kNoTimeout}, std::move(unlocked));
        },
        [&mount, id, stores, release, done = std::move(done)](const Result<void>&) mutable {
          // A write-back or a page read can wait for the release, so the release must not wait for a drop.
          EndLockRelease(mount, id, *release);
          stores->WaitForDrops(std::move(done));
        });
  };
  return [stores, is_released = SelectLocksOfOwners(unlocks), release_locks](Task done) {
    stores->VerifyAndReject(is_released, {kNoTimeout}, [release_locks, done = std::move(done)]() mutable {
      release_locks(std::move(done));
    });
  };
}

void WaitForClosedLostLocks(const KernelRequest& request, const MountHandle& handle, Task done) {
  handle.file->AreLocksCurrent() ? done() : WaitForClosedLocks(request, handle, std::move(done));
}

void WaitForOwnClosedLocks(const KernelRequest& request, FileId file, const LockFilter& is_owned,
                           Callback<void> done) {
  const MountFile* state = request.mount().files.Find(file);
  LockRelease* release = state == nullptr ? nullptr : FindReleaseOfUnconfirmedLock(*state, is_owned);
  if (release == nullptr) return done({});
  Callback<void> resume = request.mount().deadlines.Guard<void>(
      {.cancellation = request.options().cancellation}, false,
      "waiting for the unlock of a closed descriptor",
      [request, file, is_owned, done = std::move(done)](const Result<void>& waited) mutable {
        waited ? WaitForOwnClosedLocks(request, file, is_owned, std::move(done)) : done(waited);
      });
  release->owner_waiters.emplace_back([resume = std::move(resume)]() mutable { resume({}); });
}

LockFilter SelectLocksOfProcess(uint32_t process_id) {
  return [process_id](const FileLock& lock) { return IsLockOfProcess(lock, process_id); };
}

LockFilter SelectLocksOfThread(uint32_t thread_id, std::optional<uint64_t> owner) {
  return [thread_id, owner, process_id = std::optional<uint32_t>()](const FileLock& lock) mutable {
    if (lock.kind == LockKind::kRange && lock.owner == owner) return true;
    // The process id is 0 for any process in another pid namespace.
    if (lock.pid == 0 && (owner || lock.kind != LockKind::kRange)) return false;
    if (!process_id) process_id = ReadProcessId(thread_id);
    return lock.pid == *process_id;
  };
}

LockFilter SelectLocksOfReader(uint32_t thread_id, uint64_t owner) {
  return [is_owned = SelectLocksOfThread(thread_id, owner)](const FileLock& lock) {
    return lock.kind == LockKind::kRange && is_owned(lock);
  };
}

LockFilter SelectLocksOfMappings(MountState& mount, FileId file) {
  return [&mount, file](const FileLock& lock) {
    const MountFile* state = mount.files.Find(file);
    if (state == nullptr) return false;
    const auto setter = state->lock_owners.find({lock.kind, lock.owner});
    if (setter != state->lock_owners.end() && MayHaveWritableMapping(*setter->second)) return true;
    return std::ranges::any_of(state->kernel->handles(), [&](const auto& handle) {
      return IsLockOfProcess(lock, handle->opener_process_id) && MayHaveWritableMapping(*handle);
    });
  };
}

void InspectLockOwnerMappings(MountState& mount, const MountHandle& reader,
                              absl::AnyInvocable<void(std::set<uint32_t>)> done) {
  const std::vector<uint32_t> process_ids = ListOpenersWithUnconfirmedLocks(mount, reader);
  if (process_ids.empty()) return done({});
  const auto unmapped_process_ids = std::make_shared<std::set<uint32_t>>();
  const auto has_timed_out = [&mount, end_time = mount.loop.GetTime() + kMappingInspectionTimeout] {
    return mount.loop.GetTime() >= end_time;
  };
  RunConcurrentLoop(
      process_ids.size(), process_ids.size(),
      [=, &mount, file = reader.id](size_t index, Callback<void> inspected) {
        const uint32_t process_id = process_ids[index];
        const auto may_map = std::make_shared<std::atomic<bool>>(true);
        mount.inspector.Inspect(
            process_id, has_timed_out,
            [=, inspected = std::move(inspected)](const ProcessSettings&) mutable {
              if (!*may_map) unmapped_process_ids->insert(process_id);
              inspected({});
            },
            [=, device_number = mount.agent.device_number()] {
              *may_map = MayHaveSharedMapping(process_id, device_number, file.value);
            });
      },
      [unmapped_process_ids, done = std::move(done)](const Result<void>&) mutable {
        done(std::move(*unmapped_process_ids));
      });
}

void RecordSharedPages(const MountHandle& reader, const std::set<uint32_t>& unmapped_process_ids) {
  const std::shared_ptr<KernelFile> kernel = reader.kernel.lock();
  for (const std::shared_ptr<MountHandle>& handle : kernel->handles()) {
    if (IsMappableByOtherProcess(*handle, reader) &&
        !unmapped_process_ids.contains(handle->opener_process_id))
      handle->may_share_pages = true;
  }
}

void VerifyOwnerLocks(const KernelRequest& request, const MountHandle& handle, LockFilter is_owned,
                      Task done) {
  auto verify = [file = handle.file, is_owned, done = std::move(done)](const KernelRequest& self) mutable {
    file->VerifyOwnerLocks(
        std::move(is_owned), /*adopts_locks=*/true, self.options(),
        self.MakeContinuation<void>([done = std::move(done)](const KernelRequest&) mutable { done(); }));
  };
  WaitForOwnClosedLocks(request, handle.id, is_owned, request.MakeContinuation<void>(std::move(verify)));
}

void WaitForLockReleases(MountState& mount, FileId file, Task done) {
  const std::deque<std::shared_ptr<LockRelease>>& releases = mount.files.Find(file)->lock_releases;
  if (releases.empty()) return done();
  releases.back()->waiters.push_back(std::move(done));
}

void WaitForOwnerLockReleases(MountState& mount, FileId file, const FileLock& lock, Task done) {
  // An owner sets no new lock during its release, so the first one frees `lock`.
  for (const std::shared_ptr<LockRelease>& release : mount.files.Find(file)->lock_releases) {
    if (!release->is_complete && HasOwnerOf(release->unlocks, lock))
      return release->owner_waiters.push_back(std::move(done));
  }
  done();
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
                        .owner = info->lock_owner,
                        .pid = ReadProcessId(fuse_req_ctx(request)->pid)};
    SetLock(request, info, lock, (operation & LOCK_NB) == 0);
  };
}

}  // namespace fairfs
