// Keeps the kernel's size and pages of one open file coherent with other clients. See docs/caching.md.
//
// The kernel answers mappings, splice and asynchronous reads from them without asking. So either the mount
// holds the file's kContents lease and the size is exact, or there are no pages and the size is unbounded,
// which makes the kernel ask about every byte. Beside another writer, pages also need the page lease.
#pragma once

#include "fuse/contents_policy.h"
#include "fuse/page_lease.h"
#include "fuse/page_reader.h"
#include "fuse/reported_sizes.h"

namespace fairfs {

class KernelFile final : public std::enable_shared_from_this<KernelFile>,
                         private KernelSize::Observer,
                         private PageReader::Observer {
 public:
  // The last size of `reported` is kUnboundedSize if the kernel may have that.
  KernelFile(KernelFileContext& context, const FileAttributes& attributes, const ReportedSize& reported);

  const std::vector<std::shared_ptr<MountHandle>>& handles() const { return handles_; }
  Executor& executor() const { return context_.executor; }
  size_t CountWritableHandles() const;
  // Whether a call that holds an inode's lock may be waiting for this object. An open holds none.
  bool MayDelayLockHolder() const {
    return waiting_open_count_ != handles_.size() || waiting_attribute_reply_count_ != 0;
  }
  // Returns a handle through which the file may have a writable mapping, or null.
  std::shared_ptr<MountHandle> FindMappableHandle() const;
  // `grant_number` is that of a kContents lease, or zero. The open may be answered once `done` has run,
  // or at once with AdjustAttributes if that is null.
  void AddHandle(std::shared_ptr<MountHandle> handle, uint64_t grant_number, Task done);
  void RemoveHandle(const MountHandle& handle);
  // Returns the fields other than the descriptors.
  SavedFile Save() const;
  // For a new object, in place of AddHandle. HandleExpiry must follow.
  void Restore(const SavedFile& saved, std::vector<std::shared_ptr<MountHandle>> handles);

  void HandleNotice(const LeaseNotice& notice, NoticeCallback done);
  // The agent's expiry must follow `done`, and FinishExpiry must follow that.
  void HandleExpiry(Task done);
  void FinishExpiry(Task done);

  // The contents lease and the size.

  bool IsUnbounded() const { return size_.state() == SizeState::kUnbounded; }
  bool IsUnchecked() const { return size_.state() == SizeState::kUnchecked; }
  // Whether `size` includes every acknowledged write.
  bool IsExact() const { return size_.state() == SizeState::kExact && HasLease() && !is_acquiring_; }
  // Whether the kernel may have a larger size although IsExact holds.
  bool IsSizeUnapplied() const { return size_.MayBeTooLarge(); }
  // Whether `size` is exact and no change of it is in progress.
  bool IsSizeSettled() const { return IsExact() && !IsRefreshing() && !IsTruncating(); }
  // Whether another client may be writing although the size is exact.
  bool IsShared() const { return is_shared_; }
  // Whether `size` is settled, and no write of any client can be about to raise it.
  bool IsSizeFinal() const { return IsSizeSettled() && !is_shared_ && !HasExtendingWrite(); }
  // Asks the leader whether IsShared still holds.
  void CheckOtherWriters(Task done);
  uint64_t size() const { return size_.size(); }
  // Returns `size` if the kernel has it, and nothing that is running will change it.
  std::optional<uint64_t> FindAppliedSize() const {
    return IsSizeFinal() && size_.IsApplied() && !is_busy_ && !HasRunningProbe() ? std::optional(size())
                                                                                 : std::nullopt;
  }
  uint64_t grant_number() const { return grant_number_; }
  const FileAttributes& attributes() const { return attributes_; }
  bool HasRunningProbe() const { return size_.HasRunningProbe(); }
  // Runs `done` once IsExact holds or `options` is cancelled, or no client can change the file because
  // the cluster has no leader. `thread_id` waits for a reply meanwhile.
  void WaitUntilExact(uint32_t thread_id, const CallOptions& options, Task done);
  // Runs `done` when a local call may change the size, because no probe will clear the bytes past its size
  // any more.
  void WaitForProbes(Task done);
  // Gives the lease up unless something needs it, and then runs `done`.
  void RequestUnboundedSize(Task done);

  // Returns `attributes` with the size for a reply that the kernel applies and no caller sees.
  FileAttributes AdjustAttributes(uint32_t thread_id, FileAttributes attributes, bool is_truncation = false);
  // Runs `send_reply` when the kernel has the real `size`. For lseek, which returns the kernel's size in
  // place of the reply's, `is_seek` must be set.
  void PrepareAttributeReply(uint32_t thread_id, const CallOptions& options, uint64_t size, bool is_seek,
                             Task send_reply);
  // Runs `send_reply` for a direct read once a store to its bytes cannot be past the kernel's size.
  void PrepareReadReply(uint32_t thread_id, uint64_t offset, uint64_t length, Task send_reply);

  // Pages. These are in kernel_file_pages.cc.

  // A read into the page cache. `done` must send the reply.
  void ReadPages(MountHandle& handle, uint32_t thread_id, uint64_t offset, size_t length,
                 const CallOptions& options, Callback<Buffer> done);
  // Whether the kernel may have pages, and the agent has watched the file since they were read.
  bool HasReadPages() const { return has_watched_pages_; }
  KernelPages& pages() { return pages_; }
  // Runs `done` once the kernel's present pages of `range` are gone.
  void DropPages(ByteRange range, Task done);
  // Runs `done` once the present stores past the end of the file are gone, so that no extension keeps them.
  void DiscardStoresPastEnd(Task done);
  // As DropPages for all pages, but their stores fail in place of being written.
  void RejectStores(Task done);
  // Returns a function that returns whether that applies to a write-back that begins now.
  std::function<bool()> WatchRejections();
  // Returns the parts of the written-back `data` that a program has changed. EndWriteBack must follow.
  std::vector<WriteExtent> BeginWriteBack(uint64_t offset, std::string_view data);
  void EndWriteBack(uint64_t offset, std::string_view data, bool is_stored);
  // Returns a function that returns whether the lease under which the present pages were read has lasted.
  // Unlike with WatchPages, the file may have been truncated.
  std::function<bool()> WatchPageLease();
  // Call for each write that may take effect. A tiny one can make the storage server defragment its
  // neighborhood.
  void RecordFragments(ByteRange range);
  // Whether such a defragmentation may have given unchanged bytes of `range` a new version.
  bool MayBeDefragmented(ByteRange range) const { return fragmented_ranges_.Overlaps(range); }
  // Returns null unless the pages were read under the exclusive lease, and otherwise a function that returns
  // whether that has lasted.
  std::function<bool()> WatchPages();
  // For a write that has copied `data` to the kernel's pages, which no lease covers. Hold the result until
  // the reply, because the kernel may keep a partly filled last page locked that long.
  std::shared_ptr<void> TrackFilledPages(uint64_t offset, std::string_view data);
  // Runs `write`, which must change `range` without the kernel, while the range has no pages.
  void BypassPages(ByteRange range, absl::AnyInvocable<void(Callback<void>)> write, Callback<void> done);

  // This mount's own changes. These are in kernel_file_writes.cc.

  // A write other than a write-back, or a fallocate, at the kernel's offsets.
  struct Write {
    uint32_t thread_id = 0;
    uint64_t offset = 0;
    uint64_t end = 0;
    std::list<ByteRange>::iterator changed_pages;  // Their reads wait for the write.
    uint64_t event_count = 0;
    bool is_extending = false;  // The kernel's other writes of the file wait for it.
  };
  // Invokes `start` once the range has no pages. The same holds for the last page if the file may grow.
  void BeginWrite(uint32_t thread_id, uint64_t offset, uint64_t length, bool is_append,
                  absl::AnyInvocable<void(Write)> start);
  // `written` is where the data went, which for an append may differ from the kernel's offset; absent after
  // a failure. `send_reply` runs when the kernel may raise its size.
  void EndWrite(const Write& write, std::optional<ByteRange> written, Task send_reply);
  // Whether other clients may already see a size that a running write has yet to record in `size`.
  bool HasExtendingWrite() const;
  // Any part of a failed change may have taken effect.
  void RecordFailedChange();
  // For a truncation whose reply no other change can have overtaken.
  void RecordTruncation(uint64_t size);
  // Increases with each notice, grant and size query.
  uint64_t event_count() const { return event_count_; }
  // Runs `done` when AdjustAttributes has the size for the reply. `is_overtaken` says that `event_count` has
  // increased during the truncation.
  void EndTruncation(bool is_overtaken, uint64_t size, const CallOptions& options, Task done);

  // Whether a write at `offset` may be an append at the kernel's size.
  bool MayBeAppend(uint64_t offset) const;
  // Whether such a write extends the file, so that its caller waits even if it is asynchronous.
  bool MayExtend(uint64_t end) const {
    return size_.state() != SizeState::kExact || !size_.Reaches(end) || end > size();
  }
  bool IsKernelEnd(uint64_t offset) const { return size_.IsEnd(offset); }
  bool MayBeKernelSize(uint64_t size) const { return size_.MayBeSize(size); }
  // Call directly before the reply to a write. That holds the inode's lock, which an append needs exclusively
  // from when it takes its offset, so no append can follow at an earlier size.
  void ForgetReplacedSizes();

  // A copy into this file runs as one step, because the kernel meanwhile ignores new sizes, and afterwards
  // discards the pages of the range even if they are dirty. Returns false if that could affect anyone.
  // `unaffected_count` of the file's handles belong to the caller, or cannot make a page dirty.
  bool TryBeginCopy(size_t unaffected_count);
  // Whether something waits for the end of the copy.
  bool ShouldEndCopy() const {
    return !step_waiters_.empty() || !exact_waiters_.empty() || !reader_.IsIdle();
  }
  // The reply must be sent in the same task.
  void EndCopy(uint32_t thread_id);

 private:
  TimePoint GetTime() const { return context_.executor.GetTime(); }
  bool HasLease() const { return grant_number_ != 0 && leases_.IsValid(); }
  bool HasHandle(bool (*predicate)(const MountHandle&)) const;
  // The kernel ignores the sizes in all other replies during its truncation or fallocate.
  bool IsTruncating() const { return context_.read_cache.IsTruncating(file_); }
  bool IsRefreshing() const { return needs_refresh_ || is_refreshing_; }
  // Whether no client can have changed the file since the lease expired, because there is no leader.
  bool IsFrozenByOutage() const;
  bool NeedsSize() const;
  bool NeedsLease() const;
  // Whether this mount's writers need an unbounded size, unless pages are in use.
  bool PrefersUnboundedSize() const;
  // Whether the reply to an open waits for the lease, also through a registration or a transient refusal.
  bool IsOpenWaiting() const;
  // Whether an attempt to acquire the lease is due although nothing waits for it.
  bool ShouldTryLease() const;
  void ScheduleLeaseAttempt();
  void AllowParallelWrites();
  void EndLease();
  void ReleaseLease();
  void UpdateWatch();

  // Starts the next of the following steps that is needed. They run one at a time and end in FinishStep.
  void Advance();
  void GiveUpLease();
  void CheckSizeQuery();
  void AcquireLease();
  void HandleLostHandle();
  void Refresh();
  void QuerySize();
  // Continues QuerySize with its result, unless `own_change_count_` or `lease_generation_` has changed.
  void ReplaceSize(uint64_t size, uint64_t own_change_count, uint64_t lease_generation);
  void FinishStep();
  // Ends a step once the kernel has the size, or the page lease that is needed to lower it takes too long.
  void ApplySize();
  // Runs `done` once `is_ready` returns true, or at `deadline`.
  void PollUntil(bool (*is_ready)(const KernelFile&), TimePoint deadline, Task done);
  // Runs `done` once no probe will clear bytes any more. After a timeout, the reads that one could damage
  // fail.
  void WaitForRunningProbes(Task done);
  void RefreshAndThen(Task done);
  void RunExactWaiters();
  // Runs `done` once the kernel's size has reached `size`, or a later truncation has replaced it.
  void WaitForKernelSize(uint64_t size, Task done);

  // Continues whatever waits for a change of state, in a task of its own.
  void ScheduleProgress();
  void MakeProgress();
  bool HasPageLease() const;
  // Whether a probe must wait for the page lease, because a read that blocks it could otherwise wait for
  // long.
  bool NeedsPageLeaseToLower() const;
  void RequestPageLease();
  void ScheduleLeaseUse(Duration delay);
  void HandleRecall(NoticeCallback done);
  // The file may have changed under the pages.
  void OutdatePages();
  // Runs in the background, for the pages that have been read or written back. See PageWriteBack.
  void ScheduleVersionQuery();
  void QueryVersionLimits();
  Write RegisterWrite(uint32_t thread_id, uint64_t offset, uint64_t length, bool is_append);
  bool HasBlockedWriter(uint32_t running_thread_id) const;

  bool MayLowerSize() const override;
  bool HasLastReads() const override { return !reader_.IsIdle(); }
  bool AreRepliesIgnored() const override { return IsTruncating() || delayed_change_count_ != 0; }
  std::vector<uint32_t> ListDescriptorThreads() const override;
  void HandleSizeProgress() override { ScheduleProgress(); }
  PageReader::Access GetPageAccess() const override;
  bool IsChanging(ByteRange range) const override;
  void HandleShortFile() override { RecordFailedChange(); }
  void HandleNewPages(PageReader::Access access) override;
  void HandleReadProgress() override { ScheduleProgress(); }

  KernelFileContext& context_;
  LeaseClient& leases_;
  const FileId file_;
  FileAttributes attributes_;
  std::vector<std::shared_ptr<MountHandle>> handles_;
  KernelSize size_;
  KernelPages pages_{context_, file_};
  PageReader reader_{context_, *this, pages_, size_};
  ContentsPolicy policy_;
  PageLease page_lease_;

  // For the first handle.
  bool is_size_known_ = false;
  bool is_size_applied_ = false;
  uint64_t grant_number_ = 0;
  uint64_t lease_generation_ = 1;  // Increases whenever the lease ends.
  bool is_shared_ = false;
  bool is_handle_lost_ = false;       // The leader refuses it, so reads go on without a lease.
  bool had_no_other_writer_ = false;  // When the lease expired.

  bool is_busy_ = false;
  bool is_acquiring_ = false;
  bool is_background_attempt_ = false;  // The running step.
  bool is_refreshing_ = false;          // Until `size` is current.
  bool is_growth_delayed_ = false;  // Pages are served at the old size, because a probe may wait for them.
  bool is_copying_ = false;
  bool has_failed_size_query_ = false;  // The last one.
  bool needs_refresh_ = false;
  bool needs_unbounded_size_ = false;
  bool has_notice_ = false;  // Since the start of the last step.
  bool is_lease_attempt_scheduled_ = false;
  bool is_progress_scheduled_ = false;
  bool is_check_scheduled_ = false;
  std::vector<std::pair<CallOptions, Task>> exact_waiters_;
  std::vector<Task> step_waiters_;  // Wait until no step is needed, or the next one ends.
  std::vector<Task> current_step_waiters_;
  uint32_t waiting_attribute_reply_count_ = 0;
  uint32_t waiting_open_count_ = 0;  // Among the waiters of steps.
  TimePoint open_time_;              // Of the last of those.
  uint32_t seeking_thread_id_ = 0;   // Of the last lseek.

  std::list<ByteRange> changed_pages_;  // Of the running writes.
  std::multiset<uint64_t> write_ends_;
  uint32_t delayed_change_count_ = 0;  // Of the calls in WaitForProbes.
  uint64_t written_end_ = 0;           // Of the writes that have ended during a size query.
  uint64_t own_change_count_ = 0;  // Of those that a running size query may miss and `written_end_` lacks.
  uint64_t event_count_ = 0;
  uint64_t query_count_ = 0;  // Of the queried sizes that have replaced `size`.

  std::optional<uint64_t> watched_page_end_;
  uint64_t page_end_ = 0;
  RangeSet fragmented_ranges_;
  bool has_watched_pages_ = false;
  bool has_outdated_pages_ = false;    // They are dropped by the next refresh.
  uint64_t exclusive_generation_ = 0;  // Nonzero while all pages have been read under one exclusive lease.
  uint64_t page_generation_ = 0;       // The `lease_generation_` of the last page read under a lease.
  uint64_t granted_read_count_ = 0;    // The reads that a recall of the page lease waits for.
  TimePoint grant_time_;               // Of the page lease.
  uint64_t started_rejection_count_ = 0;
  uint64_t ended_rejection_count_ = 0;
  bool is_use_scheduled_ = false;
  bool is_drop_scheduled_ = false;
  bool is_querying_versions_ = false;
};

}  // namespace fairfs
