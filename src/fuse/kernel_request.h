// One request from the kernel, from its arrival to its reply.
#pragma once

#include <fuse_lowlevel.h>

#include "client/client_core.h"
#include "client/deadline_monitor.h"
#include "fuse/direct_read_limiter.h"
#include "fuse/directory_read_ahead.h"
#include "fuse/directory_tracker.h"
#include "fuse/inherited_locks.h"
#include "fuse/kernel_channel.h"
#include "fuse/open_file_table.h"
#include "fuse/path_walk.h"
#include "fuse/process_inspector.h"

namespace fairfs {

// The state of a mount. Everything runs on `loop`.
struct MountState {
  EventLoop& loop;
  ClientCore& client;
  uint64_t write_behind_bytes = 0;  // For the files and processes that have no setting.
  KernelAgent agent{loop};
  InodeLockTracker inode_locks{[this](NodeId node, Task done) {
    agent.Send({.kind = AgentCommand::Kind::kWaitForInodeLock, .node = node},
               [done = std::move(done)](int64_t) mutable { done(); });
  }};
  KernelChannel channel{loop, agent, inode_locks};
  MetadataCache metadata{loop, client};
  MountReadCache read_cache{loop, client.GetLeaseClient()};
  OpenFileTable files{loop, client, agent, channel, metadata, read_cache};
  DirectoryReadAhead directory_read_ahead{loop, client, metadata, read_cache};
  DirectoryTracker directories{loop, client, agent, metadata};
  DirectReadLimiter direct_reads{loop};
  ProcessInspector inspector{loop};
  PathWalkTable walks{loop};
  InheritedLocks inherited_locks;
  DeadlineMonitor deadlines{loop};
  uint64_t kernel_request_count = 0;
};

// A copyable handle; exactly one copy replies. Operations retry without a deadline, and are cancelled only
// if the calling process is being killed, so that programs see a delay and no EINTR.
class KernelRequest {
 public:
  // If `is_interruptible`, any signal cancels the request, as a wait for a lock requires.
  explicit KernelRequest(fuse_req_t request, bool is_interruptible = false);

  // Lets the request run for `delay` after the signal that cancels it.
  void DelayCancellation(Duration delay) const;

  fuse_req_t get() const { return request_; }
  MountState& mount() const { return mount_; }
  PathWalk& walk() const { return *walk_; }
  const CallOptions& options() const { return options_; }
  MountHandle& GetHandle(const fuse_file_info* info) const { return mount_.files.GetHandle(info->fh); }
  uint32_t GetThreadId() const { return fuse_req_ctx(request_)->pid; }
  RequestContext BuildContext() const;
  // The result refers to this object.
  MetadataCaller GetCaller() const {
    return {[this] { return BuildContext(); }, options_};
  }

  void ReplyError(int error_number) const;

  // Returns a callback that replies with the error, or calls `on_success` with the value.
  template <typename T, typename OnSuccess>
  Callback<T> MakeContinuation(OnSuccess on_success) const {
    return [self = *this, on_success = std::move(on_success)](Result<T> result) mutable {
      if (!result) return self.ReplyError(ConvertToErrno(result.error().code));
      if constexpr (std::is_void_v<T>) {
        on_success(self);
      } else {
        on_success(self, std::move(*result));
      }
    };
  }

  // Sends `request` with the caller's context. `on_success` is called as (const KernelRequest&, Reply).
  template <typename Request, typename OnSuccess>
  void CallMetadata(Request request, OnSuccess on_success) const {
    request.context = BuildContext();
    mount_.client.CallMetadata(std::move(request), options_,
                               MakeContinuation<typename Request::Reply>(std::move(on_success)));
  }

  // Sends `request` and replies with its status.
  template <typename Request>
  void CallMetadata(Request request) const {
    CallMetadata(std::move(request), [](const KernelRequest& self, const auto&) { self.ReplyError(0); });
  }

 private:
  fuse_req_t request_;
  MountState& mount_;
  std::shared_ptr<PathWalk> walk_;
  CallOptions options_;
  NodeId node_ = mount_.channel.GetCurrentNode();
};

// Without timeouts.
fuse_entry_param BuildEntry(NodeId node, const FileAttributes& attributes);

// Syncs `handle`, and keeps an error for its own fsync or close.
void SyncForOtherCaller(const std::shared_ptr<MountHandle>& handle, const CallOptions& options, Task done);
// Runs `done` once the file's size and modification time include the earlier writes through this mount.
void SyncLastWriter(const KernelRequest& request, FileId file, Task done);

// If the first writer of `handle` is another program than its opener, as after a shell's redirection, this
// applies that program's job and write-behind. Runs `done` unless it has replied with an error.
void AdoptWriterSettings(const KernelRequest& request, const std::shared_ptr<MountHandle>& handle, Task done);
// A handle that root has opened keeps the set-id bits, so this clears them before another user's write. The
// leader then also keeps others from setting them. Runs `done` unless it has replied with an error.
void ClearSetIdBitsForWriter(const KernelRequest& request, const std::shared_ptr<MountHandle>& handle,
                             Task done);
// Turns the write-behind of `handle` off if the writing process has done so, and then runs `done`.
void ApplyWriterSettings(const KernelRequest& request, const std::shared_ptr<MountHandle>& handle,
                         bool may_be_asynchronous, Task done);

// Answers a kDrainWrites notice of DrainPurpose::kClosedLocks or kExecution.
void HandleCloseNotice(MountState& mount, const LeaseNotice& notice, NoticeCallback done);
// Replies ETXTBSY if another mount is executing the file, and otherwise runs `done`.
void CheckRemoteExecution(const KernelRequest& request, FileId file, Task done);

// Each adds its handlers to `operations`.
void AddNamespaceOperations(fuse_lowlevel_ops& operations);
void AddAttributeOperations(fuse_lowlevel_ops& operations);
void AddFileOperations(fuse_lowlevel_ops& operations);
void AddDataOperations(fuse_lowlevel_ops& operations);
void AddLockOperations(fuse_lowlevel_ops& operations);

// Returns a function that releases the range locks of `range_owner`, or else all locks that were set through
// `handle`, and then runs its argument. Later lock requests for the file wait until then, because the kernel
// reuses owner ids.
absl::AnyInvocable<void(Task)> BeginLockRelease(MountState& mount, const MountHandle& handle,
                                                std::optional<uint64_t> range_owner);
// The kernel releases a closed descriptor's locks in the background. If a lock of `handle` may be lost, this
// waits for such releases, so that the lock does not fail a call that follows the close.
void WaitForClosedLostLocks(const KernelRequest& request, const MountHandle& handle, Task done);
// The same, but only for the releases of the locks that `is_owned` selects and that may be lost.
void WaitForOwnClosedLocks(const KernelRequest& request, FileId file, const LockFilter& is_owned,
                           Callback<void> done);
// The loss of a lock also fails the calls of its process through other descriptors. These select locks for
// FileHandle::VerifyOwnerLocks. The first selects the locks that the process has set.
LockFilter SelectLocksOfProcess(uint32_t process_id);
// Selects the locks of any kind that the thread's process has set, and the range locks of `owner`, which the
// kernel passes only for reads and writes. F_OFD_SETLK and flock locks have other owners.
LockFilter SelectLocksOfThread(uint32_t thread_id, std::optional<uint64_t> owner = std::nullopt);
// The same without flock locks.
LockFilter SelectLocksOfReader(uint32_t thread_id, uint64_t owner);
// Selects the locks of the handles of `file` that may have a writable mapping of cached pages, and the
// locks of their openers. Any write-back of the file may contain stores that were made under them.
LockFilter SelectLocksOfMappings(MountState& mount, FileId file);
// Precedes a page read through `reader`. Invokes `done`, possibly at once, with the other processes that may
// have lost a lock on the file and are known not to map it. A later mmap drops the pages.
void InspectLockOwnerMappings(MountState& mount, const MountHandle& reader,
                              absl::AnyInvocable<void(std::set<uint32_t>)> done);
// Precedes the reply to that read. Other processes can then store to its pages without a request.
void RecordSharedPages(const MountHandle& reader, const std::set<uint32_t>& unmapped_process_ids);
// Prepares a change of the file through `handle`. Runs `done` unless it has replied with an error.
void VerifyOwnerLocks(const KernelRequest& request, const MountHandle& handle, LockFilter is_owned,
                      Task done);
// Runs `done` once the releases that have begun have ended. The handle of each must stay open until then.
void WaitForLockReleases(MountState& mount, FileId file, Task done);
// The same for the releases of the owner of `lock`.
void WaitForOwnerLockReleases(MountState& mount, FileId file, const FileLock& lock, Task done);

}  // namespace fairfs
