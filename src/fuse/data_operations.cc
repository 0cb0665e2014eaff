// Reading and writing open files.
#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <map>
#include <tuple>

#include "common/concurrent_loop.h"
#include "fuse/kernel_request.h"
#include "fuse/page_write_back.h"

namespace fairfs {
namespace {

// The flags of a write are readable once its thread has gone to sleep, which needs a processor.
constexpr Duration kFlagAttemptInterval = 10ms;
constexpr uint32_t kMaxFlagAttemptCount = 100;
// An mmap holds the memory map while it waits for the file's writes.
constexpr Duration kWriteInspectionTimeout = 1s;
constexpr size_t kWriteSampleSize = 64 * kKiB;
// These limit the work for one io_uring read whose possible buffers are written back continuously.
constexpr uint64_t kMaxDirtiedLength = 64 * kMiB;
constexpr Duration kDirtyingTimeout = 5s;
constexpr uint64_t kMaxCopyLength = 2 * kGiB;  // The count in the reply has 32 bits.
// An abandoned write can leave holes and an inexact size. A healthy cluster, or one failover, ends a write
// within this time.
constexpr Duration kWriteCancellationDelay = 3s;

void ReplyData(const KernelRequest& request, const Buffer& data) {
  fuse_reply_buf(request.get(), data.data(), data.size());
}

void ReadPages(const KernelRequest& request, MountHandle& handle, uint64_t offset, size_t size) {
  request.mount().files.RegisterMappers(handle.id, request.GetThreadId());
  InspectLockOwnerMappings(request.mount(), handle, [=, &handle](std::set<uint32_t> unmapped_process_ids) {
    request.mount().files.FindKernelFile(handle.id)->ReadPages(
        handle, request.GetThreadId(), offset, size, request.options(),
        request.MakeContinuation<Buffer>(
            [size, &handle, unmapped_process_ids = std::move(unmapped_process_ids)](const KernelRequest& self,
                                                                                    const Buffer& data) {
              RecordSharedPages(handle, unmapped_process_ids);
              ReplyData(self, data);
              self.mount().files.RecordPageRead(size);
            }));
  });
}

// A regular reader of a file that has changed since its open caches it again once nobody writes it.
void CacheForReadAhead(const KernelRequest& request, MountHandle& handle) {
  MountState& mount = request.mount();
  if (handle.has_tried_to_cache || !handle.read_sequence.predictor.IsRegular() ||
      !handle.file->GetAttributes().is_size_exact || mount.read_cache.GetGrantNumber(handle.id) != 0) {
    return;
  }
  handle.has_tried_to_cache = true;
  const std::shared_ptr<KernelFile> kernel = mount.files.FindKernelFile(handle.id);
  if (kernel->CountWritableHandles() != 0) return;
  Task insert = [&mount, weak_kernel = std::weak_ptr(kernel), weak_handle = handle.weak_from_this()] {
    const std::shared_ptr<KernelFile> leased = weak_kernel.lock();
    const std::shared_ptr<MountHandle> reader = weak_handle.lock();
    if (!leased || !reader || !leased->IsSizeFinal() || leased->CountWritableHandles() != 0) return;
    mount.read_cache.InsertLeasedFile(reader->id, leased->size(), leased->grant_number());
    reader->has_tried_to_cache = false;
  };
  if (kernel->IsExact()) return kernel->CheckOtherWriters(std::move(insert));
  kernel->WaitUntilExact(request.GetThreadId(), {kNoTimeout, std::make_shared<CancellationToken>()},
                         std::move(insert));
}

void ReadDirectly(const KernelRequest& request, const std::shared_ptr<FileHandle>& file, uint64_t offset,
                  size_t size, Callback<BufferList> reply) {
  DirectReadLimiter& limiter = request.mount().direct_reads;
  const JobId job = file->GetJob();
  Callback<Buffer> finish = [&limiter, job,
                             reply = PassAsList(std::move(reply))](Result<Buffer> data) mutable {
    limiter.EndRead(job);
    reply(std::move(data));
  };
  limiter.BeginRead(job, request.options(),
                    [request, file, offset, size, finish = std::move(finish)]() mutable {
                      ReadUncached(*file, offset, size, request.options(), std::move(finish));
                    });
}

void RecordWrite(MountState& mount, const std::shared_ptr<MountHandle>& handle) {
  handle->is_dirty = true;
  if (MountFile* file = mount.files.Find(handle->id)) file->last_writer = handle;
}

// Returns the handle through which the thread has most probably mapped the file, or null. A handle that has
// lost a lock refuses writes, so it comes after the others of the same rank.
std::shared_ptr<MountHandle> FindMappingHandle(const KernelFile& kernel, uint32_t thread_id) {
  const uint32_t process_id = ReadProcessId(thread_id);
  const auto get_rank = [process_id](const MountHandle& handle) {
    return std::tuple(!handle.is_released, handle.opener_process_id == process_id,
                      handle.file->AreLocksCurrent());
  };
  std::shared_ptr<MountHandle> best;
  for (const std::shared_ptr<MountHandle>& handle : kernel.handles()) {
    if (handle->is_readable && handle->is_writable && (!best || get_rank(*handle) > get_rank(*best)))
      best = handle;
  }
  return best;
}

// Writes the part `range` of `data` as the write-back of the mapping would.
void WriteMappedRange(const KernelRequest& request, const MappedRange& range, const Buffer& data,
                      Callback<void> done) {
  const std::shared_ptr<KernelFile> kernel = request.mount().files.FindKernelFile(FileId{range.inode});
  if (!kernel) return done({});
  const auto write = [request, range, data, kernel](Callback<void> finish) {
    const std::shared_ptr<MountHandle> handle = FindMappingHandle(*kernel, request.GetThreadId());
    if (!handle) return finish({});  // Another thread has removed the mapping.
    handle->file->VerifyOwnerLocks(
        SelectLocksOfThread(request.GetThreadId()), /*adopts_locks=*/true, request.options(),
        [request, range, data, handle, finish = std::move(finish)](const Result<void>& verified) mutable {
          if (!verified) return finish(verified);
          const WriteExtent extent{range.file_offset, data.view().substr(range.data_offset, range.length)};
          handle->file->WriteBack(
              {&extent, 1}, WriteCondition{.may_replace_any_data = true, .keeps_size = true},
              request.options(),
              [request, data, handle, finish = std::move(finish)](const Result<void>& written) mutable {
                RecordWrite(request.mount(), handle);
                if (!written) return finish(written);
                handle->file->WaitForAnnouncement(request.options(), std::move(finish));
              });
        });
  };
  kernel->BypassPages({range.file_offset, range.file_offset + range.length}, write, std::move(done));
}

// Answers an io_uring read whose buffer may be in `ranges`. Pinned pages are dirty, so they are still in
// their file unless they have been written back since `pin_time`. Those that have are clean, and an mmap
// could drop them without a request, so the agent makes them dirty again. If any has been dropped, the reply
// is EAGAIN: io_uring then repeats the read, which pins the present pages.
class RingReadReply : public std::enable_shared_from_this<RingReadReply> {
 public:
  RingReadReply(KernelRequest request, std::vector<MappedRange> ranges, TimePoint pin_time, Buffer data)
      : request_(std::move(request)),
        ranges_(std::move(ranges)),
        pin_time_(pin_time),
        dirty_time_(pin_time),
        data_(std::move(data)) {}

  void Start() {
    request_.mount().channel.WaitForQueuedRequests([self = shared_from_this()] { self->CheckPages(); });
  }

 private:
  void CheckPages() {
    if (is_answered_) return;
    std::map<uint64_t, uint64_t> clean_lengths;  // By address.
    for (const MappedRange& range : ranges_) {
      const std::shared_ptr<KernelFile> kernel = request_.mount().files.FindKernelFile(FileId{range.inode});
      if (!kernel) continue;
      const ByteRange bytes{range.file_offset, range.file_offset + range.length};
      const OriginalPages& pages = kernel->pages().originals();
      if (pages.MayHaveDroppedPages(pin_time_, bytes)) return Refuse();
      for (const ByteRange& clean : pages.ListWriteBacksSince(dirty_time_, bytes)) {
        uint64_t& length = clean_lengths[range.address + (clean.begin - bytes.begin)];
        length = std::max(length, clean.end - clean.begin);
      }
    }
    if (!clean_lengths.empty()) return DirtyPages(clean_lengths);
    is_answered_ = true;
    ReplyData(request_, data_);
  }

  // Each of `parts` is an address and a length.
  void DirtyPages(const std::map<uint64_t, uint64_t>& parts) {
    for (const auto& [address, length] : parts) dirtied_length_ += length;
    if (dirtied_length_ > kMaxDirtiedLength) return Refuse();
    EventLoop& loop = request_.mount().loop;
    if (std::exchange(dirty_time_, loop.GetTime()) == pin_time_) {
      loop.ScheduleAfter(kDirtyingTimeout, [weak = weak_from_this()] {
        if (const std::shared_ptr<RingReadReply> self = weak.lock()) self->Refuse();
      });
    }
    running_count_ = parts.size();
    for (const auto& [address, length] : parts) {
      request_.mount().agent.Send({.kind = AgentCommand::Kind::kDirtyPages,
                                   .offset = address,
                                   .length = length,
                                   .thread_ids = {request_.GetThreadId()}},
                                  [self = shared_from_this()](int64_t status) {
                                    if (status != 0) self->Refuse();
                                    if (--self->running_count_ == 0 && !self->is_answered_) self->Start();
                                  });
    }
  }

  void Refuse() {
    if (!std::exchange(is_answered_, true)) request_.ReplyError(EAGAIN);
  }

  const KernelRequest request_;
  const std::vector<MappedRange> ranges_;
  const TimePoint pin_time_;
  TimePoint dirty_time_;  // The pages of earlier write-backs have been made dirty again.
  const Buffer data_;
  uint64_t dirtied_length_ = 0;
  size_t running_count_ = 0;  // Of the agent's commands.
  bool is_answered_ = false;
};

// The kernel has pinned the pages of the caller's buffer. If those belong to a mapping and have been dropped
// since, the reply would not reach the mapped file, so the mount writes `data` there itself.
void ReplyDirectRead(const KernelRequest& request, FileId source, uint64_t offset, BufferList parts) {
  MountState& mount = request.mount();
  const std::optional<TimePoint> pin_time =
      parts.GetSize() == 0 ? std::nullopt : mount.files.CheckForDroppedBuffer(request.GetThreadId());
  if (!pin_time)
    return mount.channel.ReplyData(request.get(), std::move(parts),
                                   /*may_reorder=*/!mount.files.HasMappedPages());
  const Buffer data = parts.Concatenate();
  const auto buffer = std::make_shared<Result<MappedBuffer>>(MappedBuffer());
  const auto is_cancelled = [cancellation = request.options().cancellation] {
    return cancellation->IsCancelled();
  };
  mount.inspector.Inspect(
      request.GetThreadId(), is_cancelled,
      [request, data, buffer, is_cancelled, pin_time = *pin_time](const ProcessSettings&) {
        if (is_cancelled()) return request.ReplyError(EINTR);
        if (!*buffer) return request.ReplyError(EAGAIN);
        const std::vector<MappedRange>& ranges = (*buffer)->ranges;
        if (ranges.empty()) return ReplyData(request, data);
        if (!(*buffer)->is_exact)
          return std::make_shared<RingReadReply>(request, ranges, pin_time, data)->Start();
        RunConcurrentLoop(
            ranges.size(), /*concurrency=*/1,
            [request, data, buffer](size_t index, Callback<void> done) {
              WriteMappedRange(request, (*buffer)->ranges[index], data, std::move(done));
            },
            request.MakeContinuation<void>([data](const KernelRequest& self) { ReplyData(self, data); }));
      },
      [buffer, thread_id = request.GetThreadId(), device_number = mount.agent.device_number(), source, offset,
       length = data.size()] {
        *buffer = FindMappedReadBuffer(thread_id, device_number, source.value, offset, length);
      });
}

// Another mount can drop the pinned pages at any time, so the data first goes into the present ones.
void FillOtherMountsPages(const KernelRequest& request, FileId source, uint64_t offset, BufferList parts) {
  MountState& mount = request.mount();
  if (parts.GetSize() == 0 || !IsMapperOfOtherMount(mount.agent.device(), request.GetThreadId()))
    return ReplyDirectRead(request, source, offset, std::move(parts));
  const Buffer data = parts.Concatenate();
  const auto is_filled = std::make_shared<bool>(false);
  // After a reply, the copy could overwrite the thread's later data, so not even a kill ends the wait.
  mount.inspector.Inspect(
      request.GetThreadId(), /*should_give_up=*/nullptr,
      [request, source, offset, is_filled, parts = std::move(parts)](const ProcessSettings&) mutable {
        *is_filled ? ReplyDirectRead(request, source, offset, std::move(parts)) : request.ReplyError(EIO);
      },
      [is_filled, data, source, offset, thread_id = request.GetThreadId(),
       device_number = mount.agent.device_number()] {
        *is_filled = FillForeignReadBuffer(thread_id, device_number, source.value, offset, data.view());
      });
}

// The data counts as read under the caller's locks only if they have lasted until it is complete.
Callback<BufferList> VerifyOwnerLocksAfterRead(const KernelRequest& request, const MountHandle& handle,
                                               LockFilter is_owned, Callback<BufferList> done) {
  return [file = handle.file, is_owned = std::move(is_owned), options = request.options(),
          done = std::move(done)](Result<BufferList> data) mutable {
    if (!data) return done(std::move(data));
    file->VerifyOwnerLocks(std::move(is_owned), /*adopts_locks=*/false, options,
                           [data = std::move(data), done = std::move(done)](Result<void> verified) mutable {
                             done(verified ? std::move(data) : ForwardError(verified));
                           });
  };
}

void ServeDirectRead(const KernelRequest& request, MountHandle& handle, uint64_t offset, size_t size,
                     const fuse_file_info& info) {
  Callback<BufferList> reply = request.MakeContinuation<BufferList>(
      [file = handle.id, offset](const KernelRequest& self, BufferList data) {
        const size_t length = data.GetSize();
        self.mount().files.FindKernelFile(file)->PrepareReadReply(
            self.GetThreadId(), offset, length, [=, data = std::move(data)]() mutable {
              FillOtherMountsPages(self, file, offset, std::move(data));
            });
      });
  reply = VerifyOwnerLocksAfterRead(
      request, handle, SelectLocksOfReader(request.GetThreadId(), info.lock_owner), std::move(reply));
  if ((info.flags & O_DIRECT) != 0 || !handle.file->AreLocksCurrent())
    return ReadDirectly(request, handle.file, offset, size, std::move(reply));
  // Classic NetCDF reads each block before it appends it.
  if (const std::shared_ptr<KernelFile> kernel = handle.kernel.lock();
      offset >= kernel->size() && kernel->IsSizeFinal()) {
    handle.file->RecordRead();
    return reply(BufferList());
  }
  CacheForReadAhead(request, handle);
  request.mount().read_cache.Read(*handle.file, offset, size, &handle.read_sequence, request.options(),
                                  std::move(reply));
}

// Returns true, having replied, for a request of io_uring after which the kernel would use a wrong offset.
// io_uring would repeat the request after EOPNOTSUPP.
bool RefuseRingRequest(const KernelRequest& request, const MountHandle& handle, int open_flags) {
  const KernelTraits& traits = request.mount().agent.traits();
  if (handle.uses_generic_io ||
      ((open_flags & O_DIRECT) != 0 ? traits.advances_direct_ring_offset : traits.advances_ring_offset) ||
      !IsInRingCall(request.GetThreadId()).value_or(handle.has_ring_poll))
    return false;
  spdlog::error(
      "process {}: with this kernel, io_uring needs a descriptor of inode {} that was opened with O_DIRECT",
      request.GetThreadId(), handle.id);
  request.ReplyError(EINVAL);
  return true;
}

void Read(fuse_req_t raw_request, fuse_ino_t, size_t size, off_t offset, fuse_file_info* info) {
  const KernelRequest request(raw_request);
  MountHandle& handle = request.GetHandle(info);
  // Only a read that fills the page cache has no owner.
  if (info->lock_owner == 0)
    return WaitForClosedLostLocks(request, handle,
                                  [=, &handle] { ReadPages(request, handle, offset, size); });
  if (RefuseRingRequest(request, handle, info->flags)) return;
  const auto serve = [=, &handle, info = *info](const KernelRequest& self) {
    WaitForClosedLostLocks(self, handle, [=, &handle] {
      Task read = [=, &handle] { ServeDirectRead(self, handle, offset, size, info); };
      const std::shared_ptr<KernelFile> kernel = handle.kernel.lock();
      // Otherwise the kernel has written the stores to the range back.
      const bool may_have_stores = !self.mount().agent.traits().syncs_pages_for_direct_io &&
                                   !handle.uses_generic_io && kernel->FindMappableHandle();
      may_have_stores ? kernel->DropPages({uint64_t(offset), offset + size}, std::move(read)) : read();
    });
  };
  WaitForOwnClosedLocks(request, handle.id, SelectLocksOfReader(request.GetThreadId(), info->lock_owner),
                        request.MakeContinuation<void>(serve));
}

// A regular file is always ready. A poll shows RefuseRingRequest that an untraceable caller uses io_uring.
void Poll(fuse_req_t raw_request, fuse_ino_t, fuse_file_info* info, fuse_pollhandle* poll_handle) {
  const KernelRequest request(raw_request);
  if (poll_handle != nullptr) fuse_pollhandle_destroy(poll_handle);
  const KernelTraits& traits = request.mount().agent.traits();
  // The kernel then sends no more polls.
  if (traits.advances_ring_offset && traits.advances_direct_ring_offset) return request.ReplyError(ENOSYS);
  // poll, select and epoll add POLLHUP, or POLLWRBAND in a select for writing.
  request.GetHandle(info).has_ring_poll |= (info->poll_events & (POLLHUP | POLLWRBAND)) == 0;
  fuse_reply_poll(raw_request, POLLIN | POLLOUT | POLLRDNORM | POLLWRNORM);
}

// Serves the kernel's write-back of mapped pages, under the locks that their stores may rely on.
class WriteBack : public std::enable_shared_from_this<WriteBack> {
 public:
  WriteBack(KernelRequest request, std::shared_ptr<MountHandle> handle, uint64_t offset, Buffer data)
      : request_(std::move(request)),
        handle_(std::move(handle)),
        size_(data.size()),
        pages_(std::make_shared<PageWriteBack>(handle_->kernel.lock(), offset, std::move(data))),
        is_rejected_(handle_->kernel.lock()->WatchRejections()) {}

  void Start() {
    WaitForOwnClosedLocks(request_, handle_->id, SelectLocksOfMappings(request_.mount(), handle_->id),
                          [self = shared_from_this()](const Result<void>& released) {
                            released ? self->VerifyMappingLocks() : self->Reply(released);
                          });
  }

 private:
  void VerifyMappingLocks() {
    handle_->file->VerifyOwnerLocks(SelectLocksOfMappings(request_.mount(), handle_->id),
                                    /*adopts_locks=*/false, request_.options(),
                                    [self = shared_from_this()](const Result<void>& verified) {
                                      verified ? self->VerifyOpenerLocks() : self->Reply(verified);
                                    });
  }

  // The kernel does not say who has made the stores, so they count as those of the descriptor's opener.
  void VerifyOpenerLocks() {
    if (pages_->HasChanges() && is_rejected_())
      return Reply(
          MakeError(ErrorCode::kIoError, "the stores to file {} were made under a lost lock", handle_->id));
    tried_handles_.push_back(handle_->number);
    handle_->file->VerifyOwnerLocks(SelectLocksOfProcess(handle_->opener_process_id), /*adopts_locks=*/true,
                                    request_.options(),
                                    [self = shared_from_this()](const Result<void>& verified) {
                                      self->has_opener_lost_lock_ = !verified;
                                      verified ? self->SendChanges() : self->Finish(verified);
                                    });
  }

  void SendChanges() {
    pages_->Send(handle_->file, SelectLocksOfMappings(request_.mount(), handle_->id), request_.options(),
                 [self = shared_from_this()](const Result<void>& written) { self->Finish(written); });
  }

  // The kernel chooses the handle by the inode, so the stores may have been made through any writable one.
  bool SwitchToHandleWithoutLostLock() {
    if (handle_->file->AreLocksCurrent() && !has_opener_lost_lock_) return false;
    for (const std::shared_ptr<MountHandle>& other : request_.mount().files.ListHandles()) {
      if (other->id == handle_->id && other->is_writable && !other->is_released &&
          other->file->AreLocksCurrent() && std::ranges::count(tried_handles_, other->number) == 0) {
        handle_ = other;
        return true;
      }
    }
    return false;
  }

  void Finish(const Result<void>& written) {
    if (!written && SwitchToHandleWithoutLostLock()) return VerifyMappingLocks();
    if (written) {
      RecordWrite(request_.mount(), handle_);
      if (MountFile* file = request_.mount().files.Find(handle_->id)) file->last_write_back_handle = handle_;
    }
    Reply(written);
  }

  // No other client has pages, so this need not wait for the announcement.
  void Reply(const Result<void>& written) {
    written ? void(fuse_reply_write(request_.get(), size_))
            : request_.ReplyError(ConvertToErrno(written.error().code));
    pages_->End(/*is_stored=*/written.has_value());
  }

  const KernelRequest request_;
  std::shared_ptr<MountHandle> handle_;
  const size_t size_;
  const std::shared_ptr<PageWriteBack> pages_;
  const std::function<bool()> is_rejected_;
  bool has_opener_lost_lock_ = false;    // Of `handle_`.
  std::vector<uint64_t> tried_handles_;  // Their numbers.
};

// A write other than a write-back.
struct KernelWrite {
  KernelRequest request;
  std::shared_ptr<MountHandle> handle;
  uint64_t offset = 0;
  int open_flags = 0;
  Buffer data;
  bool is_at_end = false;              // At its arrival.
  std::shared_ptr<void> filled_pages;  // See KernelFile::TrackFilledPages.
};

using SharedWrite = std::shared_ptr<const KernelWrite>;

enum class WritePosition : uint8_t {
  kOffset,
  kEnd,
  kUnknown,      // Either. They are the same unless another client has just written there.
  kProbablyEnd,  // The same, but the write also fails if another client has changed the size in any way.
};

// Returns the callback of a write with `prefix`. A short count is an acknowledgement, so `done` runs once the
// caches of other clients are current, or else with an empty `prefix`.
template <typename Done>
auto AnnouncePrefixBefore(const KernelRequest& request, const std::shared_ptr<FileHandle>& file,
                          const std::shared_ptr<ByteRange>& prefix, Done done) {
  return [request, file, prefix, done = std::move(done)](const Result<void>& written) {
    if (written || prefix->end == prefix->begin) return done(written);
    file->WaitForAnnouncement(request.options(), [prefix, done, written](const Result<void>& announced) {
      if (!announced) *prefix = {};
      done(announced ? written : announced);
    });
  };
}

void SendWrite(const SharedWrite& write, KernelFile& kernel, WritePosition position,
               const KernelFile::Write& record) {
  const auto& [request, handle, offset, open_flags, data, is_at_end, filled_pages] = *write;
  if ((open_flags & O_APPEND) != 0) handle->is_appending = true;  // It may have been set by fcntl.
  handle->writing_thread_id = request.GetThreadId();
  if (position == WritePosition::kEnd) handle->append_end = offset + data.size();
  const auto prefix = std::make_shared<ByteRange>();
  const auto end_write = [write, prefix, kernel = kernel.shared_from_this(),
                          record](const Result<uint64_t>& real_offset) {
    std::optional<ByteRange> written;
    if (real_offset) written = {*real_offset, *real_offset + write->data.size()};
    if (!real_offset && prefix->end > prefix->begin) written = *prefix;
    const uint64_t size = written ? written->end - written->begin : 0;
    RecordWrite(write->request.mount(), write->handle);
    const int error_number = written ? 0 : ConvertToErrno(real_offset.error().code);
    Task reply = [request = write->request, kernel, is_direct = !write->handle->uses_generic_io, error_number,
                  size] {
      if (error_number != 0) return request.ReplyError(error_number == EEXIST ? EAGAIN : error_number);
      request.mount().channel.ReplyWrittenSize(request.get(), size, is_direct && kernel->IsUnbounded());
    };
    // The repetition of the write must not be ambiguous again.
    if (error_number == EEXIST) {
      write->handle->has_hidden_write_flags = true;
      reply = [kernel, reply = std::move(reply)]() mutable {
        kernel->ForgetReplacedSizes();
        reply();
      };
    }
    // The kernel chooses the offset of the next append after this reply.
    if (write->handle->has_hidden_write_flags && !kernel->IsUnbounded())
      reply = [kernel, reply = std::move(reply)]() mutable {
        kernel->RequestUnboundedSize(std::move(reply));
      };
    kernel->EndWrite(record, written, std::move(reply));
  };
  if (position == WritePosition::kEnd)
    return handle->file->AppendWithPrefix(data.view(), request.options(), prefix, end_write);
  const auto finish = AnnouncePrefixBefore(
      request, handle->file, prefix, [end_write, offset = offset](const Result<void>& written) {
        end_write(written ? Result<uint64_t>(offset) : ForwardError(written));
      });
  const WriteExtent extent{offset, data.view()};
  if (position != WritePosition::kOffset) {
    return handle->file->WritePossibleAppend({.extent = extent,
                                              .is_probable = position == WritePosition::kProbablyEnd,
                                              .is_file_shared = kernel.IsShared() || !kernel.IsExact(),
                                              .prefix = prefix},
                                             request.options(), finish);
  }
  if (!handle->has_write_behind || (open_flags & O_DSYNC) == 0) {
    return ApplyWriterSettings(
        request, handle, /*may_be_asynchronous=*/(open_flags & O_DIRECT) != 0, [write, prefix, finish] {
          write->handle->file->WriteWithPrefix(write->offset, write->data.view(), write->request.options(),
                                               prefix, finish);
        });
  }
  handle->file->WriteBack({&extent, 1}, /*condition=*/std::nullopt, request.options(),
                          [write, finish](Result<void> written) {
                            if (!written) return finish(written);
                            write->handle->file->WaitForAnnouncement(write->request.options(), finish);
                          });
}

void StartWrite(const SharedWrite& write, KernelFile& kernel, WritePosition position) {
  kernel.BeginWrite(write->request.GetThreadId(), write->offset, write->data.size(),
                    position == WritePosition::kEnd,
                    [write, &kernel, position](const KernelFile::Write& record) {
                      SendWrite(write, kernel, position, record);
                    });
}

// The kernel would set the file position near the unbounded size, and no reply can change that. So the call
// fails once the size is exact, and its repetition succeeds.
void InterruptAppend(const SharedWrite& write, const std::shared_ptr<KernelFile>& kernel) {
  write->handle->is_appending = true;
  kernel->WaitUntilExact(write->request.GetThreadId(), write->request.options(), [write, kernel] {
    kernel->IsExact() && !kernel->IsSizeUnapplied() ? write->request.ReplyError(EINTR)
                                                    : StartWrite(write, *kernel, WritePosition::kEnd);
  });
}

// Calls `done` with no matches after a timeout.
void InspectWrite(const SharedWrite& write, absl::AnyInvocable<void(WriteMatches)> done) {
  EventLoop& loop = write->request.mount().loop;
  const auto has_timed_out = [&loop, end_time = loop.GetTime() + kWriteInspectionTimeout] {
    return loop.GetTime() >= end_time;
  };
  const auto matches = std::make_shared<WriteMatches>();
  write->request.mount().inspector.Inspect(
      write->request.GetThreadId(), has_timed_out,
      [matches, has_timed_out, done = std::move(done)](const ProcessSettings&) mutable {
        done(has_timed_out() ? WriteMatches() : *matches);
      },
      [matches, thread_id = write->request.GetThreadId(),
       sample = WriteSample{write->handle->id.value, write->open_flags, write->offset, write->data.size(),
                            std::string(write->data.view().substr(0, kWriteSampleSize))}] {
        *matches = FindWriteMatches(thread_id, sample);
      });
}

// `call` is absent if the thread's system call does not show the flags of `write`.
void StartWriteOfCall(const SharedWrite& write, const std::optional<WriteCall>& call) {
  const std::shared_ptr<KernelFile> kernel = write->request.mount().files.FindKernelFile(write->handle->id);
  const bool is_append = IsAppend(write->open_flags, call ? call->flags : 0);
  if ((write->open_flags & O_APPEND) != 0)
    return StartWrite(write, *kernel, is_append ? WritePosition::kEnd : WritePosition::kOffset);
  const bool is_unbounded = write->offset >= kUnboundedSize;
  const bool may_extend = write->is_at_end || kernel->MayExtend(write->offset + write->data.size());
  if (is_unbounded && call && call->is_append_with_position && !write->handle->has_hidden_write_flags)
    return InterruptAppend(write, kernel);
  // An explicit offset of kUnboundedSize or more fails with EFBIG.
  if (call ? is_append : is_unbounded && kernel->MayBeKernelSize(write->offset))
    return StartWrite(write, *kernel, WritePosition::kEnd);
  if (call || !may_extend || is_unbounded) return StartWrite(write, *kernel, WritePosition::kOffset);
  write->handle->has_hidden_write_flags |= kernel->IsShared();
  // No other client can open the file for writing before the buffered data is stored.
  const bool is_buffered = write->handle->has_write_behind && kernel->IsExact() && !kernel->IsShared();
  if (!write->is_at_end || is_buffered) return StartWrite(write, *kernel, WritePosition::kOffset);
  InspectWrite(write, [write, kernel](const WriteMatches& matches) {
    if (matches.has_longer_append || matches.has_append == matches.has_overwrite)
      return StartWrite(write, *kernel,
                        matches.is_probably_append ? WritePosition::kProbablyEnd : WritePosition::kUnknown);
    StartWrite(write, *kernel, matches.has_append ? WritePosition::kEnd : WritePosition::kOffset);
  });
}

// The kernel sends the descriptor's O_APPEND but not the flags of the call, and its own size as the offset.
void ResolveWritePosition(const SharedWrite& write, uint32_t attempt_number) {
  const std::shared_ptr<KernelFile> kernel = write->request.mount().files.FindKernelFile(write->handle->id);
  const bool is_unbounded = write->offset >= kUnboundedSize;
  const bool is_appending = (write->open_flags & O_APPEND) != 0;
  if (!is_unbounded && !is_appending && !kernel->MayBeAppend(write->offset))
    return StartWrite(write, *kernel, WritePosition::kOffset);
  const Result<WriteCall> call =
      ReadWriteCall(write->request.GetThreadId(), write->handle->id.value, write->offset);
  if (!call && call.error().code == ErrorCode::kWouldBlock && !is_appending &&
      (write->is_at_end || kernel->MayExtend(write->offset + write->data.size())) &&
      attempt_number < kMaxFlagAttemptCount) {
    write->request.mount().loop.ScheduleAfter(
        kFlagAttemptInterval, [write, attempt_number] { ResolveWritePosition(write, attempt_number + 1); });
    return;
  }
  if (!call) return StartWriteOfCall(write, std::nullopt);
  // io_uring may have sent `write` from the return path of `call`. That matters if only one of them appends.
  const bool is_append = IsAppend(write->open_flags, call->flags);
  const bool may_append = is_appending || is_unbounded || write->is_at_end;
  if (is_append ? may_append : !may_append || call->offset == write->offset)
    return StartWriteOfCall(write, *call);
  InspectWrite(write, [write, call = *call, is_append](const WriteMatches& matches) {
    const bool is_match = is_append ? matches.has_append || (matches.has_longer_append &&
                                                             write->offset == write->handle->append_end)
                                    : matches.has_overwrite;
    StartWriteOfCall(write, is_match || !matches.has_ring ? std::optional(call) : std::nullopt);
  });
}

void EraseCopyLimit(MountHandle& handle, uint32_t thread_id) {
  std::erase_if(handle.copy_limits, [&](const CopyLimit& limit) { return limit.thread_id == thread_id; });
}

// Returns how many of the `size` bytes at `offset` the thread may write.
size_t ApplyCopyLimit(MountHandle& handle, uint32_t thread_id, uint64_t offset, size_t size) {
  const auto limit = std::ranges::find(handle.copy_limits, thread_id, &CopyLimit::thread_id);
  if (limit == handle.copy_limits.end() || offset + size <= limit->end_offset) return size;
  const bool is_copy = offset <= limit->end_offset && MayBeCopying(thread_id);
  if (is_copy && offset < limit->end_offset) return limit->end_offset - offset;
  EraseCopyLimit(handle, thread_id);
  return is_copy ? 0 : size;
}

void Write(fuse_req_t raw_request, fuse_ino_t, const char* bytes, size_t size, off_t offset,
           fuse_file_info* info) {
  const KernelRequest request(raw_request);
  const std::shared_ptr<MountHandle> handle = request.GetHandle(info).shared_from_this();
  if (info->writepage == 0 && size != 0) {
    request.mount().files.Find(handle->id)->follows_capability_removal = false;
    size = ApplyCopyLimit(*handle, request.GetThreadId(), offset, size);
    if (size == 0) return request.ReplyError(EINTR);  // The copy returns the count that it has.
  }
  const Buffer data = request.mount().channel.RetainBytes({bytes, size});
  if (info->writepage != 0) return std::make_shared<WriteBack>(request, handle, offset, data)->Start();
  if (RefuseRingRequest(request, *handle, info->flags)) return;
  const std::shared_ptr<KernelFile> kernel = handle->kernel.lock();
  std::shared_ptr<void> filled_pages;
  if (handle->uses_generic_io && info->lock_owner == 0) {
    // The kernel ends such a request after a partly filled page, so the call may not be atomic.
    if (const size_t page_size = getpagesize(); offset % page_size != 0 && (offset + size) % page_size == 0)
      return request.ReplyError(EINVAL);
    filled_pages = kernel->TrackFilledPages(offset, data.view());
  }
  request.DelayCancellation(kWriteCancellationDelay);
  const auto write = std::make_shared<const KernelWrite>(
      KernelWrite{request, handle, static_cast<uint64_t>(offset), info->flags, data,
                  kernel->IsKernelEnd(offset), std::move(filled_pages)});
  AdoptWriterSettings(request, handle, [write, lock_owner = info->lock_owner] {
    VerifyOwnerLocks(write->request, *write->handle,
                     SelectLocksOfThread(write->request.GetThreadId(), lock_owner), [write] {
                       ClearSetIdBitsForWriter(write->request, write->handle, [write] {
                         ResolveWritePosition(write, /*attempt_number=*/1);
                       });
                     });
  });
}

// The kernel's own copy makes one durable write of 64 KiB at a time.
class RangeCopy : public std::enable_shared_from_this<RangeCopy> {
 public:
  struct Position {
    std::shared_ptr<MountHandle> handle;
    uint64_t offset = 0;
  };

  RangeCopy(KernelRequest request, Position source, Position destination, uint64_t length)
      : request_(std::move(request)),
        source_(std::move(source)),
        destination_(std::move(destination)),
        kernel_(request_.mount().files.FindKernelFile(destination_.handle->id)),
        length_(length) {}

  void Start() {
    EraseCopyLimit(*destination_.handle, request_.GetThreadId());
    const bool may_extend_source =
        source_.handle->id == destination_.handle->id && destination_.offset > source_.offset;
    const auto is_unaffected = [this](const std::shared_ptr<MountHandle>& handle) {
      return handle == source_.handle || handle == destination_.handle || !handle->is_readable ||
             !handle->is_writable;
    };
    const bool may_pass_end = may_extend_source && kernel_->IsUnbounded();
    if (kernel_->TryBeginCopy(may_pass_end ? std::ranges::count_if(kernel_->handles(), is_unaffected) : 1))
      return ReadChunk();
    may_extend_source ? RefuseCopyWithinFile() : request_.ReplyError(EOPNOTSUPP);
  }

 private:
  // Unless an exact size has shortened `length_`, the kernel's own copy would read what it has added. So its
  // writes get a limit. If they cannot be identified, the call fails, and the kernel shortens its repetition.
  void RefuseCopyWithinFile() {
    kernel_->WaitUntilExact(request_.GetThreadId(), request_.options(), [this, self = shared_from_this()] {
      if (request_.options().cancellation->IsCancelled()) return request_.ReplyError(EINTR);
      if (source_.offset + length_ <= kernel_->size()) return request_.ReplyError(EOPNOTSUPP);
      if (!kernel_->IsExact() || kernel_->IsSizeUnapplied()) return request_.ReplyError(EIO);
      if (source_.offset < kernel_->size()) {
        if (!MayTraceThread(request_.GetThreadId())) return request_.ReplyError(EINTR);
        destination_.handle->copy_limits.push_back(
            {request_.GetThreadId(), destination_.offset + (kernel_->size() - source_.offset)});
      }
      request_.ReplyError(EOPNOTSUPP);
    });
  }

  void ReadChunk() {
    const size_t length = std::min<uint64_t>(length_ - copied_length_, kMaxRequestDataSize);
    const MountHandle& source = *source_.handle;
    Callback<BufferList> write =
        VerifyOwnerLocksAfterRead(request_, source, SelectLocksOfThread(request_.GetThreadId()),
                                  PassConcatenated([self = shared_from_this()](const Result<Buffer>& data) {
                                    if (!data) return self->Finish(ConvertToErrno(data.error().code));
                                    // Some kernels discard all pages of the file after a count of 0.
                                    data->empty() ? self->Finish(EOPNOTSUPP) : self->WriteChunk(*data);
                                  }));
    const uint64_t offset = source_.offset + copied_length_;
    if (!source.file->AreLocksCurrent())
      return ReadDirectly(request_, source.file, offset, length, std::move(write));
    request_.mount().read_cache.Read(*source.file, offset, length, &source_.handle->read_sequence,
                                     request_.options(), std::move(write));
  }

  void WriteChunk(const Buffer& data) {
    kernel_->BeginWrite(
        request_.GetThreadId(), destination_.offset + copied_length_, data.size(), /*is_append=*/false,
        [self = shared_from_this(), data](const KernelFile::Write& write) { self->SendChunk(data, write); });
  }

  void SendChunk(const Buffer& data, const KernelFile::Write& write) {
    const std::shared_ptr<FileHandle>& file = destination_.handle->file;
    const auto prefix = std::make_shared<ByteRange>();
    const auto finish = [this, self = shared_from_this(), data, write, prefix](const Result<void>& written) {
      RecordWrite(request_.mount(), destination_.handle);
      const ByteRange stored = written ? ByteRange{write.offset, write.end} : *prefix;
      kernel_->EndWrite(write, stored.end > stored.begin ? std::optional(stored) : std::nullopt,
                        [this, self, stored, written] {
                          copied_length_ += stored.end - stored.begin;
                          if (!written) return Finish(ConvertToErrno(written.error().code));
                          // A copy within a file must not read what its own write has added.
                          const bool is_ended = copied_length_ == length_ ||
                                                source_.handle->id == destination_.handle->id ||
                                                kernel_->ShouldEndCopy() ||
                                                ReadProcessStatus(request_.GetThreadId()).is_being_killed;
                          is_ended ? Finish(0) : ReadChunk();
                        });
    };
    file->WriteWithPrefix(write.offset, data.view(), request_.options(), prefix,
                          AnnouncePrefixBefore(request_, file, prefix, finish));
  }

  // `error_number` is reported only if nothing has been copied.
  void Finish(int error_number) {
    kernel_->EndCopy(request_.GetThreadId());
    if (copied_length_ == 0) return request_.ReplyError(error_number);
    fuse_reply_write(request_.get(), copied_length_);
  }

  const KernelRequest request_;
  const Position source_;
  const Position destination_;
  const std::shared_ptr<KernelFile> kernel_;
  const uint64_t length_;
  uint64_t copied_length_ = 0;
};

// After EOPNOTSUPP the kernel copies the range itself.
void CopyRange(fuse_req_t raw_request, fuse_ino_t, off_t source_offset, fuse_file_info* source, fuse_ino_t,
               off_t destination_offset, fuse_file_info* destination, size_t length, int) {
  const KernelRequest request(raw_request);
  request.DelayCancellation(kWriteCancellationDelay);
  const std::shared_ptr<MountHandle> writer = request.GetHandle(destination).shared_from_this();
  const auto copy = std::make_shared<RangeCopy>(
      request, RangeCopy::Position{request.GetHandle(source).shared_from_this(), uint64_t(source_offset)},
      RangeCopy::Position{writer, uint64_t(destination_offset)}, std::min<uint64_t>(length, kMaxCopyLength));
  const auto start = [writer, copy](const KernelRequest& self) {
    VerifyOwnerLocks(self, *writer, SelectLocksOfThread(self.GetThreadId()), [self, writer, copy] {
      ClearSetIdBitsForWriter(self, writer, [self, writer, copy] {
        ApplyWriterSettings(self, writer, /*may_be_asynchronous=*/false, [copy] { copy->Start(); });
      });
    });
  };
  AdoptWriterSettings(request, writer, [request, start, source_id = request.GetHandle(source).id] {
    WaitForOwnClosedLocks(request, source_id, SelectLocksOfThread(request.GetThreadId()),
                          request.MakeContinuation<void>(start));
  });
}

void ExtendFile(const KernelRequest& request, const MountHandle& handle, uint64_t end) {
  const std::shared_ptr<KernelFile> kernel = request.mount().files.FindKernelFile(handle.id);
  // It acts as an empty write at `end`.
  kernel->BeginWrite(
      request.GetThreadId(), end, /*length=*/0, /*is_append=*/false,
      [=, &handle](const KernelFile::Write& allocation) {
        request.mount().read_cache.BeginTruncation(handle.id);
        handle.file->Truncate(
            end, /*grow_only=*/true, request.options(),
            [=, file = handle.id](const Result<FileAttributes>& attributes) {
              const int error_number = attributes ? 0 : ConvertToErrno(attributes.error().code);
              kernel->EndWrite(allocation, attributes ? std::optional(ByteRange{end, end}) : std::nullopt,
                               [request, file, error_number] {
                                 request.mount().read_cache.EndTruncation(file);
                                 request.ReplyError(error_number);
                               });
            });
      });
}

void Allocate(fuse_req_t raw_request, fuse_ino_t, int mode, off_t offset, off_t length,
              fuse_file_info* info) {
  const KernelRequest request(raw_request);
  if (mode != 0) return request.ReplyError(EOPNOTSUPP);
  const std::shared_ptr<MountHandle> handle = request.GetHandle(info).shared_from_this();
  const auto extend = [request, handle, end = offset + length] { ExtendFile(request, *handle, end); };
  VerifyOwnerLocks(request, *handle, SelectLocksOfThread(request.GetThreadId()),
                   [request, handle, extend] { ClearSetIdBitsForWriter(request, handle, extend); });
}

}  // namespace

void AddDataOperations(fuse_lowlevel_ops& operations) {
  operations.read = Read;
  operations.poll = Poll;
  operations.write = Write;
  operations.copy_file_range = CopyRange;
  operations.fallocate = Allocate;
}

}  // namespace fairfs
