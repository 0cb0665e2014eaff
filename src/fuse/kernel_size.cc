#include "fuse/kernel_size.h"

#include <spdlog/spdlog.h>

namespace fairfs {
namespace {

// A call that has not returned after this time, which doubles with each such call, may be waiting for a page.
constexpr Duration kFirstProbeDelay = 500us;
constexpr Duration kRetryDelay = 1ms;
constexpr uint32_t kMaxProbeDelayExponent = 12;
constexpr uint32_t kMaxBlockingProbeCount = 20;
constexpr uint32_t kMaxProbeCount = 1000;
constexpr uint32_t kMaxFailedRaiseProbeCount = 10;

}  // namespace

KernelSize::KernelSize(KernelFileContext& context, Observer& observer, FileId file, SizeState state,
                       uint64_t size)
    : context_(context),
      observer_(observer),
      file_(file),
      state_(state),
      size_(size),
      accesses_(context.GetSizeAccesses(file)),
      raising_writers_(std::make_shared<ReplyTracker>(context.executor, /*written_inode=*/file.value)) {}

void KernelSize::SetExact(uint64_t size, bool is_applied) {
  CreditAppliedWrites();
  if (const SizeState old_state = std::exchange(state_, SizeState::kExact); old_state != SizeState::kExact) {
    state_change_time_ = context_.executor.GetTime();
    min_size_ = max_size_ = is_applied ? size : kUnboundedSize;
    // An unchecked size may be too small as well as too large.
    if (!is_applied && old_state == SizeState::kUnchecked) min_size_ = 0;
    // A raise that changes nothing would not make the kernel discard that reply.
    if (std::exchange(has_lowering_reply_, false)) context_.kernel.DiscardAttributeReplies(file_);
    has_failed_ = has_truncation_reply_ = false;
    current_written_end_ = 0;
    ++version_;
  } else if (size != size_) {
    RetireSize(size_);
    has_truncation_reply_ = false;
    may_apply_late_size_ |= late_size_ && observer_.HasLastReads();
    if (!may_apply_late_size_) late_size_.reset();
  }
  size_ = size;
  max_size_ = std::max(max_size_, size);
  current_written_end_ = std::min(current_written_end_, size);
}

void KernelSize::SetUnbounded(bool is_applied_by_agent) {
  if (state_ == SizeState::kExact) RetireSize(size_);
  if (std::exchange(state_, SizeState::kUnbounded) != SizeState::kUnbounded) {
    state_change_time_ = context_.executor.GetTime();
    last_exact_size_ = size_;
  }
  ++version_;
  if (!is_applied_by_agent) context_.kernel.SetUnboundedSize(file_);
  context_.executor.Post(lifetime_.Guard([this] { EndChange(); }));
}

void KernelSize::Apply(Task done) {
  has_failed_ = false;
  waiters_.push_back({size_, std::move(done)});
  Advance();
}

void KernelSize::CreditAppliedWrites() {
  if (!raising_writers_->IsEmpty()) return;
  min_size_ = std::max(min_size_, std::exchange(current_written_end_, 0));
  written_end_ = 0;
}

bool KernelSize::NeedsLowering() const { return MayBeTooLarge() && !has_failed_ && observer_.MayLowerSize(); }

// A waiter may own this object, so it is posted.
void KernelSize::Advance() {
  CreditAppliedWrites();
  const bool is_lowering = change_ == Change::kLowering || NeedsLowering();
  std::erase_if(waiters_, [&](Waiter& waiter) {
    if (state_ == SizeState::kExact && (is_lowering || !Reaches(std::min(waiter.size, size_)))) return false;
    context_.executor.Post(std::move(waiter.done));
    return true;
  });
  if (waiters_.empty() || change_ != Change::kNone) return;
  change_ = Change::kWaiting;
  Task start = lifetime_.Guard([this, number = change_number_] {
    accesses_->WaitUntilApplied(lifetime_.Guard([this, number] {
      if (number == change_number_) StartChange();
    }));
  });
  MayBeTooLarge() ? raising_writers_->WaitUntilApplied(std::move(start)) : start();
}

void KernelSize::StartChange() {
  if (state_ != SizeState::kExact) return EndChange();
  // The kernel holds the inode's lock from a truncation's request until it has applied the reply.
  if (has_truncation_reply_ && !context_.read_cache.IsTruncating(file_)) {
    has_truncation_reply_ = false;
    min_size_ = max_size_ = size_;
  }
  probe_count_ = 0;
  if (!Reaches(size_)) return SendRaise();
  if (!NeedsLowering()) return EndChange();
  change_ = Change::kLowering;
  SendProbe();
}

void KernelSize::EndChange() {
  change_ = Change::kNone;
  ++change_number_;
  Advance();
  observer_.HandleSizeProgress();
}

void KernelSize::SendRaise() {
  change_ = Change::kRaising;
  ScheduleProbe();
  context_.kernel.RaiseSize(
      file_, size_, lifetime_.Guard([this, size = size_, version = version_, number = change_number_] {
        if (version == version_) min_size_ = std::max(min_size_, size);
        RecordPossibleSize(size);  // The call may have started only after a truncation.
        number == change_number_ ? EndChange() : observer_.HandleSizeProgress();
      }));
}

void KernelSize::ScheduleProbe() {
  const uint32_t exponent =
      std::min(change_ == Change::kRaising ? probe_count_ : running_probe_count_ - 1, kMaxProbeDelayExponent);
  context_.executor.ScheduleAfter(kFirstProbeDelay * (1 << exponent),
                                  lifetime_.Guard([this, number = change_number_, count = probe_count_] {
                                    if (number == change_number_ && count == probe_count_) SendProbe();
                                  }));
}

void KernelSize::SendProbe() {
  ++probe_count_;
  ++running_probe_count_;
  ScheduleProbe();
  context_.kernel.ProbeSize(
      file_, observer_.ListDescriptorThreads(),
      lifetime_.Guard([this, version = version_, number = change_number_](int64_t kernel_size) {
        if (--running_probe_count_ == 0) lowest_probed_size_ = kUnboundedSize;
        number == change_number_ ? HandleProbeResult(kernel_size, version) : observer_.HandleSizeProgress();
      }));
}

void KernelSize::HandleProbeResult(int64_t kernel_size, uint64_t version) {
  if (state_ != SizeState::kExact || version != version_) return EndChange();
  const auto size = static_cast<uint64_t>(kernel_size);
  if (change_ == Change::kRaising) {
    // Without a path to the mount, a notification that waits for the last page can never be confirmed.
    if (kernel_size < 0 && probe_count_ < kMaxFailedRaiseProbeCount) return;
    const uint64_t old_min_size = std::exchange(min_size_, std::max(min_size_, std::min(size, size_)));
    if (min_size_ != old_min_size || Reaches(size_)) EndChange();
    return;
  }
  if (size <= size_) {
    min_size_ = size;
    max_size_ = size_;
    // That writer waits for a page, so its read is answered first.
    if (MayRaiseLater()) {
      context_.executor.ScheduleAfter(kRetryDelay, lifetime_.Guard([this, end = written_end_] {
        RecordPossibleSize(end);
        observer_.HandleSizeProgress();
      }));
    }
  } else if (observer_.AreRepliesIgnored()) {
    // Their end starts the next attempt.
  } else if (kernel_size >= 0 && probe_count_ >= kMaxBlockingProbeCount && observer_.HasLastReads()) {
    // An answered truncation can wait for one of those reads, while the kernel still ignores replies.
    has_failed_ = true;
    context_.executor.ScheduleAfter(kRetryDelay, lifetime_.Guard([this] {
      has_failed_ = false;
      observer_.HandleSizeProgress();
    }));
  } else if (kernel_size >= 0 && probe_count_ < kMaxProbeCount) {
    return SendProbe();
  } else {
    spdlog::warn("the kernel's size of inode {} is {} in place of {}", file_, kernel_size, size_);
    has_failed_ = true;
    // The size may have been unknown. This one gives no false end of file.
    if (min_size_ == kUnboundedSize) context_.kernel.SetUnboundedSize(file_);
  }
  EndChange();
}

void KernelSize::RecordRequest(uint32_t thread_id) {
  accesses_->RecordRequest(thread_id);
  raising_writers_->RecordRequest(thread_id);
  CreditAppliedWrites();
}

void KernelSize::RecordPossibleSize(uint64_t size) {
  max_size_ = std::max(max_size_, size);
  if (size <= size_) return;
  has_truncation_reply_ = false;
  ++version_;
}

void KernelSize::RecordWriteReply(uint32_t thread_id, uint64_t end, bool is_current) {
  if (is_current) size_ = std::max(size_, end);
  max_reply_size_ = std::max(max_reply_size_, end);
  if (end <= std::min(min_size_, size_) && state_ == SizeState::kExact) return;
  RecordPossibleSize(end);
  if (state_ == SizeState::kUnbounded) return;
  written_end_ = std::max(written_end_, end);
  current_written_end_ = std::max(current_written_end_, std::min(end, size_));
  raising_writers_->RecordReply(thread_id);
}

void KernelSize::RecordTruncation(uint64_t size) {
  // The truncation holds the inode's lock, so the kernel has applied the replies to all earlier writes.
  written_end_ = current_written_end_ = 0;
  late_size_ = size;
  may_apply_late_size_ = false;
  size_ = size;
  min_size_ = std::min(min_size_, size);
  max_size_ = std::max(max_size_, size);
  has_truncation_reply_ = state_ == SizeState::kExact;
  ++version_;
}

void KernelSize::RecordUnlockedPages() {
  if (!may_apply_late_size_ || !late_size_) return;
  may_apply_late_size_ = observer_.HasLastReads();
  context_.executor.ScheduleAfter(kRetryDelay, lifetime_.Guard([this, size = *late_size_] {
    min_size_ = std::min(min_size_, size);
    RecordPossibleSize(size);
    ++version_;
    Apply([] {});
  }));
}

void KernelSize::PrepareAttributeReply(uint32_t thread_id, uint64_t size) {
  if (state_ == SizeState::kUnchecked) {
    max_reply_size_ = std::max({max_reply_size_, size_, size});
    has_lowering_reply_ |= size < max_reply_size_;
    return;
  }
  if (state_ == SizeState::kExact && size == size_ && change_ == Change::kLowering) {
    RecordAccess(thread_id);  // Its reply may do the work of the probe.
    lowest_probed_size_ = std::min(lowest_probed_size_, size_);
    return;
  }
  const bool is_harmless = state_ == SizeState::kUnbounded
                               ? size == kUnboundedSize
                               : size == size_ && max_size_ == size_ && change_ != Change::kRaising;
  if (!is_harmless) context_.kernel.DiscardAttributeReplies(file_);
}

bool KernelSize::IsEnd(uint64_t offset) const {
  const bool is_present_size = offset == size_ || (max_size_ < kUnboundedSize && offset == max_size_);
  return (state_ == SizeState::kExact && is_present_size) || retired_sizes_.contains(offset);
}

bool KernelSize::MayBeSize(uint64_t size) const {
  if (size < kUnboundedSize) return state_ == SizeState::kUnchecked || IsEnd(size);
  // Each append raises the unbounded size.
  return size - kUnboundedSize < kUnboundedSize / 2 &&
         (state_ != SizeState::kExact || max_size_ >= kUnboundedSize ||
          context_.executor.GetTime() - state_change_time_ < kMaxReplyDelay);
}

bool KernelSize::MayBeLastExactSize(uint64_t offset) const {
  return offset <= last_exact_size_ && context_.executor.GetTime() - state_change_time_ < kMaxReplyDelay;
}

void KernelSize::RetireSize(uint64_t size) {
  const TimePoint time = retired_sizes_[size] = context_.executor.GetTime();
  context_.executor.ScheduleAfter(kMaxReplyDelay, lifetime_.Guard([this, size, time] {
    const auto entry = retired_sizes_.find(size);
    if (entry != retired_sizes_.end() && entry->second == time) retired_sizes_.erase(entry);
  }));
}

void KernelSize::ForgetRetiredSizes(ByteRange sizes) {
  retired_sizes_.erase(retired_sizes_.lower_bound(sizes.begin), retired_sizes_.lower_bound(sizes.end));
}

}  // namespace fairfs
