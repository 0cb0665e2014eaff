// Opening, reading, writing and closing files.
#include <fcntl.h>
#include <linux/fuse.h>
#include <spdlog/spdlog.h>

#include "common/parse.h"
#include "fuse/kernel_request.h"

namespace fairfs {
namespace {

constexpr int kExecutionFlag = 040;  // The kernel's __FMODE_EXEC.
constexpr const char* kWriteBehindAttribute = "user.fairfs.write_behind";
constexpr Duration kExitPollInterval = 1s;
constexpr uint64_t kMaxWriteBehindBytes = kGiB;

// libfuse 3.14 cannot set FOPEN_PARALLEL_DIRECT_WRITES, so the replies to open and create are built here.
fuse_open_out BuildOpenReply(const MountHandle& handle) {
  return {.fh = reinterpret_cast<uint64_t>(&handle),
          .open_flags = FOPEN_DIRECT_IO | FOPEN_PARALLEL_DIRECT_WRITES};
}

void CloseHandle(MountState& mount, const MountHandle& handle) {
  const std::shared_ptr<FileHandle> file = handle.file;
  mount.files.RemoveHandle(handle);
  file->Close({kNoTimeout}, [](const Result<void>&) {});
}

// If the caller has gone, the kernel refuses the reply and will never release the handle.
template <typename Reply>
void SendOpenReply(const KernelRequest& request, const MountHandle& handle, const Reply& reply) {
  MountState& mount = request.mount();
  if (fuse_reply_buf(request.get(), reinterpret_cast<const char*>(&reply), sizeof(reply)) != 0)
    CloseHandle(mount, handle);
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

uint64_t GetWriteBehindBytes(int flags, const ProcessSettings& settings) {
  const bool is_synchronous = (flags & O_ACCMODE) == O_RDONLY || (flags & (O_DSYNC | O_APPEND)) != 0;
  return is_synchronous ? 0 : std::min(settings.write_behind_bytes, kMaxWriteBehindBytes);
}

void FinishOpen(const KernelRequest& request, const std::shared_ptr<MountHandle>& handle, int flags,
                const ProcessSettings& settings) {
  const uint64_t write_behind_bytes = GetWriteBehindBytes(flags, settings);
  handle->has_write_behind = write_behind_bytes != 0;
  request.mount().client.Open(BuildOpenRequest(request, {GetFileId(handle->node)}, flags & ~O_EXCL, settings),
                              write_behind_bytes, request.options(),
                              [request, handle](Result<std::shared_ptr<FileHandle>> file) {
                                if (!file) {
                                  request.mount().files.RemoveHandle(*handle);
                                  return request.ReplyError(ConvertToErrno(file.error().code));
                                }
                                handle->file = std::move(*file);
                                SendOpenReply(request, *handle, BuildOpenReply(*handle));
                              });
}

void OpenNode(const KernelRequest& request, NodeId node, uint32_t process_id, int flags) {
  const auto handle = request.mount().files.AddHandle({node, process_id, (flags & O_ACCMODE) != O_RDONLY});
  request.mount().inspector.Inspect(request.GetThreadId(), [request, handle,
                                                            flags](ProcessSettings settings) {
    if (!handle->is_writable || settings.write_behind_bytes != 0)
      return FinishOpen(request, handle, flags, settings);
    request.mount().client.CallMetadata(
        GetExtendedAttributeRequest{request.BuildContext(), {GetFileId(handle->node)}, kWriteBehindAttribute},
        request.options(),
        [request, handle, flags,
         settings = std::move(settings)](Result<ExtendedAttributeReply> attribute) mutable {
          if (attribute) settings.write_behind_bytes = ParseSize(attribute->value).value_or(0);
          FinishOpen(request, handle, flags, settings);
        });
  });
}

// An alias does not share mapped pages. So a handle that can be mapped gets one only if the file is being
// written from empty or keeps growing; a file that is to be mapped has its size set first.
bool NeedsAlias(OpenFileTable& files, FileId file, uint32_t process_id, int flags, uint64_t recorded_size) {
  return files.IsContended(file, process_id) &&
         ((flags & O_ACCMODE) == O_WRONLY || (flags & O_TRUNC) != 0 || recorded_size == 0 ||
          files.Find(file)->extending_write_count > 1);
}

void Open(fuse_req_t raw_request, fuse_ino_t node, fuse_file_info* info) {
  const KernelRequest request(raw_request);
  const int flags = info->flags;
  if ((flags & O_ACCMODE) == O_RDONLY) return OpenNode(request, node, 0, flags);
  const uint32_t process_id = ReadProcessStatus(request.GetThreadId()).process_id;
  const bool is_alias = node != GetFileId(node).value;
  if (is_alias || request.walk().is_retry() ||
      !request.mount().files.IsContended(GetFileId(node), process_id)) {
    return OpenNode(request, node, process_id, flags);
  }
  request.CallMetadata(
      StatRequest{.path = {GetFileId(node)}},
      [node, process_id, flags](const KernelRequest& self, const FileAttributes& attributes) {
        if (!NeedsAlias(self.mount().files, GetFileId(node), process_id, flags, attributes.size))
          return OpenNode(self, node, process_id, flags);
        // The kernel looks the path up once more, gets the alias, and opens that.
        self.mount().files.AssignAlias(GetFileId(node), process_id);
        self.ReplyError(ESTALE);
      });
}

void ReplyCreated(const KernelRequest& request, std::shared_ptr<FileHandle> file, int flags,
                  bool has_write_behind) {
  OpenFileTable& files = request.mount().files;
  const FileAttributes attributes = file->GetAttributes();
  const FileId id{attributes.inode};
  const bool is_writable = (flags & O_ACCMODE) != O_RDONLY;
  const uint32_t process_id = ReadProcessStatus(request.GetThreadId()).process_id;
  if (is_writable && NeedsAlias(files, id, process_id, flags, attributes.size))
    files.AssignAlias(id, process_id);
  const auto handle = files.AddHandle(
      {files.GetNodeId(id, process_id), process_id, is_writable, has_write_behind, std::move(file)});

  struct {
    fuse_entry_out entry;
    fuse_open_out open;
  } reply{.entry = {.nodeid = handle->node}, .open = BuildOpenReply(*handle)};
  // The attributes expire at once, so only those that the kernel uses without asking again are needed.
  reply.entry.attr = {.ino = attributes.inode,
                      .size = attributes.size,
                      .mode = S_IFREG | attributes.mode,
                      .nlink = attributes.link_count,
                      .uid = attributes.uid,
                      .gid = attributes.gid,
                      .blksize = kMaxStripeUnit};
  SendOpenReply(request, *handle, reply);
}

void Create(fuse_req_t raw_request, fuse_ino_t parent, const char* name, mode_t mode, fuse_file_info* info) {
  const KernelRequest request(raw_request);
  request.mount().inspector.Inspect(
      request.GetThreadId(), [request, path = PathReference{GetFileId(parent), name}, mode,
                              flags = info->flags](const ProcessSettings& settings) {
        OpenRequest open = BuildOpenRequest(request, path, flags, settings);
        open.create = true;
        open.mode = mode & ALLPERMS;
        const uint64_t write_behind_bytes = GetWriteBehindBytes(flags, settings);
        request.mount().client.Open(
            std::move(open), write_behind_bytes, request.options(),
            request.MakeContinuation<std::shared_ptr<FileHandle>>(
                [flags, write_behind_bytes](const KernelRequest& self, std::shared_ptr<FileHandle> file) {
                  ReplyCreated(self, std::move(file), flags, write_behind_bytes != 0);
                }));
      });
}

void Read(fuse_req_t raw_request, fuse_ino_t node, size_t size, off_t offset, fuse_file_info* info) {
  const KernelRequest request(raw_request);
  const MountHandle& handle = GetHandle(info);
  // Only a read that fills the page cache has no owner.
  if (info->lock_owner == 0 && !request.mount().files.RecordMapping(handle)) {
    spdlog::error("inode {} was opened by several processes while it was growing, so only one can map it",
                  GetFileId(node));
    return request.ReplyError(EIO);
  }
  SyncWriters(request, GetFileId(node), &handle, [request, &handle, size, offset] {
    const Buffer data = Buffer::Allocate(size);
    handle.file->Read(offset, {data.data(), size}, request.options(),
                      request.MakeContinuation<size_t>([data](const KernelRequest& self, size_t length) {
                        fuse_reply_buf(self.get(), data.data(), length);
                      }));
  });
}

void Write(fuse_req_t raw_request, fuse_ino_t, const char* bytes, size_t size, off_t offset,
           fuse_file_info* info) {
  const KernelRequest request(raw_request);
  MountHandle& handle = GetHandle(info);
  const Buffer data = Buffer::CopyFrom({bytes, size});
  const auto reply = [data, &handle, offset](const KernelRequest& self, auto...) {
    self.mount().files.RecordWrite(handle, offset + data.size());
    fuse_reply_write(self.get(), data.size());
  };
  // The kernel's offset for an append comes from a size that another mount may have changed.
  if ((info->flags & O_APPEND) != 0 && info->writepage == 0) {
    return handle.file->Append(data.view(), request.options(), request.MakeContinuation<uint64_t>(reply));
  }
  handle.file->Write(offset, data.view(), request.options(), request.MakeContinuation<void>(reply));
}

// Invokes `done` with the errno of the handle's writes.
void SyncHandle(const std::shared_ptr<MountHandle>& handle, const CallOptions& options,
                absl::AnyInvocable<void(int)> done) {
  auto finish = [handle, done = std::move(done)](Result<void> result) mutable {
    if (const std::optional<Error> earlier = std::exchange(handle->sync_error, {}))
      result = tl::unexpected(*earlier);
    done(result ? 0 : ConvertToErrno(result.error().code));
  };
  if (!std::exchange(handle->is_dirty, false) && handle->running_sync_count == 0) return finish({});
  handle->file->Sync(options, std::move(finish));
}

// The kernel cannot interrupt a flush of an exiting process, so that one gets a reply after a short wait
// and the work continues without it.
void ReplyIfExiting(const std::shared_ptr<std::optional<KernelRequest>>& pending) {
  (*pending)->mount().loop.ScheduleAfter(kExitPollInterval, [pending] {
    if (!*pending) return;
    const ProcessStatus status = ReadProcessStatus((*pending)->GetThreadId());
    if (!status.is_exiting && !status.is_being_killed) return ReplyIfExiting(pending);
    (*pending)->ReplyError(EINTR);
    pending->reset();
  });
}

void Flush(fuse_req_t raw_request, fuse_ino_t, fuse_file_info* info) {
  const auto pending = std::make_shared<std::optional<KernelRequest>>(raw_request);
  MountState& mount = (*pending)->mount();
  const std::shared_ptr<MountHandle> handle = mount.files.ShareHandle(GetHandle(info));
  SyncHandle(handle, {kNoTimeout}, [&mount, pending, handle, owner = info->lock_owner](int error_number) {
    if (!*pending) return;  // The release of the handle releases its locks.
    ReleaseLocks(mount, *handle, owner, [pending, error_number] {
      if (*pending) (*pending)->ReplyError(error_number);
      pending->reset();
    });
  });
  if (*pending) ReplyIfExiting(pending);
}

// Nobody waits for this reply. The next holder of a lock must see the write-behind data, so that goes first.
void Release(fuse_req_t request, fuse_ino_t, fuse_file_info* info) {
  MountState& mount = *static_cast<MountState*>(fuse_req_userdata(request));
  const std::shared_ptr<MountHandle> handle = mount.files.ShareHandle(GetHandle(info));
  fuse_reply_err(request, 0);
  handle->is_dirty = handle->has_write_behind;
  SyncHandle(handle, {kNoTimeout}, [&mount, handle](int) {
    ReleaseLocks(mount, *handle, std::nullopt, [&mount, handle] { CloseHandle(mount, *handle); });
  });
}

}  // namespace

void AddFileOperations(fuse_lowlevel_ops& operations) {
  operations.open = Open;
  operations.create = Create;
  operations.read = Read;
  operations.write = Write;
  operations.flush = Flush;
  operations.release = Release;
  operations.fsync = [](fuse_req_t raw_request, fuse_ino_t, int, fuse_file_info* info) {
    const KernelRequest request(raw_request);
    SyncHandle(request.mount().files.ShareHandle(GetHandle(info)), request.options(),
               [request](int error_number) { request.ReplyError(error_number); });
  };
  operations.fallocate = [](fuse_req_t raw_request, fuse_ino_t, int mode, off_t offset, off_t length,
                            fuse_file_info* info) {
    const KernelRequest request(raw_request);
    if (mode != 0) return request.ReplyError(EOPNOTSUPP);
    GetHandle(info).file->Truncate(
        offset + length, /*grow_only=*/true, request.options(),
        request.MakeContinuation<FileAttributes>(
            [](const KernelRequest& self, const FileAttributes&) { self.ReplyError(0); }));
  };
}

}  // namespace fairfs
