#include "client/write_lease.h"

#include "client/handle_state.h"

namespace fairfs {
namespace {

constexpr Duration kOutageCheckInterval = 10ms;
constexpr Duration kUsualAnnouncementTime = 100ms;

}  // namespace

void WriteLease::AddHandle(std::shared_ptr<HandleState> handle, const LeaseTicket& ticket,
                           const LeaseGrant& grant) {
  handles_.push_back(std::move(handle));
  context_.leases.AddUser();
  RecordGrant(ticket, grant);
  // The open has missed the start of this epoch, so the leader may not know the handle.
  if (const LeaseEpoch epoch = context_.leases.CreateTicket().epoch; epoch != 0 && epoch != ticket.epoch)
    Reclaim();
}

void WriteLease::RemoveHandle(const HandleState& handle) {
  std::erase_if(handles_, [&](const auto& other) { return other.get() == &handle; });
  context_.leases.RemoveUser();
  if (!handles_.empty()) return;
  Revoke();
  access_lease_->Revoke();
  if (grant_epoch_ == context_.leases.CreateTicket().epoch)
    context_.leases.Release({file_, LeaseKind::kWrite, std::exchange(grant_number_, 0)});
}

bool WriteLease::HasHandle(absl::FunctionRef<bool(const HandleState&)> predicate) const {
  return std::ranges::any_of(handles_, [&](const auto& handle) { return predicate(*handle); });
}

void WriteLease::RecordGrant(const LeaseTicket& ticket, const LeaseGrant& grant) {
  if (grant.number == 0) return;
  grant_number_ = std::exchange(grant_epoch_, ticket.epoch) == ticket.epoch
                      ? std::max(grant_number_, grant.number)
                      : grant.number;
  if (!handles_.empty()) access_lease_->RecordGrant(ticket, grant);
  if (grant.has_write && !handles_.empty() &&
      context_.leases.IsGrantCurrent(ticket, file_, NoticeKind::kRevokeWrite, grant.number)) {
    generation_ = ticket.write_generation;
  }
}

void WriteLease::Reclaim() {
  if (handles_.empty()) return;
  needs_reclaim_ = true;
  ++ended_count_;
  Announce();
}

uint64_t WriteLease::BeginWrite() { return writes_.Allocate(); }

void WriteLease::EndWrite(uint64_t sequence) {
  if (!IsHeld()) {
    ++ended_count_;
    Announce();
  }
  ReleaseSequence(sequence);
}

void WriteLease::ReleaseSequence(uint64_t sequence) {
  writes_.Complete(sequence);
  while (!write_waiters_.empty() && write_waiters_.front().first <= writes_.completed_below()) {
    Task done = std::move(write_waiters_.front().second);
    write_waiters_.pop_front();
    done();
  }
}

void WriteLease::WaitForWrites(Task done) {
  if (!HasWritesInFlight()) return done();
  write_waiters_.emplace_back(writes_.next_sequence(), std::move(done));
}

void WriteLease::WaitForAnnouncement(const Deadline& deadline, Callback<void> done) {
  if (IsAnnounced()) return done({});
  announcement_waiters_.emplace_back(
      ended_count_, context_.deadlines.Guard(deadline, true, "waiting for other clients to drop their caches",
                                             std::move(done)));
  Announce();
  RunAnnouncementWaiters();
}

void WriteLease::Announce(size_t refusal_count) {
  if (IsAnnounced() || handles_.empty() || std::exchange(is_announcing_, true)) return;
  needs_reclaim_ = false;
  announcement_time_ = context_.executor.GetTime();
  const LeaseTicket ticket = context_.leases.CreateTicket();
  const std::shared_ptr<HandleState> handle = handles_[handles_.size() - 1 - refusal_count];
  AcquireLeaseRequest request{.file = file_, .epoch = ticket.epoch, .kind = LeaseKind::kWrite};
  // A new leader takes any further handles for those of an unknown writer, which costs only time.
  for (size_t index = 0; index < std::min(handles_.size(), kMaxAnnouncedHandleCount); ++index)
    request.writable_handles.push_back(handles_[index]->id());
  handle->CallWithHandle(std::move(request), {},
                         [this, self = shared_from_this(), handle, ticket, refusal_count,
                          count = ended_count_](Result<LeaseGrant> grant) {
                           is_announcing_ = false;
                           if (grant) {
                             RecordGrant(ticket, *grant);
                             announced_count_ = IsHeld() && !needs_reclaim_ ? ended_count_ : count;
                           } else if (!handle->is_closed()) {
                             // The file is gone, or this handle may no longer be opened.
                             Revoke();
                             if (refusal_count + 1 < handles_.size()) return Announce(refusal_count + 1);
                             return FailAnnouncementWaiters(grant.error());
                           }
                           Announce();
                           RunAnnouncementWaiters();
                         });
}

void WriteLease::FailAnnouncementWaiters(const Error& error) {
  for (auto& [count, done] : std::exchange(announcement_waiters_, {})) done(tl::unexpected(error));
}

void WriteLease::RunAnnouncementWaiters() {
  // An announcement normally ends soon, and the storage servers need not be asked.
  const bool is_overdue =
      context_.leases.IsPollFailing() ||
      (is_announcing_ && context_.executor.GetTime() - announcement_time_ >= kUsualAnnouncementTime);
  const bool is_waived =
      handles_.empty() || IsHeld() || (is_overdue && context_.leases.MayWriteWithoutLeader(generation_));
  while (!announcement_waiters_.empty() &&
         (is_waived || announcement_waiters_.front().first <= announced_count_)) {
    Callback<void> done = std::move(announcement_waiters_.front().second);
    announcement_waiters_.pop_front();
    done({});
  }
  if (announcement_waiters_.empty() || std::exchange(is_check_scheduled_, true)) return;
  context_.executor.ScheduleAfter(kOutageCheckInterval, [this, self = shared_from_this()] {
    is_check_scheduled_ = false;
    RunAnnouncementWaiters();
  });
}

void WriteLease::DiscardWaiters() {
  write_waiters_.clear();
  announcement_waiters_.clear();
}

}  // namespace fairfs
