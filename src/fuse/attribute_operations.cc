// Attributes, permissions, extended attributes and statfs.
#include <linux/capability.h>
#include <sys/xattr.h>

#include "fuse/caller_credentials.h"
#include "fuse/kernel_request.h"

namespace fairfs {
namespace {

constexpr std::string_view kRequestCountsAttribute = "user.fairfs.request_counts";
constexpr uint64_t kFragmentSize = 4096;
constexpr uint64_t kAdvertisedFileCapacity = uint64_t{1} << 40;  // There is no inode table to fill.
constexpr uint32_t kMaxSeekAttemptCount = 3;
constexpr Duration kCallerPollInterval = 1ms;
constexpr Duration kLinkCheckDelay = 100ms;
constexpr Duration kPossibleLinkTimeout = 5s;

void SendAttributes(const KernelRequest& request, const FileAttributes& attributes, Duration timeout = 0s) {
  request.mount().directories.RecordAttributes(attributes);
  request.mount().files.RecordPermissions(attributes);
  request.mount().files.sizes().RecordAttributes(attributes.inode, attributes);
  struct stat converted = BuildEntry(0, attributes).attr;
  // Programs size their buffers by this. A large one suits writes, and would inflate small random reads.
  const std::shared_ptr<KernelFile> kernel = request.mount().files.FindKernelFile(FileId{attributes.inode});
  if (kernel && std::ranges::none_of(kernel->handles(), &MountHandle::is_readable))
    converted.st_blksize = kMaxStripeUnit;
  // The caller must get the real link count, so the kernel is made to discard the reply.
  if (attributes.link_count != 0 && request.mount().inode_locks.MayDecrementLinkCount(attributes.inode))
    InvalidateAttributes(request.mount().agent.device(), attributes.inode);
  fuse_reply_attr(request.get(), &converted, ConvertToSeconds(timeout));
}

// Returns the attributes with a size that includes every acknowledged write.
void LoadAttributes(const KernelRequest& request, FileId file, Callback<FileAttributes> done) {
  MountState& mount = request.mount();
  mount.metadata.LookUp(
      request.GetCaller(), file, "",
      [&mount, request, file, done = std::move(done)](Result<FileAttributes> attributes) mutable {
        if (!attributes || attributes->is_size_exact) return done(std::move(attributes));
        const std::shared_ptr<KernelFile> kernel = mount.files.FindKernelFile(file);
        if (!kernel)
          return mount.client.ResolveSize(request.BuildContext(), *attributes, request.options(),
                                          std::move(done));
        if (!kernel->IsSizeFinal() || !mount.files.IsOnlyWriter(file))
          return kernel->handles().back()->file->Stat(request.options(), std::move(done));
        attributes->size = kernel->size();
        done(std::move(attributes));
      });
}

// For a caller whose system call is unreadable. It may see the size, so it gets the real one, which the
// kernel discards.
void SchedulePossibleLinkReply(const KernelRequest& request, const FileAttributes& attributes,
                               const std::shared_ptr<bool>& is_answered) {
  request.mount().loop.ScheduleAfter(kPossibleLinkTimeout, [=] {
    if (std::exchange(*is_answered, true)) return;
    InvalidateAttributes(request.mount().agent.device(), attributes.inode);
    SendAttributes(request, attributes);
  });
}

// A link checks the file's permissions under the lock of the new parent. If that is the root, an agent that
// could not pin its probe directory may need the lock. The caller sees no size, so it is answered as a lookup
// is.
void ScheduleLinkCheck(const KernelRequest& request, const std::shared_ptr<KernelFile>& kernel,
                       const FileAttributes& attributes, const std::shared_ptr<bool>& is_answered) {
  request.mount().loop.ScheduleAfter(kLinkCheckDelay, [=, weak_kernel = std::weak_ptr(kernel)] {
    const std::shared_ptr<KernelFile> file = weak_kernel.lock();
    if (*is_answered || !file) return;
    const Result<bool> is_link = IsInLinkCall(request.GetThreadId());
    if (!is_link && is_link.error().code == ErrorCode::kWouldBlock)
      return ScheduleLinkCheck(request, file, attributes, is_answered);
    const bool is_cached = request.mount().files.timeouts().MayFollowCachedEntry(FileId{attributes.inode});
    if (!is_link && (is_cached || request.walk().FollowsLinkLookups(attributes.inode)))
      return SchedulePossibleLinkReply(request, attributes, is_answered);
    if (!is_link || !*is_link) return;
    *is_answered = true;
    SendAttributes(request, file->AdjustAttributes(request.GetThreadId(), attributes));
  });
}

// During a truncation, Linux 7.3 limits the size that stat returns to the kernel's own. A KernelFile keeps
// that large enough, unless the file is open only for appending. Without a readable handle, this waits for no
// page.
void RaiseUncheckedSize(MountState& mount, NodeId node, uint64_t size) {
  const std::shared_ptr<KernelFile> kernel = mount.files.FindKernelFile(FileId{node});
  if (kernel && (!kernel->IsUnchecked() || std::ranges::any_of(kernel->handles(), &MountHandle::is_readable)))
    return;
  if (size != 0) RaiseKernelSize(mount.agent.device(), node, size);
}

// Precedes the reply to a getattr. A raise makes the kernel discard that, with its mode, so it must be rare.
void RaiseSizeDuringTruncation(MountState& mount, NodeId node, uint64_t size) {
  if (!mount.inode_locks.MayBeTruncating(node)) return;
  RaiseUncheckedSize(mount, node, size);
  mount.inode_locks.WaitUntilApplied(node, [] {});
}

void ReplyOpenFileAttributes(const KernelRequest& request, const std::shared_ptr<KernelFile>& kernel,
                             bool is_seek, const FileAttributes& attributes, uint32_t attempt_number) {
  const auto is_answered = std::make_shared<bool>(false);
  kernel->PrepareAttributeReply(request.GetThreadId(), request.options(), attributes.size, is_seek, [=] {
    if (std::exchange(*is_answered, true)) return;
    if (kernel->IsUnchecked()) RaiseSizeDuringTruncation(request.mount(), attributes.inode, attributes.size);
    if (!is_seek || !kernel->IsExact() || !kernel->IsSizeUnapplied())
      return SendAttributes(request, attributes);
    // lseek would return the unbounded size. The failed probe may have begun without the caller's descriptor.
    if (attempt_number == kMaxSeekAttemptCount) return request.ReplyError(EIO);
    ReplyOpenFileAttributes(request, kernel, is_seek, attributes, attempt_number + 1);
  });
  if (!*is_answered && !is_seek) ScheduleLinkCheck(request, kernel, attributes, is_answered);
}

void ReplyAttributes(const KernelRequest& request, NodeId node, bool is_seek,
                     const FileAttributes& attributes) {
  if (attributes.type == FileType::kDirectory) request.walk().RecordPermissionCheck();
  const std::shared_ptr<KernelFile> kernel = request.mount().files.FindKernelFile(FileId{node});
  if (!kernel) {
    RaiseSizeDuringTruncation(request.mount(), node, attributes.size);
    const auto ancestors = attributes.type == FileType::kDirectory
                               ? request.mount().directories.ListVerifiedAncestors(attributes)
                               : std::vector<FileId>();
    const bool may_cache =
        node == attributes.inode && ancestors && !request.mount().inode_locks.MayBeTruncating(node);
    return SendAttributes(
        request, attributes,
        may_cache ? request.mount().files.GrantAttributeTimeout(attributes, *ancestors) : 0s);
  }
  ReplyOpenFileAttributes(request, kernel, is_seek, attributes, /*attempt_number=*/1);
}

bool IsFromAgent(const KernelRequest& request) {
  return IsThreadOfProcess(request.GetThreadId(), request.mount().agent.process_id());
}

// Runs `reply`, unless it is empty, if the caller holds the inode's lock, which the agent's setattr needs.
void ReplyIfCallerHoldsLock(EventLoop& loop, uint32_t thread_id, const std::shared_ptr<Task>& reply) {
  if (!*reply) return;
  const Result<bool> holds_lock = IsInInodeLockingCall(thread_id);
  if (holds_lock && *holds_lock) return std::exchange(*reply, nullptr)();
  if (holds_lock || holds_lock.error().code != ErrorCode::kWouldBlock) return;
  loop.ScheduleAfter(kCallerPollInterval,
                     [&loop, thread_id, reply] { ReplyIfCallerHoldsLock(loop, thread_id, reply); });
}

void ReplyWithAppliedPermissions(const KernelRequest& request, NodeId node,
                                 const FileAttributes& attributes) {
  const uint32_t thread_id = request.GetThreadId();  // Unavailable after the reply.
  const auto reply = std::make_shared<Task>(
      [request, node, attributes] { ReplyAttributes(request, node, /*is_seek=*/false, attributes); });
  request.mount().files.RecordPermissions(attributes);
  // With a link count of zero, the kernel would fail a link after this permission check.
  if (MountFile* state = request.mount().files.Find(FileId{attributes.inode});
      state != nullptr && attributes.link_count != 0 && std::exchange(state->may_have_zero_link_count, false))
    state->permissions = std::make_shared<KernelPermissions>(KernelPermissions{state->permissions->values});
  request.mount().files.ApplyPermissions(FileId{node}, [reply] {
    if (*reply) std::exchange(*reply, nullptr)();
  });
  ReplyIfCallerHoldsLock(request.mount().loop, thread_id, reply);
}

void ReplyDirectoryAttributes(const KernelRequest& request, NodeId node, bool is_seek,
                              const FileAttributes& attributes) {
  DirectoryTracker& directories = request.mount().directories;
  Task reply = [request, node, is_seek, attributes] { ReplyAttributes(request, node, is_seek, attributes); };
  // A relocation would call the agent again, which may need this getattr to reach the mount.
  if (IsFromAgent(request)) return reply();
  // No relocation moves an alias, and its caller's rename would block one.
  if (node != attributes.inode) return reply();
  // After a timeout of VerifyLocation, ".." would be the old parent.
  reply = [request, directory = FileId{attributes.inode}, reply = std::move(reply)]() mutable {
    DirectoryTracker& tracker = request.mount().directories;
    if (!tracker.IsMovePending(directory)) return tracker.VerifyAncestors(directory, std::move(reply));
    if (MayBeRenaming(request.GetThreadId())) return reply();
    const TimePoint deadline = request.mount().loop.GetTime() + DirectoryTracker::kRenameTimeout;
    tracker.RelocateAfterRenames(
        directory, request.options(), [=, &tracker, reply = std::move(reply)]() mutable {
          if (!tracker.IsMovePending(directory) || request.mount().loop.GetTime() < deadline) return reply();
          // The kernel releases the caller's locks, which the rename may need, and repeats the call once.
          fuse_reply_err(request.get(), ESTALE);
        });
  };
  const FileId moved_directory = request.walk().TakeMovedDirectory();
  if (moved_directory == FileId{}) return directories.VerifyLocation(attributes, std::move(reply));
  Task verify = [&directories, attributes, reply = std::move(reply)]() mutable {
    directories.VerifyLocation(attributes, std::move(reply));
  };
  if (request.walk().is_moved_directory_detached())
    return directories.Relocate(moved_directory, std::move(verify));
  directories.RelocateAfterRenames(moved_directory, request.options(), std::move(verify));
}

// For a file that has been deleted since its lookup. With `may_be_cached`, that lookup may belong to an
// earlier call, so the kernel must repeat the walk. It does not for a watch, whose caller sees no attributes.
std::optional<FileAttributes> FindDeletedAttributes(const KernelRequest& request, NodeId node,
                                                    bool may_be_cached) {
  std::optional<FileAttributes> attributes;
  if (!may_be_cached) {
    attributes = request.walk().FindLookupAttributes(node);
  } else if (IsInWatchCall(request.GetThreadId())) {
    attributes = request.mount().files.timeouts().FindEntryAttributes(GetFileId(node));
  }
  if (!attributes) return request.mount().directories.FindRemovedAttributes(GetFileId(node));
  // A getattr of a directory counts as a permission check, so a later fstat also seems to follow the lookup.
  if (attributes->type == FileType::kDirectory) attributes->link_count = attributes->size = 0;
  return attributes;
}

void LoadAndReplyAttributes(const KernelRequest& request, NodeId node, bool is_seek) {
  const bool may_be_cached = request.mount().files.timeouts().MayFollowCachedEntry(GetFileId(node));
  const bool was_truncating = request.mount().inode_locks.MayBeTruncating(node);
  LoadAttributes(request, GetFileId(node), [=](Result<FileAttributes> attributes) {
    // The kernel checks the permissions of a directory before it follows "..".
    if (attributes && attributes->type == FileType::kDirectory)
      return ReplyDirectoryAttributes(request, node, is_seek, *attributes);
    if (!attributes && attributes.error().code == ErrorCode::kStaleHandle) {
      const std::optional<FileAttributes> last = FindDeletedAttributes(request, node, may_be_cached);
      if (last && last->is_size_exact) attributes = *last;
    }
    if (!attributes) return request.ReplyError(ConvertToErrno(attributes.error().code));
    if (is_seek) return ReplyAttributes(request, node, is_seek, *attributes);
    if (was_truncating || request.mount().inode_locks.MayBeTruncating(node))
      request.mount().files.TrackPermissions(*attributes);
    ReplyWithAppliedPermissions(request, node, *attributes);
  });
}

// The kernel passes a handle only for lseek.
void GetAttributes(fuse_req_t raw_request, fuse_ino_t node, fuse_file_info* info) {
  const KernelRequest request(raw_request);
  request.mount().files.timeouts().RecordRequest(request.GetThreadId());
  if (node == kUnreachableDirectory.value) {
    if (!IsFromAgent(request)) return request.ReplyError(EACCES);
    return SendAttributes(request, BuildUnreachableDirectoryAttributes());
  }
  // The agent probes through a descriptor if no path leads to the mount.
  if (const std::shared_ptr<KernelFile> kernel = request.mount().files.FindKernelFile(FileId{node});
      kernel && kernel->HasRunningProbe() && IsFromAgent(request))
    return SendAttributes(
        request,
        kernel->AdjustAttributes(
            request.GetThreadId(),
            request.mount().files.FindKernelAttributes(FileId{node}).value_or(kernel->attributes())));
  if (const std::optional<FileAttributes> created = request.walk().TakeCreatedAttributes(node))
    return ReplyAttributes(request, node, info != nullptr, *created);
  request.mount().files.timeouts().WaitUntilExpired(
      GetFileId(node), [request, node, is_seek = info != nullptr] {
        SyncLastWriter(request, GetFileId(node), [=] { LoadAndReplyAttributes(request, node, is_seek); });
      });
}

// The kernel applies this reply whatever has happened since the request, and no caller sees it.
void ReplyChangedAttributes(const KernelRequest& request, FileId file, bool is_truncation,
                            const Result<FileAttributes>& attributes) {
  if (is_truncation) request.mount().read_cache.EndTruncation(file);
  const std::shared_ptr<KernelFile> kernel = request.mount().files.FindKernelFile(file);
  if (!attributes) {
    if (kernel && is_truncation) kernel->RecordFailedChange();
    return request.ReplyError(ConvertToErrno(attributes.error().code));
  }
  const auto send = [&](const FileAttributes& sent) {
    if (sent.type == FileType::kRegular) request.mount().files.RecordSizeReply(file, request.GetThreadId());
    SendAttributes(request, sent);
  };
  if (!kernel) return send(*attributes);
  request.mount().files.RecordPermissions(*attributes);
  // The agent's own change counts only when its call has returned.
  if (!IsFromAgent(request)) request.mount().files.Find(file)->permissions->is_applied = true;
  send(kernel->AdjustAttributes(request.GetThreadId(), *attributes, is_truncation));
}

// Times outside the years 1678 to 2262 are clamped, as on other file systems.
TimeUpdate ConvertTime(const timespec& time, bool is_now) {
  constexpr int64_t kMaxSeconds = INT64_MAX / 1'000'000'000 - 1;
  return {is_now, FileTime(std::chrono::seconds(std::clamp<int64_t>(time.tv_sec, -kMaxSeconds, kMaxSeconds)) +
                           Duration(time.tv_nsec))};
}

// A removed directory or special file exists only in this kernel, which has checked the permissions.
FileAttributes ApplyChange(FileAttributes attributes, const SetAttributesRequest& change, FileTime now) {
  attributes.mode = change.mode.value_or(attributes.mode);
  attributes.uid = change.uid.value_or(attributes.uid);
  attributes.gid = change.gid.value_or(attributes.gid);
  const auto get_time = [now](const TimeUpdate& update) { return update.is_now ? now : update.time; };
  if (change.access_time) attributes.access_time = get_time(*change.access_time);
  if (change.modification_time) attributes.modification_time = get_time(*change.modification_time);
  attributes.change_time = now;
  return attributes;
}

void ChangeAttributes(const KernelRequest& request, NodeId node, const struct stat& values, int fields,
                      const std::optional<FileAttributes>& truncated) {
  const FileId file = GetFileId(node);
  // A truncation sets the modification time itself, and needs no ownership for it.
  if ((fields & FUSE_SET_ATTR_SIZE) != 0) fields &= ~(FUSE_SET_ATTR_MTIME | FUSE_SET_ATTR_MTIME_NOW);
  SetAttributesRequest change{.path = {file}};
  if ((fields & FUSE_SET_ATTR_MODE) != 0) change.mode = values.st_mode & ALLPERMS;
  if ((fields & FUSE_SET_ATTR_UID) != 0) change.uid = values.st_uid;
  if ((fields & FUSE_SET_ATTR_GID) != 0) change.gid = values.st_gid;
  if ((fields & FUSE_SET_ATTR_ATIME) != 0)
    change.access_time = ConvertTime(values.st_atim, (fields & FUSE_SET_ATTR_ATIME_NOW) != 0);
  if ((fields & FUSE_SET_ATTR_MTIME) != 0)
    change.modification_time = ConvertTime(values.st_mtim, (fields & FUSE_SET_ATTR_MTIME_NOW) != 0);
  if (truncated && !change.mode && !change.uid && !change.gid && !change.access_time &&
      !change.modification_time)
    return ReplyChangedAttributes(request, file, /*is_truncation=*/true, *truncated);
  change.context = request.BuildContext();
  if (change.context.credentials.has_unknown_groups && node == file.value) {
    AddGroupProvedByChange(change.context.credentials,
                           request.mount().files.sizes().ListPossiblePermissions(node), change.gid,
                           change.mode);
    // No later request of thread id 0 shows that it has applied the reply to a creation.
    if (change.gid) request.mount().inode_locks.WaitUntilApplied(node, [] {});
  }
  request.mount().client.CallMetadata(
      change, request.options(),
      [request, node, file, change,
       is_truncation = truncated.has_value()](Result<FileAttributes> attributes) {
        if (attributes && attributes->type == FileType::kRegular && node == file.value &&
            !request.mount().inode_locks.HasUnappliedReply(node))
          request.mount().files.sizes().ReplacePermissions(node, *attributes);
        if (!attributes && attributes.error().code == ErrorCode::kStaleHandle) {
          if (const auto removed = request.mount().directories.FindRemovedAttributes(file))
            attributes = ApplyChange(*removed, change, request.mount().loop.GetWallTime());
        }
        ReplyChangedAttributes(request, file, is_truncation, attributes);
      });
}

// Returns the writable handle of an ftruncate or of an open with O_TRUNC, or null.
std::shared_ptr<MountHandle> FindTruncatingHandle(const KernelRequest& request, FileId file,
                                                  const fuse_file_info* info) {
  if (info != nullptr) return request.GetHandle(info).shared_from_this();
  const std::shared_ptr<KernelFile> kernel = request.mount().files.FindKernelFile(file);
  if (!kernel) return nullptr;
  const std::shared_ptr<MountHandle>& handle = kernel->handles().back();
  const bool is_own = handle->opener == std::pair(request.GetThreadId(), fuse_req_ctx(request.get())->uid);
  return is_own && handle->is_writable ? handle : nullptr;
}

// `handle` is null for a truncation by path. That uses a writable handle of the caller's range locks if there
// is one, so that the leader refuses it after their loss, however long it is delayed.
void TruncateUnderOwnerLocks(const KernelRequest& request, FileId file, std::shared_ptr<MountHandle> handle,
                             uint64_t size, Callback<FileAttributes> done) {
  LockFilter is_owned = SelectLocksOfThread(request.GetThreadId());
  std::shared_ptr<MountHandle> lock_handle;
  if (const MountFile* state = handle ? nullptr : request.mount().files.Find(file)) {
    for (const std::shared_ptr<MountHandle>& other : state->kernel->handles()) {
      if (!other->is_released && other->file->HasLock(is_owned))
        (other->is_writable ? handle : lock_handle) = other;
    }
  }
  Callback<void> truncate = [request, file, handle, size,
                             done = std::move(done)](const Result<void>& verified) mutable {
    if (!verified) return done(ForwardError(verified));
    if (handle) return handle->file->Truncate(size, /*grow_only=*/false, request.options(), std::move(done));
    request.mount().client.Truncate({.context = request.BuildContext(), .path = {file}, .size = size},
                                    request.options(), std::move(done));
  };
  if (handle) {
    return handle->file->VerifyOwnerLocks(std::move(is_owned), /*adopts_locks=*/true, request.options(),
                                          std::move(truncate));
  }
  lock_handle ? lock_handle->file->VerifyLocks(request.options(), std::move(truncate)) : truncate({});
}

// A program's truncation first asks for the size of the file's capabilities. If some exist, the kernel
// removes them under the inode's lock, directly before the setattr. The mount claims that where it needs the
// removal: for thread id 0, which all threads outside its PID namespace share, and for
// RaiseSizeDuringTruncation. Writes can ask too, and would pay for it. Every other user of the attribute also
// reads its value.
void ReplyCapabilityCheck(const KernelRequest& request, const KernelFile* kernel, size_t buffer_size) {
  const auto needs_size = [](const auto& handle) { return handle->is_writable && !handle->is_appending; };
  if (request.GetThreadId() != 0 && kernel != nullptr && std::ranges::any_of(kernel->handles(), needs_size))
    return request.ReplyError(EOPNOTSUPP);
  buffer_size == 0 ? void(fuse_reply_xattr(request.get(), XATTR_CAPS_SZ_2)) : request.ReplyError(ENODATA);
}

bool TakeCapabilityRemoval(const KernelRequest& request, FileId file) {
  MountFile* state = request.mount().files.Find(file);
  return state != nullptr && std::exchange(state->follows_capability_removal, false);
}

// After a failed asynchronous write past its size, the kernel truncates the file to that size, and ignores
// the result. That would remove what other clients have just appended. The request equals that of an
// ftruncate, but no check for file capabilities precedes it.
bool IsKernelTruncation(const KernelRequest& request, FileId file, uint64_t size,
                        bool follows_capability_removal) {
  if (follows_capability_removal || !request.mount().files.FindKernelFile(file)->MayBeKernelSize(size))
    return false;
  if (request.GetThreadId() == 0) return true;
  return request.walk().FollowsCapabilityCheck() ? IsInSubmitCall(request.GetThreadId())
                                                 : !IsInTruncateCall(request.GetThreadId());
}

// `handle` may be null.
void SendTruncation(const KernelRequest& request, FileId file, const struct stat& values, int fields,
                    const std::shared_ptr<MountHandle>& handle) {
  const uint64_t size = values.st_size;
  request.mount().read_cache.BeginTruncation(file);
  const std::shared_ptr<KernelFile> first_kernel = request.mount().files.FindKernelFile(file);
  auto done = [request, file, size, values, fields, first_kernel,
               event_count =
                   first_kernel ? first_kernel->event_count() : 0](const Result<FileAttributes>& attributes) {
    if (!attributes) return ReplyChangedAttributes(request, file, /*is_truncation=*/true, attributes);
    if (size == 0) request.mount().files.TakeUnreportedError(file);  // The lost data would be gone too.
    Task change = [request, file, values, fields, attributes] {
      ChangeAttributes(request, file.value, values, fields, *attributes);
    };
    const std::shared_ptr<KernelFile> kernel = request.mount().files.FindKernelFile(file);
    if (!kernel) return change();
    kernel->EndTruncation(kernel != first_kernel || kernel->event_count() != event_count, size,
                          request.options(), std::move(change));
  };
  TruncateUnderOwnerLocks(request, file, handle, size, std::move(done));
}

void Truncate(const KernelRequest& request, FileId file, const struct stat& values, int fields,
              const std::shared_ptr<MountHandle>& handle) {
  Task send = [=] { SendTruncation(request, file, values, fields, handle); };
  const std::shared_ptr<KernelFile> kernel = request.mount().files.FindKernelFile(file);
  kernel ? kernel->WaitForProbes(std::move(send)) : send();
}

void SetAttributes(fuse_req_t raw_request, fuse_ino_t node, struct stat* values, int fields,
                   fuse_file_info* info) {
  const KernelRequest request(raw_request);
  const FileId file = GetFileId(node);
  const bool follows_capability_removal = TakeCapabilityRemoval(request, file);
  // The agent's kRefreshPermissions. The kernel adds a mode to it if the file has a set-id bit.
  const bool is_refresh = (fields & ~FUSE_SET_ATTR_MODE) == 0 &&
                          request.mount().files.IsApplyingPermissions() && IsFromAgent(request);
  // Nothing keeps the recorded size of a closed file current.
  if (is_refresh && request.mount().files.Find(file) == nullptr) {
    return LoadAttributes(request, file, [request, file](const Result<FileAttributes>& attributes) {
      ReplyChangedAttributes(request, file, /*is_truncation=*/false, attributes);
    });
  }
  // A write that removes capabilities sends a setattr without fields.
  if (is_refresh || (fields == 0 && follows_capability_removal &&
                     request.mount().files.FindKernelFile(file)->CountWritableHandles() != 0)) {
    const std::optional<FileAttributes> attributes = request.mount().files.FindKernelAttributes(file);
    if (!attributes) return request.ReplyError(ENOENT);
    return ReplyChangedAttributes(request, file, /*is_truncation=*/false, *attributes);
  }
  if ((fields & FUSE_SET_ATTR_SIZE) == 0) {
    // The time of the last write need not be sent if this replaces it, as tar and cp -p do.
    MountFile* state = request.mount().files.Find(file);
    const std::shared_ptr<MountHandle> writer = state == nullptr ? nullptr : state->last_writer.lock();
    if (writer && state->kernel->handles().size() == 1 && !writer->has_write_behind &&
        (fields & FUSE_SET_ATTR_MTIME) != 0) {
      writer->is_dirty = false;
      writer->file->DiscardModificationTime();
    }
    return SyncLastWriter(request, file, [request, node, values = *values, fields] {
      ChangeAttributes(request, node, values, fields, std::nullopt);
    });
  }
  // The kernel would truncate only the alias. It repeats the lookup, which then returns the file itself.
  if (node != file.value) return request.ReplyError(ESTALE);
  if (info != nullptr && IsKernelTruncation(request, file, values->st_size, follows_capability_removal))
    return request.ReplyError(ECANCELED);
  const std::shared_ptr<MountHandle> handle = FindTruncatingHandle(request, file, info);
  const auto truncate = [file, values = *values, fields, handle](const KernelRequest& self) {
    if (handle)
      return ClearSetIdBitsForWriter(self, handle, [=] { Truncate(self, file, values, fields, handle); });
    CheckRemoteExecution(self, file, [=] { Truncate(self, file, values, fields, /*handle=*/nullptr); });
  };
  WaitForOwnClosedLocks(request, file, SelectLocksOfThread(request.GetThreadId()),
                        request.MakeContinuation<void>(truncate));
}

void GetUsage(fuse_req_t request, fuse_ino_t node) {
  KernelRequest(request).CallMetadata(
      GetPathUsageRequest{.path = {GetFileId(node)}}, [](const KernelRequest& self, const PathUsage& reply) {
        const FileSystemUsage& usage = reply.usage;
        struct statvfs result {};
        result.f_bsize = kMaxStripeUnit;
        result.f_frsize = kFragmentSize;
        result.f_blocks = usage.capacity_bytes / kFragmentSize;
        result.f_bfree = result.f_bavail = usage.free_bytes / kFragmentSize;
        result.f_files = reply.file_limit != 0 ? reply.file_limit : kAdvertisedFileCapacity;
        result.f_ffree = result.f_favail = result.f_files - std::min(result.f_files, usage.file_count);
        result.f_namemax = kMaxNameLength;
        fuse_reply_statfs(self.get(), &result);
      });
}

// `buffer_size` 0 asks for the size.
void ReplyExtendedAttribute(const KernelRequest& request, const std::string& value, size_t buffer_size) {
  if (buffer_size == 0) {
    fuse_reply_xattr(request.get(), value.size());
  } else if (value.size() > buffer_size) {
    request.ReplyError(ERANGE);
  } else {
    fuse_reply_buf(request.get(), value.data(), value.size());
  }
}

void GetExtendedAttribute(fuse_req_t raw_request, fuse_ino_t node, const char* name, size_t size) {
  const KernelRequest request(raw_request);
  if (node == FUSE_ROOT_ID && name == kRequestCountsAttribute) {
    const MountState& mount = request.mount();
    return ReplyExtendedAttribute(
        request,
        fmt::format("kernel={} metadata={} read={}", mount.kernel_request_count,
                    mount.client.GetMetadataCallCount(), mount.read_cache.miss_count()),
        size);
  }
  if (name == kCapabilityAttribute) {
    request.walk().RecordCapabilityCheck();
    // This precedes each truncation, during which the kernel holds back the write-back that a drop needs.
    if (const std::shared_ptr<KernelFile> kernel = request.mount().files.FindKernelFile(GetFileId(node)))
      return kernel->DiscardStoresPastEnd([=] { ReplyCapabilityCheck(request, kernel.get(), size); });
    return ReplyCapabilityCheck(request, /*kernel=*/nullptr, size);
  }
  // The kernel and ls ask for security labels all the time.
  if (!std::string_view(name).starts_with("user.") && !IsAclAttribute(name))
    return request.ReplyError(EOPNOTSUPP);
  if (name == kAccessAclAttribute) request.walk().RecordPermissionCheck();
  request.mount().metadata.GetExtendedAttribute(
      request.GetCaller(), GetFileId(node), name, [request, node, size](const Result<std::string>& value) {
        if (value) return ReplyExtendedAttribute(request, *value, size);
        // A permission check of a removed directory reads its ACL.
        const auto removed = request.mount().directories.FindRemovedAttributes(GetFileId(node));
        const bool is_removed_directory =
            value.error().code == ErrorCode::kStaleHandle && removed && removed->type == FileType::kDirectory;
        request.ReplyError(is_removed_directory ? ENODATA : ConvertToErrno(value.error().code));
      });
}

void ListExtendedAttributes(fuse_req_t request, fuse_ino_t node, size_t size) {
  KernelRequest(request).CallMetadata(ListExtendedAttributesRequest{.path = {GetFileId(node)}},
                                      [size](const KernelRequest& self, const ExtendedAttributeNames& reply) {
                                        std::string names;
                                        for (const std::string& name : reply.names) names += name + '\0';
                                        ReplyExtendedAttribute(self, names, size);
                                      });
}

void SetExtendedAttribute(fuse_req_t request, fuse_ino_t node, const char* name, const char* value,
                          size_t size, int flags) {
  SetExtendedAttributeRequest change{
      .path = {GetFileId(node)}, .name = name, .value = std::string(value, size)};
  if ((flags & XATTR_CREATE) != 0) change.mode = ExtendedAttributeMode::kCreate;
  if ((flags & XATTR_REPLACE) != 0) change.mode = ExtendedAttributeMode::kReplace;
  KernelRequest(request).CallMetadata(std::move(change));
}

void RemoveExtendedAttribute(fuse_req_t raw_request, fuse_ino_t node, const char* name) {
  const KernelRequest request(raw_request);
  if (name != kCapabilityAttribute)
    return request.CallMetadata(SetExtendedAttributeRequest{.path = {GetFileId(node)}, .name = name});
  if (MountFile* state = request.mount().files.Find(GetFileId(node)))
    state->follows_capability_removal = true;
  // The kernel may apply the reply to an earlier getattr only during the truncation.
  RaiseUncheckedSize(request.mount(), node, request.mount().files.sizes().GetPossiblyMissedSize(node));
  request.ReplyError(EOPNOTSUPP);
}

}  // namespace

void AddAttributeOperations(fuse_lowlevel_ops& operations) {
  operations.getattr = GetAttributes;
  operations.setattr = SetAttributes;
  operations.statfs = GetUsage;
  operations.getxattr = GetExtendedAttribute;
  operations.listxattr = ListExtendedAttributes;
  operations.setxattr = SetExtendedAttribute;
  operations.removexattr = RemoveExtendedAttribute;
}

}  // namespace fairfs
