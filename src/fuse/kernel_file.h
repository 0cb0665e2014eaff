// Keeps the kernel's size and pages of one open file coherent with other clients. See docs/caching.md.
//
// The kernel answers mappings, splice and asynchronous reads from them without asking. So either the mount
// holds the file's kContents lease and the size is exact, or there are no pages and the size is unbounded,
// which makes the kernel ask about every byte. The kernel also shows its size without asking, so that is
// exact unless the lease is unavailable or would make parallel writers wait.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <set>

#include "client/client_core.h"
#include "fuse/kernel_agent.h"
#include "fuse/original_pages.h"
#include "fuse/read_cache.h"
#include "fuse/reply_tracker.h"
#include "fuse/saved_mount.h"

namespace fairfs {

class KernelFile;

struct MountHandle : std::enable_shared_from_this<MountHandle> {
  uint64_t number = 0;  // The FUSE file handle.
  FileId id;
  std::pair<uint32_t, uint32_t> opener;  // Its thread id and uid.
  uint32_t opener_process_id = 0;        // If it is writable.
  std::string opener_program;            // From IdentifyProgram, while the first write may change the job.
  std::shared_ptr<FileHandle> file;
  std::weak_ptr<KernelFile> kernel;
  bool is_readable = false;
  bool is_writable = false;
  bool is_appending = false;
  bool is_executing = false;
  // It has O_DIRECT and lacks FOPEN_DIRECT_IO. If fcntl clears O_DIRECT, its calls use the kernel's pages.
  bool uses_generic_io = false;
  bool has_ring_poll = false;            // io_uring has used it.
  bool has_cleared_set_id_bits = false;  // See ClearSetIdBitsForWriter.
  bool may_lock_untraced =
      false;  // The mount cannot read l_whence from its opener, so the size must be current.
  bool has_write_behind = false;
  // That of the file at some time after the failure of a buffered write. Absent if it is unknown.
  std::optional<uint64_t> zero_truncation_count;
  bool is_error_reported = false;           // An fsync of the file has reported its failed buffered write.
  std::set<std::string> inspected_writers;  // From IdentifyProgram. Their FAIRFS_WRITE_BEHIND is applied.
  uint32_t writing_thread_id = 0;           // Of the last write, or zero.
  // It has written beside another client with flags that the mount cannot read. Only an unbounded size shows
  // which of such writes are appends.
  bool has_hidden_write_flags = false;
  std::optional<uint64_t> append_end;  // The kernel's end of the last append, where a large call continues.
  bool has_read_pages = false;
  bool may_share_pages = false;  // A mapping of it may contain pages that another process has read.
  ReadSequence read_sequence;
  std::vector<CopyLimit> copy_limits;
  bool has_tried_to_cache = false;  // An attempt to get the lease for read-ahead is running or has failed.
  bool is_dirty = false;            // Written since the last Sync began.
  uint32_t running_sync_count = 0;
  bool is_released = false;         // By the kernel.
  std::optional<Error> sync_error;  // From a Sync on behalf of another caller; kept for fsync or close.
};

// What all files of one mount share.
struct KernelFileContext {
  Executor& executor;
  ClientCore& client;
  KernelAgent& agent;
  MountReadCache& read_cache;  // Shares the kContents leases.
  // The agent reaches open files as "ID-NUMBER" in this unlisted directory below the root. Unlike the root,
  // it is never locked by a call that waits for the agent.
  std::string probe_directory;
  uint64_t probe_count = 0;  // A lookup waits for an earlier one of the same name.
  // Of the files that may have a writable mapping: the running invalidations, and the time of the last sign
  // of one.
  uint64_t mapped_invalidation_count = 0;
  TimePoint mapped_invalidation_time = TimePoint::min();
  uint32_t running_expiry_count = 0;  // The agent has yet to drop the pages and sizes of the ended leases.
  bool has_mapped_pages = false;      // A page of such a file has been read since the last expiry.
  // The replies that set or read the kernel's size of each file. They can precede its first open.
  absl::flat_hash_map<FileId, std::shared_ptr<ReplyTracker>> size_accesses;

  std::shared_ptr<ReplyTracker> GetSizeAccesses(FileId file) {
    std::shared_ptr<ReplyTracker>& replies = size_accesses[file];
    if (!replies) replies = std::make_shared<ReplyTracker>(executor);
    return replies;
  }
};

class KernelFile : public std::enable_shared_from_this<KernelFile> {
 public:
  // `kernel_size` is the size that the kernel is known to have, or kUnboundedSize if it may have that.
  KernelFile(KernelFileContext& context, const FileAttributes& attributes,
             std::optional<uint64_t> kernel_size);

  const std::vector<std::shared_ptr<MountHandle>>& handles() const { return handles_; }
  size_t CountWritableHandles() const;
  // `grant_number` is that of a kContents lease, or zero. The open may be answered once `done` has run,
  // or at once with AdjustAttributes if that is null.
  void AddHandle(std::shared_ptr<MountHandle> handle, uint64_t grant_number, Task done);
  void RemoveHandle(const MountHandle& handle);
  // Returns the fields other than the descriptors.
  SavedFile Save() const;
  // For a new object, in place of AddHandle. HandleExpiry must follow.
  void Restore(const SavedFile& saved, std::vector<std::shared_ptr<MountHandle>> handles);

  bool IsUnbounded() const { return state_ == State::kUnbounded; }
  // Whether the kernel's size and pages include every acknowledged write.
  bool IsExact() const { return state_ == State::kExact && HasLease() && !is_acquiring_; }
  // Whether a probe has failed, so that the kernel may have the unbounded size although IsExact holds.
  bool IsSizeUnapplied() const { return is_size_unapplied_; }
  // Whether `size` is exact and no change of it is in progress.
  bool IsSizeSettled() const {
    return IsExact() && !needs_refresh_ && !is_refreshing_ && notices_.empty() && !IsTruncating();
  }
  // Whether other clients may already see a size that a running write has yet to record in `size`.
  bool HasExtendingWrite() const { return !write_ends_.empty() && *write_ends_.rbegin() > size_; }
  // Whether another client may be writing although the size is exact.
  bool IsShared() const { return is_shared_; }
  // Asks the leader whether IsShared still holds.
  void CheckOtherWriters(Task done);
  uint64_t size() const { return size_; }
  uint64_t grant_number() const { return grant_number_; }
  // Runs `done` once IsExact holds or `options` is cancelled, or no client can change the file because
  // the cluster has no leader. `thread_id` waits for a reply meanwhile.
  void WaitUntilExact(uint32_t thread_id, const CallOptions& options, Task done);

  // Returns `attributes` with the size for a reply that the kernel applies and no caller sees.
  FileAttributes AdjustAttributes(uint32_t thread_id, FileAttributes attributes, bool is_truncation = false);
  const FileAttributes& attributes() const { return attributes_; }
  bool HasRunningProbe() const { return running_probe_count_ != 0; }
  // Runs `send_reply` when a reply with the real `size` cannot disturb the kernel's. For lseek, which
  // returns the kernel's size in place of the reply's, `is_seek` must be set.
  void PrepareAttributeReply(uint32_t thread_id, const CallOptions& options, uint64_t size, bool is_seek,
                             Task send_reply);
  // Runs `send_reply` for a direct read once no store can go to a page, or past a size, that precedes `data`.
  // The write that `data` shows may not have sent its notice yet.
  void PrepareReadReply(uint32_t thread_id, uint64_t offset, const Buffer& data, Task send_reply);
  // The thread sets or reads the kernel's size after its reply, so that must not change meanwhile.
  void RecordSizeAccess(uint32_t thread_id) { size_accesses_->RecordReply(thread_id); }
  // A lookup that applies a size goes on to zero and drop the cached bytes past it, at any later time. This
  // runs `done` once such lookups have ended, so that the file may grow.
  void WaitForProbes(Task done);
  // For a truncation whose reply no other change can have overtaken.
  void RecordTruncation(uint64_t size);
  // Increases whenever a queried size replaces `size`.
  uint64_t refresh_count() const { return refresh_count_; }
  // Runs `done` when AdjustAttributes has the size for the reply. `is_refreshed` says that a size has been
  // queried during the truncation.
  void EndTruncation(bool is_refreshed, uint64_t size, const CallOptions& options, Task done);

  // A read into the page cache. `done` must send the reply.
  void ReadPages(MountHandle& handle, uint32_t thread_id, uint64_t offset, size_t length,
                 const CallOptions& options, Callback<Buffer> done);
  // Whether the kernel may have pages, and the agent has watched the file since they were read.
  bool HasReadPages() const { return has_watched_pages_; }

  // Precedes a read or write through `handle` that bypasses the pages. Runs `done` once the stores to the
  // range's pages are written back.
  void WriteBackRange(const MountHandle& handle, uint64_t offset, uint64_t length, Task done);

  // A write other than a write-back, at the kernel's offsets. `done` runs when it may be answered.
  struct Write {
    uint32_t thread_id = 0;
    uint64_t offset = 0;
    uint64_t end = 0;
    uint64_t page_read_count = 0;
    uint64_t refresh_count = 0;
    uint64_t remote_change_count = 0;
    bool may_miss_size = false;
    bool is_extending = false;  // The kernel's other writes of the file wait for it.
    // The kernel has copied the data to its pages, and may keep a partly filled last one locked until the
    // reply.
    bool fills_pages = false;
  };
  Write BeginWrite(uint32_t thread_id, uint64_t offset, uint64_t length);
  // Call before EndWrite if the reply will have a short count.
  void ShortenWrite(Write& write, uint64_t length);
  // `offset` is where the data went, which for an append may differ from the kernel's; absent after a
  // failure.
  void EndWrite(const Write& write, std::optional<uint64_t> offset, Task done);
  // The same for a fallocate, after which the kernel also raises its size to `end`.
  Write BeginAllocation(uint32_t thread_id, uint64_t end) const;
  void EndAllocation(const Write& allocation, bool is_successful, Task done);
  // Any part of a failed change may have taken effect. Runs `done`, which is optional, once the size and the
  // pages show that.
  void RecordFailedChange(Task done = nullptr);
  // Whether a write at `offset` may be an append at the kernel's size.
  bool MayBeAppend(uint64_t offset) const;
  // Whether such a write extends the file, so that its caller waits even if it is asynchronous.
  bool MayExtend(uint64_t end) const {
    return state_ != State::kExact || end > std::min(size_, last_exact_size_);
  }
  // Whether `offset` is the kernel's exact size, or was its size just now.
  bool IsKernelEnd(uint64_t offset) const;
  // Call directly before the reply to a write. That holds the inode's lock, which an append needs exclusively
  // from when it takes its offset, so no append can follow at an earlier size.
  void ForgetReplacedSizes();
  // Whether the kernel can have put `size` in a request by itself.
  bool MayBeKernelSize(uint64_t size) const;
  // Gives the lease up unless something needs it, and then runs `done`.
  void RequestUnboundedSize(Task done);

  // A copy into this file runs as one step, because the kernel meanwhile ignores new sizes, and afterwards
  // discards the pages of the range even if they are dirty. Returns false if that could affect anyone.
  // `unaffected_count` of the file's handles belong to the caller, or cannot make a page dirty.
  bool TryBeginCopy(size_t unaffected_count);
  // Whether something waits for the end of the copy.
  bool ShouldEndCopy() const {
    return !notices_.empty() || !step_waiters_.empty() || !exact_waiters_.empty() || !page_reads_.empty();
  }
  // The reply must be sent in the same task.
  void EndCopy(uint32_t thread_id);

  OriginalPages& original_pages() { return original_pages_; }
  // Returns the parts of the written-back `data` that a program has changed.
  std::vector<WriteExtent> BeginWriteBack(uint64_t offset, std::string_view data);
  // Returns the parts of `range` whose write-back may have begun at `time` or later.
  std::vector<ByteRange> ListWriteBacksSince(TimePoint time, ByteRange range) const;
  // Returns whether a page of such a part may have been read again since, or invalidated by the mount.
  bool MayHaveDroppedPages(TimePoint time, ByteRange range) const;
  // Returns null if the range's pages may lack an acknowledged write, and otherwise a function that returns
  // whether the file has had no change since, other than write-backs.
  std::function<bool()> WatchPages(uint64_t offset, size_t length);
  // Runs `done` at the next invalidation of pages, which may wait for the caller's write-back.
  void WaitForInvalidation(std::weak_ptr<Task> done);
  // Drops the kernel's pages and their originals. `done` is optional.
  void InvalidatePages(Task done);
  // Returns a handle through which the file may have a writable mapping, or null.
  std::shared_ptr<MountHandle> FindMappableHandle() const;
  // Runs `write`, which must change the range without the kernel, between two invalidations of the range. The
  // first writes earlier stores back.
  void BypassPages(uint64_t offset, uint64_t length, absl::AnyInvocable<void(Callback<void>)> write,
                   Callback<void> done);
  bool IsInvalidating() const { return !invalidations_.empty(); }

  void HandleNotice(bool is_crowded, NoticeCallback done);
  // The agent's expiry must follow `done`.
  void HandleExpiry(Task done);

 private:
  enum class State : uint8_t {
    kUnchecked,  // Replies carry the real size, but nothing keeps it current. Appending needs no more.
    kExact,
    kUnbounded,
  };

  struct SizeProbe {
    absl::AnyInvocable<void(bool)> done;  // Null once it has run.
    uint32_t count = 0;
  };

  // A size, and the state at the start of its query.
  struct QueriedSize {
    uint64_t size = 0;
    uint64_t lease_generation = 0;
    uint64_t truncation_count = 0;
  };

  struct WriteBackRecord {
    TimePoint time;
    uint64_t offset = 0;
    uint64_t end = 0;
    uint64_t page_version = 0;  // Of `original_pages_` at that time; zero if it is unknown.
  };

  // The kernel keeps its pages locked until the reply.
  struct PageRead {
    MountHandle& handle;
    uint32_t thread_id = 0;
    uint64_t offset = 0;
    size_t length = 0;
    CallOptions options;
    Callback<Buffer> done;  // Null once it has run.
    uint64_t number = 0;    // In the order of arrival.
    bool is_fetching = false;
    // Of the last fetch.
    std::optional<Buffer> data;
    uint64_t lease_generation = 0;  // Zero without a lease.
    uint64_t limit = 0;
    bool is_outdated = false;
    std::optional<TimePoint> delay_start_time;
    bool has_requested_probe = false;
    bool has_probe_ended = false;
    // What direct reads have returned for its range during that fetch. Empty, or one element for each byte.
    std::vector<std::optional<char>> returned_bytes;

    // Each sets `is_outdated` if the fetch may lack a write that a direct read has returned.
    void RecordDirectRead(uint64_t read_offset, std::string_view read_data);
    void CompareReturnedBytes();
  };

  bool HasLease() const { return grant_number_ != 0 && leases_.IsValid(); }
  bool HasHandle(bool (*predicate)(const MountHandle&)) const;
  bool MayReadPages() const {
    return !is_copying_ &&
           (IsExact() || (had_no_other_writer_ && leases_.IsLeaderUnreachable() &&
                          leases_.HaveAllLeasesExpired() && leases_.HasNoLeaderSinceExpiry()));
  }
  // The kernel ignores the sizes in all other replies during its truncation or fallocate.
  bool IsTruncating() const { return context_.read_cache.IsTruncating(file_); }
  bool MayHavePages() const;
  bool HasWaitingPageRead() const;
  bool NeedsSize() const;
  bool NeedsLease() const;
  bool IsLeaseIdle() const;
  // Whether this mount's writers need an unbounded size, unless pages are in use.
  bool PrefersUnboundedSize() const;
  // Whether an attempt to acquire the lease is due although nothing waits for it.
  bool ShouldTryLease() const;
  void DelayLeaseAttempt();
  void ScheduleLeaseAttempt();
  void AllowParallelWrites();
  bool HasBlockedWriter(uint32_t running_thread_id) const;
  void MakeUnbounded(bool is_applied_by_agent = false);
  void ReleaseLease();
  void UpdateWatch();
  void RecordChange() { ++change_count_; }

  // Starts the next of the following steps that is needed. They run one at a time and end in FinishStep.
  void Advance();
  void GiveUpLease();
  void CheckSizeQuery();
  void AcquireLease();
  void Refresh();
  void FinishStep();
  void RunExactWaiters();
  void HandleLostHandle();

  void QuerySize(absl::AnyInvocable<void(QueriedSize)> done);
  // Returns false, having ended or restarted the step, if a later event has overtaken the query.
  bool CheckQuery(const QueriedSize& query);
  // Drops the pages that were read after `read_number` and end at `old_size`, and then changes the size.
  void DropLastPage(const QueriedSize& query, uint64_t old_size, uint64_t read_number);
  // Ends a step that has lowered the size.
  void DropTruncatedPages();
  void ChangeSize(const QueriedSize& query, Task done);
  void LimitHold(Duration timeout);
  void SendSizeRaise();
  void ConfirmSize(Task done);
  // Drops the pages that were read past one of `outgrown_sizes_`, now that the kernel has a later size.
  void DropOutgrownPages(Task done);
  // Continues ConfirmSize once the kernel no longer ignores sizes.
  void WaitForTruncation(Task done);
  void DropFilledPages(const Write& write, Task send_reply);
  void DropWrittenPages(const Write& write, Task done);
  // The kernel raises its size to the end of `write` after `send_reply`.
  void RaiseSize(const Write& write, Task send_reply);
  void WaitForSizeAccesses(Task done);
  // Runs `done` once the kernel's size has reached `size`, or a later truncation has replaced it. A running
  // write has until `write_deadline` to raise it.
  void WaitForKernelSize(uint64_t size, TimePoint write_deadline, Task done);
  // Whether the kernel may still have the size and the pages of a lease that has ended.
  bool IsExpiring() const;
  // Runs `done` once each page that the kernel has for `data` at `offset` is at least as new.
  void DropOlderPages(uint64_t offset, const Buffer& data, Task done);
  // Makes the kernel's size equal `size_`. The argument of `done` is false if the kernel has another size.
  void ApplySize(absl::AnyInvocable<void(bool)> done);
  void RetireSize(uint64_t size);
  void SendProbe(const std::shared_ptr<SizeProbe>& probe);
  // Returns some threads that probably have a descriptor of the file.
  std::vector<uint32_t> ListDescriptorThreads() const;

  // A page must not have bytes past the kernel's size: the kernel would zero them, and a write-back would
  // take the zeros for a change.
  uint64_t GetPageLimit() const { return next_size_.value_or(size_); }
  bool IsHeld(const PageRead& read) const {
    return held_offset_ && HasLease() && read.offset + read.length > *held_offset_;
  }
  void ContinuePageReads();
  void ContinuePageRead(const std::shared_ptr<PageRead>& read);
  void FetchPages(const std::shared_ptr<PageRead>& read);
  void AnswerLeasedPageRead(const std::shared_ptr<PageRead>& read);
  // If no path leads to the mount, this delays `read` until a probe has tried its caller's descriptor.
  bool TryProbeThroughReader(const std::shared_ptr<PageRead>& read);
  // Continues `read` after a short delay. Returns false once it has been delayed for too long.
  bool TryDelayPageRead(const std::shared_ptr<PageRead>& read);
  void FinishPageRead(const std::shared_ptr<PageRead>& read, Result<Buffer> data);
  void EndHold();

  void RunInvalidationWaiters();
  // `length` 0 means all pages. `done` also runs if the lease ends first, because the invalidation may then
  // wait for a page read that waits for the next lease. Its argument is false in that case.
  void SendInvalidation(uint64_t offset, uint64_t length, absl::AnyInvocable<void(bool)> done);
  void EndLease();

  KernelFileContext& context_;
  LeaseClient& leases_;
  const FileId file_;
  FileAttributes attributes_;
  std::vector<std::shared_ptr<MountHandle>> handles_;
  std::optional<uint64_t> watched_page_end_;

  State state_ = State::kUnchecked;
  bool is_size_known_ = false;  // For the first handle.
  uint64_t size_ = 0;           // The kernel's, in State::kExact.
  uint64_t grant_number_ = 0;
  uint64_t lease_generation_ = 1;  // Increases whenever the lease ends.
  bool is_shared_ = false;
  bool is_handle_lost_ = false;       // The leader refuses it, so reads go on without a lease.
  TimePoint use_time_;                // Of the last page read or lseek.
  bool had_no_other_writer_ = false;  // When the lease expired.

  bool is_busy_ = false;
  bool is_acquiring_ = false;
  bool has_failed_size_query_ = false;  // The last one.
  bool is_copying_ = false;
  bool is_refreshing_ = false;
  bool needs_refresh_ = false;
  bool needs_probe_ = false;
  bool is_size_unconfirmed_ = false;  // The next refresh probes even if the size is unchanged.
  bool is_size_unapplied_ = false;
  bool needs_unbounded_size_ = false;
  bool is_crowded_ = false;  // As of the last notice.
  bool has_parallel_writers_ = false;
  uint32_t overlap_count_ = 0;        // Consecutive notices that arrived during a local write.
  TimePoint write_time_;              // Of the last write's start or end.
  TimePoint lease_attempt_time_;      // The earliest for an optional lease.
  uint32_t lease_failure_count_ = 0;  // Consecutive.
  bool is_lease_attempt_scheduled_ = false;
  std::vector<NoticeCallback> notices_;
  std::vector<std::pair<CallOptions, Task>> exact_waiters_;
  std::vector<Task> step_waiters_;  // Wait until no step is needed, or the next one ends.
  std::vector<NoticeCallback> step_notices_;
  std::vector<Task> current_step_waiters_;

  const std::shared_ptr<ReplyTracker> size_accesses_ = context_.GetSizeAccesses(file_);
  uint32_t running_probe_count_ = 0;
  uint64_t outdated_probe_id_ = 0;                // This probe and earlier ones confirm nothing.
  uint32_t seeking_thread_id_ = 0;                // Of the last lseek.
  uint32_t reading_thread_id_ = 0;                // Of the last TryProbeThroughReader.
  bool has_probe_error_ = false;                  // The last probe has not found the file.
  TimePoint probe_time_;                          // Of the last one.
  uint64_t lowest_probed_size_ = kUnboundedSize;  // That a running probe may have applied.
  TimePoint size_change_time_;                    // Between an exact and an unbounded size.
  uint64_t last_exact_size_ = 0;                  // Before the unbounded one, or before the running step.
  // Earlier sizes, with which the kernel may yet send an append.
  std::map<uint64_t, TimePoint> replaced_sizes_;  // The value is the time of the last replacement.
  std::multiset<uint64_t> write_ends_;            // Of the writes in flight.
  uint64_t written_end_ = 0;                      // Of the writes that have ended during a size query.
  // The threads that may yet raise the kernel's size, to at most `replied_end_`.
  const std::shared_ptr<ReplyTracker> size_raises_ =
      std::make_shared<ReplyTracker>(context_.executor, /*written_inode=*/file_.value);
  uint64_t replied_end_ = 0;
  bool may_raise_size_ = false;        // One of them may raise it above `size_` until the next refresh.
  bool is_raise_unconfirmed_ = false;  // No probe has been requested since a write raised `size_`.
  // Replies that make the kernel raise its size, although another client may since have truncated the file.
  std::vector<Task> overtaken_replies_;
  uint64_t truncation_count_ = 0;     // A size query that spans an increase is repeated.
  uint64_t refresh_count_ = 0;        // Of the queried sizes that have replaced `size_`.
  uint64_t remote_change_count_ = 0;  // Notices and grants.
  uint64_t change_count_ = 0;
  uint32_t bypass_count_ = 0;  // Of the running calls of BypassPages.

  bool has_pages_ = false;
  bool has_watched_pages_ = false;
  uint64_t page_end_ = 0;
  uint64_t page_read_count_ = 0;
  std::list<std::shared_ptr<PageRead>> page_reads_;
  uint64_t last_answered_read_number_ = 0;
  uint64_t last_short_read_number_ = 0;
  uint64_t dropped_read_number_ = 0;  // The kernel has no last page of this read or an earlier one.
  // While the size changes, the reads that end past this offset get their data but no reply.
  std::optional<uint64_t> held_offset_;
  std::optional<uint64_t> next_size_;  // Until it replaces `size_`.
  uint64_t hold_number_ = 0;
  Task on_held_reads_fetched_;
  // Smaller sizes that the kernel may have until `size_` is confirmed. The value is true if a page with data
  // past that size was read meanwhile, because its hold had timed out. A write-back may zero that data.
  std::map<uint64_t, bool> outgrown_sizes_;
  std::set<std::shared_ptr<absl::AnyInvocable<void(bool)>>> invalidations_;
  bool is_invalidation_scheduled_ = false;
  std::vector<std::weak_ptr<Task>> invalidation_waiters_;
  std::list<WriteBackRecord> write_backs_;  // The first also covers the discarded ones.
  OriginalPages original_pages_;
  uint64_t unleased_page_version_ = 0;  // The last version of `original_pages_` before the present lease.
};

}  // namespace fairfs
