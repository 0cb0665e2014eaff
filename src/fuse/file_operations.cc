// Opening, syncing and closing files.
#include <fcntl.h>
#include <linux/fuse.h>
#include <spdlog/spdlog.h>

#include "common/batch_jobs.h"
#include "fuse/kernel_request.h"

namespace fairfs {
namespace {

constexpr int kExecutionFlag = 040;  // The kernel's __FMODE_EXEC.
constexpr Duration kExitPollInterval = 1s;
constexpr uint64_t kMaxWriteBehindBytes = kGiB;
constexpr size_t kMaxInspectedWriterCount = 1024;
constexpr Duration kWriterInspectionTimeout = 1s;

// libfuse 3.14 cannot set FOPEN_PARALLEL_DIRECT_WRITES, so the replies to open and create are built here.
fuse_open_out BuildOpenReply(const MountHandle& handle) {
  const std::shared_ptr<KernelFile> kernel = handle.kernel.lock();
  // Dropping the pages would lose the data of a read whose buffer is a mapping of them.
  const bool keeps_pages = kernel->HasReadPages();
  const uint32_t direct_flags = handle.uses_generic_io ? 0 : FOPEN_DIRECT_IO | FOPEN_PARALLEL_DIRECT_WRITES;
  return {.fh = handle.number, .open_flags = direct_flags | (keeps_pages ? FOPEN_KEEP_CACHE : 0)};
}

void CloseHandle(MountState& mount, const MountHandle& handle) {
  MountFile& state = *mount.files.Find(handle.id);
  if (state.last_writer.lock().get() == &handle) state.last_writer.reset();
  if (state.last_write_back_handle.lock().get() == &handle) state.last_write_back_handle.reset();
  mount.files.RemoveHandle(handle);
}

// If the caller has gone, the kernel refuses the reply and will never release the handle. That returns false.
template <typename Reply>
bool SendOpenReply(const KernelRequest& request, const MountHandle& handle, const Reply& reply) {
  MountState& mount = request.mount();
  if (fuse_reply_buf(request.get(), reinterpret_cast<const char*>(&reply), sizeof(reply)) == 0) return true;
  CloseHandle(mount, handle);
  return false;
}

OpenRequest BuildOpenRequest(const KernelRequest& request, PathReference path, int flags,
                             const ProcessSettings& settings) {
  OpenRequest open{.context = request.BuildContext(),
                   .path = std::move(path),
                   .is_readable = (flags & O_ACCMODE) != O_WRONLY,
                   .is_writable = (flags & O_ACCMODE) != O_RDONLY,
                   .is_for_execution = (flags & kExecutionFlag) != 0,
                   .exclusive = (flags & O_EXCL) != 0,
                   .truncate = (flags & O_TRUNC) != 0,
                   .follow_symlink = false,
                   .umask = fuse_req_ctx(request.get())->umask,
                   .keeps_access_time = (flags & O_NOATIME) != 0};
  open.context.job = settings.job;
  return open;
}

bool MayBufferWrites(int flags) {
  return (flags & O_ACCMODE) != O_RDONLY && (flags & (O_DSYNC | O_APPEND)) == 0;
}

// The process's setting overrides the file's, which overrides the mount's.
// Write-behind raises one blocking writer's rate 3 to 6 times (journal/everyday-speed.md,
// journal/earlier-measurements.md). It is off by default because a write that has returned is then neither
// durable nor visible to other nodes before fsync or close. Turn it on for files that one node writes, with
// programs that check the result of those calls. Files with writers on several nodes gain nothing.
uint64_t ChooseWriteBehindBytes(const MountState& mount, const FileHandle& file, int flags,
                                std::optional<uint64_t> process_setting) {
  if (!MayBufferWrites(flags)) return 0;
  return std::min(process_setting.value_or(file.GetWriteBehindSetting().value_or(mount.write_behind_bytes)),
                  kMaxWriteBehindBytes);
}

std::shared_ptr<MountHandle> BuildHandle(const KernelRequest& request, std::shared_ptr<FileHandle> file,
                                         int flags) {
  auto handle = std::make_shared<MountHandle>();
  handle->id = FileId{file->GetAttributes().inode};
  handle->opener = {request.GetThreadId(), fuse_req_ctx(request.get())->uid};
  handle->file = std::move(file);
  handle->open_flags = flags;
  handle->is_readable = (flags & O_ACCMODE) != O_WRONLY;
  handle->is_writable = (flags & O_ACCMODE) != O_RDONLY;
  if (handle->is_writable) handle->opener_process_id = ReadProcessId(request.GetThreadId());
  handle->is_appending = handle->is_writable && (flags & O_APPEND) != 0;
  handle->is_executing = (flags & kExecutionFlag) != 0;
  // The kernel's generic path advances io_uring's offset, but runs the writes of a file one at a time.
  handle->uses_generic_io =
      (flags & O_DIRECT) != 0 && !request.mount().agent.traits().advances_direct_ring_offset;
  handle->may_share_pages = handle->uses_generic_io && handle->is_readable;
  handle->may_lock_untraced =
      handle->is_appending && !handle->is_readable && !MayTraceThread(request.GetThreadId());
  return handle;
}

// Calls `on_success` as (const KernelRequest&, std::shared_ptr<MountHandle>).
template <typename OnSuccess>
void OpenHandle(const KernelRequest& request, OpenRequest open, int flags, const ProcessSettings& settings,
                OnSuccess on_success) {
  std::optional<uint64_t> process_setting;
  if (const auto& setting = settings.write_behind_bytes; setting && open.is_writable) {
    if (!*setting) {
      spdlog::error("process {}: FAIRFS_WRITE_BEHIND: {}", request.GetThreadId(), setting->error().message);
      return request.ReplyError(EINVAL);
    }
    process_setting = **setting;
  }
  open.buffers_by_default =
      MayBufferWrites(flags) && process_setting.value_or(request.mount().write_behind_bytes) != 0;
  open.obeys_write_behind_attribute = MayBufferWrites(flags) && !process_setting;
  auto finish = [flags, process_setting, on_success, open_time = request.mount().loop.GetTime()](
                    const KernelRequest& self, std::shared_ptr<FileHandle> file) {
    const uint64_t write_behind_bytes = ChooseWriteBehindBytes(self.mount(), *file, flags, process_setting);
    file->SetWriteBehindBytes(write_behind_bytes);
    const std::shared_ptr<MountHandle> handle =
        BuildHandle(self, self.mount().read_cache.CloseWithLastOwner(std::move(file)), flags);
    handle->open_time = open_time;
    if (handle->is_writable) handle->opener_program = IdentifyProgram(self.GetThreadId());
    handle->has_write_behind = write_behind_bytes != 0;
    if (handle->has_write_behind)
      handle->inspected_writers.insert(IdentifyProgramRun(ReadProcessId(self.GetThreadId())));
    on_success(self, handle);
  };
  // If another client has made a symlink or special file of that name, the kernel must repeat its lookup.
  // So it must for any file if only the kernel knows the caller's groups.
  auto handle_reply = [request, is_create = open.create, name = open.path,
                       has_unknown_groups = open.context.credentials.has_unknown_groups,
                       resume = request.MakeContinuation<std::shared_ptr<FileHandle>>(std::move(finish))](
                          Result<std::shared_ptr<FileHandle>> file) mutable {
    if (!file && is_create &&
        (file.error().code == ErrorCode::kSymlinkLoop || file.error().code == ErrorCode::kInvalidArgument ||
         (has_unknown_groups && file.error().code == ErrorCode::kPermissionDenied)) &&
        request.walk().BeginCreateRetry(name)) {
      fuse_reply_err(request.get(), ESTALE);
      return;
    }
    resume(std::move(file));
  };
  request.mount().client.Open(std::move(open), /*write_behind_bytes=*/0, request.options(),
                              std::move(handle_reply));
}

// Replies ETXTBSY for a conflict. After any other failure, as from a leader of an earlier release, the
// caller's own request decides. `opened_handle` may be null, and is closed after a refusal.
void SendExecutionCheck(const KernelRequest& request, FileId file, bool is_for_execution, Task done,
                        std::shared_ptr<MountHandle> opened_handle = nullptr) {
  request.mount().client.CallMetadata(
      CheckExecutionRequest{request.BuildContext(), file, is_for_execution}, request.options(),
      [request, handle = std::move(opened_handle),
       done = std::move(done)](const Result<EmptyReply>& reply) mutable {
        const bool is_cancelled = request.options().cancellation->IsCancelled();
        if (!is_cancelled && (reply || reply.error().code != ErrorCode::kWouldBlock)) return done();
        if (handle) CloseHandle(request.mount(), *handle);
        request.ReplyError(is_cancelled ? EINTR : ETXTBSY);
      });
}

// The check before an open misses another client's overlapping open. So it is repeated once this mount
// reports `handle` to that client's check, and at least one of the two finds the conflict.
void RepeatExecutionCheck(const KernelRequest& request, const std::shared_ptr<MountHandle>& handle,
                          Task done) {
  const std::shared_ptr<CachedInode> inode =
      handle->is_executing ? request.mount().metadata.Find(handle->id) : nullptr;
  const bool may_conflict = handle->is_executing
                                ? !inode || inode->lease.writer_count != 0
                                : handle->is_writable && IsExecutable(handle->file->GetAttributes());
  if (!may_conflict) return done();
  SendExecutionCheck(request, handle->id, handle->is_executing, std::move(done), handle);
}

void ReplyOpened(const KernelRequest& request, const std::shared_ptr<MountHandle>& handle,
                 const FileAttributes& attributes, uint64_t grant_number) {
  request.mount().files.AddHandle(handle, attributes, grant_number,
                                  request.mount().files.sizes().Find(handle->id.value), [request, handle] {
                                    RepeatExecutionCheck(request, handle, [request, handle] {
                                      SendOpenReply(request, *handle, BuildOpenReply(*handle));
                                    });
                                  });
}

void OpenExisting(const KernelRequest& request, FileId file, int flags, const ProcessSettings& settings) {
  MountState& mount = request.mount();
  const OpenRequest open = BuildOpenRequest(request, {file}, flags & ~O_EXCL, settings);
  const PathReference* name = request.walk().FindLookupName(file.value);
  if (name == nullptr) name = mount.files.timeouts().FindName(file);
  if (name != nullptr && !open.is_writable && (flags & O_DIRECT) == 0)
    mount.directory_read_ahead.RecordOpen(request.GetThreadId(), *name, open);
  // The kernel has checked the permissions.
  const std::shared_ptr<CachedInode> inode = open.is_writable ? nullptr : mount.metadata.Find(file);
  if (std::shared_ptr<FileHandle> kept = inode ? mount.read_cache.FindHandle(open) : nullptr) {
    kept->RecordReuse(inode->attributes);
    return ReplyOpened(request, BuildHandle(request, std::move(kept), flags), inode->attributes,
                       mount.read_cache.GetGrantNumber(file));
  }
  OpenHandle(request, open, flags, settings,
             [open, erasure_count = mount.read_cache.GetErasureCount(file)](
                 const KernelRequest& self, const std::shared_ptr<MountHandle>& handle) {
               self.mount().read_cache.Insert(open, erasure_count, handle->file);
               ReplyOpened(self, handle, handle->file->GetAttributes(),
                           handle->file->GetContentsGrantNumber());
             });
}

// Waits for the caller's settings unless it is killed.
template <typename OnSuccess>
void InspectCaller(const KernelRequest& request, OnSuccess on_success) {
  const auto is_cancelled = [token = request.options().cancellation] { return token->IsCancelled(); };
  request.mount().inspector.InspectProgram(
      request.GetThreadId(), is_cancelled,
      [request, is_cancelled, on_success](const ProcessSettings& settings) {
        is_cancelled() ? request.ReplyError(EINTR) : on_success(settings);
      });
}

// Replies ETXTBSY if another client has the file open for writing, and otherwise runs `done`.
void CheckRemoteWriters(const KernelRequest& request, FileId file, Task done) {
  const std::shared_ptr<CachedInode> inode = request.mount().metadata.Find(file);
  if (inode && inode->lease.writer_count == 0) return done();
  SendExecutionCheck(request, file, /*is_for_execution=*/true, std::move(done));
}

void Open(fuse_req_t raw_request, fuse_ino_t node, fuse_file_info* info) {
  const KernelRequest request(raw_request);
  const FileId file = GetFileId(node);
  if (node != file.value) return request.ReplyError(ESTALE);
  InspectCaller(request, [request, file, flags = info->flags](const ProcessSettings& settings) {
    if ((flags & kExecutionFlag) != 0)
      return CheckRemoteWriters(request, file, [=] { OpenExisting(request, file, flags, settings); });
    if ((flags & O_ACCMODE) == O_RDONLY) return OpenExisting(request, file, flags, settings);
    CheckRemoteExecution(request, file, [=] { OpenExisting(request, file, flags, settings); });
  });
}

// The reply sets the kernel's size, so it need not wait for that. It holds a directory lock, so it must not.
void ReplyCreated(const KernelRequest& request, const std::shared_ptr<MountHandle>& handle, bool is_empty) {
  OpenFileTable& files = request.mount().files;
  FileAttributes attributes = handle->file->GetAttributes();
  files.AddHandle(handle, attributes, handle->file->GetContentsGrantNumber(),
                  {is_empty ? std::optional(uint64_t{0}) : std::nullopt}, /*done=*/nullptr);
  KernelFile& kernel = *files.FindKernelFile(handle->id);
  if (is_empty) kernel.RecordTruncation(0);
  if (is_empty) request.walk().FinishCreate(attributes);
  attributes = kernel.AdjustAttributes(request.GetThreadId(), attributes);
  files.RecordSizeReply(handle->id, request.GetThreadId());

  struct {
    fuse_entry_out entry;
    fuse_open_out open;
  } reply{.entry = {.nodeid = attributes.inode}, .open = BuildOpenReply(*handle)};
  // The attributes expire at once, so only those that the kernel uses without asking again are needed.
  reply.entry.attr = {.ino = attributes.inode,
                      .size = attributes.size,
                      .mode = S_IFREG | attributes.mode,
                      .nlink = attributes.link_count,
                      .uid = attributes.uid,
                      .gid = attributes.gid,
                      .blksize = kMinStripeUnit};
  if (SendOpenReply(request, *handle, reply)) files.sizes().RecordEntryReply(attributes.inode, attributes);
}

void Create(fuse_req_t raw_request, fuse_ino_t parent, const char* name, mode_t mode, fuse_file_info* info) {
  const KernelRequest request(raw_request);
  InspectCaller(request, [request, path = PathReference{GetFileId(parent), name}, mode,
                          flags = info->flags](const ProcessSettings& settings) {
    OpenRequest open = BuildOpenRequest(request, path, flags, settings);
    open.create = true;
    open.mode = mode & ALLPERMS;
    const DirectoryChange change = request.mount().files.BeginDirectoryChange(path.base);
    open.directory_grant = change.grant;
    OpenHandle(request, std::move(open), flags, settings,
               [flags, change, name = path.path](const KernelRequest& self,
                                                 const std::shared_ptr<MountHandle>& handle) {
                 self.mount().metadata.FinishChange(change, name, handle->id,
                                                    handle->file->GetDirectoryAttributes());
                 ReplyCreated(self, handle, handle->file->IsCreated() || (flags & O_TRUNC) != 0);
               });
  });
}

// Waits for the handle's writes and for the buffered writes of the file, and invokes `done` with their errno.
// Each close of a copy of the descriptor calls this, as in a child that exits, so it consumes no error.
void SyncHandle(const std::shared_ptr<MountHandle>& handle, const CallOptions& options,
                absl::AnyInvocable<void(int)> done) {
  Task finish = [handle, options, done = std::move(done)]() mutable {
    if (options.cancellation && options.cancellation->IsCancelled()) return done(EINTR);
    std::optional<Error> error = handle->sync_error;
    if (!error) error = handle->file->GetBufferedWriteError();
    done(error ? ConvertToErrno(error->code) : 0);
  };
  if (!handle->is_dirty && handle->running_sync_count == 0 && !handle->file->HasBufferedWrites())
    return finish();
  SyncForOtherCaller(handle, options, std::move(finish));
}

// Like SyncHandle, but first reports the modification time of the write-backs. The kernel sends them through
// the handle of the latest mapping, whichever process has made the stores.
void SyncWithWriteBacks(MountState& mount, const std::shared_ptr<MountHandle>& handle,
                        const CallOptions& options, absl::AnyInvocable<void(int)> done) {
  const std::shared_ptr<MountHandle> writer = mount.files.Find(handle->id)->last_write_back_handle.lock();
  if (!writer || writer == handle || (!writer->is_dirty && writer->running_sync_count == 0))
    return SyncHandle(handle, options, std::move(done));
  SyncForOtherCaller(writer, options, [handle, options, done = std::move(done)]() mutable {
    SyncHandle(handle, options, std::move(done));
  });
}

// A descriptor that is not writable cannot have made any stores.
void SyncClosedHandle(MountState& mount, const std::shared_ptr<MountHandle>& handle,
                      absl::AnyInvocable<void(int)> done) {
  if (!handle->is_writable) return SyncHandle(handle, {kNoTimeout}, std::move(done));
  SyncWithWriteBacks(mount, handle, {kNoTimeout}, std::move(done));
}

// Returns FileView::zero_truncation_count, or nothing after a failure.
void QueryZeroTruncationCount(MountState& mount, FileId file, const CallOptions& options,
                              absl::AnyInvocable<void(std::optional<uint64_t>)> done) {
  mount.client.CallMetadata(GetLastSegmentsRequest{.context = BuildDaemonContext(), .file = file, .count = 0},
                            options, [done = std::move(done)](const Result<FileView>& view) mutable {
                              done(view ? view->zero_truncation_count : std::nullopt);
                            });
}

// A later truncation to size 0, by any client, removes the need to report a failed buffered write.
void RecordFailureTruncationCount(MountState& mount, const std::shared_ptr<MountHandle>& handle, Task done) {
  handle->zero_truncation_count.reset();
  if (!GetUnreportedError(*handle)) return done();
  QueryZeroTruncationCount(mount, handle->id, {kLeaderUnreachableTime},
                           [handle, done = std::move(done)](std::optional<uint64_t> count) mutable {
                             handle->zero_truncation_count = count;
                             done();
                           });
}

// The kernel cannot interrupt a flush, so a process that is being killed gets a reply after a short wait and
// the work continues without it. A normal exit waits for buffered data, as a close does.
void ReplyIfExiting(const std::shared_ptr<std::optional<KernelRequest>>& pending,
                    const std::shared_ptr<MountHandle>& handle) {
  (*pending)->mount().loop.ScheduleAfter(kExitPollInterval, [pending, weak_handle = std::weak_ptr(handle)] {
    const std::shared_ptr<MountHandle> flushed = weak_handle.lock();
    if (!*pending || !flushed) return;
    const uint32_t thread_id = (*pending)->GetThreadId();
    const ProcessStatus status = ReadProcessStatus(thread_id);
    // Other mounts see stored data only once the sync has announced it.
    const bool has_unacknowledged_data =
        flushed->is_writable && (flushed->file->HasBufferedWrites() ||
                                 (flushed->has_write_behind && flushed->running_sync_count != 0));
    const bool may_abandon =
        status.is_exiting ? !has_unacknowledged_data || HasDiedOfSignal(thread_id) : status.is_being_killed;
    if (!may_abandon) return ReplyIfExiting(pending, flushed);
    (*pending)->ReplyError(EINTR);
    pending->reset();
  });
}

void Flush(fuse_req_t raw_request, fuse_ino_t, fuse_file_info* info) {
  const auto pending = std::make_shared<std::optional<KernelRequest>>(raw_request);
  MountState& mount = (*pending)->mount();
  const std::shared_ptr<MountHandle> handle = (*pending)->GetHandle(info).shared_from_this();
  SyncClosedHandle(
      mount, handle,
      [&mount, pending, handle,
       release_locks = BeginLockRelease(mount, *handle, info->lock_owner)](int error_number) mutable {
        if (!handle->is_writable) error_number = 0;
        release_locks([&mount, pending, handle, error_number] {
          RecordFailureTruncationCount(mount, handle, [pending, error_number] {
            if (*pending) (*pending)->ReplyError(error_number);
            pending->reset();
          });
        });
      });
  if (*pending) ReplyIfExiting(pending, handle);
}

// Nobody waits for this reply. The next holder of a lock must see the write-behind data, so that goes first.
void Release(fuse_req_t request, fuse_ino_t, fuse_file_info* info) {
  MountState& mount = *static_cast<MountState*>(fuse_req_userdata(request));
  const std::shared_ptr<MountHandle> handle = mount.files.GetHandle(info->fh).shared_from_this();
  fuse_reply_err(request, 0);
  handle->is_released = true;
  handle->is_dirty = handle->has_write_behind;
  SyncClosedHandle(
      mount, handle,
      [&mount, handle, release_locks = BeginLockRelease(mount, *handle, std::nullopt)](int) mutable {
        release_locks([&mount, handle] {
          WaitForLockReleases(mount, handle->id, [&mount, handle] { CloseHandle(mount, *handle); });
        });
      });
}

void ReplySynced(const KernelRequest& request, const std::shared_ptr<MountHandle>& handle, int error_number) {
  if (request.options().cancellation->IsCancelled()) return request.ReplyError(EINTR);
  // Buffered data that has been lost stays lost, so that error lasts as long as the descriptor.
  if (!handle->has_write_behind) handle->sync_error.reset();
  if (const std::optional<Error> error = request.mount().files.TakeUnreportedError(handle->id))
    error_number = ConvertToErrno(error->code);
  if (error_number != 0) return request.ReplyError(error_number);
  handle->file->WaitForAnnouncement(
      request.options(),
      request.MakeContinuation<void>([](const KernelRequest& self) { self.ReplyError(0); }));
}

void SyncAndReply(const KernelRequest& request, const std::shared_ptr<MountHandle>& handle) {
  SyncWithWriteBacks(request.mount(), handle, request.options(), [request, handle](int error_number) {
    if (error_number == EINTR) return request.ReplyError(EINTR);
    if (error_number != 0 || !request.mount().files.HasUnreportedError(handle->id))
      return ReplySynced(request, handle, error_number);
    QueryZeroTruncationCount(request.mount(), handle->id, request.options(),
                             [request, handle](std::optional<uint64_t> count) {
                               if (count) request.mount().files.DiscardTruncatedErrors(handle->id, *count);
                               ReplySynced(request, handle, /*error_number=*/0);
                             });
  });
}

// The kernel writes mapped pages back through any handle of the file, which then has the modification time.
void Sync(fuse_req_t raw_request, fuse_ino_t, int, fuse_file_info* info) {
  const KernelRequest request(raw_request);
  const std::shared_ptr<MountHandle> handle = request.GetHandle(info).shared_from_this();
  const bool may_be_mapped = handle->has_read_pages || handle->may_share_pages;
  if (!may_be_mapped || request.mount().files.Find(handle->id)->last_writer.lock() == handle)
    return SyncAndReply(request, handle);
  SyncLastWriter(request, handle->id, [request, handle] { SyncAndReply(request, handle); });
}

// Applies the settings of a descriptor's first writer. A job and a buffer grant come with an open, so this
// replaces the descriptor's FileHandle if nothing else depends on that.
class SettingsAdoption : public std::enable_shared_from_this<SettingsAdoption> {
 public:
  SettingsAdoption(KernelRequest request, std::shared_ptr<MountHandle> handle, Task done)
      : request_(std::move(request)),
        handle_(handle),
        opener_program_(std::exchange(handle->opener_program, {})),
        done_(std::move(done)) {}

  // The timeout is for an mmap that holds the memory map while it waits for the write, and for an outage.
  void Start() {
    handle_.lock()->adoption_waiters.emplace();
    MountState& mount = request_.mount();
    mount.loop.ScheduleAfter(kWriterInspectionTimeout, [self = shared_from_this()] { self->Finish(); });
    mount.inspector.Inspect(
        request_.GetThreadId(), /*should_give_up=*/nullptr,
        [self = shared_from_this()](const ProcessSettings& settings) { self->Apply(settings); });
  }

 private:
  // A mapping, a lock or a buffer would stay with the old FileHandle.
  bool MayReplaceFile(const MountHandle& handle) const {
    return done_ && !handle.is_readable && !handle.has_write_behind && !handle.has_lock_request &&
           !handle.file->HasLock([](const FileLock&) { return true; });
  }

  void Apply(const ProcessSettings& settings) {
    const std::shared_ptr<MountHandle> handle = handle_.lock();
    if (!handle || handle->is_released) return;
    OpenRequest open{.context = handle->file->Save().caller, .path = {handle->id}, .is_writable = true};
    const bool has_new_job =
        !settings.job.empty() && settings.job != open.context.job && !IsBatchJob(open.context.job);
    if (has_new_job) new_job_ = open.context.job = settings.job;
    if (settings.write_behind_bytes && MayBufferWrites(handle->open_flags))
      write_behind_bytes_ = std::min(settings.write_behind_bytes->value_or(0), kMaxWriteBehindBytes);
    open.buffers_by_default = write_behind_bytes_ != 0;
    if (!MayReplaceFile(*handle) || (!has_new_job && !open.buffers_by_default)) return Finish();
    request_.mount().client.Open(std::move(open), write_behind_bytes_, {kWriterInspectionTimeout},
                                 [self = shared_from_this()](Result<std::shared_ptr<FileHandle>> file) {
                                   self->HandleOpenReply(std::move(file));
                                 });
  }

  void HandleOpenReply(Result<std::shared_ptr<FileHandle>> file) {
    if (!file)
      return Finish(/*is_job_refused=*/!new_job_.empty() && file.error().code == ErrorCode::kNotPermitted);
    MountState& mount = request_.mount();
    std::shared_ptr<FileHandle> opened = mount.read_cache.CloseWithLastOwner(std::move(*file));
    const std::shared_ptr<MountHandle> handle = handle_.lock();
    if (!handle || !MayReplaceFile(*handle)) return Finish();
    // The old FileHandle ends as that of a second descriptor does.
    const std::shared_ptr<MountHandle> other = BuildHandle(request_, std::move(opened), handle->open_flags);
    mount.files.AddHandle(other, other->file->GetAttributes(), other->file->GetContentsGrantNumber(), {},
                          [] {});
    std::swap(handle->file, other->file);
    CloseHandle(mount, *other);
    handle->has_write_behind = handle->is_write_behind_adopted = write_behind_bytes_ != 0;
    new_job_.clear();
    Finish();
  }

  // Runs again if the settings arrive after the timeout.
  void Finish(bool is_job_refused = false) {
    const std::shared_ptr<MountHandle> handle = handle_.lock();
    if (!handle || handle->is_released) return;
    const std::string job = std::exchange(new_job_, {});
    if (!job.empty() && !is_job_refused) handle->file->ChangeJob(job);
    if (!done_) return;
    Task done = std::exchange(done_, nullptr);
    std::vector<Task> waiters = *std::exchange(handle->adoption_waiters, std::nullopt);
    if (is_job_refused) handle->opener_program = opener_program_;
    is_job_refused ? request_.ReplyError(EPERM) : done();
    for (Task& waiter : waiters) waiter();
  }

  const KernelRequest request_;  // Answered once `done_` is null.
  const std::weak_ptr<MountHandle> handle_;
  const std::string opener_program_;
  Task done_;
  std::string new_job_;  // Until it is applied.
  uint64_t write_behind_bytes_ = 0;
};

// Sends the request of ClearSetIdBitsForWriter. The write does not wait for the reply if the cluster has no
// leader and the file certainly has no set-id bit.
class WriterReport : public std::enable_shared_from_this<WriterReport> {
 public:
  WriterReport(KernelRequest request, const std::shared_ptr<MountHandle>& handle, Task done)
      : request_(std::move(request)), handle_(handle), done_(std::move(done)) {}

  void Start(const RequestContext& writer) {
    const std::shared_ptr<MountHandle> handle = handle_.lock();
    key_ = {handle->file->Save().id, writer.credentials.uid};
    request_.mount().client.CallMetadata(
        RecordAccessRequest{writer, handle->id, key_.first, /*is_write=*/true}, {kNoTimeout},
        [self = shared_from_this()](const Result<EmptyReply>& reply) { self->HandleReply(reply); });
    ScheduleOutageCheck();
  }

 private:
  static constexpr Duration kOutageCheckInterval = 50ms;

  void ScheduleOutageCheck() {
    request_.mount().loop.ScheduleAfter(kOutageCheckInterval,
                                        [self = shared_from_this()] { self->CheckOutage(); });
  }

  void CheckOutage() {
    const std::shared_ptr<MountHandle> handle = handle_.lock();
    if (!done_ || !handle) return;
    if (request_.options().cancellation->IsCancelled()) return Finish(EINTR);
    MountState& mount = request_.mount();
    LeaseClient& leases = mount.client.GetLeaseClient();
    if (mount.files.MayHaveSetIdBits(*handle) || !leases.HasNoLeaderSinceExpiry() || leases.IsValid())
      return ScheduleOutageCheck();
    handle->reported_writers.insert(key_);
    Finish(0);
  }

  void HandleReply(const Result<EmptyReply>& reply) {
    const std::shared_ptr<MountHandle> handle = handle_.lock();
    if (!handle) return;
    if (!reply) handle->reported_writers.erase(key_);
    if (!done_) return;
    if (reply) handle->reported_writers.insert(key_);
    // If the handle has just expired, the leader checks the writer's own permission. The reopen then reports.
    const bool is_expired = !reply && reply.error().code == ErrorCode::kPermissionDenied &&
                            !request_.mount().files.HasKnownSetIdBits(*handle);
    Finish(reply || is_expired ? 0 : ConvertToErrno(reply.error().code));
  }

  void Finish(int error_number) {
    Task done = std::exchange(done_, nullptr);
    error_number == 0 ? done() : request_.ReplyError(error_number);
  }

  const KernelRequest request_;  // Answered once `done_` is null.
  const std::weak_ptr<MountHandle> handle_;
  Task done_;
  std::pair<HandleId, uint32_t> key_;  // For MountHandle::reported_writers.
};

}  // namespace

// A shell opens a redirection before the exec that gives the program its exported variables. The wait has a
// timeout, because an mmap holds the memory map while it waits for the file's writes.
void ApplyWriterSettings(const KernelRequest& request, const std::shared_ptr<MountHandle>& handle,
                         bool may_be_asynchronous, Task done) {
  if (!handle->has_write_behind) return done();
  // An exec can wait for its thread's AIO while it holds the lock that IdentifyProgramRun needs.
  std::vector<std::string> keys;
  if (!may_be_asynchronous) {
    keys.push_back(IdentifyProgramRun(request.GetThreadId()));
    if (handle->inspected_writers.contains(keys.back())) return done();
    keys.push_back(IdentifyProgramRun(ReadProcessId(request.GetThreadId())));
  }
  const auto record_writer = [handle, keys] {
    if (handle->inspected_writers.size() >= kMaxInspectedWriterCount) handle->inspected_writers.clear();
    handle->inspected_writers.insert(keys.begin(), keys.end());
  };
  if (!keys.empty() && handle->inspected_writers.contains(keys.back())) {
    record_writer();
    return done();
  }
  EventLoop& loop = request.mount().loop;
  const auto has_timed_out = [&loop, end_time = loop.GetTime() + kWriterInspectionTimeout] {
    return loop.GetTime() >= end_time;
  };
  request.mount().inspector.Inspect(
      request.GetThreadId(), has_timed_out,
      [handle, record_writer, done = std::move(done)](const ProcessSettings& settings) mutable {
        record_writer();
        if (settings.write_behind_bytes ? settings.write_behind_bytes->value_or(0) == 0
                                        : handle->is_write_behind_adopted)
          handle->file->SetWriteBehindBytes(0);
        done();
      });
}

void AdoptWriterSettings(const KernelRequest& request, const std::shared_ptr<MountHandle>& handle,
                         Task done) {
  if (handle->adoption_waiters) {
    handle->adoption_waiters->emplace_back([request, handle, done = std::move(done)]() mutable {
      AdoptWriterSettings(request, handle, std::move(done));
    });
    return;
  }
  if (handle->opener_program.empty() || fuse_req_ctx(request.get())->uid != handle->opener.second ||
      IdentifyProgram(request.GetThreadId()) == handle->opener_program) {
    handle->opener_program.clear();
    return done();
  }
  std::make_shared<SettingsAdoption>(request, handle, std::move(done))->Start();
}

void ClearSetIdBitsForWriter(const KernelRequest& request, const std::shared_ptr<MountHandle>& handle,
                             Task done) {
  const uint32_t uid = fuse_req_ctx(request.get())->uid;
  if (handle->opener.second != 0 || uid == 0) return done();
  if (handle->reported_writers.contains({handle->file->Save().id, uid})) return done();
  const RequestContext writer = request.BuildContext();
  handle->file->AddWriter(
      writer, request.options(),
      [request, handle, writer, done = std::move(done)](const Result<void>& confirmed) mutable {
        if (!confirmed) return request.ReplyError(ConvertToErrno(confirmed.error().code));
        std::make_shared<WriterReport>(request, handle, std::move(done))->Start(writer);
      });
}

// A close returns once the kernel has queued its FUSE_RELEASE.
void HandleCloseNotice(MountState& mount, const LeaseNotice& notice, NoticeCallback done) {
  mount.channel.WaitForQueuedRequests([&mount, notice, done = std::move(done)]() mutable {
    const std::shared_ptr<KernelFile> kernel = mount.files.FindKernelFile(notice.file);
    if (!kernel) return done(false);
    if (notice.lock) {
      return WaitForOwnerLockReleases(mount, notice.file, *notice.lock,
                                      [done = std::move(done)]() mutable { done(false); });
    }
    if (notice.purpose == DrainPurpose::kClosedLocks)
      return WaitForLockReleases(mount, notice.file, [done = std::move(done)]() mutable { done(false); });
    done(std::ranges::any_of(kernel->handles(), [&](const auto& handle) {
      return !handle->is_released &&
             (notice.purpose == DrainPurpose::kExecution ? handle->is_executing : handle->is_writable);
    }));
  });
}

void CheckRemoteExecution(const KernelRequest& request, FileId file, Task done) {
  MountState& mount = request.mount();
  const std::shared_ptr<CachedInode> inode = mount.metadata.Find(file);
  const bool may_be_executable =
      inode ? IsExecutable(inode->attributes)
            : mount.files.timeouts().MayFollowCachedEntry(file) || request.walk().MayBeExecutable(file.value);
  if (!may_be_executable) return done();
  SendExecutionCheck(request, file, /*is_for_execution=*/false, std::move(done));
}

void AddFileOperations(fuse_lowlevel_ops& operations) {
  operations.open = Open;
  operations.create = Create;
  operations.flush = Flush;
  operations.release = Release;
  operations.fsync = Sync;
}

}  // namespace fairfs
