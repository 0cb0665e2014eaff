// The kContents lease of a KernelFile, and the size that it keeps current.
#include "fuse/kernel_file.h"

#include <bit>

namespace fairfs {
namespace {

constexpr Duration kRetryInterval = 100ms;
constexpr Duration kExpiryPollInterval = 1ms;
constexpr Duration kProbePollInterval = 200us;
constexpr Duration kMaxProbeWait = 500ms;
// The holder of the page lease may be in a truncation that waits for this step.
constexpr Duration kMaxLoweringWait = 100ms;
constexpr size_t kMaxDescriptorThreadCount = 16;
// After an expiry all open files want their leases, and that work must not delay the next poll.
constexpr uint32_t kMaxBackgroundAttemptCount = 32;
// Writers wait for the refresh, and the leader ends all of this mount's leases after kFileLeaseDuration.
constexpr Duration kOptionalRefreshTimeout = 1500ms;

}  // namespace

KernelFile::KernelFile(KernelFileContext& context, const FileAttributes& attributes,
                       const ReportedSize& reported)
    : context_(context),
      leases_(context.client.GetLeaseClient()),
      file_{attributes.inode},
      attributes_(attributes),
      size_(context, *this, file_,
            reported.last_exact_size == kUnboundedSize ? SizeState::kUnbounded : SizeState::kUnchecked,
            attributes.size),
      is_size_known_(reported.last_exact_size == attributes.size),
      is_size_applied_(reported.only_size == attributes.size) {}

bool KernelFile::HasHandle(bool (*predicate)(const MountHandle&)) const {
  return std::ranges::any_of(handles_, [&](const auto& handle) { return predicate(*handle); });
}

size_t KernelFile::CountWritableHandles() const {
  return std::ranges::count_if(handles_, [](const auto& handle) { return handle->is_writable; });
}

std::shared_ptr<MountHandle> KernelFile::FindMappableHandle() const {
  const auto handle = std::ranges::find_if(
      handles_, [](const auto& other) { return other->is_readable && other->is_writable; });
  return handle == handles_.end() ? nullptr : *handle;
}

void KernelFile::AddHandle(std::shared_ptr<MountHandle> handle, uint64_t grant_number, Task done) {
  const bool is_writable = handle->is_writable;
  // A page can become dirty only if it was read under the exclusive lease.
  if (handle->is_readable && is_writable && !FindMappableHandle() && !(pages_.IsEmpty() && reader_.IsIdle()))
    OutdatePages();
  handle->kernel = weak_from_this();
  handles_.push_back(std::move(handle));
  UpdateWatch();
  const bool is_first = handles_.size() == 1;
  // The kernel ignores the size in a lookup's reply if the inode has changed since the request.
  if (std::exchange(is_size_known_, false) && grant_number != 0)
    size_.SetExact(size(), /*is_applied=*/!done || is_size_applied_);
  const bool is_exact = size_.state() == SizeState::kExact;
  // The reply to a create cannot wait for a lease, also if an appender has the file open.
  if (IsUnbounded() ? is_first : !done && !is_exact && NeedsSize()) size_.SetUnbounded();
  if (grant_number != 0 && (HasLease() || (is_first && (is_exact || NeedsSize())))) {
    grant_number_ = std::max(grant_number_, grant_number);
    needs_refresh_ |= is_first && !is_exact;
  } else if (!is_acquiring_ && grant_number != 0) {
    context_.read_cache.Erase(file_);
    leases_.Release({file_, LeaseKind::kContents, grant_number});
  }
  if (!is_writable || grant_number != 0 || !IsUnbounded()) policy_.AllowAttempt();
  // A reply from before this open may yet replace the unbounded size.
  if (done && is_first && IsUnbounded() && !context_.GetSizeAccesses(file_)->IsEmpty()) {
    is_busy_ = true;
    size_.WaitForAccesses([this, self = shared_from_this()] {
      if (IsUnbounded() && !handles_.empty()) size_.SetUnbounded();
      context_.executor.Post([self] { self->FinishStep(); });
    });
  }
  if (done) {
    ++waiting_open_count_;
    open_time_ = GetTime();
    step_waiters_.emplace_back([this, done = std::move(done)]() mutable {
      --waiting_open_count_;
      done();
    });
  }
  if (is_writable && CountWritableHandles() >= kMinCrowdSize && (!IsExact() || is_shared_ || size() == 0))
    AllowParallelWrites();
  Advance();
}

void KernelFile::RemoveHandle(const MountHandle& handle) {
  std::erase_if(handles_, [&](const auto& other) { return other.get() == &handle; });
  UpdateWatch();
  if (handles_.empty()) {
    size_.DiscardRunningCalls();
    return context_.read_cache.HasKeptHandle(file_) ? EndLease() : ReleaseLease();
  }
  // The leader has ended the right to write.
  if (handle.is_writable && CountWritableHandles() == 0) page_lease_.End();
  if (!policy_.has_parallel_writers() || CountWritableHandles() > 1) return;
  policy_.SetParallelWriters(false);
  policy_.AllowAttempt();
  Advance();
}

SavedFile KernelFile::Save() const {
  SavedFile saved{.attributes = attributes_, .is_unbounded = IsUnbounded(), .page_end = page_end_};
  saved.attributes.size = size();
  for (const auto& [begin, end] : fragmented_ranges_.ranges())
    saved.fragmented_ranges.push_back({begin, end});
  return saved;
}

void KernelFile::Restore(const SavedFile& saved, std::vector<std::shared_ptr<MountHandle>> handles) {
  handles_ = std::move(handles);
  for (const auto& handle : handles_) handle->kernel = weak_from_this();
  saved.is_unbounded ? size_.SetUnbounded(/*is_applied_by_agent=*/true) : size_.RetireSize(size());
  page_end_ = saved.page_end;
  for (const ByteRange& range : saved.fragmented_ranges) fragmented_ranges_.Insert(range);
  pages_.RecordPages({0, page_end_});
  UpdateWatch();
}

void KernelFile::UpdateWatch() {
  pages_.SetMappable(FindMappableHandle() != nullptr);
  // A power of two keeps the commands few while a file is read from its start.
  std::optional<uint64_t> page_end;
  if (NeedsSize()) page_end = page_end_ == 0 ? 0 : std::bit_ceil(page_end_);
  // An expiry leaves the pages of an unwatched file, so the next open must drop them.
  if (!page_end) has_watched_pages_ = false;
  if (std::exchange(watched_page_end_, page_end) != page_end) context_.kernel.WatchFile(file_, page_end);
}

bool KernelFile::IsFrozenByOutage() const {
  return had_no_other_writer_ && leases_.IsLeaderUnreachable() && leases_.HaveAllLeasesExpired() &&
         leases_.HasNoLeaderSinceExpiry();
}

bool KernelFile::NeedsSize() const {
  return HasHandle([](const MountHandle& handle) {
    return handle.is_readable || !handle.is_appending || handle.may_lock_untraced;
  });
}

// The file position after an append is the kernel's size, so an appender avoids the unbounded one.
bool KernelFile::NeedsLease() const {
  return !exact_waiters_.empty() || !reader_.IsIdle() ||
         (HasHandle([](const MountHandle& handle) { return handle.is_appending; }) &&
          (IsUnbounded() || NeedsSize()));
}

bool KernelFile::PrefersUnboundedSize() const {
  return policy_.has_parallel_writers() ||
         HasHandle([](const MountHandle& handle) { return handle.has_hidden_write_flags; });
}

bool KernelFile::IsOpenWaiting() const {
  return waiting_open_count_ != 0 && GetTime() - open_time_ < kLeaderUnreachableTime &&
         !leases_.IsLeaderUnreachable();
}

bool KernelFile::ShouldTryLease() const {
  if (IsUnbounded() && !IsOpenWaiting() && context_.background_attempt_count >= kMaxBackgroundAttemptCount)
    return false;
  return NeedsSize() && !PrefersUnboundedSize() && !is_handle_lost_ && policy_.IsAttemptDue(GetTime()) &&
         (IsOpenWaiting() || (leases_.IsValid() && !leases_.IsPollFailing()));
}

void KernelFile::ScheduleLeaseAttempt() {
  if (HasLease() || !NeedsSize() || std::exchange(is_lease_attempt_scheduled_, true)) return;
  // The random part spreads the requests of all mounts after a change of leader.
  const Duration delay = kRetryInterval + Duration(context_.executor.GenerateRandom() %
                                                   (ContentsPolicy::kAttemptInterval / 2).count());
  context_.executor.ScheduleAfter(delay, [this, weak = weak_from_this()] {
    const std::shared_ptr<KernelFile> self = weak.lock();
    if (!self) return;
    is_lease_attempt_scheduled_ = false;
    if (changed_pages_.empty()) policy_.ForgetIdleWriters(GetTime(), CountWritableHandles());
    Advance();
  });
}

void KernelFile::RequestUnboundedSize(Task done) {
  needs_unbounded_size_ = true;
  step_waiters_.emplace_back([this, done = std::move(done)]() mutable {
    needs_unbounded_size_ ? RequestUnboundedSize(std::move(done)) : done();
  });
  Advance();
}

void KernelFile::AllowParallelWrites() {
  if (HasHandle([](const MountHandle& handle) { return handle.has_read_pages || handle.is_appending; }))
    return;
  policy_.SetParallelWriters(true);
  if (HasLease() || is_acquiring_) RequestUnboundedSize([] {});
}

void KernelFile::EndLease() {
  grant_number_ = 0;
  ++lease_generation_;
  exclusive_generation_ = 0;
  has_outdated_pages_ = true;
  reader_.DiscardData(kWholeFile);
  page_lease_.End();
}

void KernelFile::ReleaseLease() {
  context_.read_cache.Erase(file_);
  leases_.Release({file_, LeaseKind::kContents, grant_number_});
  EndLease();
  is_shared_ = false;
}

void KernelFile::HandleNotice(const LeaseNotice& notice, NoticeCallback done) {
  if (notice.kind == NoticeKind::kRecallAccess) return HandleRecall(std::move(done));
  is_shared_ = true;
  ++event_count_;
  const bool has_parallel_writer = policy_.RecordNotice(notice.is_crowded, !changed_pages_.empty());
  // Ranks that open together can become a crowd during the request for the lease.
  needs_unbounded_size_ |= notice.is_crowded && is_acquiring_ && !NeedsLease() && policy_.IsIdle(GetTime());
  // The size query and all page reads follow the grant, so they see this change.
  if (grant_number_ == 0) return done(/*is_retained=*/is_acquiring_);
  has_notice_ = true;
  OutdatePages();
  step_waiters_.emplace_back([this, done = std::move(done)]() mutable { done(HasLease()); });
  if (has_parallel_writer) AllowParallelWrites();
  Advance();
}

void KernelFile::HandleExpiry(Task done) {
  had_no_other_writer_ = grant_number_ != 0 && !is_shared_;
  policy_.AllowAttempt();
  EndLease();
  size_.WaitForAccesses([this, self = shared_from_this(), done = std::move(done)]() mutable {
    if (watched_page_end_) {
      size_.SetUnbounded(/*is_applied_by_agent=*/true);
    } else if (size_.state() == SizeState::kExact) {
      size_.SetUnchecked();
    }
    done();
    Advance();
  });
}

// The agent does not wait for write-backs, and AdjustAttributes has kept the old size while there were pages.
void KernelFile::FinishExpiry(Task done) {
  if (pages_.IsEmpty()) return done();
  DropPages(kWholeFile, [this, done = std::move(done)]() mutable {
    size_.WaitForAccesses([this, self = shared_from_this(), done = std::move(done)]() mutable {
      if (IsUnbounded() && !handles_.empty()) size_.SetUnbounded();
      done();
    });
  });
}

void KernelFile::Advance() {
  if (std::exchange(is_busy_, true)) return;
  current_step_waiters_ = std::exchange(step_waiters_, {});
  const bool has_notice = std::exchange(has_notice_, false);
  const bool needs_refresh = std::exchange(needs_refresh_, false);
  const bool needs_unbounded_size = std::exchange(needs_unbounded_size_, false);
  if (handles_.empty()) {
    // No step is needed.
  } else if (HasLease()) {
    const bool is_costly = has_notice && policy_.IsIdle(GetTime()) &&
                           (policy_.is_crowded() || !NeedsSize() || PrefersUnboundedSize());
    if ((needs_unbounded_size || is_costly) && !NeedsLease()) return GiveUpLease();
    if (needs_refresh) return Refresh();
    if (!current_step_waiters_.empty() && !size_.IsApplied()) return ApplySize();
  } else if (NeedsLease() ? !leases_.IsLeaderUnreachable() : ShouldTryLease()) {
    is_background_attempt_ = !NeedsLease() && !IsOpenWaiting();
    if (is_background_attempt_) ++context_.background_attempt_count;
    return has_failed_size_query_ ? CheckSizeQuery() : AcquireLease();
  } else if (NeedsSize() && !IsUnbounded()) {
    return GiveUpLease();
  }
  FinishStep();
}

void KernelFile::FinishStep() {
  const auto self = shared_from_this();
  is_acquiring_ = is_refreshing_ = is_growth_delayed_ = false;
  if (std::exchange(is_background_attempt_, false)) --context_.background_attempt_count;
  for (Task& done : std::exchange(current_step_waiters_, {})) done();
  is_busy_ = false;
  ScheduleLeaseAttempt();
  if (!exact_waiters_.empty() || !reader_.IsIdle() || size_.MayBeTooLarge()) ScheduleProgress();
  if (!step_waiters_.empty() || needs_refresh_ || needs_unbounded_size_)
    context_.executor.Post([self] { self->Advance(); });
}

void KernelFile::GiveUpLease() {
  is_refreshing_ = true;
  is_growth_delayed_ = false;
  DropPages(kWholeFile, [this] {
    size_.WaitForAccesses([this, self = shared_from_this()] {
      if (HasLease() && NeedsLease() && !has_failed_size_query_) return Refresh();
      if (NeedsSize()) {
        size_.SetUnbounded();
      } else if (!IsUnbounded()) {
        size_.SetUnchecked();
      }
      ReleaseLease();
      policy_.RecordRefusal(GetTime());
      FinishStep();
    });
  });
}

// With the lease, each write of another client would wait for a size query that fails again.
void KernelFile::CheckSizeQuery() {
  handles_.back()->file->Stat(
      {kOptionalRefreshTimeout}, [this, self = shared_from_this()](const Result<FileAttributes>& attributes) {
        has_failed_size_query_ =
            !attributes && ClassifyError(attributes.error().code) != ErrorClass::kPermanent;
        if (handles_.empty()) return FinishStep();
        has_failed_size_query_ ? GiveUpLease() : AcquireLease();
      });
}

void KernelFile::AcquireLease() {
  is_acquiring_ = true;
  is_handle_lost_ = is_shared_ = false;
  policy_.RecordRequest();
  grant_number_ = 0;
  leases_.WaitForRegistration([this, self = shared_from_this()] {
    const LeaseEpoch epoch = leases_.CreateTicket().epoch;
    if (epoch == 0 || handles_.empty()) return GiveUpLease();
    const std::shared_ptr<FileHandle> file = handles_.back()->file;
    const bool is_optional = !NeedsLease();
    file->AcquireContentsLease(
        epoch, is_optional, {kLeaderUnreachableTime},
        [this, self, file, epoch, is_optional](Result<LeaseGrant> grant) {
          // The leader has one grant for each file, so a release would end the lease of a later open.
          if (handles_.empty()) return FinishStep();
          if (!grant && ClassifyError(grant.error().code) == ErrorClass::kPermanent)
            return HandleLostHandle();
          // An expiry that the agent has yet to run would replace the exact size.
          if (!grant || !grant->has_contents || epoch != leases_.CreateTicket().epoch ||
              context_.running_expiry_count != 0) {
            const bool is_transient = grant && (grant->has_contents || grant->is_refusal_transient);
            if (is_optional && !(is_transient && (IsOpenWaiting() || IsUnbounded()))) return GiveUpLease();
            if (is_optional && !IsOpenWaiting()) return FinishStep();
            std::ranges::move(std::exchange(current_step_waiters_, {}), std::back_inserter(step_waiters_));
            context_.executor.ScheduleAfter(kRetryInterval, [self] { self->FinishStep(); });
            return;
          }
          grant_number_ = grant->number;
          ++event_count_;
          is_shared_ |= grant->has_other_writers;
          had_no_other_writer_ = false;
          policy_.RecordGrant();
          Refresh();
        });
  });
}

void KernelFile::HandleLostHandle() {
  is_handle_lost_ = true;
  ReleaseLease();
  GiveUpLease();
}

void KernelFile::CheckOtherWriters(Task done) {
  if (!IsExact() || !is_shared_) return done();
  const std::shared_ptr<FileHandle> file = handles_.back()->file;
  file->AcquireContentsLease(
      leases_.CreateTicket().epoch, /*is_optional=*/true, {kLeaderUnreachableTime},
      [this, self = shared_from_this(), file, generation = lease_generation_, event_count = event_count_,
       done = std::move(done)](Result<LeaseGrant> grant) mutable {
        if (grant && grant->has_contents && generation == lease_generation_) {
          grant_number_ = std::max(grant_number_, grant->number);
          if (event_count == event_count_ && !is_busy_) is_shared_ = grant->has_other_writers;
        }
        done();
      });
}

void KernelFile::RefreshAndThen(Task done) {
  needs_refresh_ = true;
  step_waiters_.push_back(std::move(done));
  Advance();
}

void KernelFile::Refresh() {
  is_refreshing_ = true;
  is_growth_delayed_ = false;
  std::exchange(has_outdated_pages_, false) ? DropPages(kWholeFile, [this] { QuerySize(); }) : QuerySize();
}

void KernelFile::QuerySize() {
  written_end_ = 0;
  if (handles_.empty()) return FinishStep();
  handles_.back()->file->Stat({NeedsLease() ? kLeaderUnreachableTime : kOptionalRefreshTimeout},
                              [this, self = shared_from_this(), own_change_count = own_change_count_,
                               generation = lease_generation_](Result<FileAttributes> attributes) {
                                if (attributes) {
                                  attributes_ = *attributes;
                                  return ReplaceSize(attributes->size, own_change_count, generation);
                                }
                                if (ClassifyError(attributes.error().code) == ErrorClass::kPermanent)
                                  return HandleLostHandle();
                                if (HasLease() && (NeedsLease() || !policy_.IsIdle(GetTime())))
                                  return QuerySize();
                                has_failed_size_query_ = true;
                                GiveUpLease();
                              });
}

void KernelFile::ReplaceSize(uint64_t queried_size, uint64_t own_change_count, uint64_t lease_generation) {
  if (lease_generation != lease_generation_ || !HasLease()) return FinishStep();
  if (own_change_count != own_change_count_) return QuerySize();
  const uint64_t new_size = std::max(queried_size, written_end_);
  // The writes that have made the file grow are not acknowledged before this step ends.
  if (new_size > size() && IsExact() && size_.IsClearingBytes() && !std::exchange(is_growth_delayed_, true)) {
    ScheduleProgress();
    return WaitForRunningProbes([this] { size_.IsClearingBytes() ? QuerySize() : Refresh(); });
  }
  is_growth_delayed_ = false;
  // The last page ends in zeros, and the kernel clears that part again at each write-back.
  const ByteRange tail = AlignToPages({std::min(new_size, size()), UINT64_MAX});
  if (new_size != size() && pages_.MayHavePages(tail))
    return DropPages(tail, [=, this] { ReplaceSize(queried_size, own_change_count, lease_generation); });
  // A probe that raised an unknown size would first wait for the last page.
  if (size_.state() == SizeState::kUnchecked && !reader_.IsIdle()) size_.SetUnbounded();
  size_.SetExact(new_size);
  ++query_count_;
  ++event_count_;
  is_acquiring_ = is_refreshing_ = false;
  ApplySize();
}

void KernelFile::ApplySize() {
  ScheduleProgress();
  size_.Apply([this, self = shared_from_this()] {
    if (!NeedsPageLeaseToLower()) return FinishStep();
    // A read that waits for the same lease needs this step to end.
    PollUntil([](const KernelFile& file) { return !file.NeedsPageLeaseToLower() || !file.reader_.IsIdle(); },
              GetTime() + kMaxLoweringWait, [this, self] { size_.Apply([self] { self->FinishStep(); }); });
  });
}

void KernelFile::WaitForProbes(Task done) {
  ++delayed_change_count_;
  WaitForRunningProbes([this, done = std::move(done)]() mutable {
    --delayed_change_count_;
    done();
  });
}

void KernelFile::WaitForRunningProbes(Task done) {
  PollUntil([](const KernelFile& file) { return !file.size_.IsClearingBytes(); }, GetTime() + kMaxProbeWait,
            std::move(done));
}

void KernelFile::PollUntil(bool (*is_ready)(const KernelFile&), TimePoint deadline, Task done) {
  if (is_ready(*this) || GetTime() >= deadline) return done();
  context_.executor.ScheduleAfter(
      kProbePollInterval, [self = shared_from_this(), is_ready, deadline, done = std::move(done)]() mutable {
        self->PollUntil(is_ready, deadline, std::move(done));
      });
}

// A write that may extend the file changes all pages past its offset. A running probe may have lowered the
// size already, and wait for a read that needs the confirmation.
bool KernelFile::MayLowerSize() const {
  return IsExact() && (!is_refreshing_ || is_growth_delayed_) && !is_copying_ &&
         (!AreRepliesIgnored() || HasRunningProbe()) && !NeedsPageLeaseToLower() &&
         !IsChanging({UINT64_MAX - 1, UINT64_MAX}) && reader_.AreLastReadsFetched();
}

std::vector<uint32_t> KernelFile::ListDescriptorThreads() const {
  std::vector<uint32_t> thread_ids = {seeking_thread_id_, reader_.GetLastThreadId()};
  for (auto handle = handles_.rbegin();
       handle != handles_.rend() && thread_ids.size() < kMaxDescriptorThreadCount; ++handle)
    thread_ids.push_back((*handle)->opener.first);
  return thread_ids;
}

void KernelFile::ScheduleProgress() {
  if (std::exchange(is_progress_scheduled_, true)) return;
  context_.executor.Post([self = shared_from_this()] { self->MakeProgress(); });
}

void KernelFile::MakeProgress() {
  is_progress_scheduled_ = false;
  if (handles_.empty()) return RunExactWaiters();
  RequestPageLease();
  reader_.ContinueReads();
  if (size_.MayBeTooLarge() && !size_.HasFailed() && MayLowerSize()) size_.Apply([] {});
  RunExactWaiters();
  if (exact_waiters_.empty() && reader_.IsIdle()) return;
  if (!HasLease() && !is_busy_ && !is_handle_lost_ && !leases_.IsLeaderUnreachable()) Advance();
  // A cancellation and an outage send no event.
  if (std::exchange(is_check_scheduled_, true)) return;
  context_.executor.ScheduleAfter(kRetryInterval, [self = shared_from_this()] {
    self->is_check_scheduled_ = false;
    self->ScheduleProgress();
  });
}

void KernelFile::WaitUntilExact(uint32_t thread_id, const CallOptions& options, Task done) {
  size_.RecordRequest(thread_id);
  policy_.RecordUse(GetTime());
  exact_waiters_.emplace_back(options, std::move(done));
  RunExactWaiters();
  if (exact_waiters_.empty()) return;
  size_.Apply([self = shared_from_this()] { self->ScheduleProgress(); });
}

void KernelFile::RunExactWaiters() {
  if (exact_waiters_.empty()) return;
  const bool is_exact = IsExact() && !is_refreshing_ && !is_copying_;
  const bool is_ready = is_handle_lost_ || handles_.empty() || IsFrozenByOutage() ||
                        (is_exact && (size_.IsApplied() || size_.HasFailed()));
  for (auto& [options, done] : std::exchange(exact_waiters_, {})) {
    if (is_ready || options.cancellation->IsCancelled()) {
      done();
    } else {
      exact_waiters_.emplace_back(std::move(options), std::move(done));
    }
  }
  if (!exact_waiters_.empty() && is_exact && !size_.Reaches(size())) size_.Apply([] {});
}

FileAttributes KernelFile::AdjustAttributes(uint32_t thread_id, FileAttributes attributes,
                                            bool is_truncation) {
  attributes_ = attributes;
  if (is_truncation) ScheduleProgress();
  if (size_.state() == SizeState::kUnchecked) {
    size_.PrepareAttributeReply(thread_id, attributes.size);
    return attributes;
  }
  // After an expiry, the unbounded size would expose the zeros at the end of the last page.
  attributes.size = IsUnbounded() && !pages_.MayHavePages({size(), size() + 1}) ? kUnboundedSize : size();
  if (is_truncation && IsUnbounded() && !pages_.IsEmpty()) attributes.size = kUnboundedSizeAfterTruncation;
  size_.PrepareAttributeReply(thread_id, attributes.size);
  return attributes;
}

void KernelFile::PrepareAttributeReply(uint32_t thread_id, const CallOptions& options, uint64_t size,
                                       bool is_seek, Task send_reply) {
  size_.RecordRequest(thread_id);
  ++waiting_attribute_reply_count_;
  Task finish = [this, self = shared_from_this(), thread_id, size, is_seek,
                 send_reply = std::move(send_reply)]() mutable {
    --waiting_attribute_reply_count_;
    if (is_seek) size_.RecordAccess(thread_id);
    // Without a lease, lseek can only rely on the kernel to apply the reply. The next step undoes that.
    if (is_seek && IsUnbounded()) {
      size_.SetUnchecked();
      context_.executor.Post([self] { self->Advance(); });
    }
    size_.PrepareAttributeReply(thread_id, size);
    send_reply();
  };
  if (!is_seek) return WaitForKernelSize(size, std::move(finish));
  // The kernel discards the reply if the inode has changed since the request, so its own size must be right.
  seeking_thread_id_ = thread_id;
  if (!IsExact() || size == size_.size()) return WaitUntilExact(thread_id, options, std::move(finish));
  // Other clients can see a change before this mount has had its notice.
  RefreshAndThen([this, thread_id, options, finish = std::move(finish)]() mutable {
    WaitUntilExact(thread_id, options, std::move(finish));
  });
}

// The caller of stat gets `size` even if the kernel discards the reply, and may go on to map those bytes.
void KernelFile::WaitForKernelSize(uint64_t size, Task done) {
  const bool is_expiring =
      !handles_.empty() && NeedsSize() &&
      (context_.running_expiry_count != 0 || (size_.state() == SizeState::kExact && !leases_.IsValid()));
  if (!HasLease() ? !is_expiring
                  : IsExact() && size <= size_.size() && size_.Reaches(size) &&
                        (!size_.MayBeTooLarge() || size_.HasFailed())) {
    return done();
  }
  const auto self = shared_from_this();
  Task repeat = [this, self, size, generation = lease_generation_, done = std::move(done)]() mutable {
    if (HasLease() && generation == lease_generation_) return done();
    context_.executor.ScheduleAfter(kExpiryPollInterval, [self, size, done = std::move(done)]() mutable {
      self->WaitForKernelSize(size, std::move(done));
    });
  };
  if (!HasLease()) return repeat();
  if (size <= size_.size() && IsExact()) return size_.Apply(std::move(repeat));
  // Another client has written but not yet announced it.
  is_shared_ |= size > size_.size() && !HasExtendingWrite();
  RefreshAndThen(std::move(repeat));
}

void KernelFile::PrepareReadReply(uint32_t thread_id, uint64_t offset, uint64_t length, Task send_reply) {
  if (length == 0 || !FindMappableHandle()) return send_reply();
  size_.RecordRequest(thread_id);
  WaitForKernelSize(offset + length, std::move(send_reply));
}

}  // namespace fairfs
