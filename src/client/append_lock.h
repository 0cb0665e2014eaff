// One operation's use of a file's append lock. docs/caching.md describes the protocol.
#pragma once

#include "client/shared_file.h"

namespace fairfs {

// The operations of one client take turns locally, so they can share one lock owner. The lock is renewed
// while its operation makes progress. Otherwise the leader may give it to another client, without a notice.
class AppendLock : public std::enable_shared_from_this<AppendLock> {
 public:
  // `on_idle` runs when Release has finished.
  AppendLock(HandleAccess access, Task on_idle)
      : access_(std::move(access)), context_(access_.file->context), on_idle_(std::move(on_idle)) {}

  // May be repeated, which discards the reservation. See SetLockRequest for `write_offset`. A failure has no
  // effect on the file, but Release is still required.
  void Acquire(const Deadline& deadline, Callback<void> done,
               std::optional<uint64_t> write_offset = std::nullopt);
  // Returns whether the lock has been held from its grant until this call. May run `done` at once.
  void Verify(const Deadline& deadline, Callback<bool> done);
  // No other client gets the lock before this time.
  TimePoint lease_end_time() const { return lease_end_time_; }
  // Sends a ReserveAppendRequest.
  void Reserve(uint64_t generation, uint64_t end, const Deadline& deadline, Callback<AppendReservation> done,
               std::optional<uint64_t> begin = std::nullopt);
  // Continues the renewals for another progress timeout.
  void RecordProgress() { progress_time_ = context_.executor.GetTime(); }
  // Ends the use of this object, after the operation's last write has ended. Continues in the background.
  void Release();

 private:
  void RequestLock(const Deadline& deadline, std::optional<uint64_t> write_offset, Callback<void> done);
  void ScheduleRenewal();
  void CancelRenewal();
  void EndTurn();
  void StartNextTurn();

  const HandleAccess access_;
  ClientContext& context_;
  Task on_idle_;
  bool has_turn_ = false;
  bool is_released_ = false;
  uint64_t queued_call_count_ = 0;  // Of Acquire.
  TimePoint lease_end_time_;
  TimePoint progress_time_;
  // Doubles whenever it has passed, so that a job with a low limit still makes progress.
  Duration progress_timeout_ = 5s;
  std::optional<TimerId> renewal_timer_;
};

}  // namespace fairfs
