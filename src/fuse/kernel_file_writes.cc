// The changes that this mount makes to a KernelFile. The leader sends it no notice of them.
#include "fuse/kernel_file.h"
#include "fuse/process_inspector.h"

namespace fairfs {
namespace {

// After the reply to a fallocate or a truncation, Linux 7.3 clears the cached bytes from its old size to the
// new one, at any later time. They may be another client's data by then, and a write-back would store the
// zeros. That range is empty if the kernel has the new size before the reply. `done` must own `size`.
void RaiseSizeBeforeReply(KernelSize& size, uint64_t end, Task done) {
  if (size.state() != SizeState::kExact || size.Reaches(std::min(end, size.size()))) return done();
  size.Apply(
      [&size, end, done = std::move(done)]() mutable { RaiseSizeBeforeReply(size, end, std::move(done)); });
}

}  // namespace

void KernelFile::BeginWrite(uint32_t thread_id, uint64_t offset, uint64_t length, bool is_append,
                            absl::AnyInvocable<void(Write)> start) {
  size_.RecordRequest(thread_id);
  Task begin = [=, this, start = std::move(start)]() mutable {
    const Write write = RegisterWrite(thread_id, offset, length, is_append);
    DropPages(*write.changed_pages, [write, start = std::move(start)]() mutable { start(write); });
  };
  is_append || offset + length > size() ? WaitForProbes(std::move(begin)) : begin();
}

KernelFile::Write KernelFile::RegisterWrite(uint32_t thread_id, uint64_t offset, uint64_t length,
                                            bool is_append) {
  policy_.RecordWrite(GetTime());
  const uint64_t end = offset + length;
  const bool may_grow = is_append || end > size();
  changed_pages_.push_back(AlignToPages({std::min(offset, size()), may_grow ? UINT64_MAX : end}));
  const Write write{.thread_id = thread_id,
                    .offset = offset,
                    .end = end,
                    .changed_pages = std::prev(changed_pages_.end()),
                    .event_count = event_count_,
                    .is_extending = IsExact() && end > size() && length != 0};
  write_ends_.insert(end);
  RecordFragments({offset, end});
  reader_.DiscardData(*write.changed_pages);
  if (write.is_extending && (policy_.has_parallel_writers() || CountWritableHandles() >= kMinCrowdSize))
    AllowParallelWrites();
  return write;
}

void KernelFile::EndWrite(const Write& write, std::optional<ByteRange> written, Task send_reply) {
  policy_.RecordWrite(GetTime());
  if (write.is_extending && !policy_.has_parallel_writers() && HasBlockedWriter(write.thread_id))
    AllowParallelWrites();
  const uint64_t end = written ? write.offset + (written->end - written->begin) : 0;
  const bool is_in_place = written && written->begin == write.offset;
  // A size that was queried meanwhile may precede the write, or follow a later truncation.
  const bool is_overtaken = write.event_count != event_count_;
  // A copy is the running step, so the notices during it cause a query afterwards.
  const bool needs_query =
      written && HasLease() && !is_copying_ && (!is_in_place || (is_overtaken && end > size()));
  if (is_in_place && !needs_query)
    written_end_ = std::max(written_end_, is_overtaken && HasLease() && !is_copying_ ? 0 : end);
  if (is_overtaken && is_in_place && !needs_query) ++own_change_count_;
  if (!written) RecordFailedChange();
  Task finish = [this, self = shared_from_this(), write, end, is_overtaken,
                 is_current = is_in_place && !needs_query, send_reply = std::move(send_reply)]() mutable {
    changed_pages_.erase(write.changed_pages);
    write_ends_.erase(write_ends_.find(write.end));
    if (end != 0) {
      // An append excludes other writes from when it takes its offset, so none can follow at these sizes.
      if (!is_overtaken) size_.ForgetRetiredSizes({write.offset, end});
      // After an expiry the kernel keeps an old size until the agent has made it unbounded.
      if (!leases_.IsValid() && end < kUnboundedSize && (end > size() || IsKernelEnd(write.offset)))
        size_.RetireSize(end);
      if (write.offset == write.end && size_.state() == SizeState::kExact) {  // A fallocate.
        if (is_current && end > size()) size_.SetExact(end);
        ScheduleProgress();
        return RaiseSizeBeforeReply(
            size_, end, [this, self, write, send_reply = std::move(send_reply)]() mutable {
              size_.RecordWriteReply(write.thread_id, write.end, /*is_current=*/false);
              send_reply();
              ScheduleProgress();
            });
      }
      size_.RecordWriteReply(write.thread_id, end, is_current);
    }
    send_reply();
    if (!reader_.IsIdle() || size_.MayBeTooLarge()) ScheduleProgress();
  };
  needs_query ? RefreshAndThen(std::move(finish)) : finish();
}

bool KernelFile::HasBlockedWriter(uint32_t running_thread_id) const {
  return CountWritableHandles() > 1 && std::ranges::any_of(handles_, [&](const auto& handle) {
           const uint32_t thread_id =
               handle->writing_thread_id != 0 ? handle->writing_thread_id : handle->opener.first;
           return handle->is_writable && thread_id != running_thread_id &&
                  IsWaitingUninterruptibly(thread_id);
         });
}

bool KernelFile::HasExtendingWrite() const { return !write_ends_.empty() && *write_ends_.rbegin() > size(); }

void KernelFile::RecordFailedChange() {
  context_.read_cache.Erase(file_);
  is_shared_ = true;
  OutdatePages();
  context_.executor.Post([self = shared_from_this()] { self->Advance(); });
}

void KernelFile::RecordTruncation(uint64_t size) {
  context_.read_cache.Erase(file_);
  size_.RecordTruncation(size);
  ++own_change_count_;
  reader_.DiscardData(kWholeFile);
}

// A step cannot supply the size, because the kernel holds back the write-backs that a drop of pages needs.
void KernelFile::EndTruncation(bool is_overtaken, uint64_t size, const CallOptions& options, Task done) {
  done = [this, self = shared_from_this(), done = std::move(done)]() mutable {
    RaiseSizeBeforeReply(size_, UINT64_MAX, [self, done = std::move(done)]() mutable { done(); });
  };
  is_overtaken = is_overtaken && size_.state() == SizeState::kExact && !handles_.empty();
  RecordTruncation(is_overtaken ? size_.size() : size);
  if (!is_overtaken) return done();
  handles_.back()->file->Stat(options, [this, self = shared_from_this(), query_count = query_count_,
                                        done = std::move(done)](Result<FileAttributes> attributes) mutable {
    if (!attributes) {
      RecordFailedChange();
    } else if (query_count == query_count_) {
      RecordTruncation(attributes->size);
    }
    done();
  });
}

// Another client can open the file and append while this write is in flight, even if none has it open now.
bool KernelFile::MayBeAppend(uint64_t offset) const {
  if (!leases_.IsValid() || IsKernelEnd(offset)) return true;
  return IsUnbounded() ? size_.MayBeLastExactSize(offset) : is_shared_ || !IsExact();
}

void KernelFile::ForgetReplacedSizes() {
  if (IsUnbounded() ? leases_.IsValid() : IsExact() && size_.IsApplied())
    size_.ForgetRetiredSizes(kWholeFile);
}

bool KernelFile::TryBeginCopy(size_t unaffected_count) {
  if (is_busy_ || handles_.size() != unaffected_count || !pages_.IsEmpty() || !reader_.IsIdle() ||
      HasRunningProbe() || (HasLease() && is_shared_))
    return false;
  is_busy_ = is_copying_ = true;
  return true;
}

void KernelFile::EndCopy(uint32_t thread_id) {
  size_.RecordAccess(thread_id);
  context_.executor.Post([this, self = shared_from_this()] {
    size_.WaitForAccesses([this, self] {
      is_copying_ = false;
      FinishStep();
    });
  });
}

}  // namespace fairfs
