#include "fuse/kernel_request.h"

#include "fuse/caller_credentials.h"

#include "client/file_mode.h"

namespace fairfs {
namespace {

constexpr Duration kKillPollInterval = 100ms;
constexpr uint64_t kStatBlockSize = 512;

// Lives as long as any copy of its request, or any operation that was given its token.
struct Interruption : CancellationToken, std::enable_shared_from_this<Interruption> {
  EventLoop* loop = nullptr;
  uint32_t thread_id = 0;
  bool is_interruptible = false;
  Duration cancellation_delay{};
};

// The kernel reports only the first signal, and a fatal one may follow.
void CancelIfKilled(const std::weak_ptr<Interruption>& weak) {
  const std::shared_ptr<Interruption> interruption = weak.lock();
  if (!interruption) return;
  const ProcessStatus status = ReadProcessStatus(interruption->thread_id);
  Duration delay = kKillPollInterval;
  if (interruption->is_interruptible || status.is_being_killed || status.process_id == 0) {
    delay = std::exchange(interruption->cancellation_delay, 0s);
    if (delay == 0s) return interruption->Cancel();
  }
  interruption->loop->ScheduleAfter(delay, [weak] { CancelIfKilled(weak); });
}

timespec ConvertToTimespec(FileTime time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time.time_since_epoch());
  return {seconds.count(), (time.time_since_epoch() - seconds).count()};
}

}  // namespace

KernelRequest::KernelRequest(fuse_req_t request, bool is_interruptible)
    : request_(request),
      mount_(*static_cast<MountState*>(fuse_req_userdata(request))),
      walk_(mount_.walks.RecordRequest(GetThreadId())) {
  const auto interruption = std::make_shared<Interruption>();
  interruption->loop = &mount_.loop;
  interruption->thread_id = GetThreadId();
  interruption->is_interruptible = is_interruptible;
  options_ = {kNoTimeout, interruption};
  // The reply removes this registration, and until then a copy of this object keeps `interruption` alive.
  fuse_req_interrupt_func(
      request,
      [](fuse_req_t, void* data) { CancelIfKilled(static_cast<Interruption*>(data)->weak_from_this()); },
      interruption.get());
}

void KernelRequest::DelayCancellation(Duration delay) const {
  static_cast<Interruption&>(*options_.cancellation).cancellation_delay = delay;
}

void KernelRequest::ReplyError(int error_number) const {
  if (error_number == ESTALE) {
    const bool is_pinnable = !mount_.directories.FindRemovedAttributes(GetFileId(node_));
    error_number = walk_->HandleStaleInode(is_pinnable ? node_ : 0);
  }
  fuse_reply_err(request_, error_number);
}

RequestContext KernelRequest::BuildContext() const {
  const fuse_ctx& caller = *fuse_req_ctx(request_);
  return {ReadCallerCredentials(caller.pid, caller.uid, caller.gid),
          mount_.inspector.GetRecentJob(caller.pid)};
}

fuse_entry_param BuildEntry(NodeId node, const FileAttributes& attributes) {
  fuse_entry_param entry{.ino = node};
  entry.attr.st_ino = attributes.inode;
  entry.attr.st_mode = GetPosixMode(attributes);
  entry.attr.st_nlink = attributes.link_count;
  entry.attr.st_uid = attributes.uid;
  entry.attr.st_gid = attributes.gid;
  if (IsDevice(attributes.type)) {
    entry.attr.st_rdev = attributes.size;
  } else {
    entry.attr.st_size = attributes.size;
  }
  entry.attr.st_blksize = kMinStripeUnit;
  entry.attr.st_blocks = DivideRoundingUp(entry.attr.st_size, kStatBlockSize);
  entry.attr.st_atim = ConvertToTimespec(attributes.access_time);
  entry.attr.st_mtim = ConvertToTimespec(attributes.modification_time);
  entry.attr.st_ctim = ConvertToTimespec(attributes.change_time);
  return entry;
}

void SyncForOtherCaller(const std::shared_ptr<MountHandle>& handle, const CallOptions& options, Task done) {
  handle->is_dirty = false;
  ++handle->running_sync_count;
  handle->file->Sync(options, [handle, options, done = std::move(done)](Result<void> result) mutable {
    --handle->running_sync_count;
    if (options.cancellation && options.cancellation->IsCancelled()) {
      handle->is_dirty = true;
    } else if (!result) {
      handle->sync_error = result.error();
    }
    // The size has counted buffered data that the servers have refused.
    const std::shared_ptr<KernelFile> kernel = handle->kernel.lock();
    if (kernel && handle->file->GetBufferedWriteError()) kernel->RecordFailedChange();
    done();
  });
}

// A Sync also waits for the write-behind data of the other handles, and their times are earlier.
void SyncLastWriter(const KernelRequest& request, FileId file, Task done) {
  const MountFile* state = request.mount().files.Find(file);
  const std::shared_ptr<MountHandle> handle = state == nullptr ? nullptr : state->last_writer.lock();
  if (!handle || (!handle->is_dirty && handle->running_sync_count == 0)) return done();
  SyncForOtherCaller(handle, request.options(), std::move(done));
}

}  // namespace fairfs
