#include "fuse/kernel_file.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "common/concurrent_loop.h"
#include "fuse/process_inspector.h"

namespace fairfs {
namespace {

constexpr Duration kRetryInterval = 100ms;
// A lease that was used within this time is kept through a notice, because taking it again costs more.
constexpr Duration kMinLeaseIdleTime = 20ms;
constexpr Duration kFirstProbeTimeout = 500us;
// This many consecutive notices during local writes show that another client writes in parallel.
constexpr uint32_t kMinOverlapCount = 3;
constexpr uint32_t kMaxProbeCount = 1000;
constexpr Duration kTruncationPollInterval = 1ms;
constexpr Duration kWritePollInterval = 1ms;
// After this time, a stat that has seen part of a running write refreshes the size.
constexpr Duration kExtendingWriteTimeout = 500ms;
constexpr Duration kGrowthHoldTime = 2ms;
constexpr Duration kMaxHoldTime = 200ms;
constexpr uint32_t kMaxHeldProbeCount = 50;
constexpr size_t kMaxDescriptorThreadCount = 16;
constexpr size_t kMaxWriteBackRecordCount = 1024;
// How long a page is kept that was read without a lease, while no metadata server answered.
constexpr Duration kUnleasedPageLifetime = 1s;
// A mount tries to acquire the lease again after this time, which doubles with each refusal. Parallel writers
// must have been idle for as long.
constexpr Duration kLeaseAttemptInterval = 1s;
constexpr uint32_t kMaxLeaseBackoffExponent = 3;
// Writers wait for the refresh, and the leader ends all of this mount's leases after kFileLeaseDuration.
constexpr Duration kOptionalRefreshTimeout = 1500ms;

}  // namespace

KernelFile::KernelFile(KernelFileContext& context, const FileAttributes& attributes,
                       std::optional<uint64_t> kernel_size)
    : context_(context),
      leases_(context.client.GetLeaseClient()),
      file_{attributes.inode},
      attributes_(attributes),
      state_(kernel_size == kUnboundedSize ? State::kUnbounded : State::kUnchecked),
      is_size_known_(kernel_size == attributes.size),
      size_(attributes.size),
      original_pages_(getpagesize()) {}

bool KernelFile::HasHandle(bool (*predicate)(const MountHandle&)) const {
  return std::ranges::any_of(handles_, [&](const auto& handle) { return predicate(*handle); });
}

size_t KernelFile::CountWritableHandles() const {
  return std::ranges::count_if(handles_, [](const auto& handle) { return handle->is_writable; });
}

bool KernelFile::MayHavePages() const {
  return has_pages_ || (!is_acquiring_ && std::ranges::any_of(page_reads_, &PageRead::is_fetching));
}

bool KernelFile::HasWaitingPageRead() const {
  return std::ranges::any_of(page_reads_,
                             [&](const auto& read) { return !read->is_fetching || is_acquiring_; });
}

bool KernelFile::NeedsSize() const {
  return HasHandle([](const MountHandle& handle) {
    return handle.is_readable || !handle.is_appending || handle.may_lock_untraced;
  });
}

// The file position after an append is the kernel's size, so an appender avoids the unbounded one.
bool KernelFile::NeedsLease() const {
  return !exact_waiters_.empty() || HasWaitingPageRead() ||
         (HasHandle([](const MountHandle& handle) { return handle.is_appending; }) &&
          (IsUnbounded() || NeedsSize()));
}

bool KernelFile::IsLeaseIdle() const { return context_.executor.GetTime() - use_time_ >= kMinLeaseIdleTime; }

bool KernelFile::PrefersUnboundedSize() const {
  return has_parallel_writers_ ||
         HasHandle([](const MountHandle& handle) { return handle.has_hidden_write_flags; });
}

bool KernelFile::ShouldTryLease() const {
  return NeedsSize() && !PrefersUnboundedSize() && !is_handle_lost_ && leases_.IsValid() &&
         !leases_.IsPollFailing() && context_.executor.GetTime() >= lease_attempt_time_;
}

void KernelFile::DelayLeaseAttempt() {
  lease_attempt_time_ =
      context_.executor.GetTime() +
      kLeaseAttemptInterval * (1 << std::min(lease_failure_count_++, kMaxLeaseBackoffExponent));
}

void KernelFile::ScheduleLeaseAttempt() {
  if (HasLease() || !NeedsSize() || std::exchange(is_lease_attempt_scheduled_, true)) return;
  // The random part spreads the requests of all mounts after a change of leader.
  const Duration delay =
      kRetryInterval + Duration(context_.executor.GenerateRandom() % (kLeaseAttemptInterval / 2).count());
  context_.executor.ScheduleAfter(delay, [this, weak = weak_from_this()] {
    const std::shared_ptr<KernelFile> self = weak.lock();
    if (!self) return;
    is_lease_attempt_scheduled_ = false;
    // A crowd keeps the unbounded size, or each writer of its next burst would wait for all the earlier ones.
    if (write_ends_.empty() && context_.executor.GetTime() - write_time_ >= kLeaseAttemptInterval &&
        CountWritableHandles() < kMinCrowdSize) {
      has_parallel_writers_ = false;
    }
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
  has_parallel_writers_ = true;
  if (HasLease() || is_acquiring_) RequestUnboundedSize([] {});
}

bool KernelFile::HasBlockedWriter(uint32_t running_thread_id) const {
  return CountWritableHandles() > 1 && std::ranges::any_of(handles_, [&](const auto& handle) {
           const uint32_t thread_id =
               handle->writing_thread_id != 0 ? handle->writing_thread_id : handle->opener.first;
           return handle->is_writable && thread_id != running_thread_id &&
                  IsWaitingUninterruptibly(thread_id);
         });
}

void KernelFile::AddHandle(std::shared_ptr<MountHandle> handle, uint64_t grant_number, Task done) {
  const bool is_writable = handle->is_writable;
  handle->kernel = weak_from_this();
  handles_.push_back(std::move(handle));
  UpdateWatch();
  const bool is_first = handles_.size() == 1;
  if (std::exchange(is_size_known_, false) && grant_number != 0) {
    state_ = State::kExact;
    // The kernel ignores the size in a reply if the inode has changed since the request.
    needs_probe_ = done != nullptr;
  }
  if (is_first && (IsUnbounded() || (!done && state_ != State::kExact && NeedsSize()))) MakeUnbounded();
  if (grant_number != 0 && (HasLease() || (is_first && (state_ == State::kExact || NeedsSize())))) {
    grant_number_ = std::max(grant_number_, grant_number);
    needs_refresh_ |= is_first && state_ != State::kExact;
  } else if (!is_acquiring_ && grant_number != 0) {
    context_.read_cache.Erase(file_);
    leases_.Release({file_, LeaseKind::kContents, grant_number});
  }
  if (!is_writable || grant_number != 0 || !IsUnbounded()) lease_attempt_time_ = {};
  // A reply from before this open may yet replace the unbounded size.
  if (done && is_first && IsUnbounded() && !size_accesses_->IsEmpty()) {
    is_busy_ = true;
    WaitForSizeAccesses([this] {
      if (IsUnbounded() && !handles_.empty()) MakeUnbounded();
      context_.executor.Post([self = shared_from_this()] { self->FinishStep(); });
    });
  }
  if (done) step_waiters_.push_back(std::move(done));
  if (is_writable && CountWritableHandles() >= kMinCrowdSize && (!IsExact() || is_shared_ || size_ == 0))
    AllowParallelWrites();
  Advance();
}

void KernelFile::RemoveHandle(const MountHandle& handle) {
  std::erase_if(handles_, [&](const auto& other) { return other.get() == &handle; });
  UpdateWatch();
  if (!handles_.empty()) {
    if (!has_parallel_writers_ || CountWritableHandles() > 1) return;
    has_parallel_writers_ = false;
    lease_attempt_time_ = {};
    return Advance();
  }
  context_.read_cache.HasKeptHandle(file_) ? EndLease() : ReleaseLease();
}

SavedFile KernelFile::Save() const {
  SavedFile saved{.attributes = attributes_, .is_unbounded = IsUnbounded(), .page_end = page_end_};
  saved.attributes.size = size_;
  return saved;
}

void KernelFile::Restore(const SavedFile& saved, std::vector<std::shared_ptr<MountHandle>> handles) {
  handles_ = std::move(handles);
  for (const auto& handle : handles_) handle->kernel = weak_from_this();
  if (!saved.is_unbounded) RetireSize(size_);
  state_ = saved.is_unbounded ? State::kUnbounded : State::kUnchecked;
  page_end_ = saved.page_end;
  has_pages_ = page_end_ != 0;
  UpdateWatch();
}

void KernelFile::EndLease() {
  grant_number_ = 0;
  ++lease_generation_;
  RecordChange();
  if (!page_reads_.empty() || on_held_reads_fetched_)
    context_.executor.Post([self = shared_from_this()] { self->ContinuePageReads(); });
  for (const auto& pending : invalidations_) {
    context_.executor.Post([self = shared_from_this(), pending] {
      if (*pending) std::exchange(*pending, nullptr)(false);
    });
  }
}

void KernelFile::MakeUnbounded(bool is_applied_by_agent) {
  if (state_ == State::kExact) RetireSize(size_);
  outgrown_sizes_.clear();
  if (std::exchange(state_, State::kUnbounded) != State::kUnbounded) {
    size_change_time_ = context_.executor.GetTime();
    last_exact_size_ = size_;
  }
  if (!is_applied_by_agent) SetUnboundedSize(context_.agent.device(), file_.value);
}

void KernelFile::ReleaseLease() {
  context_.read_cache.Erase(file_);
  leases_.Release({file_, LeaseKind::kContents, grant_number_});
  EndLease();
  is_shared_ = false;
}

void KernelFile::UpdateWatch() {
  // A power of two keeps the commands few while a file is read from its start.
  std::optional<uint64_t> page_end;
  if (NeedsSize()) page_end = page_end_ == 0 ? 0 : std::bit_ceil(page_end_);
  // An expiry leaves the pages of an unwatched file, so the next open must drop them.
  if (!page_end) has_watched_pages_ = false;
  if (std::exchange(watched_page_end_, page_end) == page_end) return;
  context_.agent.Send({.kind = page_end ? AgentCommand::Kind::kWatch : AgentCommand::Kind::kUnwatch,
                       .node = file_.value,
                       .length = page_end.value_or(0)});
}

void KernelFile::WaitUntilExact(uint32_t thread_id, const CallOptions& options, Task done) {
  size_accesses_->RecordRequest(thread_id);
  use_time_ = context_.executor.GetTime();
  if (MayReadPages()) return done();
  exact_waiters_.emplace_back(options, std::move(done));
  Advance();
}

void KernelFile::HandleNotice(bool is_crowded, NoticeCallback done) {
  is_shared_ = true;
  is_crowded_ = is_crowded;
  ++remote_change_count_;
  RecordChange();
  // Ranks that open together can become a crowd during the request for the lease.
  needs_unbounded_size_ |= is_crowded && is_acquiring_ && !NeedsLease() && IsLeaseIdle();
  // The size query and all page reads follow the grant, so they see this change.
  if (grant_number_ == 0) return done(/*is_retained=*/is_acquiring_);
  notices_.push_back(std::move(done));
  overlap_count_ = write_ends_.empty() ? 0 : overlap_count_ + 1;
  if (overlap_count_ >= kMinOverlapCount) AllowParallelWrites();
  Advance();
}

void KernelFile::HandleExpiry(Task done) {
  had_no_other_writer_ = grant_number_ != 0 && !is_shared_;
  lease_attempt_time_ = {};
  EndLease();
  RunInvalidationWaiters();
  WaitForSizeAccesses([this, done = std::move(done)]() mutable {
    if (watched_page_end_) {
      MakeUnbounded(/*is_applied_by_agent=*/true);
    } else if (state_ == State::kExact) {
      state_ = State::kUnchecked;
    }
    done();
    Advance();
  });
}

void KernelFile::Advance() {
  if (is_busy_) return;
  is_busy_ = true;
  step_notices_ = std::exchange(notices_, {});
  current_step_waiters_ = std::exchange(step_waiters_, {});
  const bool needs_refresh = std::exchange(needs_refresh_, false);
  const bool needs_probe = std::exchange(needs_probe_, false);
  is_size_unconfirmed_ |= needs_probe;
  const bool needs_unbounded_size = std::exchange(needs_unbounded_size_, false);
  if (state_ == State::kExact) last_exact_size_ = size_;
  if (handles_.empty()) {
    // No step is needed.
  } else if (HasLease()) {
    const bool is_costly =
        !step_notices_.empty() && IsLeaseIdle() && (is_crowded_ || !NeedsSize() || PrefersUnboundedSize());
    if ((needs_unbounded_size || is_costly) && !NeedsLease()) {
      if (!needs_refresh) return GiveUpLease();
      needs_unbounded_size_ = needs_unbounded_size;
    }
    if (needs_refresh || !step_notices_.empty()) return Refresh();
    if (needs_probe) return WaitForSizeAccesses([this] { ConfirmSize([this] { FinishStep(); }); });
  } else if (NeedsLease() ? !leases_.IsLeaderUnreachable() : ShouldTryLease()) {
    return has_failed_size_query_ ? CheckSizeQuery() : AcquireLease();
  } else if (NeedsSize() && !IsUnbounded()) {
    return GiveUpLease();
  }
  FinishStep();
}

void KernelFile::FinishStep() {
  const auto self = shared_from_this();
  if (is_acquiring_ && state_ == State::kExact) size_change_time_ = context_.executor.GetTime();
  is_acquiring_ = is_refreshing_ = false;
  EndHold();
  if (!HasLease()) {
    for (Task& send_reply : std::exchange(overtaken_replies_, {})) send_reply();
  }
  for (NoticeCallback& done : std::exchange(step_notices_, {})) done(HasLease());
  for (Task& done : std::exchange(current_step_waiters_, {})) done();
  RunExactWaiters();
  is_busy_ = false;
  ScheduleLeaseAttempt();
  if (!notices_.empty() || !step_waiters_.empty() || !exact_waiters_.empty() || needs_refresh_ ||
      HasWaitingPageRead() || needs_unbounded_size_) {
    context_.executor.ScheduleAfter(leases_.IsLeaderUnreachable() ? kRetryInterval : 0s,
                                    [self] { self->Advance(); });
  }
}

void KernelFile::HandleLostHandle() {
  is_handle_lost_ = true;
  ReleaseLease();
  RunExactWaiters();
  ContinuePageReads();
  GiveUpLease();
}

void KernelFile::RunExactWaiters() {
  for (auto& [options, done] : std::exchange(exact_waiters_, {})) {
    if (is_handle_lost_ || handles_.empty() || MayReadPages() || options.cancellation->IsCancelled()) {
      done();
    } else {
      exact_waiters_.emplace_back(std::move(options), std::move(done));
    }
  }
}

// Page reads continue meanwhile, because the invalidation waits for them. If there were any, the lease stays.
void KernelFile::GiveUpLease() {
  EndHold();
  Task finish = [this, self = shared_from_this(), page_read_count = page_read_count_] {
    WaitForSizeAccesses([this, page_read_count] {
      // A running probe could wait for a page read, which would wait for the next lease and so for the probe.
      if (HasLease() && (page_read_count_ != page_read_count || !overtaken_replies_.empty() || NeedsLease() ||
                         (running_probe_count_ != 0 && !has_failed_size_query_)))
        return Refresh();
      if (NeedsSize()) {
        MakeUnbounded();
      } else if (!IsUnbounded()) {
        state_ = State::kUnchecked;
      }
      ReleaseLease();
      DelayLeaseAttempt();
      FinishStep();
    });
  };
  HasLease() && !is_acquiring_ ? InvalidatePages(std::move(finish)) : finish();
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
  is_handle_lost_ = false;
  is_shared_ = is_crowded_ = false;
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
          if (!grant || !grant->has_contents || epoch != leases_.CreateTicket().epoch) {
            if (is_optional) return GiveUpLease();
            std::ranges::move(std::exchange(current_step_waiters_, {}), std::back_inserter(step_waiters_));
            context_.executor.ScheduleAfter(kRetryInterval, [self] { self->FinishStep(); });
            return;
          }
          grant_number_ = grant->number;
          ++remote_change_count_;
          is_shared_ |= grant->has_other_writers;
          had_no_other_writer_ = false;
          lease_failure_count_ = 0;
          unleased_page_version_ = original_pages_.version();
          Refresh();
        });
  });
}

void KernelFile::CheckOtherWriters(Task done) {
  if (!IsExact() || !is_shared_) return done();
  const std::shared_ptr<FileHandle> file = handles_.back()->file;
  file->AcquireContentsLease(
      leases_.CreateTicket().epoch, /*is_optional=*/true, {kLeaderUnreachableTime},
      [this, self = shared_from_this(), file, generation = lease_generation_, change_count = change_count_,
       done = std::move(done)](Result<LeaseGrant> grant) mutable {
        if (grant && grant->has_contents && generation == lease_generation_) {
          grant_number_ = std::max(grant_number_, grant->number);
          if (change_count == change_count_ && !is_busy_) is_shared_ = grant->has_other_writers;
        }
        done();
      });
}

void KernelFile::Refresh() {
  is_refreshing_ = true;
  EndHold();
  QuerySize([this](QueriedSize query) {
    WaitForProbes([this, query] {
      WaitForSizeAccesses([this, query] {
        if (!CheckQuery(query)) return;
        // Without the lease there were no valid pages, and an invalidation would wait for the waiting reads.
        if (is_acquiring_ || state_ != State::kExact) return ChangeSize(query, [this] { FinishStep(); });
        // The kernel must not return the zeros after a short read, nor write back the truncated pages.
        if (std::max(query.size, written_end_) < size_ && overtaken_replies_.empty() && !IsTruncating())
          return ChangeSize(query, [this] { DropTruncatedPages(); });
        InvalidatePages([this, query, old_size = size_, read_number = page_read_count_] {
          DropLastPage(query, old_size, read_number);
        });
      });
    });
  });
}

bool KernelFile::CheckQuery(const QueriedSize& query) {
  if (query.lease_generation != lease_generation_ || !HasLease()) {
    FinishStep();
  } else if (query.truncation_count != truncation_count_) {
    Refresh();
  } else {
    return true;
  }
  return false;
}

// The last page ends in zeros, and the kernel zeroes that part again at each write-back. So it must be gone
// before the size grows. Its read cannot wait while an invalidation runs, which would wait for the read.
void KernelFile::DropLastPage(const QueriedSize& query, uint64_t old_size, uint64_t read_number) {
  if (!CheckQuery(query)) return;
  if (std::max(query.size, written_end_) == size_ && size_ == old_size && overtaken_replies_.empty() &&
      !is_size_unconfirmed_ && !IsTruncating()) {
    ++refresh_count_;
    return FinishStep();
  }
  auto repeat = [this, query, old_size, number = page_read_count_] { DropLastPage(query, old_size, number); };
  // ConfirmSize may then have to give the lease up, which needs a file without pages.
  if (IsTruncating() && has_pages_ && query.size != size_) return InvalidatePages(repeat);
  if (last_short_read_number_ > read_number)
    return SendInvalidation(old_size, 0, [repeat](bool) { repeat(); });
  dropped_read_number_ = last_short_read_number_;
  ChangeSize(query, [this] { FinishStep(); });
}

// The invalidation keeps a dirty page locked during a local truncation, which waits for the probes. So those
// must have passed the page first.
void KernelFile::DropTruncatedPages() {
  EndHold();
  WaitForProbes([this] {
    // After an expiry, the invalidation would wait for page reads that wait for the next step.
    HasLease() ? InvalidatePages([this] { FinishStep(); }) : FinishStep();
  });
}

// A probe that meets a locked last page waits for its read, and then zeroes the page past the size that it
// has applied. So the reads have their data first, and are answered as soon as the size is confirmed.
void KernelFile::ChangeSize(const QueriedSize& query, Task done) {
  next_size_ = std::max(query.size, written_end_);
  held_offset_ = IsTruncating() ? 0 : std::min(*next_size_, state_ == State::kExact ? size_ : kUnboundedSize);
  Task replace_size = [this, self = shared_from_this(), query, done = std::move(done)]() mutable {
    if (!CheckQuery(query)) return;
    next_size_.reset();
    is_size_unconfirmed_ = true;
    ++refresh_count_;
    const uint64_t old_size = std::exchange(size_, std::max(query.size, written_end_));
    const State old_state = std::exchange(state_, State::kExact);
    if (old_state == State::kExact && size_ != old_size) RetireSize(old_size);
    if (old_state != State::kUnbounded && size_ > old_size) outgrown_sizes_.try_emplace(old_size, false);
    // A short read can have lowered the kernel's size, so even a smaller `size_` may raise it.
    if (old_state != State::kUnbounded)
      LimitHold(size_ > old_size && overtaken_replies_.empty() ? kGrowthHoldTime : kMaxHoldTime);
    for (Task& send_reply : std::exchange(overtaken_replies_, {})) send_reply();
    may_raise_size_ = replied_end_ > size_;
    if (!may_raise_size_) return ConfirmSize(std::move(done));
    size_raises_->WaitUntilApplied([this, self, done = std::move(done)]() mutable {
      // A writer drops its pages before it raises the size, so it may be waiting for a held read.
      const bool may_raise_later = !size_raises_->IsEmpty() && !page_reads_.empty();
      if (!may_raise_later) replied_end_ = 0;
      ConfirmSize([this, may_raise_later, done = std::move(done)]() mutable {
        may_raise_size_ = may_raise_later;
        if (may_raise_later) needs_refresh_ = needs_probe_ = true;
        done();
      });
    });
  };
  on_held_reads_fetched_ = [this, replace_size = std::move(replace_size)]() mutable {
    WaitForSizeAccesses(std::move(replace_size));
  };
  ContinuePageReads();
}

// Linux 7.3 drops the last page before it raises its size, and so waits for a held read.
void KernelFile::LimitHold(Duration timeout) {
  context_.executor.ScheduleAfter(timeout, [this, self = shared_from_this(), timeout, number = hold_number_] {
    if (number != hold_number_ || !held_offset_) return;
    if (page_reads_.empty() || IsTruncating()) return LimitHold(timeout);
    if (!is_acquiring_ && !outgrown_sizes_.empty() && FindMappableHandle()) return SendSizeRaise();
    if (!is_acquiring_) return EndHold();
    // A new lease has no pages, and from the unbounded size the kernel's can only fall.
    SetUnboundedSize(context_.agent.device(), file_.value);
    outdated_probe_id_ = context_.probe_count;
  });
}

// The next probe then confirms the size, and ends the hold. A page that came earlier would take stores past
// the kernel's size, which a write-back discards.
void KernelFile::SendSizeRaise() {
  ++running_probe_count_;
  probe_time_ = context_.executor.GetTime();
  context_.agent.Send({.kind = AgentCommand::Kind::kRaiseSize, .node = file_.value, .length = size_},
                      [this, self = shared_from_this(), size = size_](int64_t) {
                        if (--running_probe_count_ == 0) lowest_probed_size_ = kUnboundedSize;
                        if (size <= size_) return;
                        needs_refresh_ = needs_probe_ = true;
                        Advance();
                      });
}

void KernelFile::ConfirmSize(Task done) {
  ApplySize([this, self = shared_from_this(), done = std::move(done)](bool is_applied) mutable {
    if (!is_applied && HasLease() && IsTruncating()) return WaitForTruncation(std::move(done));
    is_size_unapplied_ = !is_applied;
    // That size gives no false end of file, and the reads that would end at the real one fail.
    if (!is_applied && !(has_pages_ && last_short_read_number_ > dropped_read_number_))
      SetUnboundedSize(context_.agent.device(), file_.value);
    is_size_unconfirmed_ = !is_applied;
    is_applied ? DropOutgrownPages(std::move(done)) : done();
  });
}

void KernelFile::DropOutgrownPages(Task done) {
  const std::map<uint64_t, bool> sizes = std::exchange(outgrown_sizes_, {});
  const auto first = std::ranges::find_if(sizes, [](const auto& entry) { return entry.second; });
  if (first == sizes.end() || !IsExact()) return done();
  EndHold();
  SendInvalidation(first->first, sizes.rbegin()->first - first->first + 1,
                   [done = std::move(done)](bool) mutable { done(); });
}

void KernelFile::WaitForTruncation(Task done) {
  if (!HasLease() || !IsTruncating()) return ConfirmSize(std::move(done));
  // The truncation may wait for a client that waits for this one.
  if (!(notices_.empty() && step_notices_.empty()) && !has_pages_) {
    MakeUnbounded();
    ReleaseLease();
    return FinishStep();
  }
  if (!overtaken_replies_.empty())
    return QuerySize(
        [this, done = std::move(done)](QueriedSize query) mutable { ChangeSize(query, std::move(done)); });
  // The reply to a truncation applies the size, and the next one may follow at once.
  context_.executor.ScheduleAfter(
      kTruncationPollInterval, [self = shared_from_this(), time = size_accesses_->last_reply_time(),
                                done = std::move(done)]() mutable {
        time == self->size_accesses_->last_reply_time() ? self->WaitForTruncation(std::move(done))
                                                        : self->ConfirmSize(std::move(done));
      });
}

// An append that has taken `size` as its offset can arrive after the size has changed.
void KernelFile::RetireSize(uint64_t size) {
  const TimePoint time = replaced_sizes_[size] = context_.executor.GetTime();
  context_.executor.ScheduleAfter(kMaxReplyDelay, [weak = weak_from_this(), size, time] {
    const std::shared_ptr<KernelFile> self = weak.lock();
    if (!self) return;
    const auto entry = self->replaced_sizes_.find(size);
    if (entry != self->replaced_sizes_.end() && entry->second == time) self->replaced_sizes_.erase(entry);
  });
}

void KernelFile::QuerySize(absl::AnyInvocable<void(QueriedSize)> done) {
  written_end_ = 0;
  if (handles_.empty()) return FinishStep();
  handles_.back()->file->Stat(
      {NeedsLease() ? kLeaderUnreachableTime : kOptionalRefreshTimeout},
      [this, self = shared_from_this(), generation = lease_generation_, truncation_count = truncation_count_,
       done = std::move(done)](Result<FileAttributes> attributes) mutable {
        if (attributes) {
          attributes_ = *attributes;
          return done({attributes->size, generation, truncation_count});
        }
        if (ClassifyError(attributes.error().code) == ErrorClass::kPermanent) return HandleLostHandle();
        if (HasLease() && (NeedsLease() || !IsLeaseIdle())) return QuerySize(std::move(done));
        has_failed_size_query_ = true;
        GiveUpLease();
      });
}

void KernelFile::ApplySize(absl::AnyInvocable<void(bool)> done) {
  SendProbe(std::make_shared<SizeProbe>(SizeProbe{std::move(done)}));
}

// The agent looks the file up, and the kernel applies the size in the reply unless another change of the
// inode has intervened. Having applied it, the lookup can wait for a page read that waits for this; the next
// one then confirms the size.
void KernelFile::SendProbe(const std::shared_ptr<SizeProbe>& probe) {
  const uint32_t number = ++probe->count;
  const uint64_t id = ++context_.probe_count;
  ++running_probe_count_;
  probe_time_ = context_.executor.GetTime();
  const auto send_next = [self = shared_from_this(), probe, number] {
    if (!probe->done || probe->count != number) return;
    self->state_ == State::kExact ? self->SendProbe(probe) : std::exchange(probe->done, nullptr)(true);
  };
  // Probes that have returned must not delay the one that follows a blocked probe.
  context_.executor.ScheduleAfter(
      kFirstProbeTimeout * (1 << std::min({number - 1, running_probe_count_ - 1, 12U})), send_next);
  context_.agent.Send(
      {.kind = AgentCommand::Kind::kStat,
       .node = file_.value,
       .path = fmt::format("{}/{}-{}", context_.probe_directory, file_, id),
       .thread_ids = ListDescriptorThreads()},
      [this, probe, id, send_next](int64_t kernel_size) {
        if (--running_probe_count_ == 0) lowest_probed_size_ = kUnboundedSize;
        if (!probe->done) return;
        if (id <= outdated_probe_id_) return send_next();
        const bool is_applied =
            state_ != State::kExact || handles_.empty() || static_cast<uint64_t>(kernel_size) == size_;
        if (!is_applied && !IsTruncating()) {
          // A truncation can wait for a held read after its reply, while the kernel still ignores sizes.
          if (probe->count >= kMaxHeldProbeCount && held_offset_ && !next_size_ && !is_acquiring_) EndHold();
          if (kernel_size >= 0 && probe->count < kMaxProbeCount) return send_next();
          spdlog::warn("the kernel's size of inode {} is {} in place of {}", file_, kernel_size, size_);
        }
        has_probe_error_ = kernel_size < 0;
        std::exchange(probe->done, nullptr)(is_applied);
      });
}

std::vector<uint32_t> KernelFile::ListDescriptorThreads() const {
  std::vector<uint32_t> thread_ids = {seeking_thread_id_, reading_thread_id_};
  if (!page_reads_.empty()) thread_ids.push_back(page_reads_.back()->thread_id);
  for (auto handle = handles_.rbegin();
       handle != handles_.rend() && thread_ids.size() < kMaxDescriptorThreadCount; ++handle)
    thread_ids.push_back((*handle)->opener.first);
  return thread_ids;
}

void KernelFile::WaitForProbes(Task done) {
  // After an expiry, a probe may wait for a page read that waits for the caller.
  if (running_probe_count_ == 0 || context_.executor.GetTime() - probe_time_ > kMaxReplyDelay) return done();
  context_.executor.ScheduleAfter(kFirstProbeTimeout,
                                  [self = shared_from_this(), done = std::move(done)]() mutable {
                                    self->WaitForProbes(std::move(done));
                                  });
}

void KernelFile::WaitForSizeAccesses(Task done) {
  size_accesses_->WaitUntilApplied([self = shared_from_this(), done = std::move(done)]() mutable { done(); });
}

FileAttributes KernelFile::AdjustAttributes(uint32_t thread_id, FileAttributes attributes,
                                            bool is_truncation) {
  if (running_probe_count_ != 0) {
    RecordSizeAccess(thread_id);  // Its reply may do the work of a probe.
    if (state_ == State::kExact) lowest_probed_size_ = std::min(lowest_probed_size_, size_);
  }
  attributes_ = attributes;
  if (state_ != State::kUnchecked) attributes.size = IsUnbounded() ? kUnboundedSize : size_;
  if (is_truncation && IsUnbounded() && has_pages_) attributes.size = kUnboundedSizeAfterTruncation;
  return attributes;
}

void KernelFile::PrepareAttributeReply(uint32_t thread_id, const CallOptions& options, uint64_t size,
                                       bool is_seek, Task send_reply) {
  size_accesses_->RecordRequest(thread_id);
  size_raises_->RecordRequest(thread_id);
  Task finish = [this, self = shared_from_this(), thread_id, size, is_seek,
                 send_reply = std::move(send_reply)]() mutable {
    if (IsExact() && running_probe_count_ == 0 && !write_ends_.empty() && size > size_ &&
        size <= *write_ends_.rbegin())
      RetireSize(std::exchange(size_, size));
    if (is_seek || running_probe_count_ != 0) RecordSizeAccess(thread_id);
    // Without a lease, lseek can only rely on the kernel to apply the reply. The next step undoes that.
    if (is_seek && IsUnbounded()) {
      state_ = State::kUnchecked;
      step_waiters_.emplace_back([] {});
      context_.executor.Post([self] { self->Advance(); });
    }
    if (IsUnbounded() || (state_ == State::kExact && size != size_))
      InvalidateAttributes(context_.agent.device(), file_.value);
    send_reply();
  };
  // The kernel discards the reply if the inode has changed since the request, so its own size must be right.
  if (is_seek) {
    seeking_thread_id_ = thread_id;
    if (!IsExact() || (size == size_ && !is_refreshing_ && !is_size_unapplied_))
      return WaitUntilExact(thread_id, options, std::move(finish));
    // Other clients can see a change before this mount has had its notice.
    needs_refresh_ |= size != size_ || is_size_unapplied_;
    step_waiters_.emplace_back([this, thread_id, options, finish = std::move(finish)]() mutable {
      WaitUntilExact(thread_id, options, std::move(finish));
    });
    return Advance();
  }
  WaitForKernelSize(size, context_.executor.GetTime() + kExtendingWriteTimeout, std::move(finish));
}

// The caller of stat gets `size` even if the kernel discards the reply, and may go on to map those bytes.
void KernelFile::WaitForKernelSize(uint64_t size, TimePoint write_deadline, Task done) {
  const bool is_own_size = size > size_ && !write_ends_.empty() && size <= *write_ends_.rbegin();
  if (HasLease() ? is_own_size && context_.executor.GetTime() < write_deadline : IsExpiring()) {
    context_.executor.ScheduleAfter(kWritePollInterval, [self = shared_from_this(), size, write_deadline,
                                                         done = std::move(done)]() mutable {
      self->WaitForKernelSize(size, write_deadline, std::move(done));
    });
    return;
  }
  if (!HasLease()) return done();
  if (size > size_) {
    needs_refresh_ = true;
    is_shared_ |= !is_own_size;  // Another client has written but not yet announced it.
  }
  if (IsExact() && std::exchange(is_raise_unconfirmed_, false)) needs_probe_ |= !size_raises_->IsEmpty();
  const bool is_confirmed = !needs_probe_ && (!is_size_unconfirmed_ || IsTruncating());
  if (size <= size_ && is_confirmed && !is_acquiring_ && running_probe_count_ == 0) return done();
  step_waiters_.emplace_back(
      [this, size, write_deadline, generation = lease_generation_, done = std::move(done)]() mutable {
        if (HasLease() && generation == lease_generation_) return done();
        context_.executor.Post(
            [self = shared_from_this(), size, write_deadline, done = std::move(done)]() mutable {
              self->WaitForKernelSize(size, write_deadline, std::move(done));
            });
      });
  Advance();
}

bool KernelFile::IsExpiring() const {
  return !handles_.empty() && NeedsSize() &&
         (context_.running_expiry_count != 0 || (state_ == State::kExact && !leases_.IsValid()));
}

void KernelFile::PrepareReadReply(uint32_t thread_id, uint64_t offset, const Buffer& data, Task send_reply) {
  if (data.empty() || !FindMappableHandle()) return send_reply();
  size_accesses_->RecordRequest(thread_id);
  size_raises_->RecordRequest(thread_id);
  const uint64_t end = offset + data.size();
  if (IsExact() && end <= std::min(size_, last_exact_size_))
    return DropOlderPages(offset, data, std::move(send_reply));
  WaitForKernelSize(end, context_.executor.GetTime() + kExtendingWriteTimeout,
                    [self = shared_from_this(), offset, data, send_reply = std::move(send_reply)]() mutable {
                      self->DropOlderPages(offset, data, std::move(send_reply));
                    });
}

void KernelFile::PageRead::RecordDirectRead(uint64_t read_offset, std::string_view read_data) {
  const uint64_t begin = std::max(offset, read_offset);
  const uint64_t end = std::min(offset + length, read_offset + read_data.size());
  if (!data || begin >= end) return;
  returned_bytes.resize(length);
  for (uint64_t position = begin; position < end; ++position) {
    const char byte = read_data[position - read_offset];
    is_outdated |= std::exchange(returned_bytes[position - offset], byte).value_or(byte) != byte;
  }
  CompareReturnedBytes();
}

void KernelFile::PageRead::CompareReturnedBytes() {
  const std::string_view bytes = data ? data->view().substr(0, returned_bytes.size()) : "";
  for (size_t index = 0; index < bytes.size(); ++index)
    is_outdated |= returned_bytes[index].value_or(bytes[index]) != bytes[index];
}

// A write-back would omit a store that restores the byte of such a page.
void KernelFile::DropOlderPages(uint64_t offset, const Buffer& data, Task done) {
  if (!IsExact() || (!is_shared_ && write_ends_.empty())) return done();
  // An invalidation would wait for these, although they may belong to a job at its limit.
  for (const auto& read : page_reads_) read->RecordDirectRead(offset, data.view());
  const std::vector<ByteRange> runs = original_pages_.ListDifferingPages(offset, data.view());
  if (runs.empty()) return done();
  RunConcurrentLoop(
      runs.size(), /*concurrency=*/1,
      [this, runs](size_t index, Callback<void> dropped) {
        const ByteRange run = runs[index];
        SendInvalidation(run.begin, run.end - run.begin,
                         [this, run, version = original_pages_.version(),
                          dropped = std::move(dropped)](bool is_complete) mutable {
                           if (!is_complete)
                             return dropped(MakeError(ErrorCode::kCancelled, "the lease has ended"));
                           original_pages_.RecordDrop(run.begin, run.end - run.begin, version);
                           dropped({});
                         });
      },
      [self = shared_from_this(), done = std::move(done)](const Result<void>& dropped) mutable {
        dropped ? done() : self->WaitForKernelSize(0, TimePoint::min(), std::move(done));
      });
}

void KernelFile::RecordTruncation(uint64_t size) {
  context_.read_cache.Erase(file_);
  size_ = size;
  ++truncation_count_;
  RecordChange();
  for (const auto& read : page_reads_) read->is_outdated = true;
}

// A step cannot supply the size, because the kernel holds back the write-backs that its invalidation needs.
void KernelFile::EndTruncation(bool is_refreshed, uint64_t size, const CallOptions& options, Task done) {
  // The truncation holds the inode's lock, so the kernel has applied the replies to all earlier writes.
  replied_end_ = 0;
  may_raise_size_ = false;
  const bool is_overtaken = is_refreshed && state_ == State::kExact && !handles_.empty();
  RecordTruncation(is_overtaken ? size_ : size);
  if (!is_overtaken) return done();
  handles_.back()->file->Stat(options, [this, self = shared_from_this(), refresh_count = refresh_count_,
                                        done = std::move(done)](Result<FileAttributes> attributes) mutable {
    if (!attributes) {
      RecordFailedChange();
    } else if (refresh_count == refresh_count_) {
      RecordTruncation(attributes->size);
    }
    done();
  });
}

void KernelFile::RecordFailedChange(Task done) {
  context_.read_cache.Erase(file_);
  needs_refresh_ = is_shared_ = true;
  if (done) step_waiters_.push_back(std::move(done));
  Advance();
}

KernelFile::Write KernelFile::BeginAllocation(uint32_t thread_id, uint64_t end) const {
  return {.thread_id = thread_id,
          .end = end,
          .refresh_count = refresh_count_,
          .remote_change_count = remote_change_count_};
}

void KernelFile::EndAllocation(const Write& allocation, bool is_successful, Task done) {
  if (!is_successful) {
    RecordFailedChange();
    return done();
  }
  RecordChange();
  WaitForProbes(
      [this, allocation, done = std::move(done)]() mutable { RaiseSize(allocation, std::move(done)); });
}

void KernelFile::RaiseSize(const Write& write, Task send_reply) {
  // After an expiry the kernel keeps an old size until the agent has made it unbounded.
  const bool is_kernel_size_stale = !leases_.IsValid() && (write.end > size_ || IsKernelEnd(write.offset));
  Task reply = [this, self = shared_from_this(), write, is_kernel_size_stale,
                send_reply = std::move(send_reply)]() mutable {
    size_raises_->RecordReply(write.thread_id);
    // An append excludes other writes from when it takes its offset, so none can follow at these sizes.
    if (write.remote_change_count == remote_change_count_)
      replaced_sizes_.erase(replaced_sizes_.lower_bound(write.offset),
                            replaced_sizes_.lower_bound(write.end));
    if (is_kernel_size_stale) RetireSize(write.end);
    replied_end_ = std::max(replied_end_, write.end);
    send_reply();
  };
  // A size that was queried meanwhile may precede `write`, or follow a later truncation.
  if (write.remote_change_count != remote_change_count_) ++truncation_count_;
  if (HasLease() && write.refresh_count != refresh_count_ && write.end > size_) {
    ++truncation_count_;
    needs_refresh_ = true;
    overtaken_replies_.push_back(std::move(reply));
    return Advance();
  }
  written_end_ = std::max(written_end_, write.end);
  is_raise_unconfirmed_ |= write.end > size_;
  size_ = std::max(size_, write.end);
  reply();
}

std::function<bool()> KernelFile::WatchPages(uint64_t offset, size_t length) {
  if (!IsExact() || is_busy_ || !write_ends_.empty() || bypass_count_ != 0 ||
      original_pages_.FindOldestVersion(offset, length) <= unleased_page_version_) {
    return nullptr;
  }
  return [self = shared_from_this(), change_count = change_count_] {
    return self->IsExact() && self->change_count_ == change_count;
  };
}

void KernelFile::ReadPages(MountHandle& handle, uint32_t thread_id, uint64_t offset, size_t length,
                           const CallOptions& options, Callback<Buffer> done) {
  size_accesses_->RecordRequest(thread_id);
  size_raises_->RecordRequest(thread_id);
  use_time_ = context_.executor.GetTime();
  handle.has_read_pages = true;
  original_pages_.RecordDrop(offset, length, original_pages_.version());
  if (offset + length > page_end_) {
    page_end_ = offset + length;
    UpdateWatch();
  }
  const auto read = std::make_shared<PageRead>(
      PageRead{handle, thread_id, offset, length, options, std::move(done), ++page_read_count_});
  page_reads_.push_back(read);
  ContinuePageRead(read);
}

void KernelFile::ContinuePageReads() {
  const auto self = shared_from_this();
  for (const std::shared_ptr<PageRead>& read : std::vector(page_reads_.begin(), page_reads_.end()))
    ContinuePageRead(read);
  if (on_held_reads_fetched_ && std::ranges::none_of(page_reads_, [&](const auto& read) {
        return read->is_fetching && IsHeld(*read);
      })) {
    std::exchange(on_held_reads_fetched_, nullptr)();
  }
}

void KernelFile::ContinuePageRead(const std::shared_ptr<PageRead>& read) {
  if (!read->done || read->is_fetching) return;
  if (read->options.cancellation->IsCancelled())
    return FinishPageRead(read, MakeError(ErrorCode::kCancelled, "the page read was cancelled"));
  const bool is_held = IsHeld(*read);
  if (!is_held && !MayReadPages() && !is_handle_lost_) {
    read->data.reset();
    return Advance();
  }
  const bool is_leased = is_held || IsExact();
  if (!read->data || read->is_outdated || read->lease_generation != (is_leased ? lease_generation_ : 0) ||
      (is_leased && read->data->size() < read->length && read->limit < GetPageLimit())) {
    return FetchPages(read);
  }
  if (is_held) return;
  if (is_leased) return AnswerLeasedPageRead(read);
  // Only an exact size ends a splice before the zeros that follow a short read.
  if (read->data->size() < read->length && !is_handle_lost_) return FetchPages(read);
  if (!std::exchange(is_invalidation_scheduled_, true)) {
    context_.executor.ScheduleAfter(kUnleasedPageLifetime, [this, self = shared_from_this()] {
      is_invalidation_scheduled_ = false;
      InvalidatePages(nullptr);
    });
  }
  FinishPageRead(read, *read->data);
}

void KernelFile::FetchPages(const std::shared_ptr<PageRead>& read) {
  const bool is_leased = IsHeld(*read) || IsExact();
  read->lease_generation = is_leased ? lease_generation_ : 0;
  read->limit = is_leased ? GetPageLimit() : UINT64_MAX;
  read->is_outdated = false;
  read->returned_bytes.clear();
  read->data = Buffer();
  // A splice keeps the last page while it waits for the next one, so the size must not grow during that wait.
  if (read->offset >= read->limit) return ContinuePageRead(read);
  read->is_fetching = true;
  context_.read_cache.Read(*read->handle.file, read->offset,
                           std::min<uint64_t>(read->length, read->limit - read->offset), nullptr,
                           read->options, [this, self = shared_from_this(), read](Result<Buffer> data) {
                             read->is_fetching = false;
                             if (data) {
                               read->data = std::move(*data);
                               read->CompareReturnedBytes();
                               ContinuePageRead(read);
                             } else {
                               FinishPageRead(read, std::move(data));
                             }
                             if (on_held_reads_fetched_)
                               context_.executor.Post([self] { self->ContinuePageReads(); });
                           });
}

void KernelFile::AnswerLeasedPageRead(const std::shared_ptr<PageRead>& read) {
  const uint64_t end = std::clamp(GetPageLimit(), read->offset, read->offset + read->length);
  const size_t length = std::min<uint64_t>(end - read->offset, read->data->size());
  // The file has been truncated. The kernel may ignore the size that a short read implies, so that comes
  // first, unless an invalidation or a probe may wait for this read.
  if (read->offset + length < end) {
    needs_refresh_ = needs_probe_ = true;
    context_.executor.Post([self = shared_from_this()] { self->Advance(); });
    if (!IsInvalidating() && running_probe_count_ == 0) return read->data.reset();
  }
  if (length < read->length && is_size_unapplied_) {
    // A splice would return the zeros past `size_`. A mapping shows those anyway, and an error is a SIGBUS.
    const Result<bool> is_page_fault = IsInPageFault(read->thread_id);
    if (!is_page_fault.value_or(false) && TryProbeThroughReader(read)) return;
    needs_refresh_ = true;
    context_.executor.Post([self = shared_from_this()] { self->Advance(); });
    if (!is_page_fault && TryDelayPageRead(read)) return;
    if (!is_page_fault || !*is_page_fault)
      return FinishPageRead(
          read, MakeError(ErrorCode::kIoError, "the kernel does not have size {} of file {}", size_, file_));
  }
  // The writer may wait for this read, and then raises the kernel's size over the zeros that follow it.
  if (length < read->length && may_raise_size_) {
    const Result<bool> is_splice = IsInSpliceCall(read->thread_id);
    if (!is_splice && TryDelayPageRead(read)) return;
    if (is_splice && *is_splice)
      return FinishPageRead(
          read, MakeError(ErrorCode::kIoError, "a write may raise the kernel's size of file {} above {}",
                          file_, size_));
  }
  // A probe from before an expiry would zero these bytes after the reply. If it waits for this read, only an
  // error releases the page.
  if (lowest_probed_size_ >= read->offset && lowest_probed_size_ < read->offset + length &&
      lowest_probed_size_ % getpagesize() != 0) {
    if (TryDelayPageRead(read)) return;
    return FinishPageRead(read, MakeError(ErrorCode::kIoError, "a probe of file {} may apply the old size {}",
                                          file_, lowest_probed_size_));
  }
  FinishPageRead(read, read->data->Slice(0, length));
}

bool KernelFile::TryProbeThroughReader(const std::shared_ptr<PageRead>& read) {
  if (!has_probe_error_ || read->has_probe_ended || !TryDelayPageRead(read)) return false;
  if (std::exchange(read->has_requested_probe, true)) return true;
  reading_thread_id_ = read->thread_id;
  needs_probe_ = true;
  step_waiters_.emplace_back([read] { read->has_probe_ended = true; });
  context_.executor.Post([self = shared_from_this()] { self->Advance(); });
  return true;
}

bool KernelFile::TryDelayPageRead(const std::shared_ptr<PageRead>& read) {
  const TimePoint now = context_.executor.GetTime();
  if (!read->delay_start_time) read->delay_start_time = now;
  if (now - *read->delay_start_time >= kMaxReplyDelay / 3) return false;
  read->is_fetching = true;
  context_.executor.ScheduleAfter(kFirstProbeTimeout, [self = shared_from_this(), read] {
    read->is_fetching = false;
    self->ContinuePageReads();
  });
  return true;
}

void KernelFile::FinishPageRead(const std::shared_ptr<PageRead>& read, Result<Buffer> data) {
  page_reads_.remove(read);
  if (data) {
    has_pages_ = true;
    has_watched_pages_ = watched_page_end_.has_value();
    last_answered_read_number_ = std::max(last_answered_read_number_, read->number);
    if (data->size() < read->length) {
      last_short_read_number_ = std::max(last_short_read_number_, read->number);
      RecordSizeAccess(read->thread_id);
    }
    // Each new mapping starts with no pages, so only reads while such a handle is open can be written back.
    if (FindMappableHandle()) {
      original_pages_.RecordRead(read->offset, data->view(), read->length);
      context_.has_mapped_pages = true;
    }
    // The kernel can zero a page past one size, and then write it back up to a later size.
    for (auto& [size, is_read] : outgrown_sizes_) {
      if (size >= read->offset && size < read->offset + data->size())
        is_read |= original_pages_.RecordKernelEnd(size);
    }
  }
  std::exchange(read->done, nullptr)(std::move(data));
}

void KernelFile::EndHold() {
  ++hold_number_;
  held_offset_.reset();
  next_size_.reset();
  ContinuePageReads();
}

// Without KernelTraits::syncs_pages_for_direct_io, only a handle with generic I/O can have a shared mapping.
void KernelFile::WriteBackRange(const MountHandle& handle, uint64_t offset, uint64_t length, Task done) {
  if (context_.agent.traits().syncs_pages_for_direct_io || handle.uses_generic_io || !IsExact() ||
      !has_pages_ || !HasHandle([](const MountHandle& other) {
        return other.uses_generic_io && other.is_readable && other.is_writable;
      }))
    return done();
  SendInvalidation(offset, length, [done = std::move(done)](bool) mutable { done(); });
}

KernelFile::Write KernelFile::BeginWrite(uint32_t thread_id, uint64_t offset, uint64_t length) {
  size_accesses_->RecordRequest(thread_id);
  const uint64_t end = offset + length;
  if (offset < kUnboundedSize) write_ends_.insert(end);
  RecordChange();
  write_time_ = context_.executor.GetTime();
  const bool is_extending = IsExact() && end > size_;
  if (is_extending && (has_parallel_writers_ || CountWritableHandles() >= kMinCrowdSize))
    AllowParallelWrites();
  return {thread_id,
          offset,
          end,
          page_read_count_ - page_reads_.size(),
          refresh_count_,
          remote_change_count_,
          !is_copying_ && (!IsExact() || write_time_ - size_change_time_ < kRetryInterval),
          is_extending};
}

void KernelFile::ShortenWrite(Write& write, uint64_t length) {
  const uint64_t old_end = std::exchange(write.end, write.offset + length);
  if (write.offset >= kUnboundedSize) return;
  write_ends_.erase(write_ends_.find(old_end));
  write_ends_.insert(write.end);
}

bool KernelFile::IsKernelEnd(uint64_t offset) const {
  return (state_ == State::kExact && offset == size_) || replaced_sizes_.contains(offset);
}

void KernelFile::ForgetReplacedSizes() {
  const bool has_kernel_size = IsUnbounded() ? leases_.IsValid() : IsExact() && !is_size_unconfirmed_;
  if (has_kernel_size && running_probe_count_ == 0) replaced_sizes_.clear();
}

bool KernelFile::MayBeKernelSize(uint64_t size) const {
  if (size < kUnboundedSize) return state_ == State::kUnchecked || IsKernelEnd(size);
  // Each append raises the unbounded size.
  return size - kUnboundedSize < kUnboundedSize / 2 &&
         (!IsExact() || is_size_unapplied_ ||
          context_.executor.GetTime() - size_change_time_ < kMaxReplyDelay);
}

// Another client can open the file and append while this write is in flight, even if none has it open now.
bool KernelFile::MayBeAppend(uint64_t offset) const {
  if (!leases_.IsValid() || IsKernelEnd(offset)) return true;
  if (!IsUnbounded()) return is_shared_ || !IsExact();
  return offset <= last_exact_size_ && context_.executor.GetTime() - size_change_time_ < kMaxReplyDelay;
}

void KernelFile::EndWrite(const Write& write, std::optional<uint64_t> offset, Task done) {
  write_time_ = context_.executor.GetTime();
  if (write.fills_pages) {
    done = [self = shared_from_this(), write, done = std::move(done)]() mutable {
      self->DropFilledPages(write, std::move(done));
    };
  }
  if (write.is_extending && !has_parallel_writers_ && HasBlockedWriter(write.thread_id))
    AllowParallelWrites();
  if (!offset) {
    if (write.offset < kUnboundedSize) write_ends_.erase(write_ends_.find(write.end));
    RecordFailedChange();
    return done();
  }
  if (write.offset >= kUnboundedSize) {
    // The kernel raises its size by such an append even if that has become exact meanwhile.
    Task finish = [self = shared_from_this(), write, done = std::move(done)]() mutable {
      self->RecordSizeAccess(write.thread_id);
      if (self->state_ == State::kExact) {
        self->MakeUnbounded();
        self->ReleaseLease();
        self->InvalidatePages(nullptr);
      }
      done();
      self->Advance();
    };
    if (state_ != State::kExact) return finish();
    return InvalidatePages(
        [this, finish = std::move(finish)]() mutable { WaitForSizeAccesses(std::move(finish)); });
  }
  for (const auto& read : page_reads_) read->is_outdated |= is_acquiring_;
  Task reply = [this, self = shared_from_this(), write, done = std::move(done)]() mutable {
    // The kernel does not raise its size for an asynchronous write that began below the unbounded one.
    if (state_ != State::kExact || !write.may_miss_size || write.end != size_) return done();
    ApplySize([this, self, done = std::move(done)](bool is_applied) mutable {
      if (is_applied) return done();
      needs_probe_ = true;
      RecordFailedChange(std::move(done));
    });
  };
  Task finish = [this, self = shared_from_this(), write, offset, reply = std::move(reply)]() mutable {
    write_ends_.erase(write_ends_.find(write.end));
    if (*offset == write.offset || !HasLease()) return RaiseSize(write, std::move(reply));
    needs_refresh_ = true;
    step_waiters_.emplace_back([this, write, reply = std::move(reply)]() mutable {
      if (write.end <= size_) return RaiseSize(write, std::move(reply));
      WaitForProbes(
          [this, write, reply = std::move(reply)]() mutable { RaiseSize(write, std::move(reply)); });
    });
    Advance();
  };
  if (state_ != State::kExact || write.fills_pages ||
      (context_.agent.traits().syncs_pages_for_direct_io && write.page_read_count == page_read_count_ &&
       running_probe_count_ == 0))
    return finish();
  DropWrittenPages(write, std::move(finish));
}

// No lease covers these pages, and those of an append may have the wrong offset.
void KernelFile::DropFilledPages(const Write& write, Task send_reply) {
  const uint64_t last_page_offset = write.end - write.end % getpagesize();
  auto finish = [self = shared_from_this(), last_page_offset, end = write.end,
                 send_reply = std::move(send_reply)](bool) mutable {
    send_reply();
    if (end != last_page_offset) self->SendInvalidation(last_page_offset, 1, [](bool) {});
  };
  if (write.offset >= last_page_offset) return finish(true);
  SendInvalidation(write.offset, last_page_offset - write.offset, std::move(finish));
}

// A page that was read during the write may lack it, as does one that ends at the old size.
void KernelFile::DropWrittenPages(const Write& write, Task done) {
  WaitForProbes([this, write, done = std::move(done)]() mutable {
    if (!IsExact() || !MayHavePages()) return done();
    SendInvalidation(write.offset, write.end - write.offset,
                     [this, write, read_number = page_read_count_, done = std::move(done)](bool) mutable {
                       const bool must_repeat = write.end > size_ && (last_short_read_number_ > read_number ||
                                                                      running_probe_count_ != 0);
                       must_repeat ? DropWrittenPages(write, std::move(done)) : done();
                     });
  });
}

bool KernelFile::TryBeginCopy(size_t unaffected_count) {
  if (is_busy_ || handles_.size() != unaffected_count || has_pages_ || !page_reads_.empty() ||
      running_probe_count_ != 0 || (HasLease() && is_shared_))
    return false;
  is_busy_ = is_copying_ = true;
  return true;
}

void KernelFile::EndCopy(uint32_t thread_id) {
  RecordSizeAccess(thread_id);
  context_.executor.Post([this, self = shared_from_this()] {
    WaitForSizeAccesses([this] {
      is_copying_ = false;
      FinishStep();
    });
  });
}

std::vector<WriteExtent> KernelFile::BeginWriteBack(uint64_t offset, std::string_view data) {
  // Pinned pages are dirty, so a write-back also precedes the invalidation that an mmap makes by itself.
  context_.mapped_invalidation_time = context_.executor.GetTime();
  const uint64_t end = offset + data.size();
  write_backs_.push_back({context_.mapped_invalidation_time, offset, end, original_pages_.version()});
  if (write_backs_.size() > kMaxWriteBackRecordCount) {
    write_backs_.pop_front();
    write_backs_.front() = {write_backs_.front().time, 0, UINT64_MAX};
  }
  if (original_pages_.RecordKernelEnd(end)) SendInvalidation(end, 1, [](bool) {});
  return original_pages_.FindChanges(offset, data);
}

std::vector<ByteRange> KernelFile::ListWriteBacksSince(TimePoint time, ByteRange range) const {
  std::vector<ByteRange> parts;
  for (const WriteBackRecord& record : write_backs_) {
    const ByteRange part{std::max(range.begin, record.offset), std::min(range.end, record.end)};
    if (record.time >= time && part.begin < part.end) parts.push_back(part);
  }
  return parts;
}

bool KernelFile::MayHaveDroppedPages(TimePoint time, ByteRange range) const {
  return std::ranges::any_of(write_backs_, [&](const WriteBackRecord& record) {
    const ByteRange part{std::max(range.begin, record.offset), std::min(range.end, record.end)};
    return record.time >= time && part.begin < part.end &&
           !original_pages_.HasPagesOfVersion(part.begin, part.end - part.begin, record.page_version);
  });
}

void KernelFile::WaitForInvalidation(std::weak_ptr<Task> done) {
  std::erase_if(invalidation_waiters_, [](const auto& waiter) { return waiter.expired(); });
  invalidation_waiters_.push_back(std::move(done));
  if (IsInvalidating()) RunInvalidationWaiters();
}

void KernelFile::RunInvalidationWaiters() {
  for (const std::weak_ptr<Task>& waiter : std::exchange(invalidation_waiters_, {})) {
    if (const std::shared_ptr<Task> done = waiter.lock(); done && *done) std::exchange(*done, nullptr)();
  }
}

void KernelFile::InvalidatePages(Task done) {
  if (!MayHavePages() || handles_.empty()) return done ? done() : void();
  SendInvalidation(0, 0,
                   [this, page_read_count = page_read_count_, version = original_pages_.version(),
                    done = std::move(done)](bool is_complete) mutable {
                     if (is_complete) {
                       original_pages_.Forget(version);
                       has_pages_ = last_answered_read_number_ > page_read_count;
                     }
                     if (done) done();
                   });
}

std::shared_ptr<MountHandle> KernelFile::FindMappableHandle() const {
  const auto handle = std::ranges::find_if(
      handles_, [](const auto& other) { return other->is_readable && other->is_writable; });
  return handle == handles_.end() ? nullptr : *handle;
}

void KernelFile::BypassPages(uint64_t offset, uint64_t length, absl::AnyInvocable<void(Callback<void>)> write,
                             Callback<void> done) {
  ++bypass_count_;
  RecordChange();
  Callback<void> finish = [this, self = shared_from_this(), offset, length,
                           done = std::move(done)](Result<void> written) mutable {
    for (const auto& read : page_reads_) read->is_outdated = true;
    SendInvalidation(offset, length, [this, written, done = std::move(done)](bool) mutable {
      --bypass_count_;
      done(written);
    });
  };
  SendInvalidation(offset, length, [write = std::move(write), finish = std::move(finish)](bool) mutable {
    write(std::move(finish));
  });
}

void KernelFile::SendInvalidation(uint64_t offset, uint64_t length, absl::AnyInvocable<void(bool)> done) {
  const auto pending = *invalidations_.insert(std::make_shared<decltype(done)>(std::move(done))).first;
  RunInvalidationWaiters();
  if (HasWaitingPageRead())
    context_.executor.Post([self = shared_from_this()] { self->ContinuePageReads(); });
  const bool may_be_mapped = FindMappableHandle() != nullptr;
  if (may_be_mapped) ++context_.mapped_invalidation_count;
  context_.agent.Send({AgentCommand::Kind::kInvalidate, file_.value, offset, length},
                      [this, self = shared_from_this(), pending, may_be_mapped](int64_t) {
                        if (may_be_mapped) {
                          --context_.mapped_invalidation_count;
                          context_.mapped_invalidation_time = context_.executor.GetTime();
                        }
                        invalidations_.erase(pending);
                        if (*pending) std::exchange(*pending, nullptr)(true);
                      });
}

}  // namespace fairfs
