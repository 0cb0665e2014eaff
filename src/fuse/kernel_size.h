// The kernel's size of one open file: what it should be, what it may be, and the calls that change it.
//
// A notification raises the size, and the reply to a probe lowers it. Either can then wait for a page whose
// read is unanswered, so further probes confirm the size.
#pragma once

#include <functional>
#include <map>

#include "common/lifetime.h"
#include "fuse/kernel_control.h"

namespace fairfs {

enum class SizeState : uint8_t {
  kUnchecked,  // Replies carry the real size, but nothing keeps it current. Appending needs no more.
  kExact,
  kUnbounded,
};

class KernelSize {
 public:
  class Observer {
   public:
    // Whether each page read that a probe could wait for can be answered once the size is confirmed.
    virtual bool MayLowerSize() const = 0;
    // Whether there is such a read.
    virtual bool HasLastReads() const = 0;
    // Whether a truncation or a fallocate may be running, in which the kernel ignores the sizes in replies.
    virtual bool AreRepliesIgnored() const = 0;
    // Returns some threads that probably have a descriptor of the file.
    virtual std::vector<uint32_t> ListDescriptorThreads() const = 0;
    virtual void HandleSizeProgress() = 0;

   protected:
    ~Observer() = default;
  };

  KernelSize(KernelFileContext& context, Observer& observer, FileId file, SizeState state, uint64_t size);

  SizeState state() const { return state_; }
  // The file's size, as far as the mount knows.
  uint64_t size() const { return size_; }
  // Whether the kernel's size is known to be at least `end`, and known to be `size`.
  bool Reaches(uint64_t end) const { return min_size_ >= end; }
  bool IsApplied() const { return state_ == SizeState::kExact && min_size_ == size_ && max_size_ == size_; }
  bool MayBeTooLarge() const { return state_ == SizeState::kExact && max_size_ > size_; }
  // Whether the last attempt to lower the size has failed, as it does if no path leads to the mount.
  bool HasFailed() const { return has_failed_ && MayBeTooLarge(); }
  bool HasRunningProbe() const { return running_probe_count_ != 0; }
  // Whether a probe may yet apply `size`, or clear the bytes past the size that it has applied.
  bool IsClearingBytes() const {
    return change_ == Change::kLowering || lowest_probed_size_ != kUnboundedSize;
  }
  // Whether a probe that has applied an earlier, smaller size may yet clear bytes below `end`.
  bool MayClearBytes(uint64_t end) const { return lowest_probed_size_ < std::min(end, size_); }
  // Whether the kernel may yet raise its size to the end of a write that a truncation has overtaken.
  bool MayRaiseLater() const { return written_end_ > size_ && !raising_writers_->IsEmpty(); }

  // `is_applied` says that the kernel has `size` already.
  void SetExact(uint64_t size, bool is_applied = false);
  void SetUnchecked() { state_ = SizeState::kUnchecked; }
  void SetUnbounded(bool is_applied_by_agent = false);
  // After the last close, the kernel's size belongs to the object of the next open.
  void DiscardRunningCalls() { ++version_; }
  // Whether Apply would start a change now.
  bool CanApply() const { return !Reaches(size_) || observer_.MayLowerSize(); }
  // Runs `done` once the kernel's size is not too small, and an attempt has ended to make it not too large.
  void Apply(Task done);

  // The thread has applied all earlier replies.
  void RecordRequest(uint32_t thread_id);
  // The thread sets or reads the kernel's size after its reply, so that must not change meanwhile.
  void RecordAccess(uint32_t thread_id) { accesses_->RecordReply(thread_id); }
  void WaitForAccesses(Task done) { accesses_->WaitUntilApplied(std::move(done)); }
  // Precedes a reply after which the kernel raises its size to `end`. With `is_current`, the file has at
  // least that size.
  void RecordWriteReply(uint32_t thread_id, uint64_t end, bool is_current);
  // The reply to this truncation sets the kernel's size.
  void RecordTruncation(uint64_t size);
  // A read has been answered, so a thread that waited for its pages continues.
  void RecordUnlockedPages();
  // Precedes a lookup or getattr reply with `size`, which the kernel discards unless it does no harm.
  void PrepareAttributeReply(uint32_t thread_id, uint64_t size);

  // The kernel sends an append with its size as the offset, and the request can arrive after that size has
  // changed. This returns whether `offset` is its exact size, or was just now.
  bool IsEnd(uint64_t offset) const;
  // Whether the kernel can have put `size` in a request by itself.
  bool MayBeSize(uint64_t size) const;
  // Whether `offset` can be an exact size from just before the unbounded one.
  bool MayBeLastExactSize(uint64_t offset) const;
  void RetireSize(uint64_t size);
  void ForgetRetiredSizes(ByteRange sizes);

 private:
  enum class Change : uint8_t { kNone, kWaiting, kRaising, kLowering };

  struct Waiter {
    uint64_t size = 0;
    Task done;
  };

  // Runs the waiters that are satisfied, and starts the change that the others need.
  void Advance();
  void StartChange();
  void EndChange();
  void SendRaise();
  void SendProbe();
  void ScheduleProbe();
  void HandleProbeResult(int64_t kernel_size, uint64_t version);
  bool NeedsLowering() const;
  void CreditAppliedWrites();
  void RecordPossibleSize(uint64_t size);

  KernelFileContext& context_;
  Observer& observer_;
  const FileId file_;
  SizeState state_;
  uint64_t size_;
  // Bounds of the kernel's size. They apply in SizeState::kExact.
  uint64_t min_size_ = kUnboundedSize;
  uint64_t max_size_ = kUnboundedSize;
  uint64_t version_ = 0;  // Increases with each event that can outdate the result of a running call.
  bool has_truncation_reply_ = false;  // It makes the kernel's size `size_`.
  // Linux 7.3 waits for the last page before it applies the larger size of a truncation's reply.
  std::optional<uint64_t> late_size_;
  bool may_apply_late_size_ = false;  // Over a newer size.
  bool has_failed_ = false;
  uint64_t max_reply_size_ = 0;
  bool has_lowering_reply_ = false;  // One from SizeState::kUnchecked was below `max_reply_size_`.

  Change change_ = Change::kNone;
  uint64_t change_number_ = 0;
  uint32_t probe_count_ = 0;  // Of this change.
  uint32_t running_probe_count_ = 0;
  uint64_t lowest_probed_size_ = kUnboundedSize;  // That a running probe may have applied.
  std::vector<Waiter> waiters_;

  const std::shared_ptr<ReplyTracker> accesses_;
  // The threads that may yet raise the kernel's size, to at most `written_end_`.
  const std::shared_ptr<ReplyTracker> raising_writers_;
  uint64_t written_end_ = 0;
  uint64_t current_written_end_ = 0;  // The part that no truncation has removed.

  TimePoint state_change_time_;  // Between an exact and an unbounded size.
  uint64_t last_exact_size_ = 0;
  std::map<uint64_t, TimePoint> retired_sizes_;  // The value is the time of the last replacement.
  Lifetime lifetime_;
};

}  // namespace fairfs
